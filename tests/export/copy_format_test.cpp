#include "export/copy_format.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

TEST(CopyFormat, EscapesSeparatorsAndReplacesOnlyNul) {
  std::string row;
  append_column(row, "a\tb\\N");
  append_column(row, "");
  append_json_column(row, R"(["\u0000","\\u0000","\u0001\""])");
  EXPECT_EQ(row,
            "a\\\tb\\\\N\t\\N\t"
            R"(["\\\\x00","\\\\u0000","\\u0001\\""])"
            "\n");
}

TEST(CopyFormat, JsonWhitespaceIsNoDelimiter) {
  std::string row = "a\t";
  append_json_column(row, "[1,\t2]\r");
  EXPECT_EQ(row, "a\t[1, 2] \n");
}

// Release 0.2.0 stored such events of plugins. PostgreSQL refuses the number, and with it the whole COPY.
TEST(CopyFormat, NumberBeyondTheRangeOfJsonbIsNotCopiedAsANumber) {
  const std::string line = R"({"event_type":"custom","custom":{"value":1e-99999}})";
  std::string row;
  append_json_column(row, line);
  EXPECT_EQ(row, R"("{\\"event_type\\":\\"custom\\",\\"custom\\":{\\"value\\":1e-99999}}")"
                 "\n");
}

TEST(CopyFormatKnownIssue, UnstorableNumberInABuiltInEventIsNotCopiedAsANumber) {
  const std::string line = R"({"event_type":"dns","score":1e-99999})";
  std::string row;
  append_json_column(row, line);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(row, line + '\n'), "1e-99999");
}

}  // namespace
}  // namespace eagerpipe
