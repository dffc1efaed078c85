#include "access/http_client.h"

#include <fmt/format.h>
#include <httplib.h>

#include "base/error.h"
#include "config/config_reader.h"

namespace eagerpipe {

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
  const std::optional<Address> address = parse_server_url(url);
  if (!address) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("URL {:?} is invalid; expected http://HOST:PORT or https://HOST:PORT", url));
  }
  std::unique_ptr<httplib::ClientImpl> client =
      url.starts_with("https://")
          ? std::make_unique<httplib::SSLClient>(address->host, address->tcp_port, tls.certificate, tls.private_key)
          : std::make_unique<httplib::ClientImpl>(address->host, address->tcp_port);
  client->set_ca_cert_path(tls.authority);
  client->set_tcp_nodelay(true);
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
