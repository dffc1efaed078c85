#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "controller/etcd_client.h"
#include "controller/map_store.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

/// The leader owns a key with an etcd lease, and writes the map by compare-and-swap: a snapshot, and one more key for
/// each delta. Requests block, so they run on a thread of this class. Destroy it after `loop` has stopped.
class EtcdMapStore : public MapStore {
 public:
  EtcdMapStore(EventLoop& loop, EtcdConfig config, uint64_t cluster_id, uint64_t incarnation);
  /// Resigns, so that another controller leads at once.
  ~EtcdMapStore() override;

  void start(MapStoreHandler& handler) override;
  void set_candidacy(bool is_candidate) override;
  void set_failed_controllers(const std::vector<uint64_t>& incarnations) override;
  void write(StoredUpdate update) override;

 private:
  /// Another controller's consecutive terms under one lease.
  struct ObservedLeader {
    std::string lease_id;
    /// Of the leader key, at the start of the latest term.
    uint64_t term_revision = 0;
    int failed_term_count = 0;
  };

  void run();
  /// One request, or a few. Returns the time until the next step. Throws Error.
  Duration step(bool is_candidate, const std::optional<StoredUpdate>& update);
  void campaign();
  /// Once per failure of each leader, so that controllers that have lost only each other do not alternate.
  bool may_preempt(const std::string& leader_value);
  /// Whether the owner of the key `leader` has just begun another term after several that stored no map. It keeps its
  /// lease through failed writes, because a slow etcd may grant no other, so it would lead forever.
  bool detect_failed_terms(const nlohmann::json& leader);
  bool renew_lease();
  void store_update(const StoredUpdate& update);
  /// etcd keeps every replaced value until it is told to compact. Only a snapshot replaces updates.
  void compact_history();
  /// In base64. The keys sort by `update_index`.
  std::string get_map_key(size_t update_index) const;
  void end_term();

  EventLoop& loop_;
  MapStoreHandler* handler_ = nullptr;
  /// On the loop's thread: the term of the latest on_elected.
  uint64_t announced_term_ = 0;

  std::mutex mutex_;
  std::condition_variable wakeup_;
  bool is_stopping_ = false;
  bool is_candidate_ = true;
  std::vector<uint64_t> failed_incarnations_;
  std::optional<StoredUpdate> pending_update_;
  /// A write is dropped if the term in which it was made has ended.
  uint64_t pending_term_ = 0;

  // These belong to the thread.
  EtcdClient client_;
  std::string leader_key_;
  /// That of the releases before 0.4.0. Each snapshot sets it without a lease, so their controllers never lead again.
  std::string earlier_leader_key_;
  std::string leader_value_;
  /// The values of the leaders that this controller has replaced, and has not heard since.
  std::set<std::string> preempted_values_;
  ObservedLeader observed_leader_;
  std::string map_key_prefix_;
  std::string lease_id_;
  TimePoint lease_renewal_time_;
  /// Of the last update that this controller read or wrote. The snapshot has index 0.
  size_t update_index_ = 0;
  std::string map_revision_;
  uint64_t term_ = 0;
  bool is_leader_ = false;
  std::thread thread_;
};

}  // namespace eagerpipe
