#include "access/http_client.h"

#include <fmt/format.h>
#include <httplib.h>

#include "access/proxy_names.h"
#include "base/error.h"
#include "config/config_reader.h"

namespace eagerpipe {
namespace {

Address require_server_url(const std::string& url) {
  const std::optional<Address> address = parse_server_url(url);
  if (!address) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("URL {:?} is invalid; expected http://HOST:PORT or https://HOST:PORT", url));
  }
  return *address;
}

}  // namespace

std::optional<Address> parse_server_url(std::string_view url) {
  const bool has_tls = url.starts_with("https://");
  if (!has_tls && !url.starts_with("http://")) {
    return std::nullopt;
  }
  url.remove_prefix(url.find("//") + 2);
  url.remove_suffix(url.ends_with('/') ? 1 : 0);
  if (url.find_first_of("/?#@ ") != std::string_view::npos) {
    return std::nullopt;
  }
  const bool has_port = !url.ends_with(']') && url.find(':') != std::string_view::npos;
  return parse_host_and_port(has_port ? std::string(url) : fmt::format("{}:{}", url, has_tls ? 443 : 80));
}

std::unique_ptr<httplib::ClientImpl> create_http_client(const std::string& url, const TlsFiles& tls) {
  const Address address = require_server_url(url);
  std::unique_ptr<httplib::ClientImpl> client =
      url.starts_with("https://")
          ? std::make_unique<httplib::SSLClient>(address.host, address.tcp_port, tls.certificate, tls.private_key)
          : std::make_unique<httplib::ClientImpl>(address.host, address.tcp_port);
  client->set_ca_cert_path(tls.authority);
  client->set_tcp_nodelay(true);
  return client;
}

std::unique_ptr<httplib::ClientImpl> create_proxied_http_client(const std::string& url, const Address& proxy,
                                                                const std::filesystem::path& authority) {
  const std::string server_name = get_proxy_server_name(require_server_url(url));
  auto client = std::make_unique<httplib::SSLClient>(server_name, proxy.tcp_port);
  client->set_hostname_addr_map({{server_name, proxy.host}});
  client->set_tcp_nodelay(true);
  // The library's verification demands `server_name` in the certificate, so OpenSSL verifies the chain instead.
  client->enable_server_certificate_verification(false);
  SSL_CTX_set_verify(client->ssl_context(), SSL_VERIFY_PEER, nullptr);
  if (SSL_CTX_load_verify_file(client->ssl_context(), authority.c_str()) != 1) {
    throw Error(ExitCode::kBadConfiguration, fmt::format("cannot load the TLS file {}", authority.string()));
  }
  return client;
}

std::string describe_http_error(const httplib::ClientImpl& client, httplib::Error error) {
  const auto* tls_client = dynamic_cast<const httplib::SSLClient*>(&client);
  if (error != httplib::Error::SSLServerVerification || tls_client == nullptr) {
    return httplib::to_string(error) + " failure";
  }
  const auto result = tls_client->get_openssl_verify_result();
  return result == X509_V_OK ? "its certificate does not name this host" : X509_verify_cert_error_string(result);
}

}  // namespace eagerpipe
