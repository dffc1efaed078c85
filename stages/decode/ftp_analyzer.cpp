#include "stages/decode/ftp_analyzer.h"

#include <absl/strings/ascii.h>

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

using enum FieldId;

constexpr size_t kMaxCommandCount = 64;
constexpr size_t kMaxArgumentBytes = 4096;
constexpr uint16_t kFirstFinalCode = 200;
constexpr uint16_t kPassiveModeCode = 227;
constexpr uint16_t kExtendedPassiveModeCode = 229;

/// Removes and returns the last run of digits in `text`.
uint32_t take_last_number(std::string_view& text) {
  constexpr std::string_view kDigits = "0123456789";
  text = text.substr(0, text.find_last_of(kDigits) + 1);
  const std::string_view digits = text.substr(text.find_last_not_of(kDigits) + 1);
  text.remove_suffix(digits.size());
  return parse_integer<uint16_t>(digits).value_or(0);
}

/// The port ends the address: as two decimal bytes, or as one number in the extended form (RFC 2428).
uint16_t parse_port(std::string_view address, bool is_extended) {
  const uint32_t last = take_last_number(address);
  return is_extended ? last : take_last_number(address) << 8 | last;
}

}  // namespace

bool FtpAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  std::string_view input = to_text(payload);
  while (const auto line = lines_[direction].take_line(input, context.scratch.line)) {
    if (!line->empty()) {
      direction == kToServer ? add_command(*line, context)
                             : add_reply_line(*line, context.get_sequence_number(input.size()), context);
    }
  }
  // As in EVE, an event has the lines of a final reply's first segment, and each further segment is an event.
  if (direction == kToClient && reply_.is_open && multiline_code_ >= kFirstFinalCode) {
    emit_event(context);
  }
  return true;
}

bool FtpAnalyzer::skip(Direction direction, uint64_t /*gap_bytes*/, AnalyzerContext& context) {
  lines_[direction].clear();
  if (direction == kToClient) {
    multiline_code_ = 0;
    if (reply_.is_open) {
      reply_.is_truncated = true;
      emit_event(context);
    }
    // The gap may have held the reply to any command that was sent before its end.
    while (!commands_.empty() && commands_.front().acknowledgment_number < context.end_sequence_number) {
      emit_event(context);
    }
  }
  return true;
}

void FtpAnalyzer::finish(AnalyzerContext& context) {
  while (reply_.is_open || !commands_.empty()) {
    emit_event(context);
  }
}

void FtpAnalyzer::add_command(std::string_view line, AnalyzerContext& context) {
  while (commands_.size() >= kMaxCommandCount) {
    emit_event(context);
  }
  has_pipelining_ |= !commands_.empty() && commands_.back().acknowledgment_number == context.acknowledgment_number;
  // Telnet's interrupt sequence can precede ABOR.
  line.remove_prefix(std::ranges::find_if(line, absl::ascii_isascii) - line.begin());
  const std::string name = absl::AsciiStrToUpper(std::string(take_word(line)));
  Bytes& fields = commands_.emplace_back(Command{{}, context.time_ns, context.acknowledgment_number}).fields;
  // Other text may be the rest of a password after a gap.
  if (name.size() < 3 || name.size() > 4 || !std::ranges::all_of(name, absl::ascii_isalpha)) {
    return;
  }
  append_field(fields, kFtpCommand, name);
  if (name == "USER") {
    is_anonymous_ = is_one_of(line, {"anonymous", "ftp"});
  }
  const bool is_secret = (name == "PASS" && !is_anonymous_) || name == "ACCT" || name == "ADAT";
  if (const std::string_view argument = name == "SITE" ? take_word(line) : line; !argument.empty() && !is_secret) {
    append_field(fields, kFtpCommandData, argument.substr(0, kMaxArgumentBytes));
    append_boolean_field(fields, kFtpCommandTruncated,
                         argument.size() > kMaxArgumentBytes || (name == "SITE" && !line.empty()));
  }
  if (name == "PORT" || name == "EPRT") {
    append_field(fields, kFtpDynamicPort, parse_port(line, name == "EPRT"));
    append_field(fields, kFtpMode, "active");
  }
}

void FtpAnalyzer::begin_reply(int64_t end_sequence_number, AnalyzerContext& context) {
  const auto was_sent_before = [&](const Command& command) {
    return end_sequence_number == TcpPositionRecord::kUnknown || command.acknowledgment_number < end_sequence_number;
  };
  // A client that has received more before its next command has had the reply, which the capture lacks or had earlier.
  while (multiline_code_ == 0 && commands_.size() > 1 && was_sent_before(*std::next(commands_.begin())) &&
         commands_.front().acknowledgment_number < std::next(commands_.begin())->acknowledgment_number &&
         !has_pipelining_) {
    emit_event(context);
  }
  reply_.is_open = true;
  reply_.time_ns = context.time_ns;
  reply_.has_command = multiline_code_ == 0 && !commands_.empty() && was_sent_before(commands_.front());
}

void FtpAnalyzer::add_reply_line(std::string_view line, int64_t end_sequence_number, AnalyzerContext& context) {
  if (!reply_.is_open) {
    begin_reply(end_sequence_number, context);
  }
  const uint16_t code = line.size() >= 3 ? parse_integer<uint16_t>(line.substr(0, 3)).value_or(0) : 0;
  const bool is_continued = line.size() > 3 && line[3] == '-';
  if (code != 0) {
    reply_.is_truncated |= !reply_.codes.add(line.substr(0, 3));
    line.remove_prefix(std::min<size_t>(line.size(), 4));
  }
  line = line.substr(0, line.find_last_not_of(" \t") + 1);
  reply_.is_truncated |= !line.empty() && !reply_.lines.add(line);
  if (code == 0 || (multiline_code_ != 0 && code != multiline_code_)) {
    return;
  }
  multiline_code_ = is_continued ? code : 0;
  if (code == kPassiveModeCode || code == kExtendedPassiveModeCode) {
    reply_.port = parse_port(line, code == kExtendedPassiveModeCode);
  }
  if (!is_continued && code >= kFirstFinalCode) {
    emit_event(context);
  }
}

void FtpAnalyzer::emit_event(AnalyzerContext& context) {
  const Reply reply = std::exchange(reply_, {});
  Command command{.time_ns = reply.time_ns};
  if ((reply.has_command || !reply.is_open) && !commands_.empty()) {
    command = std::move(commands_.front());
    commands_.pop_front();
  }
  Bytes& fields = command.fields;
  if (reply.is_open) {
    reply.codes.append_unless_empty(fields, kFtpCompletionCodes);
    reply.lines.append_to(fields, kFtpReply);
    append_boolean_field(fields, kFtpReplyTruncated, reply.is_truncated);
  }
  if (reply.port != 0 && !find_field(fields, kFtpDynamicPort)) {
    append_field(fields, kFtpDynamicPort, reply.port);
  }
  append_field(fields, kFtpReplyReceived, reply.is_open ? "yes" : "no");
  context.emit_transaction(EventType::kFtp, fields, command.time_ns, event_count_++);
}

size_t FtpAnalyzer::get_buffered_bytes() const {
  size_t size = lines_[0].get_partial_line().size() + lines_[1].get_partial_line().size() + reply_.codes.get_size() +
                reply_.lines.get_size();
  for (const Command& command : commands_) {
    size += sizeof command + command.fields.size();
  }
  return size;
}

}  // namespace eagerpipe
