#include "bench/hosts/host_service.h"

#include <spdlog/spdlog.h>

#include "access/credentials.h"
#include "base/error.h"
#include "bench/hosts/machine_probe.h"
#include "bench/load/expected_results.h"
#include "bench/load/result_reader.h"
#include "bench/load/tap_host.h"

namespace eagerpipe::bench {
namespace {

constexpr uint64_t kMaxRequestBytes = 16U << 20;
constexpr uint64_t kMaxGreetingBytes = 4096;
constexpr Duration kGreetingTimeout = 5s;

void check_host_index(uint32_t host_index, uint32_t host_count) {
  if (host_index >= host_count) {
    throw Error(ExitCode::kBadInput, "host_index is not below host_count");
  }
}

/// Runs nodes, taps or the consumer. A request that comes out of order throws.
class HostService {
 public:
  HostService(const HostOptions& options, const DeliveryCounters& deliveries)
      : options_(options), deliveries_(deliveries) {}

  MachineRecord handle(const ProbeMachine& request) { return probe_machine(request); }

  ClusterAccess handle(const PrepareNodes& request) {
    return nodes_.emplace(create_workload(request.load_scale), options_, request).create_access();
  }

  std::monostate handle(const PrepareTaps& request) {
    check_host_index(request.host_index, request.host_count);
    client_ = std::make_unique<TapHost>(create_workload(request.load_scale), deliveries_, request.access,
                                        request.host_index, request.host_count);
    for (uint32_t site = request.host_index; site < workload_->get_scenario().taps.site_count;
         site += request.host_count) {
      history_.sites.push_back({site});
    }
    return {};
  }

  std::monostate handle(const PrepareConsumer& request) {
    check_host_index(request.share.host_index, request.share.host_count);
    client_ = std::make_unique<ResultReader>(create_workload(request.load_scale), deliveries_, request.access,
                                             request.share, options_.results_path);
    return {};
  }

  int64_t handle(const ReadClock& /*request*/) { return std::chrono::steady_clock::now().time_since_epoch().count(); }

  std::monostate handle(const StartLoad& request) {
    clock_ = {TimePoint(Duration(request.origin_ns))};
    nodes_ ? nodes_->start(clock_) : get_client().start(clock_);
    return {};
  }

  LoadProgress handle(const ReadProgress& /*request*/) {
    measure_steal();
    return get_client().get_progress();
  }

  NodeSurvey handle(const SurveyNodes& /*request*/) { return nodes_.value().survey_nodes(); }

  std::monostate handle(const ApplyFault& request) {
    nodes_.value().apply_fault(request);
    return {};
  }

  std::optional<History> handle(const ReleaseHost& request) {
    if (std::ranges::none_of(request.target_nodes,
                             [this](const auto& name) { return nodes_.value().has_node(name); })) {
      return std::nullopt;
    }
    nodes_->stop(history_);
    return std::move(history_);
  }

  std::monostate handle(const StopLoad& /*request*/) {
    nodes_ ? nodes_->stop(history_) : get_client().stop(history_);
    return {};
  }

  History handle(const TakeHistory& request) {
    client_.reset();
    nodes_.reset();
    if (request.needs_expected_results) {
      compute_expected_results(workload_.value(), history_);
    }
    return std::move(history_);
  }

 private:
  struct StealSample {
    double time_s = 0;
    double steal_s = 0;
  };

  LoadClient& get_client() {
    if (client_ == nullptr) {
      throw Error(ExitCode::kBadInput, "the host runs no taps and no consumer");
    }
    return *client_;
  }

  /// Updates the sites' records with the mean since the warm-up, until the load ends.
  void measure_steal() {
    const Scenario& scenario = workload_.value().get_scenario();
    const StealSample sample{clock_.read_time_s(), read_steal_s()};
    if (sample.time_s <= scenario.warmup_s || !first_steal_sample_) {
      first_steal_sample_ = sample;
    } else if (sample.time_s <= scenario.duration_s) {
      for (SiteRecord& site : history_.sites) {
        site.steal_cores =
            (sample.steal_s - first_steal_sample_->steal_s) / (sample.time_s - first_steal_sample_->time_s);
      }
    }
  }

  const Workload& create_workload(double load_scale) {
    if (workload_) {
      throw Error(ExitCode::kBadInput, "the host is already prepared");
    }
    return workload_.emplace(parse_scenario(options_.scenario_text, load_scale));
  }

  const HostOptions& options_;
  const DeliveryCounters& deliveries_;
  std::optional<Workload> workload_;
  std::optional<NodeHost> nodes_;
  std::unique_ptr<LoadClient> client_;
  RunClock clock_;
  std::optional<StealSample> first_steal_sample_;
  History history_;
};

/// Tells the peer the outcome. Throws Error unless it knows the secret and runs the same scenario.
void check_greeting(MessageSocket& socket, const HostOptions& options) {
  try {
    const auto greeting =
        decode<Greeting>(socket.receive_message(kMaxGreetingBytes, kGreetingTimeout).value_or(Bytes()));
    if (CredentialAuthority(options.secret).verify(greeting.credential, {}).kind != CredentialKind::kAdmin) {
      throw Error(ExitCode::kAccessDenied, "the credential is not an administrator's");
    }
    if (greeting.fingerprint != options.compute_fingerprint()) {
      throw Error(ExitCode::kUsage, "the host has another version, scenario, --topology or --set than the runner");
    }
  } catch (const std::exception& error) {
    socket.send_message(encode(std::string(error.what())));
    throw;
  }
  socket.send_message(encode(std::string()));
}

}  // namespace

void serve_run(MessageSocket& socket, const HostOptions& options, const DeliveryCounters& deliveries) {
  HostService service(options, deliveries);
  while (const std::optional<Bytes> message = socket.receive_message(kMaxRequestBytes)) {
    Bytes reply;
    try {
      reply = std::visit([&](const auto& request) { return encode(std::string(), service.handle(request)); },
                         decode<HostRequest>(*message));
    } catch (const std::exception& error) {
      reply = encode(std::string(error.what()));
    }
    socket.send_message(reply);
  }
}

void serve_runners(const Address& address, const HostOptions& options) {
  const MessageListener listener(address);
  const DeliveryCounters deliveries(Workload(parse_scenario(options.scenario_text)).get_streams().size());
  spdlog::info("waiting for the runner at {}", format_address(address));
  while (true) {
    MessageSocket socket = listener.accept_connection();
    try {
      check_greeting(socket, options);
      serve_run(socket, options, deliveries);
    } catch (const std::exception& error) {
      spdlog::warn("{}", error.what());
    }
  }
}

}  // namespace eagerpipe::bench
