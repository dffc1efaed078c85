// Compares the sets with a scan of their elements.
#include <random>

#include <gtest/gtest.h>

#include "stages/classification/address_set.h"
#include "stages/classification/text_set.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

TEST(TextSet, FindsWhatAScanFinds) {
  std::mt19937_64 random(1);
  const auto make_text = [&](size_t min_size) {
    std::string text(min_size + random() % 6, ' ');
    std::ranges::generate(text, [&] { return "aAb."[random() % 4]; });
    return text;
  };
  for (size_t round = 0; round < 300; ++round) {
    std::vector<std::string> elements(round % 20);
    std::ranges::generate(elements, [&] { return make_text(round % 11); });
    const TextSet set(elements);
    for (int index = 0; index < 100; ++index) {
      const std::string text =
          make_text(0).substr(0, random() % 3) +
          (elements.empty() || index % 2 == 0 ? make_text(0) : elements[random() % elements.size()]) +
          make_text(0).substr(0, random() % 3);
      const auto expect_match = [&](TextSet::Match match, bool (*has_part)(std::string_view, std::string_view)) {
        const bool is_expected = std::ranges::any_of(elements, [&](const auto& part) { return has_part(text, part); });
        ASSERT_EQ(match.has_value(), is_expected) << text << " in " << ::testing::PrintToString(elements);
        EXPECT_TRUE(!match || (has_part(text, *match) && set.find_whole(*match)));
      };
      expect_match(set.find_whole(text), equals_ignoring_case);
      expect_match(set.find_prefix(text), starts_with_ignoring_case);
      expect_match(set.find_suffix(text), ends_with_ignoring_case);
      expect_match(set.find_substring(text), contains_ignoring_case);
    }
  }
}

TEST(AddressSet, IncludesExactlyTheAddressesWithAnElementsPrefix) {
  for (const std::string text : {"203.0.113.77", "2001:db8:1234:5678:9abc:def0:1357:9bdf"}) {
    const AddressRange address = AddressRange::parse(text).value();
    for (int bit_count = 0; bit_count <= address.prefix_bits; ++bit_count) {
      AddressSet set;
      set.insert(AddressRange::parse(text + "/" + std::to_string(bit_count)).value());
      set.insert(AddressRange::parse(address.is_ipv6 ? "0.0.0.0/0" : "::/0").value());
      for (int bit_index = 0; bit_index < address.prefix_bits; ++bit_index) {
        AddressRange other = address;
        other.words[bit_index / 64] ^= uint64_t{1} << (63 - bit_index % 64);
        EXPECT_EQ(set.includes(other), bit_index >= bit_count) << text << "/" << bit_count << ", bit " << bit_index;
        EXPECT_EQ(set.includes(address.widen_to(bit_index)), bit_index >= bit_count);
      }
    }
  }
}

}  // namespace
}  // namespace eagerpipe
