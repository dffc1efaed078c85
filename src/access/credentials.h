// A credential is the text "ep1.KIND.TENANT.ID.SIGNATURE". The signature is an HMAC-SHA-256 under the cluster secret,
// so every node verifies credentials without a controller (I12). The first secret has generation 0. The signature
// under a later one begins with its generation and '-'.
#pragma once

#include <array>
#include <ctime>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "routing/cluster_map.h"
#include "transport/link.h"

namespace eagerpipe {

/// In the order of CredentialKind.
inline constexpr std::array<std::string_view, 5> kCredentialKindNames = {"tap", "consumer", "admin", "node", "analyst"};

/// Nodes hold the secret, so they sign their own credential, and it cannot be revoked.
inline constexpr std::string_view kNodeCredentialId = "node";

inline std::string_view get_name(CredentialKind kind) {
  return kCredentialKindNames.at(static_cast<size_t>(kind));
}

/// Returns `byte_count` cryptographically random bytes in hexadecimal.
std::string generate_random_hex(size_t byte_count);

/// Whether `name` has 1 to 64 ASCII letters, digits, '_' or '-'. Tenants, roles and consumers have such names.
bool is_valid_name(std::string_view name);

/// Whether `id` has the format of the releases before 0.4.0, whose identifiers have no check digits.
bool is_unchecked_credential_id(std::string_view id);

/// The wall time at which the credential `id` was issued; 0 if a release before 0.4.0 has issued it.
uint64_t get_issue_time_ms(std::string_view id);

/// Returns what a credential claims, without verifying it; nothing if it is malformed.
std::optional<PeerIdentity> parse_credential(std::string_view credential);

std::optional<CredentialKind> parse_credential_kind(std::string_view name);

/// The newest generation of the secret with which `credential` claims to be signed.
size_t get_secret_generation(std::string_view credential);

/// Holds the cluster's secrets. Thread-safe.
class CredentialAuthority {
 public:
  /// `rotated_secrets` are those of generation 1 and later. Identifiers and aliases depend only on `secret`.
  explicit CredentialAuthority(std::string secret, std::vector<std::string> rotated_secrets = {});

  size_t get_generation() const { return secrets_.size() - 1; }
  /// Signs `identity` with the newest secret. Throws Error (kBadInput) unless it has a valid tenant, or is an admin or
  /// a node without one.
  std::string sign(const PeerIdentity& identity) const;
  /// Signs an identity with a new identifier, which consists of the time, random digits and check digits.
  std::string issue(CredentialKind kind, const std::string& tenant) const;
  /// Whether `id` has the check digits of this secret. A mistyped identifier, or another cluster's, does not.
  bool has_issued(std::string_view id) const;
  /// It has the signatures of the last two secrets, joined by '+', because nodes get a new secret one after another.
  std::string sign_node_credential() const;
  /// Throws Error (kAccessDenied) if the signature is wrong, or if `map` revokes the credential or lets it expire by
  /// `wall_time_s`. A node's expires as soon as its secret is retired. Throws Error (kUnavailable) if the credential
  /// needs a later secret than this object has.
  PeerIdentity verify(std::string_view credential, const ClusterMap& map,
                      int64_t wall_time_s = std::time(nullptr)) const;
  /// The newest generation whose secret has signed `credential`.
  std::optional<size_t> find_signing_generation(std::string_view credential) const;
  /// Also throws if the credential's kind may not use `service`.
  PeerIdentity authorize(Service service, std::string_view credential, const ClusterMap& map,
                         int64_t wall_time_s = std::time(nullptr)) const;
  /// A stable substitute for `name`, from which nobody without the secret learns it.
  std::string compute_alias(const std::string& name) const { return compute_signature("alias." + name).substr(0, 12); }

 private:
  std::string compute_signature(std::string_view claims, size_t generation = 0) const;
  std::string append_check_digits(std::string_view digits) const;

  /// Indexed by generation.
  std::vector<std::string> secrets_;
};

}  // namespace eagerpipe
