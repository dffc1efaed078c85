#include "stages/synthetic/synthetic_stage.h"

#include <algorithm>
#include <array>
#include <random>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace eagerpipe {
namespace {

/// Is full after every write, so a stage suspends as often as it can.
class RecordingOutput : public StageOutput {
 public:
  RecordingOutput() { is_full_ = true; }

  void add_cost(std::chrono::nanoseconds cost, bool /*uses_cpu*/) override { total_cost += cost; }

  Bytes take_bytes() {
    replace_space(0);
    return std::exchange(bytes_, {});
  }

  std::chrono::nanoseconds total_cost{};

 private:
  void replace_space(size_t /*min_size*/) override {
    if (space_.data() != nullptr) {
      append_bytes(bytes_, {buffer_.data(), space_.data()});
    }
    space_ = buffer_;
  }

  std::array<uint8_t, kMaxAllocationBytes> buffer_{};
  Bytes bytes_;
};

struct StreamRunner {
  explicit StreamRunner(std::string_view settings, ByteView snapshot = {})
      : stage(create_synthetic_stage(settings)),
        processor(stage->create_processor({.tenant = "default", .name = "a\"b"}, 1, snapshot)) {}

  Bytes process_chunk(uint64_t sequence, ByteView input, size_t frame_bytes = SIZE_MAX) {
    const ChunkInfo chunk{.sequence = sequence, .byte_count = static_cast<uint32_t>(input.size())};
    processor->begin_chunk(chunk, output);
    while (!input.empty()) {
      input = input.subspan(processor->process(input.first(std::min(frame_bytes, input.size())), output));
    }
    while (!processor->finish_chunk(chunk, output)) {
    }
    return output.take_bytes();
  }

  std::unique_ptr<Stage> stage;
  std::unique_ptr<StreamProcessor> processor;
  RecordingOutput output;
};

Bytes make_input(size_t size) {
  Bytes bytes(size);
  std::generate(bytes.begin(), bytes.end(), std::mt19937(1));
  return bytes;
}

TEST(SyntheticStage, OutputFollowsRatioWhateverTheFrameBoundaries) {
  const Bytes input = make_input(100'000);
  for (const double ratio : {0.0, 0.25, 1.0, 4.0}) {
    const std::string settings = nlohmann::json{{"output_ratio", ratio}}.dump();
    const Bytes expected = StreamRunner(settings).process_chunk(0, input);
    EXPECT_EQ(expected.size(), ratio * input.size() + 8);
    EXPECT_EQ(StreamRunner(settings).process_chunk(0, input, 777), expected);
    Bytes changed = input;
    changed[50'000] ^= 1;
    EXPECT_NE(StreamRunner(settings).process_chunk(0, changed), expected);
  }
}

TEST(SyntheticStage, SuspendsAnExpansionWhenTheOutputIsFull) {
  StreamRunner runner(R"({"output_ratio": 100})");
  runner.processor->begin_chunk({}, runner.output);
  EXPECT_GT(runner.processor->process(make_input(100'000), runner.output), 0U);
  EXPECT_LE(runner.output.take_bytes().size(), 32U << 10);
}

TEST(SyntheticStage, StateCoversEarlierChunksAndSurvivesASnapshot) {
  const Bytes input = make_input(1000);
  StreamRunner original("{}");
  original.process_chunk(0, input);
  Bytes snapshot;
  original.processor->write_snapshot(snapshot);
  const Bytes expected = original.process_chunk(1, input);
  EXPECT_EQ(StreamRunner("{}", snapshot).process_chunk(1, input), expected);
  EXPECT_NE(StreamRunner("{}").process_chunk(1, input), expected);

  StreamRunner stateless(R"({"is_stateful": false})");
  stateless.process_chunk(0, input);
  EXPECT_EQ(stateless.process_chunk(1, input), StreamRunner(R"({"is_stateful": false})").process_chunk(1, input));
}

TEST(SyntheticStage, ResultIsOneJsonLineOfTheConfiguredSize) {
  for (const size_t size : {256, 100'000}) {
    const Bytes result = StreamRunner(nlohmann::json{{"result_bytes", size}}.dump()).process_chunk(7, make_input(99));
    EXPECT_EQ(result.size(), size);
    EXPECT_EQ(result.back(), '\n');
    const auto line = nlohmann::json::parse(result);
    EXPECT_EQ(line["stream_name"], "a\"b");
    EXPECT_EQ(line["sequence"], 7);
    EXPECT_EQ(line["chunk"]["bytes"], 99);
  }
}

TEST(SyntheticStage, CostHasTheConfiguredMean) {
  StreamRunner runner(R"({"fixed_us": 10, "ns_per_byte": 5, "cost_sigma": 0.5})");
  const Bytes input = make_input(2000);
  constexpr int kChunkCount = 10'000;
  for (int sequence = 0; sequence < kChunkCount; ++sequence) {
    runner.process_chunk(sequence, input, 300);
  }
  EXPECT_NEAR(static_cast<double>(runner.output.total_cost.count()) / kChunkCount, 20'000, 400);
}

TEST(SyntheticStage, NamesAWrongSetting) {
  using testing::HasSubstr;
  using testing::ThrowsMessage;
  EXPECT_THAT([] { create_synthetic_stage(R"({"speed": 1})"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("speed")));
  EXPECT_THAT([] { create_synthetic_stage(R"({"output_ratio": -1})"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("output_ratio")));
}

}  // namespace
}  // namespace eagerpipe
