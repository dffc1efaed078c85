#include "sim/cluster/checksum_stage.h"

#include <stdexcept>

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/object_bytes.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe::sim {
namespace {

Bytes create_trailer(uint32_t pipeline_version, uint32_t& crc) {
  // A CRC is linear, so without this mixing the next stage's CRC of the trailer would cancel differences in the input.
  crc = static_cast<uint32_t>(mix_bits(uint64_t{pipeline_version} << 32U | crc));
  return encode(pipeline_version, crc);
}

/// An expansion consists of lines of this size.
constexpr size_t kLineBytes = 251;

size_t count_expansion_lines(const StagePlan& plan, const std::string& stream_name, uint64_t sequence) {
  const auto expansion = std::ranges::find_if(plan.expansions, [&](const Expansion& candidate) {
    return candidate.sequence == sequence && candidate.stream_name == stream_name;
  });
  return expansion == plan.expansions.end() ? 0 : expansion->byte_count / kLineBytes;
}

void fill_line(uint32_t crc, size_t line_index, uint8_t* line) {
  std::memset(line, static_cast<int>('a' + mix_bits(crc + line_index) % 26), kLineBytes - 1);
  line[kLineBytes - 1] = '\n';
}

bool throws_on_chunk(const StagePlan& plan, size_t stage_index, const std::string& stream_name, uint64_t sequence) {
  return plan.poison_interval != 0 &&
         mix_bits(compute_crc32c(encode(stream_name, sequence, stage_index))) % plan.poison_interval == 0;
}

class ChecksumProcessor final : public StreamProcessor {
 public:
  ChecksumProcessor(const StagePlan& plan, size_t stage_index, const DefectHandler& handle_defect, std::string name,
                    uint32_t pipeline_version, ByteView snapshot)
      : plan_(plan),
        stage_index_(stage_index),
        handle_defect_(handle_defect),
        name_(std::move(name)),
        pipeline_version_(pipeline_version) {
    if (!snapshot.empty()) {
      state_ = read_object<State>(snapshot);
      if (!std::ranges::equal(snapshot, encode_state())) {
        throw std::runtime_error("the snapshot is damaged");
      }
      run_defect(StageCall::kRestore);
    }
  }

  void begin_chunk(const ChunkInfo& chunk, StageOutput& /*output*/) override {
    line_index_ = 0;
    state_.sequence = chunk.sequence;
    if (chunk.is_quarantined) {
      return;
    }
    if (throws_on_chunk(plan_, stage_index_, name_, chunk.sequence)) {
      throw std::runtime_error("poison chunk");
    }
    run_defect(StageCall::kChunk);
  }

  size_t process(ByteView input, StageOutput& output) override {
    state_.crc = compute_crc32c(input, state_.crc);
    state_.input_bytes += input.size();
    output.add_cost(1ns * input.size() * plan_.cost_ns_per_byte, true);
    if (plan_.forwards_input) {
      output.forward(input);
    }
    return input.size();
  }

  bool finish_chunk(const ChunkInfo& chunk, StageOutput& output) override {
    for (const size_t count = count_expansion_lines(plan_, name_, chunk.sequence); line_index_ < count; ++line_index_) {
      if (output.is_full()) {
        return false;
      }
      fill_line(state_.crc, line_index_, output.allocate(kLineBytes));
    }
    output.write(create_trailer(pipeline_version_, state_.crc));
    return true;
  }

  void write_snapshot(Bytes& snapshot) const override {
    run_defect(StageCall::kSnapshot);
    append_bytes(snapshot, encode_state());
  }

  size_t get_state_bytes() const override { return get_padding_bytes(); }

 private:
  struct State {
    uint64_t input_bytes = 0;
    /// The latest chunk's.
    uint32_t sequence = 0;
    uint32_t crc = 0;
  };

  uint64_t get_padding_bytes() const {
    return std::min<uint64_t>(plan_.snapshot_bytes, plan_.has_growing_snapshot ? state_.input_bytes : UINT64_MAX);
  }

  Bytes encode_state() const {
    Bytes bytes;
    append_bytes(bytes, view_object(state_));
    bytes.resize(bytes.size() + get_padding_bytes(), static_cast<uint8_t>(state_.crc));
    return bytes;
  }

  void run_defect(StageCall call) const {
    for (const StageDefect& defect : plan_.defects) {
      if (defect.call == call && defect.stream_name == name_ &&
          (call == StageCall::kChunk ? state_.sequence == defect.sequence : state_.sequence >= defect.sequence)) {
        handle_defect_(defect);
      }
    }
  }

  const StagePlan& plan_;
  size_t stage_index_;
  const DefectHandler& handle_defect_;
  std::string name_;
  uint32_t pipeline_version_;
  State state_;
  size_t line_index_ = 0;
};

class ChecksumStage final : public Stage {
 public:
  ChecksumStage(const StagePlan& plan, size_t stage_index, DefectHandler handle_defect, bool has_processors)
      : plan_(plan),
        stage_index_(stage_index),
        handle_defect_(std::move(handle_defect)),
        has_processors_(has_processors) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& stream, uint32_t pipeline_version,
                                                    ByteView snapshot) override {
    if (!has_processors_) {
      throw std::runtime_error("this version cannot create a processor");
    }
    return std::make_unique<ChecksumProcessor>(plan_, stage_index_, handle_defect_, stream.name, pipeline_version,
                                               snapshot);
  }

 private:
  const StagePlan& plan_;
  size_t stage_index_;
  DefectHandler handle_defect_;
  bool has_processors_;
};

}  // namespace

bool is_poison(const StagePlan& plan, size_t stage_index, const std::string& stream_name, uint64_t sequence) {
  return throws_on_chunk(plan, stage_index, stream_name, sequence) ||
         std::ranges::any_of(plan.defects, [&](const StageDefect& defect) {
           return defect.call == StageCall::kChunk && defect.effect != StageDefect::Effect::kSlow &&
                  defect.sequence == sequence && defect.stream_name == stream_name;
         });
}

VersionDefect get_version_defect(const StageSpec& spec) {
  return nlohmann::json::parse(spec.settings_json).value("defect", VersionDefect::kNone);
}

std::unique_ptr<Stage> create_checksum_stage(const StagePlan& plan, size_t stage_index, DefectHandler handle_defect,
                                             bool has_processors) {
  return std::make_unique<ChecksumStage>(plan, stage_index, std::move(handle_defect), has_processors);
}

void apply_checksum_stage(const StagePlan& plan, const std::string& stream_name, uint64_t sequence,
                          uint32_t pipeline_version, uint32_t& crc, Bytes& data) {
  crc = compute_crc32c(data, crc);
  if (!plan.forwards_input) {
    data.clear();
  }
  const size_t line_count = count_expansion_lines(plan, stream_name, sequence);
  const size_t first_line_offset = data.size();
  data.resize(first_line_offset + line_count * kLineBytes);
  for (size_t index = 0; index < line_count; ++index) {
    fill_line(crc, index, &data[first_line_offset + index * kLineBytes]);
  }
  append_bytes(data, create_trailer(pipeline_version, crc));
}

}  // namespace eagerpipe::sim
