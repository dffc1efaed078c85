#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <vector>

#include "access/client_config.h"
#include "protocol/pipeline_spec.h"
#include "runtime/certificates.h"

namespace eagerpipe {

/// The files that init_cluster writes.
inline constexpr const char* kClusterFile = "cluster.toml";
inline constexpr const char* kClientFile = "client.toml";
inline constexpr const char* kInitialMapFile = "initial.map";
inline constexpr const char* kAuthorityFile = "tls/ca.pem";
inline constexpr const char* kAuthorityKeyFile = "tls/ca.key";
inline constexpr std::array kClusterFiles{kClusterFile, kClientFile, kInitialMapFile, kAuthorityFile,
                                          kAuthorityKeyFile};

inline constexpr size_t kSecretBytes = 32;
inline constexpr size_t kMaxPartitionCount = 1U << 15;

struct ClusterInitOptions {
  PipelineSpec pipeline = make_default_pipeline();
  size_t partition_count = 4096;
  std::vector<Address> controllers;
  bool is_tls_enabled = true;
  /// Its addresses go to the client file. The controllers are added to the seeds.
  ClientConfig client;
  /// Random if empty. It also determines the cluster's identifier.
  std::string secret;
  /// A new one if it is empty.
  Certificate authority;
};

/// Throws Error (kFailure) if `directory` has one of kClusterFiles.
void require_no_cluster(const std::filesystem::path& directory);

/// Creates a cluster's identifier, secret, first map, credentials and certificate authority in `directory`. Throws
/// Error, also if the directory has one of kClusterFiles.
void init_cluster(const std::filesystem::path& directory, const ClusterInitOptions& options);

/// Writes `name`.pem and `name`.key beside the authority of the cluster in `directory`. Throws Error, also if
/// one of them exists and `replaces_files` is false.
void issue_certificate(const std::filesystem::path& directory, const std::string& name,
                       const std::vector<std::string>& hosts, bool replaces_files);

/// Throws Error (kBadConfiguration) if a role is not a valid, distinct name, or a stage refuses its settings.
void check_pipeline(const PipelineSpec& pipeline);

}  // namespace eagerpipe
