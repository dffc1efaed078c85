#pragma once

#include <absl/functional/function_ref.h>
#include <cereal/types/optional.hpp>

#include "stages/decode/field_formats.h"
#include "stages/decode/file_hasher.h"
#include "stages/decode/mime_syntax.h"

namespace eagerpipe {

/// Finds the parts that have a file name in a mail or a multipart HTTP body, and hashes them as they pass.
class MimeParser {
 public:
  struct Output {
    /// Null if only the names are needed.
    const FileSettings* settings;
    absl::FunctionRef<void(const FileHasher& file, bool has_end)> emit_file;
  };

  /// For a mail, which starts with its header.
  MimeParser() = default;
  /// For a multipart body.
  explicit MimeParser(std::string boundary)
      : boundaries_{std::move(boundary)}, is_in_header_(false), is_in_first_header_(false) {}

  void append(std::string_view input, const Output& output);
  void add_gap();
  /// `has_end` is false if the input stops before the message does.
  void finish(bool has_end, const Output& output);

  /// The members of `email` that the header gives, and the names of the files so far.
  void append_header_fields(Bytes& fields) const;
  const TextList& get_file_names() const { return file_names_; }
  size_t get_buffered_bytes() const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(boundaries_, line_, line_end_, open_field_, part_boundary_, part_name_, decoder_, file_, from_, to_, cc_,
            file_names_, is_in_header_, is_in_first_header_, is_line_continued_, is_part_a_message_);
  }

 private:
  /// `text` is a line with its end, or a part of a long one.
  void process_line(std::string_view text, const Output& output);
  /// Returns whether `line` is a delimiter, which ends the current part.
  bool process_delimiter(std::string_view line, const Output& output);
  void close_field();
  void begin_body(const Output& output);
  void end_part(bool has_end, const Output& output);

  /// Of the open multipart entities, outermost first.
  std::vector<std::string> boundaries_;
  std::string line_;
  /// Of the file's last line. It belongs to the delimiter if one follows.
  std::string line_end_;
  std::string open_field_;
  /// What the current header has said.
  std::string part_boundary_;
  std::string part_name_;
  TransferDecoder decoder_;
  std::optional<FileHasher> file_;
  std::string from_;
  TextList to_;
  TextList cc_;
  TextList file_names_;
  /// A buffer that is no part of the state.
  std::string decoded_;
  bool is_in_header_ = true;
  bool is_in_first_header_ = true;
  bool is_line_continued_ = false;
  bool is_part_a_message_ = false;
};

}  // namespace eagerpipe
