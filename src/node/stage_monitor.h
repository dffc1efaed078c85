#pragma once

#include <functional>
#include <memory>
#include <string>

#include "routing/cluster_map.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

/// Tries to create the stage at `stage_index` of `pipeline`, which is valid only during the call. Calls `handle_result`
/// once, later, on the caller's loop, with the cause of a failure or with an empty string.
using StageValidator = std::function<void(const PipelineSpec& pipeline, size_t stage_index,
                                          std::function<void(std::string error)> handle_result)>;

/// Checks that a stage node can create its stage of the current pipeline version. The node may have been down when the
/// others validated that version, or may have lost the plugin's file since.
class StageMonitor {
 public:
  StageMonitor(EventLoop& loop, std::string role, StageValidator validate_stage);

  /// Does nothing unless the map's pipeline has a stage of `role`.
  void set_map(std::shared_ptr<const ClusterMap> map);
  /// Empty unless the last check failed. A failed check is repeated.
  const std::string& get_error() const { return error_; }

 private:
  void start_check();
  void handle_result(const std::string& error);

  std::string role_;
  StageValidator validate_stage_;
  std::shared_ptr<const ClusterMap> map_;
  /// The pipeline version of the latest check that has started.
  uint32_t checked_version_ = 0;
  bool is_checking_ = false;
  std::string error_;
  Timer retry_timer_;
};

}  // namespace eagerpipe
