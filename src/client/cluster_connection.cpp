#include "client/cluster_connection.h"

#include <algorithm>

#include "access/proxy_names.h"
#include "access/proxy_network.h"

namespace eagerpipe {
namespace {

constexpr size_t kPoolBytes = 128U << 20;
/// One link may have a ninth of it in flight, which is 5.6 Gb/s over a round trip of 40 ms.
constexpr size_t kTapPoolBytes = 256U << 20;
/// A cluster that has never answered is probably not running.
constexpr Duration kFirstContactTimeout = 10s;
constexpr Duration kSharedMapInterval = 50ms;
constexpr Duration kRenewalInterval = 1s;

}  // namespace

ClusterConnection::ClusterConnection(const ClientConfig& config, CredentialKind kind, Duration timeout,
                                     const SharedMap* shared_map)
    : tcp_network_(loop_, {""}, config.congestion_control),
      tls_network_(config.ca_file.empty()
                       ? nullptr
                       : std::make_unique<TlsNetwork>(loop_, tcp_network_, TlsFiles{.authority = config.ca_file})),
      proxy_network_(config.proxies.empty() ? nullptr
                                            : std::make_unique<ProxyNetwork>(
                                                  loop_, *tls_network_, tcp_network_.get_resolver(), config.proxies)),
      pool_(kind == CredentialKind::kTap ? kTapPoolBytes : kPoolBytes, false),
      transport_(loop_, get_outermost_network(), pool_, {}, config.get_credential(kind)),
      shared_map_(shared_map),
      timeout_(timeout),
      start_time_(loop_.get_time()),
      map_timeout_(loop_, [this] { check_first_contact(); }),
      shared_map_timer_(loop_, [this] { read_shared_map(); }),
      credential_(config.get_credential(kind)),
      renewal_timer_(loop_, [this, path = config.path, kind] { renew_credential(path, kind); }) {
  if (!config.path.empty()) {
    renew_credential(config.path, kind);
    renewal_timer_.start_periodic(kRenewalInterval);
  }
  if (shared_map != nullptr) {
    map_.update(shared_map->get_state().map);
    shared_map_timer_.start_periodic(kSharedMapInterval);
    return;
  }
  const std::vector<Endpoint> seeds = proxy_network_ ? list_proxy_seeds() : config.seeds;
  map_client_.emplace(loop_, transport_, map_, seeds, [this](const LinkError& error) {
    last_error_ = error.message;
    if (error.is_refused) {
      fail(ExitCode::kAccessDenied, error.message);
    } else if (is_lineage_replaced()) {
      fail(ExitCode::kUnavailable, error.message);
    }
  });
  if (timeout > 0s) {
    map_timeout_.start_after(std::min(timeout, kFirstContactTimeout));
  }
}

Network& ClusterConnection::get_outermost_network() {
  if (proxy_network_) {
    return *proxy_network_;
  }
  return tls_network_ ? static_cast<Network&>(*tls_network_) : tcp_network_;
}

void ClusterConnection::check_first_contact() {
  const std::string description = describe_missing_map();
  if (description.empty()) {
    return;
  }
  // The name service has timeouts of its own.
  const TimePoint progress_time =
      std::max({start_time_, map_client_->get_input_time(), tcp_network_.get_resolver().get_first_lookup_time()});
  // A late answer to a handshake shows a running cluster behind a slow network.
  const bool has_late_answer = transport_.get_answer_delay() > 0s;
  const TimePoint deadline = progress_time + (has_late_answer ? timeout_ : std::min(timeout_, kFirstContactTimeout));
  if (loop_.get_time() < deadline) {
    map_timeout_.start_at(deadline);
  } else {
    fail(ExitCode::kUnreachable,
         description + (tls_network_ ? "" : "; if it uses TLS, the client configuration needs ca_file"));
  }
}

void ClusterConnection::renew_credential(const std::filesystem::path& path, CredentialKind kind) {
  credential_ = read_renewed_credential(path, kind, credential_);
  transport_.renew_credential(credential_);
}

void ClusterConnection::read_shared_map() {
  SharedMap::State state = shared_map_->get_state();
  map_.update(std::move(state.map));
  if (state.failure) {
    fail(state.failure);
  }
}

void ClusterConnection::publish_map(SharedMap& shared_map, const std::function<bool()>& is_done) {
  Timer poll_timer(loop_, [this] { stop(); });
  poll_timer.start_periodic(kSharedMapInterval);
  while (!is_done() && !failure_) {
    try {
      loop_.run();
    } catch (const std::exception&) {
      fail(std::current_exception());
    }
    shared_map.set_state({map_.get_shared(), is_cluster_empty(), failure_});
  }
}

void ClusterConnection::run() {
  loop_.run();
  check_no_failure();
}

void ClusterConnection::reopen_after_fork() {
  loop_.release_inherited_descriptors();
  loop_.open_descriptors();
  reopen_time_ = loop_.refresh_time();
  tcp_network_.get_resolver().restart_lookups();
}

void ClusterConnection::check_no_failure() const {
  if (failure_) {
    std::rethrow_exception(failure_);
  }
}

const ClusterMap& ClusterConnection::wait_for_map() {
  const MapView::Subscription subscription(map_, [this] { stop(); });
  while (map_.get().version == 0) {
    run();
  }
  return map_.get();
}

void ClusterConnection::fail(std::exception_ptr failure) {
  if (!failure_) {
    failure_ = std::move(failure);
  }
  stop();
}

std::string ClusterConnection::describe_missing_map() const {
  return map_.get().version == 0 ? "the cluster is unreachable: " + last_error_ : "";
}

}  // namespace eagerpipe
