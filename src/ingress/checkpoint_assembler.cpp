#include "ingress/checkpoint_assembler.h"

#include <algorithm>
#include <span>

#include <fmt/format.h>

namespace eagerpipe {

void CheckpointAssembler::add_part(const SnapshotOffer& offer, const Slice& payload,
                                   std::unique_ptr<ChannelReceiver>&& channel) {
  if (offer.hop_index >= parts_.size() || parts_[offer.hop_index].is_offered) {
    throw FormatError(fmt::format("the snapshot offer of hop {} is unexpected", offer.hop_index));
  }
  Part& part = parts_[offer.hop_index];
  part.is_offered = true;
  ++offer_count_;
  byte_count_ += offer.byte_count;
  if (is_discarded_ || offer.byte_count == 0) {
    return;
  }
  // Without memory for the payload, the hop sends it again when it is next. A copy does not keep its frame allocated.
  if (payload.size() == offer.byte_count && pool_.get_available_bytes(Reserve::kForward) > 0) {
    part.bytes = pool_.concatenate(Reserve::kForward, {}, payload);
    return;
  }
  part.missing_bytes = offer.byte_count;
  part.is_requested = offer.hop_index == 0 && payload.empty();
  part.is_deferrable = offer.is_deferrable;
  part.channel = std::move(channel);
  part.channel->set_handler(*this);
}

CheckpointAssembler::MissingPart CheckpointAssembler::find_missing_part() const {
  for (size_t index = next_index_; index < parts_.size(); ++index) {
    if (!parts_[index].is_offered) {
      return {index};
    }
    if (parts_[index].channel != nullptr) {
      return {index, parts_[index].missing_bytes};
    }
  }
  return {parts_.size(), 0};
}

bool CheckpointAssembler::write_parts(absl::FunctionRef<bool(uint64_t)> is_worth_storing) {
  while (!is_discarded_ && next_index_ < parts_.size()) {
    const size_t end_index = find_missing_part().hop_index;
    const auto end = parts_.begin() + static_cast<ptrdiff_t>(end_index);
    // Small parts wait for the following ones, because each fragment costs a record on every holder.
    if (end != parts_.end() && (!end->is_offered || (end->is_requested && end->channel->peek() == nullptr))) {
      break;
    }
    if (!log_.is_writable(partition_)) {
      return false;
    }
    if (!is_worth_storing(byte_count_) || !reserve_space()) {
      discard();
    } else if (end_index > next_index_) {
      write_inline_parts(end_index);
    } else if (!std::exchange(end->is_requested, true)) {
      end->channel->reply(SnapshotRequest{});
      if (!end->is_deferrable) {
        end->channel->expedite_replies();
      }
    } else {
      write_item(*end, *end->channel->peek());
    }
  }
  return true;
}

bool CheckpointAssembler::reserve_space() {
  const uint64_t size = byte_count_ - std::exchange(reserved_bytes_, byte_count_);
  if (writer_ == nullptr) {
    writer_ = log_.begin_entry(partition_, size, SpaceClass::kRelease);
    return writer_ != nullptr;
  }
  return size == 0 || writer_->reserve_space(size);
}

void CheckpointAssembler::write_inline_parts(size_t end_index) {
  const std::span parts = std::span(parts_).first(end_index).subspan(std::exchange(next_index_, end_index));
  size_t size = 0;
  for (const Part& part : parts) {
    size += part.bytes.size();
  }
  if (size == 0) {
    return;
  }
  Slice fragment = pool_.allocate(Reserve::kForward, size);
  uint8_t* end = fragment.get_mutable_bytes().data();
  uint32_t checksum = 0;
  for (Part& part : parts) {
    const Slice bytes = std::exchange(part.bytes, {});
    end = std::copy_n(bytes.data(), bytes.size(), end);
    checksum = combine_crc32c(checksum, bytes.get_checksum(), bytes.size());
  }
  fragment.set_checksum(checksum);
  writer_->append(fragment);
}

void CheckpointAssembler::write_item(Part& part, const ChannelItem& item) {
  if (item.type != kDataType || item.bytes.size() > part.missing_bytes) {
    throw FormatError(fmt::format("an item of type {} and {} bytes follows a snapshot offer that lacks {} bytes",
                                  item.type, item.bytes.size(), part.missing_bytes));
  }
  writer_->append(item.bytes);
  part.missing_bytes -= item.bytes.size();
  part.channel->consume(item.bytes.size());
  if (part.missing_bytes == 0) {
    part.channel.reset();
    ++next_index_;
  }
}

void CheckpointAssembler::discard() {
  is_discarded_ = true;
  writer_.reset();
  for (Part& part : parts_) {
    part = {.is_offered = part.is_offered};
  }
}

void CheckpointAssembler::on_receiver_closed(bool /*is_link_lost*/) {
  // If the hop has failed, its producer reports that, with the cause that the search for a poison chunk needs.
  discard();
  handler_.on_snapshot_input();
}

}  // namespace eagerpipe
