#include "stages/decode/http_analyzer.h"

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxMethodBytes = 20;
constexpr size_t kMaxPipelinedRequests = 256;
constexpr size_t kTypicalRequestBytes = 384;
constexpr std::string_view kVersionPrefix = "HTTP/1.";
/// A request without a version or a header.
constexpr std::string_view kSimpleVersion = "HTTP/0.9";
constexpr size_t kVersionBytes = kVersionPrefix.size() + 1;

size_t count_method_characters(std::string_view text) {
  size_t size = 0;
  while (size < std::min(text.size(), kMaxMethodBytes) &&
         ((text[size] >= 'A' && text[size] <= 'Z') || text[size] == '-' || text[size] == '_')) {
    ++size;
  }
  return size;
}

/// Returns the method that starts `text` and that a space follows, or an empty view.
std::string_view get_method(std::string_view text) {
  const size_t size = count_method_characters(text);
  return size >= 3 && text.substr(size).starts_with(' ') ? text.substr(0, size) : std::string_view();
}

bool can_become_start_line(Direction direction, std::string_view partial_line) {
  return direction == kToServer
             ? count_method_characters(partial_line) == partial_line.size() || !get_method(partial_line).empty()
             : kVersionPrefix.starts_with(partial_line.substr(0, kVersionPrefix.size()));
}

struct RequestLine {
  std::string_view method;
  std::string_view url;
  /// Everything after the URL's first space, as in EVE. Empty if the line was truncated.
  std::string_view version;
};

std::optional<RequestLine> parse_request_line(std::string_view line) {
  const std::string_view method = get_method(line);
  if (method.empty()) {
    return std::nullopt;
  }
  const std::string_view rest = trim_blanks(line.substr(method.size()));
  const size_t space = rest.find(' ');
  if (rest.size() > kVersionBytes && space < rest.size() - kVersionBytes &&
      rest.substr(rest.size() - kVersionBytes).starts_with(kVersionPrefix)) {
    return RequestLine{method, rest.substr(0, space), trim_blanks(rest.substr(space))};
  }
  if (line.size() == LineReader::kMaxLineBytes) {
    return RequestLine{method, rest};
  }
  const bool is_simple = method == "GET" && rest.starts_with('/') && space == std::string_view::npos;
  return is_simple ? std::optional(RequestLine{method, rest, kSimpleVersion}) : std::nullopt;
}

/// Appends a Host header as a lowercase host name without IPv6 brackets, and a port if it has one.
void append_host(Bytes& fields, std::string_view host) {
  const size_t colon = host.rfind(':');
  const bool can_have_port = colon != std::string_view::npos && (host.find(':') == colon || host[colon - 1] == ']');
  const auto port = can_have_port ? parse_integer<uint16_t>(host.substr(colon + 1)) : std::nullopt;
  if (port) {
    host = host.substr(0, colon);
  }
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  append_field(fields, FieldId::kHttpHostname, host);
  const auto name = fields.end() - static_cast<ptrdiff_t>(host.size());
  std::transform(name, fields.end(), name, to_lowercase);
  if (port) {
    append_field(fields, FieldId::kHttpPort, *port);
  }
}

/// Sets the bit of `id`, and returns whether it was clear.
bool mark_first_occurrence(uint32_t& seen_headers, FieldId id) {
  const uint32_t bit = 1U << static_cast<uint32_t>(id);
  return (std::exchange(seen_headers, seen_headers | bit) & bit) == 0;
}

}  // namespace

bool starts_with_http_request(std::string_view text) {
  const std::string_view method = get_method(text);
  if (method.empty()) {
    return false;
  }
  if (const size_t end = text.find_first_of("\r\n"); end != std::string_view::npos) {
    return parse_request_line(text.substr(0, end)).has_value();
  }
  const std::string_view url = text.substr(method.size() + 1);
  return url.starts_with('/') || starts_with_ignoring_case(url, "http://");
}

bool starts_with_http_response(std::string_view text) {
  return text.starts_with(kVersionPrefix) && text.size() >= kVersionBytes + 4 && text[kVersionBytes] == ' ' &&
         parse_integer<uint16_t>(text.substr(kVersionBytes + 1, 3)) >= 100;
}

uint64_t HttpAnalyzer::Side::skip_body(uint64_t size) {
  size = std::min(size, remaining_bytes);
  remaining_bytes -= size;
  if (remaining_bytes == 0) {
    phase = phase == Phase::kBody ? Phase::kStartLine : Phase::kChunkEnd;
  }
  return size;
}

bool HttpAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  Side& side = sides_[direction];
  std::string_view input = to_text(payload);
  while (!input.empty() && !is_upgraded_) {
    if (side.is_in_body()) {
      input.remove_prefix(side.skip_body(input.size()));
    } else if (const auto line = side.lines.take_line(input, context.scratch.line)) {
      process_line(direction, *line, context);
    }
  }
  // The end of an unparsed body has no line end, and must not hide a message that starts the next segment.
  if (side.phase == Phase::kStartLine && !can_become_start_line(direction, side.lines.get_partial_line())) {
    side.lines.clear();
  }
  return !is_upgraded_;
}

bool HttpAnalyzer::skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  Side& side = sides_[direction];
  if (!side.is_in_body() || side.skip_body(gap_bytes) < gap_bytes) {
    resynchronize(direction, context);
  }
  return true;
}

void HttpAnalyzer::finish(AnalyzerContext& context) {
  resynchronize(kToServer, context);
  resynchronize(kToClient, context);
}

size_t HttpAnalyzer::get_buffered_bytes() const {
  size_t size = sides_[0].lines.get_partial_line().size() + sides_[1].lines.get_partial_line().size();
  for (const Request& request : requests_) {
    size += sizeof request + std::max(request.fields.size(), kTypicalRequestBytes);
  }
  return size;
}

void HttpAnalyzer::process_line(Direction direction, std::string_view line, AnalyzerContext& context) {
  Side& side = sides_[direction];
  switch (side.phase) {
    case Phase::kStartLine:
      direction == kToServer ? begin_request(line, context) : begin_response(line);
      break;
    case Phase::kHeaders:
      line.empty() ? end_header(direction, context) : process_header_field(direction, line, context);
      break;
    case Phase::kChunkSize:
      if (const auto size = parse_integer<uint64_t>(trim_blanks(line.substr(0, line.find(';'))), 16)) {
        side.remaining_bytes = *size;
        side.phase = *size == 0 ? Phase::kTrailers : Phase::kChunkData;
      } else {
        context.report_anomaly("http.invalid_chunk_size");
        resynchronize(direction, context);
      }
      break;
    case Phase::kChunkEnd:
      side.phase = Phase::kChunkSize;
      break;
    default:
      side.phase = line.empty() ? Phase::kStartLine : Phase::kTrailers;
      break;
  }
}

void HttpAnalyzer::begin_request(std::string_view line, AnalyzerContext& context) {
  const std::optional<RequestLine> request_line = parse_request_line(line);
  if (!request_line) {
    return;
  }
  if (requests_.size() >= kMaxPipelinedRequests) {
    emit_oldest_request(context);
    ++unmatched_response_count_;
  }
  Bytes& fields = requests_.emplace_back(Request{context.time_ns}).fields;
  fields.reserve(kTypicalRequestBytes);
  append_field(fields, FieldId::kHttpMethod, request_line->method);
  append_field(fields, FieldId::kHttpUrl, request_line->url);
  if (!request_line->version.empty()) {
    append_field(fields, FieldId::kHttpProtocol, request_line->version);
  }
  sides_[kToServer] = {.phase = request_line->version == kSimpleVersion ? Phase::kStartLine : Phase::kHeaders};
}

void HttpAnalyzer::begin_response(std::string_view line) {
  if (starts_with_http_response(line)) {
    status_ = *parse_integer<uint16_t>(line.substr(kVersionBytes + 1, 3));
    sides_[kToClient] = {.phase = Phase::kHeaders};
    if (is_answering_request()) {
      append_field(requests_.front().fields, FieldId::kHttpStatus, status_);
    }
  }
}

void HttpAnalyzer::process_header_field(Direction direction, std::string_view line, AnalyzerContext& context) {
  const size_t colon = line.find(':');
  if (colon == std::string_view::npos) {
    return;
  }
  const std::string_view name = line.substr(0, colon);
  const std::string_view value = trim_blanks(line.substr(colon + 1));
  Side& side = sides_[direction];
  if (equals_ignoring_case(name, "content-length")) {
    if (const auto length = parse_integer<uint64_t>(value); length && side.framing == Framing::kUnspecified) {
      side.framing = Framing::kLength;
      side.remaining_bytes = *length;
    }
  } else if (equals_ignoring_case(name, "transfer-encoding")) {
    side.framing = ends_with_ignoring_case(value, "chunked") ? Framing::kChunked : side.framing;
  } else if (direction == kToServer) {
    process_request_field(name, value, context);
  } else if (equals_ignoring_case(name, "content-type") && is_answering_request() &&
             mark_first_occurrence(side.seen_headers, FieldId::kHttpContentType)) {
    append_field(requests_.front().fields, FieldId::kHttpContentType, value.substr(0, value.find(';')));
  }
}

void HttpAnalyzer::process_request_field(std::string_view name, std::string_view value, AnalyzerContext& context) {
  // An early response has already emitted the request if there is none.
  const auto is_first_field = [&](std::string_view expected_name, FieldId id) {
    return equals_ignoring_case(name, expected_name) && !requests_.empty() &&
           mark_first_occurrence(sides_[kToServer].seen_headers, id);
  };
  if (is_first_field("host", FieldId::kHttpHostname)) {
    append_host(requests_.back().fields, value);
  } else if (is_first_field("user-agent", FieldId::kHttpUserAgent)) {
    append_field(requests_.back().fields, FieldId::kHttpUserAgent, value);
  } else if (is_first_field("referer", FieldId::kHttpReferer)) {
    append_field(requests_.back().fields, FieldId::kHttpReferer, value);
  } else if ((equals_ignoring_case(name, "authorization") || equals_ignoring_case(name, "proxy-authorization")) &&
             starts_with_ignoring_case(value, "basic ") && !std::exchange(has_reported_login_, true)) {
    context.emit_login("basic");
  }
}

// The rules of RFC 9112, section 6.3.
void HttpAnalyzer::end_header(Direction direction, AnalyzerContext& context) {
  Side& side = sides_[direction];
  const bool can_have_body = direction == kToServer || end_response_header(context);
  if (can_have_body && side.framing == Framing::kChunked) {
    side.phase = Phase::kChunkSize;
  } else if (can_have_body && side.framing == Framing::kLength) {
    side.phase = side.remaining_bytes > 0 ? Phase::kBody : Phase::kStartLine;
  } else {
    // A response body that lasts until the close is searched for status lines like any unparsed bytes, because some
    // servers omit the length of an empty body and keep the connection.
    side.phase = Phase::kStartLine;
  }
}

bool HttpAnalyzer::end_response_header(AnalyzerContext& context) {
  bool can_have_body = status_ >= 200 && status_ != 204 && status_ != 304;
  is_upgraded_ = status_ == 101;
  if (is_answering_request()) {
    const std::string_view method = find_field(requests_.front().fields, FieldId::kHttpMethod).value_or(Field{}).value;
    can_have_body &= method != "HEAD";
    is_upgraded_ |= method == "CONNECT" && status_ / 100 == 2;
    emit_oldest_request(context);
  } else if (status_ >= 200 && unmatched_response_count_ > 0) {
    --unmatched_response_count_;
  }
  return can_have_body;
}

bool HttpAnalyzer::is_answering_request() const {
  return (status_ >= 200 || status_ == 101) && unmatched_response_count_ == 0 && !requests_.empty();
}

void HttpAnalyzer::emit_oldest_request(AnalyzerContext& context) {
  context.emit_event(EventType::kHttp, requests_.front().fields, requests_.front().time_ns);
  requests_.erase(requests_.begin());
}

void HttpAnalyzer::resynchronize(Direction direction, AnalyzerContext& context) {
  Side& side = sides_[direction];
  if (side.phase == Phase::kStartLine && starts_with_http_request(side.lines.get_partial_line())) {
    context.report_anomaly("http.truncated_request_line");
  }
  side = {};
  if (direction == kToClient) {
    // Responses may be lost, so a later status cannot be assigned to any of the waiting requests.
    unmatched_response_count_ = 0;
    while (!requests_.empty()) {
      emit_oldest_request(context);
    }
  }
}

}  // namespace eagerpipe
