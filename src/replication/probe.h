#pragma once

#include <list>

#include "replication/probe_request.h"
#include "routing/role.h"
#include "storage/log_store.h"

namespace eagerpipe::replication {

/// Measures the spare capacity of a shard's disk and then of its ports with filler bytes, so that no stream has to.
class Probe {
 public:
  /// Calls `handler` once, from the event loop, unless it is destroyed before.
  Probe(const ShardContext& context, LogStore& store, ProbeRequest request, ProbeHandler handler);
  ~Probe();

  void handle_disk_progress() { task_.schedule(); }
  bool is_done() const { return step_ == Step::kDone; }

 private:
  class Peer;

  enum class Step : uint8_t { kConnect, kWrite, kEcho, kDone };

  void run();
  /// Returns whether the step is complete.
  bool continue_step();
  void start_next_step();
  void write_filler();
  void exchange_filler();
  void finish(ProbeResult result);

  const ShardContext context_;
  LogStore& store_;
  const ProbeRequest request_;
  const ProbeHandler handler_;
  std::list<Peer> peers_;
  size_t connected_count_ = 0;
  size_t failed_count_ = 0;
  Step step_ = Step::kConnect;
  const uint64_t window_bytes_;
  /// The bytes that have become durable or have come back since `start_time_`.
  uint64_t done_bytes_ = 0;
  TimePoint start_time_;
  /// The echo's windows are still growing, so the measurement starts again when they are open.
  bool is_window_growing_ = true;
  /// The filler that is not known to be durable, which ends at `end_position_`.
  uint64_t unsynced_bytes_ = 0;
  LogPosition end_position_ = 0;
  double disk_bytes_per_s_ = 0;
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
