#include "stages/decode/flow_decoder.h"

#include "stages/decode/dns_message.h"
#include "stages/decode/message_framing.h"
#include "stages/events/proxy_header.h"

namespace eagerpipe {
namespace {

/// Returns `bytes` without the whole PROXY header that they start with, if any.
ByteView skip_proxy_header(ByteView bytes) {
  const size_t size = get_proxy_header_bytes(to_text(bytes));
  return size <= bytes.size() ? bytes.subspan(size) : bytes;
}

/// Whether a TCP handshake or a system port identifies the server.
bool has_certain_server(const FlowIdentity& flow, bool has_syn) {
  constexpr uint16_t kFirstUserPort = 1024;
  return has_syn || flow.is_midstream == 0 || (flow.server_port < kFirstUserPort && flow.client_port >= kFirstUserPort);
}

/// Sets `variant` to a new analyzer of the type with `index`, counted from 1. Returns false if there is no such type.
template <class... Types>
bool create_analyzer(std::variant<std::monostate, std::unique_ptr<Types>...>& variant, int64_t index) {
  int64_t candidate = 0;
  return ((++candidate == index && (variant = std::make_unique<Types>(), true)) || ...);
}

}  // namespace

template <class Operation>
auto FlowDecoder::visit_analyzer(Operation&& operation) const {
  using Result = std::invoke_result_t<Operation, PendingDetection&>;
  return std::visit(
      [&]<class Pointer>(const Pointer& pointer) -> Result {
        if constexpr (std::is_same_v<Pointer, std::monostate>) {
          return Result();
        } else {
          return operation(*pointer);
        }
      },
      analyzer_);
}

void FlowDecoder::process_payload(Direction direction, ByteView payload, bool has_syn, AnalyzerContext& context) {
  const uint8_t payload_flag = FlowDescription::kHasPayload << direction;
  const bool is_first = (std::exchange(description_.flags, description_.flags | payload_flag) & payload_flag) == 0;
  const bool is_tcp = description_.identity.protocol == kTcp;
  if (is_first && !is_tcp && !description_.is_two_way()) {
    description_.first_direction = direction;
  }
  if (!description_.has_payload(kToServer)) {
    description_.flags &= ~FlowDescription::kStartsAfterPause;
  }
  if (is_first && is_tcp && !has_syn) {
    if (description_.phase == Phase::kDetecting && !has_analyzer()) {
      set_analyzer<PendingDetection>();
    }
    visit_analyzer([&](auto& analyzer) {
      analyzer.lose_start(description_.convert_direction(direction), Loss::kPossible, TcpPositionRecord::kUnknown);
    });
  }
  if (is_first || !is_tcp) {
    payload = skip_proxy_header(payload);
  }
  if (payload.empty()) {
    return;
  }
  context.message = is_tcp ? ByteView() : payload;
  if (is_tcp && (description_.partial_tls_header.size > 0 || payload.size() < kClientHelloStartBytes)) [[unlikely]] {
    detect_split_client_hello(direction, payload, context);
  }
  if ((description_.flags & FlowDescription::kIsProtocolUnconfirmed) != 0) [[unlikely]] {
    reconsider_protocol(direction, payload, context);
  }
  if (description_.phase == Phase::kDetecting) {
    detect(direction, payload, has_syn, context);
  } else {
    switch_analyzer(direction, payload, false, context);
    analyze(direction, payload, context);
  }
}

void FlowDecoder::resume_payload(Direction direction, ByteView payload, AnalyzerContext& context) {
  direction = description_.convert_direction(direction);
  if (!visit_analyzer([&](auto& analyzer) { return analyzer.resume(direction, payload, context); })) {
    stop_analyzer(context);
  }
}

void FlowDecoder::process_gap(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  if (description_.partial_tls_header.direction == direction) {
    description_.partial_tls_header = {};
  }
  if (description_.phase == Phase::kDetecting && !has_analyzer()) {
    set_analyzer<PendingDetection>();
  }
  direction = description_.convert_direction(direction);
  if (direction == kToClient) {
    stop_proxy_analyzer(context);
  }
  if (!visit_analyzer([&](auto& analyzer) { return analyzer.skip(direction, gap_bytes, context); })) {
    stop_analyzer(context);
  }
}

void FlowDecoder::trim_queues(AnalyzerContext& context) {
  stop_proxy_analyzer(context);
  visit_analyzer([&](auto& analyzer) { analyzer.trim_queues(context); });
}

void FlowDecoder::stop_waiting(AnalyzerContext& context) {
  if (!visit_analyzer([&](auto& analyzer) { return analyzer.skip(kToClient, 0, context); })) {
    stop_analyzer(context);
  }
}

void FlowDecoder::stop_decoding(AnalyzerContext& context) {
  stop_proxy_analyzer(context);
  stop_analyzer(context);
}

void FlowDecoder::keep_proxy_analyzer(Direction direction) {
  auto* const http = std::get_if<std::unique_ptr<HttpAnalyzer>>(&analyzer_);
  if (http != nullptr && description_.convert_direction(direction) == kToServer && (*http)->awaits_proxy_response()) {
    proxy_analyzer_ = std::move(*http);
    analyzer_ = std::monostate();
  }
}

void FlowDecoder::stop_proxy_analyzer(AnalyzerContext& context) {
  if (proxy_analyzer_) {
    std::exchange(proxy_analyzer_, nullptr)->finish(context);
  }
}

ByteView FlowDecoder::read_proxy_response(ByteView payload, AnalyzerContext& context) {
  AnalyzerContext proxy_context = context;
  proxy_context.can_defer = false;
  if (!proxy_analyzer_->process(kToClient, payload, proxy_context) || !proxy_analyzer_->awaits_proxy_response()) {
    stop_proxy_analyzer(context);
  }
  return proxy_context.tunneled_payload;
}

void FlowDecoder::stop_analyzer(AnalyzerContext& context) {
  if (has_analyzer()) {
    visit_analyzer([&](auto& analyzer) { analyzer.finish(context); });
    analyzer_ = std::monostate();
    description_.phase = Phase::kAnalyzing;
  }
}

size_t FlowDecoder::get_buffered_bytes() const {
  const auto get_size = [](const auto& analyzer) { return sizeof analyzer + analyzer.get_buffered_bytes(); };
  return visit_analyzer(get_size) + (proxy_analyzer_ ? get_size(*proxy_analyzer_) : 0);
}

void FlowDecoder::complete_record(DecodedFlowRecord& record, LargeSizes& sizes) const {
  record.app_protocol = description_.app_protocol;
  record.has_tunnel_entropy = static_cast<uint8_t>(description_.has_tunnel_entropy());
  record.event_count = description_.event_count;
  const uint8_t protocol = description_.identity.protocol;
  record.has_inferred_roles = static_cast<uint8_t>(
      (protocol == kTcp || protocol == kUdp) && !description_.has_fixed_roles() && description_.has_known_roles == 0);
  if ((description_.flags & FlowDescription::kIsIdentitySwapped) != 0) {
    FlowCounters& counters = record.summary.counters;
    record.summary.identity = description_.identity;
    std::swap(counters.directions[kToServer], counters.directions[kToClient]);
    std::swap(record.payload_sha256[kToServer], record.payload_sha256[kToClient]);
    std::ranges::reverse(sizes.min_packet_sizes);
    std::ranges::reverse(sizes.max_packet_sizes);
    std::ranges::transform(sizes.first_payload_sizes, sizes.first_payload_sizes.begin(),
                           [](int32_t size) { return -std::max(size, -INT32_MAX); });
    for (int16_t& size : counters.first_payload_sizes) {
      size = static_cast<int16_t>(-std::max<int>(size, -INT16_MAX));
    }
  }
}

void FlowDecoder::prefetch_analyzer() const {
  visit_analyzer([](const auto& analyzer) {
    for (size_t offset = 0; offset < sizeof analyzer; offset += 64) {
      __builtin_prefetch(reinterpret_cast<const char*>(&analyzer) + offset);
    }
    // Otherwise GCC removes the call of a function that only prefetches.
    asm volatile("");
  });
}

void FlowDecoder::save(ByteWriter& writer, uint8_t version) const {
  writer(has_flow());
  if (has_flow()) {
    writer.write(&description_, sizeof description_);
    writer(has_analyzer());
    visit_analyzer([&](auto& analyzer) {
      writer(static_cast<int32_t>(analyzer_.index() - 1));
      analyzer.serialize(writer, version);
    });
    writer(proxy_analyzer_ != nullptr);
    if (proxy_analyzer_) {
      proxy_analyzer_->serialize(writer, version);
    }
  }
}

void FlowDecoder::load(ByteReader& reader, uint8_t version) {
  bool is_present = false;
  bool is_analyzer_present = false;
  reader(is_present);
  if (is_present) {
    reader.read(&description_, sizeof description_);
    reader(is_analyzer_present);
  }
  if (is_present != has_flow()) {
    throw FormatError("a flow in the snapshot has no phase");
  }
  if (version < 2 && description_.phase > Phase::kDetecting) {
    description_.flags |= FlowDescription::kHasPayload << kToServer | FlowDescription::kHasPayload << kToClient;
  }
  if (version < 5 && description_.app_protocol != AppProtocol::kUnknown) {
    description_.has_known_roles = 1;
  }
  if (version < 5 || description_.partial_tls_header.size >= kClientHelloStartBytes) {
    description_.partial_tls_header = {};
  }
  if (is_analyzer_present) {
    int32_t index = 0;
    reader(index);
    if (!create_analyzer(analyzer_, int64_t{index} + 1)) {
      throw FormatError("a flow in the snapshot has the unknown analyzer index " + std::to_string(index));
    }
    visit_analyzer([&](auto& analyzer) { analyzer.serialize(reader, version); });
  }
  bool has_proxy_analyzer = false;
  if (is_present && version >= 5) {
    reader(has_proxy_analyzer);
  }
  if (has_proxy_analyzer) {
    proxy_analyzer_ = std::make_unique<HttpAnalyzer>();
    proxy_analyzer_->serialize(reader, version);
  }
}

void FlowDecoder::reconsider_protocol(Direction direction, ByteView payload, AnalyzerContext& context) {
  if (detect_protocol_at_segment(description_.identity, payload).protocol == AppProtocol::kHttp) {
    stop_analyzer(context);
    description_.flags &= ~FlowDescription::kIsProtocolUnconfirmed;
    description_.app_protocol = AppProtocol::kUnknown;
    description_.phase = Phase::kDetecting;
    PendingDetection& pending = set_analyzer<PendingDetection>();
    pending.leave_start(kToServer);
    pending.leave_start(kToClient);
  } else if (direction != description_.detected_direction && starts_with_dialog_line(to_text(payload))) {
    description_.flags &= ~FlowDescription::kIsProtocolUnconfirmed;
  }
}

void FlowDecoder::detect(Direction direction, ByteView payload, bool has_syn, AnalyzerContext& context) {
  // Most flows are detected at their first payload, and never allocate this state.
  auto* const stored = std::get_if<std::unique_ptr<PendingDetection>>(&analyzer_);
  PendingDetection pending = stored != nullptr ? std::move(**stored) : PendingDetection();
  const FlowIdentity& identity = description_.identity;
  const auto other_direction = static_cast<Direction>(direction ^ 1);
  Bytes& prefix = pending.prefixes[direction];
  // A single byte that starts the capture may be a keep-alive's, and must not become the start of a method.
  if (prefix.size() == 1 && !has_syn && starts_with_unmistakable_request(to_text(payload))) {
    prefix.clear();
  }
  const bool has_prefix = !prefix.empty();
  if (has_prefix) {
    append_bytes(prefix, payload);
  }
  ByteView start = has_prefix ? skip_proxy_header(prefix) : payload;
  const bool is_at_start = !pending.is_past_start[direction];
  const bool is_in_proxy_header = is_at_start && get_proxy_header_bytes(to_text(start)) > start.size();
  const bool is_after_loss = !has_syn || (description_.flags & FlowDescription::kHasLostSegment) != 0;
  // After lost bytes, a request from the server or a response from the client is text in a body. Exchanging the roles
  // for it would also hide every real message of the connection.
  const auto ignore_body_text = [&](const Detection& candidate) {
    const bool is_body_text = identity.protocol == kTcp && candidate.protocol == AppProtocol::kHttp &&
                              candidate.direction != direction && is_after_loss &&
                              has_certain_server(identity, has_syn);
    return is_body_text ? Detection() : candidate;
  };
  Detection detection = is_at_start && !is_in_proxy_header && !start.empty()
                            ? ignore_body_text(detect_protocol(identity, start))
                            : Detection();
  if (is_after_loss && identity.protocol == kTcp && may_be_body_text(identity, detection.protocol)) {
    // Only clients of these protocols end their lines without CR.
    if (const size_t end = to_text(start).find('\n'); direction == kToClient && has_certain_server(identity, has_syn) &&
                                                      end != std::string_view::npos && start[end - 1] != '\r') {
      detection = {};
    } else {
      description_.flags |= FlowDescription::kIsProtocolUnconfirmed;
      description_.detected_direction = direction;
    }
  }
  if (detection.protocol == AppProtocol::kUnknown && !is_in_proxy_header && (has_prefix || !is_at_start)) {
    detection = ignore_body_text(detect_protocol_at_segment(identity, payload));
    if (detection.protocol == AppProtocol::kUnknown && pending.detect_tls_records(direction, payload)) {
      detection.protocol = AppProtocol::kTls;
    }
    if (detection.protocol != AppProtocol::kUnknown) {
      start = payload;
      pending.leave_start(direction);
      if (!pending.prefixes[other_direction].empty()) {
        pending.leave_start(other_direction);
      }
    }
  }
  if (detection.protocol == AppProtocol::kUnknown && !is_in_proxy_header && identity.protocol == kTcp) {
    detection.protocol = pending.detect_in_lines(identity, direction, payload, is_after_loss, context.time_ns);
    start = detection.protocol == AppProtocol::kUnknown ? start : ByteView(prefix);
    if (detection.protocol == AppProtocol::kUnknown && is_after_loss) {
      detection.protocol = detect_by_framing(identity, payload);
    }
  }

  if (detection.protocol != AppProtocol::kUnknown) {
    if (has_line_detection(detection.protocol)) {
      pending.restart_at_line(other_direction,
                              pending.ssh_banners[other_direction] + pending.partial_lines[other_direction]);
    }
    start_analyzer(detection, direction);
    if (pending.login_detector.emit_earlier_login(detection.protocol, context) &&
        !visit_analyzer([](auto& analyzer) { return analyzer.continue_after_login(); })) {
      stop_analyzer(context);
      return;
    }
    replay_start(pending, direction, start, payload.size(), context);
  } else if (identity.protocol == kTcp) {
    // A prefix has only its first segment's time, which is wrong for a message that starts in a later segment.
    const bool may_have_later_message =
        has_prefix && pending.losses[direction] != Loss::kNone && to_text(start).find('\n') != std::string_view::npos;
    if (!is_at_start ||
        ((start.size() > PendingDetection::kMaxPrefixBytes || may_have_later_message) && !is_in_proxy_header)) {
      pending.leave_start(direction);
      pending.prefix_acknowledgments[direction] = context.acknowledgment_number;
    } else if (!has_prefix || start.size() < prefix.size()) {
      prefix = Bytes(start.begin(), start.end());
      pending.prefix_times_ns[direction] = context.time_ns;
      pending.prefix_acknowledgments[direction] = context.acknowledgment_number;
    }
    (stored != nullptr ? **stored : set_analyzer<PendingDetection>()) = std::move(pending);
  }
}

void FlowDecoder::replay_start(const PendingDetection& pending, Direction direction, ByteView start,
                               size_t payload_bytes, AnalyzerContext& context) {
  const auto other_direction = static_cast<Direction>(direction ^ 1);
  for (const Direction sender : {kToServer, kToClient}) {
    if (const Loss loss = pending.losses[sender]; loss != Loss::kNone) {
      const int64_t acknowledgment_number =
          pending.is_past_start[sender] ? pending.prefix_acknowledgments[sender] : TcpPositionRecord::kUnknown;
      visit_analyzer([&](auto& analyzer) {
        analyzer.lose_start(description_.convert_direction(sender), loss, acknowledgment_number);
      });
    }
  }
  const auto analyze_prefix = [&](Direction sender, ByteView bytes, int64_t end_sequence_number) {
    AnalyzerContext earlier_context = context;
    earlier_context.time_ns = pending.prefix_times_ns[sender] == 0 ? context.time_ns : pending.prefix_times_ns[sender];
    earlier_context.end_sequence_number = end_sequence_number;
    earlier_context.acknowledgment_number = pending.prefix_acknowledgments[sender];
    earlier_context.idle_ms = 0;
    earlier_context.can_defer = false;
    analyze(sender, bytes, earlier_context);
  };
  if (!pending.prefixes[direction].empty() || !pending.prefixes[other_direction].empty()) {
    const ByteView earlier_bytes = take_prefix(start, start.size() - std::min(start.size(), payload_bytes));
    analyze_prefix(other_direction, pending.prefixes[other_direction], TcpPositionRecord::kUnknown);
    analyze_prefix(direction, earlier_bytes, context.get_sequence_number(start.size()));
  } else {
    switch_analyzer(direction, start, false, context);
  }
  analyze(direction, start, context);
}

void FlowDecoder::start_analyzer(const Detection& detection, Direction direction) {
  const FlowIdentity& identity = description_.identity;
  description_.app_protocol = detection.protocol;
  description_.phase = Phase::kAnalyzing;
  analyzer_ = std::monostate();
  if (detection.direction) {
    description_.set_roles(*detection.direction != direction);
  }
  switch (detection.protocol) {
    using enum AppProtocol;
    case kDns:
    case kMdns:
    case kLlmnr:
      if (identity.protocol == kTcp) {
        set_analyzer<DnsAnalyzer>();
      } else {
        description_.phase = Phase::kDnsDatagrams;
      }
      break;
    case kHttp:
    case kHttp2:
      set_analyzer<HttpAnalyzer>();
      break;
    case kDhcp:
      set_analyzer<DhcpAnalyzer>();
      break;
    case kKerberos:
      set_analyzer<KerberosAnalyzer>();
      break;
    case kRdp:
      set_analyzer<RdpAnalyzer>();
      break;
    case kNetbios:
    case kSmb:
      if (identity.protocol == kTcp) {
        set_analyzer<SmbAnalyzer>();
      }
      break;
    case kFtp:
      set_analyzer<WithLogin<FtpAnalyzer>>();
      break;
    case kSmtp:
      set_analyzer<WithLogin<SmtpAnalyzer>>();
      break;
    case kImap:
    case kPop3:
      set_analyzer<LoginAnalyzer>();
      break;
    case kQuic:
      set_analyzer<QuicAnalyzer>();
      break;
    case kSsh:
      set_analyzer<SshAnalyzer>();
      break;
    case kTls:
      // Only a ClientHello has a known direction.
      if (detection.direction) {
        set_analyzer<TlsAnalyzer>();
      }
      break;
    default:
      break;
  }
}

void FlowDecoder::detect_split_client_hello(Direction direction, ByteView payload, AnalyzerContext& context) {
  PartialTlsHeader& partial = description_.partial_tls_header;
  if (partial.size > 0 ? partial.direction != direction : !accepts_tls(direction)) {
    return;
  }
  // The bytes that are still to come are assumed to match. The record's minor version has no effect.
  std::array<uint8_t, kClientHelloStartBytes> start{
      22, 3, 0, partial.record_length[0], partial.record_length[1], kClientHelloType};
  const size_t earlier_bytes = std::exchange(partial, {}).size;
  const ByteView added = take_prefix(payload, start.size() - earlier_bytes);
  std::ranges::copy(added, &start[earlier_bytes]);
  if (!starts_with_client_hello(start)) {
    return;
  }
  if (const size_t size = earlier_bytes + added.size(); size < start.size()) {
    partial = {static_cast<uint8_t>(size), direction, {start[3], start[4]}};
    return;
  }
  description_.phase == Phase::kDetecting ? start_analyzer({AppProtocol::kTls, kToServer}, direction)
                                          : start_tls_analyzer(direction, context);
  analyze(direction, ByteView(start).first(earlier_bytes), context);
}

bool FlowDecoder::accepts_tls(Direction direction) const {
  return !has_analyzer() || visit_analyzer([&](const auto& analyzer) {
    return analyzer.accepts_tls(description_.convert_direction(direction));
  });
}

void FlowDecoder::start_tls_analyzer(Direction direction, AnalyzerContext& context) {
  keep_proxy_analyzer(direction);
  stop_analyzer(context);
  set_analyzer<TlsAnalyzer>();
  description_.flags ^= description_.convert_direction(direction) == kToClient ? FlowDescription::kIsReversed : 0;
}

void FlowDecoder::switch_analyzer(Direction direction, ByteView payload, bool is_tunneled, AnalyzerContext& context) {
  if (description_.phase == Phase::kDnsDatagrams) {
    return;
  }
  if (description_.identity.protocol != kTcp) {
    // STUN, DTLS and QUIC can share their ports (RFC 9443).
    if (get_dtls_handshake_type(payload) == kClientHelloType) {
      require_analyzer<DtlsAnalyzer>(context);
    } else if (const std::optional<QuicPacket> packet = take_quic_packet(payload); packet && packet->is_initial) {
      require_analyzer<QuicAnalyzer>(context);
    }
  } else if (is_tunneled && starts_with_ssh_banner(payload)) {
    set_analyzer<SshAnalyzer>();
  } else if (is_tunneled && context.tunneled_protocol != AppProtocol::kUnknown) {
    set_analyzer<LoginAnalyzer>().set_tunneled_protocol(std::exchange(context.tunneled_protocol, {}));
  } else if (starts_with_client_hello(payload) && accepts_tls(direction)) {
    start_tls_analyzer(direction, context);
  }
}

void FlowDecoder::analyze(Direction direction, ByteView payload, AnalyzerContext& context) {
  if (description_.phase == Phase::kDnsDatagrams) {
    // Two hosts that query each other from port 53 have one flow.
    context.is_message_reversed = payload.size() >= kDnsHeaderBytes &&
                                  get_dns_direction(payload) != description_.convert_to_identity(direction) &&
                                  !description_.has_group_address() && starts_as_dns_message(payload);
    decode_dns_message(payload, context);
    return;
  }
  if (proxy_analyzer_ && description_.convert_direction(direction) == kToClient) [[unlikely]] {
    payload = read_proxy_response(payload, context);
  }
  while (!payload.empty() && !visit_analyzer([&](auto& analyzer) {
    return analyzer.process(description_.convert_direction(direction), payload, context);
  })) {
    keep_proxy_analyzer(direction);
    stop_analyzer(context);
    payload = std::exchange(context.tunneled_payload, {});
    switch_analyzer(direction, payload, true, context);
  }
}

}  // namespace eagerpipe
