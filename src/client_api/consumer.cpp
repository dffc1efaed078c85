#include <algorithm>
#include <deque>
#include <mutex>
#include <ranges>
#include <set>
#include <utility>

#include <fmt/format.h>

#include "client/cursor_map.h"
#include "client/result_reader.h"
#include "client_api/background_loop.h"
#include "client_api/clamp_duration.h"
#include "eagerpipe/client.h"

namespace eagerpipe {
namespace {

/// Bounds the memory of a caller that never takes the descriptions.
constexpr size_t kMaxMissingResultsCount = 10'000;

Subscribe find_subscription(const ClusterMap& map, const std::string& name, const std::string& tenant) {
  if (name.empty()) {
    return {.tenant = tenant};
  }
  const auto consumer = std::ranges::find(map.consumers, name, &ConsumerInfo::name);
  if (consumer == map.consumers.end()) {
    throw Error(ExitCode::kBadInput,
                fmt::format("consumer {:?} does not exist; run `eagerpipe consumer create`", name));
  }
  return {.consumer_id = consumer->id, .tenant = consumer->tenant};
}

std::vector<PartitionCursor> list_cursors(const Consumer::Cursors& cursors, const ClusterMap& map) {
  std::vector<PartitionCursor> list;
  for (const auto& [partition, index] :
       std::ranges::subrange(cursors.begin(), cursors.lower_bound(kFirstPositionKey))) {
    if (partition >= map.sink_partitions.size()) {
      throw std::invalid_argument(fmt::format("a cursor names partition {}, but the cluster has {} partitions",
                                              partition, map.sink_partitions.size()));
    }
    list.push_back({static_cast<PartitionId>(partition), index});
  }
  return list;
}

ProgressMap load_partitions(const Consumer::Cursors& cursors, const ClusterMap& map) {
  ProgressMap progress;
  for (const PartitionCursor& cursor : list_cursors(cursors, map)) {
    progress[cursor.partition] = load_progress(cursor.partition, cursors);
  }
  return progress;
}

}  // namespace

class Consumer::Implementation {
 public:
  Implementation(std::unique_ptr<ClusterConnection> connection, Duration timeout, const Subscribe& subscription,
                 Cursors cursors)
      : is_named_(subscription.consumer_id != 0),
        cursors_(cursors),
        uncommitted_cursors_(std::move(cursors)),
        connection_(std::move(connection)),
        returned_progress_(load_partitions(cursors_, connection_->wait_for_map())),
        reader_(
            *connection_, {.subscription = subscription}, timeout,
            [this](const ResultHeader& header, std::optional<ByteView> lines) { add_result(header, lines); },
            [this](const ResultsMissing& missing) { add_missing_results(missing); }, returned_progress_),
        background_loop_(*connection_, [this] { reader_.get_client().set_paused(!queue_.empty()); }) {}

  std::optional<ChunkResult> read_result(Duration max_wait) {
    const auto lock = background_loop_.lock_connection();
    connection_->check_no_failure();
    reader_.get_client().set_paused(false);
    EventLoop& loop = connection_->get_loop();
    const TimePoint deadline = loop.refresh_time() + max_wait;
    // The loop runs at least once, so that a caller that never waits still receives new results.
    bool has_run = false;
    reader_.run_until([&] {
      for (; !queue_.empty() && !queue_.front().result; queue_.pop_front()) {
        commit_replaced_cursor(queue_.front());
        advance_cursor(queue_.front());
      }
      return !queue_.empty() || (std::exchange(has_run, true) && reader_.is_caught_up() && loop.get_time() >= deadline);
    });
    if (queue_.empty()) {
      reader_.check_no_partition_lost();
      return std::nullopt;
    }
    QueuedItem item = std::move(queue_.front());
    queue_.pop_front();
    returned_progress_[item.header.cursor.partition].add_result(item.header, item.result->lines.size());
    advance_cursor(item);
    partitions_with_uncommitted_results_.insert(item.header.cursor.partition);
    is_result_partial_ = item.header.is_partial;
    return std::move(item.result);
  }

  bool is_result_partial() const { return is_result_partial_; }
  std::vector<std::string> take_missing_results() {
    const auto lock = background_loop_.lock_connection();
    const auto descriptions = std::exchange(missing_results_, {});
    return {descriptions.begin(), descriptions.end()};
  }

  const Cursors& get_cursors() {
    std::call_once(cursor_map_flag_, [this] {
      is_cursor_map_shared_ = true;
      for (const auto& [partition, progress] : returned_progress_) {
        store_progress(partition, progress, cursors_);
      }
    });
    return cursors_;
  }

  void commit() {
    const auto lock = background_loop_.lock_connection();
    connection_->check_no_failure();
    if (!is_named_) {
      throw std::invalid_argument("only a consumer with a name can commit");
    }
    connection_->get_loop().refresh_time();
    ConsumerClient& client = reader_.get_client();
    client.commit_cursors(list_cursors(std::exchange(uncommitted_cursors_, {}), connection_->get_map().get()));
    partitions_with_uncommitted_results_.clear();
    client.set_paused(true);
    reader_.run_until([&] { return !client.has_unconfirmed_commits(); });
    reader_.check_no_partition_lost();
  }

 private:
  struct QueuedItem {
    ResultHeader header;
    /// Those of the partition after this item.
    uint64_t cursor_index = 0;
    SkippedRanges skipped_ranges;
    /// Nothing if the cursor only passes missing or repeated results.
    std::optional<ChunkResult> result;
    /// For the notice of a recovery or a restore, the consumer's cursor in the sink.
    std::optional<uint64_t> committed_index;
  };

  /// The sink does not store a cursor from before a restore, and a caller without a new result has no reason to commit.
  void commit_replaced_cursor(const QueuedItem& item) {
    const PartitionId partition = item.header.cursor.partition;
    if (is_named_ && item.committed_index && *item.committed_index < returned_progress_[partition].index &&
        !partitions_with_uncommitted_results_.contains(partition)) {
      reader_.get_client().commit_cursors({{partition, item.cursor_index}});
    }
  }

  void advance_cursor(const QueuedItem& item) {
    const PartitionId partition = item.header.cursor.partition;
    PartitionProgress& progress = returned_progress_[partition];
    progress.index = uncommitted_cursors_[partition] = item.cursor_index;
    progress.skipped_ranges = item.skipped_ranges;
    if (is_cursor_map_shared_) {
      store_progress(partition, progress, cursors_);
    }
  }

  void queue_item(const ResultHeader& header) {
    const ConsumerClient& client = reader_.get_client();
    const PartitionId partition = header.cursor.partition;
    queue_.push_back({header, client.get_cursor_index(partition), client.get_skipped_ranges(partition)});
  }

  void add_result(const ResultHeader& header, std::optional<ByteView> lines) {
    queue_item(header);
    if (lines) {
      queue_.back().result = {header.stream, header.sequence, header.is_last, std::string(to_text(*lines))};
    }
  }

  void add_missing_results(const ResultsMissing& missing) {
    reader_.print_missing_results(missing);
    missing_results_.push_back(describe_missing_results(missing));
    if (missing_results_.size() > kMaxMissingResultsCount) {
      missing_results_.pop_front();
    }
    if (missing.advances_cursor()) {
      queue_item({.cursor = missing.cursor});
      if (missing.cause == ResultsMissing::Cause::kRecovered) {
        queue_.back().committed_index = missing.committed_index;
      }
    }
  }

  bool is_named_;
  bool is_result_partial_ = false;
  std::deque<std::string> missing_results_;
  Cursors cursors_;
  /// Encoding positions takes longer than receiving a small result. So `cursors_` is current only from the first
  /// get_cursors on, whose caller may keep the reference.
  bool is_cursor_map_shared_ = false;
  std::once_flag cursor_map_flag_;
  Cursors uncommitted_cursors_;
  std::set<PartitionId> partitions_with_uncommitted_results_;
  /// What one iteration of the loop has received. The loop reads no more until this is empty.
  std::deque<QueuedItem> queue_;
  std::unique_ptr<ClusterConnection> connection_;
  /// The reader's own is ahead by the queue.
  ProgressMap returned_progress_;
  ResultReader reader_;
  BackgroundLoop background_loop_;
};

Consumer::Consumer(const ClientOptions& options, const std::string& name, const Cursors& cursors)
    : Consumer(options, name, cursors, Start::kAfterCommittedCursors) {}

Consumer::Consumer(const ClientOptions& options, const std::string& name, const Cursors& cursors, Start start) {
  const ClientConfig config = load_client_config(options.cluster);
  const Duration timeout = clamp_duration(options.timeout);
  // A tenant's credential neither sees nor reads every consumer.
  const bool is_administrator = !name.empty() && config.credentials.contains(CredentialKind::kAdmin);
  auto connection = std::make_unique<ClusterConnection>(
      config, is_administrator ? CredentialKind::kAdmin : get_reader_kind(config, config.tenant), timeout);
  const ClusterMap& map = name.empty() ? connection->wait_for_map() : wait_for_current_map(*connection);
  Subscribe subscription = find_subscription(map, name, config.tenant);
  subscription.ignores_committed_cursors = start == Start::kAfterGivenCursors;
  if (subscription.tenant.empty()) {
    // This throws an error that names the missing credential.
    config.get_credential(CredentialKind::kAdmin);
  }
  implementation_ = std::make_unique<Implementation>(std::move(connection), timeout, subscription, cursors);
}

Consumer::~Consumer() = default;

std::optional<ChunkResult> Consumer::read_result(std::chrono::milliseconds max_wait) {
  return implementation_->read_result(clamp_duration(max_wait));
}

bool Consumer::is_result_partial() const {
  return implementation_->is_result_partial();
}

std::vector<std::string> Consumer::take_missing_results() {
  return implementation_->take_missing_results();
}

const Consumer::Cursors& Consumer::get_cursors() const {
  return implementation_->get_cursors();
}

void Consumer::commit() {
  implementation_->commit();
}

}  // namespace eagerpipe
