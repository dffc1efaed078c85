#pragma once

#include <map>
#include <set>
#include <vector>

#include <cereal/types/set.hpp>

#include "stages/decode/hpack_decoder.h"
#include "stages/decode/http_syntax.h"

namespace eagerpipe {

/// The first line of a client's connection preface.
inline constexpr std::string_view kHttp2PrefaceLine = "PRI * HTTP/2.0";
/// The shortest connection preface of a server.
inline constexpr std::string_view kEmptyHttp2Settings{"\0\0\0\4\0\0\0\0\0", 9};

/// Whether `bytes` start with the header of a SETTINGS frame that can be a server's connection preface.
bool starts_with_http2_settings(ByteView bytes);

/// Whether `bytes` start with a whole frame that they end with, or that another frame's header follows.
bool starts_with_http2_frames(ByteView bytes);

/// The direction of `bytes`, if they start with frames of which one starts a request or a response.
std::optional<Direction> detect_http2_direction(ByteView bytes);

/// Cleartext HTTP/2 (RFC 9113), from after kHttp2PrefaceLine and from the server's first frame. Emits one event for
/// each request, when the response of its stream or the flow ends. After a gap that is not within a
/// frame's unused payload, a direction resumes at a segment that starts with frames, without its earlier table entries.
class Http2Analyzer {
 public:
  Http2Analyzer();

  void process(Direction direction, ByteView payload, bool& has_reported_login, AnalyzerContext& context);
  void skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  /// Bytes of `direction` were not read.
  void lose_frames(Direction direction);
  /// The same, with an anomaly.
  void report_loss(Direction direction, AnalyzerContext& context);
  /// Precedes the client's payload: what its segment acknowledges, and where the server's captured bytes end.
  void compare_positions(int64_t acknowledgment_number, int64_t response_end_sequence_number);
  void trim_queues(AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  size_t get_buffered_bytes() const;

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    for (Side& side : sides_) {
      archive(side.frame, side.block, side.decoder, side.unused_bytes, side.block_time_ns, side.block_stream_id,
              side.is_block_promise, side.is_searching);
    }
    std::vector<Exchange> exchanges = list_exchanges();
    archive(exchanges);
    if (version >= 5) {
      archive(sides_[kToServer].has_loss, sides_[kToClient].has_loss, first_acknowledgment_number_,
              cancelled_stream_ids_, last_stream_id_);
    }
    if constexpr (Archive::is_loading::value) {
      std::ranges::for_each(exchanges, [this](Exchange& exchange) { insert_exchange(std::move(exchange)); });
      std::erase_if(cancelled_stream_ids_, [this](uint32_t id) { return !exchanges_[kToServer].contains(id); });
    }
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
    /// The next frame's position is unknown.
    bool is_searching = false;
    /// It has been, so the direction's later values are inferred.
    bool has_loss = false;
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

  /// By stream. Clients open streams in ascending order.
  using Exchanges = std::multimap<uint32_t, Exchange>;

  /// Both return false if the frame cannot be read.
  bool process_header_frame(Direction direction, bool& has_reported_login, AnalyzerContext& context);
  bool process_block(Direction direction, bool& has_reported_login, AnalyzerContext& context);
  void add_exchange(Exchange exchange, AnalyzerContext& context);
  /// For a RST_STREAM frame.
  void reset_stream(Direction direction, uint32_t stream_id, AnalyzerContext& context);
  /// Ends the wait for the other half.
  void release_exchange(Direction direction, Exchanges::iterator position, AnalyzerContext& context);
  void insert_exchange(Exchange exchange);
  Exchange take_exchange(Direction direction, Exchanges::iterator position);
  std::vector<Exchange> list_exchanges() const;

  std::array<Side, 2> sides_;
  /// The requests and the responses that wait, and their memory.
  std::array<Exchanges, 2> exchanges_;
  size_t exchange_bytes_ = 0;
  /// The waiting requests that the client has reset.
  std::set<uint32_t> cancelled_stream_ids_;
  /// The highest stream for which the client has sent a header block.
  uint32_t last_stream_id_ = 0;
  int64_t first_acknowledgment_number_ = TcpPositionRecord::kUnknown;
  /// Of the current payload, so no part of a snapshot: the client has received bytes that the capture lacks.
  bool lacks_responses_ = false;
};

}  // namespace eagerpipe
