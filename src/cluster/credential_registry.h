// The list of issued credentials, a file in the directory of `cluster init`. It is informational: nodes verify a
// credential by its signature, so one that the list lacks works, and can be revoked (journal/revoking-credentials.md).
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "transport/link.h"

namespace eagerpipe {

struct CredentialRecord {
  PeerIdentity identity;
  /// Of the newest secret with which it was signed.
  size_t generation = 0;
  /// Those of its client file.
  std::vector<Address> proxies;
};

/// Appends `record` durably. It replaces an earlier one with the same identifier. Throws Error (kFailure).
void register_credential(const std::filesystem::path& directory, const CredentialRecord& record);

/// The registered credentials and those of the directory's client file, by tenant and then by time. Throws Error.
std::vector<CredentialRecord> list_credentials(const std::filesystem::path& directory);

}  // namespace eagerpipe
