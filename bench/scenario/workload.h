#pragma once

#include <list>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "bench/scenario/capture_file.h"
#include "bench/scenario/scenario.h"

namespace eagerpipe::bench {

struct PromotionPeriod {
  Range interval_s;
  double bytes_per_s = 0;
};

/// The chunk that a `suspend_tap_transfers` fault interrupts.
struct Suspension {
  uint32_t fault_index = 0;
  uint32_t sequence = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(fault_index, sequence);
  }
};

struct StreamPlan {
  std::string name;
  uint32_t class_index = 0;
  uint32_t site = 0;
  /// Seeds the phase, the bursts and the payload.
  uint64_t seed = 0;
  /// The mean, without promotions.
  double bytes_per_s = 0;
  /// From the opening until no more chunks become due.
  Range interval_s;
  /// The stream's lifetime ends within the run, so it sends a last chunk.
  bool is_closed_at_end = false;
  const CaptureFile* capture = nullptr;
  std::vector<PromotionPeriod> promotions;
  std::vector<Suspension> suspensions;
};

/// Identifies a stream by 64 bits, because comparing its name would cost the consumer two more cache misses.
uint64_t hash_stream_name(std::string_view tenant, std::string_view name);

/// Every stream of a run. It is a function of the scenario, so all hosts derive the same one.
class Workload {
 public:
  /// Throws Error (kUsage) if captures cannot be read or two streams have one name.
  explicit Workload(Scenario scenario);
  Workload(const Workload&) = delete;
  Workload& operator=(const Workload&) = delete;

  const Scenario& get_scenario() const { return scenario_; }
  const std::vector<StreamPlan>& get_streams() const { return streams_; }
  const StreamClass& get_class(const StreamPlan& stream) const { return scenario_.classes[stream.class_index]; }
  std::optional<uint32_t> find_stream(std::string_view tenant, std::string_view name) const {
    return find_stream(hash_stream_name(tenant, name));
  }
  std::optional<uint32_t> find_stream(uint64_t name_hash) const;
  /// The sum of the mean rates of all classes and their promotions.
  double get_offered_mbit_s() const { return offered_mbit_s_; }

 private:
  void add_generated_streams(uint32_t class_index);
  void add_capture_streams(uint32_t class_index);
  void plan_suspensions(uint32_t fault_index);
  StreamPlan make_stream(uint32_t class_index, size_t slot, size_t slot_count);

  Scenario scenario_;
  std::list<CaptureFile> captures_;
  std::vector<StreamPlan> streams_;
  /// By hash_stream_name.
  absl::flat_hash_map<uint64_t, uint32_t> stream_indexes_;
  double offered_mbit_s_ = 0;
};

}  // namespace eagerpipe::bench
