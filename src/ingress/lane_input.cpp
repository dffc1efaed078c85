#include "ingress/lane_input.h"

#include <spdlog/spdlog.h>

namespace eagerpipe {

LaneInput::LaneInput(const RouteOpen& open, uint32_t stage_checksum, std::unique_ptr<ChannelReceiver> input,
                     Link& feedback_link, const RouteAttached& attached, std::function<void()> on_changed)
    : stream_id_(open.stream_id),
      route_epoch_(open.epoch),
      lane_epoch_(open.lanes.epoch),
      stage_checksum_(stage_checksum),
      stage_count_(static_cast<uint8_t>(open.hops.size())),
      on_changed_(std::move(on_changed)),
      input_(std::move(input)),
      feedback_(feedback_link.open_channel(open.stream_id, *this)),
      reported_count_(attached.committed_count) {
  input_->set_handler(*this);
  feedback_->send(attached);
}

bool LaneInput::skip_to(uint64_t sequence, uint64_t offset) {
  try {
    while (const ChannelItem* item = has_failed_ ? nullptr : reader_.peek(*input_)) {
      size_t size = item->bytes.size();
      if (section_ == ChunkBegin::kType && chunk_.chunk.sequence >= sequence) {
        if (chunk_.chunk.sequence > sequence || consumed_bytes_ > offset) {
          throw FormatError(fmt::format("it has passed byte {} of round {}", offset, sequence));
        }
        if (item->type != kDataType || consumed_bytes_ == offset) {
          return true;
        }
        size = std::min<uint64_t>(size, offset - consumed_bytes_);
      }
      consumed_bytes_ += size;
      if (item->type != kDataType && !handle_message(*item)) {
        return false;
      }
      reader_.consume(*input_, size);
      has_consumed_input_ = true;
    }
  } catch (const FormatError& error) {
    spdlog::debug("closing a lane's route: {}", error.what());
    fail();
  }
  return false;
}

bool LaneInput::handle_message(const ChannelItem& item) {
  if ((item.type == SectionEnd::kType) == (section_ == kDataType)) {
    throw FormatError(fmt::format("route message of type {} is out of order", item.type));
  }
  if (item.type == Barrier::kType) {
    if (feedback_->get_writable_bytes() == 0) {
      return false;
    }
    feedback_->send(SnapshotOffer{stream_id_, route_epoch_, stage_count_});
    return true;
  }
  if (item.type == ChunkBegin::kType) {
    chunk_ = decode<ChunkBegin>(item.bytes.get_bytes());
  }
  if (section_ == ChunkBegin::kType) {
    received_count_ = chunk_.chunk.sequence + 1;
  }
  section_ = item.type == SectionEnd::kType ? kDataType : item.type;
  consumed_bytes_ = 0;
  return true;
}

uint64_t LaneInput::get_variant() const {
  const uint64_t kind = is_bypassed() ? 2 : chunk_.chunk.is_quarantined ? 1 : 0;
  return uint64_t{kAnalysisRevision} << 40 | uint64_t{stage_checksum_} << 8 | kind;
}

ByteView LaneInput::peek_bytes() {
  const ChannelItem& item = *reader_.peek(*input_);
  return item.type == kDataType ? item.bytes.get_bytes() : ByteView();
}

void LaneInput::send_progress(uint64_t committed_count, bool is_periodic) {
  const bool is_due =
      committed_count > reported_count_ ||
      (is_periodic && (has_consumed_input_ || received_count_ > committed_count || input_->peek() != nullptr));
  if (is_due && !has_failed_ && feedback_->get_writable_bytes() > 0) {
    reported_count_ = committed_count;
    has_consumed_input_ = false;
    feedback_->send(RouteProgress{.committed_count = committed_count});
  }
}

void LaneInput::send_end(const LaneEnd& end) {
  if (!sent_end_ || sent_end_->epoch != end.epoch || sent_end_->is_discarded != end.is_discarded) {
    sent_end_ = end;
    input_->reply(end);
  }
}

void LaneInput::on_reply(MessageType /*type*/, ByteView body) {
  accepted_count_ = decode<AcceptMark>(body).accepted_count;
  on_changed_();
}

void LaneInput::fail() {
  has_failed_ = true;
  on_changed_();
}

}  // namespace eagerpipe
