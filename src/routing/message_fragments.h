// Control messages that may exceed kMaxControlMessageBytes. Each fragment starts with a byte that is 1 for the last.
#pragma once

#include <optional>

#include "transport/link.h"

namespace eagerpipe {

void send_fragments(Link& link, MessageType type, ByteView body);

/// Joins the fragments of one link.
class FragmentAssembler {
 public:
  /// Returns the whole body after its last fragment. Throws FormatError.
  std::optional<Bytes> add_fragment(ByteView fragment);

 private:
  Bytes body_;
};

}  // namespace eagerpipe
