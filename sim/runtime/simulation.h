#pragma once

#include <functional>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/poll_batcher.h"
#include "sim/runtime/simulated_fabric.h"

namespace eagerpipe {

inline constexpr int64_t kWallTimeOffsetSeconds = 1'800'000'000;

class Simulation;

/// One event loop with its network: a client, or one shard of a node. The Simulation owns it, and keeps it after its
/// end, so the objects that use it can be destroyed at any later time.
class SimulatedProcess final : public EventLoop, public Network {
 public:
  SimulatedProcess(Simulation& simulation, SimulatedHost& host, size_t index);

  EventLoop& get_loop() { return *this; }
  Network& get_network() { return *this; }
  SimulatedHost& get_host() { return host_; }
  /// One address per port of the host.
  Endpoint get_endpoint(uint16_t tcp_port) const { return host_.get_endpoint(tcp_port); }

  /// As SIGSTOP and SIGCONT: the host still accepts connections and fills receive buffers.
  void pause() { is_paused_ = true; }
  void resume() { is_paused_ = false; }
  /// The running function takes `duration`, or never returns. The process transmits nothing meanwhile, and what it has
  /// written but not transmitted is lost if it ends.
  void block_for(Duration duration);
  void block_forever() { block_end_time_ = TimePoint::max(); }
  TimePoint get_block_end_time() const { return block_end_time_; }
  /// Makes get_idle_time() return 0, as on a fully loaded core. Events still run on time.
  void set_always_busy(bool is_always_busy) { is_always_busy_ = is_always_busy; }
  /// The loop never runs again. Peers get a reset.
  void kill();
  /// The loop never runs again, and the host is silent until it gets a new process. Call it on each of its processes.
  void crash();
  /// Whoever schedules work on this loop from another process calls this, so that the Simulation need not poll it.
  void invalidate_wake_time();
  /// Spends the host's CPU time for a call that transfers `size` bytes. As on a real loop, get_time shows it only
  /// after refresh_time.
  void charge_transfer(size_t size);
  /// The same for a socket read, which is also an event for the batching of polls.
  void charge_read(size_t size);
  TimePoint get_charged_time() const { return time_ + pending_cpu_time_; }

  TimePoint refresh_time() override;
  int64_t get_wall_time_s() const override;
  uint64_t generate_random() override;
  void post(std::function<void()> function) override;
  Duration get_idle_time() const override { return is_always_busy_ ? 0s : time_ - start_time_ - busy_time_; }
  Duration get_cpu_time() const override { return busy_time_; }
  void spin_for(Duration duration) override;

  size_t get_port_count() const override { return host_.ports.size(); }
  std::unique_ptr<Listener> listen(size_t port_index, const Address& address, AcceptHandler handler) override;
  std::unique_ptr<Socket> connect(size_t port_index, const Address& address) override;

 private:
  friend class Simulation;

  TimePoint get_wake_time() const;
  void run_once();

  Simulation& simulation_;
  SimulatedHost& host_;
  size_t index_;
  bool is_wake_time_stale_ = false;
  TimePoint start_time_;
  TimePoint block_end_time_;
  Duration busy_time_{};
  Duration pending_cpu_time_{};
  PollBatcher batcher_;
  size_t read_count_ = 0;
  /// Set if the last iteration left no work.
  std::optional<TimePoint> sleep_end_time_;
  std::vector<std::function<void()>> posted_functions_;
  Task posted_task_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  bool is_always_busy_ = false;
};

/// Runs any number of processes on one thread in virtual time. The seed determines everything that it does. Declare it
/// before the objects that use its processes.
class Simulation {
 public:
  explicit Simulation(uint64_t seed, const SimulatedNetworkOptions& options = {});
  ~Simulation();

  /// Processes with the same `host_name` share the host's ports: the shards of a node, or a node before and after a
  /// restart. The first one's `port_count` and `port` configure them.
  SimulatedProcess& add_process(const std::string& host_name, size_t port_count = 1, const SimulatedPort& port = {});
  /// For rates, delays and network faults.
  SimulatedFabric& get_fabric() { return fabric_; }

  TimePoint get_time() const { return time_; }
  /// Empty outside any process.
  std::string_view get_running_host_name() const { return running_host_name_; }
  uint64_t generate_random() { return random_(); }
  /// Uniform in [0, limit).
  uint64_t generate_random(uint64_t limit) { return random_() % limit; }
  /// Calls `function` at `time`, outside any process. It may use the objects of any process.
  void schedule_at(TimePoint time, std::function<void()> function);

  void run_for(Duration duration);
  /// Evaluates `condition` after each step. Returns false if it is still false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 60s);

 private:
  friend class SimulatedFabric;
  friend class SimulatedProcess;

  struct Event {
    TimePoint time;
    uint64_t sequence;
    std::function<void()> function;

    bool operator<(const Event& other) const { return std::tie(time, sequence) > std::tie(other.time, other.sequence); }
  };

  /// `function` invalidates the wake time of each process that it affects.
  void schedule_event(TimePoint time, std::function<void()> function);
  void invalidate_wake_times();
  void update_wake_queue();
  /// Returns false if nothing is due by `deadline`.
  bool run_step(TimePoint deadline);

  TimePoint time_{1h};
  std::string_view running_host_name_;
  std::mt19937_64 random_;
  SimulatedFabric fabric_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
  /// A tournament tree: the second half has the wake time and index of every process, and element i is the minimum of
  /// elements 2i and 2i + 1.
  std::vector<std::pair<TimePoint, size_t>> wake_queue_;
  std::vector<SimulatedProcess*> stale_processes_;
  /// A heap with the earliest event first.
  std::vector<Event> events_;
  uint64_t next_event_sequence_ = 0;
};

}  // namespace eagerpipe
