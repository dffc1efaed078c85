#include "sim/cluster/checksum_stage.h"

#include <stdexcept>

#include "base/hash.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe::sim {
namespace {

Bytes create_trailer(uint32_t pipeline_version, uint32_t& crc) {
  crc = compute_crc32c(encode(pipeline_version), crc);
  return encode(pipeline_version, crc);
}

class ChecksumProcessor final : public StreamProcessor {
 public:
  ChecksumProcessor(const StagePlan& plan, size_t stage_index, std::string name, uint32_t pipeline_version,
                    ByteView snapshot)
      : plan_(plan), stage_index_(stage_index), name_(std::move(name)), pipeline_version_(pipeline_version) {
    if (!snapshot.empty()) {
      crc_ = decode<uint32_t>(snapshot);
      Bytes expected;
      write_snapshot(expected);
      if (!std::ranges::equal(snapshot, expected)) {
        throw std::runtime_error("the snapshot is damaged");
      }
    }
  }

  void begin_chunk(const ChunkInfo& chunk, StageOutput& /*output*/) override {
    if (!chunk.is_quarantined && is_poison(plan_, stage_index_, name_, chunk.sequence)) {
      throw std::runtime_error("poison chunk");
    }
  }

  size_t process(ByteView input, StageOutput& output) override {
    crc_ = compute_crc32c(input, crc_);
    output.add_cost(1ns * input.size() * plan_.cost_ns_per_byte, true);
    if (plan_.forwards_input) {
      output.forward(input);
    }
    return input.size();
  }

  bool finish_chunk(const ChunkInfo& /*chunk*/, StageOutput& output) override {
    output.write(create_trailer(pipeline_version_, crc_));
    return true;
  }

  void write_snapshot(Bytes& snapshot) const override {
    append_bytes(snapshot, encode(crc_));
    snapshot.resize(snapshot.size() + plan_.snapshot_bytes, static_cast<uint8_t>(crc_));
  }

 private:
  StagePlan plan_;
  size_t stage_index_;
  std::string name_;
  uint32_t pipeline_version_;
  uint32_t crc_ = 0;
};

class ChecksumStage final : public Stage {
 public:
  ChecksumStage(const StagePlan& plan, size_t stage_index) : plan_(plan), stage_index_(stage_index) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& stream, uint32_t pipeline_version,
                                                    ByteView snapshot) override {
    return std::make_unique<ChecksumProcessor>(plan_, stage_index_, stream.name, pipeline_version, snapshot);
  }

 private:
  StagePlan plan_;
  size_t stage_index_;
};

}  // namespace

bool is_poison(const StagePlan& plan, size_t stage_index, const std::string& stream_name, uint64_t sequence) {
  return plan.poison_interval != 0 &&
         mix_bits(compute_crc32c(encode(stream_name, sequence, stage_index))) % plan.poison_interval == 0;
}

std::unique_ptr<Stage> create_checksum_stage(const StagePlan& plan, size_t stage_index) {
  return std::make_unique<ChecksumStage>(plan, stage_index);
}

void apply_checksum_stage(const StagePlan& plan, uint32_t pipeline_version, uint32_t& crc, Bytes& data) {
  crc = compute_crc32c(data, crc);
  if (!plan.forwards_input) {
    data.clear();
  }
  append_bytes(data, create_trailer(pipeline_version, crc));
}

}  // namespace eagerpipe::sim
