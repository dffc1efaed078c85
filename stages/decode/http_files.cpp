#include "stages/decode/http_files.h"

#include <zlib.h>

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxCompressedBytes = 4U << 20;
/// A body is decompressed up to this size and this many times its own, so that the work stays in proportion to the
/// input.
constexpr uint64_t kMaxDecompressedBytes = 64U << 20;
constexpr uint64_t kMaxCompressionRatio = 256;

/// Returns the decoded path of `url`, without repeated slashes.
std::string get_path(std::string_view url) {
  url = url.substr(0, url.find_first_of("?#"));
  if (const size_t scheme_end = url.find("://"); !url.starts_with('/') && scheme_end != std::string_view::npos) {
    url.remove_prefix(std::min(url.find('/', scheme_end + 3), url.size()));
  }
  std::string path = decode_percent_escapes(url);
  const auto repeats = std::ranges::unique(path, [](char left, char right) { return left == '/' && right == '/'; });
  path.erase(repeats.begin(), repeats.end());
  return path;
}

/// Parses "bytes FIRST-LAST/SIZE". Returns nothing if that is the whole file.
std::optional<std::array<uint64_t, 2>> parse_partial_range(std::string_view value) {
  take_word(value);
  const std::string_view range = value.substr(0, value.find('/'));
  const auto first = parse_integer<uint64_t>(range.substr(0, range.find('-')));
  const auto last = parse_integer<uint64_t>(range.substr(range.find('-') + 1));
  if (!first || !last || (*first == 0 && parse_integer<uint64_t>(value.substr(value.find('/') + 1)) == *last + 1)) {
    return std::nullopt;
  }
  return std::array{*first, *last};
}

/// Servers send "deflate" with and without the header of RFC 1950.
int get_window_bits(ByteView body) {
  constexpr int kHeaderDetection = 32;
  const bool has_header =
      body.size() >= 2 && (body[0] == 0x1f || ((body[0] & 15) == Z_DEFLATED && (body[0] << 8 | body[1]) % 31 == 0));
  return has_header ? MAX_WBITS + kHeaderDetection : -MAX_WBITS;
}

}  // namespace

void HttpFiles::begin_head(Direction direction, size_t line_bytes, AnalyzerContext& context) {
  // An empty line can precede the start line, and its CR can have come without its LF.
  if (body_bytes_ <= line_bytes + 3) {
    body_bytes_ = 0;
  }
  add_gap(0);
  end_body(direction, false, context);
  head_ = {};
}

void HttpFiles::add_header_field(std::string_view name, std::string_view value) {
  if (equals_ignoring_case(name, "content-disposition")) {
    head_.file_name = get_field_parameter(value, "filename");
  } else if (equals_ignoring_case(name, "content-type") && starts_with_ignoring_case(value, "multipart/form-data")) {
    head_.boundary = get_field_parameter(value, "boundary");
  } else if (equals_ignoring_case(name, "content-encoding") && !equals_ignoring_case(value, "identity")) {
    head_.content_encoding = value;
  } else if (equals_ignoring_case(name, "content-range")) {
    head_.range = parse_partial_range(value);
  }
}

void HttpFiles::begin_body(Direction direction, Bytes http_fields, bool lasts_until_close, AnalyzerContext& context) {
  ++message_count_;
  http_fields_ = std::move(http_fields);
  lasts_until_close_ = lasts_until_close;
  if (direction == kToServer && !head_.boundary.empty() && head_.content_encoding.empty()) {
    remove_long_fields(http_fields_);
    form_.emplace(head_.boundary);
    return;
  }
  const std::string_view url = find_field(http_fields_, FieldId::kHttpUrl).value_or(Field{}).value;
  file_.emplace(head_.file_name.empty() ? get_path(url) : head_.file_name, context.file_settings);
  is_buffering_ = !head_.range && is_one_of(head_.content_encoding, {"gzip", "x-gzip", "deflate"});
}

void HttpFiles::append(Direction direction, std::string_view bytes, AnalyzerContext& context) {
  if (!file_ && !form_) {
    return;
  }
  body_bytes_ += bytes.size();
  time_ns_ = context.time_ns;
  if (form_) {
    form_->append(bytes, {&context.file_settings,
                          [&](const FileHasher& file, bool has_end) { emit_file(direction, file, has_end, context); }});
    return;
  }
  if (body_bytes_ > kMaxCompressedBytes) {
    release_buffer();
  }
  is_buffering_ ? append_bytes(compressed_, to_bytes(bytes)) : file_->append(to_bytes(bytes));
}

void HttpFiles::add_gap(uint64_t size) {
  if (form_) {
    form_->add_gap();
  } else if (file_) {
    release_buffer();
    file_->add_gap(size);
  }
}

void HttpFiles::release_buffer() {
  if (std::exchange(is_buffering_, false) && file_) {
    file_->append(std::exchange(compressed_, {}));
  }
}

void HttpFiles::end_body(Direction direction, bool has_end, AnalyzerContext& context) {
  if (form_) {
    form_->finish(has_end, {nullptr, [&](const FileHasher& file, bool has_part_end) {
                              emit_file(direction, file, has_part_end, context);
                            }});
  } else if (file_ && body_bytes_ > 0) {
    if (is_buffering_) {
      const bool has_content_end = decompress();
      if (has_content_end || file_->get_size() > 0) {
        has_end = has_content_end;
        head_.content_encoding.clear();
      } else {
        release_buffer();
      }
    }
    emit_file(direction, *file_, has_end, context);
  }
  file_.reset();
  form_.reset();
  compressed_ = Bytes();
  http_fields_ = Bytes();
  body_bytes_ = 0;
  lasts_until_close_ = is_buffering_ = false;
}

bool HttpFiles::decompress() {
  z_stream stream{.next_in = compressed_.data(), .avail_in = static_cast<uInt>(compressed_.size())};
  if (inflateInit2(&stream, get_window_bits(compressed_)) != Z_OK) {
    throw std::bad_alloc();
  }
  const uint64_t max_bytes = std::min(kMaxDecompressedBytes, kMaxCompressionRatio * compressed_.size());
  std::array<uint8_t, 16U << 10> buffer{};
  int status = Z_OK;
  while (status == Z_OK && file_->get_size() < max_bytes) {
    stream.next_out = buffer.data();
    stream.avail_out = buffer.size();
    status = inflate(&stream, Z_NO_FLUSH);
    file_->append(ByteView(buffer).first(buffer.size() - stream.avail_out));
    // A gzip file is a series of members.
    if (status == Z_STREAM_END && stream.avail_in >= 2 && stream.next_in[0] == 0x1f && stream.next_in[1] == 0x8b) {
      status = inflateReset(&stream);
    }
  }
  inflateEnd(&stream);
  return status == Z_STREAM_END;
}

void HttpFiles::emit_file(Direction direction, const FileHasher& file, bool has_end, AnalyzerContext& context) {
  Bytes& fields = context.begin_fields();
  append_bytes(fields, http_fields_);
  file.append_fields(fields, has_end && !head_.range, direction, message_count_ - 1);
  if (head_.range) {
    append_integer64_field(fields, FieldId::kFileStart, (*head_.range)[0]);
    append_integer64_field(fields, FieldId::kFileEnd, (*head_.range)[1]);
  }
  if (!head_.content_encoding.empty()) {
    append_field(fields, FieldId::kFileContentEncoding, head_.content_encoding);
  }
  context.emit_transaction(EventType::kFileInfo, fields, time_ns_, file_count_++);
}

size_t HttpFiles::get_buffered_bytes() const {
  return sizeof *this + head_.file_name.size() + head_.boundary.size() + head_.content_encoding.size() +
         http_fields_.size() + compressed_.size() + (file_ ? file_->get_buffered_bytes() : 0) +
         (form_ ? form_->get_buffered_bytes() : 0);
}

}  // namespace eagerpipe
