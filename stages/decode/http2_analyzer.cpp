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

enum FrameType : uint8_t {
  kHeadersFrame = 1,
  kResetFrame = 3,
  kSettingsFrame = 4,
  kPushPromiseFrame = 5,
  kPingFrame = 6,
  kGoAwayFrame = 7,
  kWindowUpdateFrame = 8,
  kContinuationFrame = 9
};
enum FrameFlag : uint8_t { kEndHeadersFlag = 0x04, kPaddedFlag = 0x08, kPriorityFlag = 0x20 };

struct FrameHeader {
  uint32_t payload_bytes = 0;
  uint32_t type = 0;
  uint32_t flags = 0;
  uint32_t stream_id = 0;

  bool has_block_fragment() const {
    return type == kHeadersFrame || type == kPushPromiseFrame || type == kContinuationFrame;
  }

  /// Whether it has the type, flags, stream and size that a usual frame has.
  bool is_plausible() const {
    constexpr uint32_t kDefinedFlags = 0x2d;
    const bool is_of_connection = type == kSettingsFrame || type == kPingFrame || type == kGoAwayFrame;
    return type <= kContinuationFrame && (flags & ~kDefinedFlags) == 0 && payload_bytes <= 1U << 20 &&
           (type == kWindowUpdateFrame || is_of_connection == (stream_id == 0));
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
    if (name.empty()) {
      has_unknown_field_ = true;
    } else if (direction == kToClient) {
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

  /// Empty for trailers and interim responses, and if the method or the path is a lost table entry.
  Bytes take_fields() {
    begin_request();
    return std::move(fields_.bytes);
  }

  bool has_login() const { return has_login_; }

 private:
  /// Returns false if the block is no request.
  bool begin_request() {
    if (fields_.bytes.empty() && !method_.empty() && (!path_.empty() || !has_unknown_field_)) {
      fields_.add_request_line({method_, path_.empty() ? authority_ : path_, "HTTP/2"});
      if (!authority_.empty()) {
        fields_.add_request_field("host", authority_);
      }
    }
    return !fields_.bytes.empty();
  }

  std::string method_;
  std::string path_;
  std::string authority_;
  HttpFields fields_;
  bool has_login_ = false;
  bool has_unknown_field_ = false;
};

size_t get_exchange_bytes(const Bytes& fields) {
  constexpr size_t kOverheadBytes = 96;
  return kOverheadBytes + std::max(fields.size(), HttpFields::kTypicalBytes);
}

}  // namespace

bool starts_with_http2_settings(ByteView bytes) {
  constexpr size_t kSettingBytes = 6;
  if (bytes.size() < kFrameHeaderBytes || bytes[3] != kSettingsFrame) {
    return false;
  }
  // The eight zero bytes of an empty frame are common in other protocols, so another frame must follow.
  if (to_text(bytes).starts_with(kEmptyHttp2Settings)) {
    return bytes.size() >= 2 * kFrameHeaderBytes && parse_frame_header(bytes.subspan(kFrameHeaderBytes)).is_plausible();
  }
  const FrameHeader header = parse_frame_header(bytes);
  return header.payload_bytes < 256 && header.payload_bytes % kSettingBytes == 0 && header.flags == 0 &&
         header.stream_id == 0;
}

bool starts_with_http2_frames(ByteView bytes) {
  const FrameHeader header = parse_frame_header(bytes);
  const size_t end = kFrameHeaderBytes + header.payload_bytes;
  return header.is_plausible() && header.type != kContinuationFrame &&
         (end == bytes.size() ||
          (end + kFrameHeaderBytes <= bytes.size() && parse_frame_header(bytes.subspan(end)).is_plausible()));
}

std::optional<Direction> detect_http2_direction(ByteView bytes) {
  // The indexed fields of HPACK's static table for GET and POST, and for the statuses 200 to 500.
  constexpr uint32_t kGetField = 0x82;
  constexpr uint32_t kPostField = 0x83;
  constexpr uint32_t kFirstStatusField = 0x88;
  constexpr uint32_t kLastStatusField = 0x8e;
  while (starts_with_http2_frames(bytes)) {
    const FrameHeader header = parse_frame_header(take_prefix(bytes, kFrameHeaderBytes));
    WireReader reader(take_prefix(bytes, header.payload_bytes));
    if (header.type == kHeadersFrame && (header.flags & kEndHeadersFlag) != 0 && header.stream_id % 2 == 1) {
      reader.read_bytes(((header.flags & kPaddedFlag) != 0 ? 1 : 0) + ((header.flags & kPriorityFlag) != 0 ? 5 : 0));
      const uint32_t field = reader.read_integer(1);
      if (field == kGetField || field == kPostField || (field >= kFirstStatusField && field <= kLastStatusField)) {
        return field <= kPostField ? kToServer : kToClient;
      }
    }
  }
  return std::nullopt;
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
  if (side.is_searching && starts_with_http2_frames(payload)) {
    side.is_searching = false;
    side.has_loss = true;
    side.decoder.forget_entries();
  }
  while (!side.is_searching && !context.defer_if_full(payload)) {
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
    bool is_readable = is_in_order && (!side.has_loss || header.is_plausible());
    if (!header.has_block_fragment()) {
      side.unused_bytes = header.payload_bytes;
      if (header.type == kResetFrame && is_readable) {
        reset_stream(direction, header.stream_id, context);
      }
    } else if (!is_readable || header.stream_id == 0 || side.block.size() + header.payload_bytes > kMaxBlockBytes) {
      is_readable = false;
    } else if (fill_frame(kFrameHeaderBytes + header.payload_bytes)) {
      is_readable = process_header_frame(direction, has_reported_login, context);
    } else {
      return;
    }
    if (!is_readable) {
      report_loss(direction, context);
    }
    side.frame = Bytes();
  }
}

void Http2Analyzer::skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  if (Side& side = sides_[direction]; gap_bytes <= side.unused_bytes) {
    side.unused_bytes -= gap_bytes;
  } else {
    report_loss(direction, context);
  }
}

void Http2Analyzer::lose_frames(Direction direction) {
  Side& side = sides_[direction];
  side = {.decoder = std::move(side.decoder), .is_searching = true, .has_loss = side.has_loss};
}

void Http2Analyzer::compare_positions(int64_t acknowledgment_number, int64_t response_end_sequence_number) {
  if (first_acknowledgment_number_ == TcpPositionRecord::kUnknown) {
    first_acknowledgment_number_ = acknowledgment_number;
  }
  lacks_responses_ = acknowledgment_number == TcpPositionRecord::kUnknown ||
                     acknowledgment_number > std::max(response_end_sequence_number, first_acknowledgment_number_);
}

void Http2Analyzer::trim_queues(AnalyzerContext& context) {
  for (const Direction direction : {kToServer, kToClient}) {
    while (exchanges_[direction].size() > kMaxWaitingCount) {
      release_exchange(direction, exchanges_[direction].begin(), context);
    }
  }
}

void Http2Analyzer::finish(AnalyzerContext& context) {
  while (!exchanges_[kToServer].empty()) {
    release_exchange(kToServer, exchanges_[kToServer].begin(), context);
  }
}

size_t Http2Analyzer::get_buffered_bytes() const {
  size_t size = sizeof *this + exchange_bytes_;
  for (const Side& side : sides_) {
    size += side.frame.size() + side.block.size() + side.decoder.get_buffered_bytes();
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
  const uint32_t stream_id = exchange.stream_id;
  // A pushed response has an even stream, and no request from the client.
  if (!exchange.fields.empty() && !side.is_block_promise && exchange.stream_id % 2 == 1) {
    if (exchange.is_request && side.has_loss) {
      append_inferred_boundary(exchange.fields, "request");
    }
    add_exchange(std::move(exchange), context);
  }
  // The request of a response that still waits for one of the client's earlier streams was lost or unreadable.
  last_stream_id_ = direction == kToServer ? std::max(last_stream_id_, stream_id) : last_stream_id_;
  for (Exchanges& responses = exchanges_[kToClient];
       !responses.empty() && responses.begin()->first <= last_stream_id_;) {
    take_exchange(kToClient, responses.begin());
  }
  return true;
}

void Http2Analyzer::add_exchange(Exchange exchange, AnalyzerContext& context) {
  const Direction direction = exchange.is_request ? kToServer : kToClient;
  const Direction opposite = exchange.is_request ? kToClient : kToServer;
  Exchanges& others = exchanges_[opposite];
  if (const auto position = others.lower_bound(exchange.stream_id);
      position != others.end() && position->first == exchange.stream_id) {
    Exchange other = take_exchange(opposite, position);
    Exchange& request = exchange.is_request ? exchange : other;
    append_bytes(request.fields, exchange.is_request ? other.fields : exchange.fields);
    const bool has_status = !(exchange.is_request ? other : exchange).fields.empty();
    if (has_status && sides_[kToClient].has_loss && !find_field(request.fields, FieldId::kHttpInferredBoundary)) {
      append_inferred_boundary(request.fields, "response");
    }
    context.emit_event(EventType::kHttp, request.fields, request.time_ns);
    return;
  }
  insert_exchange(std::move(exchange));
  Exchanges& waiting = exchanges_[direction];
  if (waiting.size() <= kMaxWaitingCount) {
    return;
  }
  const Side& server = sides_[kToClient];
  const bool may_wait_in_vain = direction == kToClient || lacks_responses_ || server.is_searching || server.has_loss;
  // Long polls are older than any lag, so up to kMaxWaitingCount of them must not count as evidence.
  const size_t index = context.flow.is_two_way() ? kMaxWaitingCount : 0;
  if (exchange_bytes_ > kMaxPipelineBytes ||
      (may_wait_in_vain &&
       !may_lag(std::next(waiting.begin(), static_cast<ptrdiff_t>(index))->second.time_ns, context))) {
    release_exchange(direction, waiting.begin(), context);
  }
}

void Http2Analyzer::reset_stream(Direction direction, uint32_t stream_id, AnalyzerContext& context) {
  if (direction == kToClient) {
    // A reset may also follow a complete response.
    if (exchanges_[kToServer].contains(stream_id)) {
      add_exchange({.stream_id = stream_id}, context);
    }
    return;
  }
  // The response may already be on its way.
  Exchanges& requests = exchanges_[kToServer];
  if (requests.contains(stream_id)) {
    cancelled_stream_ids_.insert(stream_id);
  }
  if (cancelled_stream_ids_.size() > kMaxWaitingCount) {
    release_exchange(kToServer, requests.lower_bound(*cancelled_stream_ids_.begin()), context);
  }
}

void Http2Analyzer::release_exchange(Direction direction, Exchanges::iterator position, AnalyzerContext& context) {
  if (const Exchange exchange = take_exchange(direction, position); exchange.is_request) {
    context.emit_event(EventType::kHttp, exchange.fields, exchange.time_ns);
  }
}

void Http2Analyzer::insert_exchange(Exchange exchange) {
  exchange_bytes_ += get_exchange_bytes(exchange.fields);
  const uint32_t stream_id = exchange.stream_id;
  exchanges_[exchange.is_request ? kToServer : kToClient].emplace(stream_id, std::move(exchange));
}

Http2Analyzer::Exchange Http2Analyzer::take_exchange(Direction direction, Exchanges::iterator position) {
  if (direction == kToServer) {
    cancelled_stream_ids_.erase(position->first);
  }
  exchange_bytes_ -= get_exchange_bytes(position->second.fields);
  return std::move(exchanges_[direction].extract(position).mapped());
}

std::vector<Http2Analyzer::Exchange> Http2Analyzer::list_exchanges() const {
  std::vector<Exchange> list;
  for (const Exchanges& exchanges : exchanges_) {
    for (const auto& [stream_id, exchange] : exchanges) {
      list.push_back(exchange);
    }
  }
  return list;
}

void Http2Analyzer::report_loss(Direction direction, AnalyzerContext& context) {
  lose_frames(direction);
  context.report_anomaly("http2.unreadable_headers");
}

}  // namespace eagerpipe
