#include "export/exporter.h"

#include <mutex>
#include <optional>
#include <thread>

#include "client/result_reader.h"

namespace eagerpipe {
namespace {

/// Unconfirmed cursors are safe, because the next run repeats them. They only delay deletion.
constexpr Duration kConfirmationTimeout = 3s;

class ExportJob {
 public:
  ExportJob(const ClientConfig& config, const ExportOptions& options, ConsumerOptions consumer, ExportTarget& target)
      : is_once_(options.is_once),
        limits_(target.get_batch_limits()),
        writer_(target.create_writer()),
        connection_(config, options.credential_kind, options.timeout),
        reader_(connection_, std::move(consumer), is_once_ ? options.timeout : 0s,
                [this](const ResultHeader& header, ByteView lines) { append(header, lines); }) {}

  void run(const std::atomic<bool>& is_stopping) {
    reader_.run_until([&] {
      if (batch_deadline_ && get_time() >= *batch_deadline_) {
        commit();
      }
      return is_stopping || (is_once_ && reader_.is_caught_up());
    });
    if (batch_deadline_) {
      commit();
    }
    reader_.get_client().set_paused(true);
    const TimePoint deadline = get_time() + kConfirmationTimeout;
    reader_.run_until([&] { return !reader_.get_client().has_unconfirmed_commits() || get_time() >= deadline; });
    reader_.check_no_partition_lost();
  }

 private:
  TimePoint get_time() { return connection_.get_loop().refresh_time(); }

  void append(const ResultHeader& header, ByteView lines) {
    if (!batch_deadline_) {
      batch_deadline_ = get_time() + limits_.age;
    }
    writer_->append(header, lines);
    batch_bytes_ += lines.size();
    if (batch_bytes_ >= limits_.byte_count) {
      commit();
    }
  }

  void commit() {
    const std::vector<PartitionCursor> cursors = reader_.get_client().take_advanced_cursors();
    writer_->commit(cursors);
    reader_.get_client().commit_cursors(cursors);
    batch_deadline_.reset();
    batch_bytes_ = 0;
  }

  bool is_once_;
  BatchLimits limits_;
  std::unique_ptr<BatchWriter> writer_;
  ClusterConnection connection_;
  ResultReader reader_;
  /// Nothing while the batch is empty.
  std::optional<TimePoint> batch_deadline_;
  uint64_t batch_bytes_ = 0;
};

}  // namespace

void export_results(const ClientConfig& config, const ExportOptions& options, ExportTarget& target,
                    std::atomic<bool>& is_stopping) {
  const std::vector<PartitionCursor> cursors = target.get_cursors();
  std::mutex failure_mutex;
  std::exception_ptr first_failure;
  std::vector<std::jthread> threads;
  threads.reserve(options.job_count);
  for (size_t index = 0; index < options.job_count; ++index) {
    threads.emplace_back([&, index] {
      try {
        ExportJob(config, options, {options.subscription, index, options.job_count, cursors}, target).run(is_stopping);
      } catch (const std::exception&) {
        const std::scoped_lock lock(failure_mutex);
        first_failure = first_failure ? first_failure : std::current_exception();
        is_stopping = true;
      }
    });
  }
  threads.clear();
  if (first_failure) {
    std::rethrow_exception(first_failure);
  }
}

}  // namespace eagerpipe
