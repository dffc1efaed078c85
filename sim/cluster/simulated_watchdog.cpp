#include "sim/cluster/simulated_watchdog.h"

#include <spdlog/spdlog.h>

#include "access/credentials.h"
#include "node/crash_handler.h"
#include "worker/route_processor.h"

namespace eagerpipe::sim {

using Effect = StageDefect::Effect;

/// Delays or replaces the result of a call that has a defect.
class SimulatedWatchdog::DelayingSandbox final : public Sandbox {
 public:
  DelayingSandbox(SimulatedWatchdog& watchdog, EventLoop& loop, const SandboxFactory& create_sandbox,
                  const SandboxSetup& setup, ResultHandler handler)
      : watchdog_(watchdog),
        call_timeout_(setup.call_timeout_s * 1s),
        sandbox_(create_sandbox(setup, [this](CallResult result) { handle_result(std::move(result)); })),
        timer_(loop, [this, handler = std::move(handler)] { handler(std::move(result_)); }) {}

  void start_call(CallRequest request) override { sandbox_->start_call(std::move(request)); }

 private:
  void handle_result(CallResult result) {
    const StageDefect* defect = std::exchange(watchdog_.sandbox_defect_, nullptr);
    if (defect == nullptr || defect->effect == Effect::kSlow) {
      result_ = std::move(result);
      timer_.start_after(defect == nullptr ? 0s : defect->duration);
    } else {
      result_ = {.status = CallStatus::kStageFailed, .error = "the call crashed or timed out"};
      timer_.start_after(defect->effect == Effect::kHang ? call_timeout_ : 0s);
    }
  }

  SimulatedWatchdog& watchdog_;
  Duration call_timeout_;
  CallResult result_;
  std::unique_ptr<Sandbox> sandbox_;
  Timer timer_;
};

SimulatedWatchdog::Reporter::Reporter(SimulatedWatchdog& watchdog)
    : pool(BufferPool::kMinLimitBytes, false),
      transport(watchdog.process_, watchdog.process_, pool, watchdog.config_.transport,
                CredentialAuthority(watchdog.config_.cluster.secret).sign_node_credential()),
      reporter(watchdog.process_, transport, watchdog.get_map_, [&watchdog] {
        if (watchdog.fatal_defect_ != nullptr) {
          watchdog.end_process_(*watchdog.fatal_defect_);
        }
      }) {}

StageSupervision SimulatedWatchdog::supervise_shard(SimulatedProcess& process, StageCreator create_stage) {
  return {.call_slot = &shards_.emplace_back(process).slot,
          .create_sandbox = [this, &process,
                             create_sandbox = make_inline_sandbox_factory(process, std::move(create_stage))](
                                const SandboxSetup& setup, Sandbox::ResultHandler handler) {
            return std::make_unique<DelayingSandbox>(*this, process, create_sandbox, setup, std::move(handler));
          }};
}

void SimulatedWatchdog::run_defect(const StageDefect& defect) {
  for (WatchedShard& shard : shards_) {
    if (const std::optional<CallSlot::Sample> sample = shard.slot.take_sample()) {
      return run_defect_in_shard(defect, shard.process, sample->call);
    }
  }
  spdlog::info("a call for {} meets its defect in a sandbox", defect.stream_name);
  sandbox_defect_ = &defect;
}

void SimulatedWatchdog::run_defect_in_shard(const StageDefect& defect, SimulatedProcess& process,
                                            const RunningCall& call) {
  // The iteration goes on after a call that never returns, but nothing that it does has an effect.
  if (process.get_block_end_time() == TimePoint::max()) {
    return;
  }
  spdlog::info("a call for {} meets its defect in the node", defect.stream_name);
  if (!reporter_) {
    reporter_.emplace(*this);
  }
  const Duration report_delay = defect.effect == Effect::kCrash ? 0s : config_.transport.link_timeout / 3;
  if (defect.effect != Effect::kSlow || defect.duration > report_delay) {
    call_at(process.get_time() + report_delay, [this, call] {
      reporter_->reporter.send_report({.partition = call.partition,
                                       .stream_id = call.stream_id,
                                       .stage_index = call.stage_index,
                                       .call = get_stage_call(call.method),
                                       .sequence = call.sequence,
                                       .message = "the call crashed or is slow"});
    });
  }
  if (defect.effect == Effect::kSlow) {
    return process.block_for(defect.duration);
  }
  process.block_forever();
  const TimePoint fatal_time = process.get_time() + (defect.effect == Effect::kHang ? call.timeout_s * 1s : 0s);
  call_at(fatal_time, [this, &defect] {
    fatal_defect_ = &defect;
    if (reporter_->reporter.is_idle()) {
      end_process_(defect);
    }
  });
  call_at(fatal_time + CrashHandler::kMaxHoldTime, [this, &defect] { end_process_(defect); });
}

void SimulatedWatchdog::call_at(TimePoint time, std::function<void()> function) {
  timers_.emplace_back(process_, std::move(function)).start_at(time);
  process_.invalidate_wake_time();
}

}  // namespace eagerpipe::sim
