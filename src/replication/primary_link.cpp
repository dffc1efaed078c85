#include "replication/primary_link.h"

#include <spdlog/spdlog.h>

namespace eagerpipe::replication {
namespace {

/// `writer` is null if the payload did not fit.
ReceivedEntry create_entry(SessionId session, ByteView descriptor, PayloadWriter* writer, bool is_corrupt) {
  using enum ReceivedEntry::Payload;
  if (writer == nullptr || writer->is_corrupt()) {
    return {session, descriptor, kRefused};
  }
  if (const auto fields = read_object<EntryFields>(descriptor);
      writer->get_payload_bytes() != (is_corrupt ? 0 : fields.payload_bytes)) {
    throw FormatError("replicated entry " + std::to_string(fields.index) + " has the wrong payload size");
  }
  return {session, descriptor, is_corrupt ? kCorrupt : kWritten, writer};
}

}  // namespace

/// Consumes a channel as fast as the disk queue takes it.
class PrimaryLink::Channel final : private ReceiverHandler {
 public:
  Channel(PrimaryLink& link, std::unique_ptr<ChannelReceiver> receiver) : link_(link), receiver_(std::move(receiver)) {
    receiver_->set_handler(*this);
  }

  bool is_waiting() const { return is_waiting_; }

  void on_readable() override {
    is_waiting_ = false;
    for (size_t index = 0; const ChannelItem* item = receiver_->peek(); ++index) {
      if (!link_.store_.is_writable()) {
        is_waiting_ = true;
        return;
      }
      if (index % kPrefetchGroupSize == 0) {
        prefetch_partitions();
      }
      handle_item(*item);
      receiver_->consume(item->bytes.size());
    }
  }

 private:
  void on_receiver_closed(bool /*is_link_lost*/) override { link_.handler_.on_link_lost(link_); }

  /// Loads the state of the partitions whose entries end within the next group of items.
  void prefetch_partitions() const {
    absl::InlinedVector<PartitionId, kPrefetchGroupSize> partitions;
    const ChannelItem* item = nullptr;
    for (size_t i = 0; i < kPrefetchGroupSize && (item = receiver_->peek_ahead(i)) != nullptr; ++i) {
      const size_t offset = item->type == WholeEntry::kType ? sizeof(WholeEntry) : sizeof(FinishEntry);
      if ((item->type == WholeEntry::kType || item->type == FinishEntry::kType) &&
          item->bytes.size() >= offset + sizeof(EntryFields)) {
        partitions.push_back(read_object<EntryFields>(item->bytes.get_bytes().subspan(offset)).partition);
      }
    }
    prefetch_group(partitions, 2, [this](PartitionId partition, size_t depth) {
      link_.handler_.prefetch_partition(partition, depth);
    });
  }

  void handle_item(const ChannelItem& item) {
    const ByteView body = item.bytes.get_bytes();
    switch (item.type) {
      case kDataType:
        append(item.bytes);
        break;
      case WholeEntry::kType:
        link_.add_whole_entry(item.bytes);
        break;
      case BareEntry::kType:
        link_.add_bare_entries(body);
        break;
      case SelectWriter::kType: {
        const auto message = decode<SelectWriter>(body);
        link_.select_writer(message);
        selected_writer_ = message.writer;
        break;
      }
      case FinishEntry::kType:
        link_.finish_entry(body);
        break;
      case AbandonWriter::kType:
        link_.writers_.erase(decode<AbandonWriter>(body).writer);
        break;
      case BackfillEnd::kType:
        link_.handler_.on_backfill_end(link_, decode<BackfillEnd>(body).position);
        break;
      default:
        throw FormatError("unexpected message type " + std::to_string(item.type) + " on a replication channel");
    }
  }

  void append(const Slice& data) {
    const auto writer = link_.writers_.find(selected_writer_);
    if (writer == link_.writers_.end()) {
      return;
    }
    if (data.size() > writer->second->get_unused_bytes()) {
      throw FormatError("a replicated payload exceeds its reservation");
    }
    writer->second->append(data);
  }

  PrimaryLink& link_;
  const std::unique_ptr<ChannelReceiver> receiver_;
  WriterId selected_writer_ = 0;
  bool is_waiting_ = false;
};

PrimaryLink::PrimaryLink(EventLoop& loop, LogStore& store, PrimaryLinkHandler& handler, std::unique_ptr<Link> link)
    : loop_(loop),
      store_(store),
      handler_(handler),
      link_(std::move(link)),
      update_task_(loop, [this] { send_update(); }),
      resume_task_(loop, [this] { resume_channels(); }) {
  link_->set_handler(*this);
  update_task_.schedule();
}

PrimaryLink::~PrimaryLink() = default;

void PrimaryLink::send_promise(const Promise& promise) {
  update_.promises.push_back(promise);
  update_task_.schedule();
}

void PrimaryLink::send_refusal(const Refusal& refusal) {
  update_.refusals.push_back(refusal);
  update_task_.schedule();
}

void PrimaryLink::send_missing_entries(MissingEntries missing) {
  update_.missing.push_back(std::move(missing));
  update_task_.schedule();
}

void PrimaryLink::send_rejection(const SessionIndex& position) {
  update_.rejections.push_back(position);
  update_task_.schedule();
}

void PrimaryLink::send_proofs(const CopyClaims& proofs) {
  send_in_parts(*link_, CopyClaims::kType, encode_temporary(proofs));
}

void PrimaryLink::acknowledge_when_durable(const Acknowledgment& acknowledgment) {
  unsynced_acknowledgments_.push_back({store_.get_segments().get_end_position(), loop_.get_time(), acknowledgment});
}

void PrimaryLink::send_update() {
  const FollowerSpace space{store_.get_segments().has_write_failed() ? 0 : store_.get_limit_bytes(),
                            store_.get_used_bytes(),
                            received_charge_bytes_,
                            received_run_count_,
                            handler_.get_highest_claim(),
                            handler_.get_shard_delay()};
  if (space == update_.space && update_.missing.empty() && update_.acknowledgments.empty() &&
      update_.rejections.empty() && update_.confirmed_terms.empty() && update_.promises.empty() &&
      update_.refusals.empty()) {
    return;
  }
  update_.space = space;
  send_in_parts(*link_, FollowerUpdate::kType, encode_temporary(update_));
  update_.missing.clear();
  update_.acknowledgments.clear();
  update_.rejections.clear();
  update_.confirmed_terms.clear();
  update_.promises.clear();
  update_.refusals.clear();
}

void PrimaryLink::handle_disk_progress() {
  const LogPosition durable_position = store_.get_segments().get_durable_position();
  auto& acknowledgments = update_.acknowledgments;
  while (!unsynced_acknowledgments_.empty() && unsynced_acknowledgments_.front().position <= durable_position) {
    const auto& [position, time, acknowledgment] = unsynced_acknowledgments_.front();
    if (acknowledgments.empty()) {
      update_.sync_delay = loop_.get_time() - time;
    }
    if (!acknowledgments.empty() && acknowledgments.back().position.session == acknowledgment.position.session &&
        acknowledgments.back().is_hedge == acknowledgment.is_hedge) {
      acknowledgments.pop_back();
    }
    acknowledgments.push_back(acknowledgment);
    unsynced_acknowledgments_.pop_front();
  }
  if (!acknowledgments.empty()) {
    send_update();
  }
  if (std::ranges::any_of(channels_, &Channel::is_waiting)) {
    resume_task_.schedule();
  }
}

void PrimaryLink::on_message(MessageType type, ByteView body) {
  const auto message = assembler_.add(type, body);
  if (!message) {
    return;
  }
  if (type == Hello::kType) {
    hello_ = decode<Hello>(*message);
    handler_.verify_hello(hello_);
  } else if (type == PrimaryUpdate::kType) {
    auto update = decode<PrimaryUpdate>(*message);
    apply_commits(update.commits);
    for (Manifest& manifest : update.manifests) {
      add_manifest_part(std::move(manifest));
    }
    if (update.space_claim) {
      handler_.set_space_claim(hello_.primary, *update.space_claim);
    }
    for (const Prepare& prepare : update.prepares) {
      handler_.on_prepare(*this, prepare);
    }
    for (const Handover& handover : update.handovers) {
      handler_.on_handover(*this, handover);
    }
    for (const SessionIndex& position : update.redundant_payloads) {
      handler_.on_redundant_payloads(*this, position);
    }
    for (const TermCheck& check : update.term_checks) {
      if (handler_.is_promised_term(check.partition, check.term)) {
        update_.confirmed_terms.push_back(check);
        update_task_.schedule();
      }
    }
  } else if (type == CopyClaims::kType) {
    handler_.on_claims(*this, decode<CopyClaims>(*message));
  } else {
    throw FormatError("unexpected message type " + std::to_string(type) + " from a primary");
  }
}

void PrimaryLink::apply_commits(std::span<const SessionIndex> commits) {
  while (!commits.empty()) {
    const std::span group = take_prefetch_group(commits);
    prefetch_group(group, 3, [this](const SessionIndex& commit, size_t depth) {
      handler_.prefetch_partition(commit.partition, depth);
      if (depth == 2 && commit.partition < store_.get_partition_count()) {
        store_.get_partition(commit.partition).prefetch_entry(commit.index);
      }
    });
    for (const SessionIndex& commit : group) {
      handler_.on_commit(*this, commit);
    }
  }
}

void PrimaryLink::on_channel(std::unique_ptr<ChannelReceiver> channel) {
  channels_.emplace_back(*this, std::move(channel));
}

void PrimaryLink::resume_channels() {
  try {
    for (Channel& channel : channels_) {
      channel.on_readable();
    }
  } catch (const FormatError& error) {
    spdlog::warn("closing a replication link: {}", error.what());
    handler_.on_link_lost(*this);
  }
}

void PrimaryLink::add_manifest_part(Manifest part) {
  received_run_count_ += part.runs.size();
  auto earlier = partial_manifests_.extract(part.partition);
  std::vector<EntryRun> runs;
  if (earlier && earlier.mapped().session == part.session) {
    runs = std::move(earlier.mapped().runs);
  }
  check_manifest(part, runs.empty() ? 1 : runs.back().get_end_index());
  runs.insert(runs.end(), part.runs.begin(), part.runs.end());
  part.runs = std::move(runs);
  if (part.is_last_part) {
    handler_.on_manifest(*this, std::move(part));
  } else {
    partial_manifests_.emplace(part.partition, std::move(part));
  }
}

void PrimaryLink::select_writer(const SelectWriter& message) {
  const uint64_t charge_bytes = get_charge(message);
  if (charge_bytes == 0) {
    return;
  }
  received_charge_bytes_ += charge_bytes;
  const auto writer =
      message.is_new ? writers_.try_emplace(writers_.end(), message.writer) : writers_.find(message.writer);
  if (writer == writers_.end()) {
    return;
  }
  if (!has_space(charge_bytes, message.may_use_reserve)) {
    writers_.erase(writer);
    return;
  }
  if (message.is_new) {
    writer->second = std::make_unique<PayloadWriter>(store_);
  }
  if (!writer->second->can_grow(message.reserve_bytes)) {
    throw FormatError("a replicated payload exceeds 4 GiB");
  }
  writer->second->reserve_space(message.reserve_bytes);
}

bool PrimaryLink::has_space(uint64_t charge_bytes, bool may_use_reserve) const {
  return store_.has_space(charge_bytes, may_use_reserve ? SpaceLimit::kPhysical : SpaceLimit::kFollowerData);
}

void PrimaryLink::add_whole_entry(Slice message) {
  const auto header = read_object<WholeEntry>(message.get_bytes());
  if (header.descriptor_bytes > message.size() - sizeof header) {
    throw FormatError("the descriptor of a replicated entry exceeds its message");
  }
  const Slice head = message.take_prefix(sizeof header + header.descriptor_bytes);
  const uint64_t charge_bytes = get_reservation_charge(message.size());
  received_charge_bytes_ += charge_bytes;
  std::optional<PayloadWriter> writer;
  if (has_space(charge_bytes, header.may_use_reserve != 0)) {
    writer.emplace(store_).reserve_space(message.size());
    writer->append(std::move(message), true);
  }
  handler_.on_entry(
      *this, create_entry(header.session, head.get_bytes().subspan(sizeof header), writer ? &*writer : nullptr, false));
}

void PrimaryLink::add_bare_entries(ByteView message) {
  while (!message.empty()) {
    const auto header = read_object<BareEntry>(message);
    if (header.descriptor_bytes > message.size() - sizeof header) {
      throw FormatError("the descriptor of a replicated entry exceeds its message");
    }
    const ByteView descriptor = message.subspan(sizeof header, header.descriptor_bytes);
    const bool fits = has_space(kEntryReservationBytes, read_object<EntryFields>(descriptor).release_count > 0);
    handler_.on_entry(
        *this, {header.session, descriptor, fits ? ReceivedEntry::Payload::kAbsent : ReceivedEntry::Payload::kRefused});
    message = message.subspan(sizeof header + header.descriptor_bytes);
  }
}

void PrimaryLink::finish_entry(ByteView message) {
  const auto finish = read_object<FinishEntry>(message);
  const auto writer = writers_.extract(finish.writer);
  handler_.on_entry(*this, create_entry(finish.session, message.subspan(sizeof(FinishEntry)),
                                        writer ? writer.mapped().get() : nullptr, finish.is_corrupt != 0));
}

}  // namespace eagerpipe::replication
