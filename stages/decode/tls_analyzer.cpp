#include "stages/decode/tls_analyzer.h"

#include "stages/decode/wire_reader.h"

namespace eagerpipe {
namespace {

enum ContentType : uint8_t { kChangeCipherSpec = 20, kHandshake = 22, kApplicationData = 23 };
enum HandshakeType : uint8_t { kServerHello = 2, kNewSessionTicket = 4, kCertificate = 11 };

}  // namespace

ByteView TlsAnalyzer::Side::take_content(ByteView& payload) {
  while (record_remaining_bytes == 0 && !payload.empty()) {
    if (record_header_size < record_header.size()) {
      record_header[record_header_size++] = take_prefix(payload, 1)[0];
    } else {
      record_header_size = 0;
      record_remaining_bytes = record_header[3] << 8 | record_header[4];
    }
  }
  const ByteView content = take_prefix(payload, record_remaining_bytes);
  record_remaining_bytes -= content.size();
  return content;
}

void TlsAnalyzer::Side::stop() {
  is_done = true;
  handshake = Bytes();
}

bool TlsAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  Side& side = sides_[direction];
  while (!side.is_done && !payload.empty()) {
    const ByteView content = side.take_content(payload);
    if (!content.empty() && !(direction == kToServer ? process_client_content(content, context)
                                                     : process_server_content(content, context))) {
      side.stop();
    }
  }
  return emit_if_answered(context);
}

bool TlsAnalyzer::skip(Direction direction, uint64_t /*gap_bytes*/, AnalyzerContext& context) {
  sides_[direction].stop();
  return emit_if_answered(context);
}

// ChangeCipherSpec and early data can precede the ClientHello that answers a HelloRetryRequest.
bool TlsAnalyzer::process_client_content(ByteView content, AnalyzerContext& context) {
  Side& client = sides_[kToServer];
  if (const uint8_t type = client.get_content_type(); type != kHandshake) {
    return type == kChangeCipherSpec || (type == kApplicationData && expects_early_data_);
  }
  if (!client.handshake.empty()) {
    append_bytes(client.handshake, content);
    content = client.handshake;
  }
  WireReader reader(content);
  if (reader.read_integer(1) != kClientHelloType) {
    return false;
  }
  const uint32_t size = reader.read_integer(3);
  const ByteView body = reader.read_bytes(size);
  if (!reader.is_valid()) {
    if (client.handshake.empty()) {
      append_bytes(client.handshake, content);
    }
    return size <= kMaxClientHelloBytes;
  }
  emit_hello(context);
  if (!context.scratch.client_hello_parser.append_fields(body, HelloTransport::kTcp, context.begin_fields())) {
    return false;
  }
  client.fields = context.scratch.fields;
  client.handshake = Bytes();
  hello_time_ns_ = context.time_ns;
  hello_count_ = hello_count_ == 0 ? 1 : 2;
  expects_early_data_ = context.scratch.client_hello_parser.offers_early_data();
  return true;
}

bool TlsAnalyzer::process_server_content(ByteView content, AnalyzerContext& context) {
  Side& server = sides_[kToClient];
  if (server.get_content_type() == kChangeCipherSpec && awaits_certificate_) {
    append_boolean_field(server.fields, FieldId::kTlsSessionResumed, true);
    return false;
  }
  if (server.get_content_type() != kHandshake) {
    return server.get_content_type() == kChangeCipherSpec;
  }
  const bool is_continued = !server.handshake.empty();
  if (is_continued) {
    append_bytes(server.handshake, content);
    content = server.handshake;
  }
  if (!read_server_messages(content, context)) {
    return false;
  }
  if (!is_continued || content.size() < server.handshake.size()) {
    server.handshake = Bytes(content.begin(), content.end());
  }
  return true;
}

bool TlsAnalyzer::read_server_messages(ByteView& messages, AnalyzerContext& context) {
  Bytes& fields = sides_[kToClient].fields;
  while (!messages.empty()) {
    WireReader reader(messages);
    const uint32_t type = reader.read_integer(1);
    if (type != (awaits_certificate_ ? kCertificate : kServerHello)) {
      if (type == kNewSessionTicket && awaits_certificate_) {
        append_boolean_field(fields, FieldId::kTlsSessionResumed, true);
      }
      return false;
    }
    // Only the first certificate is the server's own. The sizes of the message and of the chain precede it.
    reader.read_bytes(awaits_certificate_ ? 6 : 0);
    const uint32_t size = reader.read_integer(3);
    const ByteView body = reader.read_bytes(size);
    if (size > kMaxCertificateBytes || !reader.is_valid()) {
      return size <= kMaxCertificateBytes;
    }
    if (awaits_certificate_) {
      context.scratch.server_handshake_parser.append_certificate_fields(body, fields);
      return false;
    }
    const auto hello = context.scratch.server_handshake_parser.append_hello_fields(body, context.begin_fields());
    if (!hello) {
      return false;
    }
    messages = reader.get_remaining();
    // If the server's direction lags in the capture, the ClientHello that a retry request answers has been emitted.
    if (!hello->is_retry_request || hello_count_ < 2) {
      fields = context.scratch.fields;
    }
    if (!hello->is_retry_request) {
      awaits_certificate_ = hello->has_cleartext_certificate;
      if (!awaits_certificate_) {
        return false;
      }
    } else if (hello_count_ < 2) {
      emit_hello(context);
    }
  }
  return true;
}

bool TlsAnalyzer::emit_if_answered(AnalyzerContext& context) {
  const auto& [client, server] = sides_;
  if (server.is_done) {
    emit_hello(context);
  }
  return !client.is_done || !client.fields.empty();
}

void TlsAnalyzer::emit_hello(AnalyzerContext& context) {
  auto& [client, server] = sides_;
  if (!client.fields.empty()) {
    Bytes& fields = context.begin_fields();
    append_bytes(fields, std::exchange(client.fields, {}));
    append_bytes(fields, std::exchange(server.fields, {}));
    context.emit_event(EventType::kTls, fields, hello_time_ns_);
  }
}

void TlsAnalyzer::finish(AnalyzerContext& context) {
  emit_hello(context);
  if (hello_count_ == 0) {
    context.report_anomaly("tls.unreadable_client_hello");
  }
}

}  // namespace eagerpipe
