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
  const auto* kind = std::ranges::find(kCredentialKindNames, fields[1]);
  if (kind == kCredentialKindNames.end()) {
    return std::nullopt;
  }
  return PeerIdentity{.kind = static_cast<CredentialKind>(kind - kCredentialKindNames.begin()),
                      .credential_id = fields[3],
                      .tenant = fields[2]};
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
  return claims + compute_signature(claims);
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

PeerIdentity CredentialAuthority::verify(std::string_view credential, const ClusterMap& map) const {
  const std::optional<PeerIdentity> identity = parse_credential(credential);
  if (!identity) {
    throw Error(ExitCode::kAccessDenied, "the credential is missing or malformed");
  }
  const std::string_view claims = credential.substr(0, credential.rfind('.') + 1);
  const std::string_view signature = credential.substr(claims.size());
  const std::string expected = compute_signature(claims);
  if (signature.size() != expected.size() || CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) != 0) {
    throw Error(ExitCode::kAccessDenied, "the credential was not issued by this cluster");
  }
  if (std::ranges::binary_search(map.revoked_credential_ids, identity->credential_id)) {
    throw Error(ExitCode::kAccessDenied, fmt::format("credential {} is revoked", identity->credential_id));
  }
  if (map.is_tenant_deleted(identity->tenant)) {
    throw Error(ExitCode::kAccessDenied, fmt::format("tenant {} is deleted", identity->tenant));
  }
  return *identity;
}

PeerIdentity CredentialAuthority::authorize(Service service, std::string_view credential, const ClusterMap& map) const {
  PeerIdentity identity = verify(credential, map);
  if (!is_allowed(identity.kind, service)) {
    throw Error(ExitCode::kAccessDenied,
                fmt::format("a credential of kind {} may not use this service", get_name(identity.kind)));
  }
  return identity;
}

std::string CredentialAuthority::compute_signature(std::string_view claims) const {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  EAGERPIPE_CHECK(HMAC(EVP_sha256(), secret_.data(), secret_.size(), to_bytes(claims).data(), claims.size(),
                       digest.data(), nullptr) != nullptr);
  return format_hex(digest);
}

}  // namespace eagerpipe
