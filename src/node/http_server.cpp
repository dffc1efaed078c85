#include "node/http_server.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <list>
#include <optional>
#include <thread>
#include <utility>

#include <absl/strings/match.h>
#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <fmt/core.h>

#include "access/proxy_names.h"
#include "base/error.h"
#include "runtime/socket_address.h"

namespace eagerpipe {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;

/// For a request's whole head, and for each step of its body and of the response.
constexpr Duration kSocketTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr size_t kMaxConnectionCount = 128;
constexpr size_t kBufferBytes = 16U << 10;

struct Connection {
  explicit Connection(tcp::socket socket) : stream(std::move(socket)) {}

  beast::tcp_stream stream;
  bool is_administrator = false;
  bool is_proxied = false;
  std::atomic<bool> is_evicted = false;
};

/// The index under which a TLS session has its Connection.
int get_connection_index() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

/// Runs for each ClientHello. The proxy has routed by the first one, and a later one can have another name.
int record_server_name(SSL* session, int* /*alert*/, void* /*argument*/) {
  const char* const name = SSL_get_servername(session, TLSEXT_NAMETYPE_host_name);
  static_cast<Connection*>(SSL_get_ex_data(session, get_connection_index()))->is_proxied |=
      name != nullptr && absl::EndsWithIgnoreCase(name, std::string(kProxyNameSuffix));
  return SSL_TLSEXT_ERR_OK;
}

/// Runs `function` on a thread of `pool`, unless the connection is closed by then.
awaitable<void> run_blocking(asio::thread_pool& pool, const Connection& connection,
                             const std::function<void()>& function) {
  const auto run = [&]() -> awaitable<void> {
    if (connection.is_evicted) {
      throw Error(ExitCode::kUnavailable, "the node has too many admin connections");
    }
    co_return function();
  };
  co_await asio::co_spawn(pool, run(), use_awaitable);
}

template <class Stream>
awaitable<void> write_response(Stream& stream, http::response<http::string_body>& response) {
  for (http::response_serializer<http::string_body> serializer(response); !serializer.is_done();) {
    beast::get_lowest_layer(stream).expires_after(kSocketTimeout);
    co_await http::async_write_some(stream, serializer, use_awaitable);
  }
}

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(const Address& address, const TlsFiles& tls, RouteFinder find_route, ErrorFormatter format_error)
      : find_route_(std::move(find_route)), format_error_(std::move(format_error)) {
    if (!tls.certificate.empty()) {
      tls_context_.emplace(asio::ssl::context::tls_server);
      SSL_CTX_set_min_proto_version(tls_context_->native_handle(), TLS1_2_VERSION);
      // A resumed session would have the server name of its first connection.
      SSL_CTX_set_session_cache_mode(tls_context_->native_handle(), SSL_SESS_CACHE_OFF);
      SSL_CTX_set_options(tls_context_->native_handle(), SSL_OP_NO_TICKET);
      SSL_CTX_set_tlsext_servername_callback(tls_context_->native_handle(), record_server_name);
      tls_context_->use_certificate_chain_file(tls.certificate);
      tls_context_->use_private_key_file(tls.private_key, asio::ssl::context::pem);
    }
    listen(resolve_address(address));
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::thread([this] { context_.run(); });
  }

  ~Implementation() {
    context_.stop();
    thread_.join();
  }

 private:
  void listen(const SocketAddress& address) {
    if (address.error != nullptr) {
      throw std::runtime_error(address.error);
    }
    tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), address.get(), address.size);
    acceptor_.open(endpoint.protocol());
    // Stages run in child processes, which must not keep the port.
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    const int is_enabled = 1;
    setsockopt(acceptor_.native_handle(), IPPROTO_IP, IP_FREEBIND, &is_enabled, sizeof is_enabled);
    acceptor_.bind(endpoint);
    acceptor_.listen();
  }

  awaitable<void> accept_connections() {
    for (asio::steady_timer timer(context_); true;) {
      boost::system::error_code error;
      tcp::socket socket = co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
      if (error) {
        timer.expires_after(kAcceptRetryDelay);
        co_await timer.async_wait(use_awaitable);
        continue;
      }
      fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
      socket.set_option(tcp::no_delay(true), error);
      const auto connection = connections_.emplace_back(std::make_shared<Connection>(std::move(socket)));
      asio::co_spawn(
          context_, serve_connection(*connection),
          [this, connection](const std::exception_ptr& /*socket_error*/) { connections_.remove(connection); });
      if (connections_.size() > kMaxConnectionCount) {
        const auto oldest = std::ranges::find(connections_, false, &Connection::is_administrator);
        (*oldest)->is_evicted = true;
        (*oldest)->stream.close();
        connections_.erase(oldest);
      }
    }
  }

  awaitable<void> serve_connection(Connection& connection) {
    beast::tcp_stream& stream = connection.stream;
    stream.expires_after(kSocketTimeout);
    if (tls_context_) {
      asio::ssl::stream<beast::tcp_stream&> tls_stream(stream, *tls_context_);
      SSL_set_ex_data(tls_stream.native_handle(), get_connection_index(), &connection);
      co_await tls_stream.async_handshake(asio::ssl::stream_base::server, use_awaitable);
      co_await serve_request(connection, tls_stream);
    } else {
      co_await serve_request(connection, stream);
    }
    // Closing with an unread body would reset the connection, and could discard the response. The read throws at its
    // end.
    stream.socket().shutdown(tcp::socket::shutdown_send);
    for (std::string discarded(kBufferBytes, '\0'); true;) {
      co_await stream.async_read_some(asio::buffer(discarded), use_awaitable);
    }
  }

  template <class Stream>
  awaitable<void> serve_request(Connection& connection, Stream& stream) {
    http::request_parser<http::string_body> parser;
    HttpResponse answer;
    try {
      answer = co_await read_and_answer(connection, stream, parser);
    } catch (const std::exception& error) {
      answer = format_error_(error);
    }
    http::response<http::string_body> response;
    response.result(answer.status);
    response.keep_alive(false);
    response.set(http::field::content_type, answer.content_type);
    response.content_length(answer.body.size());
    if (parser.get().method() != http::verb::head) {
      response.body() = std::move(answer.body);
    }
    co_await write_response(stream, response);
  }

  template <class Stream>
  awaitable<HttpResponse> read_and_answer(Connection& connection, Stream& stream,
                                          http::request_parser<http::string_body>& parser) {
    beast::flat_static_buffer<kBufferBytes> buffer;
    parser.body_limit(UINT64_MAX);
    co_await http::async_read_header(stream, buffer, parser, use_awaitable);
    const auto& request = parser.get();
    const HttpRequestHead head{request.method() == http::verb::head ? "GET" : std::string(request.method_string()),
                               request.target().substr(0, request.target().find('?')),
                               request[http::field::authorization], connection.is_proxied};
    HttpRoute route;
    const std::function<void()> find_route = [&] { route = find_route_(head); };
    co_await run_blocking(route_pool_, connection, find_route);
    connection.is_administrator = route.caller_class == CallerClass::kAdministrator;

    for (bool needs_continue = beast::iequals(request[http::field::expect], "100-continue"); true;) {
      if (parser.content_length().value_or(request.body().size()) > route.max_body_bytes) {
        throw Error(ExitCode::kBadInput, fmt::format("the body exceeds {} bytes", route.max_body_bytes));
      }
      if (parser.is_done()) {
        break;
      }
      if (std::exchange(needs_continue, false)) {
        http::response<http::string_body> response(http::status::continue_, request.version());
        co_await write_response(stream, response);
      }
      connection.stream.expires_after(kSocketTimeout);
      co_await http::async_read_some(stream, buffer, parser, use_awaitable);
    }
    HttpResponse response;
    const std::function<void()> answer = [&] { response = route.answer(request.body()); };
    co_await run_blocking(handler_pools_.at(static_cast<size_t>(route.caller_class)), connection, answer);
    co_return response;
  }

  RouteFinder find_route_;
  ErrorFormatter format_error_;
  std::optional<asio::ssl::context> tls_context_;
  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  /// Oldest first.
  std::list<std::shared_ptr<Connection>> connections_;
  // The pools end first, because their work refers to the coroutines of `context_`.
  asio::thread_pool route_pool_{1};
  /// By CallerClass.
  std::array<asio::thread_pool, 3> handler_pools_{asio::thread_pool(3), asio::thread_pool(2), asio::thread_pool(4)};
  std::thread thread_;
};

HttpServer::HttpServer(const Address& address, const TlsFiles& tls, RouteFinder find_route,
                       ErrorFormatter format_error) {
  try {
    implementation_ = std::make_unique<Implementation>(address, tls, std::move(find_route), std::move(format_error));
  } catch (const std::runtime_error& error) {
    throw Error(ExitCode::kFailure,
                fmt::format("cannot listen on admin.bind {}: {}", format_address(address), error.what()));
  }
}

HttpServer::~HttpServer() = default;

}  // namespace eagerpipe
