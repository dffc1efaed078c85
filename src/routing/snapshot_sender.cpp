#include "routing/snapshot_sender.h"

#include <algorithm>

namespace eagerpipe {
namespace {

constexpr size_t kMaxFragmentBytes = 128U << 10;

}  // namespace

SnapshotSender::SnapshotSender(BufferPool& pool, const SnapshotOffer& offer, Bytes prefix, Bytes snapshot,
                               std::function<void(bool)> on_closed)
    : pool_(pool),
      offer_(offer),
      prefix_(std::move(prefix)),
      snapshot_(std::move(snapshot)),
      on_closed_(std::move(on_closed)) {
  offer_.byte_count = prefix_.size() + snapshot_.size();
}

void SnapshotSender::start_transfer(Link& link) {
  channel_ = link.open_channel(offer_.stream_id, *this);
  on_writable();
}

void SnapshotSender::on_writable() {
  if (!offer_.is_deferrable) {
    channel_->expedite_output();
  }
  if (!is_offered_) {
    if (channel_->get_writable_bytes() == 0) {
      return;
    }
    is_offered_ = true;
    const bool is_inline = SnapshotOffer::kHeaderBytes + offer_.byte_count <= kMaxChannelMessageBytes;
    channel_->send(offer_, is_inline && offer_.byte_count > 0 ? copy_range(0, offer_.byte_count) : Slice());
    // The first part waits for no other.
    is_requested_ = !is_inline && offer_.hop_index == 0;
  }
  while (is_requested_ && sent_bytes_ < offer_.byte_count) {
    const size_t size =
        std::min<size_t>({offer_.byte_count - sent_bytes_, channel_->get_writable_bytes(), kMaxFragmentBytes});
    if (size == 0) {
      return;
    }
    channel_->send_data(copy_range(sent_bytes_, size));
    sent_bytes_ += size;
  }
}

Slice SnapshotSender::copy_range(size_t offset, size_t size) const {
  Slice bytes = pool_.allocate(Reserve::kOutput, size);
  const ByteView prefix = ByteView(prefix_).subspan(std::min(offset, prefix_.size()));
  const size_t prefix_size = std::min(prefix.size(), size);
  const ByteView rest = ByteView(snapshot_).subspan(std::max(offset, prefix_.size()) - prefix_.size());
  std::copy_n(rest.data(), size - prefix_size,
              std::copy_n(prefix.data(), prefix_size, bytes.get_mutable_bytes().data()));
  return bytes;
}

void SnapshotSender::on_reply(MessageType type, ByteView /*body*/) {
  if (type != SnapshotRequest::kType) {
    throw FormatError("snapshot reply of type " + std::to_string(type) + " is unknown");
  }
  is_requested_ = true;
  on_writable();
}

void SnapshotSender::on_sender_closed(bool is_link_lost) {
  std::exchange(on_closed_, nullptr)(is_link_lost);
}

}  // namespace eagerpipe
