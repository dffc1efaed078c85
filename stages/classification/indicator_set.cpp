#include "stages/classification/indicator_set.h"

#include <cstring>
#include <numeric>
#include <stdexcept>

#include <boost/sort/spreadsort/integer_sort.hpp>
#include <fmt/format.h>
#include <xxhash.h>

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

template <class T>
void append_elements(std::string& image, std::span<const T> elements) {
  image.append(reinterpret_cast<const char*>(elements.data()), elements.size_bytes());
}

}  // namespace

IndicatorSet::Layout::Layout(size_t entry_count)
    : bucket_count(entry_count / kEntriesPerBucket + 1),
      filter_offset(sizeof(Header) + entry_count * sizeof(Key)),
      index_offset(filter_offset + bucket_count * sizeof(uint64_t)),
      size(index_offset + (bucket_count + 1) * sizeof(uint32_t)) {
  static_assert(std::has_unique_object_representations_v<Header>);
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

void IndicatorSet::Builder::add_range(const AddressRange& range) {
  header_.has_prefix_length[range.is_ipv6 ? 1 : 0][range.prefix_bits] = 1;
  keys_.push_back(compute_key(range));
}

void IndicatorSet::Builder::add_text(std::string_view text) {
  header_.has_wildcards |= text.starts_with('.') ? 1 : 0;
  TextBuffer buffer;
  keys_.push_back(compute_key(normalize_text(remove_trailing_dot(text), buffer)));
}

std::string IndicatorSet::Builder::create_image() && {
  boost::sort::spreadsort::integer_sort(keys_.begin(), keys_.end(),
                                        [](const Key& key, unsigned shift) { return key.high >> shift; });
  keys_.erase(std::unique(keys_.begin(), keys_.end()), keys_.end());
  if (keys_.size() > kMaxEntryCount) {
    throw std::invalid_argument(fmt::format("the set has {} entries; the limit is {}", keys_.size(), kMaxEntryCount));
  }
  const Layout layout(keys_.size());
  std::vector<uint64_t> filters(layout.bucket_count);
  std::vector<uint32_t> indexes(layout.bucket_count + 1);
  for (const Key& key : keys_) {
    const size_t bucket = layout.get_bucket(key);
    filters[bucket] |= compute_filter_bits(key);
    ++indexes[bucket + 1];
  }
  std::partial_sum(indexes.begin(), indexes.end(), indexes.begin());
  std::ranges::copy(kMagic, header_.magic.begin());
  header_.entry_count = keys_.size();
  std::string image;
  image.reserve(layout.size);
  append_elements<Header>(image, {&header_, 1});
  append_elements<Key>(image, keys_);
  append_elements<uint64_t>(image, filters);
  append_elements<uint32_t>(image, indexes);
  const uint64_t checksum = compute_checksum(image);
  std::memcpy(image.data() + offsetof(Header, checksum), &checksum, sizeof checksum);
  return image;
}

}  // namespace eagerpipe
