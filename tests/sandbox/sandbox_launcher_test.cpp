#include "sandbox/sandbox_launcher.h"

#include <deque>
#include <filesystem>
#include <thread>

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "sandbox/sandbox_protocol.h"
#include "sandbox/sandbox_validator.h"

namespace eagerpipe {
namespace {

using testing::HasSubstr;

void run_action(std::string_view action) {
  if (action == "throw") {
    throw std::runtime_error("poison");
  }
  if (action == "crash" || action == "kill" || action == "stop") {
    // A sanitizer's handler would turn the crash into an exit.
    std::signal(SIGSEGV, SIG_DFL);
    std::raise(action == "crash" ? SIGSEGV : (action == "kill" ? SIGKILL : SIGSTOP));
  }
  if (action == "exit") {
    std::_Exit(0);
  }
  if (action == "sleep") {
    std::this_thread::sleep_for(1h);
  }
  for (volatile bool is_spinning = action == "spin"; is_spinning;) {
  }
}

/// `process` runs its input as an action, and forwards it. The snapshot is the process's identifier.
class ActionProcessor final : public StreamProcessor {
 public:
  void begin_chunk(const ChunkInfo& /*chunk*/, StageOutput& /*output*/) override {}
  size_t process(ByteView input, StageOutput& output) override {
    run_action(std::string(input.begin(), input.end()));
    output.forward(input);
    return input.size();
  }
  bool finish_chunk(const ChunkInfo& /*chunk*/, StageOutput& /*output*/) override { return true; }
  void write_snapshot(Bytes& snapshot) const override { append_bytes(snapshot, encode(getpid())); }
};

class ActionStage final : public Stage {
 public:
  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& /*stream*/, uint32_t /*pipeline_version*/,
                                                    ByteView /*snapshot*/) override {
    return std::make_unique<ActionProcessor>();
  }
};

/// Runs the stage's type as an action.
std::unique_ptr<Stage> create_action_stage(const StageSpec& spec) {
  run_action(spec.type);
  return std::make_unique<ActionStage>();
}

class SandboxLauncherTest : public testing::Test {
 protected:
  std::unique_ptr<Sandbox> create_sandbox(const std::string& factory_action = "") {
    return launcher.get_factory()({.stage = {.type = factory_action}, .call_timeout_s = 1}, [this](CallResult result) {
      results.push_back(std::move(result));
      loop.stop();
    });
  }

  std::unique_ptr<Sandbox> start_processor() {
    std::unique_ptr<Sandbox> sandbox = create_sandbox();
    EXPECT_EQ(call(*sandbox, StageMethod::kCreateProcessor).error, "");
    return sandbox;
  }

  CallResult wait_for_result() {
    while (results.empty()) {
      loop.run();
    }
    CallResult result = std::move(results.front());
    results.pop_front();
    return result;
  }

  CallResult call(Sandbox& sandbox, StageMethod method, const std::string& input = "") {
    sandbox.start_call({.method = method, .input = Bytes(input.begin(), input.end())});
    return wait_for_result();
  }

  void run_loop_until(const std::function<bool()>& condition) {
    Timer timer(loop, [this] { loop.stop(); });
    while (!condition()) {
      timer.start_after(10ms);
      loop.run();
    }
  }

  EpollLoop loop;
  SandboxLauncher launcher{loop};
  std::deque<CallResult> results;
};

TEST_F(SandboxLauncherTest, TransfersCallsThatExceedTheSocketBuffer) {
  const std::string input(5'000'001, 'x');
  const CallResult result = call(*start_processor(), StageMethod::kProcess, input);
  EXPECT_EQ(result.return_value, input.size());
  EXPECT_TRUE(std::ranges::equal(result.output, input));
}

TEST_F(SandboxLauncherTest, BlamesTheStageOnlyForItsOwnFaults) {
  const std::vector<std::tuple<std::string, CallStatus, std::string>> cases{
      {"throw", CallStatus::kStageFailed, "process failed: poison"},
      {"crash", CallStatus::kStageFailed, "process crashed with SIGSEGV"},
      {"exit", CallStatus::kStageFailed, "process exited with code 0"},
      {"sleep", CallStatus::kStageFailed, "process did not return within call_timeout_s = 1"},
      {"spin", CallStatus::kStageFailed, "process did not return within call_timeout_s = 1"},
      {"kill", CallStatus::kUnavailable, "killed by SIGKILL"},
      {"stop", CallStatus::kUnavailable, "is stopped"},
  };
  for (const auto& [action, status, error] : cases) {
    const CallResult result = call(*start_processor(), StageMethod::kProcess, action);
    EXPECT_EQ(result.status, status) << action;
    EXPECT_THAT(result.error, HasSubstr(error));
  }
}

TEST_F(SandboxLauncherTest, DoesNotBlameTheStageForChildThatCannotStart) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer needs file descriptors for its own checks";
#endif
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit no_descriptors{.rlim_cur = 0, .rlim_max = limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &no_descriptors), 0);
  const std::unique_ptr<Sandbox> sandbox = create_sandbox();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  const CallResult result = call(*sandbox, StageMethod::kCreateProcessor);
  EXPECT_EQ(result.status, CallStatus::kUnavailable);
  EXPECT_THAT(result.error, HasSubstr("cannot start"));
}

TEST_F(SandboxLauncherTest, ServesOneStreamWhileAnotherHangsAndAThirdCrashes) {
  const std::unique_ptr<Sandbox> healthy = start_processor();
  const std::unique_ptr<Sandbox> crashing = start_processor();
  const std::unique_ptr<Sandbox> hanging =
      launcher.get_factory()({.stage = {.type = "sleep"}, .call_timeout_s = PipelineSpec::kMaxCallTimeoutS},
                             [](const CallResult&) { FAIL(); });
  hanging->start_call({});
  EXPECT_EQ(call(*crashing, StageMethod::kProcess, "crash").status, CallStatus::kStageFailed);
  EXPECT_EQ(call(*healthy, StageMethod::kProcess, "data").return_value, 4);
}

TEST_F(SandboxLauncherTest, ReapsChildOfDestroyedSandbox) {
  std::unique_ptr<Sandbox> sandbox = start_processor();
  const std::string path = "/proc/" + std::to_string(decode<pid_t>(call(*sandbox, StageMethod::kWriteSnapshot).output));
  ASSERT_TRUE(std::filesystem::exists(path));
  sandbox->start_call({.method = StageMethod::kProcess, .input = {'s', 'l', 'e', 'e', 'p'}});
  sandbox.reset();
  const TimePoint deadline = loop.refresh_time() + 30s;
  run_loop_until([&] { return !std::filesystem::exists(path) || loop.get_time() > deadline; });
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(SandboxLauncherTest, ValidatesStagesWhoseFactoriesFail) {
  SandboxValidator validator(launcher.get_factory());
  const PipelineSpec pipeline{.stages = {{.type = ""}, {.type = "throw"}, {.type = "crash"}, {.type = "sleep"}},
                              .call_timeout_s = 1};
  std::map<size_t, std::string> errors;
  for (size_t index = 0; index < pipeline.stages.size(); ++index) {
    validator.validate_stage(pipeline, index,
                             [&errors, index](std::string error) { errors[index] = std::move(error); });
  }
  run_loop_until([&] { return errors.size() == pipeline.stages.size(); });
  EXPECT_EQ(errors[0], "");
  EXPECT_EQ(errors[1], "poison");
  EXPECT_EQ(errors[2], "the stage's factory crashed with SIGSEGV");
  EXPECT_THAT(errors[3], HasSubstr("the stage's factory did not return"));
}

}  // namespace
}  // namespace eagerpipe

// A sandbox's child process is this program.
int main(int argc, char** argv) {
  if (argc == 2 && std::string_view(argv[1]) == eagerpipe::kSandboxCommand) {
    eagerpipe::serve_sandbox(eagerpipe::create_action_stage);
  }
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
