#include "stages/classification/address_set.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include <arpa/inet.h>
#include <endian.h>

#include "stages/events/text.h"
#include "stages/packet_parsing/byte_order.h"

namespace eagerpipe {
namespace {

/// Accepts what inet_pton does, which took a third of the time for a list of indicators. No branch depends on the
/// lengths of the numbers.
std::optional<uint32_t> parse_ipv4_address(std::string_view text) {
  if (text.size() < 7 || text.size() > 15) {
    return std::nullopt;
  }
  uint32_t address = 0;
  size_t position = 0;
  bool is_valid = true;
  for (int index = 0; index < 4; ++index) {
    // These are the next four characters, and zeros after the end.
    const size_t load_position = std::min(position, text.size() - 4);
    const uint64_t characters =
        uint64_t{le32toh(load_native<uint32_t>(reinterpret_cast<const uint8_t*>(text.data()) + load_position))} >>
        8 * std::min<size_t>(position - load_position, 4);
    const uint64_t values = characters ^ 0x30303030;
    const uint64_t other_bits = (((values & 0x7f7f7f7f) + 0x76767676) | values) & 0x80808080;
    const unsigned digit_count = std::countr_zero(other_bits | 0x80000000) / 8;
    const uint64_t digits = values << 8 * (3 - digit_count);
    const uint32_t value = (digits & 0xff) * 100 + (digits >> 8 & 0xff) * 10 + (digits >> 16 & 0xff);
    const bool has_leading_zero = (digit_count > 1) & ((values & 0xff) == 0);
    is_valid &= (digit_count > 0) & (value <= UINT8_MAX) & !has_leading_zero &
                (index == 3 || (characters >> 8 * digit_count & 0xff) == '.');
    address = address << 8 | value;
    position += digit_count + 1;
  }
  return is_valid && position == text.size() + 1 ? std::optional(address) : std::nullopt;
}

std::optional<AddressRange> parse_ipv6_address(std::string_view text) {
  std::array<char, INET6_ADDRSTRLEN> terminated_text{};
  std::array<uint8_t, 16> address{};
  if (text.copy(terminated_text.data(), terminated_text.size() - 1) < text.size() ||
      inet_pton(AF_INET6, terminated_text.data(), address.data()) != 1) {
    return std::nullopt;
  }
  return AddressRange::from_address(address);
}

}  // namespace

AddressRange AddressRange::from_address(ByteView address) {
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), address.data(), address.size());
  return {{be64toh(words[0]), be64toh(words[1])}, static_cast<uint8_t>(8 * address.size()), address.size() == 16};
}

std::optional<AddressRange> AddressRange::parse(std::string_view text) {
  const std::string_view host = text.substr(0, text.find('/'));
  const std::optional<uint32_t> ipv4_address = parse_ipv4_address(host);
  const size_t max_bit_count = ipv4_address ? 32 : 128;
  const size_t bit_count = host.size() == text.size()
                               ? max_bit_count
                               : parse_integer<size_t>(text.substr(host.size() + 1)).value_or(SIZE_MAX);
  if (bit_count > max_bit_count) {
    return std::nullopt;
  }
  if (ipv4_address) {
    const uint64_t word = (uint64_t{*ipv4_address} << 32) & ~(UINT64_MAX >> bit_count);
    return AddressRange{{word, 0}, static_cast<uint8_t>(bit_count)};
  }
  const std::optional<AddressRange> address = parse_ipv6_address(host);
  return address ? std::optional(address->widen_to(bit_count)) : std::nullopt;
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
