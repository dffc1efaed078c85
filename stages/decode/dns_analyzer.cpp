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

bool starts_with_whole_message(ByteView bytes) {
  return get_missing_size(bytes) == 0 && is_dns_message(bytes.first(get_expected_size(bytes)).subspan(kLengthBytes));
}

}  // namespace

bool DnsAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  Side& side = sides_[direction];
  side.discard_bytes -= take_prefix(payload, side.discard_bytes).size();
  if (side.is_searching && starts_with_whole_message(payload)) {
    side.partial = Bytes();
  }
  return resume(direction, payload, context);
}

bool DnsAnalyzer::resume(Direction direction, ByteView payload, AnalyzerContext& context) {
  Side& side = sides_[direction];
  while (!payload.empty() && !context.defer_if_full(payload)) {
    side.time_ns = context.time_ns;
    append_bytes(side.partial, take_prefix(payload, get_missing_size(side.partial)));
    const ByteView partial = side.partial;
    const bool is_misaligned =
        partial.size() >= kLengthBytes + kDnsHeaderBytes && !has_dns_header(partial.subspan(kLengthBytes));
    if (is_misaligned || get_missing_size(partial) == 0) {
      decode_partial(side, context);
    }
    if (is_misaligned) {
      side.is_searching = true;
      break;  // The next segment probably starts a message.
    }
  }
  return true;
}

bool DnsAnalyzer::skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  Side& side = sides_[direction];
  const bool has_length = side.partial.size() >= kLengthBytes && !side.is_searching;
  const uint64_t missing_bytes = side.discard_bytes + (has_length ? get_missing_size(side.partial) : 0);
  side.discard_bytes = missing_bytes - std::min(missing_bytes, gap_bytes);
  decode_partial(side, context);
  side.is_searching |= gap_bytes > missing_bytes;
  return true;
}

void DnsAnalyzer::finish(AnalyzerContext& context) {
  for (Side& side : sides_) {
    decode_partial(side, context);
  }
}

void DnsAnalyzer::decode_partial(Side& side, AnalyzerContext& context) {
  const Bytes partial = std::exchange(side.partial, {});
  side.is_searching &= !starts_with_whole_message(partial);
  if (partial.size() > kLengthBytes && !side.is_searching) {
    AnalyzerContext message_context = context;
    message_context.time_ns = side.time_ns == 0 ? context.time_ns : side.time_ns;
    message_context.message = ByteView(partial).subspan(kLengthBytes);
    decode_dns_message(message_context.message, message_context);
  }
}

}  // namespace eagerpipe
