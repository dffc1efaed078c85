#include "stages/decode/dns_analyzer.h"

#include "stages/decode/dns_message.h"

namespace eagerpipe {
namespace {

constexpr size_t kLengthBytes = 2;

/// Returns the size of the message that `partial` starts, prefix included, as far as it is known.
size_t get_expected_size(ByteView partial) {
  return kLengthBytes + (partial.size() < kLengthBytes ? 0 : partial[0] << 8 | partial[1]);
}

size_t get_missing_size(ByteView partial) {
  return get_expected_size(partial) - std::min(partial.size(), get_expected_size(partial));
}

}  // namespace

bool DnsAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  Side& side = sides_[direction];
  side.discard_bytes -= take_prefix(payload, side.discard_bytes).size();
  while (!payload.empty()) {
    append_bytes(side.partial, take_prefix(payload, get_missing_size(side.partial)));
    const ByteView partial = side.partial;
    const bool is_misaligned =
        partial.size() >= kLengthBytes + kDnsHeaderBytes && !has_dns_header(partial.subspan(kLengthBytes));
    if (is_misaligned || get_missing_size(partial) == 0) {
      decode_partial(side, context);
    }
    if (is_misaligned) {
      break;  // The next segment probably starts a message.
    }
  }
  return true;
}

bool DnsAnalyzer::skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  Side& side = sides_[direction];
  const uint64_t missing_bytes = side.discard_bytes + (side.partial.empty() ? 0 : get_missing_size(side.partial));
  side.discard_bytes = missing_bytes - std::min(missing_bytes, gap_bytes);
  decode_partial(side, context);
  return true;
}

void DnsAnalyzer::finish(AnalyzerContext& context) {
  for (Side& side : sides_) {
    decode_partial(side, context);
  }
}

void DnsAnalyzer::decode_partial(Side& side, AnalyzerContext& context) {
  const Bytes partial = std::exchange(side.partial, {});
  if (partial.size() > kLengthBytes) {
    decode_dns_message(ByteView(partial).subspan(kLengthBytes), context);
  }
}

}  // namespace eagerpipe
