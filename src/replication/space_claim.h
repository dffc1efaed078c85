#pragma once

#include <compare>
#include <cstdint>

#include "base/time.h"

namespace eagerpipe {

/// Announces that the entries of `key` have grown to `byte_count`, and that only further growth will free them. The
/// primaries that share a nearly full holder let the highest claim go first.
struct SpaceClaim {
  /// Covers several retry delays of a busy reply. A claim outlasts its link, and so a change of its key's primary.
  static constexpr Duration kLifetime = 2s;

  uint64_t byte_count = 0;
  uint64_t key = 0;

  auto operator<=>(const SpaceClaim&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(byte_count, key);
  }
};

}  // namespace eagerpipe
