#include "cluster/local_etcd.h"

#include <thread>

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/cluster_init.h"
#include "cluster/local_layout.h"
#include "controller/etcd_client.h"
#include "controller/map_store.h"

namespace eagerpipe {
namespace {

constexpr Duration kQuorumTimeout = 20s;

TlsFiles get_tls_files(const std::filesystem::path& directory, const LocalProcess& member) {
  if (!member.admin_url.starts_with("https")) {
    return {};
  }
  return {directory / kAuthorityFile, directory / kLocalCertificateFile, directory / kLocalKeyFile};
}

/// The tarball has etcd beside this program, in a directory that need not be in PATH.
std::string find_etcd_program() {
  const auto bundled_path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("etcd");
  return std::filesystem::exists(bundled_path) ? bundled_path : "etcd";
}

void try_replace_member(EtcdClient& client, const LocalProcess& member) {
  const nlohmann::json peer_urls = nlohmann::json::array({member.peer_url});
  const nlohmann::json list = client.call("cluster/member/list", nlohmann::json::object());
  for (const nlohmann::json& entry : list.at("members")) {
    if (entry.at("peerURLs") == peer_urls) {
      client.call("cluster/member/remove", {{"ID", entry.at("ID")}});
    }
  }
  client.call("cluster/member/add", {{"peerURLs", peer_urls}});
}

}  // namespace

bool has_etcd_data(const LocalProcess& member) {
  return std::filesystem::exists(member.data_directory / "member" / "wal");
}

std::vector<std::string> get_etcd_command(const std::filesystem::path& directory, const LocalProcess& member,
                                          const std::vector<LocalProcess>& processes,
                                          const std::string& cluster_token) {
  std::vector<std::string> peers;
  for (const LocalProcess& process : processes) {
    if (process.role == kEtcdRole) {
      peers.push_back(process.name + "=" + process.peer_url);
    }
  }
  std::vector<std::string> command = {
      find_etcd_program(), "--name=" + member.name, "--data-dir=" + member.data_directory.string(),
      "--listen-client-urls=" + member.admin_url, "--advertise-client-urls=" + member.admin_url,
      "--listen-peer-urls=" + member.peer_url, "--initial-advertise-peer-urls=" + member.peer_url,
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      cluster_token.empty() ? "--initial-cluster-state=existing" : "--initial-cluster-token=" + cluster_token,
      "--heartbeat-interval=50", "--election-timeout=500", "--pre-vote",
      // The check refuses a new member for five seconds after any member has connected.
      "--strict-reconfig-check=false", "--snapshot-count=500",
      fmt::format("--max-request-bytes={}", kMaxStoredMapBytes + (2U << 20)), "--logger=zap", "--log-level=error"};
  if (const TlsFiles tls = get_tls_files(directory, member); !tls.authority.empty()) {
    for (const char* prefix : {"--", "--peer-"}) {
      command.push_back(fmt::format("{}trusted-ca-file={}", prefix, tls.authority.string()));
      command.push_back(fmt::format("{}cert-file={}", prefix, tls.certificate.string()));
      command.push_back(fmt::format("{}key-file={}", prefix, tls.private_key.string()));
      command.push_back(fmt::format("{}client-cert-auth", prefix));
    }
  }
  return command;
}

void replace_etcd_member(const std::filesystem::path& directory, const LocalProcess& member,
                         const std::vector<LocalProcess>& processes) {
  EtcdConfig config{.tls = get_tls_files(directory, member)};
  for (const LocalProcess& process : processes) {
    if (process.role == kEtcdRole && process.name != member.name) {
      config.urls.push_back(process.admin_url);
    }
  }
  EtcdClient client(config);
  const auto deadline = std::chrono::steady_clock::now() + kQuorumTimeout;
  while (true) {
    try {
      return try_replace_member(client, member);
    } catch (const Error& error) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw Error(ExitCode::kUnavailable, fmt::format("{} cannot rejoin: {}", member.name, error.what()));
      }
      std::this_thread::sleep_for(50ms);
    }
  }
}

}  // namespace eagerpipe
