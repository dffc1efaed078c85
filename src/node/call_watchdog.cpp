#include "node/call_watchdog.h"

#include <algorithm>
#include <cstring>

#include <spdlog/spdlog.h>

#include "access/credentials.h"
#include "base/load_control.h"
#include "worker/route_processor.h"

namespace eagerpipe {
namespace {

/// A call is reported after about a third of the link timeout, so that ingress knows the cause before the shard's peers
/// give it up and the stream is replayed on another node. Counting samples leaves pauses out. A needless report costs
/// only a reroute, so time without a CPU counts here.
constexpr size_t kSamplesPerLinkTimeout = 15;
constexpr size_t kSlowCallSampleCount = 5;
static_assert((kSlowCallSampleCount + 1) * CallClock::kSampleInterval < 2 * kLoadControl.min_hop_timeout,
              "a slow call must be reported before the producers eject its silent shard");

}  // namespace

CallWatchdog::CallWatchdog(EpollLoop& loop, Network& network, const NodeConfig& config,
                           const std::vector<ShardThread>& shards, SuspectReporter::MapSource get_map)
    : loop_(loop),
      config_(config),
      sample_interval_(std::clamp<Duration>(config.transport.link_timeout / kSamplesPerLinkTimeout, 1ms,
                                            CallClock::kSampleInterval)),
      pool_(BufferPool::kMinLimitBytes, false),
      transport_(loop, network, pool_, config.transport, config.cluster.create_authority().sign_node_credential()),
      reporter_(loop, transport_, std::move(get_map), [this] { end_process_if_due(); }),
      crash_handler_(loop, [this](const CrashHandler::Crash& crash) { handle_crash(crash); }),
      sample_timer_(loop, [this] { check_calls(); }) {
  for (const ShardThread& thread : shards) {
    shards_.push_back({thread});
  }
  sample_timer_.start_periodic(sample_interval_);
}

std::optional<RunningCall> CallWatchdog::sample_call(WatchedShard& shard) {
  const std::optional<CallSlot::Sample> sample = shard.thread.slot->take_sample();
  if (!sample) {
    return std::nullopt;
  }
  if (sample->call_id != shard.observation.call_id) {
    shard.observation = {.call_id = sample->call_id};
  }
  return sample->call;
}

void CallWatchdog::check_calls() {
  for (WatchedShard& shard : shards_) {
    const std::optional<RunningCall> call = sample_call(shard);
    Observation& observation = shard.observation;
    // Nearly every call is seen once at most, and then costs no read of /proc.
    if (!call || ++observation.sample_count == 1) {
      continue;
    }
    observation.clock.add_sample(sample_thread(getpid(), shard.thread.thread_id), loop_.get_time());
    if (observation.clock.get_call_time() > call->timeout_s * 1s && !abort_deadline_ && !has_crashed_) {
      abort_deadline_ = loop_.get_time() + CrashHandler::kMaxHoldTime;
      report_call(*call, observation,
                  fmt::format("did not return within call_timeout_s = {}, so the node aborts", call->timeout_s));
    } else if (observation.sample_count > kSlowCallSampleCount && !observation.is_reported) {
      report_call(*call, observation,
                  fmt::format("has taken over {} ms", kSlowCallSampleCount * sample_interval_ / 1ms));
    }
  }
  end_process_if_due();
}

void CallWatchdog::handle_crash(const CrashHandler::Crash& crash) {
  has_crashed_ = true;
  const std::string fault =
      crash.signal == 0 ? "called exit" : fmt::format("crashed with SIG{}", sigabbrev_np(crash.signal));
  const auto has_crashed = [&](const WatchedShard& shard) { return shard.thread.thread_id == crash.thread_id; };
  // A thread that the stage has started may work for any call.
  const bool is_shard_thread = std::ranges::any_of(shards_, has_crashed);
  for (WatchedShard& shard : shards_) {
    if (const auto call = !is_shard_thread || has_crashed(shard) ? sample_call(shard) : std::nullopt) {
      report_call(*call, shard.observation, fault);
    }
  }
  spdlog::critical("thread {} {}, so the node ends", crash.thread_id, fault);
  end_process_if_due();
}

void CallWatchdog::report_call(const RunningCall& call, Observation& observation, std::string_view fault) {
  const std::string message = fmt::format("{} on node {} {}", get_method_name(call.method), config_.name, fault);
  spdlog::error("stream {:016x} of partition {}, chunk {}: {}", call.stream_id, call.partition, call.sequence, message);
  if (!observation.is_reported && call.stream_id != 0) {
    reporter_.send_report({.partition = call.partition,
                           .stream_id = call.stream_id,
                           .stage_index = call.stage_index,
                           .call = get_stage_call(call.method),
                           .sequence = call.sequence,
                           .message = message});
  }
  observation.is_reported = true;
}

void CallWatchdog::end_process_if_due() {
  if (abort_deadline_ && (reporter_.is_idle() || loop_.get_time() > *abort_deadline_)) {
    std::abort();
  }
  if (has_crashed_ && reporter_.is_idle()) {
    CrashHandler::allow_exit();
  }
}

}  // namespace eagerpipe
