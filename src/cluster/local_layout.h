// The files of a local cluster, beside those of init_cluster.
#pragma once

#include "cluster/local_cluster.h"

namespace eagerpipe {

inline constexpr const char* kProcessFile = "cluster.json";
/// All nodes and etcd members share one certificate.
inline constexpr const char* kLocalCertificateFile = "tls/node.pem";
inline constexpr const char* kLocalKeyFile = "tls/node.key";

inline std::filesystem::path get_config_path(const std::filesystem::path& directory, const std::string& name) {
  return directory / "config" / (name + ".toml");
}

inline std::filesystem::path get_data_path(const std::filesystem::path& directory, const std::string& name) {
  return directory / "data" / name;
}

inline std::filesystem::path get_log_path(const std::filesystem::path& directory, const std::string& name) {
  return directory / "logs" / (name + ".log");
}

/// Chooses addresses, and writes credentials and each node's configuration. Returns the processes. Throws Error.
std::vector<LocalProcess> write_local_layout(const std::filesystem::path& directory, const LocalClusterSpec& spec);

std::vector<LocalProcess> read_process_file(const std::filesystem::path& directory);
void write_process_file(const std::filesystem::path& directory, const std::vector<LocalProcess>& processes);

}  // namespace eagerpipe
