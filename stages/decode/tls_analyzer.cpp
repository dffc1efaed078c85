#include "stages/decode/tls_analyzer.h"

#include "stages/decode/wire_reader.h"

namespace eagerpipe {
namespace {

enum ContentType : uint8_t { kChangeCipherSpec = 20, kHandshake = 22, kApplicationData = 23 };

}  // namespace

// ChangeCipherSpec and early data can precede the ClientHello that answers a HelloRetryRequest.
bool TlsAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  while (direction == kToServer && !payload.empty()) {
    if (record_remaining_bytes_ > 0) {
      const ByteView content = take_prefix(payload, record_remaining_bytes_);
      record_remaining_bytes_ -= content.size();
      if (record_header_[0] == kHandshake && !process_handshake(content, context)) {
        return false;
      }
    } else if (record_header_size_ < record_header_.size()) {
      record_header_[record_header_size_++] = take_prefix(payload, 1)[0];
    } else if (const uint8_t type = record_header_[0];
               type == kHandshake || type == kChangeCipherSpec || (type == kApplicationData && expects_early_data_)) {
      record_header_size_ = 0;
      record_remaining_bytes_ = record_header_[3] << 8 | record_header_[4];
    } else {
      return false;
    }
  }
  return true;
}

bool TlsAnalyzer::process_handshake(ByteView content, AnalyzerContext& context) {
  if (!handshake_.empty()) {
    append_bytes(handshake_, content);
    content = handshake_;
  }
  WireReader reader(content);
  if (reader.read_integer(1) != kClientHelloType) {
    return false;
  }
  const uint32_t size = reader.read_integer(3);
  const ByteView body = reader.read_bytes(size);
  if (!reader.is_valid()) {
    if (handshake_.empty()) {
      append_bytes(handshake_, content);
    }
    return size <= kMaxClientHelloBytes;
  }
  if (!context.scratch.client_hello_parser.append_fields(body, HelloTransport::kTcp, context.begin_fields())) {
    return false;
  }
  context.emit_event(EventType::kTls);
  has_client_hello_ = true;
  expects_early_data_ = context.scratch.client_hello_parser.offers_early_data();
  handshake_ = Bytes();
  return true;
}

void TlsAnalyzer::finish(AnalyzerContext& context) {
  if (!has_client_hello_) {
    context.report_anomaly("tls.unreadable_client_hello");
  }
}

}  // namespace eagerpipe
