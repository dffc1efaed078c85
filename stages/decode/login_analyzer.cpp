#include "stages/decode/login_analyzer.h"

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

std::string_view take_word(std::string_view& line) {
  const std::string_view word = line.substr(0, line.find(' '));
  line.remove_prefix(std::min(word.size() + 1, line.size()));
  return word;
}

bool is_one_of(std::string_view word, std::initializer_list<std::string_view> candidates) {
  return std::ranges::any_of(candidates,
                             [&](std::string_view candidate) { return equals_ignoring_case(word, candidate); });
}

}  // namespace

bool LoginAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  for (std::string_view input = to_text(payload); direction == kToServer && !input.empty();) {
    if (const auto line = lines_.take_line(input, context.scratch.line); line && !process_command(*line, context)) {
      return false;
    }
  }
  return true;
}

bool LoginAnalyzer::process_command(std::string_view line, AnalyzerContext& context) {
  const AppProtocol protocol = context.flow.app_protocol;
  if (protocol == AppProtocol::kImap) {
    take_word(line);  // Tag.
  }
  const std::string_view command = take_word(line);
  const std::string_view argument = take_word(line);
  const bool is_sasl = is_one_of(command, {"AUTH", "AUTHENTICATE"});
  if (is_one_of(command, {"USER"})) {
    is_anonymous_ = protocol == AppProtocol::kFtp && is_one_of(argument, {"anonymous", "ftp"});
  } else if (is_one_of(command, {"PASS", "LOGIN"}) && !argument.empty() && !is_anonymous_) {
    context.emit_login("password", context.time_ns);
    return false;
  } else if (is_sasl && is_one_of(argument, {"PLAIN"})) {
    context.emit_login("sasl_plain", context.time_ns);
    return false;
  } else if (is_sasl && is_one_of(argument, {"LOGIN"})) {
    context.emit_login("sasl_login", context.time_ns);
    return false;
  }
  // A message follows these commands, and its lines are no commands.
  return !is_one_of(command, {"DATA", "BDAT", "APPEND"});
}

}  // namespace eagerpipe
