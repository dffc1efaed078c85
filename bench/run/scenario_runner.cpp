#include "bench/run/scenario_runner.h"

#include <cmath>

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/error.h"
#include "bench/hosts/interruption.h"
#include "bench/run/drain_tracker.h"
#include "bench/run/failure_predictor.h"
#include "bench/run/fault_driver.h"
#include "bench/run/host_group.h"
#include "bench/run/map_observer.h"

namespace eagerpipe::bench {
namespace {

/// For the start request to reach every host, and for their first sample.
constexpr Duration kStartDelay = 500ms;
constexpr double kPollIntervalS = 0.1;

/// Waits in its destructor for every descendant of this process, orphans included.
struct DescendantReaper {
  DescendantReaper() { prctl(PR_SET_CHILD_SUBREAPER, 1); }
  DescendantReaper(const DescendantReaper&) = delete;
  DescendantReaper& operator=(const DescendantReaper&) = delete;
  ~DescendantReaper() {
    while (wait(nullptr) > 0) {
    }
  }
};

class HostedNodes final : public FaultTarget {
 public:
  HostedNodes(const Scenario& scenario, HostGroup& hosts, MapObserver& map, RunClock clock)
      : scenario_(scenario), hosts_(hosts), map_(map), clock_(clock) {}

  double read_time_s() const override { return clock_.read_time_s(); }
  std::shared_ptr<const ClusterMap> get_map() override { return map_.get_map(); }
  std::vector<NodeSurvey> survey_nodes() override { return hosts_.call_all(SurveyNodes{}); }
  void apply_fault(const ApplyFault& request) override {
    if (scenario_.faults[request.fault_index].action == FaultAction::kLoseMachine) {
      hosts_.release_hosts(request.target_nodes);
    } else {
      hosts_.call_all(request);
    }
  }

 private:
  const Scenario& scenario_;
  HostGroup& hosts_;
  MapObserver& map_;
  RunClock clock_;
};

class ScenarioRun {
 public:
  explicit ScenarioRun(const RunOptions& options)
      : options_(options),
        workload_(parse_scenario(options.host.scenario_text, options.load_scale)),
        scenario_(workload_.get_scenario()),
        deliveries_(workload_.get_streams().size()),
        history_{scenario_.text, options.load_scale, options.host.settings, workload_.get_offered_mbit_s(),
                 options.is_tls_enabled} {}

  History execute() {
    MapObserver map(prepare_hosts());
    node_hosts_.synchronize_clocks();
    tap_hosts_.synchronize_clocks();
    consumer_hosts_.synchronize_clocks();
    const RunClock clock{std::chrono::steady_clock::now() + kStartDelay};
    map.start(clock);
    const std::array groups = {&consumer_hosts_, &tap_hosts_, &node_hosts_};
    for (HostGroup* group : groups) {
      group->start_load(clock);
    }
    HostedNodes nodes(scenario_, node_hosts_, map, clock);
    FaultDriver faults(workload_, nodes);
    const bool is_complete = wait_until_drained(clock, faults);

    history_.end_s = clock.read_time_s();
    history_.faults = faults.get_records();
    history_.has_expected_results = is_complete;
    if (!is_complete || history_.drain_timeout_s != kInfinity) {
      record_pending_chunks(nodes.survey_nodes(), history_);
    }
    map.stop(history_);
    for (HostGroup* group : groups) {
      group->call_all(StopLoad{});
    }
    consumer_hosts_.merge_histories({.needs_expected_results = false}, history_);
    node_hosts_.merge_histories({.needs_expected_results = false}, history_);
    if (is_complete) {
      spdlog::info("checking {} results against a sequential run", history_.results.size());
    }
    tap_hosts_.merge_histories({.needs_expected_results = is_complete}, history_);
    return std::move(history_);
  }

 private:
  void add_hosts(HostGroup& group, std::string_view kind, const std::vector<Address>& addresses, size_t local_count) {
    for (const Address& address : addresses) {
      group.add_remote_host(address, options_.host);
    }
    for (size_t index = 0; addresses.empty() && index < local_count; ++index) {
      group.add_local_host(fmt::format("{} host {}", kind, index), options_.host, deliveries_);
    }
  }

  ClusterAccess prepare_hosts() {
    spdlog::info("{}: starting the cluster for {} streams and {:.0f} Mb/s", scenario_.name,
                 workload_.get_streams().size(), workload_.get_offered_mbit_s());
    if (scenario_.uses_virtual_machines && options_.node_hosts.empty()) {
      throw Error(ExitCode::kUsage, "environment virtual_machines needs --node-host");
    }
    if (scenario_.taps.max_undelivered_chunks && !(options_.tap_hosts.empty() && options_.consumer_hosts.empty())) {
      throw Error(ExitCode::kUsage, "taps.max_undelivered_chunks excludes --tap-host and --consumer-host");
    }
    add_hosts(node_hosts_, "node", options_.node_hosts, 1);
    add_hosts(tap_hosts_, "tap", options_.tap_hosts, scenario_.taps.host_count);
    add_hosts(consumer_hosts_, "consumer", options_.consumer_hosts, 1);
    std::vector<std::string> hosts;
    std::ranges::transform(options_.node_hosts, std::back_inserter(hosts), &Address::host);
    if (hosts.size() > 1) {
      history_.machines = node_hosts_.call_each([&](uint32_t index) { return ProbeMachine{index, hosts}; });
    }
    const Certificate authority =
        options_.is_tls_enabled ? create_certificate_authority("eagerpipe-bench") : Certificate();
    const TimePoint start_time = std::chrono::steady_clock::now();
    ClusterAccess access = node_hosts_
                               .call_each([&](uint32_t index) {
                                 return PrepareNodes{options_.load_scale, index, hosts, authority};
                               })
                               .front();
    history_.startup_s = to_seconds(std::chrono::steady_clock::now() - start_time);
    tap_hosts_.call_each([&](uint32_t index) {
      return PrepareTaps{options_.load_scale, index, static_cast<uint32_t>(tap_hosts_.get_host_count()), access};
    });
    const AuthorityFile authority_file(access);
    const AdminClient admin({.controller_urls = access.controller_urls,
                             .credentials = {{CredentialKind::kAdmin, access.admin_credential}},
                             .ca_file = authority_file.get_path()});
    const uint64_t consumer_id = admin.create_consumer("bench", "").id;
    consumer_hosts_.call_each([&](uint32_t index) {
      return PrepareConsumer{
          options_.load_scale, {consumer_id, index, static_cast<uint32_t>(consumer_hosts_.get_host_count())}, access};
    });
    return access;
  }

  /// Returns false if the run was ended early.
  bool wait_until_drained(const RunClock& clock, FaultDriver& faults) {
    FailurePredictor predictor(scenario_);
    DrainTracker drain(scenario_);
    while (true) {
      throw_if_interrupted();
      faults.run_due_steps();
      const double now_s = clock.read_time_s();
      LoadProgress progress;
      for (HostGroup* group : {&tap_hosts_, &consumer_hosts_}) {
        for (const LoadProgress& part : group->call_all(ReadProgress{})) {
          progress.merge(part);
        }
      }
      print_progress(now_s, progress.compute_total());
      if (const auto metric = options_.ends_early ? predictor.find_missed_metric(now_s, progress) : std::nullopt) {
        history_.errors.push_back(fmt::format("ended at {:.1f} s, when {} was already missed", now_s, *metric));
        return false;
      }
      const double end_s = drain.compute_end_s(now_s, progress);
      history_.drain_timeout_s = drain.get_timeout_s();
      if (now_s >= end_s) {
        return true;
      }
      std::this_thread::sleep_until(
          clock.to_time_point(std::min({now_s + kPollIntervalS, faults.get_next_step_s(), end_s})));
    }
  }

  /// Each second on a terminal, and otherwise every five.
  void print_progress(double now_s, const LoadProgress::Class& total) {
    if (now_s >= next_print_s_) {
      const bool is_terminal = isatty(STDERR_FILENO) != 0;
      next_print_s_ = std::floor(now_s) + (is_terminal ? 1 : 5);
      fmt::print(stderr, "{:4.0f}/{:.0f} s: {} chunks due, {} accepted, {} delivered, {} refused{}", now_s,
                 scenario_.duration_s, total.due_count, total.accepted_count, total.delivered_count,
                 total.refused_count, is_terminal ? "\x1b[K\r" : "\n");
    }
  }

  const RunOptions& options_;
  Workload workload_;
  const Scenario& scenario_;
  DeliveryCounters deliveries_;
  History history_;
  DescendantReaper reaper_;
  HostGroup node_hosts_;
  HostGroup tap_hosts_;
  HostGroup consumer_hosts_;
  double next_print_s_ = 0;
};

}  // namespace

History run_scenario(const RunOptions& options) {
  return ScenarioRun(options).execute();
}

}  // namespace eagerpipe::bench
