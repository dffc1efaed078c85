#include "export/copy_format.h"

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

}  // namespace
}  // namespace eagerpipe
