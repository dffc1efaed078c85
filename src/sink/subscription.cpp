#include "sink/subscription.h"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "base/error.h"
#include "routing/consumer_access.h"
#include "sink/sink.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxReadAheadBytes = 512U << 10;
/// What a result's header takes from the channel's credit, at most.
constexpr size_t kHeaderBytes = 128;
/// Bounds the results that a stream filter skips in one iteration.
constexpr size_t kMaxStepCount = 4096;
constexpr size_t kMaxListSize = 1024;
constexpr Duration kActiveReadTimeout = 2s;

}  // namespace

ResultHeader Subscription::Reader::take_header(const ResultPartition& partition, const ResultRecord& result) {
  ResultHeader header = partition.describe_result(result);
  if (std::exchange(has_passed_results, false)) {
    header.start_index = result.index;
  }
  return header;
}

Subscription::Subscription(Sink& sink, uint64_t id, std::unique_ptr<Link> link)
    : sink_(sink),
      id_(id),
      link_(std::move(link)),
      task_(sink.get_context().loop, [this] { send_output(); }),
      result_timer_(sink.get_context().loop, [this] { task_.schedule(); }) {
  link_->set_handler(*this);
}

void Subscription::on_message(MessageType type, ByteView body) {
  if (type == Subscribe::kType && channel_ == nullptr) {
    subscribe(decode<Subscribe>(body));
  } else if (type == ReadPartitions::kType && channel_ != nullptr) {
    std::ranges::for_each(decode<ReadPartitions>(body).cursors, [this](const auto& cursor) { start_reading(cursor); });
  } else if (type == CommitCursors::kType && request_.consumer_id != 0) {
    std::ranges::for_each(decode<CommitCursors>(body).cursors, [this](const auto& cursor) { commit_cursor(cursor); });
  } else {
    throw FormatError("consumer message of type " + std::to_string(type) + " is unknown or out of order");
  }
}

void Subscription::subscribe(Subscribe request) {
  const std::string& tenant = link_->get_peer().tenant;
  if (!tenant.empty() && !request.tenant.empty() && request.tenant != tenant) {
    refuse("the credential does not permit reading another tenant");
    return;
  }
  if (request.consumer_id != 0 && !request.rereads_after_rollback) {
    refuse("a consumer needs a client of release 0.3.0 or later; upgrade it, and it continues at its cursors");
    return;
  }
  request_ = std::move(request);
  request_.tenant = tenant.empty() ? request_.tenant : tenant;
  if (const std::string error = check_consumer(); !error.empty()) {
    refuse(error);
    return;
  }
  channel_ = link_->open_channel(id_, *this);
  sink_.get_subscriptions().index_request(*this);
}

std::string Subscription::check_consumer() const {
  const ClusterMap& map = sink_.get_context().map.get();
  // A consumer that is newer than this shard's map is checked later, and cannot commit until then.
  if (request_.consumer_id == 0 || request_.consumer_id > map.version) {
    return {};
  }
  const auto consumer = std::ranges::find(map.consumers, request_.consumer_id, &ConsumerInfo::id);
  const PeerIdentity& peer = link_->get_peer();
  if (consumer == map.consumers.end() || (!peer.tenant.empty() && consumer->tenant != peer.tenant)) {
    return fmt::format("consumer {} does not exist", request_.consumer_id);
  }
  if (!may_use_consumer(peer, *consumer)) {
    return fmt::format(
        "consumer {0} belongs to an administrator, who can hand it over with `eagerpipe consumer set-owner {0} "
        "tenant`",
        consumer->name);
  }
  return {};
}

void Subscription::refuse(const std::string& message) {
  link_->send(SubscriptionRefused{message});
  sink_.get_subscriptions().remove(id_);
}

void Subscription::review_consumer() {
  if (const std::string error = check_consumer(); !error.empty()) {
    refuse(error);
  }
}

void Subscription::announce_partitions(std::span<const PrimaryHint> hints) {
  for (size_t start = 0; request_.accepts_hints && start < hints.size(); start += kMaxHintsPerMessage) {
    const auto part = hints.subspan(start, std::min(kMaxHintsPerMessage, hints.size() - start));
    link_->send(PartitionsAcquired{{part.begin(), part.end()}});
  }
}

void Subscription::drop_isolated_partitions(std::span<const PartitionId> partitions) {
  if (has_unsent_results()) {
    return;
  }
  for (const PartitionId partition : partitions) {
    if (readers_.contains(partition)) {
      drop_partition(partition);
    }
  }
}

void Subscription::retry_cursors() {
  if (std::exchange(has_unlogged_cursors_, false)) {
    for (auto& [partition, cursor] : pending_cursors_) {
      append_cursor(partition, cursor);
    }
  }
}

void Subscription::retry_cursor(PartitionId partition) {
  if (const auto pending = pending_cursors_.find(partition); pending != pending_cursors_.end()) {
    append_cursor(partition, pending->second);
  }
}

const ResultPartition* Subscription::find_partition(const PartitionCursor& cursor) const {
  const ResultPartition* partition = sink_.find_partition(cursor.partition);
  const PartitionInfo* assignment =
      partition == nullptr ? nullptr : &sink_.get_context().map.get().sink_partitions[cursor.partition];
  if (assignment == nullptr ||
      (assignment->history == 0 && cursor.index != 0 && cursor.index < assignment->history_offset)) {
    return nullptr;
  }
  return cursor.index <= partition->get_committed_index() ? partition : nullptr;
}

void Subscription::start_reading(const PartitionCursor& cursor) {
  if (sink_.find_partition(cursor.partition) == nullptr) {
    unavailable_partitions_.insert(cursor.partition);
    task_.schedule();
    return;
  }
  const ResultPartition* partition = find_partition(cursor);
  UnprovedRead& read = unproved_reads_[cursor.partition];
  read.unlink();
  read.subscription = this;
  read.request_time = sink_.get_log().request_leadership_proof(cursor.partition);
  read.unknown_index = partition == nullptr ? cursor.index : 0;
  sink_.get_subscriptions().wait_for_proof(cursor.partition, read);
  if (partition == nullptr) {
    return;
  }
  // A repeated request must not send a result twice.
  Reader& reader = readers_[cursor.partition];
  const EntryIndex committed_index =
      request_.ignores_committed_cursors ? 0 : partition->get_cursor(request_.consumer_id);
  if (const EntryIndex index = std::max(cursor.index, committed_index);
      index > std::max(reader.position, reader.rolled_back_index)) {
    const bool is_rolled_back = partition->is_rolled_back(request_.tenant, index);
    reader.rolled_back_index = is_rolled_back ? index : 0;
    reader.has_passed_results = committed_index > cursor.index;
    reader.position = is_rolled_back ? std::max(reader.position, committed_index) : index;
  }
  reader.catch_up_index = partition->get_committed_index();
  queue_reader(cursor.partition, reader);
}

void Subscription::handle_leadership_proof(PartitionId partition) {
  const auto read = unproved_reads_.find(partition);
  if (read->second.unknown_index != 0) {
    refuse(fmt::format(
        "cursor {} is outside the indexes of sink partition {}: it is from another cluster, or this cluster was "
        "restored while its clocks were behind; read without the stored cursors, or export to a new destination",
        read->second.unknown_index, partition));
    return;
  }
  unproved_reads_.erase(read);
  if (!readers_.at(partition).catch_up_index) {
    caught_up_partitions_.insert(partition);
    task_.schedule();
  }
}

void Subscription::commit_cursor(const PartitionCursor& cursor) {
  const ResultPartition* partition = find_partition(cursor);
  if (partition == nullptr) {
    unavailable_partitions_.insert(cursor.partition);
  } else if (cursor.index <= partition->get_cursor(request_.consumer_id) ||
             // Such a cursor must not release results that its reader has yet to get. A notice replaces it.
             partition->is_rolled_back(request_.tenant, cursor.index)) {
    committed_cursors_.cursors.push_back(cursor);
  } else if (PendingCursor& pending = pending_cursors_[cursor.partition]; cursor.index > pending.index) {
    pending = {.index = cursor.index};
    append_cursor(cursor.partition, pending);
  }
  task_.schedule();
}

void Subscription::append_cursor(PartitionId partition, PendingCursor& cursor) {
  // review_consumer has checked a consumer that the map knows.
  if (!cursor.is_appended && request_.consumer_id <= sink_.get_context().map.get().version) {
    cursor.is_appended =
        sink_.find_partition(partition)->get_cursors().append_cursor(request_.consumer_id, cursor.index);
  }
  if (!cursor.is_appended) {
    has_unlogged_cursors_ = true;
    sink_.get_subscriptions().record_backlog(*this);
  }
}

EntryIndex Subscription::get_active_position(PartitionId partition) const {
  const auto reader = readers_.find(partition);
  if (reader == readers_.end() || sink_.get_context().loop.get_time() - advance_time_ > kActiveReadTimeout) {
    return UINT64_MAX;
  }
  for (size_t i = 0; i < transfers_.size(); ++i) {
    if (const PartitionCursor& cursor = transfers_[i]->header.cursor; cursor.partition == partition) {
      return cursor.index - 1;
    }
  }
  return reader->second.is_queued ? reader->second.position : UINT64_MAX;
}

void Subscription::handle_cursor_commit(PartitionId partition) {
  const auto pending = pending_cursors_.find(partition);
  if (pending != pending_cursors_.end()) {
    const EntryIndex index = sink_.find_partition(partition)->get_cursor(request_.consumer_id);
    committed_cursors_.cursors.push_back({partition, std::min(index, pending->second.index)});
    if (index >= pending->second.index) {
      pending_cursors_.erase(pending);
    }
    task_.schedule();
  }
}

void Subscription::handle_new_result(PartitionId partition, const ResultRecord& result, const Slice& cached_payload) {
  const auto reader = readers_.find(partition);
  if (reader == readers_.end() || reader->second.is_queued) {
    return;
  }
  // New results leave half of the credit to the partitions that have a backlog.
  if (cached_payload.size() != result.byte_count || result.follows_lost_results || !request_.stream_name.empty() ||
      result.stream->tenant->is_deleted || result.is_piece() || !caught_up_partitions_.empty() ||
      !unavailable_partitions_.empty() ||
      get_transfer_room_bytes() <= result.byte_count + (ready_partitions_.empty() ? 0 : get_transfer_charge())) {
    queue_reader(partition, reader->second);
    return;
  }
  // A reader that is not queued has passed every earlier result and gap.
  EAGERPIPE_CHECK(reader->second.position < result.index && !reader->second.catch_up_index);
  reader->second.position = result.index;
  auto transfer = std::make_unique<Transfer>(reader->second.take_header(*sink_.find_partition(partition), result));
  transfer->read_offset = result.byte_count;
  transfer->bytes = sink_.get_context().pool.retain(Reserve::kOutput, cached_payload);
  transfers_.push_back(std::move(transfer));
  reserve_bytes(result.byte_count);
  schedule_results();
}

void Subscription::handle_new_gap(PartitionId partition) {
  if (const auto reader = readers_.find(partition); reader != readers_.end()) {
    queue_reader(partition, reader->second);
  }
}

void Subscription::queue_reader(PartitionId partition, Reader& reader) {
  if (!std::exchange(reader.is_queued, true)) {
    ready_partitions_.push_back(partition);
    schedule_results();
  }
}

void Subscription::schedule_results() {
  sink_.get_subscriptions().record_backlog(*this);
  if (sink_.get_context().loop.get_time() >= next_result_time_) {
    task_.schedule();
  } else if (!result_timer_.is_active()) {
    result_timer_.start_at(next_result_time_);
  }
}

size_t Subscription::get_transfer_charge() const {
  return transfer_bytes_ + transfers_.size() * kHeaderBytes;
}

size_t Subscription::get_transfer_room_bytes() {
  return transfers_.empty() || transfers_.back()->get_unreserved_bytes() == 0 ? get_channel_room_bytes() : 0;
}

size_t Subscription::get_channel_room_bytes() {
  return std::min(channel_->get_writable_bytes(),
                  kMaxReadAheadBytes - std::min(kMaxReadAheadBytes, get_transfer_charge()));
}

void Subscription::reserve_bytes(size_t room_bytes) {
  Transfer& transfer = *transfers_.back();
  const uint64_t bytes = std::min<uint64_t>(transfer.get_unreserved_bytes(), room_bytes);
  transfer.reserved_bytes += bytes;
  transfer_bytes_ += bytes;
  channel_->set_reserved_bytes(get_transfer_charge());
}

void Subscription::drop_partition(PartitionId partition) {
  if (readers_.erase(partition) + unproved_reads_.erase(partition) + pending_cursors_.erase(partition) == 0) {
    return;
  }
  for (size_t count = transfers_.size(); count > 0; --count) {
    std::unique_ptr<Transfer> transfer = transfers_.pop_front();
    if (transfer->header.cursor.partition == partition) {
      transfer_bytes_ -= transfer->reserved_bytes;
    } else {
      transfers_.push_back(std::move(transfer));
    }
  }
  caught_up_partitions_.erase(partition);
  unavailable_partitions_.insert(partition);
  task_.schedule();
}

void Subscription::send_output() {
  for (auto& cursors = committed_cursors_.cursors; !cursors.empty();) {
    const auto first = cursors.end() - static_cast<ptrdiff_t>(std::min(cursors.size(), kMaxListSize));
    link_->send(CursorsCommitted{{first, cursors.end()}});
    cursors.erase(first, cursors.end());
  }
  if (has_unsent_results()) {
    next_result_time_ = sink_.get_context().loop.get_time() + sink_.get_result_interval();
  }
  send_transfers();
  channel_->set_reserved_bytes(get_transfer_charge());
  // Notices may not overtake or interrupt a result, so reading pauses until they are sent.
  if (caught_up_partitions_.empty() && unavailable_partitions_.empty()) {
    start_transfers();
  }
  if (transfers_.empty()) {
    send_partition_list<PartitionsCaughtUp>(caught_up_partitions_);
    send_partition_list<PartitionsUnavailable>(unavailable_partitions_);
  }
}

template <class Message>
void Subscription::send_partition_list(std::set<PartitionId>& partitions) {
  while (!partitions.empty() && channel_->get_writable_bytes() > 0) {
    const auto first = std::prev(partitions.end(), static_cast<ptrdiff_t>(std::min(partitions.size(), kMaxListSize)));
    channel_->send(Message{{first, partitions.end()}});
    partitions.erase(first, partitions.end());
    task_.schedule();
  }
}

void Subscription::send_transfers() {
  for (; !transfers_.empty() && transfers_.front()->read == nullptr; transfers_.pop_front()) {
    Transfer& transfer = *transfers_.front();
    if (!std::exchange(transfer.is_header_sent, true)) {
      send_headers(transfer);
    }
    if (!transfer.bytes.empty()) {
      transfer.reserved_bytes -= transfer.bytes.size();
      transfer_bytes_ -= transfer.bytes.size();
      channel_->send_data(std::exchange(transfer.bytes, {}));
    }
    if (transfer.read_offset < transfer.header.byte_count) {
      // Only the last transfer can exceed the credit that start_transfers saw. The others must not wait for the output
      // reserve, which those behind them may fill.
      if (transfer.get_unreserved_bytes() > 0) {
        channel_->set_reserved_bytes(get_transfer_charge());
        reserve_bytes(get_channel_room_bytes());
      }
      if (transfer.reserved_bytes > 0) {
        start_read(transfer);
      }
      return;
    }
  }
}

void Subscription::send_headers(const Transfer& transfer) {
  if (transfer.missing != nullptr) {
    channel_->send(*transfer.missing);
  }
  if (transfer.missing == nullptr || !transfer.missing->advances_cursor()) {
    channel_->send(transfer.header);
    if (request_.consumer_id != 0 && !transfer.header.is_partial) {
      sink_.get_context().tracer->end_wait(transfer.header.stream_id, transfer.header.sequence, WaitQueue::kConsumer);
    }
  }
}

void Subscription::start_transfers() {
  for (size_t step = 0; !ready_partitions_.empty(); ++step) {
    const size_t room_bytes = get_transfer_room_bytes();
    if (room_bytes == 0) {
      return;
    }
    if (step == kMaxStepCount) {
      task_.schedule();
      return;
    }
    const PartitionId partition = ready_partitions_.front();
    ready_partitions_.pop_front();
    if (const auto reader = readers_.find(partition); reader != readers_.end()) {
      if (std::unique_ptr<Transfer> transfer = advance_reader(*sink_.find_partition(partition), reader->second)) {
        transfers_.push_back(std::move(transfer));
        reserve_bytes(room_bytes);
        start_read(*transfers_.back());
      }
    }
  }
}

std::unique_ptr<Subscription::Transfer> Subscription::advance_reader(ResultPartition& partition, Reader& reader) {
  const PartitionId id = partition.get_id();
  advance_time_ = sink_.get_context().loop.get_time();
  const std::optional<ResultRecord> result = partition.find_next_result(request_.tenant, reader.position);
  std::optional<ResultsMissing> missing = partition.get_gaps().find_next_gap(request_.tenant, reader.position);
  const EntryIndex result_index = result ? result->index : UINT64_MAX;
  if (reader.rolled_back_index != 0 && !missing && result_index > reader.rolled_back_index) {
    // If the reader has passed that index, a gap has told it.
    if (const EntryIndex index = std::exchange(reader.rolled_back_index, 0); index >= reader.position) {
      missing = partition.get_gaps().report_rollback(result_index);
    }
  }
  const EntryIndex index = std::min(result_index, missing ? missing->cursor.index : UINT64_MAX);
  if (reader.catch_up_index && index > *reader.catch_up_index) {
    reader.catch_up_index.reset();
    if (!unproved_reads_.contains(id)) {
      caught_up_partitions_.insert(id);
    }
  }
  reader.is_queued = index != UINT64_MAX;
  if (!reader.is_queued) {
    return nullptr;
  }
  const bool is_result = index == result_index;
  const bool is_selected = is_result
                               ? !result->stream->tenant->is_deleted &&
                                     (request_.stream_name.empty() || request_.stream_name == result->stream->info.name)
                               : !sink_.get_context().map.get().is_tenant_deleted(missing->stream.tenant);
  ready_partitions_.push_back(id);
  reader.position = index;
  if (!is_selected) {
    return nullptr;
  }
  // A trim of version 0.1.0 has only an upper bound, which can be in a range that the reader has seen skipped.
  if (!is_result && index < reader.rolled_back_index && missing->cause == ResultsMissing::Cause::kDeleted &&
      missing->stream.tenant.empty()) {
    return nullptr;
  }
  auto transfer = std::make_unique<Transfer>(ResultHeader{.cursor = {id, index}});
  if (is_result) {
    transfer->header = reader.take_header(partition, *result);
    missing = partition.find_lost_results(*result);
  }
  if (missing) {
    if (missing->cause == ResultsMissing::Cause::kDeleted && !request_.stream_name.empty()) {
      const std::string& tenant = missing->stream.tenant.empty() ? request_.tenant : missing->stream.tenant;
      partition.describe_deleted_stream(tenant, request_.stream_name, *missing);
    }
    missing->committed_index = partition.get_cursor(request_.consumer_id);
    transfer->missing = std::make_unique<ResultsMissing>(std::move(*missing));
  }
  return transfer;
}

void Subscription::start_read(Transfer& transfer) {
  if (transfer.header.byte_count == 0) {
    task_.schedule();
    return;
  }
  const PartitionCursor cursor = transfer.header.cursor;
  const auto handle_bytes = [this, &transfer](const Slice& bytes) {
    if (bytes.empty()) {
      drop_partition(transfer.header.cursor.partition);
      return;
    }
    transfer.read_offset += bytes.size();
    // The read reserve must stay free for the transfers before this one.
    transfer.bytes = sink_.get_context().pool.retain(Reserve::kOutput, bytes);
    task_.schedule();
    transfer.read.reset();
  };
  transfer.read =
      sink_.get_log().read(cursor.partition, cursor.index, transfer.read_offset, transfer.reserved_bytes, handle_bytes);
}

void Subscription::on_reply(MessageType type, ByteView /*body*/) {
  throw FormatError("consumer reply of type " + std::to_string(type) + " is unknown");
}

void Subscription::on_link_closed(const LinkError& /*error*/) {
  sink_.get_subscriptions().remove(id_);
}

void Subscription::on_sender_closed(bool /*is_link_lost*/) {
  sink_.get_subscriptions().remove(id_);
}

}  // namespace eagerpipe
