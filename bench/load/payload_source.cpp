#include "bench/load/payload_source.h"

#include <algorithm>
#include <cstring>

#include "base/hash.h"
#include "base/prefetch.h"

namespace eagerpipe::bench {
namespace {

constexpr uint64_t kWordStep = 0x9e3779b97f4a7c15;

uint64_t scramble_word(uint64_t counter) {
  return counter ^ (counter >> 29);
}

/// Writes the words of the counters from `counter` on, at memory speed.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
__attribute__((target_clones("avx512f", "avx2", "default")))
#endif
void write_words(uint8_t* destination, size_t word_count, uint64_t counter) {
  for (size_t index = 0; index < word_count; ++index, counter += kWordStep) {
    const uint64_t word = scramble_word(counter);
    std::memcpy(destination + index * sizeof word, &word, sizeof word);
  }
}

/// Each 8-byte word is a bijection of a counter, whose start is a hash of the stream and the sequence.
class SyntheticPayload : public PayloadSource {
 public:
  explicit SyntheticPayload(uint64_t seed) : seed_(seed) {}

  void start_chunk(const ChunkInfo& chunk, double /*due_s*/) override {
    first_counter_ = mix_bits(seed_ + chunk.sequence);
    offset_ = 0;
  }

  void read(MutableByteView destination) override {
    while (!destination.empty()) {
      const uint64_t counter = first_counter_ + offset_ / 8 * kWordStep;
      size_t size = destination.size() / 8 * 8;
      if (offset_ % 8 == 0 && size > 0) {
        write_words(destination.data(), size / 8, counter);
      } else {
        const uint64_t word = scramble_word(counter) >> (offset_ % 8 * 8);
        size = std::min(destination.size(), 8 - offset_ % 8);
        std::memcpy(destination.data(), &word, size);
      }
      offset_ += size;
      destination = destination.subspan(size);
    }
  }

 private:
  uint64_t seed_;
  uint64_t first_counter_ = 0;
  size_t offset_ = 0;
};

/// Zeros, except for one byte in every kStepBytes, which is a hash of the stream, the sequence and the offset.
class SparsePayload : public PayloadSource {
 public:
  explicit SparsePayload(uint64_t seed) : seed_(seed) {}

  void start_chunk(const ChunkInfo& chunk, double /*due_s*/) override { offset_ = chunk.offset; }

  void read(MutableByteView destination) override {
    std::ranges::fill(destination, 0);
    for (size_t index = (kStepBytes - offset_ % kStepBytes) % kStepBytes; index < destination.size();
         index += kStepBytes) {
      destination[index] = static_cast<uint8_t>(mix_bits(seed_ + offset_ + index) | 1);
    }
    offset_ += destination.size();
  }

 private:
  /// A prime, so that a misplaced frame shows.
  static constexpr size_t kStepBytes = 8191;

  uint64_t seed_;
  uint64_t offset_ = 0;
};

class CapturePayload : public PayloadSource {
 public:
  explicit CapturePayload(const CaptureFile& file) : file_(file) {}

  void start_chunk(const ChunkInfo& chunk, double /*due_s*/) override { offset_ = chunk.offset; }

  void read(MutableByteView destination) override {
    std::copy_n(file_.bytes.begin() + offset_, destination.size(), destination.begin());
    offset_ += destination.size();
  }

 private:
  const CaptureFile& file_;
  size_t offset_ = 0;
};

class TrafficPayload : public PayloadSource {
 public:
  /// The idle timeout of most flows: after this much packet time, flows end as fast as they start.
  static constexpr double kSteadyStateS = 60;
  /// Fast packet time costs more, so it ends in time for the backlog to drain within the warm-up.
  static constexpr double kFastFractionOfWarmup = 0.9;

  TrafficPayload(const Scenario& scenario, const StreamPlan& stream)
      : generator_(stream.seed, std::max(stream.bytes_per_s * 8, 1.0),
                   scenario.has_short_flows ? TrafficShape::kShortFlows : TrafficShape::kMixed),
        start_states_{generator_},
        fast_end_s_(scenario.warmup_s * kFastFractionOfWarmup),
        time_factor_(std::max(1.0, kSteadyStateS / std::max(1.0, fast_end_s_ - stream.interval_s.begin))) {}

  void start_chunk(const ChunkInfo& chunk, double due_s) override {
    sequence_ = chunk.sequence;
    remaining_bytes_ = chunk.byte_count;
    generator_ = start_states_.at(sequence_ - first_sequence_);
    generator_.start_chunk(chunk.byte_count, due_s < fast_end_s_ ? time_factor_ : 1);
  }

  void read(MutableByteView destination) override {
    generator_.generate(destination);
    remaining_bytes_ -= destination.size();
    if (remaining_bytes_ == 0 && sequence_ + 1 == first_sequence_ + start_states_.size()) {
      start_states_.push_back(generator_);
    }
  }

  void release_chunks(uint64_t next_sequence) override {
    start_states_.erase(start_states_.begin(), start_states_.begin() + (next_sequence - first_sequence_));
    first_sequence_ = next_sequence;
  }

  void prefetch_chunk_state() const override { prefetch_bytes(start_states_.data(), 2 * sizeof(TrafficGenerator)); }

  TrafficCounters get_counters() const override { return generator_.get_counters(); }

 private:
  TrafficGenerator generator_;
  /// The generator before chunk first_sequence_, before the next one, and so on.
  std::vector<TrafficGenerator> start_states_;
  uint64_t first_sequence_ = 0;
  uint64_t sequence_ = 0;
  size_t remaining_bytes_ = 0;
  double fast_end_s_;
  double time_factor_;
};

}  // namespace

std::unique_ptr<PayloadSource> create_payload_source(const Scenario& scenario, const StreamPlan& stream) {
  if (stream.capture != nullptr) {
    return std::make_unique<CapturePayload>(*stream.capture);
  }
  if (scenario.stage_mode == StageMode::kReal) {
    return std::make_unique<TrafficPayload>(scenario, stream);
  }
  if (scenario.has_sparse_payloads) {
    return std::make_unique<SparsePayload>(stream.seed);
  }
  return std::make_unique<SyntheticPayload>(stream.seed);
}

}  // namespace eagerpipe::bench
