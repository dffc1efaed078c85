#pragma once

#include <optional>
#include <string>

#include "stages/events/digest.h"

namespace eagerpipe {

struct ServerHello {
  bool is_retry_request = false;
  /// False from TLS 1.3 on.
  bool has_cleartext_certificate = false;
};

/// Parses the messages of a TLS server that are not encrypted. It keeps its buffers between calls.
class ServerHandshakeParser {
 public:
  /// Appends the version and the JA3S hash of `body`, a ServerHello without its handshake header. Appends and returns
  /// nothing if it is malformed.
  std::optional<ServerHello> append_hello_fields(ByteView body, Bytes& fields);

  /// Appends nothing if the X.509 `certificate` is malformed.
  void append_certificate_fields(ByteView certificate, Bytes& fields);

 private:
  std::string ja3s_;
  Digest md5_{"MD5"};
  Digest sha1_{"SHA1"};
};

}  // namespace eagerpipe
