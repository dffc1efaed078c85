#include "access/credentials.h"

#include <algorithm>
#include <charconv>
#include <chrono>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kFormatPrefix = "ep1";
constexpr size_t kIdentifierBytes = 8;
constexpr size_t kCheckDigitCount = 8;
/// An identifier begins with its time of issue in milliseconds. Its other digits are random.
constexpr size_t kTimeDigitCount = 11;

std::string format_hex(ByteView bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

/// The text that a signature covers.
std::string_view get_claims(std::string_view credential) {
  return credential.substr(0, credential.rfind('.') + 1);
}

bool is_allowed(CredentialKind kind, Service service) {
  switch (service) {
    case Service::kMap:
    case Service::kLocator:
      return true;
    case Service::kTap:
      return kind == CredentialKind::kTap || kind == CredentialKind::kAdmin;
    case Service::kConsumer:
      return kind == CredentialKind::kConsumer || kind == CredentialKind::kAnalyst || kind == CredentialKind::kAdmin;
    case Service::kArchive:
      return kind == CredentialKind::kAnalyst || kind == CredentialKind::kAdmin;
    default:
      return kind == CredentialKind::kNode;
  }
}

}  // namespace

std::string generate_random_hex(size_t byte_count) {
  Bytes bytes(byte_count);
  EAGERPIPE_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return format_hex(bytes);
}

bool is_valid_name(std::string_view name) {
  const auto is_valid = [](char letter) { return absl::ascii_isalnum(letter) || letter == '_' || letter == '-'; };
  return !name.empty() && name.size() <= 64 && std::ranges::all_of(name, is_valid);
}

bool is_unchecked_credential_id(std::string_view id) {
  return id.size() == 2 * kIdentifierBytes && id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

uint64_t get_issue_time_ms(std::string_view id) {
  uint64_t time_ms = 0;
  if (id.size() == 2 * kIdentifierBytes + kCheckDigitCount) {
    std::from_chars(id.data(), id.data() + kTimeDigitCount, time_ms, 16);
  }
  return time_ms;
}

std::optional<PeerIdentity> parse_credential(std::string_view credential) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(credential), '.');
  if (fields.size() != 5 || fields[0] != kFormatPrefix) {
    return std::nullopt;
  }
  const std::optional<CredentialKind> kind = parse_credential_kind(fields[1]);
  if (!kind) {
    return std::nullopt;
  }
  return PeerIdentity{.kind = *kind, .credential_id = fields[3], .tenant = fields[2]};
}

std::optional<CredentialKind> parse_credential_kind(std::string_view name) {
  const auto* kind = std::ranges::find(kCredentialKindNames, name);
  if (kind == kCredentialKindNames.end()) {
    return std::nullopt;
  }
  return static_cast<CredentialKind>(kind - kCredentialKindNames.begin());
}

size_t get_secret_generation(std::string_view credential) {
  const std::string_view signature = credential.substr(credential.rfind('.') + 1);
  size_t generation = 0;
  const char* const end = std::from_chars(signature.begin(), signature.end(), generation).ptr;
  return end != signature.end() && *end == '-' ? generation : 0;
}

CredentialAuthority::CredentialAuthority(std::string secret, std::vector<std::string> rotated_secrets)
    : secrets_(std::move(rotated_secrets)) {
  secrets_.insert(secrets_.begin(), std::move(secret));
}

std::string CredentialAuthority::sign(const PeerIdentity& identity) const {
  const bool needs_tenant = identity.kind != CredentialKind::kAdmin && identity.kind != CredentialKind::kNode;
  if (needs_tenant ? !is_valid_name(identity.tenant) : !identity.tenant.empty()) {
    throw Error(ExitCode::kBadInput,
                fmt::format("tenant {:?} is invalid for a credential of kind {}; expected {}", identity.tenant,
                            get_name(identity.kind), needs_tenant ? "1 to 64 letters, digits, '_' or '-'" : "none"));
  }
  const std::string claims =
      fmt::format("{}.{}.{}.{}.", kFormatPrefix, get_name(identity.kind), identity.tenant, identity.credential_id);
  return claims + compute_signature(claims, get_generation());
}

std::string CredentialAuthority::sign_node_credential() const {
  const std::string credential = sign({.kind = CredentialKind::kNode, .credential_id = std::string(kNodeCredentialId)});
  return get_generation() == 0 ? credential
                               : credential + '+' + compute_signature(get_claims(credential), get_generation() - 1);
}

std::string CredentialAuthority::issue(CredentialKind kind, const std::string& tenant) const {
  const int64_t time_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  const std::string digits =
      fmt::format("{:0{}x}{}", time_ms, kTimeDigitCount, generate_random_hex(kIdentifierBytes).substr(kTimeDigitCount));
  return sign({.kind = kind, .credential_id = append_check_digits(digits), .tenant = tenant});
}

bool CredentialAuthority::has_issued(std::string_view id) const {
  return id.size() > 2 * kIdentifierBytes && id == append_check_digits(id.substr(0, 2 * kIdentifierBytes));
}

std::string CredentialAuthority::append_check_digits(std::string_view digits) const {
  return fmt::format("{}{:.{}}", digits, compute_signature(fmt::format("id.{}", digits)), kCheckDigitCount);
}

std::optional<size_t> CredentialAuthority::find_signing_generation(std::string_view credential) const {
  const std::string_view claims = get_claims(credential);
  const std::string_view signatures = credential.substr(claims.size());
  const size_t separator = signatures.find('+');
  for (const std::string_view signature : {signatures.substr(0, separator), signatures.substr(separator + 1)}) {
    if (const size_t generation = get_secret_generation(signature); generation <= get_generation()) {
      const std::string expected = compute_signature(claims, generation);
      if (signature.size() == expected.size() &&
          CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0) {
        return generation;
      }
    }
  }
  return std::nullopt;
}

PeerIdentity CredentialAuthority::verify(std::string_view credential, const ClusterMap& map,
                                         int64_t wall_time_s) const {
  const std::optional<PeerIdentity> identity = parse_credential(credential);
  if (!identity) {
    throw Error(ExitCode::kAccessDenied, "the credential is missing or malformed");
  }
  const std::optional<size_t> generation = find_signing_generation(credential);
  if (!generation && get_secret_generation(credential) > get_generation()) {
    throw Error(ExitCode::kUnavailable,
                fmt::format("this node's cluster.toml lacks the credential's secret, generation {}",
                            get_secret_generation(credential)));
  }
  if (!generation) {
    throw Error(ExitCode::kAccessDenied, "the credential was not issued by this cluster");
  }
  if (*generation < map.secret_expiry_times_s.size()) {
    if (identity->kind == CredentialKind::kNode) {
      throw Error(ExitCode::kAccessDenied,
                  "the cluster's secret was rotated, so the node needs the present cluster.toml");
    }
    if (wall_time_s >= map.secret_expiry_times_s[*generation]) {
      throw Error(
          ExitCode::kAccessDenied,
          fmt::format("credential {} has expired, because the cluster's secret was rotated", identity->credential_id));
    }
  }
  if (std::ranges::binary_search(map.revoked_credential_ids, identity->credential_id)) {
    throw Error(ExitCode::kAccessDenied, fmt::format("credential {} is revoked", identity->credential_id));
  }
  if (map.is_tenant_deleted(identity->tenant)) {
    throw Error(ExitCode::kAccessDenied, fmt::format("tenant {} is deleted", identity->tenant));
  }
  return *identity;
}

PeerIdentity CredentialAuthority::authorize(Service service, std::string_view credential, const ClusterMap& map,
                                            int64_t wall_time_s) const {
  PeerIdentity identity = verify(credential, map, wall_time_s);
  if (!is_allowed(identity.kind, service)) {
    throw Error(ExitCode::kAccessDenied,
                fmt::format("a credential of kind {} may not use this service", get_name(identity.kind)));
  }
  return identity;
}

std::string CredentialAuthority::compute_signature(std::string_view claims, size_t generation) const {
  const std::string& secret = secrets_.at(generation);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  EAGERPIPE_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(), to_bytes(claims).data(), claims.size(),
                       digest.data(), nullptr) != nullptr);
  return generation == 0 ? format_hex(digest) : fmt::format("{}-{}", generation, format_hex(digest));
}

}  // namespace eagerpipe
