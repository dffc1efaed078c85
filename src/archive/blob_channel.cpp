#include "archive/blob_channel.h"

#include "protocol/archive_messages.h"

namespace eagerpipe {
namespace {

/// Copying and sending it takes about 100 microseconds, which is all that a query adds to one iteration.
constexpr size_t kMaxBytesPerIteration = 256U << 10;

}  // namespace

BlobSender::BlobSender(EventLoop& loop, BufferPool& pool, Link& link, std::function<void()> on_sent,
                       std::function<void()> on_closed)
    : pool_(pool),
      on_sent_(std::move(on_sent)),
      on_closed_(std::move(on_closed)),
      channel_(link.open_channel(loop.generate_random(), *this)),
      task_(loop, [this] { send_queued_bytes(); }) {
  channel_->set_share({.is_excess = true});
}

void BlobSender::send_blob(Blob blob) {
  blobs_.push_back(std::move(blob));
  task_.schedule();
}

void BlobSender::on_sender_closed(bool /*is_link_lost*/) {
  std::exchange(on_closed_, nullptr)();
}

void BlobSender::send_queued_bytes() {
  const size_t writable_bytes = blobs_.empty() ? 0 : std::min(channel_->get_writable_bytes(), kMaxBytesPerIteration);
  if (writable_bytes == 0) {
    return;
  }
  const Blob& blob = blobs_.front();
  if (!sent_bytes_) {
    channel_->send(BlobHeader{blob.type, static_cast<uint32_t>(blob.bytes.size())});
    sent_bytes_ = 0;
  }
  if (const size_t size = std::min(writable_bytes, blob.bytes.size() - *sent_bytes_); size > 0) {
    channel_->send_data(pool_.copy(Reserve::kOutput, ByteView(blob.bytes).subspan(*sent_bytes_, size)));
    *sent_bytes_ += size;
  }
  task_.schedule();
  if (*sent_bytes_ == blob.bytes.size()) {
    blobs_.pop_front();
    sent_bytes_.reset();
    on_sent_();
  }
}

BlobReceiver::BlobReceiver(std::unique_ptr<ChannelReceiver> channel, size_t max_blob_bytes,
                           std::function<void()> on_readable, std::function<void()> on_closed)
    : channel_(std::move(channel)),
      max_blob_bytes_(max_blob_bytes),
      on_readable_(std::move(on_readable)),
      on_closed_(std::move(on_closed)) {
  channel_->set_handler(*this);
  channel_->mark_admitted();
}

std::optional<Blob> BlobReceiver::take_blob() {
  while (!blob_ || blob_->bytes.size() < blob_bytes_) {
    const ChannelItem* item = channel_->peek();
    if (item == nullptr) {
      return std::nullopt;
    }
    const ByteView bytes = item->bytes.get_bytes();
    if (!blob_ && item->type == BlobHeader::kType) {
      const auto header = decode<BlobHeader>(bytes);
      if (header.byte_count > max_blob_bytes_) {
        throw FormatError("a blob of " + std::to_string(header.byte_count) + " bytes exceeds the limit");
      }
      blob_bytes_ = header.byte_count;
      blob_ = {header.type};
      blob_->bytes.reserve(blob_bytes_);
    } else if (blob_ && item->type == kDataType && bytes.size() <= blob_bytes_ - blob_->bytes.size()) {
      append_bytes(blob_->bytes, bytes);
    } else {
      throw FormatError("a blob's header or bytes are out of order");
    }
    channel_->consume(bytes.size());
  }
  return std::exchange(blob_, std::nullopt);
}

}  // namespace eagerpipe
