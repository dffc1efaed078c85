#include "stages/classification/indicator_set.h"

#include <bit>
#include <cstring>
#include <numeric>
#include <stdexcept>

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "stages/classification/parallel_tasks.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr size_t kEntriesPerBucket = 4;
constexpr uint64_t kAddressSeed = 1;
/// A certificate's SHA-1 has colons in the results, and usually none in a feed.
constexpr size_t kFingerprintBytes = 59;

using TextBuffer = std::array<char, IndicatorSet::kMaxTextBytes>;

/// `text` fits `buffer`.
std::string_view normalize_text(std::string_view text, TextBuffer& buffer) {
  char* end = std::ranges::transform(text, buffer.data(), to_lowercase).out;
  if (text.size() == kFingerprintBytes && text[2] == ':') {
    end = std::remove(buffer.data(), end, ':');
  }
  return {buffer.data(), end};
}

template <class T>
T read_element(const std::string& image, size_t offset, size_t index) {
  T element;
  std::memcpy(&element, image.data() + offset + index * sizeof element, sizeof element);
  return element;
}

/// The allocator aligns an image, and the layout each of its arrays.
template <class T>
std::span<T> view_elements(std::string& image, size_t offset, size_t count) {
  return {reinterpret_cast<T*>(image.data() + offset), count};
}

}  // namespace

IndicatorSet::Layout::Layout(size_t entry_count)
    : bucket_count(entry_count / kEntriesPerBucket + 1),
      filter_offset(sizeof(Header) + entry_count * sizeof(Key)),
      index_offset(filter_offset + bucket_count * sizeof(uint64_t)),
      size(index_offset + (bucket_count + 1) * sizeof(uint32_t)) {
  static_assert(std::has_unique_object_representations_v<Header> && sizeof(Header) % alignof(Key) == 0);
}

IndicatorSet::IndicatorSet(std::string image) : image_(std::move(image)) {
  if (image_.size() >= sizeof header_) {
    header_ = read_element<Header>(image_, 0, 0);
    layout_ = Layout(header_.entry_count);
  }
  bool is_valid = is_image(image_) && image_.size() == layout_.size && header_.checksum == compute_checksum(image_);
  for (size_t bucket = 0; is_valid && bucket <= layout_.bucket_count; ++bucket) {
    is_valid = read_element<uint32_t>(image_, layout_.index_offset, bucket) <= header_.entry_count;
  }
  if (!is_valid) {
    throw std::invalid_argument("the compiled set is truncated or damaged");
  }
  for (size_t family = 0; family < prefix_lengths_.size(); ++family) {
    for (size_t length = 0; length <= (family == 0 ? 32 : 128); ++length) {
      if (header_.has_prefix_length[family][length] != 0) {
        prefix_lengths_[family].push_back(length);
      }
    }
  }
}

bool IndicatorSet::contains_address(const AddressRange& address) const {
  return std::ranges::any_of(prefix_lengths_[address.is_ipv6 ? 1 : 0],
                             [&](uint8_t length) { return contains_key(compute_key(address.widen_to(length))); });
}

bool IndicatorSet::contains_text(std::string_view text, bool includes_parents) const {
  text = remove_trailing_dot(text);
  TextBuffer buffer;
  const std::string_view end = normalize_text(text.substr(text.size() - std::min(text.size(), buffer.size())), buffer);
  if (text.size() <= buffer.size() && contains_key(compute_key(end))) {
    return true;
  }
  const bool has_wildcards = header_.has_wildcards != 0;
  for (size_t dot = 0; (has_wildcards || includes_parents) && (dot = end.find('.', dot)) != end.npos; ++dot) {
    if ((has_wildcards && contains_key(compute_key(end.substr(dot)))) ||
        (includes_parents && contains_key(compute_key(end.substr(dot + 1))))) {
      return true;
    }
  }
  return false;
}

IndicatorSet::Key IndicatorSet::compute_key(const AddressRange& range) {
  const std::array<uint64_t, 3> words{range.words[0], range.words[1], range.prefix_bits + (range.is_ipv6 ? 256U : 0U)};
  const XXH128_hash_t hash = XXH3_128bits_withSeed(words.data(), sizeof words, kAddressSeed);
  return {hash.high64, hash.low64};
}

IndicatorSet::Key IndicatorSet::compute_key(std::string_view normalized_text) {
  const XXH128_hash_t hash = XXH3_128bits(normalized_text.data(), normalized_text.size());
  return {hash.high64, hash.low64};
}

uint64_t IndicatorSet::compute_filter_bits(const Key& key) {
  const auto get_bit = [&](int shift) { return uint64_t{1} << (key.low >> shift & 63); };
  return get_bit(0) | get_bit(6) | get_bit(12) | get_bit(18);
}

uint64_t IndicatorSet::compute_checksum(std::string_view image) {
  image.remove_prefix(offsetof(Header, entry_count));
  return XXH3_64bits(image.data(), image.size());
}

bool IndicatorSet::contains_key(const Key& key) const {
  const size_t bucket = layout_.get_bucket(key);
  if ((compute_filter_bits(key) & ~read_element<uint64_t>(image_, layout_.filter_offset, bucket)) != 0) {
    return false;
  }
  const auto end = read_element<uint32_t>(image_, layout_.index_offset, bucket + 1);
  for (auto index = read_element<uint32_t>(image_, layout_.index_offset, bucket); index < end; ++index) {
    if (read_element<Key>(image_, sizeof(Header), index) == key) {
      return true;
    }
  }
  return false;
}

[[gnu::flatten]] void IndicatorSet::Builder::add_range(const AddressRange& range) {
  header_.has_prefix_length[range.is_ipv6 ? 1 : 0][range.prefix_bits] = 1;
  add_key(compute_key(range));
}

[[gnu::flatten]] void IndicatorSet::Builder::add_text(std::string_view text, bool is_normalized) {
  header_.has_wildcards |= text.starts_with('.') ? 1 : 0;
  TextBuffer buffer;
  text = remove_trailing_dot(text);
  add_key(compute_key(is_normalized ? text : normalize_text(text, buffer)));
}

size_t IndicatorSet::Builder::sort_partition(std::span<const Builder> builders, size_t partition, std::span<Key> keys) {
  // The keys are uniform, so a counting sort with about two slots per key leaves few of them out of order.
  const unsigned slot_bits = std::bit_width(keys.size() | 1U) + 1;
  const auto get_slot = [&](const Key& key) { return key.high << kPartitionBits >> (64 - slot_bits); };
  const auto visit_keys = [&](auto visitor) {
    for (const Builder& builder : builders) {
      std::ranges::for_each(builder.partitions_[partition], visitor);
    }
  };
  std::vector<uint32_t> slot_starts(size_t{1} << slot_bits);
  visit_keys([&](const Key& key) { ++slot_starts[get_slot(key)]; });
  std::exclusive_scan(slot_starts.begin(), slot_starts.end(), slot_starts.begin(), 0U);
  visit_keys([&](const Key& key) { keys[slot_starts[get_slot(key)]++] = key; });
  auto end = keys.begin();
  for (const Key key : keys) {
    auto position = end;
    while (position != keys.begin() && key < position[-1]) {
      --position;
    }
    if (position == keys.begin() || position[-1] != key) {
      for (auto moved = end++; moved != position; --moved) {
        *moved = moved[-1];
      }
      *position = key;
    }
  }
  return end - keys.begin();
}

std::string IndicatorSet::Builder::create_image(std::span<const Builder> builders) {
  Header header;
  std::array<size_t, kPartitionCount + 1> starts{};
  for (const Builder& builder : builders) {
    header.has_wildcards |= builder.header_.has_wildcards;
    for (size_t family = 0; family < header.has_prefix_length.size(); ++family) {
      auto& flags = header.has_prefix_length[family];
      std::ranges::transform(flags, builder.header_.has_prefix_length[family], flags.begin(), std::bit_or());
    }
    for (size_t partition = 0; partition < kPartitionCount; ++partition) {
      starts[partition + 1] += builder.partitions_[partition].size();
    }
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::string image(Layout(starts.back()).size, '\0');
  const std::span keys = view_elements<Key>(image, sizeof header, starts.back());
  std::array<size_t, kPartitionCount> distinct_counts{};
  run_parallel_tasks(kPartitionCount, builders.size(), [&](size_t partition, size_t /*thread_index*/) {
    distinct_counts[partition] =
        sort_partition(builders, partition, keys.first(starts[partition + 1]).subspan(starts[partition]));
  });
  size_t entry_count = 0;
  for (size_t partition = 0; partition < kPartitionCount; entry_count += distinct_counts[partition++]) {
    std::memmove(keys.data() + entry_count, keys.data() + starts[partition], distinct_counts[partition] * sizeof(Key));
  }
  if (entry_count > kMaxEntryCount) {
    throw std::invalid_argument(fmt::format("the set has {} entries; the limit is {}", entry_count, kMaxEntryCount));
  }
  const Layout layout(entry_count);
  image.resize(layout.filter_offset);
  image.resize(layout.size);
  const std::span filters = view_elements<uint64_t>(image, layout.filter_offset, layout.bucket_count);
  const std::span indexes = view_elements<uint32_t>(image, layout.index_offset, layout.bucket_count + 1);
  for (const Key& key : view_elements<Key>(image, sizeof header, entry_count)) {
    const size_t bucket = layout.get_bucket(key);
    filters[bucket] |= compute_filter_bits(key);
    ++indexes[bucket + 1];
  }
  std::partial_sum(indexes.begin(), indexes.end(), indexes.begin());
  std::ranges::copy(kMagic, header.magic.begin());
  header.entry_count = entry_count;
  std::memcpy(image.data(), &header, sizeof header);
  const uint64_t checksum = compute_checksum(image);
  std::memcpy(image.data() + offsetof(Header, checksum), &checksum, sizeof checksum);
  return image;
}

}  // namespace eagerpipe
