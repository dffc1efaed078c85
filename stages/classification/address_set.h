#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

struct AddressRange {
  /// The address in network order, from the highest bit on. The bits after the prefix are 0.
  std::array<uint64_t, 2> words{};
  uint8_t prefix_bits = 0;
  bool is_ipv6 = false;

  /// `address` has 4 or 16 bytes.
  static AddressRange from_address(ByteView address);
  /// Parses an address or a CIDR range.
  static std::optional<AddressRange> parse(std::string_view text);

  /// Returns the range of `bit_count` <= prefix_bits that includes this one.
  AddressRange widen_to(uint8_t bit_count) const;

  bool operator==(const AddressRange&) const = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const AddressRange& range) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), range.words[0], range.words[1], range.prefix_bits);
  }
};

/// A set of IP addresses and CIDR ranges. A lookup is one probe for each distinct prefix length, whatever the set's
/// size.
class AddressSet {
 public:
  void insert(const AddressRange& range);

  /// Whether one element includes all of `range`.
  bool includes(const AddressRange& range) const;

  /// In an unspecified order.
  const absl::flat_hash_set<AddressRange>& get_ranges() const { return ranges_; }

 private:
  absl::flat_hash_set<AddressRange> ranges_;
  /// The distinct prefix lengths of IPv4 and of IPv6, ascending.
  std::array<std::vector<uint8_t>, 2> prefix_lengths_;
};

}  // namespace eagerpipe
