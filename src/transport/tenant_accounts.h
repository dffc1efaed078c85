// What the clients of each tenant hold of a shard's shared resources. docs/transport.md lists the limits.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/containers.h"
#include "transport/transport.h"

namespace eagerpipe::transport {

enum class Resource : uint8_t { kConnections, kPendingChannels, kCreditBytes, kOutputBytes, kControlFrames };
inline constexpr size_t kResourceCount = 5;

/// A channel whose request waits for its tenant's next turn.
class DeferredRequest : public WaitListHook<DeferredRequest> {
 public:
  virtual ~DeferredRequest() = default;
  virtual void resume_request() = 0;
};

/// The usage of one tenant, or of the administrators. Each limit is a part of what is still free, so the sum over all
/// tenants is bounded, and a tenant at its limit leaves some for the next (I3).
class TenantAccount {
 public:
  using Usage = std::array<size_t, kResourceCount>;

  TenantAccount(EventLoop& loop, std::string tenant, Usage& total_usage);

  /// `descriptors` are those of the new connection.
  bool can_add_connection(DescriptorUsage descriptors) const;
  bool can_add_pending_channel() const;
  bool has_excess_control_frames() const;
  /// The part of an input reserve's `room_bytes` that may be promised to the tenant.
  size_t limit_credit_room(size_t room_bytes) const;
  /// What the tenant's links may add to the output reserve.
  size_t get_output_room_bytes(const BufferPool& pool) const;
  bool is_output_exhausted(const BufferPool& pool) const;

  /// Returns false, and resumes `request` later, if the tenant has used its budget for this iteration of the loop.
  bool begin_request(DeferredRequest& request);
  /// The work of a request grows with its reply.
  void charge_reply(size_t bytes) { request_cost_ += bytes; }

  /// Logs the limit, and lists it in TransportStatus for a while. Returns its description.
  std::string report_limit(Resource resource);

 private:
  friend class ResourceCharge;
  friend class TenantAccounts;

  size_t get_usage(Resource resource) const { return usage_[static_cast<size_t>(resource)]; }
  size_t get_total_usage(Resource resource) const { return total_usage_[static_cast<size_t>(resource)]; }
  /// `change` is modulo 2^64.
  void add_usage(Resource resource, size_t change) {
    usage_[static_cast<size_t>(resource)] += change;
    total_usage_[static_cast<size_t>(resource)] += change;
    if (resource == Resource::kConnections) {
      *process_connection_count_ += change;
    }
  }
  void resume_requests();

  EventLoop& loop_;
  std::string tenant_;
  Usage usage_{};
  Usage& total_usage_;
  /// The tenant's connections to all shards, which share the descriptors of the process.
  std::shared_ptr<std::atomic<size_t>> process_connection_count_;
  std::map<Resource, TimePoint> report_end_times_;
  size_t request_cost_ = 0;
  /// When the previous request of this iteration began.
  std::optional<TimePoint> request_time_;
  WaitList<DeferredRequest, DeferredRequest> deferred_requests_;
  Task request_task_;
};

/// One holder's part of a tenant's usage. Without an account, as on a link between nodes, it does nothing.
class ResourceCharge {
 public:
  ResourceCharge(TenantAccount* account, Resource resource) : account_(account), resource_(resource) {}
  ResourceCharge(const ResourceCharge&) = delete;
  ResourceCharge& operator=(const ResourceCharge&) = delete;
  ~ResourceCharge() { set_amount(0); }

  TenantAccount* get_account() const { return account_; }
  size_t get_amount() const { return amount_; }
  void set_amount(size_t amount) {
    if (account_ != nullptr) {
      account_->add_usage(resource_, amount - amount_);
    }
    amount_ = amount;
  }

 private:
  TenantAccount* account_;
  size_t amount_ = 0;
  Resource resource_;
};

class TenantAccounts {
 public:
  explicit TenantAccounts(EventLoop& loop) : loop_(loop) {}

  /// Null for a node.
  std::shared_ptr<TenantAccount> get_account(const PeerIdentity& peer);
  /// Ends old reports, and removes unused accounts.
  void tick();
  std::vector<TenantLimit> list_reached_limits() const;

 private:
  EventLoop& loop_;
  TenantAccount::Usage total_usage_{};
  std::map<std::string, std::shared_ptr<TenantAccount>> accounts_;
  TimePoint next_sweep_time_;
};

/// The descriptors that clients leave for files, the admin API, and links between nodes.
size_t get_reserved_descriptor_count(DescriptorUsage descriptors);

}  // namespace eagerpipe::transport
