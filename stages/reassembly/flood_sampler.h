#pragma once

#include <map>
#include <span>
#include <vector>

#include "stages/reassembly/stream_context.h"
#include "stages/reassembly/waiting_packet.h"

namespace eagerpipe {

/// Decides which unanswered flows of a flood are still reported one by one, and sums the others for each second.
///
/// Spoofed clients have one flow each, and concentrate on few servers. So one sample has the first flows of every
/// server. A scanner repeats a port or a server, and its alert needs some dozens of those flows. The other sample
/// admits such a scan as a whole, because a part of every scan would give no alert at all.
class FloodSampler {
 public:
  explicit FloodSampler(const ReassemblySettings& settings);

  /// Returns true if the flow of `packets`, which are not empty, must be reported. Otherwise it is in a summary.
  bool sample_flow(std::span<const WaitingPacket* const> packets, const StreamContext& context);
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
  /// What the flows are counted by. The first is counted for one second, and the others for kScanSecondCount.
  enum Table : uint8_t { kServer, kClientAndPort, kClientAndServer, kTableCount };
  static constexpr size_t kTableSize = 1U << 14;

  struct Counter {
    uint16_t fingerprint = 0;
    /// It saturates, and each colliding key lowers it.
    uint8_t count = 0;
    /// The flows that an admitted scan may still have in the sample.
    uint8_t sample_count = 0;
  };

  /// Returns the key's counter, or null if a more frequent key has its slot.
  Counter* count_key(Table table, uint64_t key);
  /// Returns whether the flow that `scan` has just counted is sampled.
  bool sample_scan(Counter& scan);
  void add_to_summary(uint64_t key, const FloodSummaryRecord& flow);

  std::vector<Counter> counters_{kTableCount * kTableSize};
  /// By a hash of the server or of the client that has many flows, or 0 for the rest.
  std::map<uint64_t, FloodSummaryRecord> summaries_;
  uint32_t flow_count_ = 0;
  uint32_t previous_flow_count_ = 0;
  /// This second's sampled flows, apart from scans.
  uint32_t sample_count_ = 0;
  uint32_t second_count_ = 0;
  /// The flows that further scans may have.
  uint64_t scan_budget_;
};

}  // namespace eagerpipe
