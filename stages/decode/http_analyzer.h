#pragma once

#include <memory>

#include <cereal/types/memory.hpp>

#include "stages/decode/http2_analyzer.h"
#include "stages/decode/http_files.h"
#include "stages/decode/http_matcher.h"
#include "stages/decode/line_reader.h"
#include "stages/decode/login_detector.h"

namespace eagerpipe {

/// Parses each direction of an HTTP/1 connection by itself, and passes the heads of its messages to an HttpMatcher. A
/// direction that continues with HTTP/2 goes to an Http2Analyzer. After a gap or a syntax error, parsing resumes at a
/// request or status line that starts a segment or follows an empty line.
class HttpAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool resume(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void lose_start(Direction direction, Loss loss, int64_t acknowledgment_number);
  void trim_queues(AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  bool accepts_tls(Direction direction) const;
  size_t get_buffered_bytes() const;
  bool awaits_proxy_response() const { return has_connect_request_ && matcher_.has_waiting_request(); }

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    if constexpr (std::is_same_v<Archive, ByteReader>) {
      if (version < 2) {
        load_version1(archive);
        return;
      }
    }
    for (Side& side : sides_) {
      archive(side.lines, side.open_field, side.message, side.remaining_bytes, side.stream_bytes,
              side.end_sequence_number, side.phase, side.framing, side.can_start_message);
    }
    matcher_.serialize(archive, version);
    bool has_http2 = http2_ != nullptr;
    archive(has_http2);
    if (has_http2) {
      require_http2().serialize(archive, version);
    }
    archive(interim_sequence_number_, status_, awaits_continue_, has_connect_request_, is_upgrade_to_http2_,
            has_reported_login_);
    if (version >= 3) {
      archive(client_acknowledgment_number_, is_before_first_segment_);
      sides_[kToServer].message.serialize_version3(archive);
    }
    if (version >= 5) {
      archive(sides_[kToServer].message.follows_omitted_body, sides_[kToClient].message.follows_omitted_body,
              login_detector_, tunnel_port_);
    }
    if (version >= 7) {
      archive(sides_[kToServer].files, sides_[kToClient].files);
    }
  }

 private:
  /// Snapshots store these values.
  enum class Phase : uint8_t {
    kStartLine,
    kHeaders,
    kBody,
    kChunkSize,
    kChunkData,
    kChunkEnd,
    kTrailers,
    /// The announced body or the next message follows: the client need not send a body whose Expect was refused, and a
    /// response has none if its request, which is not known, was HEAD.
    kPossibleBody,
    kHttp2,
    /// The connection now carries another protocol.
    kUpgraded,
  };
  /// How the header says that the body ends.
  enum class Framing : uint8_t { kUnspecified, kLength, kChunked };

  struct Side {
    LineReader lines;
    /// A header field that the next line may continue (RFC 9112, section 5.2).
    std::string open_field;
    /// The current head. Between heads it has the loss before the next one, and the numbers of the last one.
    HttpMessage message;
    /// Null unless files are hashed.
    std::unique_ptr<HttpFiles> files;
    /// Of the body or the chunk.
    uint64_t remaining_bytes = 0;
    /// The payload and gap bytes so far, and the sequence number after them.
    uint64_t stream_bytes = 0;
    int64_t end_sequence_number = TcpPositionRecord::kUnknown;
    Phase phase = Phase::kStartLine;
    Framing framing = Framing::kUnspecified;
    /// The current line follows a message or an empty line, or starts a segment.
    bool can_start_message = true;

    /// Of the current payload, so no part of a snapshot.
    RequestStart payload_start = RequestStart::kElsewhere;
    size_t payload_bytes = 0;

    bool is_in_body() const { return phase == Phase::kBody || phase == Phase::kChunkData; }
    void begin_body();
    /// Passes up to `size` bytes of the body or chunk, and returns how many.
    uint64_t skip_body(uint64_t size);
    void note_loss(Loss loss, int64_t sequence_number);
    /// Records that a message may start at the first byte of `input`, which ends the current payload.
    void mark_start(std::string_view input, const AnalyzerContext& context);
  };

  /// Each consumes a prefix of `input`. The first returns false if another analyzer must take the rest.
  bool read_start_line(Direction direction, std::string_view& input, AnalyzerContext& context);
  void read_possible_body(Direction direction, std::string_view& input, AnalyzerContext& context);
  void read_header_line(Direction direction, std::string_view& input, AnalyzerContext& context);
  void read_chunk_line(Direction direction, std::string_view& input, AnalyzerContext& context);

  /// Whether `input`, at the start of a line, is another protocol inside a CONNECT tunnel.
  bool starts_tunneled_protocol(Direction direction, std::string_view input, AnalyzerContext& context);
  /// Records what precedes the client's current segment, which applies to a request that starts it.
  void begin_client_segment(AnalyzerContext& context);
  /// Notes bytes that are no part of a message.
  void skip_unparsed_text(Direction direction, int64_t sequence_number, AnalyzerContext& context);

  /// Both return whether `line` is a start line.
  bool begin_request(std::string_view line, AnalyzerContext& context);
  bool begin_response(std::string_view line, AnalyzerContext& context);
  void begin_head(Direction direction, std::string_view line, AnalyzerContext& context);
  /// Gives `files` the bytes that were read in `phase`, if they are content, and ends a body that is complete.
  void update_files(Direction direction, Phase phase, std::string_view bytes, AnalyzerContext& context);
  /// Ends a body that lasts until the close.
  void finish_files(AnalyzerContext& context);
  void begin_http2(Direction direction);
  /// Creates `http2_` unless it exists.
  Http2Analyzer& require_http2();
  void process_header_field(Direction direction, std::string_view line, AnalyzerContext& context);
  void close_open_field(Direction direction, AnalyzerContext& context);
  /// Passes the head to the matcher, and sets the phase for what follows it.
  void end_request_head(AnalyzerContext& context);
  void end_response_head(int64_t end_sequence_number, AnalyzerContext& context);
  /// Ends the current message where it is, because the rest cannot be read.
  void abandon_message(Direction direction, AnalyzerContext& context);
  Loss get_trailing_response_loss(const FlowSummary& summary, const FlowDescription& flow) const;
  void load_version1(ByteReader& reader);

  std::array<Side, 2> sides_;
  HttpMatcher matcher_;
  /// Null until a direction continues with HTTP/2.
  std::unique_ptr<Http2Analyzer> http2_;
  /// For the lines of a CONNECT tunnel, whose target has `tunnel_port_`.
  LoginDetector login_detector_;
  uint16_t tunnel_port_ = 0;
  /// Where the first interim response since the last final one starts.
  int64_t interim_sequence_number_ = TcpPositionRecord::kUnknown;
  /// Of the client's last segment.
  int64_t client_acknowledgment_number_ = TcpPositionRecord::kUnknown;
  /// Of the current or last response.
  uint16_t status_ = 0;
  /// The last request has `Expect: 100-continue`, and no 100 response has come.
  bool awaits_continue_ = false;
  /// The client's direction began before the capture, and none of its bytes has come yet.
  bool is_before_first_segment_ = false;
  bool has_connect_request_ = false;
  bool is_upgrade_to_http2_ = false;
  bool has_reported_login_ = false;
};

}  // namespace eagerpipe
