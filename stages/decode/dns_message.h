#pragma once

#include "stages/decode/analyzer.h"

namespace eagerpipe {

inline constexpr size_t kDnsHeaderBytes = 12;

/// kToServer for a query. `message` has at least kDnsHeaderBytes.
inline Direction get_dns_direction(ByteView message) {
  return (message[2] & 0x80) == 0 ? kToServer : kToClient;
}

/// Whether `message` starts with a header whose opcode and counts DNS can have.
bool has_dns_header(ByteView message);

/// Whether `message` has a header and a valid first question or record. It may be truncated after that.
bool starts_as_dns_message(ByteView message);

/// Whether `message` is exactly one valid message with one question: enough evidence on any port.
bool is_dns_message(ByteView message);

/// Emits one event for each question of a query, or one for an answer, as far as `message` is readable.
void decode_dns_message(ByteView message, AnalyzerContext& context);

}  // namespace eagerpipe
