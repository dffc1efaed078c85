#include "runtime/link_emulator.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/files.h"

namespace eagerpipe {
namespace {

constexpr double kMinRateMbitS = 0.001;
constexpr double kMaxRateMbitS = 1e6;
constexpr double kMaxDelayMs = 60'000;

[[noreturn]] void reject_value(const std::string& key, const nlohmann::json& value, const std::string& expectation) {
  throw Error(ExitCode::kBadInput, fmt::format("{} must be {}, not {}", key, expectation, value.dump()));
}

double parse_number(const std::string& key, const nlohmann::json& value, double min, double max) {
  if (!value.is_number() || (value != 0 && (value < min || value > max))) {
    reject_value(key, value, fmt::format("0 or a number from {} to {}", min, max));
  }
  return value;
}

bool parse_boolean(const std::string& key, const nlohmann::json& value) {
  if (!value.is_boolean()) {
    reject_value(key, value, "true or false");
  }
  return value;
}

EmulatedPort apply_port_values(EmulatedPort port, const nlohmann::json& request) {
  for (const auto& [key, value] : request.items()) {
    if (key == "rate_mbit_s") {
      port.rate_mbit_s = parse_number(key, value, kMinRateMbitS, kMaxRateMbitS);
    } else if (key == "delay_ms") {
      port.delay = from_seconds(parse_number(key, value, 0, kMaxDelayMs) / 1000);
    } else if (key == "drop_transmit") {
      port.drops_transmit = parse_boolean(key, value);
    } else if (key == "drop_receive") {
      port.drops_receive = parse_boolean(key, value);
    } else if (key != "port_index") {
      throw Error(ExitCode::kBadInput, fmt::format("a port fault has no key {}", nlohmann::json(key).dump()));
    }
  }
  return port;
}

}  // namespace

LinkEmulator::LinkEmulator(const EmulatorSettings& settings) {
  EAGERPIPE_CHECK(settings.port_rates_mbit_s.size() <= Wires::kSlowIndex);
  if (!settings.port_file.empty()) {
    map_wires(settings.port_file);
  }
  for (const double rate_mbit_s : settings.port_rates_mbit_s) {
    state_.ports.push_back({rate_mbit_s, settings.port_delay});
  }
}

void LinkEmulator::map_wires(const std::filesystem::path& path) {
  if (std::filesystem::exists(path) && !std::filesystem::is_empty(path) &&
      std::filesystem::file_size(path) != sizeof(Wires)) {
    throw Error(ExitCode::kBadConfiguration, fmt::format("emulator.port_file {} has other content", path.string()));
  }
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  // With allocated blocks, a full disk causes no SIGBUS later.
  errno = file.is_valid() ? posix_fallocate(file.get(), 0, sizeof(Wires)) : errno;
  check_file_operation(errno == 0, "create emulator.port_file", path);
  wires_ = &shared_wires_.emplace(file).get();
  // The file may have times from before a reboot.
  for (size_t index = 0; index <= Wires::kSlowIndex; ++index) {
    wires_->transmit.at(index).free_time = wires_->receive.at(index).free_time = TimePoint();
  }
}

EmulatedPort LinkEmulator::get_port(size_t port_index) const {
  const std::lock_guard lock(mutex_);
  return state_.ports.at(port_index);
}

void LinkEmulator::set_port(size_t port_index, const EmulatedPort& port) {
  change_state([&](State& state) { state.ports.at(port_index) = port; });
}

void LinkEmulator::apply_port_fault(const nlohmann::json& request) {
  if (!request.is_object()) {
    reject_value("a port fault", request, "an object");
  }
  change_state([&](State& state) {
    std::span<EmulatedPort> ports = state.ports;
    if (const auto index = request.find("port_index"); index != request.end()) {
      if (!index->is_number_integer() || *index < 0 || *index >= ports.size()) {
        reject_value("port_index", *index, fmt::format("an integer from 0 to {}", ports.size() - 1));
      }
      ports = ports.subspan(*index, 1);
    }
    for (EmulatedPort& port : ports) {
      port = apply_port_values(port, request);
    }
  });
}

void LinkEmulator::set_blocked_addresses(std::set<Address> addresses) {
  change_state([&](State& state) { state.blocked_addresses = std::move(addresses); });
}

void LinkEmulator::set_slow_addresses(std::set<Address> addresses, double rate_mbit_s) {
  parse_number("rate_mbit_s", rate_mbit_s, kMinRateMbitS, kMaxRateMbitS);
  change_state([&](State& state) {
    state.slow_addresses = std::move(addresses);
    state.slow_rate_mbit_s = rate_mbit_s;
  });
}

void LinkEmulator::reset_connections() {
  change_state([](State& state) { ++state.reset_count; });
}

void LinkEmulator::change_state(const std::function<void(State&)>& change) {
  const std::lock_guard lock(mutex_);
  change(state_);
  for (const auto& subscriber : subscribers_) {
    subscriber(state_);
  }
}

}  // namespace eagerpipe
