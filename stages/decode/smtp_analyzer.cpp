#include "stages/decode/smtp_analyzer.h"

#include "stages/decode/login_analyzer.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

/// Returns the path of a MAIL or RCPT command's `argument`, without the parameters after it.
std::string_view get_path(std::string_view argument) {
  const std::string_view path = trim_blanks(argument.substr(argument.find(':') + 1));
  const size_t bracket = path.find('>');
  return path.substr(0, path.starts_with('<') && bracket != std::string_view::npos ? bracket + 1 : path.find(' '));
}

}  // namespace

bool SmtpAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  std::string_view input = to_text(payload);
  if (direction == kToClient) {
    while (const auto line = reply_lines_.take_line(input, context.scratch.line)) {
      is_data_refused_ = line->starts_with('4') || line->starts_with('5');
    }
    return true;
  }
  if (has_gap_ && chunk_bytes_ == 0 && starts_with_ignoring_case(input, "MAIL FROM:")) {
    end_transaction(false, context);
  }
  time_ns_ = context.time_ns;
  while (!input.empty()) {
    if (chunk_bytes_ > 0) {
      const std::string_view part = input.substr(0, chunk_bytes_);
      input.remove_prefix(part.size());
      append_to_message(part, context);
      pass_chunk_bytes(part.size(), context);
    } else if (phase_ != Phase::kCommands) {
      read_data(input, context);
    } else if (const auto line = command_lines_.take_line(input, context.scratch.line)) {
      process_command(*line, context);
    }
  }
  return true;
}

bool SmtpAnalyzer::skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  (direction == kToServer ? command_lines_ : reply_lines_).clear();
  is_data_refused_ &= direction == kToServer;
  if (direction == kToServer && (chunk_bytes_ > 0 || phase_ != Phase::kCommands || message_)) {
    (message_ ? *message_ : message_.emplace()).add_gap();
    has_gap_ = true;
    if (phase_ != Phase::kCommands) {
      phase_ = Phase::kLineStart;
    } else {
      pass_chunk_bytes(std::min(gap_bytes, chunk_bytes_), context);
    }
  }
  return true;
}

void SmtpAnalyzer::process_command(std::string_view line, AnalyzerContext& context) {
  const bool is_known = is_smtp_command(trim_blanks(line));
  const std::string_view command = take_word(line);
  if (is_one_of(command, {"BDAT"})) {
    if (const auto size = parse_integer<uint64_t>(take_word(line))) {
      is_transaction_open_ = true;
      chunk_bytes_ = *size;
      is_last_chunk_ = is_one_of(trim_blanks(line), {"LAST"});
      pass_chunk_bytes(0, context);
    }
  }
  if (!is_known) {
    return;
  }
  if (is_one_of(command, {"MAIL", "RSET", "EHLO", "HELO"}) && (!sender_.empty() || message_)) {
    end_transaction(false, context);
  }
  is_transaction_open_ |= !is_one_of(command, {"RSET"});
  if (is_one_of(command, {"EHLO", "HELO"})) {
    helo_ = trim_blanks(line).substr(0, kMaxRepeatedTextBytes);
  } else if (is_one_of(command, {"MAIL"})) {
    sender_ = get_path(line);
  } else if (is_one_of(command, {"RCPT"})) {
    recipients_.add(get_path(line));
  } else if (is_one_of(command, {"DATA"})) {
    phase_ = Phase::kAfterData;
    is_data_refused_ = false;
  } else if (is_one_of(command, {"QUIT"})) {
    end_transaction(false, context);
  }
}

void SmtpAnalyzer::read_data(std::string_view& input, AnalyzerContext& context) {
  if (phase_ == Phase::kAfterData) {
    phase_ = is_data_refused_ ? Phase::kCommands : Phase::kLineStart;
  } else if (phase_ == Phase::kInLine) {
    const size_t end = input.find("\n.");
    const std::string_view text = input.substr(0, end == std::string_view::npos ? end : end + 1);
    input.remove_prefix(text.size());
    append_to_message(text, context);
    phase_ = text.ends_with('\n') ? Phase::kLineStart : Phase::kInLine;
  } else if (phase_ != Phase::kLineStart && input[0] == '\n') {
    input.remove_prefix(1);
    end_transaction(true, context);
  } else if (phase_ != Phase::kAfterDotAndCr && input[0] == (phase_ == Phase::kLineStart ? '.' : '\r')) {
    input.remove_prefix(1);
    phase_ = phase_ == Phase::kLineStart ? Phase::kAfterDot : Phase::kAfterDotAndCr;
  } else {
    append_to_message(phase_ == Phase::kAfterDotAndCr ? "\r" : "", context);
    phase_ = Phase::kInLine;
  }
}

void SmtpAnalyzer::append_to_message(std::string_view text, AnalyzerContext& context) {
  const FileSettings* const settings = context.file_settings.hashes_smtp ? &context.file_settings : nullptr;
  (message_ ? *message_ : message_.emplace()).append(text, {settings, [&](const FileHasher& file, bool has_end) {
                                                              emit_file(file, has_end, context);
                                                            }});
}

void SmtpAnalyzer::pass_chunk_bytes(uint64_t size, AnalyzerContext& context) {
  chunk_bytes_ -= size;
  if (chunk_bytes_ == 0 && is_last_chunk_) {
    end_transaction(true, context);
  }
}

void SmtpAnalyzer::emit_file(const FileHasher& file, bool has_end, AnalyzerContext& context) {
  Bytes& fields = begin_fields(context);
  remove_long_fields(fields);
  file.append_fields(fields, has_end, kToServer, transaction_index_);
  context.emit_transaction(EventType::kFileInfo, fields, time_ns_, file_count_++);
}

Bytes& SmtpAnalyzer::begin_fields(AnalyzerContext& context) const {
  Bytes& fields = context.begin_fields();
  if (!helo_.empty()) {
    append_field(fields, FieldId::kSmtpHelo, helo_);
  }
  if (!sender_.empty()) {
    append_field(fields, FieldId::kSmtpMailFrom, sender_);
  }
  recipients_.append_unless_empty(fields, FieldId::kSmtpRecipients);
  if (message_) {
    message_->append_header_fields(fields);
  }
  return fields;
}

void SmtpAnalyzer::end_transaction(bool has_message_end, AnalyzerContext& context) {
  if (message_) {
    message_->finish(has_message_end,
                     {nullptr, [&](const FileHasher& file, bool has_end) { emit_file(file, has_end, context); }});
  }
  if (std::exchange(is_transaction_open_, false)) {
    Bytes& fields = begin_fields(context);
    if (message_) {
      append_field(fields, FieldId::kEmailStatus, has_message_end && !has_gap_ ? "PARSE_DONE" : "PARSE_ERROR");
      message_->get_file_names().append_unless_empty(fields, FieldId::kEmailAttachments);
    }
    context.emit_transaction(EventType::kSmtp, fields, time_ns_, transaction_index_++);
  }
  sender_.clear();
  recipients_ = {};
  message_.reset();
  phase_ = Phase::kCommands;
  is_last_chunk_ = has_gap_ = false;
}

size_t SmtpAnalyzer::get_buffered_bytes() const {
  return command_lines_.get_partial_line().size() + reply_lines_.get_partial_line().size() + helo_.size() +
         sender_.size() + recipients_.get_size() + (message_ ? message_->get_buffered_bytes() : 0);
}

}  // namespace eagerpipe
