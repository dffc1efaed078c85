#include "routing/message_fragments.h"

#include <algorithm>

#include <fmt/core.h>

namespace eagerpipe {
namespace {

constexpr size_t kMaxBodyBytes = 64U << 20;

}  // namespace

void send_fragments(Link& link, MessageType type, ByteView body) {
  Bytes fragment;
  do {
    const size_t size = std::min(body.size(), kMaxControlMessageBytes - 1);
    fragment.assign(1, size == body.size() ? 1 : 0);
    append_bytes(fragment, body.first(size));
    link.send_message(type, fragment);
    body = body.subspan(size);
  } while (!body.empty());
}

std::optional<Bytes> FragmentAssembler::add_fragment(ByteView fragment) {
  const bool is_last = decode<bool>(fragment);
  append_bytes(body_, fragment.subspan(1));
  if (body_.size() > kMaxBodyBytes) {
    throw FormatError(fmt::format("a fragmented message exceeds {} bytes", kMaxBodyBytes));
  }
  return is_last ? std::optional(std::exchange(body_, {})) : std::nullopt;
}

}  // namespace eagerpipe
