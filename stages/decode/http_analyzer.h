#pragma once

#include "stages/decode/analyzer.h"
#include "stages/decode/line_reader.h"

namespace eagerpipe {

/// Whether `text` starts with an HTTP/1 request line, or is a long enough start of one.
bool starts_with_http_request(std::string_view text);
bool starts_with_http_response(std::string_view text);

/// HTTP/1. Emits one event for each request, with the request's time, when its final response header or the flow ends.
/// After a gap or a syntax error it resumes at the next request or status line.
class HttpAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  bool accepts_tls() const { return sides_[kToServer].phase == Phase::kStartLine; }
  size_t get_buffered_bytes() const;

  template <class Archive>
  void serialize(Archive& archive) {
    for (Side& side : sides_) {
      archive(side.lines, side.phase, side.framing, side.remaining_bytes, side.seen_headers);
    }
    archive(requests_, unmatched_response_count_, status_, is_upgraded_, has_reported_login_);
  }

 private:
  enum class Phase : uint8_t { kStartLine, kHeaders, kBody, kChunkSize, kChunkData, kChunkEnd, kTrailers };
  /// How the header says that the body ends.
  enum class Framing : uint8_t { kUnspecified, kLength, kChunked };

  struct Side {
    LineReader lines;
    /// Of the body or the chunk.
    uint64_t remaining_bytes = 0;
    /// A bit for each FieldId that the current header has set: the first of repeated header fields counts.
    uint32_t seen_headers = 0;
    Phase phase = Phase::kStartLine;
    Framing framing = Framing::kUnspecified;

    bool is_in_body() const { return phase == Phase::kBody || phase == Phase::kChunkData; }
    /// Passes up to `size` bytes of the body or chunk, and returns how many.
    uint64_t skip_body(uint64_t size);
  };

  /// A request that awaits its response.
  struct Request {
    int64_t time_ns = 0;
    /// The method comes first.
    Bytes fields;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(time_ns, fields);
    }
  };

  void process_line(Direction direction, std::string_view line, AnalyzerContext& context);
  void begin_request(std::string_view line, AnalyzerContext& context);
  void begin_response(std::string_view line);
  void process_header_field(Direction direction, std::string_view line, AnalyzerContext& context);
  void process_request_field(std::string_view name, std::string_view value, AnalyzerContext& context);
  void end_header(Direction direction, AnalyzerContext& context);
  /// Emits the request that the current response answers. Returns whether the response can have a body.
  bool end_response_header(AnalyzerContext& context);
  /// Whether the current response is final and answers the oldest request.
  bool is_answering_request() const;
  void emit_oldest_request(AnalyzerContext& context);
  void resynchronize(Direction direction, AnalyzerContext& context);

  std::array<Side, 2> sides_;
  /// Oldest first.
  std::vector<Request> requests_;
  /// Responses still to come for requests that were emitted early because requests_ was full.
  uint32_t unmatched_response_count_ = 0;
  uint16_t status_ = 0;
  /// The connection now carries another protocol.
  bool is_upgraded_ = false;
  bool has_reported_login_ = false;
};

}  // namespace eagerpipe
