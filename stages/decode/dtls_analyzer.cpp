#include "stages/decode/dtls_analyzer.h"

#include <xxhash.h>

#include "stages/decode/wire_reader.h"

namespace eagerpipe {

bool DtlsAnalyzer::process(Direction /*direction*/, ByteView datagram, AnalyzerContext& context) {
  constexpr size_t kBytesBeforeLength = 11;
  for (WireReader reader(datagram); get_dtls_handshake_type(reader.get_remaining());) {
    reader.read_bytes(kBytesBeforeLength);
    read_handshake_record(reader.read_vector(2), context);
  }
  return true;
}

void DtlsAnalyzer::finish(AnalyzerContext& context) {
  if (hello_hashes_[0] == 0) {
    context.report_anomaly("tls.unreadable_client_hello");
  }
}

void DtlsAnalyzer::read_handshake_record(ByteView content, AnalyzerContext& context) {
  for (WireReader reader(content); reader.has_remaining();) {
    const uint32_t type = reader.read_integer(1);
    const uint32_t size = reader.read_integer(3);
    const uint64_t message_key = uint64_t{size} << 16 | reader.read_integer(2);
    const uint32_t offset = reader.read_integer(3);
    const ByteView fragment = reader.read_vector(3);
    if (type != kClientHelloType || offset + fragment.size() > size) {
      continue;
    }
    if (std::exchange(message_key_, message_key) != message_key) {
      fragments_ = {};
    }
    fragments_.add_fragment(offset, fragment, context.time_ns);
    if (const ByteView body = fragments_.get_prefix(); body.size() == size) {
      const uint64_t hash = XXH3_64bits(body.data(), body.size());
      if (std::ranges::count(hello_hashes_, hash) == 0 &&
          context.scratch.client_hello_parser.append_fields(body, HelloTransport::kDtls, context.begin_fields())) {
        hello_hashes_ = {hash, hello_hashes_[0]};
        context.emit_event(EventType::kTls, context.scratch.fields, fragments_.get_time_ns());
      }
      fragments_ = {};
    }
  }
}

}  // namespace eagerpipe
