#include "eagerpipe/stage_testing.h"

#include <gmock/gmock.h>

namespace eagerpipe {
namespace {

enum class Defect : uint8_t { kNone, kCountsCalls, kEmptySnapshot, kStopsEarly };

/// Writes the number of the stream's bytes so far, modulo 256, at the end of each chunk.
class CountingProcessor final : public StreamProcessor {
 public:
  CountingProcessor(Defect defect, ByteView snapshot) : defect_(defect), count_(snapshot.empty() ? 0 : snapshot[0]) {}

  void begin_chunk(const ChunkInfo& /*chunk*/, StageOutput& /*output*/) override {}

  size_t process(ByteView input, StageOutput& /*output*/) override {
    count_ += defect_ == Defect::kCountsCalls ? 1 : input.size();
    return defect_ == Defect::kStopsEarly ? 0 : input.size();
  }

  bool finish_chunk(const ChunkInfo& /*chunk*/, StageOutput& output) override {
    *output.allocate(1) = count_;
    return true;
  }

  void write_snapshot(Bytes& snapshot) const override {
    snapshot.resize(defect_ == Defect::kEmptySnapshot ? 0 : 1, count_);
  }

 private:
  Defect defect_;
  uint8_t count_;
};

struct CountingStage final : Stage {
  explicit CountingStage(Defect defect) : defect(defect) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& /*stream*/, uint32_t /*pipeline_version*/,
                                                    ByteView snapshot) override {
    return std::make_unique<CountingProcessor>(defect, snapshot);
  }

  Defect defect;
};

TEST(CheckStage, AcceptsACorrectStageAndNamesEachDefect) {
  const auto chunks = testing::make_chunks(std::string(600, 'a'), 300);
  CountingStage stage(Defect::kNone);
  EXPECT_EQ(testing::check_stage(stage, chunks).at(1).bytes, std::string(1, 600 % 256));
  for (const auto& [defect, message] :
       {std::pair(Defect::kCountsCalls, "chunk 0: the output depends on how the input is split"),
        std::pair(Defect::kEmptySnapshot, "chunk 1: the output differs after a snapshot"),
        std::pair(Defect::kStopsEarly, "chunk 0: process returned a wrong size")}) {
    stage.defect = defect;
    EXPECT_THAT([&] { testing::check_stage(stage, chunks); },
                ::testing::ThrowsMessage<std::logic_error>(::testing::HasSubstr(message)));
  }
}

}  // namespace
}  // namespace eagerpipe
