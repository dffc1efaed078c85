#include <algorithm>
#include <deque>
#include <utility>

#include <fmt/format.h>

#include "client/result_reader.h"
#include "eagerpipe/client.h"

namespace eagerpipe {
namespace {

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
  for (const auto& [partition, index] : cursors) {
    if (partition >= map.sink_partitions.size()) {
      throw std::invalid_argument(fmt::format("a cursor names partition {}, but the cluster has {} partitions",
                                              partition, map.sink_partitions.size()));
    }
    list.push_back({static_cast<PartitionId>(partition), index});
  }
  return list;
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
        reader_(*connection_,
                {.subscription = subscription, .start_cursors = list_cursors(cursors_, connection_->wait_for_map())},
                timeout, [this](const ResultHeader& header, ByteView lines) {
                  queue_.emplace_back(header.cursor, ChunkResult{header.stream, header.sequence, header.is_last,
                                                                 std::string(to_text(lines))});
                }) {}

  std::optional<ChunkResult> read_result(Duration max_wait) {
    connection_->check_no_failure();
    EventLoop& loop = connection_->get_loop();
    const TimePoint deadline = loop.refresh_time() + max_wait;
    // The loop runs at least once, so that a caller that never waits still receives new results.
    bool has_run = false;
    reader_.run_until([&] {
      return !queue_.empty() || (std::exchange(has_run, true) && reader_.is_caught_up() && loop.get_time() >= deadline);
    });
    if (queue_.empty()) {
      reader_.check_no_partition_lost();
      return std::nullopt;
    }
    auto [cursor, result] = std::move(queue_.front());
    queue_.pop_front();
    cursors_[cursor.partition] = uncommitted_cursors_[cursor.partition] = cursor.index;
    return std::move(result);
  }

  const Cursors& get_cursors() const { return cursors_; }

  void commit() {
    connection_->check_no_failure();
    if (!is_named_) {
      throw std::invalid_argument("only a consumer with a name can commit");
    }
    connection_->get_loop().refresh_time();
    ConsumerClient& client = reader_.get_client();
    client.commit_cursors(list_cursors(std::exchange(uncommitted_cursors_, {}), connection_->get_map().get()));
    client.set_paused(true);
    reader_.run_until([&] { return !client.has_unconfirmed_commits(); });
    client.set_paused(false);
  }

 private:
  bool is_named_;
  Cursors cursors_;
  Cursors uncommitted_cursors_;
  /// What one iteration of the loop has received. The loop reads no more until this is empty.
  std::deque<std::pair<PartitionCursor, ChunkResult>> queue_;
  std::unique_ptr<ClusterConnection> connection_;
  ResultReader reader_;
};

Consumer::Consumer(const ClientOptions& options, const std::string& name, const Cursors& cursors) {
  const ClientConfig config = load_client_config(options.cluster);
  auto connection = std::make_unique<ClusterConnection>(config, CredentialKind::kConsumer, options.timeout);
  const Subscribe subscription = find_subscription(connection->wait_for_map(), name, config.tenant);
  // The subscription's tenant decides which credential reads it.
  if (const CredentialKind kind = get_reader_kind(config, subscription.tenant); kind != CredentialKind::kConsumer) {
    connection = std::make_unique<ClusterConnection>(config, kind, options.timeout);
  }
  implementation_ = std::make_unique<Implementation>(std::move(connection), options.timeout, subscription, cursors);
}

Consumer::~Consumer() = default;

std::optional<ChunkResult> Consumer::read_result(std::chrono::milliseconds max_wait) {
  return implementation_->read_result(max_wait);
}

const Consumer::Cursors& Consumer::get_cursors() const {
  return implementation_->get_cursors();
}

void Consumer::commit() {
  implementation_->commit();
}

}  // namespace eagerpipe
