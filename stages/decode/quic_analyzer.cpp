#include "stages/decode/quic_analyzer.h"

#include <xxhash.h>

namespace eagerpipe {
namespace {

enum FrameType : uint8_t { kPaddingFrame = 0, kPingFrame = 1, kAckFrame = 2, kAckEcnFrame = 3, kCryptoFrame = 6 };

void skip_ack_frame(WireReader& reader, bool has_ecn_counts) {
  reader.read_varint();  // Largest acknowledged.
  reader.read_varint();  // Delay.
  uint64_t varint_count = 2 * reader.read_varint() + 1 + (has_ecn_counts ? 3 : 0);
  for (; varint_count > 0 && reader.is_valid(); --varint_count) {
    reader.read_varint();
  }
}

/// The low six bits of an ACK frame's type are flags.
enum GoogleFrameType : uint8_t { kGooglePingFrame = 7, kGoogleCryptoFrame = 8, kGoogleAckFrame = 0x40 };

void skip_google_ack_frame(WireReader& reader, uint32_t type) {
  constexpr std::array<size_t, 4> kNumberBytes{1, 2, 4, 6};
  reader.read_bytes(kNumberBytes[type >> 2 & 3] + 2);  // Largest acknowledged, and delay.
  const size_t further_block_count = (type & 0x20) != 0 ? reader.read_integer(1) : 0;
  reader.read_bytes(kNumberBytes[type & 3] + further_block_count * (1 + kNumberBytes[type & 3]));
  const size_t timestamp_count = reader.read_integer(1);
  reader.read_bytes(timestamp_count == 0 ? 0 : 2 + 3 * timestamp_count);
}

}  // namespace

bool QuicAnalyzer::process(Direction direction, ByteView datagram, AnalyzerContext& context) {
  if (direction != kToServer && has_keys_) {
    return true;
  }
  while (const std::optional<QuicPacket> packet = take_quic_packet(datagram)) {
    if (const auto frames = packet->is_initial ? decrypt(*packet, context.scratch.quic_decryptor) : std::nullopt) {
      context.flow.set_roles(std::exchange(direction, kToServer) != kToServer);
      packet->version->has_google_frames ? read_google_frames(*frames, context.time_ns)
                                         : read_frames(*frames, context.time_ns);
      emit_client_hello_if_complete(context);
    }
  }
  return true;
}

void QuicAnalyzer::finish(AnalyzerContext& context) {
  if (crypto_data_.get_buffered_bytes() > 0) {
    context.report_anomaly("quic.unreadable_client_hello");
  }
}

// The keys stay those of the first destination id when the client switches to the server's id. They change after a
// Retry packet, and for a new connection on the same ports.
std::optional<ByteView> QuicAnalyzer::decrypt(const QuicPacket& packet, QuicDecryptor& decryptor) {
  if (const auto frames = has_keys_ ? decryptor.decrypt(packet, keys_, next_packet_number_) : std::nullopt) {
    return frames;
  }
  const QuicKeys keys = decryptor.derive_client_keys(*packet.version, packet.destination_id);
  uint64_t next_packet_number = 0;
  const std::optional<ByteView> frames = decryptor.decrypt(packet, keys, next_packet_number);
  if (frames) {
    keys_ = keys;
    has_keys_ = true;
    next_packet_number_ = next_packet_number;
    restart_crypto_stream(0);
  }
  return frames;
}

void QuicAnalyzer::read_frames(ByteView frames, int64_t time_ns) {
  for (WireReader reader(frames); reader.has_remaining();) {
    switch (const uint64_t type = reader.read_varint()) {
      case kPaddingFrame:
        reader.read_bytes(to_text(reader.get_remaining()).find_first_not_of('\0'));
        break;
      case kPingFrame:
        break;
      case kAckFrame:
      case kAckEcnFrame:
        skip_ack_frame(reader, type == kAckEcnFrame);
        break;
      case kCryptoFrame:
        read_crypto_frame(reader, time_ns);
        break;
      default:
        return;
    }
  }
}

void QuicAnalyzer::read_google_frames(ByteView frames, int64_t time_ns) {
  for (WireReader reader(frames); reader.has_remaining();) {
    if (const uint32_t type = reader.read_integer(1); type == kGoogleCryptoFrame || type == kCryptoFrame) {
      read_crypto_frame(reader, time_ns);
    } else if ((type & 0xc0) == kGoogleAckFrame) {
      skip_google_ack_frame(reader, type);
    } else if (type != kPaddingFrame && type != kGooglePingFrame) {
      return;
    }
  }
}

void QuicAnalyzer::read_crypto_frame(WireReader& reader, int64_t time_ns) {
  uint64_t offset = reader.read_varint();
  ByteView data = reader.read_bytes(reader.read_varint());
  offset += take_prefix(data, crypto_offset_ - std::min<uint64_t>(offset, crypto_offset_)).size();
  crypto_data_.add_fragment(offset - crypto_offset_, data, time_ns);
}

void QuicAnalyzer::emit_client_hello_if_complete(AnalyzerContext& context) {
  WireReader reader(crypto_data_.get_prefix());
  const uint32_t type = reader.read_integer(1);
  const ByteView body = reader.read_vector(3);
  if (!reader.is_valid() || type != kClientHelloType) {
    return;
  }
  if (const uint64_t hash = XXH3_64bits(body.data(), body.size()); std::exchange(last_hello_hash_, hash) != hash) {
    if (context.scratch.client_hello_parser.append_fields(body, HelloTransport::kQuic, context.begin_fields())) {
      context.emit_event(EventType::kQuic, context.scratch.fields, crypto_data_.get_time_ns());
    } else {
      finish(context);
    }
  }
  restart_crypto_stream(crypto_offset_ + kHandshakeHeaderBytes + body.size());
}

void QuicAnalyzer::restart_crypto_stream(uint32_t offset) {
  crypto_offset_ = offset;
  crypto_data_ = {};
}

}  // namespace eagerpipe
