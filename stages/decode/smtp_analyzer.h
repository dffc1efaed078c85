#pragma once

#include "stages/decode/line_reader.h"
#include "stages/decode/mime_parser.h"

namespace eagerpipe {

/// Emits one event for each mail transaction of an SMTP session, and one for each attachment.
class SmtpAnalyzer {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void finish(AnalyzerContext& context) { end_transaction(false, context); }
  bool accepts_tls(Direction /*direction*/) const { return chunk_bytes_ == 0; }
  size_t get_buffered_bytes() const;

  template <class Archive>
  void serialize(Archive& archive, uint8_t /*version*/) {
    archive(command_lines_, reply_lines_, helo_, sender_, recipients_, message_, chunk_bytes_, time_ns_,
            transaction_index_, file_count_, phase_, is_transaction_open_, is_data_refused_, is_last_chunk_, has_gap_);
  }

 private:
  /// Snapshots store these values. Those from kLineStart on are positions in the message that follows DATA.
  enum class Phase : uint8_t { kCommands, kAfterData, kLineStart, kInLine, kAfterDot, kAfterDotAndCr };

  void process_command(std::string_view line, AnalyzerContext& context);
  /// Consumes a prefix of `input`, and removes the dots that start its lines.
  void read_data(std::string_view& input, AnalyzerContext& context);
  void append_to_message(std::string_view text, AnalyzerContext& context);
  /// Counts `size` bytes of a BDAT chunk.
  void pass_chunk_bytes(uint64_t size, AnalyzerContext& context);
  void emit_file(const FileHasher& file, bool has_end, AnalyzerContext& context);
  /// Starts the scratch field list with the `smtp` and `email` objects.
  Bytes& begin_fields(AnalyzerContext& context) const;
  void end_transaction(bool has_message_end, AnalyzerContext& context);

  LineReader command_lines_;
  LineReader reply_lines_;
  std::string helo_;
  std::string sender_;
  TextList recipients_;
  std::optional<MimeParser> message_;
  uint64_t chunk_bytes_ = 0;
  /// Of the client's last payload.
  int64_t time_ns_ = 0;
  uint32_t transaction_index_ = 0;
  uint32_t file_count_ = 0;
  Phase phase_ = Phase::kCommands;
  bool is_transaction_open_ = false;
  /// The server's last reply since DATA is an error.
  bool is_data_refused_ = false;
  bool is_last_chunk_ = false;
  /// In the current message, whose end it may have held.
  bool has_gap_ = false;
};

}  // namespace eagerpipe
