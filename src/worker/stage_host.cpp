#include "worker/stage_host.h"

#include <thread>

#include <fmt/format.h>

#include "base/error.h"
#include "pipeline/payload_forwarding.h"

namespace eagerpipe {
namespace {

constexpr Duration kFactoryPollInterval = 2ms;

void store_stage(StageHost::Version& version, const std::function<std::unique_ptr<Stage>()>& get_stage) {
  try {
    version.stage = get_stage();
    version.error.clear();
  } catch (const CallError& error) {
    version.error = *error.what() == '\0' ? "the factory threw an exception" : error.what();
  }
}

}  // namespace

StageHost::StageHost(EventLoop& loop, size_t stage_index, size_t max_sandbox_count, StageCreator create_stage,
                     StageSupervision supervision)
    : loop_(loop),
      has_factory_thread_(supervision.has_factory_thread),
      stage_index_(stage_index),
      max_sandbox_count_(max_sandbox_count),
      create_stage_(std::move(create_stage)),
      create_sandbox_(supervision.create_sandbox ? std::move(supervision.create_sandbox)
                                                 : make_inline_sandbox_factory(loop, create_stage_)),
      call_slot_(supervision.call_slot != nullptr ? *supervision.call_slot : unwatched_slot_),
      resume_task_(loop, [this] { resume_waiters(); }),
      factory_timer_(loop, [this] { poll_factories(); }) {}

std::shared_ptr<StageHost::Version> StageHost::acquire_version(const PipelineSpec& pipeline) {
  std::shared_ptr<Version>& version = versions_[pipeline.version];
  if (version == nullptr) {
    version = std::make_shared<Version>(Version{resolve_stage_spec(pipeline, stage_index_), pipeline.call_timeout_s});
  }
  return version;
}

void StageHost::load_stage(Version& version, const RunningCall& call) {
  if (version.stage != nullptr || version.pending_stage.valid()) {
    return;
  }
  const auto run_factory = [create_stage = create_stage_, spec = version.spec] {
    return create_stage_checked(create_stage, spec);
  };
  if (!has_factory_thread_) {
    const CallSlot::Scope scope(call_slot_, call);
    store_stage(version, run_factory);
    return;
  }
  // Nothing joins the thread, because a factory may hang.
  std::packaged_task<std::unique_ptr<Stage>()> task(run_factory);
  std::future<std::unique_ptr<Stage>> pending_stage = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error& error) {
    version.error = fmt::format("cannot start a thread for the factory: {}", error.what());
    return;
  }
  version.pending_stage = std::move(pending_stage);
  version.load_time = loop_.get_time();
  factory_timer_.start_after(kFactoryPollInterval);
}

void StageHost::poll_factories() {
  for (const auto& entry : versions_) {
    Version& version = *entry.second;
    if (!version.pending_stage.valid()) {
      continue;
    }
    if (version.pending_stage.wait_for(0s) == std::future_status::ready) {
      store_stage(version, [&] { return version.pending_stage.get(); });
    } else {
      factory_timer_.start_after(kFactoryPollInterval);
      if (version.error.empty() && loop_.get_time() - version.load_time > version.call_timeout_s * 1s) {
        version.error = fmt::format("the factory did not return within call_timeout_s = {}", version.call_timeout_s);
      }
    }
    if (!version.is_loading()) {
      version.waiters.drain([](Waiter& waiter) { waiter.resume_call(); });
    }
  }
}

std::string StageHost::get_load_error(uint32_t pipeline_version) const {
  const auto entry = versions_.find(pipeline_version);
  return entry == versions_.end() ? "" : entry->second->error;
}

void StageHost::drop_unused_versions(uint32_t current_version) {
  for (auto entry = versions_.begin(); entry != versions_.end();) {
    if (entry->first == current_version || entry->second.use_count() > 1 || entry->second->pending_stage.valid()) {
      ++entry;
      continue;
    }
    const CallSlot::Scope scope(call_slot_,
                                {.timeout_s = entry->second->call_timeout_s, .method = StageMethod::kDestroy});
    entry = versions_.erase(entry);
  }
}

void StageHost::wait_for_sandbox(Waiter& waiter) {
  sandbox_waiters_.push(waiter);
  resume_waiters();
}

std::unique_ptr<Sandbox> StageHost::create_sandbox(const SandboxSetup& setup, Sandbox::ResultHandler handler) {
  EAGERPIPE_CHECK(sandbox_count_ < max_sandbox_count_);
  std::unique_ptr<Sandbox> sandbox = create_sandbox_(setup, std::move(handler));
  ++sandbox_count_;
  return sandbox;
}

void StageHost::destroy_sandbox(std::unique_ptr<Sandbox> sandbox) {
  EAGERPIPE_CHECK(sandbox != nullptr && sandbox_count_ > 0);
  --sandbox_count_;
  resume_task_.schedule();
}

void StageHost::resume_waiters() {
  while (sandbox_count_ < max_sandbox_count_ && has_sandbox_waiters()) {
    sandbox_waiters_.pop().resume_call();
  }
}

}  // namespace eagerpipe
