#pragma once

#include <array>
#include <map>
#include <span>
#include <vector>

#include "stages/reassembly/stream_context.h"
#include "stages/reassembly/waiting_packet.h"

namespace eagerpipe {

/// Decides which unanswered flows of a flood are still reported one by one, and sums the others for each second.
///
/// Spoofed clients have one flow each, and concentrate on few servers. So the sample has the first flows of every
/// server. A scanner has many flows, and the later stages count each of them for their alerts.
class FloodSampler {
 public:
  enum class Verdict : uint8_t {
    kReported,
    kSummarized,
    /// It is in a summary too, and may be a scanner's.
    kProbe,
  };

  /// `packets` are those of one flow, and not empty.
  Verdict sample_flow(std::span<const WaitingPacket* const> packets, const StreamContext& context);
  /// Emits the summaries, and starts the next second.
  void finish_second(StreamContext& context);

  /// Whether this second or the previous one has had more unanswered flows than the settings report.
  bool is_summarizing(const StreamContext& context) const {
    return std::max(flow_count_, previous_flow_count_) > context.get_settings().max_unanswered_flows_per_s;
  }
  size_t get_state_bytes() const { return counters_.size() * sizeof(Counter); }

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);

 private:
  /// What the flows are counted by. The first is counted for one second, and the others for kScanSecondCount. A
  /// flooded server's clients have their own table, so that they displace no other scanner.
  enum Table : uint8_t { kServer, kClient, kClientOfTarget, kTableCount };

  static constexpr size_t kTableSize = 1U << 14;

  struct Counter {
    uint16_t fingerprint = 0;
    /// It saturates, and each colliding key lowers it.
    uint16_t count = 0;
  };

  /// Returns the key's counter, or null if a more frequent key has its slot.
  Counter* count_key(Table table, uint64_t key);
  void add_to_summary(uint64_t key, const FloodSummaryRecord& flow);

  std::vector<Counter> counters_{kTableCount * kTableSize};
  /// By a hash of the server or of the client that has many flows, or 0 for the rest.
  std::map<uint64_t, FloodSummaryRecord> summaries_;
  uint32_t flow_count_ = 0;
  uint32_t previous_flow_count_ = 0;
  /// This second's sampled flows, and for each table of clients its probes of clients that have not repeated yet.
  std::array<uint32_t, kTableCount> sample_counts_{};
  uint32_t second_count_ = 0;
};

}  // namespace eagerpipe
