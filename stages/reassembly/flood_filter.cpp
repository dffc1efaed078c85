#include "stages/reassembly/flood_filter.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace eagerpipe {
namespace {

constexpr size_t kPrefetchDistance = 8;

/// Whether `packet`, which is not its flow's first, may still be part of a failed attempt.
bool is_handshake_packet(const DecodedPacket& packet) {
  return packet.protocol == kTcp && packet.payload.get_size() == 0 && (packet.tcp_flags & (kSyn | kRst)) != 0;
}

}  // namespace

void FloodFilter::add_packet(const FlowKey& key, const DecodedPacket& packet, const PacketOrigin& origin,
                             int64_t time_ns, Handlers handlers) {
  // The directions of a connection can have different network identifiers.
  const uint64_t hash = XXH3_64bits(&key, offsetof(FlowKey, network)) | 1;
  const auto [last, is_first] = last_positions_.try_emplace(hash);
  const FlowPackets earlier = list_packets(last->second);
  if (is_first ? remaining_second_count_ == 0 : !is_handshake_packet(packet) || earlier.size() == kMaxPacketCount) {
    last_positions_.erase(last);
    release_packets(earlier, true, handlers);
    handlers.track_packet(packet, origin, time_ns);
    return;
  }
  push_entry({{packet, origin, time_ns}, hash, context_.get_clock_ns()}, last->second);
  while (waiting_bytes_ > context_.get_settings().get_max_waiting_bytes()) {
    pop_entry(handlers);
  }
}

FloodFilter::FlowPackets FloodFilter::list_packets(uint64_t last_position) {
  FlowPackets entries;
  for (uint64_t position = last_position; position != 0; position = entries.front()->previous_position) {
    entries.insert(entries.begin(), &entries_[position - first_position_]);
  }
  return entries;
}

void FloodFilter::push_entry(Entry entry, uint64_t& last_position) {
  entry.previous_position = std::exchange(last_position, first_position_ + entries_.size());
  waiting_bytes_ += entry.packet.get_state_bytes();
  entries_.push_back(std::move(entry));
}

void FloodFilter::release_packets(const FlowPackets& entries, bool is_tracked, Handlers handlers) {
  for (Entry* const entry : entries) {
    if (is_tracked) {
      handlers.track_packet(entry->packet.get_packet(), entry->packet.origin, entry->packet.time_ns);
    }
    if (const size_t payload_bytes = entry->packet.get_state_bytes() - WaitingPacket::kFixedBytes; payload_bytes > 0) {
      waiting_bytes_ -= payload_bytes;
      entry->packet = {};
    }
    entry->key = 0;
  }
}

void FloodFilter::pop_entry(Handlers handlers) {
  if (entries_.size() > 2 * kPrefetchDistance) {
    const auto* const later = reinterpret_cast<const char*>(&entries_[2 * kPrefetchDistance]);
    for (size_t offset = 0; offset < sizeof(Entry); offset += 64) {
      __builtin_prefetch(later + offset);
    }
    last_positions_.prefetch(entries_[kPrefetchDistance].key);
  }
  if (const uint64_t key = entries_.front().key; key != 0) {
    const FlowPackets entries = list_packets(last_positions_.extract(key).mapped());
    absl::InlinedVector<const WaitingPacket*, kMaxPacketCount> packets;
    std::ranges::transform(entries, std::back_inserter(packets), [](const Entry* entry) { return &entry->packet; });
    const FloodSampler::Verdict verdict = sampler_.sample_flow(packets, context_);
    if (verdict == FloodSampler::Verdict::kProbe) {
      handlers.emit_probe(packets);
    }
    release_packets(entries, verdict == FloodSampler::Verdict::kReported, handlers);
  }
  waiting_bytes_ -= WaitingPacket::kFixedBytes;
  entries_.pop_front();
  ++first_position_;
}

bool FloodFilter::expire_packets(Handlers handlers, bool is_final) {
  const uint64_t clock_ns = context_.get_clock_ns();
  while (!entries_.empty() && (is_final || entries_.front().clock_ns + kSecondNs <= clock_ns)) {
    pop_entry(handlers);
  }
  if (clock_ns < second_end_ns_ && !is_final) {
    return true;
  }
  // After a pause, the flows of the last second do not show a present flood.
  const bool has_paused = is_final || clock_ns >= second_end_ns_ + kSecondNs;
  sampler_.finish_second(context_);
  second_end_ns_ = clock_ns + kSecondNs;
  remaining_second_count_ -= remaining_second_count_ > 0 ? 1 : 0;
  if (sampler_.is_summarizing(context_)) {
    remaining_second_count_ = 1;
  }
  return !entries_.empty() || (remaining_second_count_ > 0 && !has_paused);
}

void FloodFilter::save(ByteWriter& writer) const {
  writer(second_end_ns_, remaining_second_count_, static_cast<uint32_t>(entries_.size()));
  for (const Entry& entry : entries_) {
    writer(entry.key, entry.clock_ns);
    if (entry.key != 0) {
      entry.packet.save(writer);
    }
  }
  sampler_.save(writer);
}

void FloodFilter::load(ByteReader& reader) {
  uint32_t entry_count = 0;
  reader(second_end_ns_, remaining_second_count_, entry_count);
  for (; entry_count > 0; --entry_count) {
    Entry entry;
    reader(entry.key, entry.clock_ns);
    uint64_t unused_position = 0;
    uint64_t& last_position = entry.key != 0 ? last_positions_[entry.key] : unused_position;
    if (list_packets(last_position).size() == kMaxPacketCount) {
      throw FormatError("a flow has too many waiting packets");
    }
    if (entry.key != 0) {
      entry.packet.load(reader);
    }
    push_entry(std::move(entry), last_position);
  }
  sampler_.load(reader);
}

}  // namespace eagerpipe
