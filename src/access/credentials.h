// A credential is the text "ep1.KIND.TENANT.ID.SIGNATURE". The signature is an HMAC-SHA-256 under the cluster secret,
// so every node verifies credentials without a controller (I12).
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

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

/// Holds the cluster secret. Thread-safe.
class CredentialAuthority {
 public:
  explicit CredentialAuthority(std::string secret) : secret_(std::move(secret)) {}

  /// Signs `identity`. Throws Error (kBadInput) unless it has a valid tenant, or is an admin or a node without one.
  std::string sign(const PeerIdentity& identity) const;
  /// Signs an identity with a new identifier, which consists of the time, random digits and check digits.
  std::string issue(CredentialKind kind, const std::string& tenant) const;
  /// Whether `id` has the check digits of this secret. A mistyped identifier, or another cluster's, does not.
  bool has_issued(std::string_view id) const;
  std::string sign_node_credential() const {
    return sign({.kind = CredentialKind::kNode, .credential_id = std::string(kNodeCredentialId)});
  }
  /// Throws Error (kAccessDenied) if the signature is wrong or `map` revokes the credential.
  PeerIdentity verify(std::string_view credential, const ClusterMap& map) const;
  /// Also throws if the credential's kind may not use `service`.
  PeerIdentity authorize(Service service, std::string_view credential, const ClusterMap& map) const;
  /// A stable substitute for `name`, from which nobody without the secret learns it.
  std::string compute_alias(const std::string& name) const { return compute_signature("alias." + name).substr(0, 12); }

 private:
  std::string compute_signature(std::string_view claims) const;
  std::string append_check_digits(std::string_view digits) const;

  std::string secret_;
};

}  // namespace eagerpipe
