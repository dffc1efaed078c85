#pragma once

#include <memory>
#include <variant>

#include "eagerpipe/serialization.h"
#include "stages/decode/dhcp_analyzer.h"
#include "stages/decode/dns_analyzer.h"
#include "stages/decode/dtls_analyzer.h"
#include "stages/decode/ftp_analyzer.h"
#include "stages/decode/http_analyzer.h"
#include "stages/decode/kerberos_analyzer.h"
#include "stages/decode/login_analyzer.h"
#include "stages/decode/protocol_detector.h"
#include "stages/decode/quic_analyzer.h"
#include "stages/decode/rdp_analyzer.h"
#include "stages/decode/smb_analyzer.h"
#include "stages/decode/smtp_analyzer.h"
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

  /// `has_syn` is that of the TcpPositionRecord.
  void process_payload(Direction direction, ByteView payload, bool has_syn, AnalyzerContext& context);
  /// Continues with the `deferred_bytes` of the previous call's context.
  void resume_payload(Direction direction, ByteView payload, AnalyzerContext& context);
  void process_gap(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);

  /// Whether trim_queues can free memory. It can also be true for a flow without a long queue.
  bool may_have_queue() const {
    return proxy_analyzer_ != nullptr || get_buffered_bytes() > kMaxWaitingCount * sizeof(HttpMessage);
  }
  void trim_queues(AnalyzerContext& context);
  /// The time of a ClientHello whose event waits for the server, if any.
  std::optional<int64_t> get_waiting_time_ns() const {
    const auto* const tls = std::get_if<std::unique_ptr<TlsAnalyzer>>(&analyzer_);
    return tls != nullptr ? (*tls)->get_waiting_time_ns() : std::nullopt;
  }
  /// Emits that event with what the server has sent so far.
  void stop_waiting(AnalyzerContext& context);
  /// Emits pending events and releases the analyzers' buffers. The flow keeps its protocol.
  void stop_decoding(AnalyzerContext& context);

  /// Adds what decode knows to `record`, and swaps its directions if the content showed that the client is the server.
  void complete_record(DecodedFlowRecord& record, LargeSizes& sizes) const;

  /// The analyzer and its buffers.
  size_t get_buffered_bytes() const;

  /// Starts loading what `save` reads.
  void prefetch_analyzer() const;
  void save(ByteWriter& writer, uint8_t version) const;
  void load(ByteReader& reader, uint8_t version);

 private:
  using Phase = FlowDescription::Phase;
  template <class... Types>
  using PointerVariant = std::variant<std::monostate, std::unique_ptr<Types>...>;
  /// Snapshots store the index, so append new types. The sizes differ widely, so each has its own allocation.
  using Analyzer = PointerVariant<PendingDetection, DnsAnalyzer, HttpAnalyzer, LoginAnalyzer, QuicAnalyzer, SshAnalyzer,
                                  TlsAnalyzer, DtlsAnalyzer, DhcpAnalyzer, KerberosAnalyzer, RdpAnalyzer, SmbAnalyzer,
                                  WithLogin<FtpAnalyzer>, WithLogin<SmtpAnalyzer>>;

  void stop_analyzer(AnalyzerContext& context);
  /// Precedes the end of the analyzer because `direction` starts another protocol.
  void keep_proxy_analyzer(Direction direction);
  /// Returns the bytes of `payload` that are for the tunneled protocol's analyzer.
  ByteView read_proxy_response(ByteView payload, AnalyzerContext& context);
  void stop_proxy_analyzer(AnalyzerContext& context);
  /// Starts the detection again if `payload` starts an HTTP message. A command or reply of the peer confirms the
  /// protocol.
  void reconsider_protocol(Direction direction, ByteView payload, AnalyzerContext& context);
  /// Analyzes the payload, and the bytes kept before it, if it reveals the protocol.
  void detect(Direction direction, ByteView payload, bool has_syn, AnalyzerContext& context);
  /// Gives the new analyzer what `pending` has kept, and then `start`, which ends with the payload of `payload_bytes`.
  void replay_start(const PendingDetection& pending, Direction direction, ByteView start, size_t payload_bytes,
                    AnalyzerContext& context);
  void start_analyzer(const Detection& detection, Direction direction);
  /// Starts the TLS analyzer if `payload` continues a ClientHello whose record header began in earlier segments.
  void detect_split_client_hello(Direction direction, ByteView payload, AnalyzerContext& context);
  bool accepts_tls(Direction direction) const;
  void start_tls_analyzer(Direction direction, AnalyzerContext& context);
  /// Replaces the analyzer if `payload` starts TLS, DTLS, QUIC or, if `is_tunneled`, SSH or a login within the detected
  /// protocol.
  void switch_analyzer(Direction direction, ByteView payload, bool is_tunneled, AnalyzerContext& context);
  void analyze(Direction direction, ByteView payload, AnalyzerContext& context);

  bool has_analyzer() const { return analyzer_.index() > 0; }

  /// Returns `operation(analyzer)`, or a default value if there is no analyzer.
  template <class Operation>
  auto visit_analyzer(Operation&& operation) const;

  template <class Type>
  Type& set_analyzer() {
    return *analyzer_.emplace<std::unique_ptr<Type>>(std::make_unique<Type>());
  }

  /// Keeps an analyzer of Type, and finishes any other.
  template <class Type>
  void require_analyzer(AnalyzerContext& context) {
    if (!std::holds_alternative<std::unique_ptr<Type>>(analyzer_)) {
      stop_analyzer(context);
      set_analyzer<Type>();
    }
  }

  FlowDescription description_;
  /// Empty for most flows, which only wait for their timeout. A pointer in it is never null.
  Analyzer analyzer_;
  /// Waits for the response to CONNECT, if the client's tunneled bytes have preceded it in the capture.
  std::unique_ptr<HttpAnalyzer> proxy_analyzer_;
};

}  // namespace eagerpipe
