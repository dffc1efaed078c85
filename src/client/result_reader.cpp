#include "client/result_reader.h"

#include <utility>

#include <fmt/core.h>

namespace eagerpipe {

CredentialKind get_reader_kind(const ClientConfig& config, const std::string& tenant) {
  const bool needs_admin =
      tenant.empty() || (tenant != config.tenant && config.credentials.contains(CredentialKind::kAdmin));
  return needs_admin ? CredentialKind::kAdmin : CredentialKind::kConsumer;
}

ResultReader::ResultReader(ClusterConnection& connection, ConsumerOptions options, Duration timeout,
                           ResultHandler handle_result)
    : connection_(connection),
      handle_result_(std::move(handle_result)),
      client_(connection.get_loop(), connection.get_transport(), connection.get_map(), std::move(options), *this),
      stall_monitor_(connection, timeout),
      progress_timer_(connection.get_loop(), [this] { check_progress(); }) {
  progress_timer_.start_periodic(100ms);
}

void ResultReader::run_until(const std::function<bool()>& poll) {
  while (!poll()) {
    is_poll_requested_ = false;
    connection_.run();
  }
}

void ResultReader::check_no_partition_lost() const {
  if (lost_partition_count_ > 0) {
    throw Error(ExitCode::kUnavailable,
                fmt::format("results are missing: every copy of {} sink partitions is lost", lost_partition_count_));
  }
}

void ResultReader::on_result(const ResultHeader& header, ByteView lines) {
  try {
    handle_result_(header, lines);
  } catch (const std::exception&) {  // It must not unwind through the transport.
    client_.set_paused(true);
    connection_.fail(std::current_exception());
  }
  has_new_result_ = true;
  if (!std::exchange(is_poll_requested_, true)) {
    connection_.stop();
  }
}

void ResultReader::on_caught_up() {
  is_caught_up_ = true;
  connection_.stop();
}

void ResultReader::on_partition_lost(PartitionId partition) {
  if (lost_partition_count_++ == 0) {
    fmt::print(stderr, "eagerpipe: every copy of sink partition {} is lost; reading the others\n", partition);
  }
}

void ResultReader::on_refused(const std::string& message) {
  connection_.fail(ExitCode::kAccessDenied, message);
}

void ResultReader::check_progress() {
  std::string reason;
  if (const size_t count = client_.count_unavailable_partitions(); count > 0) {
    const std::string& error = client_.get_last_error();
    reason = fmt::format("{} sink partitions are unavailable{}{}", count, error.empty() ? "" : ": ", error);
  } else if (client_.has_unconfirmed_commits()) {
    reason = "the sink has not confirmed the consumer's cursors";
  }
  stall_monitor_.update(std::exchange(has_new_result_, false) ? "" : reason, true);
  connection_.stop();
}

}  // namespace eagerpipe
