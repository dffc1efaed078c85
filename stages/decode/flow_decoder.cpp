#include "stages/decode/flow_decoder.h"

#include <cereal/types/variant.hpp>

namespace eagerpipe {

void FlowDecoder::process_payload(Direction direction, ByteView payload, AnalyzerContext& context) {
  if (std::holds_alternative<PendingDetection>(analyzer_)) {
    detect(direction, payload, context);
    return;
  }
  if (description_.identity.protocol == kTcp && starts_with_client_hello(payload) &&
      std::visit([](const auto& analyzer) { return analyzer.accepts_tls(); }, analyzer_)) {
    stop_analyzer(context);
    analyzer_ = TlsAnalyzer();
    is_reversed_ = direction == kToClient;
  }
  analyze(direction, payload, context);
}

void FlowDecoder::process_gap(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  direction = get_protocol_direction(direction);
  if (!std::visit([&](auto& analyzer) { return analyzer.skip(direction, gap_bytes, context); }, analyzer_)) {
    stop_analyzer(context);
  }
}

void FlowDecoder::stop_analyzer(AnalyzerContext& context) {
  std::visit([&](auto& analyzer) { analyzer.finish(context); }, analyzer_);
  analyzer_ = NullAnalyzer();
}

void FlowDecoder::complete_record(DecodedFlowRecord& record) const {
  record.app_protocol = description_.app_protocol;
  record.event_count = description_.event_count;
  if (is_identity_swapped_) {
    FlowCounters& counters = record.summary.counters;
    record.summary.identity = description_.identity;
    std::swap(counters.directions[kToServer], counters.directions[kToClient]);
    std::swap(record.payload_sha256[kToServer], record.payload_sha256[kToClient]);
    for (int16_t& size : counters.first_payload_sizes) {
      size = static_cast<int16_t>(-std::max<int>(size, -INT16_MAX));
    }
  }
}

void FlowDecoder::save(ByteWriter& writer) const {
  writer.write(&description_.identity, sizeof description_.identity);
  writer(description_.event_count, description_.app_protocol, description_.has_reported_anomaly, is_reversed_,
         is_identity_swapped_, analyzer_);
}

void FlowDecoder::load(ByteReader& reader) {
  reader.read(&description_.identity, sizeof description_.identity);
  reader(description_.event_count, description_.app_protocol, description_.has_reported_anomaly, is_reversed_,
         is_identity_swapped_, analyzer_);
}

void FlowDecoder::detect(Direction direction, ByteView payload, AnalyzerContext& context) {
  auto& pending = std::get<PendingDetection>(analyzer_);
  const FlowIdentity& identity = description_.identity;
  Bytes& prefix = pending.prefixes[direction];
  const bool has_prefix = !prefix.empty();
  if (has_prefix) {
    append_bytes(prefix, payload);
  }
  const bool is_at_start = identity.protocol != kTcp || !pending.is_past_start[direction];
  Detection detection = is_at_start ? detect_protocol(identity, has_prefix ? prefix : payload) : Detection();
  const size_t start_size = has_prefix ? prefix.size() : payload.size();
  if (detection.protocol == AppProtocol::kUnknown && (has_prefix || !is_at_start)) {
    detection = detect_protocol_at_segment(identity, payload);
    if (detection.protocol != AppProtocol::kUnknown) {
      pending = {};
    }
  }

  if (detection.protocol != AppProtocol::kUnknown) {
    const std::array<Bytes, 2> prefixes = std::move(pending.prefixes);
    const auto other_direction = static_cast<Direction>(direction ^ 1);
    start_analyzer(detection, direction);
    if (!prefixes[other_direction].empty()) {
      analyze(other_direction, prefixes[other_direction], context);
    }
    analyze(direction, prefixes[direction].empty() ? payload : prefixes[direction], context);
  } else if (identity.protocol != kTcp || !is_at_start || start_size > PendingDetection::kMaxPrefixBytes) {
    pending.leave_start(direction);
  } else if (!has_prefix) {
    append_bytes(prefix, payload);
  }
}

void FlowDecoder::start_analyzer(const Detection& detection, Direction direction) {
  FlowIdentity& identity = description_.identity;
  description_.app_protocol = detection.protocol;
  is_reversed_ = detection.direction.value_or(direction) != direction;
  is_identity_swapped_ = is_reversed_ && identity.is_midstream != 0;
  if (is_identity_swapped_) {
    std::swap(identity.client_address, identity.server_address);
    std::swap(identity.client_port, identity.server_port);
  }
  switch (detection.protocol) {
    using enum AppProtocol;
    case kDns:
    case kMdns:
    case kLlmnr:
      analyzer_ = DnsAnalyzer();
      break;
    case kHttp:
      analyzer_ = HttpAnalyzer();
      break;
    case kFtp:
    case kImap:
    case kPop3:
    case kSmtp:
      analyzer_ = LoginAnalyzer();
      break;
    case kQuic:
      analyzer_ = QuicAnalyzer();
      break;
    case kSsh:
      analyzer_ = SshAnalyzer();
      break;
    case kTls:
      // Only a ClientHello has a known direction.
      analyzer_ = detection.direction ? Analyzer(TlsAnalyzer()) : NullAnalyzer();
      break;
    default:
      analyzer_ = NullAnalyzer();
      break;
  }
}

void FlowDecoder::analyze(Direction direction, ByteView payload, AnalyzerContext& context) {
  direction = get_protocol_direction(direction);
  if (!std::visit([&](auto& analyzer) { return analyzer.process(direction, payload, context); }, analyzer_)) {
    stop_analyzer(context);
  }
}

}  // namespace eagerpipe
