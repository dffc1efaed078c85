#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <string>

#include "runtime/tls_network.h"

namespace eagerpipe {

struct HttpRequestHead {
  /// A HEAD request has "GET".
  std::string method;
  /// Without the query.
  std::string path;
  std::string authorization;
  /// A handshake had a server name by which a proxy routes.
  bool is_proxied = false;
};

struct HttpResponse {
  std::string body;
  unsigned status = 200;
  std::string content_type = "application/json";
};

/// Each has its own threads, so that its requests delay no other's.
enum class CallerClass : uint8_t { kAnonymous, kTenant, kAdministrator };

/// What an authorized request may use, and its handler, which may block.
struct HttpRoute {
  CallerClass caller_class = CallerClass::kAnonymous;
  size_t max_body_bytes = 0;
  std::function<HttpResponse(const std::string& body)> answer;
};

/// Serves one request per connection, until it is destroyed. A connection takes a thread only while its handler runs,
/// and its body is read only after `find_route` has returned. At the limit of connections, the oldest one that is not
/// an administrator's is closed.
class HttpServer {
 public:
  using RouteFinder = std::function<HttpRoute(const HttpRequestHead&)>;
  /// Answers a malformed request, and an exception of `find_route` or of a handler.
  using ErrorFormatter = std::function<HttpResponse(const std::exception&)>;

  /// Without a certificate in `tls`, it serves plain HTTP. Throws Error if `address` cannot be bound.
  HttpServer(const Address& address, const TlsFiles& tls, RouteFinder find_route, ErrorFormatter format_error);
  ~HttpServer();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace eagerpipe
