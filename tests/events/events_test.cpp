#include <random>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "stages/events/expiring_table.h"
#include "stages/events/json_writer.h"
#include "stages/events/portable_math.h"

namespace eagerpipe {
namespace {

using namespace std::string_view_literals;

template <class Value, class Argument>
std::string format_value(void (JsonWriter::*write)(Value), const Argument& value) {
  JsonWriter json;
  (json.*write)(value);
  return std::string(json.get_value());
}

TEST(JsonWriter, SeparatesNestedAndEmptyContainers) {
  JsonWriter json;
  json.begin_object();
  json.write_key("a").begin_array();
  json.end_array();
  json.write_key("b").begin_array();
  json.write_text(",");
  json.write_integer(UINT64_MAX);
  json.end_array();
  json.end_line();
  EXPECT_EQ(json.get_text(), "{\"a\":[],\"b\":[\",\",18446744073709551615]}\n");
}

TEST(JsonWriter, EscapesControlCharactersAndInvalidUtf8) {
  const auto format = [](std::string_view text) { return format_value(&JsonWriter::write_text, text); };
  EXPECT_EQ(format("a\"b\\c\n\x1b[2J\x7f"), R"("a\"b\\c\u000a\u001b[2J\u007f")");
  EXPECT_EQ(format("\0\xff\xc3"sv), R"("\\x00\\xff\\xc3")");
  EXPECT_EQ(format("é€😀\xc2\x9b"), R"("é€😀\u009b")");
  EXPECT_EQ(format("\xed\xa0\x80\xc0\xaf"), R"("\\xed\\xa0\\x80\\xc0\\xaf")") << "a surrogate and an overlong form";
}

TEST(JsonWriter, TreatsEveryByteAlikeAtEveryPositionOfAWord) {
  for (int byte = 0; byte < 256; ++byte) {
    const std::string character(1, static_cast<char>(byte));
    const std::string escaped = nlohmann::json::parse(format_value(&JsonWriter::write_text, character));
    for (size_t position = 0; position < 16; ++position) {
      const std::string text = std::string(16, 'a').replace(position, 1, character);
      ASSERT_EQ(nlohmann::json::parse(format_value(&JsonWriter::write_text, text)),
                std::string(16, 'a').replace(position, 1, escaped));
    }
  }
}

TEST(JsonWriter, FormatsTimestampsAsEve) {
  const auto format = [](int64_t time_ns) { return format_value(&JsonWriter::write_timestamp, time_ns); };
  EXPECT_EQ(format(0), R"("1970-01-01T00:00:00.000000+0000")");
  EXPECT_EQ(format(1'709'251'199'123'456'789), R"("2024-02-29T23:59:59.123456+0000")");
  EXPECT_EQ(format(-1), R"("1969-12-31T23:59:59.999999+0000")");
  EXPECT_EQ(format(INT64_MAX), R"("2262-04-11T23:47:16.854775+0000")");
  EXPECT_EQ(format(INT64_MIN), R"("1677-09-21T00:12:43.145224+0000")");
}

TEST(JsonWriter, ChangesTheDateBetweenTimestamps) {
  JsonWriter json;
  json.write_timestamp(86'399'999'999'999);
  json.write_timestamp(86'400'000'000'000);
  json.write_timestamp(1000);
  EXPECT_EQ(json.get_value(), R"("1970-01-01T23:59:59.999999+0000","1970-01-02T00:00:00.000000+0000",)"
                              R"("1970-01-01T00:00:00.000001+0000")");
}

TEST(JsonWriter, WritesIntegersAsTheStandardLibraryDoes) {
  std::mt19937_64 random(1);
  for (uint64_t index = 0; index < 20'000; ++index) {
    for (const uint64_t value : {index, index * 10'000, index * 100'000'000 - 1, random() >> index % 64}) {
      ASSERT_EQ(format_value(&JsonWriter::write_integer, value), std::to_string(value));
    }
  }
}

TEST(JsonWriter, WritesFloatsThatReadBackExactly) {
  std::mt19937 random(1);
  for (int index = 0; index < 10'000; ++index) {
    const float value = index % 2 == 0 ? std::bit_cast<float>(static_cast<uint32_t>(random()))
                                       : static_cast<float>(static_cast<int32_t>(random()) >> index % 32);
    const nlohmann::json parsed = nlohmann::json::parse(format_value(&JsonWriter::write_float, value));
    ASSERT_TRUE(std::isfinite(value) ? parsed.get<float>() == value : parsed.is_null()) << value;
  }
}

TEST(PortableMath, AgreesWithTheCLibrary) {
  for (int step = -9000; step < 9000; ++step) {
    const double x = step * 0.0111;
    ASSERT_NEAR(compute_exp(x) / std::exp(x), 1, 1e-13) << x;
    ASSERT_NEAR(compute_log(std::exp(x)), x, 1e-13) << x;
  }
}

TEST(ExpiringTable, KeepsEntriesAtOneTimestampInFuture) {
  ExpiringTable<uint32_t> table;
  table.find_or_insert(1, 1000, 600).value = 7;
  for (const uint32_t now_s : {1000, 4600, 1001}) {
    table.enforce_limits(now_s, 100);
  }
  EXPECT_NE(table.find(1, 1001), nullptr);
}

TEST(ExpiringTable, ExpiresEntriesWhenTimeMovesEitherWay) {
  ExpiringTable<uint32_t> table;
  table.find_or_insert(1, 1000, 10).value = 5;
  EXPECT_EQ(*table.find(1, 1009), 5U);
  EXPECT_EQ(table.find(1, 1010), nullptr);
  EXPECT_EQ(table.find(1, 990), nullptr);
  EXPECT_EQ(table.find_or_insert(1, 1010, 10).value, 0U);
  EXPECT_EQ(table.enforce_limits(2000, 100), 0U);
  EXPECT_EQ(table.get_state_bytes(), 0U);
}

TEST(ExpiringTable, EvictsTheOldestEntries) {
  ExpiringTable<uint32_t> table;
  for (uint32_t time_s = 0; time_s <= 100; ++time_s) {
    table.find_or_insert(1000 - time_s, time_s, 1000);
    ASSERT_EQ(table.enforce_limits(time_s, 100), time_s < 100 ? 0U : 26U);
  }
  EXPECT_EQ(table.find(1000 - 25, 100), nullptr);
  EXPECT_NE(table.find(1000 - 26, 100), nullptr);
}

TEST(ExpiringTable, EvictsTheOldestEntriesAcrossTheWraparound) {
  ExpiringTable<uint32_t> table;
  for (uint32_t key = 0; key <= 100; ++key) {
    table.find_or_insert(key, key - 50, 1000);
  }
  ASSERT_EQ(table.enforce_limits(50, 100), 26U);
  EXPECT_EQ(table.find(25, 50), nullptr);
  EXPECT_NE(table.find(26, 50), nullptr);
}

}  // namespace
}  // namespace eagerpipe
