#include "bench/load/tap_site.h"

#include "bench/scenario/random.h"

namespace eagerpipe::bench {
namespace {

constexpr size_t kPoolBytes = 256U << 20;

}  // namespace

TapSettings make_tap_settings(const TapOptions& options) {
  return {.min_busy_retry_delay = from_seconds(options.busy_retry_ms.begin / 1e3),
          .max_busy_retry_delay = from_seconds(options.busy_retry_ms.end / 1e3)};
}

double draw_tap_delay_ms(const Workload& workload, const StreamPlan& stream) {
  return Random(workload.get_scenario().seed, "tap delay", stream.site)
      .draw_uniform(workload.get_class(stream).tap_delay_ms);
}

TapSite::Path::Path(ClientThread& thread, Duration delay)
    : emulator({.port_rates_mbit_s = {0}, .port_delay = delay}),
      network(thread.get_loop(), thread.get_network(), emulator) {}

void TapSite::Path::set_dropping(bool is_dropping) {
  EmulatedPort port = emulator.get_port(0);
  port.drops_transmit = port.drops_receive = is_dropping;
  emulator.set_port(0, port);
}

TapSite::TapSite(ClientThread& thread, const Scenario& scenario, uint32_t site, const std::string& credential,
                 double delay_ms)
    : thread_(thread),
      delay_(from_seconds(delay_ms / 1e3)),
      pool_(kPoolBytes, false),
      transport_(thread.get_loop(), thread.add_tls(*this), pool_,
                 {.tick_offset = from_seconds(Random(scenario.seed, "tap clock", site).draw_uniform({0, 1}))},
                 credential),
      client_(thread.get_loop(), pool_, transport_, thread.get_map(), make_tap_settings(scenario.taps)) {
  bool needs_emulator = delay_ms > 0;
  for (const Fault& fault : scenario.faults) {
    if (fault.is_tap_action() && fault.sites[site]) {
      faults_.push_back(&fault);
      needs_emulator |=
          fault.action == FaultAction::kDisconnectTaps || fault.action == FaultAction::kDuplicateTapConnections;
    }
  }
  if (needs_emulator) {
    add_path();
  }
}

std::unique_ptr<Listener> TapSite::listen(size_t port_index, const Address& address, AcceptHandler handler) {
  return get_current_network().listen(port_index, address, std::move(handler));
}

std::unique_ptr<Socket> TapSite::connect(size_t port_index, const Address& address) {
  return get_current_network().connect(port_index, address);
}

void TapSite::add_path() {
  paths_.emplace_back(thread_, delay_).set_dropping(disconnect_fault_count_ > 0);
}

void TapSite::schedule_faults(const RunClock& clock) {
  for (const Fault* fault : faults_) {
    const TimePoint end_time = clock.to_time_point(fault->interval_s.end);
    thread_.schedule(clock.to_time_point(fault->interval_s.begin), [this, fault, end_time] {
      if (fault->action == FaultAction::kDropTapReplies) {
        drop_replies(end_time);
      } else if (fault->action == FaultAction::kDisconnectTaps) {
        disconnect(end_time, from_seconds(fault->reconnect_spread_s));
      } else if (fault->action == FaultAction::kDuplicateTapConnections) {
        duplicate_connections(end_time, from_seconds(fault->reconnect_spread_s));
      }
    });
  }
}

void TapSite::drop_replies(TimePoint end_time) {
  ++reply_fault_count_;
  client_.set_replies_dropped(true);
  thread_.schedule(end_time, [this] { client_.set_replies_dropped(--reply_fault_count_ > 0); });
}

/// The cut path drops forever, so ingress never sees its connections close.
void TapSite::disconnect(TimePoint end_time, Duration spread) {
  ++disconnect_fault_count_;
  paths_.back().set_dropping(true);
  thread_.schedule(end_time, [this, spread] {
    --disconnect_fault_count_;
    add_path();
    client_.reset_links(spread);
  });
}

/// For half of `spread` the streams write into the cut connections, which hold that data until `end_time`.
void TapSite::duplicate_connections(TimePoint end_time, Duration spread) {
  Path& old_path = paths_.back();
  old_path.set_dropping(true);
  add_path();
  thread_.schedule(thread_.get_loop().get_time() + spread / 2, [this, spread] { client_.reset_links(spread / 2); });
  thread_.schedule(end_time, [&old_path] { old_path.set_dropping(false); });
}

}  // namespace eagerpipe::bench
