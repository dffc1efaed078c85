// The baseline transport.transfer_mode=store_and_forward. A channel end holds each section of a route until it is
// complete, and up to two, so transfer and computation still overlap across chunks. It needs whole chunks in memory, so
// it does not keep the buffer limit.
#pragma once

#include <memory>

#include "routing/role.h"

namespace eagerpipe {

/// These return the plain channel end in the default mode.
std::unique_ptr<ChannelSender> open_route_channel(const ShardContext& context, Link& link, uint64_t stream_id,
                                                  SenderHandler& handler);
std::unique_ptr<ChannelReceiver> accept_route_channel(const ShardContext& context,
                                                      std::unique_ptr<ChannelReceiver> channel);

}  // namespace eagerpipe
