#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "sink/subscription.h"

namespace eagerpipe {

/// Owns a shard's subscriptions, and finds those that an event concerns, so that idle readers cost no time.
class SubscriptionIndex {
 public:
  /// It must not remove a subscription.
  using Visitor = absl::FunctionRef<void(Subscription&)>;

  SubscriptionIndex(TenantAccounts& accounts, size_t partition_count)
      : accounts_(accounts), unproved_reads_(partition_count) {}

  size_t get_count() const { return subscriptions_.size(); }
  void add(uint64_t id, std::unique_ptr<Subscription> subscription) { subscriptions_[id] = std::move(subscription); }
  /// Lists `subscription` under the tenant and the consumer of its request, which must not change afterwards.
  void index_request(Subscription& subscription);
  /// Destroys the subscription.
  void remove(uint64_t id);

  /// Lists `subscription` for as long as Subscription::has_backlog is true.
  void record_backlog(Subscription& subscription) { backlogged_subscriptions_.push(subscription); }
  void wait_for_proof(PartitionId partition, Subscription::UnprovedRead& read) {
    unproved_reads_[partition].push(read);
  }

  void visit_all(Visitor visitor);
  /// Includes the readers of all tenants.
  void visit_tenant_readers(const std::string& tenant, Visitor visitor);
  void visit_consumer_readers(uint64_t consumer_id, Visitor visitor);
  void visit_backlogged(Visitor visitor);

  // These may remove subscriptions.
  void handle_leadership_proof(PartitionId partition, TimePoint request_time);
  /// Calls Subscription::review_consumer for the consumers from `min_consumer_id` on.
  void review_consumers(uint64_t min_consumer_id);

 private:
  using Readers = std::vector<Subscription*>;

  TenantAccounts& accounts_;
  std::map<uint64_t, std::unique_ptr<Subscription>> subscriptions_;
  /// The empty name stands for all tenants.
  absl::flat_hash_map<std::string, Readers> readers_by_tenant_;
  std::map<uint64_t, Readers> readers_by_consumer_;
  WaitList<Subscription> backlogged_subscriptions_;
  /// By partition, in the order of their request times.
  std::vector<WaitList<Subscription::UnprovedRead>> unproved_reads_;
};

}  // namespace eagerpipe
