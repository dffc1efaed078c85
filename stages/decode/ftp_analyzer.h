#pragma once

#include <cereal/types/list.hpp>

#include "stages/decode/analyzer.h"
#include "stages/decode/field_formats.h"
#include "stages/decode/line_reader.h"

namespace eagerpipe {

/// Emits one event for each command of an FTP control connection with its replies, and one for each other reply.
class FtpAnalyzer {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  static bool accepts_tls(Direction /*direction*/) { return true; }
  size_t get_buffered_bytes() const;

  template <class Archive>
  void serialize(Archive& archive, uint8_t /*version*/) {
    archive(lines_[0], lines_[1], commands_, reply_.codes, reply_.lines, reply_.time_ns, reply_.port, reply_.is_open,
            reply_.has_command, reply_.is_truncated, multiline_code_, event_count_, is_anonymous_, has_pipelining_);
  }

 private:
  struct Command {
    Bytes fields;
    int64_t time_ns = 0;
    /// How much of the server's bytes the client had when it sent the command.
    int64_t acknowledgment_number = TcpPositionRecord::kUnknown;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(fields, time_ns, acknowledgment_number);
    }
  };

  /// The server's lines for the next event.
  struct Reply {
    TextList codes;
    TextList lines;
    int64_t time_ns = 0;
    uint16_t port = 0;
    bool is_open = false;
    /// It answers the oldest command.
    bool has_command = false;
    bool is_truncated = false;
  };

  void add_command(std::string_view line, AnalyzerContext& context);
  void add_reply_line(std::string_view line, int64_t end_sequence_number, AnalyzerContext& context);
  /// Decides which command the reply with a line that ends at `end_sequence_number` answers.
  void begin_reply(int64_t end_sequence_number, AnalyzerContext& context);
  /// Emits the open reply, or else the oldest command without one.
  void emit_event(AnalyzerContext& context);

  std::array<LineReader, 2> lines_;
  /// Those without a final reply, oldest first.
  std::list<Command> commands_;
  Reply reply_;
  /// The code of the reply whose last line has not come, or 0.
  uint16_t multiline_code_ = 0;
  uint32_t event_count_ = 0;
  bool is_anonymous_ = false;
  /// The client has sent a command without waiting for a reply, so its acknowledgments say nothing about pairs.
  bool has_pipelining_ = false;
};

}  // namespace eagerpipe
