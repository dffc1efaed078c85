#include "stages/decode/http2_analyzer.h"

#include "stages/decode/line_reader.h"
#include "stages/decode/wire_reader.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kPrefaceRest = "\r\nSM\r\n\r\n";
constexpr size_t kFrameHeaderBytes = 9;
/// Servers refuse far smaller header lists.
constexpr size_t kMaxBlockBytes = 256U << 10;
constexpr size_t kMaxExchangeCount = 256;

enum FrameType : uint8_t { kHeadersFrame = 1, kSettingsFrame = 4, kPushPromiseFrame = 5, kContinuationFrame = 9 };
enum FrameFlag : uint8_t { kEndHeadersFlag = 0x04, kPaddedFlag = 0x08, kPriorityFlag = 0x20 };

struct FrameHeader {
  uint32_t payload_bytes = 0;
  uint32_t type = 0;
  uint32_t flags = 0;
  uint32_t stream_id = 0;

  bool has_block_fragment() const {
    return type == kHeadersFrame || type == kPushPromiseFrame || type == kContinuationFrame;
  }
};

FrameHeader parse_frame_header(ByteView bytes) {
  WireReader reader(bytes);
  return {reader.read_integer(3), reader.read_integer(1), reader.read_integer(1), reader.read_integer(4) & 0x7fffffff};
}

/// Collects the event fields of one header block, whose pseudo-header fields come first.
class BlockReader {
 public:
  void add_field(Direction direction, std::string_view name, std::string_view value) {
    value = value.substr(0, LineReader::kMaxLineBytes);
    if (direction == kToClient) {
      if (name == ":status" && fields_.bytes.empty() && parse_integer<uint16_t>(value) >= 200) {
        append_field(fields_.bytes, FieldId::kHttpStatus, parse_integer<uint16_t>(value).value_or(0));
      } else if (!fields_.bytes.empty()) {
        fields_.add_response_field(name, value);
      }
    } else if (name.starts_with(':')) {
      // One byte of a block can name a long value, so only the first of each is copied.
      std::string* const part = name == ":method"      ? &method_
                                : name == ":path"      ? &path_
                                : name == ":authority" ? &authority_
                                                       : nullptr;
      if (part != nullptr && part->empty()) {
        *part = value;
      }
    } else if (begin_request()) {
      fields_.add_request_field(name, value);
      has_login_ |= is_basic_authorization(name, value);
    }
  }

  /// Empty for trailers and interim responses.
  Bytes take_fields() {
    begin_request();
    return std::move(fields_.bytes);
  }

  bool has_login() const { return has_login_; }

 private:
  /// Returns false if the block is no request.
  bool begin_request() {
    if (fields_.bytes.empty() && !method_.empty()) {
      fields_.add_request_line({method_, path_.empty() ? authority_ : path_, "HTTP/2"});
      if (!authority_.empty()) {
        fields_.add_request_field("host", authority_);
      }
    }
    return !method_.empty();
  }

  std::string method_;
  std::string path_;
  std::string authority_;
  HttpFields fields_;
  bool has_login_ = false;
};

}  // namespace

bool starts_with_http2_settings(ByteView bytes) {
  constexpr size_t kSettingBytes = 6;
  if (bytes.size() < kFrameHeaderBytes || bytes[3] != kSettingsFrame) {
    return false;
  }
  // An empty frame is valid too, but its eight zero bytes are common in other protocols.
  const FrameHeader header = parse_frame_header(bytes);
  return header.payload_bytes > 0 && header.payload_bytes < 256 && header.payload_bytes % kSettingBytes == 0 &&
         header.flags == 0 && header.stream_id == 0;
}

Http2Analyzer::Http2Analyzer() {
  sides_[kToServer].unused_bytes = kPrefaceRest.size();
}

void Http2Analyzer::process(Direction direction, ByteView payload, bool& has_reported_login, AnalyzerContext& context) {
  Side& side = sides_[direction];
  const auto fill_frame = [&](size_t size) {
    append_bytes(side.frame, take_prefix(payload, size - std::min(size, side.frame.size())));
    return side.frame.size() >= size;
  };
  while (!side.is_stopped && !context.defer_if_full(payload)) {
    side.unused_bytes -= take_prefix(payload, side.unused_bytes).size();
    if (side.frame.empty() && side.block_stream_id == 0) {
      side.block_time_ns = context.time_ns;
    }
    if (!fill_frame(kFrameHeaderBytes)) {
      return;
    }
    const FrameHeader header = parse_frame_header(side.frame);
    // Exactly the CONTINUATION frames of its stream follow an unfinished block.
    const bool is_in_order = side.block_stream_id == 0
                                 ? header.type != kContinuationFrame
                                 : header.type == kContinuationFrame && header.stream_id == side.block_stream_id;
    bool is_readable = is_in_order;
    if (!header.has_block_fragment()) {
      side.unused_bytes = header.payload_bytes;
    } else if (!is_in_order || header.stream_id == 0 || side.block.size() + header.payload_bytes > kMaxBlockBytes) {
      is_readable = false;
    } else if (fill_frame(kFrameHeaderBytes + header.payload_bytes)) {
      is_readable = process_header_frame(direction, has_reported_login, context);
    } else {
      return;
    }
    if (!is_readable) {
      stop_side(direction, context);
    }
    side.frame = Bytes();
  }
}

void Http2Analyzer::skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  if (Side& side = sides_[direction]; gap_bytes <= side.unused_bytes) {
    side.unused_bytes -= gap_bytes;
  } else {
    stop_side(direction, context);
  }
}

void Http2Analyzer::finish(AnalyzerContext& context) {
  for (const Exchange& exchange : std::exchange(exchanges_, {})) {
    if (exchange.is_request) {
      context.emit_event(EventType::kHttp, exchange.fields, exchange.time_ns);
    }
  }
}

size_t Http2Analyzer::get_buffered_bytes() const {
  size_t size = sizeof *this;
  for (const Side& side : sides_) {
    size += side.frame.size() + side.block.size() + side.decoder.get_buffered_bytes();
  }
  for (const Exchange& exchange : exchanges_) {
    size += sizeof exchange + std::max(exchange.fields.size(), HttpFields::kTypicalBytes);
  }
  return size;
}

bool Http2Analyzer::process_header_frame(Direction direction, bool& has_reported_login, AnalyzerContext& context) {
  Side& side = sides_[direction];
  const FrameHeader header = parse_frame_header(side.frame);
  WireReader reader(ByteView(side.frame).subspan(kFrameHeaderBytes));
  size_t padding_bytes = 0;
  if (header.type != kContinuationFrame) {
    side.block_stream_id = header.stream_id;
    side.is_block_promise = header.type == kPushPromiseFrame;
    padding_bytes = (header.flags & kPaddedFlag) != 0 ? reader.read_integer(1) : 0;
    // The promised stream, or the dependency and the weight.
    reader.read_bytes(side.is_block_promise ? 4 : (header.flags & kPriorityFlag) != 0 ? 5 : 0);
  }
  append_bytes(side.block, reader.read_bytes(reader.get_remaining().size() - padding_bytes));
  return reader.is_valid() &&
         ((header.flags & kEndHeadersFlag) == 0 || process_block(direction, has_reported_login, context));
}

bool Http2Analyzer::process_block(Direction direction, bool& has_reported_login, AnalyzerContext& context) {
  Side& side = sides_[direction];
  BlockReader reader;
  if (!side.decoder.decode_block(std::exchange(side.block, {}), [&](std::string_view name, std::string_view value) {
        reader.add_field(direction, name, value);
      })) {
    return false;
  }
  if (reader.has_login() && !std::exchange(has_reported_login, true)) {
    context.emit_login("basic", side.block_time_ns);
  }
  Exchange exchange{std::exchange(side.block_stream_id, 0), side.block_time_ns, direction == kToServer,
                    reader.take_fields()};
  // A pushed response has an even stream, and no request from the client.
  if (!exchange.fields.empty() && !side.is_block_promise && exchange.stream_id % 2 == 1) {
    add_exchange(std::move(exchange), context);
  }
  return true;
}

void Http2Analyzer::add_exchange(Exchange exchange, AnalyzerContext& context) {
  const auto other = std::ranges::find_if(exchanges_, [&](const Exchange& waiting) {
    return waiting.stream_id == exchange.stream_id && waiting.is_request != exchange.is_request;
  });
  if (other != exchanges_.end()) {
    Exchange& request = exchange.is_request ? exchange : *other;
    append_bytes(request.fields, exchange.is_request ? other->fields : exchange.fields);
    context.emit_event(EventType::kHttp, request.fields, request.time_ns);
    exchanges_.erase(other);
    return;
  }
  // Clients open streams in ascending order. A response whose request is gone must not displace a waiting request.
  if (!exchange.is_request && std::ranges::any_of(exchanges_, [&](const Exchange& waiting) {
        return waiting.is_request && waiting.stream_id > exchange.stream_id;
      })) {
    return;
  }
  exchanges_.push_back(std::move(exchange));
  if (const Exchange& oldest = exchanges_.front(); exchanges_.size() > kMaxExchangeCount) {
    if (oldest.is_request) {
      context.emit_event(EventType::kHttp, oldest.fields, oldest.time_ns);
    }
    exchanges_.erase(exchanges_.begin());
  }
}

void Http2Analyzer::stop_side(Direction direction, AnalyzerContext& context) {
  sides_[direction] = {.is_stopped = true};
  context.report_anomaly("http2.unreadable_headers");
}

}  // namespace eagerpipe
