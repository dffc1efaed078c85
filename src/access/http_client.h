#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/identifiers.h"
#include "runtime/tls_network.h"

namespace httplib {
class ClientImpl;
enum class Error;
}  // namespace httplib

namespace eagerpipe {

/// Accepts http://HOST[:PORT] and https://HOST[:PORT], with an optional final slash.
std::optional<Address> parse_server_url(std::string_view url);

/// The library's own URL parser rejects most IPv6 addresses. Throws Error (kBadConfiguration) for an invalid `url`.
std::unique_ptr<httplib::ClientImpl> create_http_client(const std::string& url, const TlsFiles& tls);

/// Reaches `url` through `proxy`, a numeric address. Like a link, it trusts any certificate of `authority`.
std::unique_ptr<httplib::ClientImpl> create_proxied_http_client(const std::string& url, const Address& proxy,
                                                                const std::filesystem::path& authority);

/// Includes the reason for which the server's certificate was refused.
std::string describe_http_error(const httplib::ClientImpl& client, httplib::Error error);

}  // namespace eagerpipe
