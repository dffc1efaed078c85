#include "node/environment_checks.h"

#include <algorithm>
#include <cstring>

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "runtime/openssl.h"

namespace eagerpipe {

int64_t verify_certificate(const TlsFiles& files) {
  const auto require = [](int result, std::string_view key, const std::filesystem::path& path) {
    if (result != 1) {
      throw Error(ExitCode::kBadConfiguration,
                  fmt::format("cannot use {} {}: {}", key, path.string(), take_openssl_error()));
    }
  };
  const OpenSslPointer<SSL_CTX, SSL_CTX_free> owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* const context = owner.get();
  require(SSL_CTX_load_verify_file(context, files.authority.c_str()), "tls.ca_file", files.authority);
  require(SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()), "tls.certificate_file",
          files.certificate);
  require(SSL_CTX_use_PrivateKey_file(context, files.private_key.c_str(), SSL_FILETYPE_PEM), "tls.key_file",
          files.private_key);
  require(SSL_CTX_check_private_key(context), "tls.key_file", files.private_key);

  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context), chain);
  if (X509_verify_cert(verifier.get()) != 1) {
    const int error = X509_STORE_CTX_get_error(verifier.get());
    // A machine that has just booted may not have set its clock yet.
    throw Error(error == X509_V_ERR_CERT_NOT_YET_VALID ? ExitCode::kUnavailable : ExitCode::kBadConfiguration,
                fmt::format("tls.certificate_file {} does not verify against tls.ca_file: {}",
                            files.certificate.string(), X509_verify_cert_error_string(error)));
  }
  int64_t expiry_time_s = INT64_MAX;
  chain = X509_STORE_CTX_get0_chain(verifier.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    tm time{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, index)), &time);
    expiry_time_s = std::min<int64_t>(expiry_time_s, timegm(&time));
  }
  return expiry_time_s;
}

void verify_certificate_host(const TlsFiles& files, const std::string& admin_host) {
  const OpenSslPointer<BIO, BIO_free> file(BIO_new_file(files.certificate.c_str(), "r"));
  const OpenSslPointer<X509, X509_free> certificate(PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr));
  // The admin client also accepts the common name.
  if (certificate == nullptr ||
      (X509_check_ip_asc(certificate.get(), admin_host.c_str(), 0) != 1 &&
       X509_check_host(certificate.get(), admin_host.c_str(), 0, X509_CHECK_FLAG_ALWAYS_CHECK_SUBJECT, nullptr) != 1)) {
    throw Error(
        ExitCode::kBadConfiguration,
        fmt::format("tls.certificate_file {} does not name {}, the host of admin.advertise, so no command could "
                    "reach this node; give that host to `cluster certify`",
                    files.certificate.string(), admin_host));
  }
}

bool is_local_address(const SocketAddress& address) {
  const FileDescriptor probe(socket(address.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return bind(probe.get(), address.get(), address.size) == 0 || errno != EADDRNOTAVAIL;
}

std::string find_interface_problem(const SocketAddress& address) {
  const std::string host = address.to_address().host;
  if (!is_local_address(address)) {
    return fmt::format("no interface has the address {}", host);
  }
  ifaddrs* entries = nullptr;
  if (is_loopback_host(host) || getifaddrs(&entries) != 0) {
    return "";
  }
  std::string problem;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == address.get_family() &&
        std::memcmp(entry->ifa_addr, address.get(), address.size) == 0 && (entry->ifa_flags & IFF_RUNNING) == 0) {
      problem = fmt::format("interface {} has no carrier", entry->ifa_name);
    }
  }
  freeifaddrs(entries);
  return problem;
}

}  // namespace eagerpipe
