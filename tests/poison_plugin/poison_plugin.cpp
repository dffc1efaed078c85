// Passes its input on, except in a stream named ACTION_CALL, such as "crash_finish", where that call runs that action.
// The calls of a chunk do so at chunk 3, and a snapshot after it. The call "first" is chunk 0, "flow" is the end
// of a flow to port 6666, and "state" is every chunk for a processor that has seen chunk 3. With the setting
// `gate_path`, the factory does not return in a node until that file exists.
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <stdexcept>
#include <thread>

#include <unistd.h>

#include "eagerpipe/plugin.h"
#include "eagerpipe/records.h"

namespace {

using namespace eagerpipe;
using namespace std::chrono_literals;

constexpr uint64_t kPoisonSequence = 3;
constexpr uint16_t kPoisonPort = 6666;
/// For a stream whose name starts with "large", per chunk that it has seen.
constexpr size_t kLargeStateBytes = 1U << 20;

size_t overflow_stack(size_t depth) {
  // The volatile read after the call keeps the compiler from turning the recursion into a loop.
  const volatile size_t stored_depth = depth;
  return stored_depth == SIZE_MAX ? 0 : overflow_stack(depth + 1) + stored_depth;
}

void run_action(const std::string& stream_name, const std::string& call) {
  if (!stream_name.ends_with("_" + call)) {
    return;
  }
  std::fprintf(stderr, "poison plugin runs %s\n", stream_name.c_str());
  const std::string action = stream_name.substr(0, stream_name.find('_'));
  if (action == "throw") {
    throw std::runtime_error("poison");
  }
  if (action == "crash") {
    std::raise(SIGSEGV);
  } else if (action == "overflow") {
    overflow_stack(0);
  } else if (action == "exit") {
    std::exit(0);
  } else if (action == "quit") {
    std::_Exit(0);
  } else if (action == "hang") {
    std::this_thread::sleep_for(1h);
  } else if (action == "slow" || action == "slower") {
    // A pause of the process does not shorten a sequence of sleeps.
    for (int count = 0; count < (action == "slow" ? 30 : 100); ++count) {
      std::this_thread::sleep_for(100ms);
    }
  }
}

class PoisonProcessor final : public StreamProcessor {
 public:
  PoisonProcessor(std::string stream_name, ByteView snapshot)
      : stream_name_(std::move(stream_name)), has_passed_poison_(!snapshot.empty()) {
    run_action(stream_name_, "create");
  }
  ~PoisonProcessor() override {
    if (chunk_.is_last) {
      run_action(stream_name_, "destroy");
    }
  }

  void begin_chunk(const ChunkInfo& chunk, StageOutput& /*output*/) override {
    chunk_ = chunk;
    run_chunk_action("begin");
    if (chunk.sequence == 0 && !chunk.is_quarantined) {
      run_action(stream_name_, "first");
    }
    if (has_passed_poison_) {
      run_action(stream_name_, "state");
    }
  }

  size_t process(ByteView input, StageOutput& output) override {
    run_chunk_action("process");
    if (stream_name_.ends_with("_flow")) {
      return reader_.read(input, output, [&](const RecordView& record) {
        if (record.type == FlowEndRecord::kType &&
            record.get_body<FlowEndRecord>().summary.identity.server_port == kPoisonPort) {
          run_action(stream_name_, "flow");
        }
        output.write(record.bytes);
      });
    }
    output.forward(input);
    return input.size();
  }

  bool finish_chunk(const ChunkInfo& chunk, StageOutput& /*output*/) override {
    run_chunk_action("finish");
    has_passed_poison_ |= chunk.sequence == kPoisonSequence;
    return true;
  }

  void write_snapshot(Bytes& snapshot) const override {
    if (has_passed_poison_) {
      run_action(stream_name_, "snapshot");
      snapshot.push_back(1);
    }
  }

  size_t get_state_bytes() const override {
    return stream_name_.starts_with("large") ? chunk_.sequence * kLargeStateBytes : 0;
  }

 private:
  void run_chunk_action(const std::string& call) const {
    if (chunk_.sequence == kPoisonSequence && !chunk_.is_quarantined) {
      run_action(stream_name_, call);
    }
  }

  std::string stream_name_;
  bool has_passed_poison_;
  ChunkInfo chunk_;
  RecordReader reader_;
};

class PoisonStage final : public Stage {
 public:
  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& stream, uint32_t /*pipeline_version*/,
                                                    ByteView snapshot) override {
    return std::make_unique<PoisonProcessor>(stream.name, snapshot);
  }
};

std::unique_ptr<Stage> create_poison_stage(std::string_view settings_json) {
  constexpr std::string_view kPrefix = R"({"gate_path":")";
  // A child process, which also validates the settings, runs the factory on its main thread.
  if (settings_json.starts_with(kPrefix) && gettid() != getpid()) {
    std::fputs("poison plugin waits in its factory\n", stderr);
    while (!std::filesystem::exists(settings_json.substr(kPrefix.size(), settings_json.rfind('"') - kPrefix.size()))) {
      std::this_thread::sleep_for(10ms);
    }
  }
  return std::make_unique<PoisonStage>();
}

}  // namespace

EAGERPIPE_DEFINE_PLUGIN(create_poison_stage);
EAGERPIPE_DECLARE_PAYLOAD_NEED(PayloadNeed::kNone);
