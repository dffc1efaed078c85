#pragma once

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Removes the ChangeCipherSpec record that precedes a client's second ClientHello (RFC 8446, appendix D.4).
inline ByteView skip_record_before_client_hello(ByteView bytes) {
  constexpr std::string_view kRecord{"\x14\3\3\0\1\1", 6};
  if (!to_text(bytes).starts_with(kRecord)) {
    return bytes;
  }
  // In TLS 1.2 an encrypted handshake message follows, so the hello's type, length and version must all fit.
  const ByteView rest = bytes.subspan(kRecord.size());
  return rest.size() >= 11 && rest[0] == 22 && rest[5] == 1 && rest[6] == 0 && rest[9] == 3 && rest[10] == 3 ? rest
                                                                                                             : bytes;
}

}  // namespace eagerpipe
