#pragma once

#include <list>

#include "bench/load/client_thread.h"
#include "bench/scenario/workload.h"
#include "client/tap_client.h"
#include "runtime/emulated_network.h"

namespace eagerpipe::bench {

TapSettings make_tap_settings(const TapOptions& options);
/// Equal for the streams of one site and class.
double draw_tap_delay_ms(const Workload& workload, const StreamPlan& stream);

/// The connections that streams of one site, tenant and delay share on one thread, and the faults that hit them.
class TapSite : private Network {
 public:
  TapSite(ClientThread& thread, const Scenario& scenario, uint32_t site, const std::string& credential,
          double delay_ms);

  TapClient& get_client() { return client_; }
  /// On the thread.
  void schedule_faults(const RunClock& clock);

 private:
  /// A fault cuts all connections of one path; later connections use a new one.
  struct Path {
    Path(ClientThread& thread, Duration delay);
    void set_dropping(bool is_dropping);

    LinkEmulator emulator;
    EmulatedNetwork network;
  };

  size_t get_port_count() const override { return 1; }
  std::unique_ptr<Listener> listen(size_t port_index, const Address& address, AcceptHandler handler) override;
  std::unique_ptr<Socket> connect(size_t port_index, const Address& address) override;

  Network& get_current_network() { return paths_.empty() ? thread_.get_network() : paths_.back().network; }
  void add_path();
  void drop_replies(TimePoint end_time);
  void disconnect(TimePoint end_time, Duration spread);
  void duplicate_connections(TimePoint end_time, Duration spread);

  ClientThread& thread_;
  std::vector<const Fault*> faults_;
  Duration delay_;
  /// Empty if the site needs no emulator.
  std::list<Path> paths_;
  size_t reply_fault_count_ = 0;
  size_t disconnect_fault_count_ = 0;
  BufferPool pool_;
  Transport transport_;
  TapClient client_;
};

}  // namespace eagerpipe::bench
