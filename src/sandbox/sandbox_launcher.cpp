#include "sandbox/sandbox_launcher.h"

#include <algorithm>
#include <cstring>

#include <fmt/format.h>

#include "base/error.h"
#include "sandbox/call_clock.h"
#include "sandbox/child_process.h"
#include "sandbox/sandbox_protocol.h"

namespace eagerpipe {
namespace {

/// A child that is stopped, or gets no CPU time at all, for this long is given up, so that its stream can move (P3).
constexpr Duration kMaxStoppedTime = 3s;

}  // namespace

struct SandboxLauncher::Child {
  /// Null once the sandbox is destroyed.
  ChildSandbox* sandbox = nullptr;
  std::optional<ChildProcess> process;
};

class SandboxLauncher::ChildSandbox final : public Sandbox {
 public:
  ChildSandbox(SandboxLauncher& launcher, const SandboxSetup& setup, ResultHandler handler)
      : children_(launcher.children_),
        child_(children_.emplace(children_.end(), this)),
        call_timeout_s_(setup.call_timeout_s),
        handler_(std::move(handler)),
        poll_task_(launcher.loop_, [this] { poll(); }),
        sample_timer_(launcher.loop_, [this, &loop = launcher.loop_] { check_call_time(loop.get_time()); }) {
    append_sandbox_message(outgoing_, setup);
    try {
      child_->process.emplace(launcher.loop_, [&children = children_, child = child_] {
        if (child->sandbox != nullptr) {
          child->sandbox->poll_task_.schedule();
        } else if (child->process->poll_exit()) {
          children.erase(child);
        }
      });
    } catch (const std::runtime_error& error) {
      start_error_ = fmt::format("cannot start a child process: {}", error.what());
    }
  }

  ~ChildSandbox() override {
    if (!child_->process || child_->process->poll_exit()) {
      children_.erase(child_);
    } else {
      child_->sandbox = nullptr;
      child_->process->kill();
    }
  }

  void start_call(CallRequest request) override {
    EAGERPIPE_CHECK(!method_);
    method_ = request.method;
    append_sandbox_message(outgoing_, request);
    // A child that has ended between two calls has failed in neither.
    was_running_ = phase_ != Phase::kServing || !child_->process->poll_exit();
    clock_ = {};
    sample_timer_.start_periodic(CallClock::kSampleInterval);
    poll_task_.schedule();
  }

 private:
  /// The first two phases each end with a CallResult.
  enum class Phase : uint8_t { kStarting, kCreatingStage, kServing };

  void poll() {
    if (!method_) {
      return;
    }
    if (!child_->process) {
      finish_call({.status = CallStatus::kUnavailable, .error = start_error_});
      return;
    }
    ChildProcess& process = *child_->process;
    // The exit is polled first, so that everything the child sent before it is read.
    const std::optional<siginfo_t> exit = process.poll_exit();
    send_requests();
    process.receive_bytes(incoming_);
    if (std::optional<CallResult> result = take_call_result()) {
      finish_call(std::move(*result));
    } else if (exit) {
      handle_exit(*exit);
    }
  }

  void send_requests() {
    if (!outgoing_.empty()) {
      sent_bytes_ += child_->process->send_bytes(ByteView(outgoing_).subspan(sent_bytes_));
    }
    if (sent_bytes_ == outgoing_.size()) {
      outgoing_ = Bytes();
      sent_bytes_ = 0;
    }
  }

  std::optional<CallResult> take_call_result() {
    while (incoming_.size() >= kSandboxHeaderBytes &&
           incoming_.size() - kSandboxHeaderBytes >= decode<uint64_t>(incoming_)) {
      const ByteView body = ByteView(incoming_).subspan(kSandboxHeaderBytes, decode<uint64_t>(incoming_));
      CallResult result;
      try {
        result = decode<CallResult>(body);
      } catch (const FormatError& error) {
        return describe_stage_fault(fmt::format("corrupted its result: {}", error.what()));
      }
      incoming_ = Bytes(body.data() + body.size(), std::as_const(incoming_).data() + incoming_.size());
      if (phase_ == Phase::kServing || result.status != CallStatus::kReturned) {
        return result;
      }
      phase_ = phase_ == Phase::kStarting ? Phase::kCreatingStage : Phase::kServing;
      clock_ = {};
    }
    return std::nullopt;
  }

  void handle_exit(const siginfo_t& exit) {
    if (exit.si_code == CLD_EXITED) {
      finish_call(describe_stage_fault(fmt::format("exited with code {}", exit.si_status)));
      return;
    }
    const char* const abbreviation = sigabbrev_np(exit.si_status);
    const std::string name = abbreviation != nullptr ? fmt::format("SIG{}", abbreviation) : "a real-time signal";
    if (std::ranges::count(kCrashSignals, exit.si_status) > 0) {
      finish_call(describe_stage_fault("crashed with " + name));
    } else {
      finish_call({.status = CallStatus::kUnavailable, .error = "the child process was killed by " + name});
    }
  }

  void check_call_time(TimePoint now) {
    if (!child_->process) {
      return;
    }
    clock_.add_sample(sample_thread(child_->process->get_id(), child_->process->get_id()), now);
    if (clock_.get_call_time() > call_timeout_s_ * 1s) {
      finish_call(describe_stage_fault(fmt::format("did not return within call_timeout_s = {}", call_timeout_s_)));
    } else if (clock_.get_stopped_time() > kMaxStoppedTime) {
      finish_call({.status = CallStatus::kUnavailable, .error = "the child process is stopped or gets no CPU time"});
    }
  }

  /// Blames the stage only if its code was running.
  CallResult describe_stage_fault(std::string_view fault) const {
    if (phase_ == Phase::kCreatingStage) {
      return {.status = CallStatus::kStageUnusable, .error = fmt::format("the stage's factory {}", fault)};
    }
    if (phase_ == Phase::kStarting || !was_running_ || !outgoing_.empty()) {
      return {.status = CallStatus::kUnavailable, .error = fmt::format("the child process {} before the call", fault)};
    }
    return {.status = CallStatus::kStageFailed, .error = fmt::format("{} {}", get_method_name(*method_), fault)};
  }

  void finish_call(CallResult result) {
    method_.reset();
    sample_timer_.cancel();
    // The handler may destroy this object, and with it handler_.
    const ResultHandler handler = handler_;
    handler(std::move(result));
  }

  std::list<Child>& children_;
  std::list<Child>::iterator child_;
  uint32_t call_timeout_s_;
  ResultHandler handler_;
  std::string start_error_;
  Phase phase_ = Phase::kStarting;
  /// The method of the call that has no result yet.
  std::optional<StageMethod> method_;
  bool was_running_ = true;
  CallClock clock_;
  Bytes outgoing_;
  size_t sent_bytes_ = 0;
  Bytes incoming_;
  Task poll_task_;
  Timer sample_timer_;
};

SandboxLauncher::SandboxLauncher(EpollLoop& loop) : loop_(loop) {}

SandboxLauncher::~SandboxLauncher() = default;

SandboxFactory SandboxLauncher::get_factory() {
  return [this](const SandboxSetup& setup, Sandbox::ResultHandler handler) {
    return std::make_unique<ChildSandbox>(*this, setup, std::move(handler));
  };
}

}  // namespace eagerpipe
