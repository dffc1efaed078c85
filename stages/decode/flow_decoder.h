#pragma once

#include <variant>

#include "eagerpipe/serialization.h"
#include "stages/decode/dns_analyzer.h"
#include "stages/decode/http_analyzer.h"
#include "stages/decode/login_analyzer.h"
#include "stages/decode/protocol_detector.h"
#include "stages/decode/quic_analyzer.h"
#include "stages/decode/ssh_analyzer.h"
#include "stages/decode/tls_analyzer.h"

namespace eagerpipe {

/// Detects one flow's protocol and runs its analyzer. Directions in this interface are those of `reassembly`.
class FlowDecoder {
 public:
  FlowDecoder() = default;
  explicit FlowDecoder(const FlowStartRecord& start)
      : description_{.identity = start.identity,
                     .first_sequence_number = start.first_sequence_number,
                     .phase = Phase::kDetecting} {}

  bool has_flow() const { return description_.phase != Phase::kNoFlow; }
  FlowDescription& get_description() { return description_; }

  void process_payload(Direction direction, ByteView payload, AnalyzerContext& context);
  void process_gap(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);

  /// Emits pending events and releases the analyzer's buffers. The flow keeps its protocol.
  void stop_analyzer(AnalyzerContext& context);

  /// Adds what decode knows to `record`, and swaps its directions if the content showed that the client is the server.
  void complete_record(DecodedFlowRecord& record) const;

  /// The analyzer and its buffers.
  size_t get_buffered_bytes() const {
    const auto get_size = [](const auto& analyzer) { return sizeof(Analyzer) + analyzer.get_buffered_bytes(); };
    return analyzer_ ? std::visit(get_size, *analyzer_) : 0;
  }

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);

 private:
  using Phase = FlowDescription::Phase;
  using Analyzer =
      std::variant<PendingDetection, DnsAnalyzer, HttpAnalyzer, LoginAnalyzer, QuicAnalyzer, SshAnalyzer, TlsAnalyzer>;

  /// Analyzes the payload, and the bytes kept before it, if it reveals the protocol.
  void detect(Direction direction, ByteView payload, AnalyzerContext& context);
  void start_analyzer(const Detection& detection, Direction direction);
  void analyze(Direction direction, ByteView payload, AnalyzerContext& context);

  template <class Type>
  void set_analyzer(Type analyzer = {}) {
    if (analyzer_) {
      *analyzer_ = std::move(analyzer);
    } else {
      analyzer_ = std::make_unique<Analyzer>(std::move(analyzer));
    }
  }

  Direction get_protocol_direction(Direction direction) const {
    return static_cast<Direction>(direction ^ (description_.flags & FlowDescription::kIsReversed));
  }

  FlowDescription description_;
  /// Null for most flows, which only wait for their timeout.
  std::unique_ptr<Analyzer> analyzer_;
};

}  // namespace eagerpipe
