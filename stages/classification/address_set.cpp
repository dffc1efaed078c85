#include "stages/classification/address_set.h"

#include <algorithm>
#include <cstring>

#include <arpa/inet.h>
#include <endian.h>

#include "stages/events/text.h"

namespace eagerpipe {

AddressRange AddressRange::from_address(ByteView address) {
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), address.data(), address.size());
  return {{be64toh(words[0]), be64toh(words[1])}, static_cast<uint8_t>(8 * address.size()), address.size() == 16};
}

std::optional<AddressRange> AddressRange::parse(std::string_view text) {
  const std::string_view host = text.substr(0, text.find('/'));
  const bool is_ipv6 = host.find(':') != std::string_view::npos;
  const size_t size = is_ipv6 ? 16 : 4;
  const std::optional<size_t> bit_count =
      host.size() == text.size() ? 8 * size : parse_integer<size_t>(text.substr(host.size() + 1));
  std::array<char, INET6_ADDRSTRLEN> terminated_host{};
  std::array<uint8_t, 16> address{};
  if (!bit_count || *bit_count > 8 * size ||
      host.copy(terminated_host.data(), terminated_host.size() - 1) < host.size() ||
      inet_pton(is_ipv6 ? AF_INET6 : AF_INET, terminated_host.data(), address.data()) != 1) {
    return std::nullopt;
  }
  return from_address(ByteView(address).first(size)).widen_to(*bit_count);
}

AddressRange AddressRange::widen_to(uint8_t bit_count) const {
  const auto make_mask = [](int count) { return count <= 0 ? 0 : UINT64_MAX << (64 - std::min(count, 64)); };
  return {{words[0] & make_mask(bit_count), words[1] & make_mask(bit_count - 64)}, bit_count, is_ipv6};
}

void AddressSet::insert(const AddressRange& range) {
  ranges_.insert(range);
  std::vector<uint8_t>& lengths = prefix_lengths_[range.is_ipv6 ? 1 : 0];
  if (!std::ranges::binary_search(lengths, range.prefix_bits)) {
    lengths.insert(std::ranges::lower_bound(lengths, range.prefix_bits), range.prefix_bits);
  }
}

bool AddressSet::includes(const AddressRange& range) const {
  return std::ranges::any_of(prefix_lengths_[range.is_ipv6 ? 1 : 0], [&](uint8_t bit_count) {
    return bit_count <= range.prefix_bits && ranges_.contains(range.widen_to(bit_count));
  });
}

}  // namespace eagerpipe
