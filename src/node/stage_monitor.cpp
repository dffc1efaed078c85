#include "node/stage_monitor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace eagerpipe {
namespace {

constexpr Duration kRetryInterval = 5s;

}  // namespace

StageMonitor::StageMonitor(EventLoop& loop, std::string role, StageValidator validate_stage)
    : role_(std::move(role)),
      validate_stage_(std::move(validate_stage)),
      retry_timer_(loop, [this] { start_check(); }) {}

void StageMonitor::set_map(std::shared_ptr<const ClusterMap> map) {
  map_ = std::move(map);
  if (!is_checking_ && !map_->pipelines.empty() && map_->pipelines.back().version != checked_version_) {
    start_check();
  }
}

void StageMonitor::start_check() {
  retry_timer_.cancel();
  const PipelineSpec& pipeline = map_->pipelines.back();
  checked_version_ = pipeline.version;
  if (const auto stage = std::ranges::find(pipeline.stages, role_, &StageSpec::role); stage != pipeline.stages.end()) {
    is_checking_ = true;
    validate_stage_(pipeline, stage - pipeline.stages.begin(),
                    [this](const std::string& error) { handle_result(error); });
  }
}

void StageMonitor::handle_result(const std::string& error) {
  is_checking_ = false;
  if (map_->pipelines.back().version != checked_version_) {
    return start_check();
  }
  if (error.empty()) {
    if (!error_.empty()) {
      spdlog::info("this node can now create its stage of pipeline version {}", checked_version_);
    }
    error_.clear();
    return;
  }
  std::string message = fmt::format("cannot create its stage of pipeline version {}: {}", checked_version_, error);
  if (message != error_) {
    spdlog::error("this node {}", message);
  }
  error_ = std::move(message);
  retry_timer_.start_after(kRetryInterval);
}

}  // namespace eagerpipe
