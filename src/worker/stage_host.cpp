#include "worker/stage_host.h"

#include <fmt/format.h>

#include "base/error.h"
#include "pipeline/payload_forwarding.h"

namespace eagerpipe {

StageHost::StageHost(EventLoop& loop, size_t stage_index, size_t max_sandbox_count, StageCreator create_stage,
                     StageSupervision supervision)
    : stage_index_(stage_index),
      max_sandbox_count_(max_sandbox_count),
      create_stage_(std::move(create_stage)),
      create_sandbox_(supervision.create_sandbox ? std::move(supervision.create_sandbox)
                                                 : make_inline_sandbox_factory(loop, create_stage_)),
      call_slot_(supervision.call_slot != nullptr ? *supervision.call_slot : unwatched_slot_),
      resume_task_(loop, [this] { resume_waiters(); }) {}

std::shared_ptr<StageHost::Version> StageHost::acquire_version(const PipelineSpec& pipeline) {
  std::shared_ptr<Version>& version = versions_[pipeline.version];
  if (version == nullptr) {
    version = std::make_shared<Version>(Version{resolve_stage_spec(pipeline, stage_index_), pipeline.call_timeout_s});
  }
  return version;
}

void StageHost::load_stage(Version& version, const RunningCall& call) {
  if (version.stage != nullptr) {
    return;
  }
  try {
    const CallSlot::Scope scope(call_slot_, call);
    version.stage = create_stage_checked(create_stage_, version.spec);
    version.error.clear();
  } catch (const CallError& error) {
    version.error = error.what();
    throw;
  }
}

std::string StageHost::get_load_error(uint32_t pipeline_version) const {
  const auto entry = versions_.find(pipeline_version);
  return entry == versions_.end() ? "" : entry->second->error;
}

void StageHost::drop_unused_versions(uint32_t current_version) {
  for (auto entry = versions_.begin(); entry != versions_.end();) {
    if (entry->first == current_version || entry->second.use_count() > 1) {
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
