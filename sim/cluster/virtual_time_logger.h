#pragma once

#include <spdlog/spdlog.h>

#include "sim/runtime/simulation.h"

namespace eagerpipe::sim {

/// While it lives, the default logger prints to stderr, with the virtual time and the host before each message.
class VirtualTimeLogger {
 public:
  VirtualTimeLogger(const Simulation& simulation, spdlog::level::level_enum level);
  VirtualTimeLogger(const VirtualTimeLogger&) = delete;
  VirtualTimeLogger& operator=(const VirtualTimeLogger&) = delete;
  ~VirtualTimeLogger() { spdlog::set_default_logger(previous_logger_); }

 private:
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
};

}  // namespace eagerpipe::sim
