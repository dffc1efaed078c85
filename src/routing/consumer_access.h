// Which credential may see and use which consumer.
#pragma once

#include "routing/cluster_map.h"
#include "transport/link.h"

namespace eagerpipe {

/// The identifier of the consumer credential that `cluster init` writes beside the admin credential. Its holder is the
/// administrator, and clients of version 0.1.0 read with it although they have both.
inline constexpr std::string_view kAdministratorReaderId = "0000000000000000";

/// ConsumerInfo::is_tenant_owned, as the admin API and the commands name it.
inline constexpr std::string_view kTenantOwner = "tenant";
inline constexpr std::string_view kAdministratorOwner = "admin";

inline std::string_view get_owner_name(const ConsumerInfo& consumer) {
  return consumer.is_tenant_owned ? kTenantOwner : kAdministratorOwner;
}

inline bool is_administrator_reader(const PeerIdentity& peer) {
  return peer.kind == CredentialKind::kConsumer && peer.credential_id == kAdministratorReaderId;
}

/// Whether `peer` may subscribe as `consumer`, commit its cursors and delete it.
inline bool may_use_consumer(const PeerIdentity& peer, const ConsumerInfo& consumer) {
  return peer.kind == CredentialKind::kAdmin ||
         (peer.kind == CredentialKind::kConsumer && peer.tenant == consumer.tenant &&
          (consumer.is_tenant_owned || is_administrator_reader(peer)));
}

/// Whether the map that `peer` gets lists `consumer`. A tenant sees the consumers that read its results.
inline bool may_see_consumer(const PeerIdentity& peer, const ConsumerInfo& consumer) {
  if (peer.kind == CredentialKind::kConsumer) {
    return consumer.tenant.empty() || consumer.tenant == peer.tenant || is_administrator_reader(peer);
  }
  return peer.kind == CredentialKind::kAdmin || peer.kind == CredentialKind::kNode;
}

}  // namespace eagerpipe
