#include "bench/load/result_reader.h"

#include <cmath>
#include <deque>

#include <fmt/core.h>

#include "base/error.h"
#include "base/prefetch.h"
#include "client/consumer_client.h"
#include "client/result_assembler.h"

namespace eagerpipe::bench {
namespace {

constexpr Duration kCommitInterval = 250ms;
constexpr double kMaxThreadCount = 16;
constexpr double kChunksPerSecondPerThread = 150'000;
/// The real stages turn about a fiftieth of their input into results.
constexpr double kRealMbitPerSecondPerThread = 20'000;

/// It is equal on all hosts, which divide the partitions by it.
size_t choose_thread_count(const Workload& workload, size_t host_count) {
  const Scenario& scenario = workload.get_scenario();
  double load =
      scenario.stage_mode == StageMode::kReal ? workload.get_offered_mbit_s() / kRealMbitPerSecondPerThread : 0;
  for (const StreamClass& stream_class : scenario.classes) {
    load += std::max(stream_class.total_mbit_s * 1e6 / 8 / stream_class.max_chunk_bytes,
                     stream_class.count / stream_class.flush_interval_s) /
            kChunksPerSecondPerThread;
  }
  return std::clamp<double>(std::ceil(load / host_count), 1, kMaxThreadCount);
}

/// A result whose stream is not looked up yet.
struct PendingResult {
  PendingResult(const ResultHeader& header, ByteView lines, double time_s)
      : record{kUnknownStream, static_cast<uint32_t>(header.sequence), time_s, hash_result(lines, header.is_last),
               make_trace_key(header.stream_id, header.sequence)} {
    if (header.stream.generation == 0 && header.sequence < UINT32_MAX) {
      name_hash = hash_stream_name(header.stream.tenant, header.stream.name);
    }
  }

  void resolve_stream(const Workload& workload) {
    record.stream_index = name_hash ? workload.find_stream(*name_hash).value_or(kUnknownStream) : kUnknownStream;
  }

  ResultRecord record;
  /// Null if no stream of a workload can have this result.
  std::optional<uint64_t> name_hash;
};

}  // namespace

ResultRecord create_result_record(const Workload& workload, const ResultHeader& header, ByteView lines, double time_s) {
  PendingResult result(header, lines, time_s);
  result.resolve_stream(workload);
  return result.record;
}

class ResultReader::ReaderThread : private ConsumerHandler {
 public:
  ReaderThread(ResultReader& reader, const ClusterAccess& access, ConsumerOptions options)
      : reader_(reader),
        thread_(access, access.admin_credential),
        client_(thread_.get_loop(), thread_.get_transport(), thread_.get_map(), std::move(options), *this),
        commit_timer_(thread_.get_loop(), [this] { client_.commit_cursors(client_.take_advanced_cursors()); }),
        record_task_(
            thread_.get_loop(), [this] { record_pending_results(); }, Task::Phase::kImmediate),
        delivered_counts_(reader.workload_.get_scenario().classes.size()) {
    thread_.start();
  }

  ~ReaderThread() override { thread_.stop(); }

  void start(const RunClock& clock) {
    thread_.call([&] {
      const Scenario& scenario = reader_.workload_.get_scenario();
      clock_ = clock;
      thread_.measure_cpu(clock, scenario);
      commit_timer_.start_periodic(kCommitInterval);
      for (const Fault& fault : scenario.faults) {
        if (fault.action == FaultAction::kPauseSinkReader) {
          thread_.schedule(clock.to_time_point(fault.interval_s.begin),
                           [this] { client_.set_paused(++pause_count_ > 0); });
          thread_.schedule(clock.to_time_point(fault.interval_s.end),
                           [this] { client_.set_paused(--pause_count_ > 0); });
        }
      }
    });
  }

  void add_progress(LoadProgress& progress) const {
    for (size_t index = 0; index < delivered_counts_.size(); ++index) {
      progress.classes[index].delivered_count += delivered_counts_[index];
    }
  }

  void stop(History& history) {
    thread_.stop();
    history.generator_cpu_s += thread_.get_cpu_s();
    history.results.insert(history.results.end(), results_.begin(), results_.end());
    results_.clear();
  }

 private:
  void on_result(const ResultHeader& piece_header, ByteView piece) override {
    assembler_.add_piece(piece_header, piece,
                         [this](const ResultHeader& header, ByteView lines) { record_result(header, lines); });
  }

  void record_result(const ResultHeader& header, ByteView lines) {
    pending_results_.emplace_back(header, lines, clock_.read_time_s());
    record_task_.schedule();
    if (!reader_.results_path_.empty()) {
      const std::lock_guard lock(reader_.results_mutex_);
      reader_.results_file_ << to_text(lines);
    }
  }

  /// The passes are separate, so that the cache misses of each overlap.
  void record_pending_results() {
    const Workload& workload = reader_.workload_;
    for (PendingResult& result : pending_results_) {
      result.resolve_stream(workload);
      if (const uint32_t index = result.record.stream_index; index != kUnknownStream) {
        prefetch_object(&workload.get_streams()[index].class_index);
      }
    }
    for (const PendingResult& result : pending_results_) {
      const ResultRecord& record = results_.emplace_back(result.record);
      if (record.stream_index != kUnknownStream && reader_.deliveries_[record.stream_index] == record.sequence) {
        reader_.deliveries_[record.stream_index].store(record.sequence + 1, std::memory_order_relaxed);
        // This thread is the only writer, and an atomic increment would wait for the cache miss of that store.
        std::atomic<uint64_t>& count = delivered_counts_[workload.get_streams()[record.stream_index].class_index];
        count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
      }
    }
    pending_results_.clear();
  }

  void on_refused(const std::string& message) override {
    throw Error(ExitCode::kAccessDenied, "the consumer was refused: " + message);
  }

  ResultReader& reader_;
  ClientThread thread_;
  ConsumerClient client_;
  Timer commit_timer_;
  Task record_task_;
  RunClock clock_;
  ResultAssembler assembler_;
  size_t pause_count_ = 0;
  std::vector<PendingResult> pending_results_;
  std::deque<ResultRecord> results_;
  /// Indexed like Scenario::classes.
  std::vector<std::atomic<uint64_t>> delivered_counts_;
};

ResultReader::ResultReader(const Workload& workload, const DeliveryCounters& deliveries, const ClusterAccess& access,
                           const ConsumerShare& share, const std::filesystem::path& results_path)
    : workload_(workload), deliveries_(deliveries), results_path_(results_path) {
  if (!results_path.empty()) {
    results_file_.open(results_path);
  }
  const Subscribe subscription{.consumer_id = share.consumer_id};
  const size_t thread_count = choose_thread_count(workload, share.host_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(std::make_unique<ReaderThread>(
        *this, access,
        ConsumerOptions{subscription, share.host_index * thread_count + index, share.host_count * thread_count}));
  }
}

ResultReader::~ResultReader() = default;

void ResultReader::start(const RunClock& clock) {
  for (const auto& thread : threads_) {
    thread->start(clock);
  }
}

LoadProgress ResultReader::get_progress() const {
  LoadProgress progress;
  progress.classes.resize(workload_.get_scenario().classes.size());
  for (const auto& thread : threads_) {
    thread->add_progress(progress);
  }
  return progress;
}

void ResultReader::stop(History& history) {
  for (const auto& thread : threads_) {
    thread->stop(history);
  }
  if (!results_file_.flush() && !results_path_.empty()) {
    history.errors.push_back(fmt::format("cannot write {}", results_path_.string()));
  }
}

}  // namespace eagerpipe::bench
