#include "sim/scenario/simulated_scenario.h"

#include <fmt/format.h>

#include "bench/hosts/node_monitor.h"
#include "bench/load/expected_results.h"
#include "bench/load/result_reader.h"
#include "bench/load/stream_sender.h"
#include "bench/load/tap_site.h"
#include "bench/run/drain_tracker.h"
#include "client/result_assembler.h"
#include "sim/cluster/virtual_time_logger.h"
#include "sim/scenario/scenario_cluster.h"

namespace eagerpipe::sim {
namespace {

/// Segments as large as those of TCP segmentation offload, and iterations as long as a few system calls.
constexpr SimulatedNetworkOptions kNetworkOptions{.socket_buffer_bytes = 2U << 20,
                                                  .short_transfer_percent = 0,
                                                  .iteration_time = 2us,
                                                  .max_segment_bytes = 64U << 10,
                                                  .max_reservation_lead = 1ms};
constexpr Duration kCommitInterval = 250ms;
constexpr double kStepS = 0.1;

/// The streams of one site and delay.
class Site {
 public:
  Site(std::unique_ptr<ClientProcess> client, const bench::Workload& workload,
       const bench::DeliveryCounters& deliveries, const bench::RunClock& clock)
      : client_(std::move(client)),
        tap_client_(client_->process, client_->pool, client_->transport, client_->map,
                    bench::make_tap_settings(workload.get_scenario().taps)),
        context_{client_->process, workload, deliveries, clock} {
    context_.progress.classes.resize(workload.get_scenario().classes.size());
  }

  void add_stream(uint32_t stream_index) { streams_.emplace_back(context_, tap_client_, stream_index); }
  const bench::LoadProgress& get_progress() const { return context_.progress; }

  void add_records(bench::History& history) {
    for (Stream& stream : streams_) {
      bench::StreamRecord record = stream.sender.take_record();
      history.streams.at(record.index) = std::move(record);
    }
  }

 private:
  struct Stream {
    Stream(bench::SenderContext& context, TapClient& client, uint32_t stream_index)
        : sender(context, client, stream_index), timer(context.loop, [this, &context] {
            sender.handle_event(context.read_time_s());
            timer.start_at(context.clock.to_time_point(sender.get_event_time_s()));
          }) {
      timer.start_at(context.clock.to_time_point(sender.get_event_time_s()));
    }

    bench::StreamSender sender;
    Timer timer;
  };

  std::unique_ptr<ClientProcess> client_;
  TapClient tap_client_;
  bench::SenderContext context_;
  std::deque<Stream> streams_;
};

class ScenarioRun final : private ConsumerHandler {
 public:
  ScenarioRun(Simulation& simulation, const bench::Workload& workload, bench::History& history)
      : simulation_(simulation),
        workload_(workload),
        scenario_(workload.get_scenario()),
        history_(history),
        deliveries_(workload.get_streams().size()),
        cluster_(simulation, workload),
        consumer_(cluster_.create_client("consumer", 0s)),
        consumer_client_(consumer_->process, consumer_->transport, consumer_->map,
                         {.subscription = {.consumer_id = cluster_.get_consumer_id()}}, *this),
        commit_timer_(consumer_->process,
                      [this] { consumer_client_.commit_cursors(consumer_client_.take_advanced_cursors()); }) {
    commit_timer_.start_periodic(kCommitInterval);
    for (uint32_t index = 0; index < workload.get_streams().size(); ++index) {
      get_site(workload.get_streams()[index]).add_stream(index);
    }
  }

  void execute() {
    bench::FaultDriver faults(workload_, cluster_);
    bench::DrainTracker drain(scenario_);
    for (double sample_s = 0;
         cluster_.read_time_s() < drain.compute_end_s(cluster_.read_time_s(), collect_progress());) {
      if (cluster_.read_time_s() >= sample_s) {
        cluster_.sample_nodes();
        const bench::LoadProgress::Class total = collect_progress().compute_total();
        spdlog::info("{}/{} s: {} chunks due, {} accepted, {} delivered, {} refused", sample_s++, scenario_.duration_s,
                     total.due_count, total.accepted_count, history_.results.size(), total.refused_count);
      }
      faults.run_due_steps();
      const double end_s = std::min({cluster_.read_time_s() + kStepS, sample_s, faults.get_next_step_s()});
      simulation_.run_for(cluster_.get_clock().to_time_point(end_s) - simulation_.get_time());
    }
    if (drain.get_timeout_s() == bench::kInfinity) {
      cluster_.sample_nodes();
    } else {
      bench::record_pending_chunks(cluster_.survey_nodes(), history_);
    }
    cluster_.add_records(history_);
    history_.end_s = cluster_.read_time_s();
    history_.drain_timeout_s = drain.get_timeout_s();
    history_.faults = faults.get_records();
    history_.streams.resize(workload_.get_streams().size());
    for (auto& [name, site] : sites_) {
      site.add_records(history_);
    }
  }

 private:
  Site& get_site(const bench::StreamPlan& stream) {
    const double delay_ms = bench::draw_tap_delay_ms(workload_, stream);
    const std::string name = fmt::format("site-{}-{}", stream.site, delay_ms);
    if (!sites_.contains(name)) {
      sites_.try_emplace(name, cluster_.create_client(name, from_seconds(delay_ms / 1e3)), workload_, deliveries_,
                         cluster_.get_clock());
    }
    return sites_.at(name);
  }

  bench::LoadProgress collect_progress() const {
    bench::LoadProgress progress;
    for (const auto& [name, site] : sites_) {
      progress.merge(site.get_progress());
    }
    progress.classes.front().delivered_count = history_.results.size();
    return progress;
  }

  void on_result(const ResultHeader& piece_header, ByteView piece) override {
    assembler_.add_piece(piece_header, piece,
                         [this](const ResultHeader& header, ByteView lines) { record_result(header, lines); });
  }

  void record_result(const ResultHeader& header, ByteView lines) {
    const bench::ResultRecord& result =
        history_.results.emplace_back(bench::create_result_record(workload_, header, lines, cluster_.read_time_s()));
    if (result.stream_index != bench::kUnknownStream) {
      deliveries_[result.stream_index] = result.sequence + 1;
    }
  }

  void on_refused(const std::string& message) override {
    history_.errors.push_back("the consumer was refused: " + message);
  }

  Simulation& simulation_;
  const bench::Workload& workload_;
  const bench::Scenario& scenario_;
  ResultAssembler assembler_;
  bench::History& history_;
  bench::DeliveryCounters deliveries_;
  ScenarioCluster cluster_;
  std::unique_ptr<ClientProcess> consumer_;
  ConsumerClient consumer_client_;
  Timer commit_timer_;
  std::map<std::string, Site> sites_;
};

}  // namespace

bench::History simulate_scenario(const std::string& scenario_text, const std::vector<std::string>& settings,
                                 spdlog::level::level_enum log_level) {
  bench::Scenario scenario = bench::parse_scenario(scenario_text);
  check_simulated_scenario(scenario);
  scenario.cluster.settings = settings;
  scenario.has_sparse_payloads = true;
  const bench::Workload workload(std::move(scenario));
  bench::History history{
      .scenario_text = scenario_text, .settings = settings, .offered_mbit_s = workload.get_offered_mbit_s()};
  {
    Simulation simulation(workload.get_scenario().seed, kNetworkOptions);
    const VirtualTimeLogger logger(simulation, log_level);
    ScenarioRun(simulation, workload, history).execute();
  }
  bench::compute_expected_results(workload, history);
  return history;
}

}  // namespace eagerpipe::sim
