// Passes its input on, except for chunk 3 of a stream that is named after a way to fail.
#include <csignal>
#include <stdexcept>
#include <thread>

#include "eagerpipe/plugin.h"

namespace {

using namespace eagerpipe;

class PoisonProcessor final : public StreamProcessor {
 public:
  explicit PoisonProcessor(std::string stream_name) : stream_name_(std::move(stream_name)) {}

  void begin_chunk(const ChunkInfo& /*chunk*/, StageOutput& /*output*/) override {}

  size_t process(ByteView input, StageOutput& output) override {
    output.forward(input);
    return input.size();
  }

  bool finish_chunk(const ChunkInfo& chunk, StageOutput& /*output*/) override {
    if (chunk.sequence != 3 || chunk.is_quarantined) {
      return true;
    }
    if (stream_name_ == "throw") {
      throw std::runtime_error("poison");
    }
    if (stream_name_ == "crash") {
      std::raise(SIGSEGV);
    }
    if (stream_name_ == "hang") {
      std::this_thread::sleep_for(std::chrono::hours(1));
    }
    return true;
  }

  void write_snapshot(Bytes& /*snapshot*/) const override {}

 private:
  std::string stream_name_;
};

class PoisonStage final : public Stage {
 public:
  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& stream, uint32_t /*pipeline_version*/,
                                                    ByteView /*snapshot*/) override {
    return std::make_unique<PoisonProcessor>(stream.name);
  }
};

std::unique_ptr<Stage> create_poison_stage(std::string_view /*settings_json*/) {
  return std::make_unique<PoisonStage>();
}

}  // namespace

EAGERPIPE_DEFINE_PLUGIN(create_poison_stage);
