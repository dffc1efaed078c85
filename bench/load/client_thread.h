#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>
#include <thread>

#include "bench/load/run_clock.h"
#include "bench/scenario/scenario.h"
#include "routing/map_client.h"
#include "runtime/tcp_network.h"
#include "runtime/tls_network.h"

namespace eagerpipe::bench {

/// What the load generator needs to reach the cluster.
struct ClusterAccess {
  std::vector<Endpoint> seeds;
  std::vector<std::string> controller_urls;
  std::string admin_credential;
  /// Indexed like Scenario::classes.
  std::vector<std::string> tap_credentials;
  /// Empty without TLS.
  std::string authority_pem;
  std::string congestion_control = kDefaultCongestionControl;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(seeds, controller_urls, admin_credential, tap_credentials, authority_pem, congestion_control);
  }
};

/// A file in memory with the certificate of a cluster's authority, because the TLS libraries read only files.
class AuthorityFile {
 public:
  /// Throws Error.
  explicit AuthorityFile(const ClusterAccess& access);

  /// Empty without TLS.
  std::string get_path() const;

 private:
  FileDescriptor descriptor_;
};

/// An event loop that follows the cluster map, on a thread of its own. Its owner uses the loop directly before start
/// and after stop, and through `call` in between. An exception in the loop ends the process with the status of an
/// invalid run.
class ClientThread {
 public:
  /// Real clients have machines of their own, so these get priority over the nodes if the user may grant it.
  static constexpr int kNiceValue = -10;

  ClientThread(const ClusterAccess& access, const std::string& credential);
  ~ClientThread() { stop(); }

  /// Starts the thread and waits for the first map. Throws Error if none arrives.
  void start(size_t preallocated_bytes = 0);
  void stop();
  /// Runs `function` on the thread and waits for it.
  void call(const std::function<void()>& function);

  /// On the thread: runs `function` at `time`.
  void schedule(TimePoint time, std::function<void()> function);
  /// On the thread: makes get_cpu_s cover the scenario's load after its warm-up.
  void measure_cpu(const RunClock& clock, const Scenario& scenario);
  double get_cpu_s() const { return cpu_s_; }

  EpollLoop& get_loop() { return loop_; }
  /// Without TLS.
  Network& get_network() { return network_; }
  /// Returns `inner` with the cluster's TLS, if it has any. The thread owns the wrapper.
  Network& add_tls(Network& inner);
  BufferPool& get_pool() { return pool_; }
  Transport& get_transport() { return transport_; }
  MapView& get_map() { return map_; }

 private:
  EpollLoop loop_;
  TcpNetwork network_;
  AuthorityFile authority_file_;
  std::list<TlsNetwork> tls_networks_;
  BufferPool pool_;
  Transport transport_;
  MapView map_;
  std::string map_error_ = "no answer";
  MapClient map_client_;
  std::list<Timer> timers_;
  double cpu_s_ = 0;
  std::thread thread_;
};

}  // namespace eagerpipe::bench
