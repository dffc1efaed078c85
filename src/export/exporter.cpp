#include "export/exporter.h"

#include <mutex>
#include <optional>
#include <thread>

#include <fmt/core.h>

#include "base/diagnostics.h"
#include "client/result_reader.h"
#include "export/line_keys.h"

namespace eagerpipe {
namespace {

/// Unconfirmed cursors are safe, because the next run repeats them. They only delay deletion.
constexpr Duration kConfirmationTimeout = 3s;
/// The sink cannot delete what is not committed, so a longer batch is committed in parts.
constexpr Duration kMaxCommitDelay = 5s;
/// An idle job notices a restore of the destination while the sink still retains the results that it has lost.
constexpr Duration kVerificationInterval = 5s;

/// Decides what happens when the sink cannot send results. All jobs share it.
class MissingResultsPolicy {
 public:
  explicit MissingResultsPolicy(const ExportOptions& options)
      : accepts_missing_results_(options.accepts_missing_results), is_first_consumer_(options.is_first_consumer) {}

  /// Reports `missing` on stderr, or throws Error (kUnavailable).
  void handle(const ResultsMissing& missing, const Predecessors& predecessors) {
    switch (missing.cause) {
      case ResultsMissing::Cause::kDeleted:
        handle_deletion(missing, is_first_consumer_ && !predecessors.includes_tenant(missing.stream.tenant));
        break;
      case ResultsMissing::Cause::kRecovered:
        print_once(has_reported_recovery_,
                   "partitions were recovered with data loss, or restored from a backup; results that were not yet "
                   "exported may be missing");
        break;
      case ResultsMissing::Cause::kLost:
        print_diagnostic("eagerpipe: {}\n", describe_missing_results(missing));
        break;
    }
  }

 private:
  static void print_once(std::atomic<bool>& is_printed, std::string_view message) {
    if (!is_printed.exchange(true)) {
      print_diagnostic("eagerpipe: {}\n", message);
    }
  }

  void handle_deletion(const ResultsMissing& missing, bool is_first_consumer) {
    if (is_first_consumer && missing.cursor.index > missing.committed_index) {
      print_once(
          has_reported_start_,
          "the export starts at the oldest retained result; older ones were deleted before the consumer existed");
      return;
    }
    const std::string message = fmt::format(
        "results are missing from the destination, and the sink has deleted them: the destination's cursor of "
        "partition {} is behind, because {}",
        missing.cursor.partition,
        is_first_consumer ? "the destination is new or was restored from a backup"
                          : "the consumer was deleted for a while or the destination was restored from a backup");
    if (!accepts_missing_results_) {
      throw Error(ExitCode::kUnavailable, message + "; use --accept-missing to continue with the retained results");
    }
    print_once(has_reported_deletion_, message);
  }

  bool accepts_missing_results_;
  bool is_first_consumer_;
  std::atomic<bool> has_reported_start_ = false;
  std::atomic<bool> has_reported_deletion_ = false;
  std::atomic<bool> has_reported_recovery_ = false;
};

ConsumerOptions make_consumer_options(const ExportOptions& options, size_t job_index,
                                      const Predecessors& predecessors) {
  ConsumerOptions consumer{options.subscription, job_index, options.job_count};
  // Only the destination knows what it has: it may be new, or restored from a backup.
  consumer.subscription.ignores_committed_cursors = true;
  consumer.predecessor_ranges = predecessors.list_skipped_ranges();
  return consumer;
}

class ExportJob {
 public:
  ExportJob(const ClientConfig& config, const ExportOptions& options, size_t job_index, ExportTarget& target,
            const Predecessors& predecessors, MissingResultsPolicy& policy, const SharedMap& shared_map)
      : is_once_(options.is_once),
        limits_(target.get_batch_limits()),
        writer_(target.create_writer({job_index, options.job_count})),
        connection_(config, options.credential_kind, options.timeout, &shared_map),
        reader_(
            connection_, make_consumer_options(options, job_index, predecessors), is_once_ ? options.timeout : 0s,
            [this, &predecessors](const ResultHeader& header, std::optional<ByteView> lines) {
              add_result(header, lines.value_or(ByteView()), predecessors);
            },
            [this, &predecessors, &policy](const ResultsMissing& missing) {
              add_missing_results(missing, predecessors, policy);
            },
            predecessors.add_unfinished_lines(target.get_initial_state().partitions)) {}

  void run(const std::atomic<bool>& is_stopping, std::atomic<uint64_t>& progress_count) {
    reader_.share_progress(progress_count);
    reader_.run_until([&] {
      if (batch_deadline_ && get_time() >= *batch_deadline_) {
        commit(BatchEnd::kComplete);
      } else if (commit_deadline_ && get_time() >= *commit_deadline_) {
        commit(BatchEnd::kOpen);
      } else if (!commit_deadline_ && get_time() >= verification_time_) {
        reader_.run_paused([this] { writer_->verify_state(); });
        verification_time_ = get_time() + kVerificationInterval;
      }
      return is_stopping || (is_once_ && reader_.is_caught_up());
    });
    if (batch_deadline_ || commit_deadline_) {
      commit(BatchEnd::kComplete);
    }
    reader_.get_client().set_paused(true);
    const TimePoint deadline = get_time() + kConfirmationTimeout + 2 * connection_.get_transport().get_answer_delay();
    reader_.run_until([&] { return !reader_.get_client().has_unconfirmed_commits() || get_time() >= deadline; });
    reader_.check_no_partition_lost();
    if (is_once_ && !reader_.is_caught_up()) {
      throw Error(ExitCode::kFailure, "the export was stopped before it had every result; run it again");
    }
  }

 private:
  TimePoint get_time() { return connection_.get_loop().refresh_time(); }

  void schedule_commit(Duration delay) {
    commit_deadline_ = std::min(commit_deadline_.value_or(TimePoint::max()), connection_.get_loop().get_time() + delay);
  }

  void add_result(ResultHeader header, ByteView lines, const Predecessors& predecessors) {
    remove_known_lines(header, lines, predecessors.count_exported_bytes(header, lines.size()));
    const PartitionId partition = header.cursor.partition;
    const uint64_t offset =
        lines.empty() ? 0
                      : reserve_event_index_offset(header, reader_.get_progress()[partition],
                                                   predecessors.list_progress(header.stream.tenant, partition));
    if (header.is_last) {
      record_stream_end(header.stream, reader_.get_progress()[partition].key_history);
    }
    offset == 0 ? append(header, lines) : append(header, to_bytes(raise_event_indexes(lines, offset)));
  }

  void add_missing_results(const ResultsMissing& missing, const Predecessors& predecessors,
                           MissingResultsPolicy& policy) {
    if (!predecessors.has_exported(missing.stream.tenant, missing.cursor)) {
      policy.handle(missing, predecessors);
      if (const PartitionId partition = missing.cursor.partition; missing.cause == ResultsMissing::Cause::kRecovered) {
        record_rollback(reader_.get_progress()[partition].key_history,
                        predecessors.list_progress(std::nullopt, partition));
      }
    }
    schedule_commit(kMaxCommitDelay);
  }

  void append(const ResultHeader& header, ByteView lines) {
    // The next piece may need the space of this one in the sink's log.
    schedule_commit(header.is_partial ? 0s : kMaxCommitDelay);
    if (lines.empty()) {
      return;
    }
    if (!batch_deadline_) {
      batch_deadline_ = get_time() + limits_.age;
    }
    writer_->append(header, lines);
    batch_bytes_ += lines.size();
    if (batch_bytes_ >= limits_.byte_count) {
      reader_.get_client().set_paused(true);
      batch_deadline_ = get_time();
    }
  }

  void commit(BatchEnd end) {
    const std::vector<PartitionCursor> cursors = reader_.get_client().take_advanced_cursors();
    ProgressMap changes;
    for (const PartitionCursor& cursor : cursors) {
      const PartitionProgress& progress = reader_.get_progress()[cursor.partition];
      changes[cursor.partition] = {cursor.index,
                                   progress.streams,
                                   reader_.get_client().get_unfinished_lines(cursor.partition),
                                   reader_.get_client().get_skipped_ranges(cursor.partition),
                                   progress.ended_origins,
                                   progress.key_history};
    }
    // However long it takes, the transfers that have begun continue afterwards.
    reader_.run_paused([&] { writer_->commit(changes, end); });
    reader_.get_client().commit_cursors(cursors);
    commit_deadline_.reset();
    if (end == BatchEnd::kComplete) {
      batch_deadline_.reset();
      batch_bytes_ = 0;
    }
  }

  bool is_once_;
  BatchLimits limits_;
  std::unique_ptr<BatchWriter> writer_;
  ClusterConnection connection_;
  ResultReader reader_;
  /// Nothing while everything is committed.
  std::optional<TimePoint> commit_deadline_;
  /// Nothing while the batch is empty.
  std::optional<TimePoint> batch_deadline_;
  uint64_t batch_bytes_ = 0;
  TimePoint verification_time_;
};

}  // namespace

ExportSource bind_source(const Subscribe& subscription, ExportTarget& target) {
  const ExportState& state = target.get_initial_state();
  check_scope(state, subscription.tenant);
  if (state.source && state.source->tenant == subscription.tenant) {
    return *state.source;
  }
  ExportSource source{subscription.consumer_id, subscription.tenant};
  target.store_source(source);
  return source;
}

std::string describe_scope(const std::string& tenant) {
  return tenant.empty() ? "all tenants" : fmt::format("only tenant {:?}", tenant);
}

void check_scope(const ExportState& state, const std::string& tenant) {
  if (state.source && !state.partitions.empty() && state.source->tenant != tenant) {
    throw Error(ExitCode::kUsage,
                fmt::format("the destination's cursors of this consumer name are for {}, not for {}; use another "
                            "destination or consumer name",
                            describe_scope(state.source->tenant), describe_scope(tenant)));
  }
}

void export_results(const ClientConfig& config, const ExportOptions& options, ExportTarget& target,
                    const Predecessors& predecessors, std::atomic<bool>& is_stopping) {
  MissingResultsPolicy policy(options);
  std::atomic<uint64_t> progress_count = 0;
  std::mutex failure_mutex;
  std::exception_ptr first_failure;
  ClusterConnection map_connection(config, options.credential_kind, options.timeout);
  map_connection.get_map().update(options.initial_map);
  SharedMap shared_map(options.initial_map);
  std::atomic<size_t> running_job_count = options.job_count;
  std::vector<std::jthread> threads;
  threads.reserve(options.job_count);
  for (size_t index = 0; index < options.job_count; ++index) {
    threads.emplace_back([&, index] {
      try {
        ExportJob(config, options, index, target, predecessors, policy, shared_map).run(is_stopping, progress_count);
      } catch (const std::exception&) {
        const std::scoped_lock lock(failure_mutex);
        first_failure = first_failure ? first_failure : std::current_exception();
        is_stopping = true;
      }
      --running_job_count;
    });
  }
  map_connection.publish_map(shared_map, [&] { return running_job_count == 0; });
  threads.clear();
  if (first_failure) {
    std::rethrow_exception(first_failure);
  }
}

}  // namespace eagerpipe
