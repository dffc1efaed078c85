#include "stages/decode/http_syntax.h"

#include <absl/strings/ascii.h>

#include "stages/decode/line_reader.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr size_t kMinMethodBytes = 3;
constexpr size_t kMaxMethodBytes = 20;
constexpr size_t kVersionBytes = kHttp1VersionPrefix.size() + 1;

constexpr auto kStandardMethods = std::to_array<std::string_view>(
    {"GET",   "POST", "HEAD", "PUT",  "DELETE", "CONNECT", "OPTIONS", "TRACE",  "PATCH",     "PROPFIND",   "PROPPATCH",
     "MKCOL", "COPY", "MOVE", "LOCK", "UNLOCK", "REPORT",  "SEARCH",  "NOTIFY", "SUBSCRIBE", "UNSUBSCRIBE"});

bool is_blank(char character) {
  return character == ' ' || character == '\t';
}

/// The leading characters of `text` that a method can have.
std::string_view get_method_characters(std::string_view text) {
  size_t size = 0;
  while (size < std::min(text.size(), kMaxMethodBytes) &&
         (absl::ascii_isalpha(text[size]) || text[size] == '-' || text[size] == '_')) {
    ++size;
  }
  return text.substr(0, size);
}

/// Returns the method that starts `text` and that a blank follows, or an empty view.
std::string_view get_method(std::string_view text) {
  const std::string_view method = get_method_characters(text);
  const bool is_delimited = method.size() < text.size() && is_blank(text[method.size()]);
  return method.size() >= kMinMethodBytes && is_delimited ? method : std::string_view();
}

bool is_standard_method(std::string_view word) {
  return std::ranges::any_of(kStandardMethods, [&](auto method) { return equals_ignoring_case(method, word); });
}

/// Unless a strict request line confirms it, a word with lowercase letters is more likely text than an unknown method.
bool is_likely_method(std::string_view word) {
  return std::ranges::none_of(word, absl::ascii_islower) || is_standard_method(word);
}

/// Returns the host and port of an absolute or CONNECT target, or an empty view.
std::string_view get_target_host(const RequestLine& line) {
  std::string_view target = line.url;
  if (target.starts_with('/')) {
    return {};
  }
  if (const size_t colon = target.find(':');
      colon != std::string_view::npos && target.substr(colon).starts_with("://")) {
    target.remove_prefix(colon + 3);
  } else if (!equals_ignoring_case(line.method, "CONNECT")) {
    return {};
  }
  target = target.substr(0, target.find_first_of("/?#"));
  return target.substr(target.rfind('@') + 1);
}

/// Parses the first line of `text`, or as much of it as shows that it is a request line.
std::optional<RequestLine> parse_request_start(std::string_view text) {
  if (text.starts_with("\r\n")) {  // RFC 9112, section 2.2.
    text.remove_prefix(2);
  }
  const std::string_view method = get_method(text);
  if (method.empty()) {
    return std::nullopt;
  }
  if (const size_t end = text.find_first_of("\r\n"); end != std::string_view::npos) {
    return parse_request_line(text.substr(0, end));
  }
  const std::string_view url = text.substr(method.size() + 1);
  // RTSP and ICAP have the same syntax, with schemes of their own.
  const std::string_view scheme = get_method_characters(url);
  const bool is_absolute = !scheme.empty() && url.substr(scheme.size()).starts_with("://") &&
                           !starts_with_ignoring_case(scheme, "rtsp") && !starts_with_ignoring_case(scheme, "icap");
  const bool is_request = is_likely_method(method) && (url.starts_with('/') || is_absolute);
  return is_request ? std::optional(RequestLine{method, url}) : std::nullopt;
}

}  // namespace

std::optional<RequestLine> parse_request_line(std::string_view line) {
  const bool is_truncated = line.size() == LineReader::kMaxLineBytes;
  line = trim_blanks(line);
  const std::string_view method = get_method(line);
  if (method.empty()) {
    return std::nullopt;
  }
  const std::string_view rest = trim_blanks(line.substr(method.size()));
  const size_t blank = std::min(rest.find(' '), rest.find('\t'));
  if (rest.size() > kVersionBytes && blank < rest.size() - kVersionBytes &&
      starts_with_ignoring_case(rest.substr(rest.size() - kVersionBytes), kHttp1VersionPrefix)) {
    const RequestLine request_line{method, rest.substr(0, blank), trim_blanks(rest.substr(blank))};
    // Prose can end with a version too.
    const bool is_plausible = request_line.version.size() == kVersionBytes || is_likely_method(method);
    return is_plausible ? std::optional(request_line) : std::nullopt;
  }
  if (is_truncated && is_likely_method(method)) {
    return RequestLine{method, rest};
  }
  const bool is_simple = method == "GET" && rest.starts_with('/') && blank == std::string_view::npos;
  return is_simple ? std::optional(RequestLine{method, rest, kSimpleHttpVersion}) : std::nullopt;
}

std::optional<uint16_t> parse_status_line(std::string_view text) {
  if (!text.starts_with(kHttp1VersionPrefix) || text.size() <= kVersionBytes || !is_blank(text[kVersionBytes])) {
    return std::nullopt;
  }
  const auto status = parse_integer<uint16_t>(trim_blanks(text.substr(kVersionBytes)).substr(0, 3));
  return status >= 100 ? status : std::nullopt;
}

bool starts_with_http_request(std::string_view text) {
  return parse_request_start(text).has_value();
}

bool can_become_start_line(Direction direction, std::string_view partial_line) {
  if (direction == kToClient) {
    return kHttp1VersionPrefix.starts_with(partial_line.substr(0, kHttp1VersionPrefix.size()));
  }
  const std::string_view word = get_method_characters(partial_line);
  if (word.size() < partial_line.size()) {
    return !get_method(partial_line).empty() && is_likely_method(word);
  }
  return is_likely_method(word) ||
         std::ranges::any_of(kStandardMethods, [&](auto method) { return starts_with_ignoring_case(method, word); });
}

bool is_unmistakable(const RequestLine& line) {
  // An underscore marks an extension such as CCM_POST.
  const auto overlaps_method = [&](std::string_view standard) {
    const bool is_suffix =
        line.method.ends_with(standard) && !line.method.substr(0, line.method.size() - standard.size()).ends_with('_');
    return is_suffix || standard.ends_with(line.method);
  };
  const bool has_clear_method =
      is_standard_method(line.method) ||
      (is_likely_method(line.method) && std::ranges::none_of(kStandardMethods, overlaps_method));
  const bool has_clear_target =
      line.url.starts_with('/') || line.url == "*" || line.url.find(':') != std::string_view::npos;
  return has_clear_method && has_clear_target && line.version.size() <= kVersionBytes &&
         line.version != kSimpleHttpVersion;
}

bool starts_with_unmistakable_request(std::string_view text) {
  const auto line = parse_request_start(text);
  return line && is_unmistakable(*line);
}

std::optional<uint64_t> parse_content_length(std::string_view value) {
  const auto parse_first = [&] { return parse_integer<uint64_t>(trim_blanks(value.substr(0, value.find(',')))); };
  const std::optional<uint64_t> length = parse_first();
  for (size_t comma = value.find(','); comma != std::string_view::npos; comma = value.find(',')) {
    value.remove_prefix(comma + 1);
    if (parse_first() != length) {
      return std::nullopt;
    }
  }
  return length;
}

void HttpFields::add_request_line(const RequestLine& line) {
  bytes.reserve(kTypicalBytes);
  append_field(bytes, FieldId::kHttpMethod, line.method);
  append_field(bytes, FieldId::kHttpUrl, line.url);
  if (!line.version.empty()) {
    append_field(bytes, FieldId::kHttpProtocol, line.version);
  }
  if (const std::string_view host = get_target_host(line); !host.empty()) {
    add_host(host);
  }
}

void HttpFields::add_request_field(std::string_view name, std::string_view value) {
  if (equals_ignoring_case(name, "host")) {
    add_host(value);
  } else if (equals_ignoring_case(name, "user-agent") && mark_first_occurrence(FieldId::kHttpUserAgent)) {
    append_field(bytes, FieldId::kHttpUserAgent, value);
  } else if (equals_ignoring_case(name, "referer") && mark_first_occurrence(FieldId::kHttpReferer)) {
    append_field(bytes, FieldId::kHttpReferer, value);
  }
}

void HttpFields::add_response_field(std::string_view name, std::string_view value) {
  if (equals_ignoring_case(name, "content-type") && mark_first_occurrence(FieldId::kHttpContentType)) {
    append_field(bytes, FieldId::kHttpContentType, value.substr(0, value.find(';')));
  }
}

bool HttpFields::mark_first_occurrence(FieldId id) {
  const uint32_t bit = 1U << static_cast<uint32_t>(id);
  return (std::exchange(seen_ids, seen_ids | bit) & bit) == 0;
}

/// Appends a lowercase host name without IPv6 brackets, and a port if `host` has one.
void HttpFields::add_host(std::string_view host) {
  if (!mark_first_occurrence(FieldId::kHttpHostname)) {
    return;
  }
  host = host.substr(0, kMaxFieldBytes);
  const size_t colon = host.rfind(':');
  const bool can_have_port = colon != std::string_view::npos && (host.find(':') == colon || host[colon - 1] == ']');
  const auto port = can_have_port ? parse_integer<uint16_t>(host.substr(colon + 1)) : std::nullopt;
  if (port || (can_have_port && colon + 1 == host.size())) {
    host = host.substr(0, colon);
  }
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  append_field(bytes, FieldId::kHttpHostname, host);
  const auto name = bytes.end() - static_cast<ptrdiff_t>(host.size());
  std::transform(name, bytes.end(), name, to_lowercase);
  if (port) {
    append_field(bytes, FieldId::kHttpPort, *port);
  }
}

bool is_basic_authorization(std::string_view name, std::string_view value) {
  return (equals_ignoring_case(name, "authorization") || equals_ignoring_case(name, "proxy-authorization")) &&
         starts_with_ignoring_case(value, "basic ");
}

}  // namespace eagerpipe
