#pragma once

#include <memory>

#include "eagerpipe/analysis_records.h"
#include "stages/events/expiring_table.h"

namespace eagerpipe {

/// Remembers the protocols of the connections that were still open when their flows ended. The flow with which one
/// continues has no handshake, and its content may be encrypted.
class IdleConnections {
 public:
  /// Gives `flow` the protocol of its connection's earlier flow, unless its content has shown one. If `flow` ends
  /// without a close, remembers its protocol.
  void complete_record(DecodedFlowRecord& flow);

  size_t get_state_bytes() const { return protocols_ ? sizeof *protocols_ + protocols_->get_state_bytes() : 0; }
  void save_state(ByteWriter& writer) const;
  void load_state(ByteReader& reader);

 private:
  /// Each AppProtocol by the hash of its endpoints. Null before the first one.
  std::unique_ptr<ExpiringTable<uint32_t>> protocols_;
};

}  // namespace eagerpipe
