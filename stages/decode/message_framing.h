#pragma once

#include "eagerpipe/analysis_records.h"

namespace eagerpipe {

/// Detects the protocols whose signatures are only in their handshakes, for a flow that lacks its start. The TCP
/// `segment` must consist of whole messages of the protocol that is usual on a port of `flow`.
AppProtocol detect_by_framing(const FlowIdentity& flow, ByteView segment);

}  // namespace eagerpipe
