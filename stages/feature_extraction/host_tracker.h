#pragma once

#include "eagerpipe/analysis_records.h"
#include "stages/events/expiring_table.h"
#include "stages/feature_extraction/distinct_counter.h"
#include "stages/feature_extraction/window_table.h"

namespace eagerpipe {

struct HostSettings {
  /// The length of the windows in which fan-out, probes and subdomains are counted.
  uint32_t window_s = 300;
  /// The longest interval between connections that counts toward a period.
  uint32_t max_period_s = 900;
  /// This limit applies to each table of each stream.
  uint32_t max_table_entries = 1U << 16;
};

struct ClientActivity {
  uint32_t flow_count = 0;
  DistinctCounter servers;
  DistinctCounter ports;
};

/// The intervals between a client's connections to one server and port.
struct ConnectionPeriod {
  /// Packet time, modulo 2^32.
  uint32_t last_start_ms = 0;
  uint32_t repeat_count = 0;
  uint32_t mean_ms = 0;
  /// The mean absolute difference from mean_ms.
  uint32_t deviation_ms = 0;
  /// The client ports of the latest UDP connections. Snapshots before version 3 end before it.
  std::array<uint16_t, 4> recent_ports{};

  void add_interval(uint32_t interval_ms);
  /// Returns false if `port` is already among recent_ports.
  bool add_port(uint16_t port);
};

/// One stream's state across flows. A host is an address within its VLANs and tunnel, because address ranges overlap.
class HostTracker {
 public:
  /// `settings` must outlive the tracker.
  explicit HostTracker(const HostSettings& settings)
      : settings_(settings), clients_(settings.window_s), probes_(settings.window_s) {}

  /// Periods come from flow starts, which are in time order. Flows end in the order of their timeouts.
  void add_flow_start(const FlowStartRecord& start, bool has_tunnel_entropy);

  /// Counts `flow` if it has ended, and sets its host features.
  void add_flow(const DecodedFlowRecord& flow, FeatureVector& features);

  /// Counts the flow if it is a probe. Returns whether a scan has then grown enough for the rules to see it again.
  bool add_summarized_probe(const SummarizedFlowRecord& flow);
  /// Counts a query for a long subdomain, and appends the fields that describe it. Ignores other names.
  void add_dns_query(const EventRecord& event, std::string_view name, Bytes& fields);

  /// Returns the number of live entries that were evicted.
  size_t enforce_limits(int64_t time_ns);

  size_t get_state_bytes() const;

  void save_state(ByteWriter& writer) const;
  void load_state(ByteReader& reader, uint8_t version);

 private:
  /// Adds `item` to the counter `key` of probes_ if `is_counted`, and returns that counter's estimate.
  uint32_t count_probe(uint64_t key, uint64_t item, bool is_counted, uint32_t packet_s, uint32_t now_s);

  const HostSettings& settings_;
  WindowTable<ClientActivity> clients_;
  /// The ports for each client and server, and the servers for each client and port.
  WindowTable<DistinctCounter> probes_;
  ExpiringTable<ConnectionPeriod> periods_;
  /// The long subdomains for each client and domain.
  ExpiringTable<DistinctCounter> domains_;
};

}  // namespace eagerpipe
