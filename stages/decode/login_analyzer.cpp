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

AppProtocol detect_login_protocol(std::string_view text) {
  using enum AppProtocol;
  if (text.find('\n') == std::string_view::npos) {
    return kUnknown;
  }
  std::string_view rest = text.substr(0, text.find_first_of("\r\n"));
  const std::string_view first = take_word(rest);
  const std::string_view second = take_word(rest);
  if ((is_one_of(first, {"EHLO", "HELO"}) && !second.empty() && rest.empty()) ||
      (is_one_of(first, {"AUTH"}) && is_one_of(second, {"PLAIN", "LOGIN"}))) {
    return kSmtp;
  }
  // IRC's USER has four arguments.
  if ((is_one_of(first, {"USER"}) && !second.empty() && rest.empty()) ||
      (is_one_of(first, {"FEAT", "SYST"}) && second.empty()) ||
      (is_one_of(first, {"OPTS"}) && is_one_of(second, {"UTF8"}))) {
    return kFtp;
  }
  if (is_one_of(first, {"CAPA"}) && second.empty()) {
    return kPop3;
  }
  const bool has_tag = !first.empty() && first.find_first_of(":*+\"(){%") == std::string_view::npos;
  const bool has_two_arguments = std::ranges::count(rest, ' ') == 1 || rest.ends_with('"') || rest.ends_with('}');
  const bool is_imap_command = (is_one_of(second, {"CAPABILITY"}) && rest.empty()) ||
                               (is_one_of(second, {"LOGIN"}) && has_two_arguments) ||
                               (is_one_of(second, {"AUTHENTICATE"}) && is_one_of(take_word(rest), {"PLAIN", "LOGIN"}));
  return has_tag && is_imap_command ? kImap : kUnknown;
}

AppProtocol detect_unconfirmed_login_protocol(std::string_view text) {
  const AppProtocol protocol = detect_login_protocol(text);
  std::string_view line = text.substr(0, text.find('\n'));
  if (protocol == AppProtocol::kUnknown || !line.ends_with('\r')) {
    return AppProtocol::kUnknown;
  }
  const std::string_view tag = take_word(line);
  const bool is_word = tag.size() > 2 && tag.find_first_of("0123456789") == std::string_view::npos;
  const bool is_log_field = tag.find_first_of("-/[<=") != std::string_view::npos || std::ranges::count(tag, '.') > 1;
  return protocol == AppProtocol::kImap && (is_word || is_log_field) ? AppProtocol::kUnknown : protocol;
}

bool is_setup_command(std::string_view line) {
  return is_one_of(take_word(line), {"AUTH", "CLNT", "HELP", "HOST", "LANG", "NOOP", "OPTS", "STLS"}) ||
         is_one_of(take_word(line), {"AUTHENTICATE", "ID", "NOOP", "STARTTLS"});
}

AppProtocol detect_greeting_protocol(std::string_view line) {
  using enum AppProtocol;
  const std::string_view first = take_word(line);
  if (first == "220" || first.starts_with("220-")) {
    return kFtp;
  }
  return first == "+OK" ? kPop3 : first == "*" && is_one_of(take_word(line), {"OK"}) ? kImap : kUnknown;
}

bool LoginAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  for (std::string_view input = to_text(payload); !input.empty();) {
    if (direction == kToClient) {
      process_reply(reply_lines_.take_line(input, context.scratch.line).value_or(""));
    } else if (message_bytes_ > 0) {
      const size_t size = std::min<uint64_t>(message_bytes_, input.size());
      input.remove_prefix(size);
      skip(direction, size, context);
    } else if (const auto line = lines_.take_line(input, context.scratch.line);
               line && !skip_message_line(*line) && !process_command(*line, context)) {
      return false;
    }
  }
  return true;
}

bool LoginAnalyzer::skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  if (direction == kToClient) {
    reply_lines_.clear();
    return true;
  }
  if (gap_bytes <= message_bytes_) {
    message_bytes_ -= gap_bytes;
    phase_ = Phase::kCommands;
    return true;
  }
  // A message may have begun in the gap. Only an IMAP literal has no end that can be recognized.
  const AppProtocol protocol = get_protocol(context.flow);
  lines_.clear();
  message_bytes_ = 0;
  phase_ = protocol == AppProtocol::kSmtp ? Phase::kMessage : phase_;
  return protocol != AppProtocol::kImap;
}

void LoginAnalyzer::process_reply(std::string_view line) {
  const std::string_view first = take_word(line);
  is_data_accepted_ |= first == "354" && phase_ != Phase::kMessage;
  if (phase_ == Phase::kPossibleLiteral && !is_one_of(first, {"*", "+"}) && is_one_of(take_word(line), {"NO", "BAD"})) {
    message_bytes_ = 0;
    phase_ = Phase::kCommands;
  }
}

bool LoginAnalyzer::skip_message_line(std::string_view line) {
  if (phase_ == Phase::kPossibleMessage) {
    // The capture may lack the reply. A message starts with a header field, which is no command.
    const std::string_view word = line.substr(0, line.find(' '));
    const bool is_command =
        (is_one_of(word, {"AUTH"}) && std::ranges::count(line, ' ') <= 2) ||
        is_one_of(word, {"DATA", "EHLO", "HELO", "MAIL", "NOOP", "QUIT", "RCPT", "RSET", "STARTTLS"});
    phase_ = std::exchange(is_data_accepted_, false) || !is_command ? Phase::kMessage : Phase::kCommands;
  }
  const bool is_in_message = phase_ == Phase::kMessage;
  phase_ = is_in_message && line == "." ? Phase::kCommands : phase_;
  return is_in_message;
}

void LoginAnalyzer::read_literal_size(std::string_view line) {
  if (const size_t start = line.rfind('{'); start != std::string_view::npos && line.ends_with('}')) {
    line.remove_prefix(start + 1);
    message_bytes_ = parse_integer<uint64_t>(line.substr(0, line.find_first_of("+}"))).value_or(0);
    phase_ = line.ends_with("+}") ? Phase::kCommands : Phase::kPossibleLiteral;
  }
}

bool LoginAnalyzer::process_command(std::string_view line, AnalyzerContext& context) {
  const AppProtocol protocol = get_protocol(context.flow);
  if (protocol == AppProtocol::kImap) {
    read_literal_size(line);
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
  } else if (is_one_of(command, {"DATA"})) {
    phase_ = Phase::kPossibleMessage;
  } else if (is_one_of(command, {"BDAT"})) {
    message_bytes_ = parse_integer<uint64_t>(argument).value_or(0);
  }
  return true;
}

}  // namespace eagerpipe
