#include "export/copy_format.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

TEST(CopyFormat, EscapesSeparatorsAndReplacesOnlyNul) {
  std::string row;
  append_column(row, "a\tb\\N");
  append_column(row, "");
  append_json_column(row, R"(["\u0000","\\u0000","\u0001\""])", "");
  EXPECT_EQ(row,
            "a\\\tb\\\\N\t\\N\t"
            R"(["\\\\x00","\\\\u0000","\\u0001\\""])"
            "\n");
}

TEST(CopyFormat, TextThatIsNoTimeIsNull) {
  std::string row;
  for (const char* text : {"2024-05-01T13:30:00.000001+0200", "2024-05-01", "pending", "", "2024-02-30T00:00:00Z",
                           "infinite-future", "300000-01-01"}) {
    append_time_column(row, text);
  }
  EXPECT_EQ(row, "2024-05-01 11:30:00.000001+00\t2024-05-01 00:00:00.000000+00\t\\N\t\\N\t\\N\t\\N\t\\N\t");
}

TEST(CopyFormat, JsonWhitespaceIsNoDelimiter) {
  std::string row = "a\t";
  append_json_column(row, "[1,\t2]\r", "");
  EXPECT_EQ(row, "a\t[1, 2] \n");
}

// Release 0.2.0 stored such events of plugins. PostgreSQL refuses the number, and with it the whole COPY.
TEST(CopyFormat, NumberBeyondTheRangeOfJsonbIsNotCopiedAsANumber) {
  const std::string line = R"({"event_type":"custom","custom":{"value":1e-99999}})";
  std::string row;
  append_json_column(row, line, "custom");
  EXPECT_EQ(row, R"("{\\"event_type\\":\\"custom\\",\\"custom\\":{\\"value\\":1e-99999}}")"
                 "\n");
}

TEST(CopyFormat, UnstorableNumberInABuiltInEventIsNotCopiedAsANumber) {
  const auto is_quoted = [](const std::string& value) {
    std::string row;
    append_json_column(row, R"({"event_type":"dns","name":"\\\"[\\","score":)" + value + "}", "dns");
    return row.starts_with('"');
  };
  using std::string;
  for (const string& value : {string("1e-99999"), string("2.5E+99999"), "0." + string(20'000, '1'),
                              string(600, '[') + string(600, ']'), string(R"("\ud800")"), string("\"\xff\"")}) {
    EXPECT_TRUE(is_quoted(value)) << value.substr(0, 20);
  }
  for (const char* value : {"1e-5", "[true,false]", R"("1e-99999")", R"("\ud83d\ude00")", "\"\xc3\xa4\""}) {
    EXPECT_FALSE(is_quoted(value)) << value;
  }
}

}  // namespace
}  // namespace eagerpipe
