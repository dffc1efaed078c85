#pragma once

#include <cstdint>
#include <string>

namespace eagerpipe {

/// A writer that overwrites one file in place with several captures (cycles), and the tap that reads its directory. The
/// writer closes the file after each cycle.
struct InPlaceScenario {
  enum class PacketEnd : uint8_t { kRandom, kEqual, kZeros };
  enum class HeaderChange : uint8_t { kNone, kContent, kLength };
  /// kReordered gives some packets an earlier time, as a second queue does. A clock steps back between cycles.
  enum class TimeOrder : uint8_t { kMonotonic, kReordered, kStepsBack };

  uint64_t seed = 0;
  bool is_pcapng = false;
  /// pcapng only: each cycle ends in a statistics block.
  bool has_statistics = false;
  bool is_preallocated = false;
  /// The writer truncates the file at the end of each cycle; otherwise only after the last.
  bool truncates = false;
  bool has_one_packet_size = false;
  /// The captures exceed the bytes that ContentReader compares.
  bool is_large = false;
  PacketEnd packet_end = PacketEnd::kRandom;
  /// Between cycles. Only a pcapng header changes its length.
  HeaderChange header_change = HeaderChange::kNone;
  /// Otherwise the writer pauses only between records.
  bool pauses_within_records = false;
  bool pauses_after_cycles = true;
  /// Otherwise a whole cycle can pass between two pauses. `generate` does not set it.
  bool pauses_in_each_cycle = false;
  /// The tap first reads the file during the second cycle.
  bool starts_within_cycle = false;
  /// The tap runs with --follow, and restarts at some pauses. Otherwise it runs once at each pause.
  bool is_followed = false;
  TimeOrder time_order = TimeOrder::kMonotonic;

  /// Chooses each field by `seed`.
  static InPlaceScenario generate(uint64_t seed);
  std::string describe() const;
};

/// Packet counts.
struct InPlaceOutcome {
  /// Deliveries after a packet's first.
  uint64_t repeated_count = 0;
  /// Delivered, but never written: a mix of two cycles' bytes.
  uint64_t torn_count = 0;
  /// Whole in the file at some pause of the writer, and not delivered.
  uint64_t missing_count = 0;
  /// Overwritten before any pause, and so not delivered.
  uint64_t unobserved_count = 0;
  uint64_t dropped_count = 0;
};

/// Runs the tap's directory input on a real file, which changes only while the tap has read all of it.
InPlaceOutcome run_in_place_scenario(const InPlaceScenario& scenario);

}  // namespace eagerpipe
