#pragma once

#include <vector>

#include "stages/decode/hpack_decoder.h"
#include "stages/decode/http_syntax.h"

namespace eagerpipe {

/// The first line of a client's connection preface.
inline constexpr std::string_view kHttp2PrefaceLine = "PRI * HTTP/2.0";

/// Whether `bytes` start with the header of a SETTINGS frame that can be a server's connection preface.
bool starts_with_http2_settings(ByteView bytes);

/// Cleartext HTTP/2 (RFC 9113), from after kHttp2PrefaceLine and from the server's first frame. Emits one event for
/// each request, when the response of its stream or the flow ends. A direction stops at a gap that is not within a
/// frame's unused payload, because the gap may have changed the compression table.
class Http2Analyzer {
 public:
  Http2Analyzer();

  void process(Direction direction, ByteView payload, bool& has_reported_login, AnalyzerContext& context);
  void skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  size_t get_buffered_bytes() const;

  template <class Archive>
  void serialize(Archive& archive) {
    for (Side& side : sides_) {
      archive(side.frame, side.block, side.decoder, side.unused_bytes, side.block_time_ns, side.block_stream_id,
              side.is_block_promise, side.is_stopped);
    }
    archive(exchanges_);
  }

 private:
  struct Side {
    /// The start of a frame's header, or of a whole frame that has a part of a header block.
    Bytes frame;
    /// The fragments of an unfinished header block.
    Bytes block;
    HpackDecoder decoder;
    /// Bytes before the next frame that no event needs.
    uint32_t unused_bytes = 0;
    int64_t block_time_ns = 0;
    /// 0 between blocks.
    uint32_t block_stream_id = 0;
    bool is_block_promise = false;
    bool is_stopped = false;
  };

  /// A stream of which only the request or only the response has been read.
  struct Exchange {
    uint32_t stream_id = 0;
    int64_t time_ns = 0;
    bool is_request = false;
    Bytes fields;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(stream_id, time_ns, is_request, fields);
    }
  };

  /// Both return false if the direction cannot be read further.
  bool process_header_frame(Direction direction, bool& has_reported_login, AnalyzerContext& context);
  bool process_block(Direction direction, bool& has_reported_login, AnalyzerContext& context);
  void add_exchange(Exchange exchange, AnalyzerContext& context);
  void stop_side(Direction direction, AnalyzerContext& context);

  std::array<Side, 2> sides_;
  /// Oldest first.
  std::vector<Exchange> exchanges_;
};

}  // namespace eagerpipe
