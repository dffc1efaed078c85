#include "transport/tenant_accounts.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include <spdlog/spdlog.h>

namespace eagerpipe::transport {
namespace {

constexpr size_t kMaxReservedDescriptorCount = 2048;
/// One tenant gets a quarter of each of these.
constexpr size_t kMaxPendingChannelCount = 480'000;
constexpr size_t kMaxControlFrameCount = 4096;
/// In bytes of replies: a request, and all requests of a tenant in one iteration of the loop.
constexpr size_t kRequestCost = 256;
constexpr size_t kRequestBudget = 128U << 10;
/// The time that uses the budget too. One request counts for a part of it, because other work may precede the next.
constexpr Duration kRequestTimeBudget = 16ms;
constexpr Duration kMaxRequestTime = kRequestTimeBudget / 8;
constexpr Duration kReportDuration = 60s;

constexpr std::array<const char*, kResourceCount> kLimitDescriptions = {
    "too many connections for the node's limit of open files",
    "too many channels without an open stream",
    "unused link credit that other links need",
    "unread results that fill the output memory of its readers",
    "too many unread control messages",
};

size_t subtract_or_zero(size_t minuend, size_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

std::shared_ptr<std::atomic<size_t>> get_process_connection_count(const std::string& tenant) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<std::atomic<size_t>>> counts;
  const std::lock_guard lock(mutex);
  const auto [entry, is_new] = counts.try_emplace(tenant, std::make_shared<std::atomic<size_t>>());
  std::shared_ptr<std::atomic<size_t>> count = entry->second;
  if (is_new) {
    std::erase_if(counts, [](const auto& other) { return other.second.use_count() == 1; });
  }
  return count;
}

}  // namespace

size_t get_reserved_descriptor_count(DescriptorUsage descriptors) {
  return std::min(descriptors.limit / 4, kMaxReservedDescriptorCount);
}

TenantAccount::TenantAccount(EventLoop& loop, std::string tenant, Usage& total_usage)
    : loop_(loop),
      tenant_(std::move(tenant)),
      total_usage_(total_usage),
      process_connection_count_(get_process_connection_count(tenant_)),
      request_task_(
          loop, [this] { resume_requests(); }, Task::Phase::kFlush) {}

bool TenantAccount::can_add_connection(DescriptorUsage descriptors) const {
  return descriptors.used_count + *process_connection_count_ / 16 <
         descriptors.limit - get_reserved_descriptor_count(descriptors);
}

bool TenantAccount::can_add_pending_channel() const {
  return get_total_usage(Resource::kPendingChannels) + 3 * get_usage(Resource::kPendingChannels) <
         kMaxPendingChannelCount;
}

bool TenantAccount::has_excess_control_frames() const {
  return get_total_usage(Resource::kControlFrames) + 3 * get_usage(Resource::kControlFrames) > kMaxControlFrameCount;
}

/// One tenant gets at most two thirds of the reserve, and all clients together eight ninths.
size_t TenantAccount::limit_credit_room(size_t room_bytes) const {
  return subtract_or_zero(room_bytes,
                          (get_total_usage(Resource::kCreditBytes) + 3 * get_usage(Resource::kCreditBytes)) / 8);
}

/// Clients get at most half of the reserve, and one tenant half of that. Their buffers may be larger than their bytes,
/// so they also stop at the reserve's last quarter, except for a little that the nodes' traffic cannot take from them.
size_t TenantAccount::get_output_room_bytes(const BufferPool& pool) const {
  const size_t share_bytes = pool.get_share_bytes(Reserve::kOutput);
  const size_t total_bytes = get_total_usage(Resource::kOutputBytes);
  const size_t limit_bytes =
      std::clamp(subtract_or_zero(total_bytes + pool.get_available_bytes(Reserve::kOutput), share_bytes / 4),
                 share_bytes / 16, share_bytes / 2);
  return subtract_or_zero(limit_bytes, total_bytes + get_usage(Resource::kOutputBytes)) / 2;
}

bool TenantAccount::is_output_exhausted(const BufferPool& pool) const {
  return get_output_room_bytes(pool) < pool.get_share_bytes(Reserve::kOutput) / 64;
}

bool TenantAccount::begin_request(DeferredRequest& request) {
  request_task_.schedule();
  if (request_cost_ >= kRequestBudget) {
    deferred_requests_.push(request);
    return false;
  }
  const TimePoint now = loop_.refresh_time();
  const Duration elapsed = std::min<Duration>(now - std::exchange(request_time_, now).value_or(now), kMaxRequestTime);
  request_cost_ += kRequestCost + elapsed * kRequestBudget / kRequestTimeBudget;
  return true;
}

void TenantAccount::resume_requests() {
  request_time_.reset();
  request_cost_ = subtract_or_zero(request_cost_, kRequestBudget);
  for (size_t cost = request_cost_; cost < kRequestBudget && !deferred_requests_.empty(); cost += kRequestCost) {
    deferred_requests_.pop().resume_request();
  }
  if (!deferred_requests_.empty()) {
    request_task_.schedule();
  }
}

std::string TenantAccount::report_limit(Resource resource) {
  const std::string description = kLimitDescriptions[static_cast<size_t>(resource)];
  if (report_end_times_.insert_or_assign(resource, loop_.get_time() + kReportDuration).second) {
    spdlog::warn("refusing or closing links of {}, which has {}",
                 tenant_.empty() ? "the administrator" : "tenant " + tenant_, description);
  }
  return "the tenant has " + description;
}

std::shared_ptr<TenantAccount> TenantAccounts::get_account(const PeerIdentity& peer) {
  if (peer.kind == CredentialKind::kNode) {
    return nullptr;
  }
  std::shared_ptr<TenantAccount>& account = accounts_[peer.tenant];
  if (account == nullptr) {
    account = std::make_shared<TenantAccount>(loop_, peer.tenant, total_usage_);
  }
  return account;
}

void TenantAccounts::tick() {
  // There can be thousands of accounts, and nothing waits for their removal.
  constexpr Duration kSweepInterval = 1s;
  if (loop_.get_time() < next_sweep_time_) {
    return;
  }
  next_sweep_time_ = loop_.get_time() + kSweepInterval;
  std::erase_if(accounts_, [this](const auto& entry) {
    auto& end_times = entry.second->report_end_times_;
    std::erase_if(end_times, [this](const auto& report) { return report.second <= loop_.get_time(); });
    return end_times.empty() && entry.second.use_count() == 1;
  });
}

std::vector<TenantLimit> TenantAccounts::list_reached_limits() const {
  std::vector<TenantLimit> limits;
  for (const auto& [tenant, account] : accounts_) {
    for (const auto& [resource, end_time] : account->report_end_times_) {
      if (end_time > loop_.get_time()) {
        limits.push_back({tenant, kLimitDescriptions[static_cast<size_t>(resource)]});
      }
    }
  }
  return limits;
}

}  // namespace eagerpipe::transport
