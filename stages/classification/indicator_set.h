// A set of indicators: IP addresses, networks, host names and hashes. journal/indicator-sets.md has the alternatives.
//
// It stores a 128-bit hash of each entry, in ascending order and in buckets of four on average. Each bucket has a
// 64-bit Bloom filter, so most lookups read one word of an array that fits the cache. The memory image is also the file
// format, and depends only on the entries, so its digest identifies the set.
#pragma once

#include <array>
#include <deque>
#include <span>
#include <string>
#include <vector>

#include "stages/classification/address_set.h"

namespace eagerpipe {

class IndicatorSet {
 public:
  /// The image of this many fits a request of the admin API.
  static constexpr size_t kMaxEntryCount = 3'000'000;
  static constexpr size_t kMaxTextBytes = 255;

  class Builder;

  static bool is_image(std::string_view bytes) { return bytes.starts_with(kMagic); }
  /// Throws std::invalid_argument if `image` is damaged.
  explicit IndicatorSet(std::string image);
  IndicatorSet(const IndicatorSet&) = delete;
  IndicatorSet& operator=(const IndicatorSet&) = delete;

  const std::string& get_image() const { return image_; }
  size_t get_entry_count() const { return header_.entry_count; }

  /// One probe for each distinct prefix length.
  bool contains_address(const AddressRange& address) const;
  /// Ignores ASCII case and a trailing dot. With `includes_parents`, each name also stands for the names below it.
  bool contains_text(std::string_view text, bool includes_parents) const;

 private:
  static constexpr std::string_view kMagic{"EGPIND\0\1", 8};

  struct Key {
    uint64_t high;
    uint64_t low;

    auto operator<=>(const Key&) const = default;
  };

  /// The image is this, the keys, a filter per bucket, and the index of each bucket's first key and of the end.
  struct Header {
    std::array<char, kMagic.size()> magic{};
    /// XXH3 of all that follows.
    uint64_t checksum = 0;
    uint32_t entry_count = 0;
    uint8_t has_wildcards = 0;
    /// For IPv4 and for IPv6, whether an entry has each prefix length.
    std::array<std::array<uint8_t, 129>, 2> has_prefix_length{};
    uint8_t padding = 0;
  };

  /// The positions of an image's parts.
  struct Layout {
    explicit Layout(size_t entry_count);
    size_t get_bucket(const Key& key) const { return (key.high >> 32) * bucket_count >> 32; }

    size_t bucket_count;
    size_t filter_offset;
    size_t index_offset;
    size_t size;
  };

  static Key compute_key(const AddressRange& range);
  static Key compute_key(std::string_view normalized_text);
  static uint64_t compute_filter_bits(const Key& key);
  static uint64_t compute_checksum(std::string_view image);
  bool contains_key(const Key& key) const;

  std::string image_;
  Header header_;
  Layout layout_{0};
  std::array<std::vector<uint8_t>, 2> prefix_lengths_;
};

/// Collects one thread's entries.
class IndicatorSet::Builder {
 public:
  void add_range(const AddressRange& range);
  /// `text` has at most kMaxTextBytes. With a leading dot, it stands for the names that end with it. With
  /// `is_normalized`, it has no uppercase letter and no colon.
  void add_text(std::string_view text, bool is_normalized);
  /// Sorts with one thread per builder. Throws std::invalid_argument if more than kMaxEntryCount entries are distinct.
  static std::string create_image(std::span<const Builder> builders);

 private:
  /// The keys are partitioned by so many of their highest bits, so that each partition is sorted within the cache.
  static constexpr unsigned kPartitionBits = 7;
  static constexpr size_t kPartitionCount = 1U << kPartitionBits;

  void add_key(const Key& key) { partitions_[key.high >> (64 - kPartitionBits)].push_back(key); }
  /// `keys` has room for that partition of all builders. Returns the number of distinct ones, which are at its start.
  static size_t sort_partition(std::span<const Builder> builders, size_t partition, std::span<Key> keys);

  Header header_;
  std::array<std::deque<Key>, kPartitionCount> partitions_;
};

}  // namespace eagerpipe
