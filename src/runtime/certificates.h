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

}  // namespace eagerpipe
