#include "transport/connection.h"

#include <algorithm>
#include <limits>

#include <fmt/format.h>

#include "base/hash.h"
#include "base/prefetch.h"

namespace eagerpipe::transport {
namespace {

/// Read along with the expected bytes, so that small frames need no system call of their own. These bytes are copied.
constexpr size_t kLookaheadBytes = 8U << 10;
/// Bounds one socket's input per iteration, so that it is still in cache when it is processed.
constexpr size_t kMaxReadBytes = 512U << 10;
constexpr size_t kMaxWriteSegments = 128;
/// A write by reference pays page faults for its small buffers, so the large ones must have this many times their
/// bytes.
constexpr size_t kMinReferenceRatio = 4;
static_assert(Socket::kMinReferencedBytes >= BufferPool::kMinPagedBytes, "the pool must be able to replace the pages");
constexpr size_t kMaxIdleBufferBytes = 8U << 10;

uint32_t compute_frame_checksum(const FrameHeader& header, uint32_t body_checksum) {
  return compute_crc32c(view_object(header).subspan(sizeof header.checksum), body_checksum);
}

size_t get_max_body_bytes(FrameKind kind) {
  switch (kind) {
    case FrameKind::kStatus:
      return 0;
    case FrameKind::kControl:
      return kMaxControlFrameBytes;
    case FrameKind::kData:
      return kMaxDataFrameBytes;
  }
  throw FormatError(fmt::format("unknown frame kind {}", static_cast<int>(kind)));
}

void clear_buffer(Bytes& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxIdleBufferBytes) {
    buffer.shrink_to_fit();
  }
}

}  // namespace

Connection::Connection(std::unique_ptr<Socket> socket, bool is_connected, PortStatus& port_status,
                       ConnectionHandler& handler)
    : socket_(std::move(socket)),
      port_status_(port_status),
      handler_(&handler),
      peer_name_(socket_->describe_peer()),
      is_blocked_(!is_connected),
      target_(view_mutable_object(preamble_)) {
  socket_->set_handler(*this);
}

void Connection::attach(ConnectionHandler& handler, size_t path_index, bool has_checksums) {
  handler_ = &handler;
  path_index_ = path_index;
  has_checksums_ = has_checksums;
}

void Connection::close() {
  socket_.reset();
  output_.clear();
  ignore_input();
}

void Connection::ignore_input() {
  skip_input(std::numeric_limits<size_t>::max());
}

void Connection::on_closed(const std::string& reason) {
  handler_->on_connection_closed(*this, std::string(reason));  // The socket may own `reason`.
}

void Connection::on_readable() {
  prefetch_bytes(this, sizeof *this);
  handler_->prefetch();
  try {
    if (const size_t size = read_available(); !is_closed() && (size > 0 || socket_->has_partial_input())) {
      is_input_incomplete_ = size == 0 || stage_ != Stage::kHeader;
      handler_->on_read_end(*this);
    }
  } catch (const FormatError& error) {
    ignore_input();
    handler_->on_protocol_error(*this, error.what());
  }
}

size_t Connection::read_available() {
  std::array<uint8_t, kLookaheadBytes> lookahead;
  size_t total_bytes = 0;
  while (!is_closed() && total_bytes < kMaxReadBytes) {
    const size_t target_bytes = target_.size();
    const std::array<MutableByteView, 2> buffers{target_, lookahead};
    const size_t size = socket_->read(std::span(buffers).subspan(target_.empty() ? 1 : 0));
    port_status_.received_bytes += uses_port_ ? size : 0;
    total_bytes += size;
    const size_t direct_bytes = std::min(size, target_bytes);
    if (direct_bytes > 0) {
      advance_input(direct_bytes);
    }
    parse_lookahead(ByteView(lookahead).first(size - direct_bytes));
    if (size < target_bytes + lookahead.size()) {
      break;
    }
  }
  return total_bytes;
}

void Connection::parse_lookahead(ByteView bytes) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), stage_ == Stage::kSkip ? skip_bytes_ : target_.size());
    if (stage_ != Stage::kSkip) {
      std::memcpy(target_.data(), bytes.data(), size);
      advance_input(size);
    } else if (size == skip_bytes_) {
      expect_header();
    } else {
      skip_bytes_ -= size;
    }
    bytes = bytes.subspan(size);
  }
}

void Connection::advance_input(size_t size) {
  target_ = target_.subspan(size);
  while (target_.empty() && stage_ != Stage::kSkip) {
    complete_stage();
  }
}

void Connection::complete_stage() {
  switch (stage_) {
    case Stage::kPreamble:
      return start_handshake();
    case Stage::kHandshake:
      expect_header();
      return handler_->on_handshake(*this, preamble_.version, heap_body_);
    case Stage::kHeader:
      return start_body();
    case Stage::kBody:
      return complete_frame();
    case Stage::kSkip:
      return;
  }
}

void Connection::start_handshake() {
  if (preamble_.magic != kMagic) {
    throw FormatError("the peer does not use the eagerpipe protocol, or only one side uses TLS");
  }
  if (preamble_.body_bytes > kMaxHandshakeBytes) {
    throw FormatError(fmt::format("a handshake of {} bytes exceeds {}", preamble_.body_bytes, kMaxHandshakeBytes));
  }
  expect_heap_body(Stage::kHandshake, preamble_.body_bytes);
}

void Connection::start_body() {
  if (const size_t max_bytes = get_max_body_bytes(header_.kind); header_.body_bytes > max_bytes) {
    throw FormatError(fmt::format("a frame of {} bytes exceeds the limit of {}", header_.body_bytes, max_bytes));
  }
  if (header_.kind != FrameKind::kData) {
    return expect_heap_body(Stage::kBody, header_.body_bytes);
  }
  if (header_.body_bytes == 0) {
    throw FormatError("a data frame is empty");
  }
  Slice body = handler_->on_data_header(*this, header_);
  if (is_closed()) {
    return;
  }
  if (body.empty()) {
    return skip_input(header_.body_bytes);
  }
  data_body_ = std::move(body);
  stage_ = Stage::kBody;
  target_ = data_body_.get_mutable_bytes();
}

void Connection::complete_frame() {
  DataFrame data{.body = std::move(data_body_), .control_dependency = header_.control_dependency};
  const uint32_t body_checksum =
      header_.kind == FrameKind::kData ? data.parse_items(header_.record_count) : compute_crc32c(heap_body_);
  if (has_checksums_ && compute_frame_checksum(header_, body_checksum) != header_.checksum) {
    throw FormatError("a frame has a wrong checksum");
  }
  expect_header();
  handler_->on_frame(*this, header_, data, heap_body_);
  clear_buffer(heap_body_);
}

void Connection::expect_header() {
  stage_ = Stage::kHeader;
  target_ = view_mutable_object(header_);
}

void Connection::expect_heap_body(Stage stage, size_t size) {
  stage_ = stage;
  heap_body_.resize(size);
  target_ = heap_body_;
}

void Connection::skip_input(size_t size) {
  stage_ = Stage::kSkip;
  skip_bytes_ = size;
  target_ = {};
  data_body_ = {};
}

void Connection::skip_partial_data_frame() {
  skip_input(target_.size());
}

void Connection::queue_handshake(ByteView body) {
  queue_copy(view_object(Preamble{.body_bytes = static_cast<uint16_t>(body.size())}));
  queue_copy(body);
}

void Connection::queue_header(FrameHeader header, uint32_t body_checksum) {
  header.checksum = has_checksums_ ? compute_frame_checksum(header, body_checksum) : 0;
  queue_copy(view_object(header));
}

void Connection::queue_copy(ByteView bytes) {
  append_bytes(copied_output_, bytes);
  if (output_.empty() || output_.back().copied_bytes == 0) {
    output_.push_back({});
  }
  output_.back().copied_bytes += bytes.size();
}

void Connection::queue_slice(const Slice& slice) {
  output_.push_back({.slice = slice});
}

void Connection::flush() {
  while (!is_blocked_ && !output_.empty()) {
    std::array<ByteView, kMaxWriteSegments> buffers;
    const size_t buffer_count = std::min(output_.size(), buffers.size());
    size_t total_bytes = 0;
    size_t large_bytes = 0;
    bool has_large_copy = false;
    for (size_t i = 0, offset = copied_offset_; i < buffer_count; ++i) {
      const Segment& segment = output_[i];
      buffers[i] = segment.copied_bytes > 0 ? ByteView(copied_output_).subspan(offset, segment.copied_bytes)
                                            : segment.slice.get_bytes();
      offset += segment.copied_bytes;
      total_bytes += buffers[i].size();
      large_bytes += buffers[i].size() >= Socket::kMinReferencedBytes ? buffers[i].size() : 0;
      has_large_copy = has_large_copy || segment.copied_bytes >= Socket::kMinReferencedBytes;
    }
    // `copied_output_` changes after the write, so the kernel must not refer to it.
    const bool is_by_reference =
        has_references_ && !has_large_copy && large_bytes >= kMinReferenceRatio * (total_bytes - large_bytes);
    const auto used_buffers = std::span(buffers).first(buffer_count);
    const size_t size = is_by_reference ? socket_->write_by_reference(used_buffers) : socket_->write(used_buffers);
    port_status_.sent_bytes += uses_port_ ? size : 0;
    is_blocked_ = size < total_bytes;
    remove_written(size);
  }
}

void Connection::remove_written(size_t size) {
  while (size > 0) {
    Segment& segment = output_.front();
    const size_t step = std::min(size, segment.copied_bytes + segment.slice.size());
    if (segment.copied_bytes > 0) {
      segment.copied_bytes -= step;
      copied_offset_ += step;
    } else {
      segment.slice.remove_prefix(step);
    }
    if (segment.copied_bytes == 0 && segment.slice.empty()) {
      output_.pop_front();
    }
    size -= step;
  }
  if (copied_offset_ == copied_output_.size()) {
    clear_buffer(copied_output_);
    copied_offset_ = 0;
  } else if (copied_offset_ > copied_output_.size() / 2) {
    copied_output_.erase(copied_output_.begin(), copied_output_.begin() + std::exchange(copied_offset_, 0));
  }
}

void Connection::on_writable() {
  is_blocked_ = false;
  flush();
  if (!is_blocked_) {
    handler_->on_unblocked();
  }
}

}  // namespace eagerpipe::transport
