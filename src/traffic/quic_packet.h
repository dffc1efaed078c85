#pragma once

#include "traffic/flow.h"
#include "traffic/wire_writer.h"

namespace eagerpipe::traffic {

/// Fills `datagram` with a QUIC version 1 Initial packet, protected as in RFC 9001, whose CRYPTO frame has
/// `crypto_bytes` at `packet.message_offset`.
void write_quic_initial(MutableByteView datagram, const Flow& flow, const Packet& packet, ByteView crypto_bytes);
/// Overwrites the start of a random `datagram` with the header of a Handshake or 1-RTT packet.
void write_quic_header(MutableByteView datagram, const Flow& flow, const Packet& packet);

}  // namespace eagerpipe::traffic
