// A sink shard sends a partition's committed results without gaps, from a cursor that this client had reached. So a
// result is new exactly if its index is above the cursor or in a skipped range, whichever shard sent it, and even if
// that is no longer primary.
#include "client/consumer_client.h"

#include <algorithm>
#include <optional>
#include <utility>

#include <fmt/core.h>

#include "routing/epoch.h"
#include "routing/shard_link.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 80ms;
constexpr Duration kPausedCommitInterval = 100ms;
/// In later attempts to receive a result, only the bytes that no earlier one has reached count as progress.
constexpr uint32_t kMaxAttemptCount = 3;
/// A client that has had no message for this long stops following the map.
constexpr Duration kIdleTime = 15s;
constexpr size_t kMaxCursorsPerMessage = 4096;
/// A result buffer that has grown beyond this is freed after use.
constexpr size_t kMaxKeptBufferBytes = 4U << 20;
/// Limits what a result header alone can allocate.
constexpr uint64_t kMaxReservedBytes = 256U << 20;

template <class Message>
void send_cursors(Link& link, const std::vector<PartitionCursor>& cursors) {
  for (size_t start = 0; start < cursors.size(); start += kMaxCursorsPerMessage) {
    const auto part = std::span(cursors).subspan(start, std::min(kMaxCursorsPerMessage, cursors.size() - start));
    link.send(Message{{part.begin(), part.end()}});
  }
}

}  // namespace

class ConsumerClient::SinkLink final : public LinkHandler, private ReceiverHandler {
 public:
  SinkLink(ConsumerClient& client, ShardId shard)
      : node_name(client.map_.get().nodes[shard.node].name),
        incarnation(client.map_.get().nodes[shard.node].incarnation),
        link(connect_to_shard(client.transport_, client.map_.get(), shard, Service::kConsumer, *this)),
        read_task(client.loop_, [this] { read_items(); }),
        client_(client),
        shard_(shard) {
    link->send(client.options_.subscription);
  }

  std::string node_name;
  uint64_t incarnation;
  std::unique_ptr<Link> link;
  Task read_task;

 private:
  void on_message(MessageType type, ByteView body) override {
    if (type == CursorsCommitted::kType) {
      for (const PartitionCursor& cursor : decode<CursorsCommitted>(body).cursors) {
        uint64_t& confirmed_index = client_.get_partition(cursor.partition).confirmed_commit_index;
        confirmed_index = std::max(confirmed_index, cursor.index);
      }
    } else if (type == PartitionsAcquired::kType) {
      for (const PrimaryHint& hint : decode<PartitionsAcquired>(body).hints) {
        client_.handle_acquisition(hint);
      }
    } else if (type == SubscriptionRefused::kType) {
      client_.refuse(decode<SubscriptionRefused>(body).message);
    } else {
      LinkHandler::on_message(type, body);
    }
  }

  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    channel_ = std::move(channel);
    channel_->set_handler(*this);
  }

  void on_peer_silent() override {
    client_.record_activity();
    client_.primaries_.search_successors(shard_);
  }

  void on_link_closed(const LinkError& error) override {
    client_.primaries_.search_successors(shard_);
    error.is_refused ? client_.refuse(error.message) : client_.drop_link(shard_, error.message);
  }

  void on_receiver_closed(bool /*is_link_lost*/) override { client_.drop_link(shard_, "the sink closed its channel"); }

  void on_readable() override { read_items(); }

  void read_items() {
    if (channel_ != nullptr && channel_->peek() != nullptr) {
      client_.record_activity();
    }
    try {
      const ChannelItem* item = nullptr;
      while (channel_ != nullptr && !client_.is_paused_ && (item = channel_->peek()) != nullptr) {
        const ByteView bytes = item->bytes.get_bytes();
        item->type == kDataType ? read_data(bytes) : read_message(item->type, bytes);
        channel_->consume(bytes.size());
      }
    } catch (const FormatError& error) {
      client_.drop_link(shard_, error.what());
    }
  }

  void read_message(MessageType type, ByteView body) {
    header_.reset();
    lines_.clear();
    if (type == ResultHeader::kType) {
      header_ = decode<ResultHeader>(body);
      Transfer& transfer = client_.get_partition(header_->cursor.partition).transfer;
      transfer = transfer.index == header_->cursor.index ? transfer : Transfer{header_->cursor.index};
      ++transfer.attempt_count;
      if (header_->byte_count == 0) {
        read_data({});
      }
    } else if (type == ResultsMissing::kType) {
      client_.deliver_missing_results(decode<ResultsMissing>(body));
    } else if (type == PartitionsCaughtUp::kType) {
      for (const PartitionId id : decode<PartitionsCaughtUp>(body).partitions) {
        if (Partition& partition = client_.get_partition(id); partition.reader == shard_) {
          partition.is_served = true;
          client_.mark_caught_up(partition);
        }
      }
    } else if (type == PartitionsUnavailable::kType) {
      for (const PartitionId id : decode<PartitionsUnavailable>(body).partitions) {
        if (Partition& partition = client_.get_partition(id); partition.reader == shard_) {
          client_.release_partition(partition);
          client_.primaries_.search_partition(id);
        }
      }
    } else {
      throw FormatError(fmt::format("sink message of type {} is unknown", type));
    }
  }

  void read_data(ByteView bytes) {
    if (!header_ || bytes.size() > header_->byte_count - lines_.size()) {
      throw FormatError("the sink sent bytes that belong to no result");
    }
    Transfer& transfer = client_.get_partition(header_->cursor.partition).transfer;
    const uint64_t byte_count = lines_.size() + bytes.size();
    client_.has_received_data_ |= transfer.attempt_count <= kMaxAttemptCount || byte_count > transfer.max_byte_count;
    transfer.max_byte_count = std::max(transfer.max_byte_count, byte_count);
    if (bytes.size() < header_->byte_count) {
      lines_.reserve(std::min(header_->byte_count, kMaxReservedBytes));
      append_bytes(lines_, bytes);
      bytes = lines_;
    }
    if (bytes.size() == header_->byte_count) {
      client_.deliver_result(shard_, *header_, bytes);
      header_.reset();
      if (lines_.capacity() > kMaxKeptBufferBytes) {
        lines_ = Bytes();
      }
    }
  }

  ConsumerClient& client_;
  ShardId shard_;
  std::unique_ptr<ChannelReceiver> channel_;
  /// The result that is arriving, and its bytes so far if they came in several items.
  std::optional<ResultHeader> header_;
  Bytes lines_;
};

ConsumerClient::ConsumerClient(EventLoop& loop, Transport& transport, MapView& map, ConsumerOptions options,
                               ConsumerHandler& handler)
    : loop_(loop),
      transport_(transport),
      map_(map),
      options_(std::move(options)),
      handler_(handler),
      primaries_(loop, transport, map, &ClusterMap::sink_partitions, [this] { assign_partitions(); }),
      assign_timer_(loop, [this] { assign_partitions(); }),
      paused_commit_timer_(loop, [this] { repeat_unconfirmed_commits(); }),
      activity_time_(loop.get_time()),
      subscription_(map, [this] { assign_timer_.start_after(0s); }),
      quiet_subscription_(
          map, [this] { keep_map_unless_idle(); }, MapView::Event::kQuiet) {
  options_.subscription.accepts_hints = true;
  assign_timer_.start_after(0s);
}

ConsumerClient::~ConsumerClient() = default;

void ConsumerClient::record_activity() {
  activity_time_ = loop_.get_time();
  map_.request_update();
}

void ConsumerClient::keep_map_unless_idle() {
  const auto is_settled = [](const Partition& partition) { return !partition.is_selected || partition.is_served; };
  if (loop_.get_time() - activity_time_ < kIdleTime || partitions_.empty() ||
      !std::ranges::all_of(partitions_, is_settled) || has_unconfirmed_commits()) {
    map_.request_update();
    return;
  }
  const ClusterMap& map = map_.get();
  for (size_t id = 0; id < partitions_.size() && !is_refused_; ++id) {
    for (const Holder& holder : map.sink_partitions[id].list_holders()) {
      if (partitions_[id].is_selected && map.is_incarnation_running(holder.shard.node, holder.incarnation)) {
        get_link(holder.shard);
      }
    }
  }
}

ConsumerClient::SinkLink& ConsumerClient::get_link(ShardId shard) {
  std::unique_ptr<SinkLink>& sink = links_[shard];
  if (sink == nullptr) {
    sink = std::make_unique<SinkLink>(*this, shard);
  }
  return *sink;
}

void ConsumerClient::handle_acquisition(const PrimaryHint& hint) {
  if (hint.partition < partitions_.size() && partitions_[hint.partition].is_selected &&
      partitions_[hint.partition].reader != hint.shard) {
    announced_hints_[hint.partition] = hint;
    record_activity();
    assign_timer_.start_after(0s);
  }
}

void ConsumerClient::set_paused(bool is_paused) {
  is_paused ? paused_commit_timer_.start_periodic(kPausedCommitInterval) : paused_commit_timer_.cancel();
  if (std::exchange(is_paused_, is_paused) && !is_paused) {
    for (const auto& [shard, link] : links_) {
      link->read_task.schedule();
    }
  }
}

std::vector<PartitionCursor> ConsumerClient::take_advanced_cursors() {
  std::vector<PartitionCursor> cursors;
  for (const PartitionId id : std::exchange(advanced_partitions_, {})) {
    partitions_[id].has_advanced = false;
    cursors.push_back({id, partitions_[id].delivered_index});
  }
  return cursors;
}

void ConsumerClient::commit_cursors(const std::vector<PartitionCursor>& cursors) {
  if (partitions_.empty()) {
    assign_partitions();
  }
  std::map<ShardId, std::vector<PartitionCursor>> requests;
  for (const PartitionCursor& cursor : cursors) {
    Partition& partition = partitions_.at(cursor.partition);
    partition.requested_commit_index = std::max(partition.requested_commit_index, cursor.index);
    if (partition.reader.is_valid()) {
      requests[partition.reader].push_back(cursor);
    }
  }
  for (const auto& [shard, request] : requests) {
    record_activity();
    send_cursors<CommitCursors>(*links_.at(shard)->link, request);
  }
}

void ConsumerClient::repeat_unconfirmed_commits() {
  std::vector<PartitionCursor> cursors;
  for (size_t id = 0; id < partitions_.size(); ++id) {
    if (const Partition& partition = partitions_[id];
        partition.requested_commit_index > partition.confirmed_commit_index) {
      cursors.push_back({static_cast<PartitionId>(id), partition.requested_commit_index});
    }
  }
  commit_cursors(cursors);
}

bool ConsumerClient::has_unconfirmed_commits() const {
  return std::ranges::any_of(partitions_, [](const Partition& partition) {
    return !partition.is_lost && partition.requested_commit_index > partition.confirmed_commit_index;
  });
}

size_t ConsumerClient::count_unavailable_partitions() const {
  return std::ranges::count_if(partitions_, [](const Partition& partition) {
    return partition.is_selected && !partition.is_lost && !partition.is_served;
  });
}

void ConsumerClient::select_partitions() {
  const ClusterMap& map = map_.get();
  const Subscribe& filter = options_.subscription;
  const bool is_one_stream = !filter.tenant.empty() && !filter.stream_name.empty();
  const size_t stream_partition = map.get_partition(filter.tenant, filter.stream_name);
  partitions_.resize(map.sink_partitions.size());
  for (size_t id = options_.reader_index; id < partitions_.size(); id += options_.reader_count) {
    partitions_[id].is_selected = !is_one_stream || id == stream_partition;
    lagging_partition_count_ += partitions_[id].is_selected ? 1 : 0;
  }
  for (const PartitionCursor& cursor : options_.start_cursors) {
    Partition& partition = partitions_.at(cursor.partition);
    partition.delivered_index = cursor.index;
    // A crash may have come between storing the cursor and committing it.
    partition.requested_commit_index = partition.is_selected && filter.consumer_id != 0 ? cursor.index : 0;
  }
  for (auto& [id, lines] : std::exchange(options_.unfinished_lines, {})) {
    partitions_.at(id).unfinished_lines = std::move(lines);
  }
  for (auto& [id, ranges] : std::exchange(options_.skipped_ranges, {})) {
    partitions_.at(id).skipped_ranges = std::move(ranges);
  }
  if (lagging_partition_count_ == 0) {
    handler_.on_caught_up();
  }
}

void ConsumerClient::assign_partitions() {
  const ClusterMap& map = map_.get();
  if (is_refused_ || map.sink_partitions.empty()) {
    return;
  }
  if (partitions_.empty()) {
    select_partitions();
  }
  for (auto entry = links_.begin(); entry != links_.end();) {
    const auto& [shard, link] = *entry++;
    if (!map.is_incarnation_running(shard.node, link->incarnation)) {
      drop_link(shard, fmt::format("{} has stopped", link->node_name));
    }
  }
  std::erase_if(announced_hints_, [&](const auto& entry) {
    primaries_.follow_redirect(entry.second);
    return entry.second.term < get_next_epoch(map.sink_partitions[entry.first].epoch);
  });
  std::map<ShardId, std::vector<PartitionId>> requests;
  for (size_t id = 0; id < partitions_.size(); ++id) {
    Partition& partition = partitions_[id];
    if (!partition.is_selected) {
      continue;
    }
    const bool is_lost = map.sink_partitions[id].state == PartitionState::kLost;
    if (!std::exchange(partition.is_lost, is_lost) && is_lost) {
      handler_.on_partition_lost(id);
      mark_caught_up(partition);
    }
    if (const ShardId primary = primaries_.get_primary(id); primary != partition.reader) {
      partition.reader = {};
      partition.is_served = false;
      if (map.find_endpoint(primary) != nullptr) {
        requests[primary].push_back(id);
      }
    }
  }
  for (const auto& [shard, ids] : requests) {
    request_partitions(shard, ids);
  }
}

void ConsumerClient::request_partitions(ShardId shard, const std::vector<PartitionId>& ids) {
  Link& link = *get_link(shard).link;
  std::vector<PartitionCursor> cursors;
  std::vector<PartitionCursor> commits;
  for (const PartitionId id : ids) {
    Partition& partition = partitions_[id];
    partition.reader = shard;
    cursors.push_back({id, partition.delivered_index});
    if (partition.requested_commit_index > partition.confirmed_commit_index) {
      commits.push_back({id, partition.requested_commit_index});
    }
  }
  send_cursors<ReadPartitions>(link, cursors);
  send_cursors<CommitCursors>(link, commits);
}

ConsumerClient::Partition& ConsumerClient::get_partition(PartitionId partition) {
  if (partition >= partitions_.size() || !partitions_[partition].is_selected) {
    throw FormatError(fmt::format("the sink named partition {}, which was not requested", partition));
  }
  return partitions_[partition];
}

void ConsumerClient::deliver_result(ShardId shard, const ResultHeader& header, ByteView lines) {
  Partition& partition = get_partition(header.cursor.partition);
  partition.is_served |= partition.reader == shard;
  if (partition.has_index(header.cursor.index)) {
    return;
  }
  if (header.is_partial || header.piece_index > 0) {
    deliver_piece(header, lines);
  } else {
    // A recovery may have lost the end of a line.
    partition.unfinished_lines.erase(header.stream_id);
    advance_cursor(header.cursor, header.start_index);
    handler_.on_result(header, lines);
  }
}

void ConsumerClient::deliver_piece(ResultHeader header, ByteView piece) {
  UnfinishedLines& unfinished_lines = partitions_[header.cursor.partition].unfinished_lines;
  auto unfinished_line = unfinished_lines.extract(header.stream_id);
  std::string_view text = to_text(piece);
  const bool has_previous_piece = unfinished_line && unfinished_line.mapped().sequence == header.sequence &&
                                  unfinished_line.mapped().piece_index + 1 == header.piece_index;
  if (header.continues_line && has_previous_piece) {
    header.result_offset -= unfinished_line.mapped().bytes.size();
    append_bytes(unfinished_line.mapped().bytes, piece);
    text = to_text(unfinished_line.mapped().bytes);
  } else if (header.continues_line) {
    // An earlier process has received the start of this line.
    text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
    header.result_offset += piece.size() - text.size();
    handler_.on_results_missing({.cause = ResultsMissing::Cause::kLost,
                                 .cursor = header.cursor,
                                 .stream = header.stream,
                                 .first_sequence = header.sequence,
                                 .last_sequence = header.sequence,
                                 .stream_id = header.stream_id,
                                 .origin_id = header.origin_id});
  }
  const size_t line_bytes = header.is_partial ? text.rfind('\n') + 1 : text.size();
  if (const ByteView rest = to_bytes(text.substr(line_bytes)); !rest.empty()) {
    unfinished_lines[header.stream_id] = {header.sequence, header.piece_index, {rest.begin(), rest.end()}};
  }
  header.byte_count = line_bytes;
  header.continues_line = false;
  advance_cursor(header.cursor, header.start_index);
  handler_.on_result(header, to_bytes(text.substr(0, line_bytes)));
}

void ConsumerClient::deliver_missing_results(const ResultsMissing& missing) {
  if (get_partition(missing.cursor.partition).has_index(missing.cursor.index)) {
    return;
  }
  if (missing.cause == ResultsMissing::Cause::kDeleted) {
    Partition& partition = partitions_[missing.cursor.partition];
    for (const SkippedRange& range : options_.predecessor_ranges[missing.cursor.partition]) {
      const SkippedRange passed{std::max(range.previous_index, partition.delivered_index),
                                std::min(range.next_index, missing.cursor.index)};
      if (passed.previous_index < passed.next_index) {
        partition.skipped_ranges.push_back(passed);
      }
    }
  }
  if (missing.advances_cursor()) {
    // A notice can follow a start directly. A range before a deletion would make an older one look like a loss.
    advance_cursor(missing.cursor, missing.cause == ResultsMissing::Cause::kDeleted ? 0 : missing.cursor.index);
  }
  handler_.on_results_missing(missing);
}

void ConsumerClient::advance_cursor(const PartitionCursor& cursor, uint64_t start_index) {
  Partition& partition = partitions_[cursor.partition];
  record_read_index(partition.delivered_index, partition.skipped_ranges, cursor.index, start_index);
  if (!std::exchange(partition.has_advanced, true)) {
    advanced_partitions_.push_back(cursor.partition);
  }
}

void ConsumerClient::mark_caught_up(Partition& partition) {
  if (!std::exchange(partition.has_caught_up, true) && --lagging_partition_count_ == 0) {
    handler_.on_caught_up();
  }
}

void ConsumerClient::release_partition(Partition& partition) {
  partition.reader = {};
  partition.is_served = false;
  if (!assign_timer_.is_active()) {
    assign_timer_.start_after(draw_delay(loop_, kMinRetryDelay, kMaxRetryDelay));
  }
}

void ConsumerClient::drop_link(ShardId shard, std::string reason) {
  record_activity();
  last_error_ = std::move(reason);
  for (Partition& partition : partitions_) {
    if (partition.reader == shard) {
      release_partition(partition);
    }
  }
  links_.erase(shard);
}

void ConsumerClient::refuse(const std::string& message) {
  is_refused_ = true;
  last_error_ = message;
  std::ranges::for_each(partitions_, [](Partition& partition) { partition.reader = {}; });
  links_.clear();
  handler_.on_refused(last_error_);
}

}  // namespace eagerpipe
