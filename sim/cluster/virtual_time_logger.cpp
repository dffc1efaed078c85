#include "sim/cluster/virtual_time_logger.h"

#include <fmt/format.h>
#include <spdlog/sinks/base_sink.h>

namespace eagerpipe::sim {
namespace {

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const Simulation& simulation)
      : simulation_(simulation), start_time_(simulation.get_time()) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {  // NOLINT(readability-identifier-naming)
    fmt::print(stderr, "{:10.6f} {:12} {}\n", to_seconds(simulation_.get_time() - start_time_),
               simulation_.get_running_host_name(), message.payload);
  }
  void flush_() override {}  // NOLINT(readability-identifier-naming)

  const Simulation& simulation_;
  TimePoint start_time_;
};

}  // namespace

VirtualTimeLogger::VirtualTimeLogger(const Simulation& simulation, spdlog::level::level_enum level) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("simulation", std::make_shared<VirtualTimeSink>(simulation)));
  spdlog::default_logger()->set_level(level);
}

}  // namespace eagerpipe::sim
