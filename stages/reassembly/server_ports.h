#pragma once

#include "stages/packet_parsing/packet_decoder.h"

namespace eagerpipe {

/// Decides for a flow's first packet: by its TCP flags, or else by its destination address and its ports.
bool is_from_server(const DecodedPacket& packet);

}  // namespace eagerpipe
