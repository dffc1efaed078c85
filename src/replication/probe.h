#pragma once

#include <list>

#include "replication/probe_request.h"
#include "routing/role.h"
#include "storage/log_store.h"

namespace eagerpipe::replication {

/// Tests a shard with filler bytes, so that no stream has to. The cheap steps come first, so a fault that lasts costs
/// the peers little. See journal/slow-holders.md.
class Probe {
 public:
  /// Calls `handler` once, from the event loop, unless it is destroyed before.
  Probe(const ShardContext& context, LogStore& store, ProbeRequest request, ProbeHandler handler);
  ~Probe();

  void handle_disk_progress() { task_.schedule(); }

 private:
  class Peer;

  enum class Step : uint8_t { kConnect, kSmallWrite, kBulkWrite, kEcho, kDone };

  void run();
  /// Returns whether the step is complete.
  bool continue_step();
  void start_next_step();
  bool write_filler();
  std::string describe_timeout() const;
  void finish(std::string error);

  const ShardContext context_;
  LogStore& store_;
  const ProbeRequest request_;
  const ProbeHandler handler_;
  std::list<Peer> peers_;
  size_t connected_count_ = 0;
  Step step_ = Step::kConnect;
  /// The bytes that the step must write or get back, and how many it has appended or got.
  uint64_t required_bytes_ = 0;
  uint64_t done_bytes_ = 0;
  LogPosition end_position_ = 0;
  Task task_;
  Timer timeout_timer_;
};

/// Serves Service::kProbe: returns the bytes of each link's channel on another one.
class ProbeResponder {
 public:
  explicit ProbeResponder(Transport& transport);
  ~ProbeResponder();

 private:
  class Echo;

  Transport& transport_;
  std::list<Echo> echoes_;
};

}  // namespace eagerpipe::replication
