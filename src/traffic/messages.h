// The application messages of generated flows.
#pragma once

#include "traffic/flow.h"
#include "traffic/wire_writer.h"

namespace eagerpipe::traffic {

inline constexpr size_t kMaxFirstMessageBytes = 5000;

/// The last 32 bits of the address of the server that `server_index` selects.
uint32_t get_server_address(uint32_t server_index);
void write_server_address(WireWriter& writer, uint32_t address, bool is_ipv6);

void write_dns_message(WireWriter& writer, const Flow& flow, bool is_response);
/// Writes exactly `flow.request_bytes` or `flow.response_bytes` of a session. For QUIC, they are the CRYPTO stream.
void write_first_message(WireWriter& writer, const Flow& flow, bool is_from_server);
/// HTTP bodies are text or binary.
bool has_text_body(const Flow& flow);

}  // namespace eagerpipe::traffic
