#include "stages/synthetic/synthetic_stage.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <optional>
#include <random>

#include <fmt/compile.h>
#include <fmt/format.h>
#include <isa-l/crc.h>
#include <nlohmann/json.hpp>
#include <xxhash.h>

#include "eagerpipe/serialization.h"
#include "stages/events/settings_reader.h"

namespace eagerpipe {
namespace {

/// The most input or output between two checks of StageOutput::is_full.
constexpr size_t kStepBytes = 32U << 10;
constexpr size_t kFillerBlockBytes = 4096;
constexpr uint8_t kSnapshotVersion = 1;

struct Settings {
  double fixed_us = 0;
  double ns_per_byte = 0;
  double cost_sigma = 0;
  uint64_t seed = 0;
  bool uses_cpu = true;
  bool is_stateful = true;
  double output_ratio = 1;
  std::optional<size_t> result_bytes;
};

Settings parse_settings(std::string_view settings_json) {
  SettingsReader reader("synthetic", settings_json);
  Settings settings;
  reader.read_number("fixed_us", 1'000'000'000, settings.fixed_us);
  reader.read_number("ns_per_byte", 1'000'000, settings.ns_per_byte);
  reader.read_number("cost_sigma", 10, settings.cost_sigma);
  reader.read_number("output_ratio", 1024, settings.output_ratio);
  reader.read_integer("seed", 0, UINT64_MAX, settings.seed);
  reader.read_boolean("uses_cpu", settings.uses_cpu);
  reader.read_boolean("is_stateful", settings.is_stateful);
  if (reader.contains("result_bytes")) {
    reader.read_integer("result_bytes", 0, 1U << 30, settings.result_bytes.emplace());
  }
  reader.reject_unknown();
  return settings;
}

uint64_t combine_hash(uint64_t hash, uint64_t value) {
  return XXH3_64bits_withSeed(&value, sizeof value, hash);
}

/// A log-normal variable of mean 1, by the Box-Muller transform of the two halves of `random_bits`.
double draw_cost_factor(double sigma, uint64_t random_bits) {
  const double radius = std::sqrt(-2 * std::log((static_cast<double>(random_bits >> 32) + 0.5) * 0x1p-32));
  const double angle = 2 * std::numbers::pi * static_cast<uint32_t>(random_bits) * 0x1p-32;
  return std::exp(sigma * radius * std::cos(angle) - sigma * sigma / 2);
}

/// Random bytes, from which each block of a resized output is copied at an offset of its own.
ByteView get_filler_block(uint64_t key) {
  static const auto table = [] {
    std::array<uint8_t, 8 * kFillerBlockBytes> bytes{};
    std::generate(bytes.begin(), bytes.end(), std::mt19937());
    return bytes;
  }();
  return ByteView(table).subspan(key % (table.size() - kFillerBlockBytes), kFillerBlockBytes);
}

class SyntheticProcessor : public StreamProcessor {
 public:
  SyntheticProcessor(const Settings& settings, const StreamInfo& stream, ByteView snapshot) : settings_(settings) {
    const Bytes identity = encode(stream);
    stream_hash_ = XXH3_64bits(identity.data(), identity.size());
    if (!snapshot.empty()) {
      const auto version = decode<uint8_t>(snapshot);
      if (version != kSnapshotVersion) {
        throw FormatError(fmt::format("synthetic stage: unknown snapshot version {}", version));
      }
      state_ = decode<uint64_t>(snapshot.subspan(1));
    }
    if (settings.result_bytes) {
      identity_json_ = fmt::format(R"("tenant":{},"stream_name":{},"generation":{})", quote(stream.tenant),
                                   quote(stream.name), stream.generation);
    }
  }

  void begin_chunk(const ChunkInfo& chunk, StageOutput& output) override {
    chunk_hash_ = combine_hash(stream_hash_, chunk.sequence);
    crc_ = ~0U;
    input_bytes_ = 0;
    output_bytes_ = 0;
    if (settings_.cost_sigma > 0) {
      cost_factor_ = draw_cost_factor(settings_.cost_sigma, combine_hash(chunk_hash_, settings_.seed));
    }
    declared_cost_ns_ = 0;
    declare_cost(output);
  }

  size_t process(ByteView input, StageOutput& output) override {
    const auto step_bytes = static_cast<size_t>(kStepBytes / std::max(1.0, settings_.output_ratio));
    size_t consumed_bytes = 0;
    do {
      const ByteView step = input.subspan(consumed_bytes, std::min(step_bytes, input.size() - consumed_bytes));
      crc_ = crc32_iscsi(const_cast<uint8_t*>(step.data()), static_cast<int>(step.size()), crc_);
      consumed_bytes += step.size();
      input_bytes_ += step.size();
      declare_cost(output);
      if (!settings_.result_bytes) {
        write_output(step, output);
      }
    } while (consumed_bytes < input.size() && !output.is_full());
    return consumed_bytes;
  }

  bool finish_chunk(const ChunkInfo& chunk, StageOutput& output) override {
    if (padding_bytes_ == 0) {
      const uint64_t digest = combine_hash(state_, input_bytes_ << 32 ^ crc_);
      if (settings_.is_stateful && !chunk.is_quarantined) {
        state_ = digest;
      }
      if (!settings_.result_bytes) {
        std::memcpy(output.allocate(sizeof digest), &digest, sizeof digest);
        return true;
      }
      begin_result(chunk, digest, output);
    }
    return finish_result(output);
  }

  void write_snapshot(Bytes& snapshot) const override {
    if (settings_.is_stateful) {
      ByteWriter{snapshot}(kSnapshotVersion, state_);
    }
  }

  size_t get_state_bytes() const override { return sizeof *this + identity_json_.size(); }

 private:
  static constexpr std::string_view kLineEnd = "\"}\n";

  static std::string quote(const std::string& text) {
    return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }

  /// Works on the chunk's total, so that rounding does not depend on frame boundaries.
  void declare_cost(StageOutput& output) {
    const auto total_ns =
        static_cast<int64_t>(cost_factor_ * (settings_.fixed_us * 1e3 + settings_.ns_per_byte * input_bytes_));
    if (total_ns > declared_cost_ns_) {
      output.add_cost(std::chrono::nanoseconds(total_ns - declared_cost_ns_), settings_.uses_cpu);
      declared_cost_ns_ = total_ns;
    }
  }

  void write_output(ByteView step, StageOutput& output) {
    if (settings_.output_ratio == 1) {
      output.forward(step);
      return;
    }
    const auto target_bytes = static_cast<uint64_t>(settings_.output_ratio * input_bytes_);
    while (output_bytes_ < target_bytes) {
      const ByteView rest = get_filler_block(combine_hash(chunk_hash_, output_bytes_ / kFillerBlockBytes))
                                .subspan(output_bytes_ % kFillerBlockBytes);
      const size_t size = std::min(rest.size(), target_bytes - output_bytes_);
      output.write(rest.first(size));
      output_bytes_ += size;
    }
  }

  void begin_result(const ChunkInfo& chunk, uint64_t digest, StageOutput& output) {
    fmt::memory_buffer text;
    if (chunk.is_quarantined) {
      fmt::format_to(fmt::appender(text),
                     R"({{"event_type":"error",{},"sequence":{},"event_index":0,)"
                     R"("error":{{"message":"the chunk is quarantined"}}}})"
                     "\n",
                     identity_json_, chunk.sequence);
    }
    fmt::format_to(fmt::appender(text),
                   FMT_COMPILE(R"({{"event_type":"chunk",{},"sequence":{},"event_index":{},)"
                               R"("chunk":{{"offset":{},"bytes":{},"is_last":{}}},"digest":"{:016x}","padding":")"),
                   identity_json_, chunk.sequence, chunk.is_quarantined ? 1 : 0, chunk.offset, chunk.byte_count,
                   chunk.is_last, digest);
    output.write(to_bytes({text.data(), text.size()}));
    padding_bytes_ = *settings_.result_bytes - std::min(*settings_.result_bytes, text.size() + kLineEnd.size());
  }

  bool finish_result(StageOutput& output) {
    while (padding_bytes_ > 0) {
      const size_t size = std::min(padding_bytes_, StageOutput::kMaxAllocationBytes);
      std::memset(output.allocate(size), '.', size);
      padding_bytes_ -= size;
      if (padding_bytes_ > 0 && output.is_full()) {
        return false;
      }
    }
    output.write(to_bytes(kLineEnd));
    return true;
  }

  const Settings& settings_;
  std::string identity_json_;
  uint64_t stream_hash_ = 0;
  uint64_t state_ = 0;

  // The current chunk.
  uint64_t chunk_hash_ = 0;
  uint32_t crc_ = 0;
  uint64_t input_bytes_ = 0;
  uint64_t output_bytes_ = 0;
  double cost_factor_ = 1;
  int64_t declared_cost_ns_ = 0;
  /// Positive only while finish_chunk is suspended.
  size_t padding_bytes_ = 0;
};

class SyntheticStage : public Stage {
 public:
  explicit SyntheticStage(const Settings& settings) : settings_(settings) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& stream, uint32_t /*pipeline_version*/,
                                                    ByteView snapshot) override {
    return std::make_unique<SyntheticProcessor>(settings_, stream, snapshot);
  }

 private:
  Settings settings_;
};

}  // namespace

std::unique_ptr<Stage> create_synthetic_stage(std::string_view settings_json) {
  return std::make_unique<SyntheticStage>(parse_settings(settings_json));
}

}  // namespace eagerpipe
