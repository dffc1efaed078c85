#include "sim/runtime/simulation.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {
namespace {

/// The time that an iteration takes, so that a loop that never waits cannot stop the clock.
constexpr Duration kIterationTime = 1us;
constexpr uint64_t kIterationsPerPreemption = 200;
constexpr int64_t kWallTimeOffsetSeconds = 1'800'000'000;

}  // namespace

SimulatedProcess::SimulatedProcess(Simulation& simulation, SimulatedHost& host)
    : simulation_(simulation),
      host_(host),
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
  simulation_.get_fabric().close_sockets(*this);
}

void SimulatedProcess::crash() {
  simulation_.get_fabric().set_powered(host_, false);
  kill();
}

TimePoint SimulatedProcess::refresh_time() {
  return time_ = std::max(time_, simulation_.get_time());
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
}

void SimulatedProcess::spin_for(Duration duration) {
  time_ = refresh_time() + duration;
  busy_time_ += duration;
}

std::unique_ptr<Listener> SimulatedProcess::listen(size_t port_index, const Address& address, AcceptHandler handler) {
  return simulation_.get_fabric().listen({this, &host_, port_index}, address, std::move(handler));
}

std::unique_ptr<Socket> SimulatedProcess::connect(size_t port_index, const Address& address) {
  return simulation_.get_fabric().connect({this, &host_, port_index}, address);
}

TimePoint SimulatedProcess::get_wake_time() const {
  return is_paused_ || !is_alive_ ? TimePoint::max() : std::max(get_next_deadline(), time_);
}

void SimulatedProcess::run_once() {
  refresh_time();
  run_iteration();
  spin_for(kIterationTime);
  const Duration max_preemption = simulation_.get_fabric().get_options().max_preemption;
  if (max_preemption > 0s && simulation_.generate_random(kIterationsPerPreemption) == 0) {
    spin_for(Duration(simulation_.generate_random(max_preemption.count())));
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
  std::erase_if(living_processes_, [](const SimulatedProcess* process) { return !process->is_alive(); });
  processes_.push_back(std::make_unique<SimulatedProcess>(*this, host));
  living_processes_.push_back(processes_.back().get());
  return *processes_.back();
}

void Simulation::schedule_at(TimePoint time, std::function<void()> function) {
  events_.push_back({time, next_event_sequence_++, std::move(function)});
  std::push_heap(events_.begin(), events_.end());
}

void Simulation::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulation::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  bool is_satisfied = condition();
  while (!is_satisfied && run_step(deadline)) {
    is_satisfied = condition();
  }
  if (!is_satisfied) {
    time_ = deadline;
  }
  // The caller may now use the processes' objects, which read their loop's time.
  for (SimulatedProcess* process : living_processes_) {
    process->refresh_time();
  }
  return is_satisfied;
}

bool Simulation::run_step(TimePoint deadline) {
  TimePoint next_time = events_.empty() ? TimePoint::max() : events_.front().time;
  SimulatedProcess* next_process = nullptr;
  for (SimulatedProcess* process : living_processes_) {
    if (const TimePoint wake_time = process->get_wake_time(); wake_time < next_time) {
      next_time = wake_time;
      next_process = process;
    }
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
