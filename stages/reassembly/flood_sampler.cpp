#include "stages/reassembly/flood_sampler.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "stages/reassembly/server_ports.h"

namespace eagerpipe {
namespace {

/// A server with more flows in a second is flooded, and a client with more is a scanner.
constexpr uint16_t kMaxSampleCount = 64;
constexpr uint32_t kScanSecondCount = 60;
/// Each sample may have this part of the settings' rate.
constexpr uint32_t kSampleRateDivisor = 10;
constexpr size_t kMaxSummaryCount = 64;

/// The summary of one flow.
FloodSummaryRecord summarize_flow(std::span<const WaitingPacket* const> packets) {
  const DecodedPacket first = packets.front()->get_packet();
  const size_t address_bytes = first.ip_version == 4 ? 4 : 16;
  const size_t client_index = is_from_server(first) ? 1 : 0;
  const bool is_icmp = first.protocol == kIcmp || first.protocol == kIcmpv6;
  FloodSummaryRecord flow{.flow_count = 1,
                          .server_port = is_icmp             ? uint16_t{0}
                                         : client_index == 0 ? first.destination_port
                                                             : first.source_port,
                          .ip_version = first.ip_version,
                          .protocol = first.protocol};
  std::copy_n(first.addresses + client_index * address_bytes, address_bytes, flow.client_address.data());
  std::copy_n(first.addresses + (1 - client_index) * address_bytes, address_bytes, flow.server_address.data());
  for (const WaitingPacket* const packet : packets) {
    const DecodedPacket decoded = packet->get_packet();
    const bool is_reply = std::memcmp(decoded.addresses, first.addresses, address_bytes) != 0;
    const size_t direction = client_index ^ (is_reply ? 1 : 0);
    flow.packet_counts[direction] += packet->origin.record_count;
    flow.byte_counts[direction] += packet->origin.wire_bytes;
    flow.start_ns = std::min(flow.start_ns, packet->time_ns);
    flow.end_ns = std::max(flow.end_ns, packet->time_ns);
  }
  return flow;
}

uint64_t hash_address(const IpAddress& address, uint64_t seed) {
  return XXH3_64bits_withSeed(address.data(), address.size(), seed);
}

}  // namespace

FloodSampler::Verdict FloodSampler::sample_flow(std::span<const WaitingPacket* const> packets,
                                                const StreamContext& context) {
  flow_count_ += flow_count_ < UINT32_MAX ? 1 : 0;
  if (!is_summarizing(context)) {
    return Verdict::kReported;
  }
  const auto take_sample = [&](Table table) {
    const bool has_space =
        sample_counts_[table] < context.get_settings().max_unanswered_flows_per_s / kSampleRateDivisor;
    sample_counts_[table] += has_space ? 1 : 0;
    return has_space;
  };
  const FloodSummaryRecord flow = summarize_flow(packets);
  const uint64_t server_key = hash_address(flow.server_address, 0);
  const Counter* const server = count_key(kServer, server_key);
  const bool is_target = server != nullptr && server->count > kMaxSampleCount;
  // The flood's own port is left out, so that its clients displace no scanner of that server.
  if (const auto summary = is_target ? summaries_.find(server_key) : summaries_.end();
      summary != summaries_.end() && summary->second.server_port == flow.server_port) {
    add_to_summary(server_key, flow);
    return Verdict::kSummarized;
  }
  const Table table = is_target ? kClientOfTarget : kClient;
  const uint64_t client_key = hash_address(flow.client_address, 1);
  const Counter* const client = count_key(table, client_key);
  const bool is_scanner = client != nullptr && client->count > kMaxSampleCount;
  if (!is_target && !is_scanner && take_sample(kServer)) {
    return Verdict::kReported;
  }
  add_to_summary(is_target ? server_key : is_scanner ? client_key : 0, flow);
  return (client != nullptr && client->count > 1) || take_sample(table) ? Verdict::kProbe : Verdict::kSummarized;
}

FloodSampler::Counter* FloodSampler::count_key(Table table, uint64_t key) {
  Counter& counter = counters_[table * kTableSize + key % kTableSize];
  const auto fingerprint = static_cast<uint16_t>(key >> 48);
  if (counter.fingerprint != fingerprint && counter.count > 1) {
    --counter.count;
    return nullptr;
  }
  if (counter.fingerprint != fingerprint) {
    counter = {fingerprint};
  }
  counter.count += counter.count < UINT8_MAX ? 1 : 0;
  return &counter;
}

void FloodSampler::add_to_summary(uint64_t key, const FloodSummaryRecord& flow) {
  const auto [entry, is_new] =
      summaries_.try_emplace(summaries_.size() < kMaxSummaryCount || summaries_.contains(key) ? key : 0, flow);
  if (is_new) {
    return;
  }
  FloodSummaryRecord& summary = entry->second;
  const bool has_other_version = summary.ip_version != flow.ip_version;
  summary.has_several_clients |= has_other_version || summary.client_address != flow.client_address ? 1 : 0;
  summary.has_several_servers |= has_other_version || summary.server_address != flow.server_address ? 1 : 0;
  summary.has_several_ports |= summary.server_port != flow.server_port ? 1 : 0;
  summary.has_several_protocols |= summary.protocol != flow.protocol ? 1 : 0;
  summary.start_ns = std::min(summary.start_ns, flow.start_ns);
  summary.end_ns = std::max(summary.end_ns, flow.end_ns);
  ++summary.flow_count;
  for (const Direction direction : {kToServer, kToClient}) {
    summary.packet_counts[direction] += flow.packet_counts[direction];
    summary.byte_counts[direction] += flow.byte_counts[direction];
  }
}

void FloodSampler::finish_second(StreamContext& context) {
  for (auto& [key, summary] : summaries_) {
    summary.time_ns = context.get_time_ns();
    context.emit(summary);
    context.count_anomaly(Anomaly::kFlowSummarized, summary.flow_count);
  }
  summaries_.clear();
  std::fill_n(counters_.begin(), ++second_count_ % kScanSecondCount == 0 ? counters_.size() : kTableSize, Counter{});
  sample_counts_ = {};
  previous_flow_count_ = std::exchange(flow_count_, 0);
}

void FloodSampler::save(ByteWriter& writer) const {
  writer(flow_count_, previous_flow_count_, sample_counts_[kServer], sample_counts_[kClient],
         sample_counts_[kClientOfTarget], second_count_, static_cast<uint32_t>(summaries_.size()));
  writer.write(counters_.data(), get_state_bytes());
  for (const auto& [key, summary] : summaries_) {
    writer(key);
    writer.write(&summary, sizeof summary);
  }
}

void FloodSampler::load(ByteReader& reader) {
  uint32_t summary_count = 0;
  reader(flow_count_, previous_flow_count_, sample_counts_[kServer], sample_counts_[kClient],
         sample_counts_[kClientOfTarget], second_count_, summary_count);
  reader.read(counters_.data(), get_state_bytes());
  for (uint64_t key = 0; summary_count > 0; --summary_count) {
    reader(key);
    reader.read(&summaries_[key], sizeof(FloodSummaryRecord));
  }
}

}  // namespace eagerpipe
