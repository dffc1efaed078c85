#include "runtime/tls_record_layer.h"

#include <algorithm>
#include <utility>

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "base/object_bytes.h"

namespace eagerpipe {
namespace {

/// A write takes a whole frame, because each call ends with a short TCP segment, which costs almost as much as a full
/// one.
constexpr size_t kOutputBufferBytes = 17 * TlsRecordCipher::kMaxRecordBytes;
/// Records without application data must not keep the loop in one call.
constexpr size_t kMaxReceiveCount = 4;
constexpr size_t kHandshakeHeaderBytes = 4;
constexpr size_t kMaxHandshakeMessageBytes = 64U << 10;
constexpr std::array<uint8_t, 5> kKeyUpdateMessage{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};

/// A client can ask for short records (RFC 6066, section 4), and OpenSSL grants that.
size_t get_max_content_bytes(const SSL* session) {
  const uint8_t code = SSL_SESSION_get_max_fragment_length(SSL_get_session(session));
  return code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096
             ? size_t{256} << code
             : TlsRecordCipher::kMaxContentBytes;
}

}  // namespace

TlsRecordLayer::TlsRecordLayer(const SSL* session, ByteView send_secret, ByteView receive_secret)
    : sender_(SSL_get_current_cipher(session), send_secret, true),
      receiver_(SSL_get_current_cipher(session), receive_secret, false),
      is_client_(SSL_is_server(session) == 0),
      max_content_bytes_(get_max_content_bytes(session)) {}

ByteView TlsRecordLayer::encrypt(std::span<const ByteView> buffers, size_t& offset) {
  thread_local Bytes output(kOutputBufferBytes);
  MutableByteView space = output;
  if (std::exchange(is_key_update_requested_, false) || sender_.is_key_expired()) {
    const std::array<ByteView, 1> parts{kKeyUpdateMessage};
    space = space.subspan(sender_.encrypt_record(TlsContentType::kHandshake, parts, space));
    sender_.update_key();
  }
  size_t buffer_offset = offset;
  while (!buffers.empty() && space.size() >= TlsRecordCipher::kMaxRecordBytes) {
    absl::InlinedVector<ByteView, 32> parts;
    size_t content_bytes = 0;
    while (!buffers.empty() && content_bytes < max_content_bytes_) {
      const ByteView buffer = buffers.front();
      if (buffer_offset >= buffer.size()) {
        buffer_offset -= buffer.size();
        buffers = buffers.subspan(1);
        continue;
      }
      const size_t size = std::min(buffer.size() - buffer_offset, max_content_bytes_ - content_bytes);
      parts.push_back(buffer.subspan(buffer_offset, size));
      buffer_offset += size;
      content_bytes += size;
    }
    if (content_bytes > 0) {
      space = space.subspan(sender_.encrypt_record(TlsContentType::kApplicationData, parts, space));
      offset += content_bytes;
    }
  }
  return ByteView(output).first(output.size() - space.size());
}

size_t TlsRecordLayer::read(Socket& socket, std::span<const MutableByteView> buffers) {
  size_t total_bytes = 0;
  size_t receive_count = 0;
  bool has_input = true;
  for (MutableByteView buffer : buffers) {
    while (!buffer.empty() && has_input) {
      size_t size = std::min(buffer.size(), plaintext_.size());
      if (size > 0) {
        std::copy_n(plaintext_.data(), size, buffer.data());
        plaintext_ = plaintext_.subspan(size);
      } else if (const size_t record_bytes = find_complete_record(); record_bytes > 0) {
        size = decrypt_record(record_bytes, buffer);
      } else {
        has_input = !end_reason_ && receive_count++ < kMaxReceiveCount && receive_ciphertext(socket);
      }
      buffer = buffer.subspan(size);
      total_bytes += size;
    }
  }
  if (input_buffer_ != nullptr && plaintext_.empty() && find_complete_record() == 0) {
    release_input_buffer();
  }
  return total_bytes;
}

std::unique_ptr<TlsRecordLayer::InputBuffer>& TlsRecordLayer::get_spare_buffer() {
  thread_local std::unique_ptr<InputBuffer> buffer;
  return buffer;
}

size_t TlsRecordLayer::find_complete_record() {
  if (ciphertext_.size() < TlsRecordCipher::kHeaderBytes) {
    return 0;
  }
  const std::optional<size_t> record_bytes = TlsRecordCipher::parse_record_size(ciphertext_);
  if (!record_bytes) {
    end_session("TLS failed: a record has an invalid header");
  }
  return record_bytes && *record_bytes <= ciphertext_.size() ? *record_bytes : 0;
}

bool TlsRecordLayer::receive_ciphertext(Socket& socket) {
  if (input_buffer_ == nullptr) {
    input_buffer_ = get_spare_buffer() ? std::move(get_spare_buffer()) : std::make_unique_for_overwrite<InputBuffer>();
    ciphertext_ = partial_record_;
  }
  const MutableByteView space = *input_buffer_;
  const size_t kept_bytes = ciphertext_.size();
  if (ciphertext_.data() != space.data()) {
    std::ranges::copy(ciphertext_, space.data());
  }
  partial_record_ = Bytes();
  const size_t size = socket.read(std::array{space.subspan(kept_bytes)});
  ciphertext_ = space.first(kept_bytes + size);
  return size > 0;
}

size_t TlsRecordLayer::decrypt_record(size_t record_bytes, MutableByteView destination) {
  const MutableByteView record = ciphertext_.first(record_bytes);
  ciphertext_ = ciphertext_.subspan(record_bytes);
  const size_t plaintext_bytes = TlsRecordCipher::get_plaintext_size(record);
  const bool is_direct = plaintext_bytes <= destination.size();
  const auto content = receiver_.decrypt_record(
      record, (is_direct ? destination : record.subspan(TlsRecordCipher::kHeaderBytes)).first(plaintext_bytes));
  if (!content) {
    end_session("TLS failed: a record is not authentic");
  } else if (content->type == TlsContentType::kHandshake && !content->bytes.empty()) {
    handle_handshake_bytes(content->bytes);
  } else if (content->type == TlsContentType::kAlert && content->bytes.size() == 2) {
    handle_alert(content->bytes);
  } else if (content->type != TlsContentType::kApplicationData || !partial_handshake_message_.empty()) {
    end_session(fmt::format("TLS failed: a record of type {} is unexpected", static_cast<int>(content->type)));
  } else if (is_direct) {
    return content->bytes.size();
  } else {
    plaintext_ = content->bytes;
  }
  return 0;
}

void TlsRecordLayer::handle_alert(ByteView alert) {
  const int description = alert[1];
  end_session(description == SSL_AD_CLOSE_NOTIFY || description == SSL_AD_USER_CANCELLED
                  ? "the peer closed the connection"
                  : fmt::format("TLS failed: the peer sent the alert \"{}\"", SSL_alert_desc_string_long(description)));
}

void TlsRecordLayer::handle_handshake_bytes(ByteView bytes) {
  Bytes& pending = partial_handshake_message_;
  append_bytes(pending, bytes);
  ByteView remaining = pending;
  while (remaining.size() >= kHandshakeHeaderBytes) {
    const uint8_t type = remaining[0];
    const size_t size = kHandshakeHeaderBytes + (size_t{remaining[1]} << 16 | size_t{remaining[2]} << 8 | remaining[3]);
    const bool is_key_update = type == SSL3_MT_KEY_UPDATE && size == kKeyUpdateMessage.size();
    // Sessions are never resumed, so a ticket, as a proxy may send it, is ignored.
    const bool is_ticket = type == SSL3_MT_NEWSESSION_TICKET && is_client_ && size <= kMaxHandshakeMessageBytes;
    if ((is_key_update || is_ticket) && remaining.size() < size) {
      break;
    }
    // A key update must end its record, because the bytes after it would be protected by the old key.
    if (is_key_update && remaining.size() == size && remaining.back() <= SSL_KEY_UPDATE_REQUESTED) {
      is_key_update_requested_ = is_key_update_requested_ || remaining.back() == SSL_KEY_UPDATE_REQUESTED;
      receiver_.update_key();
    } else if (!is_ticket) {
      return end_session(fmt::format("TLS failed: a handshake message of type {} is malformed or unexpected", type));
    }
    remaining = remaining.subspan(size);
  }
  pending = Bytes(remaining.begin(), remaining.end());
}

void TlsRecordLayer::release_input_buffer() {
  partial_record_.assign(ciphertext_.begin(), ciphertext_.end());
  ciphertext_ = {};
  get_spare_buffer() = std::move(input_buffer_);
}

void TlsRecordLayer::end_session(std::string reason) {
  end_reason_ = std::move(reason);
  ciphertext_ = {};
}

}  // namespace eagerpipe
