#include "sandbox/isolated_stage.h"

#include <array>
#include <csignal>
#include <cstring>
#include <ctime>
#include <fstream>
#include <system_error>

#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/time.h"
#include "sandbox/sandbox_protocol.h"

namespace eagerpipe {
namespace {

using Call = SandboxRequest::Call;

/// Below the link timeout, so that the node's peers do not give it up while it waits.
constexpr Duration kHangTimeout = 800ms;
constexpr int kPollIntervalMs = 20;

class ChildProcess {
 public:
  explicit ChildProcess(const StageSpec& spec) {
    std::array<int, 2> sockets{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot create the stage sandbox's socket");
    }
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, sockets[1], STDIN_FILENO);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    const std::array<const char*, 3> arguments{"eagerpipe", kSandboxCommand, nullptr};
    const int error =
        posix_spawn(&pid_, "/proc/self/exe", &actions, nullptr, const_cast<char**>(arguments.data()), environ);
    posix_spawn_file_actions_destroy(&actions);
    close(sockets[1]);
    socket_ = sockets[0];
    if (error != 0) {
      close(socket_);
      throw std::system_error(error, std::generic_category(), "cannot start the stage sandbox");
    }
    write_sandbox_message(socket_, encode(spec));
  }
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() {
    stop();
    close(socket_);
  }

  bool is_running() const { return pid_ != 0; }

  void notify(const SandboxRequest& request) const { write_sandbox_message(socket_, encode(request)); }

  SandboxResponse call(const SandboxRequest& request) {
    if (!is_running()) {
      throw StateLostError("another stream's chunk ended the stage sandbox");
    }
    notify(request);
    // Only a chunk can be at fault for a hang, and a large snapshot takes long.
    if (request.call != Call::kCreate && request.call != Call::kWriteSnapshot && !wait_for_response()) {
      stop();
      throw std::runtime_error("the stage did not return");
    }
    Bytes message;
    if (!read_sandbox_message(socket_, message)) {
      const int status = stop();
      throw std::runtime_error(WIFSIGNALED(status)
                                   ? std::string("the stage crashed with SIG") + sigabbrev_np(WTERMSIG(status))
                                   : "the stage exited with code " + std::to_string(WEXITSTATUS(status)));
    }
    auto response = decode<SandboxResponse>(message);
    if (!response.error.empty()) {
      throw std::runtime_error(response.error);
    }
    return response;
  }

 private:
  /// Counts only time in which the child computes or sleeps, so a loaded machine does not look like a hang.
  bool wait_for_response() const {
    const Duration start_cpu_time = get_cpu_time();
    Duration sleep_time{};
    for (pollfd descriptor{socket_, POLLIN, 0}; poll(&descriptor, 1, kPollIntervalMs) != 1;) {
      sleep_time += is_sleeping() ? kPollIntervalMs * 1ms : 0ms;
      if (sleep_time + get_cpu_time() - start_cpu_time > kHangTimeout) {
        return false;
      }
    }
    return true;
  }

  Duration get_cpu_time() const {
    clockid_t clock{};
    timespec time{};
    if (clock_getcpuclockid(pid_, &clock) == 0) {
      clock_gettime(clock, &time);
    }
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  }

  bool is_sleeping() const {
    std::string line;
    std::getline(std::ifstream("/proc/" + std::to_string(pid_) + "/stat"), line);
    return line.find(") S ") != std::string::npos;
  }

  /// Returns the wait status.
  int stop() {
    int status = 0;
    if (is_running()) {
      kill(pid_, SIGKILL);
      waitpid(std::exchange(pid_, 0), &status, 0);
    }
    return status;
  }

  pid_t pid_ = 0;
  int socket_ = -1;
};

class IsolatedProcessor final : public StreamProcessor {
 public:
  IsolatedProcessor(std::shared_ptr<ChildProcess> child, uint64_t id) : child_(std::move(child)), id_(id) {}
  ~IsolatedProcessor() override { child_->notify({Call::kDestroy, id_}); }

  void begin_chunk(const ChunkInfo& chunk, StageOutput& output) override {
    call({Call::kBeginChunk, id_, chunk}, output);
  }

  size_t process(ByteView input, StageOutput& output) override {
    size_t size = 0;
    do {
      size += call({Call::kProcess, id_, {}, Bytes(input.begin() + static_cast<ptrdiff_t>(size), input.end())}, output);
    } while (size < input.size() && !output.is_full());
    return size;
  }

  bool finish_chunk(const ChunkInfo& chunk, StageOutput& output) override {
    while (call({Call::kFinishChunk, id_, chunk}, output) == 0) {
      if (output.is_full()) {
        return false;
      }
    }
    return true;
  }

  void write_snapshot(Bytes& snapshot) const override {
    append_bytes(snapshot, child_->call({Call::kWriteSnapshot, id_}).bytes);
  }

 private:
  uint64_t call(const SandboxRequest& request, StageOutput& output) {
    const SandboxResponse response = child_->call(request);
    output.write(response.bytes);
    if (response.cost_ns > 0) {
      output.add_cost(Duration(response.cost_ns), response.uses_cpu);
    }
    return response.return_value;
  }

  std::shared_ptr<ChildProcess> child_;
  uint64_t id_;
};

class IsolatedStage final : public Stage {
 public:
  explicit IsolatedStage(StageSpec spec) : spec_(std::move(spec)) {}

  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& stream, uint32_t pipeline_version,
                                                    ByteView snapshot) override {
    if (child_ == nullptr || !child_->is_running()) {
      child_ = std::make_shared<ChildProcess>(spec_);
    }
    child_->call({Call::kCreate, ++last_id_, {}, Bytes(snapshot.begin(), snapshot.end()), stream, pipeline_version});
    return std::make_unique<IsolatedProcessor>(child_, last_id_);
  }

 private:
  StageSpec spec_;
  std::shared_ptr<ChildProcess> child_;
  uint64_t last_id_ = 0;
};

}  // namespace

std::unique_ptr<Stage> create_isolated_stage(const StageSpec& spec) {
  return std::make_unique<IsolatedStage>(spec);
}

}  // namespace eagerpipe
