#include "stages/decode/login_analyzer.h"

#include <absl/strings/ascii.h>

#include "stages/decode/login_detector.h"
#include "stages/events/text.h"

namespace eagerpipe {

bool is_smtp_command(std::string_view line) {
  const std::string_view command = take_word(line);
  if (is_one_of(command, {"MAIL", "RCPT"})) {
    return starts_with_ignoring_case(line, "FROM:") || starts_with_ignoring_case(line, "TO:");
  }
  const std::string_view argument = take_word(line);
  if (is_one_of(command, {"AUTH"})) {
    const bool is_mechanism =
        is_one_of(argument, {"PLAIN", "LOGIN"}) || std::ranges::none_of(argument, absl::ascii_islower);
    return is_mechanism && line.find(' ') == std::string_view::npos;
  }
  return line.empty() && (argument.empty() ? is_one_of(command, {"DATA", "NOOP", "QUIT", "RSET", "STARTTLS"})
                                           : is_one_of(command, {"EHLO", "HELO"}));
}

bool LoginAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  for (std::string_view input = to_text(payload); !input.empty();) {
    if (direction == kToClient) {
      process_reply(reply_lines_.take_line(input, context.scratch.line).value_or(""));
    } else if (message_bytes_ > 0) {
      const size_t size = std::min<uint64_t>(message_bytes_, input.size());
      input.remove_prefix(size);
      skip(direction, size, context);
    } else if (const auto line = lines_.take_line(input, context.scratch.line); line && !process_line(*line, context)) {
      return false;
    }
  }
  return true;
}

bool LoginAnalyzer::process_line(std::string_view line, AnalyzerContext& context) {
  if (phase_ == Phase::kAfterGap && get_protocol(context.flow) == AppProtocol::kImap) {
    if (!is_imap_command(line)) {
      return false;  // The end of a literal cannot be recognized.
    }
    phase_ = Phase::kCommands;
  }
  return skip_message_line(line) || process_command(line, context);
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
  const AppProtocol protocol = get_protocol(context.flow);
  lines_.clear();
  message_bytes_ = 0;
  if (protocol == AppProtocol::kSmtp) {
    phase_ = phase_ == Phase::kMessage || phase_ == Phase::kPossibleMessage ? Phase::kMessage : Phase::kAfterGap;
  } else if (protocol == AppProtocol::kImap) {
    phase_ = Phase::kAfterGap;
  }
  return true;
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
  if (phase_ == Phase::kPossibleMessage || phase_ == Phase::kAfterGap) {
    // The capture may lack the reply. A message starts with a header field, which is no command.
    // The bytes after a gap wait, so the server's replies to later commands precede them.
    const bool is_accepted = phase_ == Phase::kPossibleMessage && std::exchange(is_data_accepted_, false);
    phase_ = is_accepted || !is_smtp_command(line) ? Phase::kMessage : Phase::kCommands;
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
  } else if (is_one_of(command, {protocol == AppProtocol::kImap ? "LOGIN" : "PASS"}) && !argument.empty() &&
             !is_anonymous_) {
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
