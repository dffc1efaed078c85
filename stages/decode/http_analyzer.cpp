#include "stages/decode/http_analyzer.h"

#include "stages/decode/ssh_analyzer.h"
#include "stages/decode/tls_analyzer.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr int64_t kUnknown = TcpPositionRecord::kUnknown;
constexpr uint16_t kContinueStatus = 100;
constexpr uint16_t kSwitchingProtocolsStatus = 101;

bool starts_with_blank(std::string_view text) {
  return text.starts_with(' ') || text.starts_with('\t');
}

bool is_final_status(uint16_t status) {
  return status >= 200 || status == kSwitchingProtocolsStatus;
}

/// Moves the head out of `message`, which keeps its numbers.
HttpMessage take_head(HttpMessage& message) {
  HttpMessage head = std::move(message);
  message = {head.time_ns, head.sequence_number, head.acknowledgment_number};
  return head;
}

}  // namespace

void HttpAnalyzer::Side::begin_body() {
  // A response body that lasts until the close is searched for status lines like any unparsed bytes, because some
  // servers omit the length of an empty body and keep the connection.
  const bool has_length = framing == Framing::kLength && remaining_bytes > 0;
  phase = framing == Framing::kChunked ? Phase::kChunkSize : has_length ? Phase::kBody : Phase::kStartLine;
}

uint64_t HttpAnalyzer::Side::skip_body(uint64_t size) {
  size = std::min(size, remaining_bytes);
  remaining_bytes -= size;
  if (remaining_bytes == 0) {
    phase = phase == Phase::kBody ? Phase::kStartLine : Phase::kChunkEnd;
  }
  return size;
}

void HttpAnalyzer::Side::note_loss(Loss loss, int64_t sequence_number) {
  if (message.preceding_loss == Loss::kNone) {
    message.loss_sequence_number = sequence_number;
  }
  message.preceding_loss = std::max(message.preceding_loss, loss);
  message.follows_omitted_body = false;
}

void HttpAnalyzer::Side::mark_start(std::string_view input, const AnalyzerContext& context) {
  message.time_ns = context.time_ns;
  message.sequence_number = context.get_sequence_number(input.size());
  message.acknowledgment_number = context.acknowledgment_number;
  message.start = input.size() == payload_bytes ? payload_start : RequestStart::kElsewhere;
  message.idle_ms = input.size() == payload_bytes ? context.idle_ms : 0;
}

void HttpAnalyzer::lose_start(Direction direction, Loss loss, int64_t acknowledgment_number) {
  sides_[direction].note_loss(loss, kUnknown);
  if (direction == kToServer) {
    client_acknowledgment_number_ = acknowledgment_number;
    is_before_first_segment_ = loss == Loss::kPossible && acknowledgment_number == kUnknown;
  }
}

void HttpAnalyzer::begin_client_segment(AnalyzerContext& context) {
  const bool has_reply =
      std::exchange(client_acknowledgment_number_, context.acknowledgment_number) < context.acknowledgment_number;
  if (has_reply) {
    matcher_.end_unverified_requests(context);
  }
  // What a client sends in reply to an interim response is a body.
  const bool is_after_interim_response =
      interim_sequence_number_ != kUnknown && context.acknowledgment_number == sides_[kToClient].end_sequence_number;
  sides_[kToServer].payload_start = std::exchange(is_before_first_segment_, false) ? RequestStart::kFirstSegment
                                    : has_reply && !is_after_interim_response      ? RequestStart::kAfterReply
                                                                                   : RequestStart::kElsewhere;
}

void HttpAnalyzer::skip_unparsed_text(Direction direction, int64_t sequence_number, AnalyzerContext& context) {
  sides_[direction].note_loss(Loss::kPossible, sequence_number);
  if (direction == kToServer) {
    matcher_.refute_unverified_requests(context);
  }
}

bool HttpAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  Side& side = sides_[direction];
  side.stream_bytes += payload.size();
  side.end_sequence_number = context.end_sequence_number;
  side.payload_bytes = payload.size();
  if (direction == kToServer) {
    begin_client_segment(context);
  }
  if (side.phase == Phase::kStartLine) {
    // What was kept of unparsed bytes must not become the start of this segment's method.
    if (side.message.preceding_loss != Loss::kNone && !side.lines.get_partial_line().empty() &&
        starts_with_unmistakable_request(to_text(payload))) {
      side.lines.clear();
    }
    side.can_start_message = true;
  }
  return resume(direction, payload, context);
}

bool HttpAnalyzer::resume(Direction direction, ByteView payload, AnalyzerContext& context) {
  Side& side = sides_[direction];
  std::string_view input = to_text(payload);
  while (!input.empty() && side.phase != Phase::kUpgraded) {
    const Phase phase = side.phase;
    const std::string_view start = input;
    if (side.is_in_body()) {
      input.remove_prefix(side.skip_body(input.size()));
    } else if (side.phase == Phase::kHeaders) {
      read_header_line(direction, input, context);
    } else if (side.phase == Phase::kStartLine) {
      if (!read_start_line(direction, input, context)) {
        context.tunneled_payload = to_bytes(input);
        return false;
      }
    } else if (side.phase == Phase::kPossibleBody) {
      read_possible_body(direction, input, context);
    } else if (side.phase == Phase::kHttp2 && http2_) {
      if (direction == kToServer) {
        http2_->compare_positions(client_acknowledgment_number_, sides_[kToClient].end_sequence_number);
      }
      http2_->process(direction, to_bytes(std::exchange(input, {})), has_reported_login_, context);
    } else {
      read_chunk_line(direction, input, context);
    }
    if (side.files) [[unlikely]] {
      update_files(direction, phase, start.substr(0, start.size() - input.size()), context);
    }
  }
  // The request of an upgrade can be captured after its response.
  return sides_[kToClient].phase != Phase::kUpgraded || matcher_.has_waiting_response() || context.deferred_bytes > 0;
}

void HttpAnalyzer::update_files(Direction direction, Phase phase, std::string_view bytes, AnalyzerContext& context) {
  Side& side = sides_[direction];
  if (!bytes.empty() && (phase == Phase::kBody || phase == Phase::kChunkData ||
                         (phase == Phase::kStartLine && side.files->lasts_until_close()))) {
    side.files->append(direction, bytes, context);
  }
  if ((side.phase == Phase::kStartLine || side.phase == Phase::kTrailers) && !side.files->lasts_until_close()) {
    side.files->end_body(direction, true, context);
  }
}

void HttpAnalyzer::finish_files(AnalyzerContext& context) {
  const Side& server = sides_[kToClient];
  if (server.files && server.files->lasts_until_close() && context.final_summary != nullptr) {
    const DirectionCounters& sent =
        context.final_summary->counters.directions[context.flow.convert_direction(kToClient)];
    server.files->end_body(
        kToClient, (sent.tcp_flags & kFin) != 0 && sent.payload_bytes + sent.gap_bytes == server.stream_bytes, context);
  }
}

bool HttpAnalyzer::accepts_tls(Direction direction) const {
  // Outside a tunnel, what a server sends between heads is a body of unknown length.
  return sides_[direction].phase == Phase::kStartLine && (direction == kToServer || has_connect_request_);
}

bool HttpAnalyzer::starts_tunneled_protocol(Direction direction, std::string_view input, AnalyzerContext& context) {
  // After a loss, a line may be part of a body.
  const bool is_complete = (context.flow.flags & FlowDescription::kHasLostSegment) == 0;
  const bool can_start_message = sides_[direction].can_start_message;
  if (has_connect_request_ && (((can_start_message || is_complete) && starts_with_ssh_banner(to_bytes(input))) ||
                               (can_start_message && starts_with_client_hello(to_bytes(input))))) {
    return true;
  }
  // A flow has one login event. The server's greeting can be captured before the CONNECT request.
  if (!is_complete || has_reported_login_ ||
      !(has_connect_request_ || (direction == kToClient && matcher_.has_waiting_response()))) {
    return false;
  }
  const size_t line_bytes = input.find('\n') + 1;
  const AppProtocol port_protocol = get_line_protocol(tunnel_port_);
  AppProtocol protocol =
      login_detector_.add_line(direction, input.substr(0, line_bytes), port_protocol, context.time_ns);
  // After a greeting, the client's first command need not be in one segment.
  if (protocol == AppProtocol::kUnknown && direction == kToServer && !starts_with_http_request(input)) {
    const AppProtocol greeting_protocol = login_detector_.greeting_protocol;
    protocol = greeting_protocol == AppProtocol::kFtp && port_protocol == AppProtocol::kSmtp ? port_protocol
                                                                                             : greeting_protocol;
  }
  has_reported_login_ = login_detector_.emit_earlier_login(protocol, context);
  context.tunneled_protocol = has_reported_login_ ? AppProtocol::kUnknown : protocol;
  return context.tunneled_protocol != AppProtocol::kUnknown;
}

bool HttpAnalyzer::skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  Side& side = sides_[direction];
  side.stream_bytes += gap_bytes;
  if (side.phase == Phase::kHttp2 && http2_) {
    http2_->skip(direction, gap_bytes, context);
    return true;
  }
  const uint64_t unparsed_bytes = gap_bytes - (side.is_in_body() ? side.skip_body(gap_bytes) : 0);
  if (side.files) {
    side.files->add_gap(gap_bytes - unparsed_bytes);
    update_files(direction, side.phase, {}, context);
  }
  if (unparsed_bytes > 0 && side.phase != Phase::kUpgraded) {
    const bool has_message_start = side.phase == Phase::kStartLine && side.message.preceding_loss == Loss::kNone;
    abandon_message(direction, context);
    if (direction == kToServer) {
      matcher_.end_unverified_requests(context);
      is_before_first_segment_ = false;
    }
    side.note_loss(has_message_start ? Loss::kCertain : Loss::kPossible, context.get_sequence_number(unparsed_bytes));
  }
  return true;
}

void HttpAnalyzer::trim_queues(AnalyzerContext& context) {
  matcher_.trim_queues(context);
  for (const Side& side : sides_) {
    if (side.files) {
      side.files->release_buffer();
    }
  }
  if (http2_) {
    http2_->trim_queues(context);
  }
}

void HttpAnalyzer::finish(AnalyzerContext& context) {
  const Side& client = sides_[kToServer];
  HttpMatcher::Ending ending;
  if (const FlowSummary* const summary = context.final_summary) {
    // A reset discards the responses that are outstanding.
    const auto& directions = summary->counters.directions;
    if (((directions[kToServer].tcp_flags | directions[kToClient].tcp_flags) & kRst) == 0) {
      ending.is_complete = summary->state == FlowState::kClosed || summary->reason == FlowEndReason::kTimeout;
      if ((context.flow.flags & (FlowDescription::kStartsAfterPause | FlowDescription::kHasLostSegment)) ==
          FlowDescription::kStartsAfterPause) {
        ending.idle_ns = get_elapsed_ns(summary->counters.end_ns, summary->time_ns);
      }
    }
    ending.response_loss = get_trailing_response_loss(*summary, context.flow);
  }
  // No request is pipelined behind one that changes the protocol.
  ending.is_complete |= has_connect_request_ || status_ == kSwitchingProtocolsStatus;
  if (client.message.preceding_loss == Loss::kNone && client.lines.get_partial_line().empty()) {
    ending.request_end_sequence_number = client.end_sequence_number;
  }
  finish_files(context);
  abandon_message(kToServer, context);
  abandon_message(kToClient, context);
  matcher_.finish(ending, context);
  if (http2_) {
    http2_->finish(context);
  }
}

Loss HttpAnalyzer::get_trailing_response_loss(const FlowSummary& summary, const FlowDescription& flow) const {
  const Side& server = sides_[kToClient];
  const DirectionCounters& sent = summary.counters.directions[flow.convert_direction(kToClient)];
  const uint64_t sent_bytes = sent.payload_bytes + sent.gap_bytes;
  if (server.phase == Phase::kPossibleBody && sent_bytes > server.stream_bytes) {
    return Loss::kCertain;  // After a HEAD request, the lost bytes are another response.
  }
  if (server.message.preceding_loss != Loss::kNone ||
      (server.phase != Phase::kStartLine && server.phase != Phase::kBody)) {
    return std::max(server.message.preceding_loss, Loss::kPossible);
  }
  const uint64_t parsed_bytes = server.stream_bytes + (server.phase == Phase::kBody ? server.remaining_bytes : 0);
  return sent_bytes == parsed_bytes                        ? Loss::kNone
         : sent_bytes > parsed_bytes && sent.gap_bytes > 0 ? Loss::kCertain
                                                           : Loss::kPossible;
}

size_t HttpAnalyzer::get_buffered_bytes() const {
  size_t size = matcher_.get_buffered_bytes() + (http2_ ? http2_->get_buffered_bytes() : 0);
  for (const Side& side : sides_) {
    size += side.lines.get_partial_line().size() + side.open_field.size() + side.message.fields.bytes.size() +
            (side.files ? side.files->get_buffered_bytes() : 0);
  }
  return size;
}

bool HttpAnalyzer::read_start_line(Direction direction, std::string_view& input, AnalyzerContext& context) {
  Side& side = sides_[direction];
  if (side.lines.get_partial_line().empty() && starts_tunneled_protocol(direction, input, context)) {
    return false;
  }
  if (side.lines.get_partial_line().empty() && side.can_start_message) {
    if (direction == kToClient && side.message.preceding_loss == Loss::kNone &&
        (context.flow.app_protocol == AppProtocol::kHttp2 || input == kEmptyHttp2Settings ||
         starts_with_http2_settings(to_bytes(input)))) {
      begin_http2(kToClient);
      return true;
    }
    // A proxy's reply or a lost preface may precede it.
    const bool has_loss = side.message.preceding_loss != Loss::kNone;
    if ((direction == kToClient || has_loss) &&
        (sides_[direction ^ 1].phase == Phase::kHttp2 || context.flow.app_protocol == AppProtocol::kHttp2) &&
        starts_with_http2_frames(to_bytes(input))) {
      begin_http2(direction);
      if (has_loss) {
        direction == kToClient ? require_http2().lose_frames(direction)
                               : require_http2().report_loss(direction, context);
      }
      return true;
    }
    side.mark_start(input, context);
  }
  const auto line = side.lines.take_line(input, context.scratch.line);
  if (!line) {
    // The end of an unparsed body has no line end, and must not hide a message that starts the next segment.
    const std::string_view partial_line = side.lines.get_partial_line();
    if (partial_line != "\r" && !(side.can_start_message && can_become_start_line(direction, partial_line))) {
      side.lines.clear();
      skip_unparsed_text(direction, side.message.sequence_number, context);
    }
  } else if (line->empty()) {
    side.can_start_message = true;
  } else if (!side.can_start_message ||
             !(direction == kToServer ? begin_request(*line, context) : begin_response(*line, context))) {
    side.can_start_message = false;
    skip_unparsed_text(direction, side.message.sequence_number, context);
  }
  return true;
}

void HttpAnalyzer::read_possible_body(Direction direction, std::string_view& input, AnalyzerContext& context) {
  constexpr size_t kMaxUndecidedBytes = 256;
  Side& side = sides_[direction];
  const size_t kept_bytes = side.lines.get_partial_line().size();
  if (kept_bytes == 0) {
    const bool has_no_reply = context.acknowledgment_number != kUnknown &&
                              context.acknowledgment_number == side.message.acknowledgment_number;
    if (direction == kToServer && (!awaits_continue_ || has_no_reply)) {
      side.begin_body();
      return;
    }
    side.mark_start(input, context);
  }
  const std::string text = std::string(side.lines.get_partial_line()).append(input.substr(0, kMaxUndecidedBytes));
  // The request can have been captured between the response's head and its body.
  const bool has_body =
      direction == kToClient && matcher_.get_answered_request_kind() == HttpMatcher::RequestKind::kOther;
  const bool may_be_start_line = !has_body && can_become_start_line(direction, text);
  if (may_be_start_line &&
      (direction == kToServer ? starts_with_unmistakable_request(text) : text.size() >= kHttp1VersionPrefix.size())) {
    side.phase = Phase::kStartLine;
    side.can_start_message = true;
    // The body may itself be an HTTP message, unless the other direction has already shown that none follows.
    const bool is_refused = matcher_.get_last_response_acknowledgment() == side.message.sequence_number;
    if (context.acknowledgment_number != kUnknown &&
        (direction == kToServer ? !is_refused : matcher_.has_waiting_response())) {
      side.note_loss(Loss::kPossible, side.message.sequence_number);
      side.message.follows_omitted_body = true;
    }
  } else if (may_be_start_line && !starts_with_http_request(text) && text.size() < kMaxUndecidedBytes &&
             text.find('\n') == std::string::npos) {
    side.lines.take_line(input, context.scratch.line);
  } else {
    side.begin_body();
    if (side.phase == Phase::kBody) {
      if (side.files) {
        side.files->append(direction, side.lines.get_partial_line().substr(0, side.remaining_bytes), context);
      }
      if (side.skip_body(kept_bytes) < kept_bytes) {  // The rest was the start of the next message.
        side.note_loss(Loss::kPossible, side.message.sequence_number);
      }
      side.lines.clear();
    }
  }
}

void HttpAnalyzer::read_header_line(Direction direction, std::string_view& input, AnalyzerContext& context) {
  Side& side = sides_[direction];
  const auto line = side.lines.take_line(input, context.scratch.line);
  if (!line) {
    return;
  }
  if (matcher_.has_unverified_requests() && direction == kToServer && !line->empty() && !starts_with_blank(*line) &&
      line->find(':') == std::string_view::npos) [[unlikely]] {
    side.message.is_refuted = true;
  }
  if (!side.open_field.empty()) [[unlikely]] {
    if (starts_with_blank(*line)) {
      side.open_field.append(" ").append(trim_blanks(*line));
      side.open_field.resize(std::min(side.open_field.size(), LineReader::kMaxLineBytes));
      return;
    }
    close_open_field(direction, context);
  }
  if (line->empty()) {
    direction == kToServer ? end_request_head(context)
                           : end_response_head(context.get_sequence_number(input.size()), context);
  } else if (input.empty() || starts_with_blank(input)) [[unlikely]] {
    side.open_field = trim_blanks(*line);
  } else {
    process_header_field(direction, *line, context);
  }
}

void HttpAnalyzer::read_chunk_line(Direction direction, std::string_view& input, AnalyzerContext& context) {
  Side& side = sides_[direction];
  const auto line = side.lines.take_line(input, context.scratch.line);
  if (!line) {
    return;
  }
  if (side.phase == Phase::kChunkEnd) {
    side.phase = Phase::kChunkSize;
  } else if (side.phase != Phase::kChunkSize) {
    side.phase = line->empty() ? Phase::kStartLine : Phase::kTrailers;
  } else if (const auto size = parse_integer<uint64_t>(trim_blanks(line->substr(0, line->find(';'))), 16)) {
    side.remaining_bytes = *size;
    side.phase = *size == 0 ? Phase::kTrailers : Phase::kChunkData;
  } else {
    context.report_anomaly("http.invalid_chunk_size");
    abandon_message(direction, context);
    skip_unparsed_text(direction, context.get_sequence_number(input.size()), context);
  }
}

bool HttpAnalyzer::begin_request(std::string_view line, AnalyzerContext& context) {
  Side& side = sides_[kToServer];
  if (line == kHttp2PrefaceLine) {
    begin_http2(kToServer);
    return true;
  }
  const std::optional<RequestLine> request_line = parse_request_line(line);
  const bool may_be_body = side.message.preceding_loss != Loss::kNone || awaits_continue_;
  if (!request_line || (may_be_body && !is_unmistakable(*request_line))) {
    return false;
  }
  if (side.message.time_ns == 0) {  // The line began before a snapshot of version 1.
    side.message.time_ns = context.time_ns;
  }
  if (side.message.preceding_loss != Loss::kNone) {
    matcher_.begin_unverified_requests(side.message.sequence_number);
  }
  side.message.fields.add_request_line(*request_line);
  begin_head(kToServer, line, context);
  awaits_continue_ = false;
  if (equals_ignoring_case(request_line->method, "CONNECT")) {
    has_connect_request_ = true;
    const std::string_view port = request_line->url.substr(request_line->url.rfind(':') + 1);
    tunnel_port_ = parse_integer<uint16_t>(port).value_or(0);
    login_detector_ = {.greeting_protocol = login_detector_.greeting_protocol};
  }
  if (request_line->version == kSimpleHttpVersion) {
    end_request_head(context);
  }
  return true;
}

bool HttpAnalyzer::begin_response(std::string_view line, AnalyzerContext& context) {
  const std::optional<uint16_t> status = parse_status_line(line);
  if (status) {
    Side& side = sides_[kToClient];
    status_ = *status;
    // If the client's direction lags in the capture, this can be for a request that is still to come.
    if (status_ == kContinueStatus && side.message.acknowledgment_number == sides_[kToServer].end_sequence_number) {
      awaits_continue_ = false;
    }
    is_upgrade_to_http2_ = false;
    append_field(side.message.fields.bytes, FieldId::kHttpStatus, status_);
    begin_head(kToClient, line, context);
  }
  return status.has_value();
}

void HttpAnalyzer::begin_head(Direction direction, std::string_view line, AnalyzerContext& context) {
  Side& side = sides_[direction];
  side.phase = Phase::kHeaders;
  side.framing = Framing::kUnspecified;
  if (side.files) {
    side.files->begin_head(direction, line.size(), context);
  }
  if (context.file_settings.hashes_http != (side.files != nullptr)) {
    side.files = side.files ? nullptr : std::make_unique<HttpFiles>();
  }
}

void HttpAnalyzer::begin_http2(Direction direction) {
  sides_[direction].phase = Phase::kHttp2;
  require_http2();
}

Http2Analyzer& HttpAnalyzer::require_http2() {
  if (!http2_) {
    http2_ = std::make_unique<Http2Analyzer>();
  }
  return *http2_;
}

void HttpAnalyzer::process_header_field(Direction direction, std::string_view line, AnalyzerContext& context) {
  const size_t colon = line.find(':');
  if (colon == std::string_view::npos) {
    return;
  }
  const std::string_view name = trim_blanks(line.substr(0, colon));
  const std::string_view value = trim_blanks(line.substr(colon + 1));
  Side& side = sides_[direction];
  if (side.files) [[unlikely]] {
    side.files->add_header_field(name, value);
  }
  if (equals_ignoring_case(name, "content-length")) {
    if (const auto length = parse_content_length(value); length && side.framing == Framing::kUnspecified) {
      side.framing = Framing::kLength;
      side.remaining_bytes = *length;
    }
  } else if (equals_ignoring_case(name, "transfer-encoding")) {
    side.framing = ends_with_ignoring_case(value, "chunked") ? Framing::kChunked : side.framing;
  } else if (direction == kToClient) {
    side.message.fields.add_response_field(name, value);
    is_upgrade_to_http2_ |= equals_ignoring_case(name, "upgrade") && equals_ignoring_case(value, "h2c");
  } else {
    side.message.fields.add_request_field(name, value);
    awaits_continue_ |= equals_ignoring_case(name, "expect");
    if (is_basic_authorization(name, value) && !std::exchange(has_reported_login_, true)) {
      context.emit_login("basic", side.message.time_ns);
    }
  }
}

void HttpAnalyzer::close_open_field(Direction direction, AnalyzerContext& context) {
  process_header_field(direction, std::exchange(sides_[direction].open_field, {}), context);
}

// This and the next function have the rules of RFC 9112, section 6.3.
void HttpAnalyzer::end_request_head(AnalyzerContext& context) {
  Side& side = sides_[kToServer];
  if (side.files) {
    side.files->begin_body(kToServer, side.message.fields.bytes, false, context);
  }
  matcher_.add_request(take_head(side.message), sides_[kToClient].end_sequence_number, context);
  side.begin_body();
  if (awaits_continue_ && side.phase != Phase::kStartLine) {
    side.phase = Phase::kPossibleBody;
  }
}

void HttpAnalyzer::end_response_head(int64_t end_sequence_number, AnalyzerContext& context) {
  using RequestKind = HttpMatcher::RequestKind;
  Side& side = sides_[kToClient];
  side.phase = Phase::kStartLine;
  if (interim_sequence_number_ == kUnknown) {
    interim_sequence_number_ = side.message.sequence_number;
  }
  if (!is_final_status(status_)) {
    side.message.fields = {};
    return;
  }
  side.message.sequence_number = std::exchange(interim_sequence_number_, kUnknown);
  const bool can_have_body = status_ != 204 && status_ != 304 && status_ != kSwitchingProtocolsStatus;
  if (can_have_body && side.framing == Framing::kLength && end_sequence_number != kUnknown) {
    side.message.body_end_sequence_number = static_cast<int64_t>(end_sequence_number + side.remaining_bytes);
  }
  Bytes file_fields = side.files ? side.message.fields.bytes : Bytes();
  matcher_.add_response(take_head(side.message), side.files ? &file_fields : nullptr, context);
  const RequestKind request = matcher_.get_answered_request_kind();
  const bool is_tunnel = request == RequestKind::kConnect && status_ / 100 == 2;
  const bool has_body = can_have_body && request != RequestKind::kHead && !is_tunnel;
  if (side.files) {
    const bool lasts_until_close = has_body && side.framing == Framing::kUnspecified && !has_connect_request_;
    side.files->begin_body(kToClient, std::move(file_fields), lasts_until_close, context);
  }
  if (status_ == kSwitchingProtocolsStatus) {
    side.phase = Phase::kUpgraded;
    if (is_upgrade_to_http2_) {
      begin_http2(kToClient);
    }
  } else if (has_body) {
    side.begin_body();
    if (request == RequestKind::kUnknown && side.phase != Phase::kStartLine) {
      side.phase = Phase::kPossibleBody;
    }
  }
}

void HttpAnalyzer::abandon_message(Direction direction, AnalyzerContext& context) {
  Side& side = sides_[direction];
  if (side.phase == Phase::kStartLine && starts_with_http_request(side.lines.get_partial_line())) {
    context.report_anomaly("http.truncated_request_line");
  } else if (side.phase == Phase::kHeaders) {
    if (!starts_with_blank(side.lines.get_partial_line())) {
      close_open_field(direction, context);
    }
    direction == kToServer ? end_request_head(context) : end_response_head(kUnknown, context);
  }
  if (side.files) {
    side.files->end_body(direction, false, context);
  }
  side.lines.clear();
  side.open_field = {};
  side.phase = side.phase == Phase::kUpgraded ? side.phase : Phase::kStartLine;
  side.can_start_message = false;
  if (direction == kToClient) {
    interim_sequence_number_ = kUnknown;
  }
}

void HttpAnalyzer::load_version1(ByteReader& reader) {
  for (Side& side : sides_) {
    reader(side.lines, side.phase, side.framing, side.remaining_bytes, side.message.fields.seen_ids);
    side.message.fields.seen_ids *= side.phase == Phase::kHeaders ? 1 : 0;
  }
  uint32_t request_count = 0;
  reader(request_count);
  reader.require(request_count);
  std::list<HttpMessage> requests(request_count);
  for (HttpMessage& request : requests) {
    reader(request.time_ns, request.fields.bytes);
  }
  uint32_t skipped_response_count = 0;
  bool is_upgraded = false;
  reader(skipped_response_count, status_, is_upgraded, has_reported_login_);
  // The list included an unfinished request, and its first element had the fields of an unfinished response.
  if (Side& client = sides_[kToServer]; client.phase == Phase::kHeaders && !requests.empty()) {
    client.message.time_ns = requests.back().time_ns;
    client.message.fields.bytes = std::move(requests.back().fields.bytes);
    requests.pop_back();
  } else if (client.phase == Phase::kHeaders) {  // An early response had completed it.
    client.phase = Phase::kTrailers;
  }
  matcher_.restore_requests(std::move(requests), skipped_response_count);
}

}  // namespace eagerpipe
