#include "stages/classification/indicator_set.h"

#include <random>

#include <arpa/inet.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "stages/classification/indicator_list.h"

namespace eagerpipe {
namespace {

using ::testing::HasSubstr;

bool contains_address(const IndicatorSet& set, std::string_view text) {
  return set.contains_address(AddressRange::parse(text).value());
}

std::string get_list_error(std::string_view text) {
  try {
    compile_indicator_list(text);
    return {};
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
}

TEST(IndicatorSetTest, AgreesWithAddressSet) {
  std::mt19937 random(1);
  const auto draw_address = [&] {
    return random() % 2 == 0 ? fmt::format("10.{}.{}.{}", random() % 8, random() % 256, random() % 256)
                             : fmt::format("a{:02x}:{:x}::", random() % 8, random() % 65536);
  };
  AddressSet expected;
  std::string list;
  for (int count = 0; count < 20'000; ++count) {
    const std::string range = fmt::format("{}/{}", draw_address(), 26 + random() % 7);
    expected.insert(AddressRange::parse(range).value());
    list += range + '\n';
  }
  const IndicatorSet set(compile_indicator_list(list));
  EXPECT_EQ(set.get_entry_count(), expected.get_ranges().size());
  size_t match_count = 0;
  for (int count = 0; count < 20'000; ++count) {
    const AddressRange address = AddressRange::parse(draw_address()).value();
    ASSERT_EQ(set.contains_address(address), expected.includes(address));
    match_count += expected.includes(address) ? 1 : 0;
  }
  EXPECT_THAT(match_count, ::testing::AllOf(::testing::Gt(2'000), ::testing::Lt(18'000)));
}

TEST(IndicatorSetTest, KeepsTheAddressFamiliesApart) {
  const IndicatorSet set(compile_indicator_list("0.0.0.0/0\n2001:db8::1"));
  EXPECT_TRUE(contains_address(set, "192.0.2.1"));
  EXPECT_TRUE(contains_address(set, "2001:DB8:0::1"));
  EXPECT_FALSE(contains_address(set, "2001:db8::2"));
}

TEST(IndicatorSetTest, MatchesWholeLabels) {
  const IndicatorSet set(compile_indicator_list("Bad.Example.\n*.wild.example\n.dotted.example"));
  const std::string long_name = std::string(300, 'x') + ".wild.example";
  for (const std::string_view name :
       {"bad.example", "BAD.example.", "a.b.wild.example", "a.dotted.example", long_name.c_str()}) {
    EXPECT_TRUE(set.contains_text(name, false)) << name;
  }
  for (const std::string_view name : {"www.bad.example", "wild.example", "awild.example", "example", "", "."}) {
    EXPECT_FALSE(set.contains_text(name, false)) << name;
  }
  EXPECT_TRUE(set.contains_text("a.www.bad.example", true));
  EXPECT_FALSE(set.contains_text("notbad.example", true));
}

TEST(IndicatorSetTest, MatchesHashesAsTheResultsSpellThem) {
  const std::string ja4 = "t13d1516h2_8daaf6152771_e5627efa2ab1";
  const IndicatorSet set(compile_indicator_list(fmt::format("{0:A<32}\n{0:b<40}\n{0:c<64}\n{1}", "", ja4)));
  std::string fingerprint = "bb";
  while (fingerprint.size() < 59) {
    fingerprint += ":bb";
  }
  for (const std::string& hash : {std::string(32, 'a'), fingerprint, std::string(64, 'c'), ja4}) {
    EXPECT_TRUE(set.contains_text(hash, false)) << hash;
  }
  EXPECT_FALSE(set.contains_text(std::string(32, 'c'), false));
  EXPECT_TRUE(IndicatorSet(compile_indicator_list(fingerprint)).contains_text(std::string(40, 'b'), false));
}

TEST(IndicatorSetTest, EveryFormOfAListGivesTheSameImage) {
  const std::string expected = compile_indicator_list("192.0.2.0/24\nbad.example\n");
  for (const std::string_view text : {
           "bad.example\n192.0.2.7/24\nBAD.EXAMPLE.",
           "\xEF\xBB\xBF 192.0.2.0/24 \r\n\r\nbad.example\r\n",
           "192.0.2.0/24\rbad.example\r",
           "# Feed\n; Updated\n192.0.2.0/24 ; SBL1\nbad.example # note\n",
           "Indicator value,first seen\n\"192.0.2.0/24\",\"May 1, 2024\"\n,\nbad.example,2024-05-01\n",
           "ipv4\tscore\n192.0.2.0/24\t0.5\nbad.example\t1\n",
       }) {
    EXPECT_EQ(compile_indicator_list(text), expected) << text;
  }
  EXPECT_EQ(IndicatorSet(compile_indicator_list("")).get_entry_count(), 0);
}

TEST(IndicatorSetTest, NamesTheLineThatIsNoIndicator) {
  for (const std::string_view line :
       {"192.0.2.256", "192.0.2.1/33", "192.0.2.1:443", "192.0.2.1-192.0.2.9", "bad[.]example", "http://bad.example/",
        "0.0.0.0 bad.example", "127.0.0.1\tbad.example", "a.example b.example", "01.05.2024;bad.example",
        "7,bad.example", ",bad.example", "bad..example", "b\xC3\xA4t.example", "deadbeef", "*.192.0.2.1"}) {
    EXPECT_THAT(get_list_error(fmt::format("ok.example\r\n\r\n{}\r\n", line)), HasSubstr("line 3:")) << line;
  }
  EXPECT_THAT(get_list_error("192.0.2.256"), HasSubstr("line 1:"));
  EXPECT_THAT(get_list_error({"a\0.\0b\0", 6}), HasSubstr("UTF-16"));
}

TEST(IndicatorSetTest, LongListHasEachEntryOnceAndNumbersItsInvalidLines) {
  constexpr size_t kNameCount = 50'000;
  std::string list = "indicator\r\n";
  std::string reversed_list;
  std::vector<std::string> expected_prefixes;
  for (size_t index = 0; index < 2 * kNameCount; ++index) {
    list += fmt::format("Host-{}.example\r\n", index % kNameCount);
    reversed_list += index < kNameCount ? fmt::format("host-{}.example\r", kNameCount - 1 - index) : "";
    // Such a line is a header only at the start of the file, and not at that of a block.
    list += "word\r\n";
    expected_prefixes.push_back(fmt::format("line {}:", 2 * index + 3));
  }
  std::vector<std::string> prefixes;
  const IndicatorSet set(compile_indicator_list(list, [&](const std::string& description) {
    prefixes.push_back(description.substr(0, description.find(' ', 5)));
  }));
  EXPECT_EQ(prefixes, expected_prefixes);
  EXPECT_EQ(set.get_entry_count(), kNameCount);
  EXPECT_TRUE(set.get_image() == compile_indicator_list(reversed_list));
  for (size_t index = 0; index < 2 * kNameCount; ++index) {
    ASSERT_EQ(set.contains_text(fmt::format("host-{}.example", index), false), index < kNameCount) << index;
  }
}

TEST(IndicatorSetTest, ParsesIpv4AddressesAsInetPtonDoes) {
  const std::array<std::string_view, 16> numbers{"",    "0",   "1",   "9",   "00",   "01", "10",   "99",
                                                 "100", "255", "256", "999", "1000", "1a", "\xB1", "2.3"};
  for (size_t index = 0; index < 1U << 16; ++index) {
    const std::string text = fmt::format("{}.{}.{}.{}", numbers[index & 15], numbers[index >> 4 & 15],
                                         numbers[index >> 8 & 15], numbers[index >> 12]);
    std::array<uint8_t, 4> address{};
    const bool is_valid = inet_pton(AF_INET, text.c_str(), address.data()) == 1;
    ASSERT_TRUE(AddressRange::parse(text) ==
                (is_valid ? std::optional(AddressRange::from_address(address)) : std::nullopt))
        << text;
  }
  for (const std::string_view text : {"100.100.1", "100.100.100.", "1.2.3:4", "1.2.3.4 ", "1.2.3.4/", "1.2.3.4/33"}) {
    EXPECT_FALSE(AddressRange::parse(text).has_value()) << text;
  }
}

TEST(IndicatorSetTest, RefusesADamagedImage) {
  const std::string image = compile_indicator_list("192.0.2.0/24\nbad.example");
  for (size_t index = 0; index < image.size(); ++index) {
    std::string changed = image;
    changed[index] ^= 1;
    EXPECT_THROW(IndicatorSet{changed}, std::invalid_argument);
    EXPECT_THROW(IndicatorSet{image.substr(0, index)}, std::invalid_argument);
  }
}

}  // namespace
}  // namespace eagerpipe
