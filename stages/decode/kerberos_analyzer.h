#pragma once

#include <cereal/types/array.hpp>

#include "stages/decode/analyzer.h"

namespace eagerpipe {

/// Appends the realm and the service of the Kerberos AP-REQ in the GSS-API `token`, if it has one, as SMB fields.
void append_smb_ticket_fields(ByteView token, Bytes& fields);

/// Emits one event for each message between a client and a key distribution center (RFC 4120), over UDP or TCP.
class KerberosAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  bool accepts_tls(Direction direction) const { return partial_messages_[direction].empty(); }
  size_t get_buffered_bytes() const { return partial_messages_[0].size() + partial_messages_[1].size(); }

  template <class Archive>
  void serialize(Archive& archive, uint8_t /*version*/) {
    archive(partial_messages_, message_count_, request_type_);
  }

 private:
  void decode_message(ByteView message, AnalyzerContext& context);

  /// With their length prefixes.
  std::array<Bytes, 2> partial_messages_;
  uint32_t message_count_ = 0;
  /// Of the last request; 0 before the first.
  uint8_t request_type_ = 0;
};

}  // namespace eagerpipe
