#include "runtime/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/error.h"
#include "runtime/openssl.h"

namespace eagerpipe {
namespace {

/// Covers a peer whose clock is behind.
constexpr int kBackdatedDays = 1;
constexpr int kValidDays = 3650;
constexpr int kRenewalDays = 365;

using BioPointer = OpenSslPointer<BIO, BIO_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using X509Pointer = OpenSslPointer<X509, X509_free>;

void require_success(bool is_successful) {
  if (!is_successful) {
    throw Error(ExitCode::kBadConfiguration, "cannot create a certificate: " + take_openssl_error());
  }
}

BioPointer open_text(const std::string& text) {
  return BioPointer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string get_text(const BioPointer& bio) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(bio.get(), &data);
  return {data, size};
}

std::pair<X509Pointer, KeyPointer> load_authority(const Certificate& authority) {
  X509Pointer issuer(PEM_read_bio_X509(open_text(authority.certificate_pem).get(), nullptr, nullptr, nullptr));
  KeyPointer key(PEM_read_bio_PrivateKey(open_text(authority.private_key_pem).get(), nullptr, nullptr, nullptr));
  require_success(issuer != nullptr && key != nullptr && X509_check_private_key(issuer.get(), key.get()));
  return {std::move(issuer), std::move(key)};
}

class CertificateBuilder {
 public:
  explicit CertificateBuilder(const std::string& name) {
    const OpenSslPointer<BIGNUM, BN_free> serial(BN_new());
    require_success(key_ != nullptr && X509_set_version(get(), X509_VERSION_3) && X509_set_pubkey(get(), get_key()) &&
                    BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
                    BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(get())) &&
                    X509_time_adj_ex(X509_getm_notBefore(get()), -kBackdatedDays, 0, nullptr) &&
                    X509_time_adj_ex(X509_getm_notAfter(get()), kValidDays, 0, nullptr) &&
                    X509_NAME_add_entry_by_NID(X509_get_subject_name(get()), NID_commonName, MBSTRING_UTF8,
                                               reinterpret_cast<const uint8_t*>(name.c_str()), -1, -1, 0));
  }

  X509* get() const { return certificate_.get(); }
  EVP_PKEY* get_key() const { return key_.get(); }

  void add_extension(X509* issuer, int identifier, const char* value) {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, get(), nullptr, nullptr, 0);
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value));
    require_success(extension != nullptr && X509_add_ext(get(), extension.get(), -1));
  }

  void add_alternative_names(const std::vector<std::string>& hosts) {
    const OpenSslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(GENERAL_NAMES_new());
    for (const std::string& host : hosts) {
      const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(a2i_IPADDRESS(host.c_str()));
      if (!address && host.find_first_of(":/, ") != std::string::npos) {
        throw Error(ExitCode::kUsage,
                    "host \"" + host + "\" is invalid; expected an IP address or a DNS name, without a port");
      }
      GENERAL_NAME* name = a2i_GENERAL_NAME(nullptr, nullptr, nullptr, address ? GEN_IPADD : GEN_DNS, host.c_str(), 0);
      require_success(name != nullptr && sk_GENERAL_NAME_push(names.get(), name) > 0);
    }
    require_success(hosts.empty() || X509_add1_ext_i2d(get(), NID_subject_alt_name, names.get(), 0, 0) == 1);
  }

  Certificate sign(X509* issuer, EVP_PKEY* issuer_key) {
    add_extension(issuer, NID_subject_key_identifier, "hash");
    add_extension(issuer, NID_authority_key_identifier, "keyid");
    const BioPointer certificate_text(BIO_new(BIO_s_mem()));
    const BioPointer key_text(BIO_new(BIO_s_mem()));
    require_success(X509_set_issuer_name(get(), X509_get_subject_name(issuer)) &&
                    X509_sign(get(), issuer_key, EVP_sha256()) > 0 &&
                    PEM_write_bio_X509(certificate_text.get(), get()) &&
                    PEM_write_bio_PrivateKey(key_text.get(), get_key(), nullptr, nullptr, 0, nullptr, nullptr));
    return {get_text(certificate_text), get_text(key_text)};
  }

 private:
  KeyPointer key_{EVP_EC_gen("P-256")};
  X509Pointer certificate_{X509_new()};
};

}  // namespace

Certificate create_certificate_authority(const std::string& name) {
  CertificateBuilder builder(name);
  builder.add_extension(builder.get(), NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  builder.add_extension(builder.get(), NID_key_usage, "critical,keyCertSign,cRLSign");
  return builder.sign(builder.get(), builder.get_key());
}

Certificate create_certificate(const Certificate& authority, const std::string& name,
                               const std::vector<std::string>& hosts) {
  const auto [issuer, key] = load_authority(authority);
  CertificateBuilder builder(name);
  builder.add_extension(issuer.get(), NID_basic_constraints, "critical,CA:FALSE");
  builder.add_extension(issuer.get(), NID_key_usage, "critical,digitalSignature");
  builder.add_extension(issuer.get(), NID_ext_key_usage, "serverAuth,clientAuth");
  builder.add_alternative_names(hosts);
  return builder.sign(issuer.get(), key.get());
}

std::string renew_expiring_authority(const Certificate& authority) {
  const auto [issuer, key] = load_authority(authority);
  int remaining_days = 0;
  require_success(ASN1_TIME_diff(&remaining_days, nullptr, nullptr, X509_get0_notAfter(issuer.get())) == 1);
  if (remaining_days >= kRenewalDays || X509_self_signed(issuer.get(), 0) != 1) {
    return authority.certificate_pem;
  }
  const BioPointer text(BIO_new(BIO_s_mem()));
  require_success(X509_time_adj_ex(X509_getm_notAfter(issuer.get()), kValidDays, 0, nullptr) &&
                  X509_sign(issuer.get(), key.get(), EVP_sha256()) > 0 && PEM_write_bio_X509(text.get(), issuer.get()));
  const BioPointer remainder = open_text(authority.certificate_pem);
  X509_free(PEM_read_bio_X509(remainder.get(), nullptr, nullptr, nullptr));
  return get_text(text) + get_text(remainder);
}

}  // namespace eagerpipe
