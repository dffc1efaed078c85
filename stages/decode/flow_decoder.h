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
  explicit FlowDecoder(const FlowIdentity& identity = {}) : description_{identity} {}

  FlowDescription& get_description() { return description_; }

  void process_payload(Direction direction, ByteView payload, AnalyzerContext& context);
  void process_gap(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);

  /// Emits pending events and releases the analyzer's buffers. The flow keeps its protocol.
  void stop_analyzer(AnalyzerContext& context);

  /// Adds what decode knows to `record`, and swaps its directions if the content showed that the client is the server.
  void complete_record(DecodedFlowRecord& record) const;

  size_t get_buffered_bytes() const {
    return std::visit([](const auto& analyzer) { return analyzer.get_buffered_bytes(); }, analyzer_);
  }

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);

 private:
  using Analyzer = std::variant<PendingDetection, NullAnalyzer, DnsAnalyzer, HttpAnalyzer, LoginAnalyzer, QuicAnalyzer,
                                SshAnalyzer, TlsAnalyzer>;

  /// Analyzes the payload, and the bytes kept before it, if it reveals the protocol.
  void detect(Direction direction, ByteView payload, AnalyzerContext& context);
  void start_analyzer(const Detection& detection, Direction direction);
  void analyze(Direction direction, ByteView payload, AnalyzerContext& context);
  Direction get_protocol_direction(Direction direction) const {
    return static_cast<Direction>(direction ^ (is_reversed_ ? 1 : 0));
  }

  FlowDescription description_;
  /// The analyzer's client is the server of `reassembly`.
  bool is_reversed_ = false;
  /// Also description_.identity is reversed, because `reassembly` could only guess the client.
  bool is_identity_swapped_ = false;
  Analyzer analyzer_;
};

}  // namespace eagerpipe
