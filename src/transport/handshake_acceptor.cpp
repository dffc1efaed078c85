#include "transport/handshake_acceptor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace eagerpipe::transport {
namespace {

constexpr size_t kMaxPendingConnections = 2048;
constexpr size_t kMinPendingConnections = 8;
constexpr size_t kMaxRefusalBytes = 1024;

}  // namespace

class HandshakeAcceptor::Entry final : public ConnectionHandler {
 public:
  Entry(HandshakeAcceptor& owner, std::unique_ptr<Socket> socket, size_t port_index)
      : owner_(owner),
        port_index_(port_index),
        connection_(
            std::make_unique<Connection>(std::move(socket), true, owner.context_.port_statuses[port_index], *this)) {}

  bool is_finished() const { return connection_ == nullptr; }

  void tick(Duration elapsed) {
    age_ += elapsed;
    if (age_ > kHandshakeTimeout) {
      close();
    }
  }

  void close() {
    if (connection_) {
      owner_.context_.discard(std::move(connection_));
    }
  }

 private:
  void on_handshake(Connection& /*connection*/, uint16_t version, ByteView body) override {
    if (version != kProtocolVersion) {
      throw FormatError(fmt::format("protocol version {} is not supported; use {}", version, kProtocolVersion));
    }
    const auto hello = decode<Hello>(body);
    if (hello.path_index >= hello.path_count || hello.path_count > kMaxPathCount || hello.port_index >= kMaxPortCount ||
        hello.connection_number == 0) {
      throw FormatError("the handshake has an invalid path_index, path_count, port_index or connection_number");
    }
    if (std::optional<Welcome> refusal = owner_.handler_(connection_, port_index_, hello)) {
      refuse(std::move(*refusal));
    }
    owner_.context_.garbage_task.schedule();
  }

  void on_protocol_error(Connection& /*connection*/, const std::string& reason) override {
    refuse({.status = Welcome::Status::kRefused, .message = reason});
  }

  void on_connection_closed(Connection& /*connection*/, const std::string& /*reason*/) override { close(); }

  /// The connection stays open until the peer has read the answer and closed it, or until the timeout.
  void refuse(Welcome welcome) {
    spdlog::debug("refused a connection from {}: {}", connection_->get_peer_name(), welcome.message);
    welcome.message.resize(std::min(welcome.message.size(), kMaxRefusalBytes));
    connection_->ignore_input();
    connection_->queue_handshake(encode(welcome));
    connection_->flush();
  }

  HandshakeAcceptor& owner_;
  size_t port_index_;
  std::unique_ptr<Connection> connection_;
  Duration age_{};
};

HandshakeAcceptor::HandshakeAcceptor(TransportContext& context, HelloHandler handler)
    : context_(context), handler_(std::move(handler)) {}

HandshakeAcceptor::~HandshakeAcceptor() = default;

void HandshakeAcceptor::add_socket(std::unique_ptr<Socket> socket, size_t port_index) {
  // Connections without a credential may use half of the reserved descriptors, so that those of nodes get their turn.
  const DescriptorUsage descriptors = socket->get_descriptor_usage();
  const bool has_descriptors =
      descriptors.used_count < descriptors.limit - get_reserved_descriptor_count(descriptors) / 2;
  if (entries_.size() >= (has_descriptors ? kMaxPendingConnections : kMinPendingConnections)) {
    entries_.front().close();
    entries_.pop_front();
  }
  entries_.emplace_back(*this, std::move(socket), port_index);
  context_.request_tick();
}

void HandshakeAcceptor::tick(Duration elapsed) {
  for (Entry& entry : entries_) {
    entry.tick(elapsed);
  }
}

void HandshakeAcceptor::collect_garbage() {
  entries_.remove_if(std::mem_fn(&Entry::is_finished));
}

}  // namespace eagerpipe::transport
