#include "stages/decode/mime_parser.h"

#include "stages/decode/line_reader.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

/// A longer line is no delimiter, and is processed in parts.
constexpr size_t kMaxLineBytes = 1024;
constexpr size_t kMaxDepth = 32;

}  // namespace

void MimeParser::append(std::string_view input, const Output& output) {
  while (!input.empty()) {
    const std::string_view window = input.substr(0, kMaxLineBytes - std::min(line_.size(), kMaxLineBytes));
    const size_t end = window.find('\n');
    const std::string_view text = window.substr(0, end == std::string_view::npos ? end : end + 1);
    input.remove_prefix(text.size());
    if (end != std::string_view::npos) {
      process_line(line_.empty() ? text : line_.append(text), output);
      line_.clear();
    } else if (line_.append(text).size() >= kMaxLineBytes) {
      // The last byte stays, because it may be the CR of a line end.
      process_line(std::string_view(line_).substr(0, line_.size() - 1), output);
      line_.erase(0, line_.size() - 1);
    }
  }
}

void MimeParser::add_gap() {
  line_.clear();
  open_field_.clear();
  is_line_continued_ = true;
  if (file_) {
    file_->add_gap(0);
  }
  // The lost bytes may have ended the header.
  if (is_in_header_ && !part_boundary_.empty() && boundaries_.size() < kMaxDepth) {
    boundaries_.push_back(std::exchange(part_boundary_, {}));
  }
  is_in_header_ = is_in_first_header_ = false;
}

void MimeParser::finish(bool has_end, const Output& output) {
  if (!line_.empty()) {
    process_line(std::exchange(line_, {}), output);
  }
  close_field();
  if (file_ && boundaries_.empty()) {
    file_->append(to_bytes(line_end_));
  }
  end_part(has_end && boundaries_.empty(), output);
}

void MimeParser::process_line(std::string_view text, const Output& output) {
  const bool has_line_end = text.ends_with('\n');
  const bool is_start = !std::exchange(is_line_continued_, !has_line_end);
  const std::string_view line = text.substr(0, text.size() - (text.ends_with("\r\n") ? 2 : has_line_end ? 1 : 0));
  if (is_start && line.starts_with("--") && process_delimiter(line.substr(2), output)) {
    return;
  }
  if (is_in_header_) {
    if (is_start && !line.starts_with(' ') && !line.starts_with('\t')) {
      close_field();
    }
    open_field_.append(line).resize(std::min(open_field_.size(), LineReader::kMaxLineBytes));
    if (is_start && line.empty()) {
      begin_body(output);
    }
  } else if (file_) {
    decoded_ = line_end_;
    decoder_.decode(line, decoded_);
    file_->append(to_bytes(decoded_));
    line_end_ = has_line_end && decoder_.end_line() ? text.substr(line.size()) : "";
  }
}

bool MimeParser::process_delimiter(std::string_view line, const Output& output) {
  for (size_t depth = boundaries_.size(); depth > 0; --depth) {
    const std::string& boundary = boundaries_[depth - 1];
    if (!line.starts_with(boundary)) {
      continue;
    }
    if (const std::string_view rest = trim_blanks(line.substr(boundary.size())); rest.empty() || rest == "--") {
      end_part(true, output);
      is_in_header_ = rest.empty();
      boundaries_.resize(is_in_header_ ? depth : depth - 1);
      return true;
    }
  }
  return false;
}

void MimeParser::close_field() {
  const std::string field = std::exchange(open_field_, {});
  const size_t colon = field.find(':');
  const std::string_view name = colon == std::string::npos ? "" : trim_blanks(std::string_view(field).substr(0, colon));
  const std::string_view value = trim_blanks(std::string_view(field).substr(colon + 1));
  if (equals_ignoring_case(name, "content-type")) {
    is_part_a_message_ = starts_with_ignoring_case(value, "message/rfc822");
    part_boundary_ = starts_with_ignoring_case(value, "multipart/")
                         ? get_field_parameter(value, "boundary").substr(0, kMaxLineBytes)
                         : "";
    part_name_ = part_name_.empty() ? get_field_parameter(value, "name") : part_name_;
  } else if (equals_ignoring_case(name, "content-disposition")) {
    const std::string file_name = get_field_parameter(value, "filename");
    part_name_ = file_name.empty() ? part_name_ : file_name;
  } else if (equals_ignoring_case(name, "content-transfer-encoding")) {
    decoder_ = TransferDecoder(value);
  } else if (is_in_first_header_ && equals_ignoring_case(name, "from")) {
    from_ = value;
  } else if (is_in_first_header_ && is_one_of(name, {"to", "cc"})) {
    for (const std::string_view address : split_outside_quotes(value, ',')) {
      (equals_ignoring_case(name, "to") ? to_ : cc_).add(address);
    }
  }
}

void MimeParser::begin_body(const Output& output) {
  is_in_header_ = is_in_first_header_ = false;
  if (!part_boundary_.empty() && boundaries_.size() < kMaxDepth) {
    boundaries_.push_back(std::exchange(part_boundary_, {}));
  } else if (!part_name_.empty()) {
    file_names_.add(part_name_);
    if (output.settings != nullptr) {
      file_.emplace(part_name_, *output.settings);
    }
  } else {
    is_in_header_ = std::exchange(is_part_a_message_, false);
  }
}

void MimeParser::end_part(bool has_end, const Output& output) {
  if (file_) {
    output.emit_file(*file_, has_end);
  }
  file_.reset();
  for (std::string* const text : {&line_end_, &open_field_, &part_boundary_, &part_name_}) {
    text->clear();
  }
  decoder_ = TransferDecoder();
  is_part_a_message_ = false;
}

void MimeParser::append_header_fields(Bytes& fields) const {
  if (!from_.empty()) {
    append_field(fields, FieldId::kEmailFrom, from_);
  }
  to_.append_unless_empty(fields, FieldId::kEmailTo);
  cc_.append_unless_empty(fields, FieldId::kEmailCc);
}

size_t MimeParser::get_buffered_bytes() const {
  size_t size = line_.size() + open_field_.size() + part_boundary_.size() + part_name_.size() + from_.size() +
                to_.get_size() + cc_.get_size() + file_names_.get_size() + (file_ ? file_->get_buffered_bytes() : 0);
  for (const std::string& boundary : boundaries_) {
    size += boundary.size();
  }
  return size;
}

}  // namespace eagerpipe
