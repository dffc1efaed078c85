#include "cluster/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <ranges>
#include <thread>

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include "access/credentials.h"
#include "base/diagnostics.h"
#include "base/files.h"
#include "cluster/cluster_init.h"
#include "cluster/cluster_status.h"
#include "cluster/local_etcd.h"
#include "cluster/local_layout.h"
#include "cluster/process.h"
#include "node/node_config.h"
#include "routing/consumer_access.h"

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kMinPollDelay = 25ms;
constexpr Duration kMaxPollDelay = 2s;
constexpr Duration kStopTimeout = 5s;
/// A cluster that serves is ready after this time, even if it is still backfilling.
constexpr Duration kReplicationTimeout = 5s;

bool is_alive(const LocalProcess& process) {
  return process.start_ticks != 0 && find_start_ticks(process.pid) == process.start_ticks;
}

/// Sends `signal`, and SIGKILL after a timeout, and waits for the exits.
void end_processes(std::vector<const LocalProcess*> processes, int signal) {
  const auto deadline = Clock::now() + kStopTimeout;
  for (bool is_first_round = true; true; is_first_round = false) {
    std::erase_if(processes, [](const LocalProcess* process) { return !is_alive(*process); });
    if (processes.empty()) {
      return;
    }
    for (const LocalProcess* process : processes) {
      if (is_first_round || Clock::now() > deadline) {
        kill(process->pid, is_first_round ? signal : SIGKILL);
        kill(process->pid, SIGCONT);
      }
    }
    std::this_thread::sleep_for(2ms);
  }
}

std::string read_last_line(const std::filesystem::path& path) {
  std::string text = read_file(path);
  text.erase(text.find_last_not_of('\n') + 1);
  return text.substr(text.rfind('\n') + 1);
}

void rename_data_directory(const LocalProcess& member) {
  const std::filesystem::path old_path = member.data_directory.string() + ".old";
  spdlog::warn("the data of {} is not usable, and moves to {}", member.name, old_path.string());
  std::filesystem::remove_all(old_path);
  std::filesystem::rename(member.data_directory, old_path);
}

bool is_removed(const nlohmann::json& summary, const std::string& name) {
  const nlohmann::json& nodes = summary["nodes"];
  const auto latest =
      std::find_if(nodes.rbegin(), nodes.rend(), [&](const nlohmann::json& node) { return node["name"] == name; });
  return latest != nodes.rend() && (*latest)["state"] == "removed";
}

/// What keeps the cluster from serving; empty if nothing does. Lost partitions do not, as waiting cannot help them.
std::string find_unmet_condition(const ClusterSnapshot& snapshot, const std::vector<LocalProcess>& processes,
                                 const std::set<std::string>& started_names) {
  for (const LocalProcess& process : processes) {
    // A removed node joins again only as a new process.
    if (!started_names.contains(process.name) && is_removed(snapshot.summary, process.name)) {
      continue;
    }
    const nlohmann::json* status = snapshot.find_status(process.name);
    if (process.role != kEtcdRole && (status == nullptr || (process.pid != 0 && (*status)["pid"] != process.pid) ||
                                      (*status)["node_id"].is_null() || !(*status)["has_leader"])) {
      return fmt::format("{} has not joined", process.name);
    }
  }
  for (const auto& [role, partitions] : snapshot.summary["partitions"].items()) {
    if (partitions["waiting_count"] > 0 ||
        snapshot.sum_shards(role, "log", "primary_partition_count") < partitions["active_count"]) {
      return fmt::format("not every {} partition is served", role);
    }
  }
  return "";
}

/// Empty unless the leader refuses to upgrade the data of an earlier release.
std::string fetch_upgrade_refusal(const AdminClient& client, const std::vector<LocalProcess>& processes) {
  for (const LocalProcess& process : processes) {
    try {
      if (process.role == kControllerRole) {
        return client.post_json(process.admin_url, "/controller/status").value("upgrade_refusal", "");
      }
    } catch (const Error&) {  // It is a standby, or has not started.
    }
  }
  return "";
}

/// Version 0.1.0 gave the client file's consumer credential a random identifier, which no node can tell from a
/// tenant's.
void upgrade_reader_credential(const std::filesystem::path& directory, ClientConfig config) {
  const auto old = config.credentials.find(CredentialKind::kConsumer);
  if (old == config.credentials.end() || !config.credentials.contains(CredentialKind::kAdmin) ||
      is_administrator_reader(parse_credential(old->second).value())) {
    return;
  }
  const std::string old_credential = old->second;
  const std::string credential =
      read_cluster_identity(directory / kClusterFile)
          .create_authority()
          .sign({CredentialKind::kConsumer, std::string(kAdministratorReaderId), config.tenant});
  config.credentials = {{CredentialKind::kConsumer, credential}};
  try {
    AdminClient(config).list_consumers();
  } catch (const Error&) {  // It may be revoked.
    return;
  }
  write_private_file(directory / kClientFile,
                     absl::StrReplaceAll(read_file(directory / kClientFile), {{old_credential, credential}}));
}

}  // namespace

void LocalCluster::create(const std::filesystem::path& directory, const LocalClusterSpec& spec) {
  const std::filesystem::path absolute_directory = std::filesystem::absolute(directory).lexically_normal();
  write_process_file(absolute_directory, write_local_layout(absolute_directory, spec));
}

bool LocalCluster::exists(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / kProcessFile);
}

LocalCluster::LocalCluster(const std::filesystem::path& directory, Options options)
    : directory_(std::filesystem::absolute(directory).lexically_normal()),
      options_(std::move(options)),
      client_config_(load_client_config(directory_ / kClientFile)),
      processes_(read_process_file(directory_)) {}

std::string LocalCluster::issue_credential(CredentialKind kind, const std::string& tenant) const {
  return read_cluster_identity(directory_ / kClusterFile).create_authority().issue(kind, tenant);
}

LocalProcess& LocalCluster::find_process(const std::string& name) {
  const auto process = std::ranges::find(processes_, name, &LocalProcess::name);
  if (process == processes_.end()) {
    throw Error(ExitCode::kBadInput, fmt::format("the cluster has no process {}", name));
  }
  return *process;
}

bool LocalCluster::is_running(const std::string& name) const {
  const auto process = std::ranges::find(processes_, name, &LocalProcess::name);
  return process != processes_.end() && is_alive(*process);
}

bool LocalCluster::is_on_this_host(const LocalProcess& process) const {
  return options_.host.empty() || process.admin_url.find(fmt::format("//{}:", options_.host)) != std::string::npos;
}

void LocalCluster::launch(LocalProcess& process, const std::string& cluster_token) {
  const std::vector<std::string> node_command = {options_.program, "node", "run", "--config",
                                                 get_config_path(directory_, process.name)};
  const std::filesystem::path log_path = get_log_path(directory_, process.name);
  std::filesystem::create_directories(log_path.parent_path());
  process.pid = process.role == kEtcdRole
                    ? spawn_process(get_etcd_command(directory_, process, processes_, cluster_token), log_path,
                                    options_.is_bound_to_parent, {kEtcdMemorySetting})
                    : spawn_process(node_command, log_path, options_.is_bound_to_parent);
  process.start_ticks = find_start_ticks(process.pid);
  started_names_.insert(process.name);
  write_process_file(directory_, processes_);
}

void LocalCluster::start_process(const std::string& name) {
  LocalProcess& process = find_process(name);
  if (is_alive(process)) {
    return;
  }
  if (process.role == kEtcdRole && !has_etcd_data(process)) {
    if (!options_.host.empty() && process.pid == 0) {
      return launch(process, "hosts");
    }
    if (options_.host.empty() && count_spare_etcd_members() < 0) {
      return create_etcd_cluster();
    }
    replace_etcd_member(directory_, process, processes_);
  }
  launch(process);
}

int LocalCluster::count_spare_etcd_members() const {
  const int member_count = std::ranges::count(processes_, kEtcdRole, &LocalProcess::role);
  return std::ranges::count_if(processes_, has_etcd_data) - (member_count / 2 + 1);
}

void LocalCluster::create_etcd_cluster() {
  const std::string cluster_token = generate_random_hex(8);
  auto members = processes_ | std::views::filter([](const LocalProcess& process) { return process.role == kEtcdRole; });
  for (const LocalProcess& member : members) {
    end_processes({&member}, SIGKILL);
    if (has_etcd_data(member)) {
      rename_data_directory(member);
    }
  }
  for (LocalProcess& member : members) {
    launch(member, cluster_token);
    // A new member first queries the others, and waits a second for each that listens but does not serve yet.
    for (const auto deadline = Clock::now() + 1s; !has_etcd_data(member) && Clock::now() < deadline;) {
      std::this_thread::sleep_for(2ms);
    }
  }
}

void LocalCluster::start_missing_processes() {
  // A member without data needs the others' quorum to join.
  for (const LocalProcess& process : processes_) {
    if (has_etcd_data(process) && !started_names_.contains(process.name)) {
      start_process(process.name);
    }
  }
  for (const LocalProcess& process : processes_) {
    if (!is_on_this_host(process)) {
      continue;
    }
    if (!started_names_.contains(process.name)) {
      start_process(process.name);
    } else if (is_alive(process)) {
      continue;
    } else if (has_etcd_data(process) && count_spare_etcd_members() > 0 && !std::exchange(has_reset_member_, true)) {
      // etcd refuses an old or corrupt disk by exiting.
      rename_data_directory(process);
      start_process(process.name);
    } else {
      const std::filesystem::path log_path = get_log_path(directory_, process.name);
      throw Error(ExitCode::kFailure, fmt::format("{} has exited; {} ends with: {}", process.name, log_path.string(),
                                                  read_last_line(log_path)));
    }
  }
}

void LocalCluster::wait_until_ready(Duration timeout, const std::function<bool()>& is_cancelled) {
  const AdminClient client(client_config_, 1s);
  const auto deadline = Clock::now() + timeout;
  std::optional<TimePoint> serving_time;
  std::string printed_refusal;
  while (!(is_cancelled && is_cancelled())) {
    // A process that was killed just before may end only now.
    start_missing_processes();
    const TimePoint poll_time = Clock::now();
    std::string unmet_condition;
    try {
      const ClusterSnapshot snapshot = fetch_cluster_snapshot(client);
      unmet_condition = find_unmet_condition(snapshot, processes_, started_names_);
      if (unmet_condition.empty()) {
        serving_time = serving_time.value_or(Clock::now());
        if (Clock::now() - *serving_time > kReplicationTimeout || check_health(client, snapshot).problems.empty()) {
          return;
        }
      }
    } catch (const Error& error) {
      unmet_condition = error.what();
    }
    if (const std::string refusal = unmet_condition.empty() ? "" : fetch_upgrade_refusal(client, processes_);
        !refusal.empty()) {
      // The nodes run until the timeout, so that `cluster recover` can reach them.
      unmet_condition = "the upgrade is refused";
      if (std::exchange(printed_refusal, refusal) != refusal) {
        print_diagnostic("{}\n", refusal);
      }
    }
    if (!unmet_condition.empty() && Clock::now() > deadline) {
      throw Error(ExitCode::kUnavailable,
                  fmt::format("the cluster is not ready after {} s: {}; see {}", to_seconds(timeout), unmet_condition,
                              (directory_ / "logs").string()));
    }
    // A poll costs a TLS handshake per node, on the cores that the nodes need for their own.
    std::this_thread::sleep_for(std::clamp<Duration>(2 * (Clock::now() - poll_time), kMinPollDelay, kMaxPollDelay));
  }
  throw Error(ExitCode::kFailure, "the start of the cluster was interrupted");
}

void LocalCluster::start_all(Duration timeout, const std::function<bool()>& is_cancelled) {
  started_names_.clear();
  has_reset_member_ = false;
  try {
    wait_until_ready(timeout, is_cancelled);
  } catch (...) {
    stop_processes([this](const LocalProcess& process) { return started_names_.contains(process.name); });
    throw;
  }
  if (!(is_cancelled && is_cancelled())) {
    upgrade_reader_credential(directory_, client_config_);
  }
}

void LocalCluster::stop_all() {
  // Another `up` may have restarted some.
  if (exists(directory_)) {
    processes_ = read_process_file(directory_);
  }
  stop_processes([](const LocalProcess& /*process*/) { return true; });
}

void LocalCluster::stop_processes(const std::function<bool(const LocalProcess&)>& is_selected) {
  const auto end_group = [&](int signal, auto is_in_group) {
    std::vector<const LocalProcess*> group;
    for (const LocalProcess& process : processes_) {
      if (is_selected(process) && is_in_group(process.role)) {
        group.push_back(&process);
      }
    }
    end_processes(std::move(group), signal);
  };
  // A controller would take the other nodes' exits for failures. It resigns as it stops, which needs etcd.
  end_group(SIGINT, [](const std::string& role) { return role == kControllerRole; });
  end_group(SIGINT, [](const std::string& role) { return role != kEtcdRole; });
  // An etcd leader spends seconds on SIGINT trying to hand over to members that are stopping too.
  end_group(SIGKILL, [](const std::string& /*role*/) { return true; });
}

void LocalCluster::kill_process(const std::string& name) {
  end_processes({&find_process(name)}, SIGKILL);
}

}  // namespace eagerpipe
