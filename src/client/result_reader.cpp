#include "client/result_reader.h"

#include <future>
#include <thread>
#include <utility>

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/diagnostics.h"

namespace eagerpipe {
namespace {

ConsumerOptions add_start(ConsumerOptions options, const ProgressMap& progress) {
  for (const auto& [partition, partition_progress] : progress) {
    options.start_cursors.push_back({partition, partition_progress.index});
    if (partition % options.reader_count == options.reader_index) {
      options.unfinished_lines[partition] = partition_progress.unfinished_lines;
      options.skipped_ranges[partition] = partition_progress.skipped_ranges;
    }
  }
  return options;
}

}  // namespace

CredentialKind get_reader_kind(const ClientConfig& config, const std::string& tenant) {
  const bool needs_admin =
      tenant.empty() || (tenant != config.tenant && config.credentials.contains(CredentialKind::kAdmin));
  return needs_admin ? CredentialKind::kAdmin : CredentialKind::kConsumer;
}

const ClusterMap& wait_for_current_map(ClusterConnection& connection, Duration max_wait) {
  connection.wait_for_map();
  const auto stop = [&] { connection.stop(); };
  const MapView::Subscription subscription(connection.get_map(), stop, MapView::Event::kConfirmation);
  Timer timeout(connection.get_loop(), stop);
  timeout.start_after(max_wait);
  while (connection.get_map().get_confirmation_time() == TimePoint() && timeout.is_active()) {
    connection.run();
  }
  return connection.get_map().get();
}

std::string describe_missing_results(const ResultsMissing& missing) {
  const StreamInfo& stream = missing.stream;
  switch (missing.cause) {
    case ResultsMissing::Cause::kDeleted:
      return fmt::format(
          "the sink no longer retains older results{}: it has deleted those that every consumer had read",
          missing.wall_time_s == 0 ? ""
                                   : fmt::format(", such as one of tenant {} that was stored at {:%FT%TZ}",
                                                 stream.tenant, fmt::gmtime(missing.wall_time_s)));
    case ResultsMissing::Cause::kRecovered:
      return fmt::format(
          "partition {} was recovered with data loss, or restored from a backup: earlier results may be missing, "
          "or may come again",
          missing.cursor.partition);
    default:
      return fmt::format("the results of chunks {} to {} of stream {:?} (tenant {}, generation {}) are lost",
                         missing.first_sequence, missing.last_sequence, stream.name, stream.tenant, stream.generation);
  }
}

ResultReader::ResultReader(ClusterConnection& connection, ConsumerOptions options, Duration timeout,
                           ResultHandler handle_result, MissingResultsHandler handle_missing_results,
                           ProgressMap progress)
    : connection_(connection),
      handle_result_(std::move(handle_result)),
      handle_missing_results_(std::move(handle_missing_results)),
      client_(connection.get_loop(), connection.get_transport(), connection.get_map(),
              add_start(std::move(options), progress), *this),
      stall_monitor_(connection, timeout),
      progress_timer_(connection.get_loop(), [this] { check_progress(); }),
      progress_(std::move(progress)) {
  progress_timer_.start_periodic(100ms);
}

void ResultReader::run_until(const std::function<bool()>& poll) {
  is_waiting_ = true;
  while (!poll()) {
    is_poll_requested_ = false;
    connection_.run();
  }
  is_waiting_ = false;
}

void ResultReader::run_paused(const std::function<void()>& work) {
  is_paused_ = true;
  client_.set_paused(true);
  std::packaged_task task(work);
  std::future<void> outcome = task.get_future();
  const std::jthread thread([&] {
    task();
    connection_.stop();
  });
  while (outcome.wait_for(0s) != std::future_status::ready) {
    connection_.run();
  }
  outcome.get();
  client_.set_paused(false);
  is_paused_ = false;
}

void ResultReader::check_no_partition_lost() const {
  if (const size_t count = client_.count_lost_partitions(); count > 0) {
    throw Error(ExitCode::kUnavailable,
                fmt::format("results are missing: every copy of {} sink partitions is lost", count));
  }
}

void ResultReader::print_missing_results(const ResultsMissing& missing) {
  if (printed_causes_.insert(missing.cause).second || missing.cause == ResultsMissing::Cause::kLost) {
    print_diagnostic("eagerpipe: {}\n", describe_missing_results(missing));
  }
}

template <class Handler>
void ResultReader::call_handler(const Handler& handler) {
  if (has_handler_failed_) {
    return;
  }
  try {
    handler();
  } catch (const std::exception&) {  // It must not unwind through the transport.
    has_handler_failed_ = true;
    client_.set_paused(true);
    connection_.fail(std::current_exception());
  }
  has_new_result_ = true;
  if (!std::exchange(is_poll_requested_, true)) {
    connection_.stop();
  }
}

void ResultReader::on_result(const ResultHeader& header, ByteView lines) {
  PartitionProgress& progress = progress_[header.cursor.partition];
  const bool is_repeated = progress.has_result(header);
  ResultHeader rest = header;
  remove_known_lines(rest, lines, progress.add_result(header, lines.size()));
  call_handler([&] { handle_result_(rest, is_repeated ? std::nullopt : std::optional(lines)); });
}

void ResultReader::on_results_missing(const ResultsMissing& missing) {
  ResultsMissing unread = missing;
  if (missing.cause == ResultsMissing::Cause::kLost) {
    const PartitionProgress& progress = progress_[missing.cursor.partition];
    const bool has_last_result = progress.has_result(
        {.sequence = missing.last_sequence, .stream_id = missing.stream_id, .origin_id = missing.origin_id});
    unread.first_sequence = has_last_result
                                ? missing.last_sequence + 1
                                : std::max(missing.first_sequence, progress.get_next_sequence(missing.stream_id));
  }
  if (unread.first_sequence <= unread.last_sequence) {
    call_handler([&] { handle_missing_results_ ? handle_missing_results_(unread) : print_missing_results(unread); });
  }
}

void ResultReader::on_caught_up() {
  is_caught_up_ = true;
  connection_.stop();
}

void ResultReader::on_partition_lost(PartitionId partition) {
  if (!std::exchange(has_reported_lost_partition_, true)) {
    print_diagnostic("eagerpipe: every copy of sink partition {} is lost; reading the others\n", partition);
  }
}

void ResultReader::on_refused(const std::string& message) {
  connection_.fail(ExitCode::kAccessDenied, message);
}

void ResultReader::check_progress() {
  if (is_paused_) {
    return;
  }
  std::string reason;
  if (const size_t count = client_.count_unavailable_partitions(); count > 0) {
    const std::string& error = client_.get_last_error();
    reason = fmt::format("{} sink partitions are unavailable{}{}", count, error.empty() ? "" : ": ", error);
  } else if (client_.has_unconfirmed_commits()) {
    reason = "the sink has not confirmed the consumer's cursors";
  }
  has_new_result_ |= client_.take_transfer_progress();
  if (shared_progress_count_ != nullptr) {
    const uint64_t count = *shared_progress_count_ += has_new_result_ ? 1 : 0;
    has_new_result_ = std::exchange(seen_progress_count_, count) != count;
  }
  stall_monitor_.update(std::exchange(has_new_result_, false) || !is_waiting_ ? "" : reason, true);
  connection_.stop();
}

}  // namespace eagerpipe
