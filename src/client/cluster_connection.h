#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "access/client_config.h"
#include "base/error.h"
#include "client/shared_map.h"
#include "routing/map_client.h"
#include "runtime/epoll_loop.h"
#include "runtime/tcp_network.h"
#include "runtime/tls_network.h"

namespace eagerpipe {

/// What a TapClient or ConsumerClient needs in a real process: an event loop, a transport and the cluster map.
class ClusterConnection {
 public:
  /// The run fails with kAccessDenied if a node refuses the credential of `kind`, and with kUnreachable if no node
  /// sends any part of the first map for `timeout`, or for 10 s if that is less and the network has shown no delay. A
  /// `timeout` of 0 waits without limit. With `shared_map`, the maps and those failures come from there.
  ClusterConnection(const ClientConfig& config, CredentialKind kind, Duration timeout,
                    const SharedMap* shared_map = nullptr);

  /// Runs the loop until stop or fail is called, and throws the first failure.
  void run();
  /// Throws the first failure.
  void check_no_failure() const;
  /// Runs the loop until the map is known.
  const ClusterMap& wait_for_map();
  /// Runs the loop until `is_done` or a failure, and keeps `shared_map` current.
  void publish_map(SharedMap& shared_map, const std::function<bool()>& is_done);
  void stop() { loop_.stop(); }
  void fail(std::exception_ptr failure);
  void fail(ExitCode exit_code, const std::string& message) {
    fail(std::make_exception_ptr(Error(exit_code, message)));
  }

  /// In a forked process: leaves every socket to the parent. The links then fail, and their owners connect again.
  void reopen_after_fork();
  /// Of the last such call. The loop has not run since the fork, so that time was no wait.
  TimePoint get_reopen_time() const { return reopen_time_; }

  EpollLoop& get_loop() { return loop_; }
  BufferPool& get_pool() { return pool_; }
  Transport& get_transport() { return transport_; }
  MapView& get_map() { return map_; }
  /// Whether the run has failed with kUnavailable because the cluster has other data now. A new connection reaches it.
  bool is_lineage_replaced() const { return map_client_ && map_client_->is_lineage_replaced(); }
  /// The nodes have lost their data, which may still return; see MapClient::is_cluster_empty.
  bool is_cluster_empty() const {
    return map_client_ ? map_client_->is_cluster_empty() : shared_map_->get_state().is_cluster_empty;
  }
  /// Why the map is not known; empty once it is.
  std::string describe_missing_map() const;

 private:
  Network& get_outermost_network();
  void check_first_contact();
  void read_shared_map();
  void renew_credential(const std::filesystem::path& path, CredentialKind kind);

  EpollLoop loop_;
  TcpNetwork tcp_network_;
  /// Null without TLS, and without a proxy.
  std::unique_ptr<TlsNetwork> tls_network_;
  std::unique_ptr<Network> proxy_network_;
  BufferPool pool_;
  Transport transport_;
  MapView map_;
  std::string last_error_ = "no node has answered";
  std::exception_ptr failure_;
  /// Exactly one of these is set.
  std::optional<MapClient> map_client_;
  const SharedMap* shared_map_;
  Duration timeout_;
  TimePoint start_time_;
  Timer map_timeout_;
  Timer shared_map_timer_;
  std::string credential_;
  Timer renewal_timer_;
  TimePoint reopen_time_;
};

}  // namespace eagerpipe
