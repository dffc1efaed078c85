#pragma once

#include "eagerpipe/records.h"

namespace eagerpipe {

/// The bits of `flow.tunnel_id` that name a network. NVGRE's entropy and a GTP-U TEID differ between the flows of one
/// host.
inline uint32_t get_tunnel_network(const FlowIdentity& flow, bool has_tunnel_entropy) {
  return flow.tunnel_type == TunnelType::kGtpu ? 0 : flow.tunnel_id & (has_tunnel_entropy ? ~0xffU : ~0U);
}

}  // namespace eagerpipe
