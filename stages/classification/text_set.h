#pragma once

#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

namespace eagerpipe {

/// A set of strings that ignores ASCII case. The time of a lookup depends on the sizes of the text and of the longest
/// element, and not on the number of elements.
///
/// The hash is a polynomial, which extends by a character at either end in constant time. So one pass over the text
/// probes all of its prefixes or suffixes.
class TextSet {
 public:
  /// The part of the text that equals an element; the shortest one if there are several.
  using Match = std::optional<std::string_view>;

  explicit TextSet(std::vector<std::string> texts = {});

  Match find_whole(std::string_view text) const;
  Match find_prefix(std::string_view text) const;
  Match find_suffix(std::string_view text) const;
  /// Returns the leftmost match.
  Match find_substring(std::string_view text) const;

  bool is_empty() const { return texts_.empty(); }
  /// In an unspecified order.
  const auto& get_texts() const { return texts_; }

 private:
  struct HashedText {
    std::string_view text;
    uint64_t polynomial = 0;
  };

  struct Hash {
    using is_transparent = void;
    size_t operator()(std::string_view text) const;
    size_t operator()(HashedText key) const;
  };

  struct Equal {
    using is_transparent = void;
    bool operator()(std::string_view element, std::string_view text) const;
    bool operator()(std::string_view element, HashedText key) const { return (*this)(element, key.text); }
  };

  bool has_size(size_t size) const { return size < has_size_.size() && has_size_[size]; }

  absl::flat_hash_set<std::string, Hash, Equal> texts_;
  /// Whether an element has each size, up to the longest.
  std::vector<bool> has_size_;
  /// The elements' first bytes in lowercase, and the polynomials of their first head_bytes_. They end most searches for
  /// a prefix early.
  std::bitset<UINT8_MAX + 1> first_bytes_;
  absl::flat_hash_set<uint64_t> heads_;
  size_t head_bytes_ = 0;
};

}  // namespace eagerpipe
