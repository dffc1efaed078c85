#include "stages/decode/flow_decoder.h"

#include <cereal/types/memory.hpp>
#include <cereal/types/variant.hpp>

#include "stages/decode/dns_message.h"

namespace eagerpipe {

void FlowDecoder::process_payload(Direction direction, ByteView payload, AnalyzerContext& context) {
  if (description_.phase == Phase::kDetecting) {
    detect(direction, payload, context);
    return;
  }
  if (description_.identity.protocol == kTcp && starts_with_client_hello(payload) &&
      (!analyzer_ || std::visit([](const auto& analyzer) { return analyzer.accepts_tls(); }, *analyzer_))) {
    stop_analyzer(context);
    set_analyzer<TlsAnalyzer>();
    description_.flags ^= get_protocol_direction(direction) == kToClient ? FlowDescription::kIsReversed : 0;
  }
  analyze(direction, payload, context);
}

void FlowDecoder::process_gap(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  if (description_.phase == Phase::kDetecting && !analyzer_) {
    set_analyzer<PendingDetection>();
  }
  direction = get_protocol_direction(direction);
  if (analyzer_ &&
      !std::visit([&](auto& analyzer) { return analyzer.skip(direction, gap_bytes, context); }, *analyzer_)) {
    stop_analyzer(context);
  }
}

void FlowDecoder::stop_analyzer(AnalyzerContext& context) {
  if (analyzer_) {
    std::visit([&](auto& analyzer) { analyzer.finish(context); }, *analyzer_);
    analyzer_.reset();
    description_.phase = Phase::kAnalyzing;
  }
}

void FlowDecoder::complete_record(DecodedFlowRecord& record) const {
  record.app_protocol = description_.app_protocol;
  record.event_count = description_.event_count;
  if ((description_.flags & FlowDescription::kIsIdentitySwapped) != 0) {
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
  writer(has_flow());
  if (has_flow()) {
    writer.write(&description_, sizeof description_);
    writer(analyzer_);
  }
}

void FlowDecoder::load(ByteReader& reader) {
  bool is_present = false;
  reader(is_present);
  if (is_present) {
    reader.read(&description_, sizeof description_);
    reader(analyzer_);
  }
  if (is_present != has_flow()) {
    throw FormatError("a flow in the snapshot has no phase");
  }
}

void FlowDecoder::detect(Direction direction, ByteView payload, AnalyzerContext& context) {
  // Most flows are detected at their first payload, and never allocate this state.
  PendingDetection* const stored = std::get_if<PendingDetection>(analyzer_.get());
  PendingDetection pending = stored != nullptr ? std::move(*stored) : PendingDetection();
  const FlowIdentity& identity = description_.identity;
  Bytes& prefix = pending.prefixes[direction];
  const bool has_prefix = !prefix.empty();
  if (has_prefix) {
    append_bytes(prefix, payload);
  }
  const bool is_at_start = !pending.is_past_start[direction];
  Detection detection = is_at_start ? detect_protocol(identity, has_prefix ? prefix : payload) : Detection();
  const size_t start_size = has_prefix ? prefix.size() : payload.size();
  if (detection.protocol == AppProtocol::kUnknown && (has_prefix || !is_at_start)) {
    detection = detect_protocol_at_segment(identity, payload);
    if (detection.protocol != AppProtocol::kUnknown) {
      pending = {};
    }
  }

  if (detection.protocol != AppProtocol::kUnknown) {
    start_analyzer(detection, direction);
    if (const auto other_direction = static_cast<Direction>(direction ^ 1);
        !pending.prefixes[other_direction].empty()) {
      analyze(other_direction, pending.prefixes[other_direction], context);
    }
    analyze(direction, prefix.empty() ? payload : prefix, context);
  } else if (identity.protocol == kTcp) {
    if (!is_at_start || start_size > PendingDetection::kMaxPrefixBytes) {
      pending.leave_start(direction);
    } else if (!has_prefix) {
      append_bytes(prefix, payload);
    }
    set_analyzer(std::move(pending));
  }
}

void FlowDecoder::start_analyzer(const Detection& detection, Direction direction) {
  FlowIdentity& identity = description_.identity;
  description_.app_protocol = detection.protocol;
  description_.phase = Phase::kAnalyzing;
  analyzer_.reset();
  const bool is_reversed = detection.direction.value_or(direction) != direction;
  description_.flags = is_reversed ? FlowDescription::kIsReversed : 0;
  if (is_reversed && identity.is_midstream != 0) {
    description_.flags |= FlowDescription::kIsIdentitySwapped;
    std::swap(identity.client_address, identity.server_address);
    std::swap(identity.client_port, identity.server_port);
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
      set_analyzer<HttpAnalyzer>();
      break;
    case kFtp:
    case kImap:
    case kPop3:
    case kSmtp:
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

void FlowDecoder::analyze(Direction direction, ByteView payload, AnalyzerContext& context) {
  direction = get_protocol_direction(direction);
  if (description_.phase == Phase::kDnsDatagrams) {
    decode_dns_message(payload, context);
  } else if (analyzer_ &&
             !std::visit([&](auto& analyzer) { return analyzer.process(direction, payload, context); }, *analyzer_)) {
    stop_analyzer(context);
  }
}

}  // namespace eagerpipe
