#include "stages/decode/login_detector.h"

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

using enum AppProtocol;

/// Whether `arguments` are a SASL mechanism that sends a password, and at most its initial response in base64.
bool is_cleartext_mechanism(std::string_view arguments) {
  return is_one_of(take_word(arguments), {"PLAIN", "LOGIN"}) && arguments.find(' ') == std::string_view::npos &&
         (arguments.size() % 4 == 0 || arguments == "=");
}

/// Returns FTP, POP3 or SMTP if its clients send `line` at or before a login.
AppProtocol detect_untagged_command(std::string_view line) {
  const std::string_view command = take_word(line);
  // IRC's USER has four arguments.
  const bool has_one_argument = !line.empty() && line.find(' ') >= line.size() - 1;
  if ((is_one_of(command, {"EHLO", "HELO"}) && has_one_argument) ||
      (is_one_of(command, {"AUTH"}) && is_cleartext_mechanism(line))) {
    return kSmtp;
  }
  if ((is_one_of(command, {"USER"}) && has_one_argument) || (is_one_of(command, {"FEAT", "SYST"}) && line.empty()) ||
      (is_one_of(command, {"OPTS"}) && is_one_of(take_word(line), {"UTF8"}))) {
    return kFtp;
  }
  return is_one_of(command, {"CAPA"}) && line.empty() ? kPop3 : kUnknown;
}

enum class ImapCommand : uint8_t { kNone, kLogin, kAuthenticate, kOther };

/// Knows only the commands around a login whose syntax is rare in other text.
ImapCommand parse_imap_command(std::string_view line) {
  using enum ImapCommand;
  const std::string_view tag = take_word(line);
  const std::string_view command = take_word(line);
  if (tag.empty() || tag.find_first_of(":*+\"(){%") != std::string_view::npos) {
    return kNone;
  }
  if (is_one_of(command, {"LOGIN"})) {
    return std::ranges::count(line, ' ') == 1 || line.starts_with('"') || line.ends_with('"') || line.ends_with('}')
               ? kLogin
               : kNone;
  }
  if (is_one_of(command, {"AUTHENTICATE"})) {
    return is_cleartext_mechanism(line) ? kAuthenticate : kNone;
  }
  const std::string_view argument = take_word(line);
  const bool is_command =
      (is_one_of(command, {"CAPABILITY", "NAMESPACE", "NOOP", "STARTTLS"}) && argument.empty()) ||
      (is_one_of(command, {"ID"}) && (is_one_of(argument, {"NIL"}) || argument.starts_with("(\""))) ||
      (is_one_of(command, {"SELECT", "EXAMINE", "STATUS"}) && is_one_of(argument, {"INBOX", "\"INBOX\""})) ||
      (is_one_of(command, {"LIST", "LSUB"}) && argument == "\"\"");
  return is_command ? kOther : kNone;
}

/// Whether `line` is a command that can precede a login, but identifies no protocol.
bool is_setup_command(std::string_view line) {
  return is_one_of(take_word(line), {"AUTH", "CLNT", "HELP", "HOST", "LANG", "NOOP", "OPTS", "STLS"}) ||
         is_one_of(take_word(line), {"AUTHENTICATE"});
}

AppProtocol detect_greeting_protocol(std::string_view line) {
  const std::string_view first = take_word(line);
  if (first == "220" || first.starts_with("220-")) {
    return kFtp;
  }
  return first == "+OK" ? kPop3 : first == "*" && is_one_of(take_word(line), {"OK"}) ? kImap : kUnknown;
}

}  // namespace

AppProtocol get_line_protocol(uint16_t port) {
  constexpr std::array<std::pair<uint16_t, AppProtocol>, 6> kPorts{
      {{21, kFtp}, {22, kSsh}, {25, kSmtp}, {110, kPop3}, {143, kImap}, {587, kSmtp}}};
  const auto* const match = std::ranges::find(kPorts, port, &std::pair<uint16_t, AppProtocol>::first);
  return match == kPorts.end() ? kUnknown : match->second;
}

bool is_imap_command(std::string_view line) {
  return parse_imap_command(line) != ImapCommand::kNone;
}

AppProtocol LoginDetector::add_line(Direction direction, std::string_view line, AppProtocol port_protocol,
                                    int64_t time_ns) {
  // Programs end their commands with CRLF.
  const bool is_plausible = !has_other_text && line.ends_with("\r\n");
  line = line.substr(0, line.find_first_of("\r\n"));
  if (direction == kToClient) {
    greeting_protocol = greeting_protocol == kUnknown ? detect_greeting_protocol(line) : greeting_protocol;
    return greeting_protocol == kImap && imap_login_time_ns ? kImap : kUnknown;
  }
  const auto is_confirmed = [&](AppProtocol protocol) {
    return protocol == port_protocol || (protocol == kSmtp ? kFtp : protocol) == greeting_protocol;
  };
  if (const AppProtocol protocol = detect_untagged_command(line); protocol != kUnknown) {
    // POP3 shares USER with FTP, and AUTH with SMTP.
    if (is_confirmed(kPop3)) {
      return kPop3;
    }
    if (is_confirmed(protocol) || is_plausible) {
      return protocol;
    }
  }
  if (starts_with_ignoring_case(line, "USER ") && (is_confirmed(kFtp) || is_confirmed(kPop3))) {
    return is_confirmed(kPop3) ? kPop3 : kFtp;
  }
  const ImapCommand command = parse_imap_command(line);
  if (command == ImapCommand::kNone) {
    has_other_text |= !line.empty() && !is_setup_command(line);
    return kUnknown;
  }
  // Any word is a tag, so "web1 login failed: alice" is a LOGIN too. It needs another command before or after it.
  const bool is_login = command == ImapCommand::kLogin;
  const bool has_second_command = has_imap_command || (imap_login_time_ns && !is_login);
  if (is_confirmed(kImap) || (is_plausible && (has_second_command || command == ImapCommand::kAuthenticate))) {
    return kImap;
  }
  if (is_login && !imap_login_time_ns) {
    imap_login_time_ns = time_ns;
  }
  has_imap_command |= !is_login && is_plausible;
  return kUnknown;
}

bool LoginDetector::emit_earlier_login(AppProtocol protocol, AnalyzerContext& context) const {
  if (protocol != kImap || !imap_login_time_ns) {
    return false;
  }
  context.emit_login("password", *imap_login_time_ns);
  return true;
}

}  // namespace eagerpipe
