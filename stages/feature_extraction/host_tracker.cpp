#include "stages/feature_extraction/host_tracker.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "stages/events/text.h"
#include "stages/events/tunnel_network.h"
#include "stages/feature_extraction/flow_features.h"

namespace eagerpipe {
namespace {

constexpr size_t kMinLongSubdomainBytes = 24;
/// Connections closer than this are one burst, such as a browser's parallel connections.
constexpr int32_t kMinIntervalMs = 1000;
/// During a flood, the rules see a scan whenever its ports or hosts pass a multiple of this.
constexpr uint32_t kScanStepCount = 5;
/// A new interval weighs at least 1/8 in the moving averages.
constexpr int64_t kMaxAveragedIntervals = 8;

template <class Value>
uint64_t hash_value(const Value& value, uint64_t seed) {
  return XXH3_64bits_withSeed(&value, sizeof value, seed);
}

uint64_t hash_client(const FlowIdentity& flow, bool has_tunnel_entropy) {
  return hash_value(flow.client_address, uint64_t{get_tunnel_network(flow, has_tunnel_entropy)} << 32 |
                                             uint64_t{flow.vlan_ids[0]} << 16 | flow.vlan_ids[1]);
}

/// Hashes that identify the client together with other parts of a flow.
struct FlowKeys {
  FlowKeys(const FlowIdentity& flow, bool has_tunnel_entropy)
      : client(hash_client(flow, has_tunnel_entropy)),
        client_and_server(hash_value(flow.server_address, client)),
        client_and_port(hash_value(uint32_t{flow.protocol} << 16 | flow.server_port, client)) {}

  uint64_t get_service_key() const { return client_and_server ^ client_and_port; }

  uint64_t client;
  uint64_t client_and_server;
  uint64_t client_and_port;
};

/// Whether the registries of country codes use `label` for a class of domains, as in co.uk.
bool is_registry_label(std::string_view label) {
  constexpr auto kLabels = std::to_array<std::string_view>(
      {"ac",  "ad", "biz", "co", "com", "ed", "edu", "gen", "go",  "gob", "gov", "gr",  "gv",  "id",
       "ind", "lg", "ltd", "me", "mil", "ne", "net", "nhs", "nom", "or",  "org", "plc", "sch", "web"});
  return std::ranges::any_of(kLabels, [&](std::string_view other) { return equals_ignoring_case(label, other); });
}

/// Returns the size of the labels before the registered domain, which is taken to be the last two labels, or three
/// for endings like co.uk.
size_t get_subdomain_size(std::string_view name) {
  const auto remove_label = [&name] {
    const size_t dot = name.rfind('.');
    const std::string_view label = name.substr(dot + 1);
    name = name.substr(0, dot == std::string_view::npos ? 0 : dot);
    return label;
  };
  const size_t top_level_size = remove_label().size();
  if (const std::string_view second_level = remove_label(); top_level_size == 2 && is_registry_label(second_level)) {
    // Some countries sell these labels. A tunnel under one has data in the third label, and must keep one counter.
    const std::string_view subdomain = name;
    return remove_label().size() < kMinLongSubdomainBytes ? name.size() : subdomain.size();
  }
  return name.size();
}

uint32_t get_period_lifetime(const HostSettings& settings) {
  return std::max(settings.max_period_s + 1, kFlowDelayS);
}

}  // namespace

void ConnectionPeriod::add_interval(uint32_t interval_ms) {
  const int64_t difference = int64_t{interval_ms} - mean_ms;
  mean_ms += difference / std::min(int64_t{repeat_count} + 1, kMaxAveragedIntervals);
  if (repeat_count > 0) {
    deviation_ms += (std::abs(difference) - deviation_ms) / std::min(int64_t{repeat_count}, kMaxAveragedIntervals);
  }
  ++repeat_count;
}

bool ConnectionPeriod::add_port(uint16_t port) {
  if (std::ranges::count(recent_ports, port) > 0) {
    return false;
  }
  std::shift_right(recent_ports.begin(), recent_ports.end(), 1);
  recent_ports.front() = port;
  return true;
}

void HostTracker::add_flow_start(const FlowStartRecord& start, bool has_tunnel_entropy) {
  // A connection that idles longer than the flow timeout starts another flow with each heartbeat. Over TCP that flow
  // has no SYN, and over UDP it has the same client port.
  if (start.identity.is_midstream != 0) {
    return;
  }
  const uint32_t now_s = to_table_seconds(start.time_ns);
  const auto now_ms = static_cast<uint32_t>(start.time_ns / 1'000'000);
  auto& entry = periods_.find_or_insert(FlowKeys(start.identity, has_tunnel_entropy).get_service_key(), now_s,
                                        get_period_lifetime(settings_));
  ConnectionPeriod& period = entry.value;
  // The entry outlives a short max_period_s, so that its flows still find it when they end.
  if (std::abs(int64_t{now_s} - entry.start_s) > settings_.max_period_s) {
    period = {.last_start_ms = now_ms};
  }
  const bool is_new_connection = start.identity.protocol != kUdp || period.add_port(start.identity.client_port);
  if (const auto interval_ms = static_cast<int32_t>(now_ms - period.last_start_ms);
      is_new_connection && entry.start_s != now_s && interval_ms >= kMinIntervalMs) {
    period.add_interval(interval_ms);
  }
  period.last_start_ms = now_ms;
  entry.start_s = now_s;
}

void HostTracker::add_flow(const DecodedFlowRecord& flow, FeatureVector& features) {
  const uint32_t now_s = to_table_seconds(flow.summary.time_ns);
  const uint32_t end_s = to_table_seconds(flow.summary.counters.end_ns);
  const FlowKeys keys(flow.summary.identity, flow.has_tunnel_entropy != 0);

  ClientActivity& client = clients_.find_or_insert(keys.client, end_s, now_s);
  client.flow_count += flow.is_final() ? 1 : 0;
  client.servers.add(keys.client_and_server);
  client.ports.add(keys.client_and_port);
  set_feature(features, Feature::kClientFlowCount, client.flow_count);
  set_feature(features, Feature::kClientServerCount, client.servers.estimate_count());
  set_feature(features, Feature::kClientPortCount, client.ports.estimate_count());

  const bool is_counted = flow.is_final() && is_probe(flow.summary);
  const uint32_t probe_s = is_counted ? to_table_seconds(flow.summary.counters.start_ns) : end_s;
  set_feature(features, Feature::kProbedPortCount,
              count_probe(keys.client_and_server, keys.client_and_port, is_counted, probe_s, now_s));
  set_feature(features, Feature::kProbedHostCount,
              count_probe(keys.client_and_port, keys.client_and_server, is_counted, probe_s, now_s));

  const ConnectionPeriod* const period = periods_.find(keys.get_service_key(), now_s);
  const uint32_t repeat_count = period != nullptr ? period->repeat_count : 0;
  set_feature(features, Feature::kRepeatCount, repeat_count);
  if (repeat_count >= 1) {
    set_feature(features, Feature::kPeriodMs, period->mean_ms);
  }
  if (repeat_count >= 2) {
    set_feature(features, Feature::kPeriodJitterPermille, 1000.0 * period->deviation_ms / period->mean_ms);
  }
}

bool HostTracker::add_summarized_probe(const SummarizedFlowRecord& flow) {
  if (!is_probe(flow.summary)) {
    return false;
  }
  const FlowKeys keys(flow.summary.identity, flow.has_tunnel_entropy != 0);
  const auto add_probe = [&](uint64_t key, uint64_t item) {
    DistinctCounter& counter = probes_.find_or_insert(key, to_table_seconds(flow.summary.counters.start_ns),
                                                      to_table_seconds(flow.summary.time_ns));
    const uint32_t step = counter.estimate_count() / kScanStepCount;
    counter.add(item);
    return counter.estimate_count() / kScanStepCount > step;
  };
  const bool has_more_ports = add_probe(keys.client_and_server, keys.client_and_port);
  return add_probe(keys.client_and_port, keys.client_and_server) || has_more_ports;
}

uint32_t HostTracker::count_probe(uint64_t key, uint64_t item, bool is_counted, uint32_t packet_s, uint32_t now_s) {
  if (is_counted) {
    probes_.find_or_insert(key, packet_s, now_s).add(item);
  }
  const DistinctCounter* const counter = probes_.find(key, packet_s, now_s);
  return counter != nullptr ? counter->estimate_count() : 0;
}

void HostTracker::add_dns_query(const EventRecord& event, std::string_view name, Bytes& fields) {
  const size_t subdomain_size = get_subdomain_size(name);
  if (subdomain_size < kMinLongSubdomainBytes) {
    return;
  }
  // Resolvers randomize the case of names.
  std::array<char, 256> lowercase_name{};
  name = name.substr(0, lowercase_name.size());
  std::ranges::transform(name, lowercase_name.begin(), to_lowercase);
  const size_t domain_offset = std::min(subdomain_size, name.size());
  const uint64_t key = XXH3_64bits_withSeed(lowercase_name.data() + domain_offset, name.size() - domain_offset,
                                            hash_client(event.identity, event.has_tunnel_entropy != 0));
  DistinctCounter& subdomains = domains_.find_or_insert(key, to_table_seconds(event.time_ns), settings_.window_s).value;
  subdomains.add(XXH3_64bits(lowercase_name.data(), domain_offset));
  append_field(fields, FieldId::kDnsSubdomainLength, static_cast<uint32_t>(subdomain_size));
  append_field(fields, FieldId::kDnsLongSubdomainCount, subdomains.estimate_count());
}

size_t HostTracker::enforce_limits(int64_t time_ns) {
  const uint32_t now_s = to_table_seconds(time_ns);
  const size_t max_size = settings_.max_table_entries;
  return clients_.enforce_limits(now_s, max_size) + probes_.enforce_limits(now_s, max_size) +
         periods_.enforce_limits(now_s, max_size) + domains_.enforce_limits(now_s, max_size);
}

size_t HostTracker::get_state_bytes() const {
  return clients_.get_state_bytes() + probes_.get_state_bytes() + periods_.get_state_bytes() +
         domains_.get_state_bytes();
}

void HostTracker::save_state(ByteWriter& writer) const {
  clients_.save_state(writer);
  probes_.save_state(writer);
  writer(periods_, domains_);
}

void HostTracker::load_state(ByteReader& reader, uint8_t version) {
  clients_.load_state(reader, version);
  probes_.load_state(reader, version);
  periods_.load_entries(reader, version >= 3 ? sizeof(ConnectionPeriod) : offsetof(ConnectionPeriod, recent_ports));
  reader(domains_);
  // The snapshot may be from a pipeline version with other settings.
  periods_.update_entries([this](auto& entry) { entry.lifetime_s = get_period_lifetime(settings_); });
  domains_.update_entries([this](auto& entry) { entry.lifetime_s = settings_.window_s; });
}

}  // namespace eagerpipe
