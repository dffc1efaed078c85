#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include <sys/types.h>

#include "access/client_config.h"
#include "base/time.h"
#include "cluster/local_cluster_spec.h"

namespace eagerpipe {

inline constexpr std::string_view kEtcdRole = "etcd";

/// An entry of cluster.json.
struct LocalProcess {
  /// ROLE-N, from 0. "etcd-N" is the member that belongs to "controller-N".
  std::string name;
  std::string role;
  /// The process ID of the latest start, or 0 before the first.
  pid_t pid = 0;
  /// Deleting it is a lost disk.
  std::filesystem::path data_directory;
  std::string admin_url;
  /// Only an etcd member has a peer URL.
  std::string peer_url;
  /// Tells the process from a later one with the same pid.
  uint64_t start_ticks = 0;
};

/// Starts and stops the processes of a cluster whose files are all in one directory. Output goes to logs/NAME.log.
/// Not thread-safe. Methods throw Error.
class LocalCluster {
 public:
  struct Options {
    /// The eagerpipe program.
    std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
    /// The kernel kills the processes when the thread that started them ends. Otherwise they outlive this process.
    bool is_bound_to_parent = false;
    /// One of LocalClusterSpec::hosts, if there are any. start_all starts only its processes, and waits for all.
    std::string host;
  };

  /// Writes credentials and configuration to `directory`, which holds no cluster yet. Starts nothing.
  static void create(const std::filesystem::path& directory, const LocalClusterSpec& spec);
  static bool exists(const std::filesystem::path& directory);

  /// Opens a directory that `create` made. Destroying the object stops nothing.
  LocalCluster(const std::filesystem::path& directory, Options options);

  const std::vector<LocalProcess>& get_processes() const { return processes_; }
  /// Has tap and consumer credentials of the tenant "default", and the admin credential.
  const ClientConfig& get_client_config() const { return client_config_; }
  /// Returns a new credential. `tenant` is empty for kAdmin.
  std::string issue_credential(CredentialKind kind, const std::string& tenant) const;

  /// Starts every process that is not running, and waits until each node is up and each partition is served. If that
  /// fails, it stops the processes that it started. `is_cancelled` is polled meanwhile.
  void start_all(Duration timeout = 60s, const std::function<bool()>& is_cancelled = {});
  /// Stops every process, without draining. Data stays.
  void stop_all();

  /// Starts one process with the data that is there, and does not wait. An etcd member without data joins anew.
  void start_process(const std::string& name);
  /// Sends SIGKILL and waits for the exit.
  void kill_process(const std::string& name);
  /// True for a process that is stopped by SIGSTOP.
  bool is_running(const std::string& name) const;
  /// Whether `process` belongs to Options::host.
  bool is_on_this_host(const LocalProcess& process) const;

 private:
  LocalProcess& find_process(const std::string& name);
  void launch(LocalProcess& process, const std::string& cluster_token = "");
  /// The members with data, less a quorum.
  int count_spare_etcd_members() const;
  /// Starts all members empty. The controllers then restore the map from the nodes, if those have one.
  void create_etcd_cluster();
  /// Throws if a process in `started_names_` has exited.
  void start_missing_processes();
  void wait_until_ready(Duration timeout, const std::function<bool()>& is_cancelled);
  void stop_processes(const std::function<bool(const LocalProcess&)>& is_selected);

  std::filesystem::path directory_;
  Options options_;
  ClientConfig client_config_;
  std::vector<LocalProcess> processes_;
  /// Since the latest call of start_all began.
  std::set<std::string> started_names_;
  bool has_reset_member_ = false;
};

}  // namespace eagerpipe
