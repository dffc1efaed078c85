#pragma once

#include <filesystem>
#include <memory>

#include "runtime/event_loop.h"
#include "runtime/network.h"

struct ssl_ctx_st;

namespace eagerpipe {

class TlsHandshakeQueue;

/// PEM files.
struct TlsFiles {
  /// A server is trusted if this authority signed its certificate, whatever the names in it, so the authority must
  /// sign for this cluster only.
  std::filesystem::path authority;
  /// Both are empty for a client, which does not listen.
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

/// TLS 1.3 on every connection of another network. A socket is connected when its handshake is complete. Clients are
/// not authenticated here. A server's handshakes with clients take turns with its other work. See journal/tls.md.
class TlsNetwork final : public Network {
 public:
  /// RFC 8446, section 5.5, allows one AES-GCM key for 2^24.5 full records.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

  /// A socket replaces its sending key after `records_per_key` records. Throws Error (kBadConfiguration) that names the
  /// file at fault.
  TlsNetwork(EventLoop& loop, Network& inner, const TlsFiles& files, uint64_t records_per_key = kRecordsPerKey);

  size_t get_port_count() const override { return inner_.get_port_count(); }
  std::unique_ptr<Listener> listen(size_t port_index, const Address& address, AcceptHandler handler) override;
  std::unique_ptr<Socket> connect(size_t port_index, const Address& address) override;
  /// Sends `server_name` in the handshake, for a proxy that routes by it.
  std::unique_ptr<Socket> connect_with_server_name(size_t port_index, const Address& address,
                                                   const std::string& server_name);

 private:
  EventLoop& loop_;
  Network& inner_;
  std::shared_ptr<ssl_ctx_st> context_;
  uint64_t records_per_key_;
  std::shared_ptr<TlsHandshakeQueue> handshakes_;
};

}  // namespace eagerpipe
