#pragma once

#include "stages/decode/wire_reader.h"

namespace eagerpipe {

enum DerTag : uint8_t {
  kDerInteger = 2,
  kDerObjectIdentifier = 6,
  kDerUtcTime = 0x17,
  kDerBmpString = 0x1e,
  kDerSequence = 0x30,
  /// Plus the number of an explicit tag.
  kDerApplication = 0x60,
  kDerContext = 0xa0,
};

struct DerElement {
  /// 0 if there is no element.
  uint8_t tag = 0;
  ByteView content;
  /// The input ended within the content.
  bool is_truncated = false;
};

/// Removes and returns the first element of `bytes`. Allocates nothing, unlike OpenSSL's parser.
inline DerElement take_der_element(ByteView& bytes) {
  WireReader reader(bytes);
  const auto tag = static_cast<uint8_t>(reader.read_integer(1));
  uint32_t size = reader.read_integer(1);
  if (size == 0x80 || size > 0x84) {
    reader.fail();
  } else if (size > 0x80) {
    size = reader.read_integer(size - 0x80);
  }
  const ByteView rest = reader.get_remaining();
  bytes = get_range(rest, size);
  return reader.is_valid() ? DerElement{tag, get_range(rest, 0, size), size > rest.size()} : DerElement();
}

inline DerElement get_der_element(ByteView bytes) {
  return take_der_element(bytes);
}

/// Returns the value of the member with the explicit tag [`number`] among `members`.
inline DerElement find_der_member(ByteView members, uint8_t number) {
  while (!members.empty()) {
    if (const DerElement member = take_der_element(members); member.tag == kDerContext + number) {
      return get_der_element(member.content);
    }
  }
  return {};
}

}  // namespace eagerpipe
