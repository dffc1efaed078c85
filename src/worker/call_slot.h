#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <optional>

#include "base/identifiers.h"
#include "sandbox/stage_call.h"

namespace eagerpipe {

/// A call of stage code on a shard's thread.
struct RunningCall {
  /// 0 if the call serves no stream.
  uint64_t stream_id = 0;
  /// The chunk that the call processes or follows.
  uint64_t sequence = 0;
  uint32_t timeout_s = 0;
  PartitionId partition = 0;
  uint8_t stage_index = 0;
  StageMethod method = StageMethod::kCreateProcessor;
};

/// Shows other threads which stage call a shard is in. It is a sequence lock, so that the shard's side is plain stores.
class CallSlot {
 public:
  /// Publishes a call for as long as it lives. Scopes do not nest.
  class Scope {
   public:
    Scope(CallSlot& slot, const RunningCall& call) : slot_(slot) {
      const auto words = std::bit_cast<Words>(call);
      for (size_t index = 0; index < words.size(); ++index) {
        slot_.words_[index].store(words[index], std::memory_order_release);
      }
      slot_.advance_counter();
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { slot_.advance_counter(); }

   private:
    CallSlot& slot_;
  };

  struct Sample {
    /// Differs for each call.
    uint64_t call_id = 0;
    RunningCall call;
  };

  /// For one other thread. Returns nothing unless the shard stayed in one call while the slot was read.
  std::optional<Sample> take_sample() {
    sample_count_.fetch_add(1, std::memory_order_relaxed);
    const uint64_t call_id = counter_.load(std::memory_order_acquire);
    Words words{};
    for (size_t index = 0; index < words.size(); ++index) {
      words[index] = words_[index].load(std::memory_order_acquire);
    }
    if (call_id % 2 == 0 || call_id != counter_.load(std::memory_order_acquire)) {
      return std::nullopt;
    }
    return Sample{call_id, std::bit_cast<RunningCall>(words)};
  }

  /// A coarse clock, which costs the shard one load.
  uint64_t get_sample_count() const { return sample_count_.load(std::memory_order_relaxed); }

 private:
  using Words = std::array<uint64_t, sizeof(RunningCall) / sizeof(uint64_t)>;

  void advance_counter() { counter_.store(counter_.load(std::memory_order_relaxed) + 1, std::memory_order_release); }

  /// Odd during a call.
  std::atomic<uint64_t> counter_ = 0;
  std::array<std::atomic<uint64_t>, std::tuple_size_v<Words>> words_{};
  std::atomic<uint64_t> sample_count_ = 0;
};

}  // namespace eagerpipe
