#pragma once

#include <string>
#include <vector>

namespace eagerpipe {

/// A P-256 key and its X.509 certificate.
struct Certificate {
  std::string certificate_pem;
  std::string private_key_pem;
};

/// These are valid for ten years. They throw Error.
Certificate create_certificate_authority(const std::string& name);
/// For servers and clients. `hosts` are its subject alternative names: IP addresses or DNS names.
Certificate create_certificate(const Certificate& authority, const std::string& name,
                               const std::vector<std::string>& hosts);
/// If the authority has less than a year left, returns its certificate signed again for ten years, and otherwise
/// unchanged. Its name and key stay, so each certificate verifies against both versions. Further certificates are kept.
std::string renew_expiring_authority(const Certificate& authority);

}  // namespace eagerpipe
