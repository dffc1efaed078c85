#include "cluster/cluster_init.h"

#include <set>

#include <fmt/format.h>
#include <openssl/sha.h>

#include "access/credentials.h"
#include "base/diagnostics.h"
#include "base/files.h"
#include "controller/pipeline_versions.h"
#include "node/node_config.h"
#include "pipeline/stage_registry.h"
#include "routing/consumer_access.h"
#include "routing/map_transfer.h"

namespace eagerpipe {

void check_pipeline(const PipelineSpec& pipeline) {
  std::set<std::string_view> roles = {"etcd", kControllerRole, kIngressRole, kSinkRole};
  for (const StageSpec& stage : pipeline.stages) {
    if (!is_valid_name(stage.role) || !roles.insert(stage.role).second) {
      throw Error(ExitCode::kBadConfiguration,
                  fmt::format("pipeline.stages: role {:?} is invalid; expected an unused name of 1 to 64 letters, "
                              "digits, '_' or '-'",
                              stage.role));
    }
    try {
      create_stage(stage);
    } catch (const std::invalid_argument& error) {
      throw Error(ExitCode::kBadConfiguration, fmt::format("pipeline stage {}: {}", stage.role, error.what()));
    }
  }
}

void require_no_cluster(const std::filesystem::path& directory) {
  for (const char* file : kClusterFiles) {
    if (std::filesystem::exists(directory / file)) {
      throw Error(ExitCode::kFailure, fmt::format("{} already has a cluster's {}", directory.string(), file));
    }
  }
}

void init_cluster(const std::filesystem::path& directory, const ClusterInitOptions& options) {
  require_no_cluster(directory);
  check_pipeline(options.pipeline);
  ClusterIdentity identity{.secret = options.secret.empty() ? generate_random_hex(kSecretBytes) : options.secret,
                           .has_checked_credential_ids = true};
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(to_bytes(identity.secret).data(), identity.secret.size(), digest.data());
  identity.id = decode<uint64_t>(digest);
  ClusterMap map{.cluster_id = identity.id, .pipelines = {options.pipeline}};
  map.ingress_partitions.resize(options.partition_count);
  map.sink_partitions.resize(options.partition_count);
  const Bytes snapshot = encode_map_update({}, map);
  if (const std::string excess = describe_excess_size(snapshot); !excess.empty()) {
    throw Error(ExitCode::kBadConfiguration, "with this pipeline, " + excess);
  }
  create_durable_directory(directory);
  ClientConfig client = options.client;
  for (const Address& address : options.controllers) {
    identity.controllers.push_back({address});
    client.seeds.push_back({address});
  }
  const CredentialAuthority authority(identity.secret);
  client.credentials[CredentialKind::kTap] = authority.issue(CredentialKind::kTap, client.tenant);
  client.credentials[CredentialKind::kConsumer] =
      authority.sign({CredentialKind::kConsumer, std::string(kAdministratorReaderId), client.tenant});
  client.credentials[CredentialKind::kAdmin] = authority.issue(CredentialKind::kAdmin, "");
  if (options.is_tls_enabled) {
    const Certificate certificate = options.authority.certificate_pem.empty()
                                        ? create_certificate_authority(fmt::format("eagerpipe {:016x}", identity.id))
                                        : options.authority;
    create_durable_directory((directory / kAuthorityFile).parent_path());
    write_private_file(directory / kAuthorityFile, certificate.certificate_pem);
    write_private_file(directory / kAuthorityKeyFile, certificate.private_key_pem);
    client.ca_file = kAuthorityFile;
  }
  write_private_file(directory / kInitialMapFile, to_text(snapshot));
  write_private_file(directory / kClientFile, format_client_config(client));
  write_private_file(directory / kClusterFile, format_cluster_identity(identity));
}

void issue_certificate(const std::filesystem::path& directory, const std::string& name,
                       const std::vector<std::string>& hosts, bool replaces_files) {
  if (!is_valid_name(name) || name == "ca") {
    throw Error(ExitCode::kUsage, fmt::format("certificate name {:?} is invalid; expected a node's name", name));
  }
  const std::filesystem::path tls_directory = (directory / kAuthorityFile).parent_path();
  const std::filesystem::path certificate_path = tls_directory / (name + ".pem");
  const std::filesystem::path key_path = tls_directory / (name + ".key");
  for (const std::filesystem::path& path : {key_path, certificate_path}) {
    if (!replaces_files && std::filesystem::exists(path)) {
      throw Error(
          ExitCode::kFailure,
          fmt::format("{} exists; use another name, or --replace for a new key and certificate", path.string()));
    }
  }
  const Certificate authority{read_file(directory / kAuthorityFile), read_file(directory / kAuthorityKeyFile)};
  const Certificate certificate = create_certificate(authority, name, hosts);
  if (const std::string renewed = renew_expiring_authority(authority); renewed != authority.certificate_pem) {
    write_private_file(directory / kAuthorityFile, renewed);
    print_diagnostic(
        "the authority is renewed; give {} to every node, etcd member and client before its old copy expires\n",
        (directory / kAuthorityFile).string());
  }
  write_private_file(certificate_path, certificate.certificate_pem);
  write_private_file(key_path, certificate.private_key_pem);
}

}  // namespace eagerpipe
