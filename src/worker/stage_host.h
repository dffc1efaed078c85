#pragma once

#include <future>
#include <map>
#include <memory>

#include "base/containers.h"
#include "worker/worker_role.h"

namespace eagerpipe {

/// One shard's stages, by pipeline version, and its means to supervise their calls.
class StageHost {
 public:
  /// A route whose first call cannot start yet.
  class Waiter : public WaitListHook<> {
   public:
    virtual void resume_call() = 0;

   protected:
    ~Waiter() = default;
  };

  /// Routes share a version, which stays usable after the map has dropped it.
  struct Version {
    StageSpec spec;
    uint32_t call_timeout_s = 0;
    /// Null until its factory has returned.
    std::unique_ptr<Stage> stage;
    /// Why the last attempt to create the stage failed, if it did.
    std::string error;
    /// Valid while the factory runs on its thread, since `load_time`.
    std::future<std::unique_ptr<Stage>> pending_stage;
    TimePoint load_time;
    WaitList<Waiter> waiters;

    /// A factory that has exceeded its time limit has an `error`, and may still return.
    bool is_loading() const { return pending_stage.valid() && error.empty(); }
  };

  StageHost(EventLoop& loop, size_t stage_index, size_t max_sandbox_count, StageCreator create_stage,
            StageSupervision supervision);

  size_t get_stage_index() const { return stage_index_; }
  CallSlot& get_call_slot() { return call_slot_; }

  std::shared_ptr<Version> acquire_version(const PipelineSpec& pipeline);
  /// Creates the stage, as a part of `call`, unless it exists. The version then has a stage or an error, or is loading.
  void load_stage(Version& version, const RunningCall& call);
  std::string get_load_error(uint32_t pipeline_version) const;
  /// Keeps `current_version`, which the next new stream needs.
  void drop_unused_versions(uint32_t current_version);
  size_t get_version_count() const { return versions_.size(); }

  /// Resumes `waiter` once the shard has room for its sandbox, after earlier waiters, and possibly at once.
  void wait_for_sandbox(Waiter& waiter);
  bool has_sandbox_waiters() const { return !sandbox_waiters_.empty(); }
  /// For a waiter that is being resumed.
  std::unique_ptr<Sandbox> create_sandbox(const SandboxSetup& setup, Sandbox::ResultHandler handler);
  void destroy_sandbox(std::unique_ptr<Sandbox> sandbox);
  size_t get_sandbox_count() const { return sandbox_count_; }

 private:
  void resume_waiters();
  void poll_factories();

  EventLoop& loop_;
  bool has_factory_thread_;
  size_t stage_index_;
  size_t max_sandbox_count_;
  StageCreator create_stage_;
  SandboxFactory create_sandbox_;
  CallSlot unwatched_slot_;
  CallSlot& call_slot_;
  std::map<uint32_t, std::shared_ptr<Version>> versions_;
  size_t sandbox_count_ = 0;
  WaitList<Waiter> sandbox_waiters_;
  Task resume_task_;
  Timer factory_timer_;
};

}  // namespace eagerpipe
