#include "cluster/secret_rotation.h"

#include <thread>

#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include "access/admin_client.h"
#include "access/credentials.h"
#include "base/diagnostics.h"
#include "base/files.h"
#include "cluster/cluster_init.h"
#include "cluster/cluster_status.h"
#include "cluster/parallel_requests.h"
#include "node/node_config.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

constexpr Duration kPollInterval = 200ms;
/// A node that has the new secret presents it on its open links. This is the time for that to reach its peers.
constexpr Duration kLinkRenewalTime = 500ms;

size_t count_retired_secrets(const AdminClient& client) {
  return client.call_controller("list_refusals").at("secret_expiry_times_s").size();
}

std::vector<json> list_nodes(const json& summary, std::initializer_list<std::string_view> states) {
  std::vector<json> nodes;
  std::ranges::copy_if(summary.at("nodes"), std::back_inserter(nodes), [&](const json& node) {
    return std::ranges::count(states, node.at("state").get<std::string>()) > 0;
  });
  return nodes;
}

/// A node has the new secret if it accepts the credential of `new_client`. Returns the others' names and answers.
std::vector<std::string> list_lagging_nodes(const AdminClient& new_client, const json& summary) {
  const std::vector<json> nodes = list_nodes(summary, {"up", "draining"});
  const std::vector<NodeAnswer> answers = send_in_parallel(
      nodes.size(), [&](size_t index) { return new_client.get_json(nodes[index].at("admin_url"), "/status"); });
  std::vector<std::string> descriptions;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (const std::optional<Error>& error = answers[index].error) {
      descriptions.push_back(fmt::format("  {}: {}", nodes[index].at("name").get<std::string>(), error->what()));
    }
  }
  return descriptions;
}

/// Returns the map's summary in which every running node has the new secret.
json wait_for_nodes(const AdminClient& client, const AdminClient& new_client, const std::filesystem::path& cluster_file,
                    Duration timeout) {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout; true;) {
    json summary = fetch_map_summary(client);
    const std::vector<std::string> lagging_nodes = list_lagging_nodes(new_client, summary);
    if (lagging_nodes.empty()) {
      return summary;
    }
    if (std::chrono::steady_clock::now() > deadline) {
      throw Error(ExitCode::kUnavailable,
                  fmt::format("{} has the new secret. Copy it to each node's node.cluster_file, and repeat this "
                              "command; nothing expires before that. These nodes lack it:\n{}",
                              cluster_file.string(), fmt::join(lagging_nodes, "\n")));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

void retire_secrets(const AdminClient& client, size_t generation, Duration overlap, bool may_extend) {
  const json answer =
      client.call_controller("retire_secrets", {{"generation", generation},
                                                {"overlap_s", std::chrono::ceil<std::chrono::seconds>(overlap).count()},
                                                {"extend", may_extend}});
  print_diagnostic("credentials of secrets before generation {} expire by {}; `credential renew` replaces them\n",
                   generation, format_wall_time(answer.at("expiry_time_s")));
}

}  // namespace

void rotate_secret(const std::filesystem::path& directory, Duration overlap, Duration timeout) {
  const FileDescriptor lock = lock_directory(directory, LockMode::kWait);
  check_file_operation(lock.is_valid(), "lock", directory);
  const std::filesystem::path cluster_file = directory / kClusterFile;
  ClusterIdentity identity = read_cluster_identity(cluster_file);
  const AdminClient client(load_client_config(directory));
  const size_t retired_count = count_retired_secrets(client);
  if (retired_count > identity.rotated_secrets.size()) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("{} lacks the cluster's secret of generation {}; take the file of a node",
                            cluster_file.string(), retired_count));
  }
  if (retired_count == identity.rotated_secrets.size()) {
    identity.rotated_secrets.push_back(generate_random_hex(kSecretBytes));
    write_private_file(cluster_file, format_cluster_identity(identity));
  }

  const CredentialAuthority authority = identity.create_authority();
  ClientConfig new_config = client.get_config();
  std::vector<std::pair<std::string, std::string>> replacements;
  for (auto& [kind, credential] : new_config.credentials) {
    replacements.emplace_back(credential, authority.sign(parse_credential(credential).value()));
    credential = replacements.back().second;
  }
  const AdminClient new_client(new_config);
  const json summary = wait_for_nodes(client, new_client, cluster_file, timeout);
  write_private_file(directory / kClientFile, absl::StrReplaceAll(read_file(directory / kClientFile), replacements));
  std::this_thread::sleep_for(kLinkRenewalTime);
  retire_secrets(new_client, authority.get_generation(), overlap, /*may_extend=*/false);
  for (const json& node : list_nodes(summary, {"down"})) {
    print_diagnostic("node {} is down, and can return only with the present {}\n", node.at("name").get<std::string>(),
                     cluster_file.string());
  }
}

void set_secret_overlap(const std::filesystem::path& cluster, Duration overlap) {
  const AdminClient client(load_client_config(cluster));
  const size_t generation = count_retired_secrets(client);
  if (generation == 0) {
    throw Error(ExitCode::kBadInput, "the cluster has no previous secret; `secret rotate` has not finished");
  }
  retire_secrets(client, generation, overlap, /*may_extend=*/true);
}

std::string format_wall_time(int64_t time_s) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(time_s)));
}

}  // namespace eagerpipe
