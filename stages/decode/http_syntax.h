// The stateless parts of HTTP: start lines, and the event fields that a message's head gives.
#pragma once

#include <optional>
#include <string_view>

#include "stages/decode/analyzer.h"

namespace eagerpipe {

/// A request without a version or a header.
inline constexpr std::string_view kSimpleHttpVersion = "HTTP/0.9";
inline constexpr std::string_view kHttp1VersionPrefix = "HTTP/1.";

/// Limits each queue of a connection. Requests whose responses the server has yet to send have the size limit instead,
/// and so have messages whose other half may only lag in the capture.
inline constexpr size_t kMaxWaitingCount = 256;
inline constexpr size_t kMaxPipelineBytes = 8U << 20;

/// 0 if `end_ns` is not later.
inline int64_t get_elapsed_ns(int64_t start_ns, int64_t end_ns) {
  const uint64_t elapsed_ns = static_cast<uint64_t>(end_ns) - static_cast<uint64_t>(start_ns);
  return end_ns > start_ns ? static_cast<int64_t>(std::min<uint64_t>(elapsed_ns, INT64_MAX)) : 0;
}

/// Whether the other half of a message from `time_ns` can still come, because the capture records a direction late.
inline bool may_lag(int64_t time_ns, const AnalyzerContext& context) {
  constexpr int64_t kMaxLagNs = 1'000'000'000;
  // Every message of a one-way capture waits this long in vain. dumpcap writes batches of half as long.
  constexpr int64_t kMaxOneWayLagNs = 500'000'000;
  return get_elapsed_ns(time_ns, context.time_ns) < (context.flow.is_two_way() ? kMaxLagNs : kMaxOneWayLagNs);
}

inline void append_inferred_boundary(Bytes& fields, ListedName<kInferredBoundaryNames> message_name) {
  append_field(fields, FieldId::kHttpInferredBoundary, message_name.text);
}

struct RequestLine {
  std::string_view method;
  std::string_view url;
  /// Everything after the URL's first blank, as in EVE. Empty if the line was truncated.
  std::string_view version;
};

std::optional<RequestLine> parse_request_line(std::string_view line);

/// Returns the status code if `text` starts with a status line.
std::optional<uint16_t> parse_status_line(std::string_view text);

/// Whether `text` starts with an HTTP/1 request line, or is a long enough start of one.
bool starts_with_http_request(std::string_view text);

/// Whether more bytes can make `partial_line` a request line or, toward the client, a status line.
bool can_become_start_line(Direction direction, std::string_view partial_line);

/// Whether `line` is regular enough to count where the position of a message's start is unknown. Text in a body, the
/// end of a method such as OST, or the end of a body followed by a request line can all parse as a request line.
bool is_unmistakable(const RequestLine& line);

/// Whether `text` starts with an unmistakable request line, or is a long enough start of one.
bool starts_with_unmistakable_request(std::string_view text);

/// Returns the length that a Content-Length `value` gives: one number, or a list of equal ones.
std::optional<uint64_t> parse_content_length(std::string_view value);

/// The event fields of one request or response. The first of repeated header fields counts.
struct HttpFields {
  /// What a request reserves.
  static constexpr size_t kTypicalBytes = 384;

  Bytes bytes;
  /// A bit for each FieldId that `bytes` has from a header field or the target.
  uint32_t seen_ids = 0;

  /// It comes first, so that the host of an absolute or CONNECT target overrides Host (RFC 9112, section 3.2.2).
  void add_request_line(const RequestLine& line);
  void add_request_field(std::string_view name, std::string_view value);
  void add_response_field(std::string_view name, std::string_view value);

  template <class Archive>
  void serialize(Archive& archive) {
    archive(bytes, seen_ids);
  }

 private:
  /// Sets the bit of `id`, and returns whether it was clear.
  bool mark_first_occurrence(FieldId id);
  void add_host(std::string_view host);
};

/// Whether a request's header field sends a password with the Basic scheme.
bool is_basic_authorization(std::string_view name, std::string_view value);

}  // namespace eagerpipe
