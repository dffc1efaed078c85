#include "sink/subscription_index.h"

namespace eagerpipe {
namespace {

/// Returns whether `key` has lost its last reader.
bool erase_reader(auto& readers_by_key, const auto& key, const Subscription* subscription) {
  const auto readers = readers_by_key.find(key);
  if (readers == readers_by_key.end() || std::erase(readers->second, subscription) == 0 || !readers->second.empty()) {
    return false;
  }
  readers_by_key.erase(readers);
  return true;
}

void visit_readers(const auto& readers_by_key, const auto& key, SubscriptionIndex::Visitor visitor) {
  if (const auto readers = readers_by_key.find(key); readers != readers_by_key.end()) {
    for (Subscription* subscription : readers->second) {
      visitor(*subscription);
    }
  }
}

}  // namespace

void SubscriptionIndex::index_request(Subscription& subscription) {
  const Subscribe& request = subscription.get_request();
  readers_by_tenant_[request.tenant].push_back(&subscription);
  if (request.consumer_id != 0) {
    readers_by_consumer_[request.consumer_id].push_back(&subscription);
    accounts_.set_connected(request.consumer_id, true);
  }
}

void SubscriptionIndex::remove(uint64_t id) {
  const auto node = subscriptions_.extract(id);
  const Subscription* subscription = node.mapped().get();
  erase_reader(readers_by_tenant_, subscription->get_request().tenant, subscription);
  if (erase_reader(readers_by_consumer_, subscription->get_request().consumer_id, subscription)) {
    accounts_.set_connected(subscription->get_request().consumer_id, false);
  }
}

void SubscriptionIndex::visit_all(Visitor visitor) {
  for (const auto& [id, subscription] : subscriptions_) {
    visitor(*subscription);
  }
}

void SubscriptionIndex::visit_tenant_readers(const std::string& tenant, Visitor visitor) {
  visit_readers(readers_by_tenant_, tenant, visitor);
  visit_readers(readers_by_tenant_, "", visitor);
}

void SubscriptionIndex::visit_consumer_readers(uint64_t consumer_id, Visitor visitor) {
  visit_readers(readers_by_consumer_, consumer_id, visitor);
}

void SubscriptionIndex::visit_backlogged(Visitor visitor) {
  backlogged_subscriptions_.drain([&](Subscription& subscription) {
    visitor(subscription);
    if (subscription.has_backlog()) {
      record_backlog(subscription);
    }
  });
}

void SubscriptionIndex::handle_leadership_proof(PartitionId partition, TimePoint request_time) {
  for (WaitList<Subscription::UnprovedRead>& reads = unproved_reads_[partition]; !reads.empty();) {
    Subscription::UnprovedRead& read = reads.pop();
    if (read.request_time > request_time) {
      return reads.push_front(read);
    }
    read.subscription->handle_leadership_proof(partition);
  }
}

void SubscriptionIndex::review_consumers(uint64_t min_consumer_id) {
  Readers readers;
  for (auto entry = readers_by_consumer_.lower_bound(min_consumer_id); entry != readers_by_consumer_.end(); ++entry) {
    readers.insert(readers.end(), entry->second.begin(), entry->second.end());
  }
  for (Subscription* subscription : readers) {
    subscription->review_consumer();
  }
}

}  // namespace eagerpipe
