#include "replication/entry_channel.h"

#include <algorithm>

namespace eagerpipe::replication {
namespace {

/// Stands for an entry's messages in the flow control of reads, and so bounds the entries in flight.
constexpr size_t kEntryOverheadBytes = 256;
constexpr size_t kMaxBareEntryBytes =
    sizeof(BareEntry) + sizeof(EntryFields) + 4 * sizeof(Release) + kMaxEntryMetadataBytes;

}  // namespace

EntryChannel::EntryChannel(TransferContext& context, Link& link, TrafficClass traffic_class, bool is_backfill,
                           std::function<void()> on_closed)
    : context_(context),
      is_backfill_(is_backfill),
      on_closed_(std::move(on_closed)),
      sender_(link.open_channel(context.next_writer++, *this)),
      reservation_(context.pool, Reserve::kOutput) {
  sender_->set_share({.is_excess = traffic_class == TrafficClass::kExcess});
}

EntryChannel::~EntryChannel() {
  context_.in_flight_bytes -= reservation_.get_bytes();
}

WriterId EntryChannel::open_writer(uint32_t reserve_bytes, bool may_use_reserve) {
  const WriterId writer = context_.next_writer++;
  select_writer({writer, reserve_bytes, true, may_use_reserve});
  return writer;
}

void EntryChannel::reserve_space(WriterId writer, uint32_t size, bool may_use_reserve) {
  select_writer({writer, size, false, may_use_reserve});
}

void EntryChannel::send_data(WriterId writer, const Slice& data) {
  if (writer != selected_writer_) {
    select_writer({.writer = writer});
  }
  sender_->send_data(data);
}

void EntryChannel::send_entry(const std::shared_ptr<Session>& session, EntryPointer entry, WriterId writer) {
  if (writer != 0 && session->queued_count == 0) {
    send_finish(*session, *entry, writer);
    return;
  }
  const uint32_t sent_bytes = writer != 0 ? entry->fields.payload_bytes : 0;
  transfers_.push_back({session, std::move(entry), writer, true, sent_bytes});
  session->queued_count += is_backfill_ ? 0 : 1;
  context_.on_progress();
}

void EntryChannel::send_descriptor(const std::shared_ptr<Session>& session, EntryPointer entry) {
  transfers_.push_back({session, std::move(entry), 0, false});
  ++session->queued_count;
  context_.on_progress();
}

void EntryChannel::send_whole_entry(const std::shared_ptr<Session>& session, const EntryPointer& entry,
                                    const Slice& payload, bool may_use_reserve) {
  const WholeEntry message{session->id, static_cast<uint32_t>(sizeof entry->fields + entry->tail.size()),
                           may_use_reserve ? 1U : 0U};
  if (session->queued_count == 0 &&
      sizeof message + message.descriptor_bytes + payload.size() <= kMaxChannelMessageBytes) {
    sender_->send_with_payload(WholeEntry::kType, encode_entry(view_object(message), *entry), payload);
    sent_charge_bytes_ += get_reservation_charge(payload.size());
    return;
  }
  const WriterId writer = open_writer(payload.size(), may_use_reserve);
  send_data(writer, payload);
  send_entry(session, entry, writer);
}

void EntryChannel::send_descriptors(std::vector<std::shared_ptr<Session>>& sessions) {
  message_.clear();
  std::erase_if(sessions, [this](const std::shared_ptr<Session>& session) {
    std::deque<EntryPointer>& entries = session->unsent_entries;
    for (; !entries.empty() && session->queued_count == 0 && (!message_.empty() || is_writable());
         entries.pop_front()) {
      append_descriptor(*session, *entries.front());
    }
    session->is_batch_queued = !entries.empty();
    return entries.empty();
  });
  flush_descriptors();
}

void EntryChannel::append_descriptor(const Session& session, const Entry& entry) {
  append_bytes(message_, view_object(BareEntry{session.id, sizeof entry.fields + entry.tail.size()}));
  append_bytes(message_, view_object(entry.fields));
  append_bytes(message_, entry.tail);
  if (message_.size() + kMaxBareEntryBytes > kMaxChannelMessageBytes) {
    flush_descriptors();
  }
}

void EntryChannel::flush_descriptors() {
  if (!message_.empty()) {
    sender_->send_message(BareEntry::kType, message_);
    message_.clear();
  }
}

void EntryChannel::send_backfill(const std::shared_ptr<Session>& session, std::span<const IndexRange> ranges) {
  backfills_.push_back({session, {ranges.begin(), ranges.end()}});
  context_.on_progress();
}

void EntryChannel::run_transfers(absl::FunctionRef<bool(uint64_t)> may_start) {
  send_completed_reads();
  // Bytes are read only if they can be sent on arrival, so a follower that is blocked holds none of the read reserve.
  const size_t shared_limit_bytes = context_.pool.get_share_bytes(Reserve::kLogRead) / 2;
  const bool was_awaiting_room = std::exchange(is_transfer_awaiting_room_, false);
  while (requested_count_ < transfers_.size() || plan_transfer()) {
    const size_t writable_bytes = sender_->get_writable_bytes();
    is_transfer_awaiting_room_ = writable_bytes == 0;
    if (writable_bytes <= reservation_.get_bytes() + requested_count_ * kEntryOverheadBytes ||
        context_.in_flight_bytes > shared_limit_bytes) {
      break;
    }
    Transfer& transfer = transfers_[requested_count_];
    if (transfer.entry && !transfer.is_obsolete() && transfer.requested_bytes == 0 &&
        !may_start(get_reservation_charge(transfer.can_send_payload() ? transfer.entry->fields.payload_bytes : 0))) {
      break;
    }
    if (transfer.needs_read()) {
      start_read(transfer);
    } else {
      ++requested_count_;
      send_completed_reads();
    }
  }
  context_.has_follower_unblocked |= was_awaiting_room && !is_transfer_awaiting_room_ && !is_backfill_;
}

bool EntryChannel::plan_transfer() {
  if (backfills_.empty()) {
    return false;
  }
  auto& [session, ranges] = backfills_.front();
  const PartitionCopy& copy = context_.store.get_partition(session->partition);
  for (; !ranges.empty() && !session->has_ended; ranges.pop_front()) {
    IndexRange& range = ranges.front();
    if (EntryPointer entry = copy.find_next_entry(range.first_index - 1);
        entry && entry->fields.index < range.end_index) {
      range.first_index = entry->fields.index + 1;
      transfers_.push_back({session, std::move(entry), 0, session->scope == PayloadScope::kAll});
      return true;
    }
  }
  transfers_.push_back({.session = session});
  backfills_.pop_front();
  return true;
}

void EntryChannel::on_writable() {
  has_progressed_ = true;
  context_.has_follower_unblocked |= !is_backfill_;
  context_.on_progress();
}

void EntryChannel::select_writer(const SelectWriter& message) {
  sender_->send(message);
  selected_writer_ = message.writer;
  sent_charge_bytes_ += get_charge(message);
}

ByteView EntryChannel::encode_entry(ByteView header, const Entry& entry) {
  message_.clear();
  append_bytes(message_, header);
  append_bytes(message_, view_object(entry.fields));
  append_bytes(message_, entry.tail);
  return message_;
}

void EntryChannel::send_finish(const Session& session, const Entry& entry, WriterId writer, bool is_corrupt) {
  const FinishEntry message{writer, session.id, is_corrupt ? 1U : 0U};
  sender_->send_message(FinishEntry::kType, encode_entry(view_object(message), entry));
}

void EntryChannel::start_read(Transfer& transfer) {
  const Entry& entry = *transfer.entry;
  Read& read = reads_.emplace_back();
  read.size = std::ranges::lower_bound(entry.extents, transfer.requested_bytes, {}, &Extent::payload_offset)->size;
  read.request.emplace(context_.store.get_reader(), transfer.entry, transfer.requested_bytes, read.size,
                       [this, &read](Slice data) {
                         read.data = std::move(data);
                         context_.on_progress();
                       });
  transfer.requested_bytes += read.size;
  ++transfer.pending_read_count;
  reservation_.set_bytes(reservation_.get_bytes() + read.size);
  context_.in_flight_bytes += read.size;
}

void EntryChannel::send_completed_reads() {
  while (!transfers_.empty()) {
    Transfer& transfer = transfers_.front();
    if (transfer.pending_read_count == 0 && requested_count_ > 0) {
      complete_transfer(transfer);
      transfers_.pop_front();
      --requested_count_;
      continue;
    }
    if (transfer.pending_read_count == 0 || !reads_.front().data) {
      return;
    }
    const Read& read = reads_.front();
    if (transfer.can_send_payload()) {
      if (transfer.writer == 0) {
        transfer.writer = open_writer(transfer.entry->fields.payload_bytes, transfer.entry->fields.release_count > 0);
      }
      send_data(transfer.writer, *read.data);
    }
    --transfer.pending_read_count;
    reservation_.set_bytes(reservation_.get_bytes() - read.size);
    context_.in_flight_bytes -= read.size;
    reads_.pop_front();
  }
}

void EntryChannel::complete_transfer(const Transfer& transfer) {
  Session& session = *transfer.session;
  session.queued_count -= is_backfill_ ? 0 : 1;
  if (transfer.can_send_payload()) {
    const bool may_use_reserve = transfer.entry->fields.release_count > 0;
    return send_finish(session, *transfer.entry,
                       transfer.writer != 0 ? transfer.writer : open_writer(0, may_use_reserve));
  }
  if (transfer.writer != 0) {
    abandon_writer(transfer.writer);
  }
  if (session.has_ended || (is_backfill_ && transfer.is_obsolete())) {
    return;
  }
  if (!transfer.entry) {
    if (!session.has_backfill_failed) {
      const EntryIndex committed_index = context_.store.get_partition(session.partition).header.committed_index;
      sender_->send(BackfillEnd{{session.partition, session.id, committed_index}});
    }
  } else if (!transfer.has_payload || !transfer.entry->is_live || !transfer.entry->is_corrupt) {
    message_.clear();
    append_descriptor(session, *transfer.entry);
    flush_descriptors();
  } else if (session.is_offer) {
    send_finish(session, *transfer.entry, open_writer(0, false), true);
  } else if (is_backfill_) {
    session.has_backfill_failed = true;
  } else {
    // Nothing may be sent past a corrupt entry of the tail, because the follower's copy would have a hole.
    session.has_ended = true;
    session.unsent_entries.clear();
  }
}

}  // namespace eagerpipe::replication
