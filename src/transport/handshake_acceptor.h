#pragma once

#include <functional>
#include <list>
#include <memory>

#include "transport/transport_context.h"

namespace eagerpipe::transport {

/// Holds accepted connections until their Hello has arrived, within limits of count, size and time.
class HandshakeAcceptor {
 public:
  /// Takes `connection`, or leaves it and returns the reason.
  using HelloHandler =
      std::function<std::optional<Welcome>(std::unique_ptr<Connection>& connection, size_t port_index, const Hello&)>;

  HandshakeAcceptor(TransportContext& context, HelloHandler handler);
  ~HandshakeAcceptor();

  void add_socket(std::unique_ptr<Socket> socket, size_t port_index);
  void tick(Duration elapsed);
  /// Destroys the entries of the connections that were passed on or closed.
  void collect_garbage();
  size_t get_connection_count() const { return entries_.size(); }

 private:
  class Entry;

  TransportContext& context_;
  HelloHandler handler_;
  /// Oldest first.
  std::list<Entry> entries_;
};

}  // namespace eagerpipe::transport
