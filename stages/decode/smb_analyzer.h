#pragma once

#include "stages/decode/smb_session.h"

namespace eagerpipe {

/// Splits each direction into NetBIOS frames and those into SMB messages. It buffers only the start of a message, and
/// passes file data on as it comes.
class SmbAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void trim_queues(AnalyzerContext& /*context*/) { session_.release_buffers(); }
  void finish(AnalyzerContext& context) { session_.finish(context); }
  bool accepts_tls(Direction /*direction*/) const { return false; }
  size_t get_buffered_bytes() const {
    return sides_[0].head.size() + sides_[1].head.size() + session_.get_buffered_bytes();
  }

  template <class Archive>
  void serialize(Archive& archive, uint8_t /*version*/) {
    for (Side& side : sides_) {
      archive(side.head, side.data, side.frame_bytes, side.tail_bytes, side.is_searching);
    }
    archive(session_);
  }

 private:
  struct Side {
    /// The start of a frame's header or of a message.
    Bytes head;
    /// What the current message's tail starts with.
    SmbFileData data;
    /// Of the frame's messages whose heads are incomplete.
    uint32_t frame_bytes = 0;
    /// The rest of the current message after its head.
    uint32_t tail_bytes = 0;
    /// The position of the next frame is not known.
    bool is_searching = false;

    /// The size of the message whose header `head` has.
    uint32_t get_message_bytes() const;
  };

  /// Both consume a prefix of `payload`.
  static void read_frame_header(Side& side, ByteView& payload);
  void read_head(Side& side, ByteView& payload, AnalyzerContext& context);
  void end_head(Side& side, AnalyzerContext& context);

  std::array<Side, 2> sides_;
  SmbSession session_;
};

}  // namespace eagerpipe
