#include "sim/runtime/simulation.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace eagerpipe {
namespace {

constexpr uint64_t kIterationsPerPreemption = 200;

}  // namespace

SimulatedProcess::SimulatedProcess(Simulation& simulation, SimulatedHost& host, size_t index)
    : simulation_(simulation),
      host_(host),
      index_(index),
      start_time_(simulation.get_time()),
      posted_task_(
          *this,
          [this] {
            for (const auto& function : std::exchange(posted_functions_, {})) {
              function();
            }
          },
          Task::Phase::kEvents) {
  time_ = start_time_;
}

void SimulatedProcess::kill() {
  is_alive_ = false;
  if (std::exchange(block_end_time_, {}) > simulation_.get_time()) {
    time_ = simulation_.get_time();
    simulation_.get_fabric().discard_untransmitted_bytes(*this);
  }
  simulation_.get_fabric().close_sockets(*this);
}

void SimulatedProcess::crash() {
  simulation_.get_fabric().set_powered(host_, false);
  kill();
}

void SimulatedProcess::invalidate_wake_time() {
  if (!std::exchange(is_wake_time_stale_, true)) {
    simulation_.stale_processes_.push_back(this);
  }
}

void SimulatedProcess::charge_transfer(size_t size) {
  const SimulatedCpu& cpu = host_.cpu;
  if (size > 0) {
    pending_cpu_time_ +=
        std::chrono::round<Duration>((cpu.transfer_time + cpu.ns_per_byte * size * 1ns) * cpu.cost_factor);
  }
}

void SimulatedProcess::charge_read(size_t size) {
  charge_transfer(size);
  read_count_ += size > 0 ? 1 : 0;
}

TimePoint SimulatedProcess::refresh_time() {
  busy_time_ += pending_cpu_time_;
  return time_ = std::max(time_ + std::exchange(pending_cpu_time_, {}), simulation_.get_time());
}

int64_t SimulatedProcess::get_wall_time_s() const {
  return kWallTimeOffsetSeconds + time_.time_since_epoch() / 1s;
}

uint64_t SimulatedProcess::generate_random() {
  return simulation_.generate_random();
}

void SimulatedProcess::post(std::function<void()> function) {
  posted_functions_.push_back(std::move(function));
  posted_task_.schedule();
  invalidate_wake_time();
}

void SimulatedProcess::spin_for(Duration duration) {
  duration = std::chrono::round<Duration>(duration * host_.cpu.cost_factor);
  time_ = refresh_time() + duration;
  busy_time_ += duration;
}

void SimulatedProcess::block_for(Duration duration) {
  spin_for(duration);
  block_end_time_ = time_;
  simulation_.schedule_event(time_, [this] { simulation_.get_fabric().resume_connections(); });
}

std::unique_ptr<Listener> SimulatedProcess::listen(size_t port_index, const Address& address, AcceptHandler handler) {
  return simulation_.get_fabric().listen({this, &host_, port_index}, address, std::move(handler));
}

std::unique_ptr<Socket> SimulatedProcess::connect(size_t port_index, const Address& address) {
  return simulation_.get_fabric().connect({this, &host_, port_index}, address);
}

TimePoint SimulatedProcess::get_wake_time() const {
  return is_paused_ || !is_alive_
             ? TimePoint::max()
             : std::max({get_next_deadline(), time_, block_end_time_, sleep_end_time_.value_or(time_)});
}

void SimulatedProcess::run_once() {
  const bool has_slept = sleep_end_time_ && time_ < simulation_.get_time();
  const TimePoint start_time = refresh_time();
  run_iteration();
  invalidate_wake_time();
  const SimulatedNetworkOptions& options = simulation_.get_fabric().get_options();
  spin_for(options.iteration_time);
  if (options.max_preemption > 0s && simulation_.generate_random(kIterationsPerPreemption) == 0) {
    spin_for(Duration(simulation_.generate_random(options.max_preemption.count())));
  }
  if (host_.cpu.wake_time > 0s) {
    spin_for(has_slept ? host_.cpu.wake_time : 0s);
    if (start_time >= batcher_.compute_next_poll_time(*this)) {
      batcher_.record_poll(start_time, std::exchange(read_count_, 0));
    }
    sleep_end_time_ = get_next_deadline() > time_
                          ? std::optional(batcher_.compute_sleep_end_time(*this, get_next_deadline()))
                          : std::nullopt;
  }
}

Simulation::Simulation(uint64_t seed, const SimulatedNetworkOptions& options)
    : random_(seed), fabric_(*this, options) {}

Simulation::~Simulation() {
  // Pending functions may own sockets, whose destructors use the members.
  while (!events_.empty()) {
    std::exchange(events_, {});
  }
  for (const auto& process : processes_) {
    std::exchange(process->posted_functions_, {});
  }
}

SimulatedProcess& Simulation::add_process(const std::string& host_name, size_t port_count, const SimulatedPort& port) {
  SimulatedHost& host = fabric_.add_host(host_name, port_count, port);
  fabric_.set_powered(host, true);
  processes_.push_back(std::make_unique<SimulatedProcess>(*this, host, processes_.size()));
  return *processes_.back();
}

void Simulation::schedule_at(TimePoint time, std::function<void()> function) {
  schedule_event(time, [this, function = std::move(function)] {
    function();
    invalidate_wake_times();
  });
}

void Simulation::schedule_event(TimePoint time, std::function<void()> function) {
  events_.push_back({time, next_event_sequence_++, std::move(function)});
  std::push_heap(events_.begin(), events_.end());
}

void Simulation::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulation::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  bool is_satisfied = condition();
  invalidate_wake_times();
  while (!is_satisfied && run_step(deadline)) {
    is_satisfied = condition();
  }
  if (!is_satisfied) {
    time_ = deadline;
  }
  // The caller may now use the processes' objects, which read their loop's time.
  for (const auto& process : processes_) {
    process->refresh_time();
  }
  return is_satisfied;
}

void Simulation::invalidate_wake_times() {
  for (const auto& process : processes_) {
    process->invalidate_wake_time();
  }
}

void Simulation::update_wake_queue() {
  if (wake_queue_.size() < 2 * processes_.size()) {
    wake_queue_.assign(std::bit_ceil(2 * processes_.size()), {TimePoint::max(), 0});
    invalidate_wake_times();
  }
  for (SimulatedProcess* process : stale_processes_) {
    process->is_wake_time_stale_ = false;
    size_t index = wake_queue_.size() / 2 + process->index_;
    for (std::pair entry(process->get_wake_time(), process->index_); index > 0 && wake_queue_[index] != entry;
         index /= 2) {
      wake_queue_[index] = entry;
      entry = std::min(entry, wake_queue_[index ^ 1]);
    }
  }
  stale_processes_.clear();
}

bool Simulation::run_step(TimePoint deadline) {
  update_wake_queue();
  TimePoint next_time = events_.empty() ? TimePoint::max() : events_.front().time;
  SimulatedProcess* next_process = nullptr;
  if (!wake_queue_.empty() && wake_queue_[1].first < next_time) {
    next_time = wake_queue_[1].first;
    next_process = processes_[wake_queue_[1].second].get();
  }
  if (next_time > deadline) {
    return false;
  }
  time_ = std::max(time_, next_time);
  if (next_process != nullptr) {
    running_host_name_ = next_process->get_host().name;
    next_process->run_once();
    running_host_name_ = {};
  } else {
    std::pop_heap(events_.begin(), events_.end());
    const std::function<void()> function = std::move(events_.back().function);
    events_.pop_back();
    function();
  }
  return true;
}

}  // namespace eagerpipe
