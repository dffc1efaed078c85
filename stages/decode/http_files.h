#pragma once

#include <cereal/types/array.hpp>

#include "stages/decode/mime_parser.h"

namespace eagerpipe {

/// Emits the files in the bodies of one direction of an HTTP/1 connection: the body itself without its content coding,
/// or the named parts of a form upload.
class HttpFiles {
 public:
  /// Starts a message whose first line has `line_bytes`. A body of unknown length has had the start of that line.
  void begin_head(Direction direction, size_t line_bytes, AnalyzerContext& context);
  void add_header_field(std::string_view name, std::string_view value);
  /// `http_fields` describe the exchange, as far as it is known.
  void begin_body(Direction direction, Bytes http_fields, bool lasts_until_close, AnalyzerContext& context);

  /// These do nothing outside a body.
  void append(Direction direction, std::string_view bytes, AnalyzerContext& context);
  void add_gap(uint64_t size);
  void end_body(Direction direction, bool has_end, AnalyzerContext& context);

  /// Hashes the compressed body as it is, which needs no buffer.
  void release_buffer();

  bool lasts_until_close() const { return lasts_until_close_; }
  size_t get_buffered_bytes() const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(head_.file_name, head_.boundary, head_.content_encoding, head_.range, http_fields_, file_, form_,
            compressed_, body_bytes_, time_ns_, message_count_, file_count_, lasts_until_close_, is_buffering_);
  }

 private:
  struct Head {
    std::string file_name;
    std::string boundary;
    /// Empty if the hashed bytes have none.
    std::string content_encoding;
    /// The first and the last offset of a partial response.
    std::optional<std::array<uint64_t, 2>> range;
  };

  /// Hashes the content of `compressed_`, and returns whether that has reached its end.
  bool decompress();
  void emit_file(Direction direction, const FileHasher& file, bool has_end, AnalyzerContext& context);

  Head head_;
  Bytes http_fields_;
  /// A body has one of these two.
  std::optional<FileHasher> file_;
  std::optional<MimeParser> form_;
  /// A snapshot cannot hold zlib's state, so a compressed body waits here for its end.
  Bytes compressed_;
  uint64_t body_bytes_ = 0;
  int64_t time_ns_ = 0;
  uint32_t message_count_ = 0;
  uint32_t file_count_ = 0;
  bool lasts_until_close_ = false;
  bool is_buffering_ = false;
};

}  // namespace eagerpipe
