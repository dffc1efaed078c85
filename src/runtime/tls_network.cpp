#include "runtime/tls_network.h"

#include <array>
#include <cstring>
#include <fstream>
#include <utility>

#include <fmt/format.h>
#include <openssl/ssl.h>

#include "base/error.h"
#include "runtime/basic_socket.h"
#include "runtime/openssl.h"
#include "runtime/tls_handshake_queue.h"

namespace eagerpipe {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
/// Bytes per system call. A connection holds this much at most, and nothing while it is idle. A write takes a whole
/// frame, because each call ends with a short TCP segment, which costs almost as much as a full one.
constexpr size_t kReadBytes = 64U << 10;
constexpr size_t kBatchBytes = 17 * kRecordBytes;

/// An ALPN list that only a node offers. Its handshake skips the queue, because links between nodes have short
/// timeouts. A client that offers it gains nothing else.
constexpr std::string_view kNodeProtocols = "\016eagerpipe-node";

/// SSL_get_error reads this thread's error queue, which other users of OpenSSL may have filled.
void clear_error_queue() {
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
}

class TlsSocket final : public BasicSocket, private SocketHandler, private TlsHandshakeQueue::Handshake {
 public:
  /// `handshakes` is null on the connecting side.
  TlsSocket(EventLoop& loop, SSL_CTX* context, std::unique_ptr<Socket> inner,
            std::shared_ptr<TlsHandshakeQueue> handshakes, uint64_t records_per_key)
      : BasicSocket(loop),
        handshakes_(std::move(handshakes)),
        inner_(std::move(inner)),
        session_(SSL_new(context)),
        records_per_key_(records_per_key),
        is_writer_waiting_(handshakes_ == nullptr) {
    const bool is_client = handshakes_ == nullptr;
    BIO* bio = BIO_new(get_bio_method());
    EAGERPIPE_CHECK(session_ != nullptr && bio != nullptr);
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    SSL_set_bio(session_.get(), bio, bio);
    (is_client ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
    SSL_set_verify(session_.get(), is_client ? SSL_VERIFY_PEER : SSL_VERIFY_NONE, nullptr);
    inner_->set_handler(*this);
  }

  /// OpenSSL calls this before it answers a ClientHello.
  static int admit_client_hello(SSL* session, int* /*alert*/, void* /*argument*/) {
    TlsSocket& socket = get_owner(SSL_get_rbio(session));
    const uint8_t* list = nullptr;
    size_t size = 0;
    SSL_client_hello_get0_ext(session, TLSEXT_TYPE_application_layer_protocol_negotiation, &list, &size);
    if (socket.has_had_turn_ || to_text({list, size}).ends_with(kNodeProtocols)) {
      return SSL_CLIENT_HELLO_SUCCESS;
    }
    socket.handshakes_->add_handshake(socket);
    return SSL_CLIENT_HELLO_RETRY;
  }

  void set_server_name(const std::string& name) {
    EAGERPIPE_CHECK(SSL_set_tlsext_host_name(session_.get(), name.c_str()) == 1);
  }

  size_t read(std::span<const MutableByteView> buffers) override {
    clear_error_queue();
    size_t total_size = 0;
    for (MutableByteView buffer : buffers) {
      while (!buffer.empty()) {
        size_t size = 0;
        if (!is_established_ || !check_result(SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size))) {
          set_readable(false);
          return total_size;
        }
        buffer = buffer.subspan(size);
        total_size += size;
      }
    }
    return total_size;
  }

  size_t write(std::span<const ByteView> buffers) override {
    clear_error_queue();
    const size_t total_size = get_total_size(buffers);
    size_t size = 0;
    ByteView current;
    while (size < total_size && is_established_ && output_.empty()) {
      for (size_t batch_end = std::min(size + kBatchBytes, total_size); size < batch_end && is_established_;) {
        const ByteView record = take_record(current, buffers, std::min(kRecordBytes, batch_end - size));
        size += write_record(record) ? record.size() : 0;
      }
      flush_output();
    }
    is_writer_waiting_ |= size < total_size;
    return size;
  }

  TimePoint get_arrival_time() const override { return inner_->get_arrival_time(); }
  bool has_partial_input() const override { return !is_closed(); }
  PeerHostState get_peer_host_state() const override { return inner_->get_peer_host_state(); }
  void enable_keepalive() override { inner_->enable_keepalive(); }
  DescriptorUsage get_descriptor_usage() const override { return inner_->get_descriptor_usage(); }
  std::string describe_peer() const override { return inner_->describe_peer(); }

 private:
  static TlsSocket& get_owner(BIO* bio) { return *static_cast<TlsSocket*>(BIO_get_data(bio)); }

  static int read_ciphertext(BIO* bio, char* data, size_t capacity, size_t* size) {
    *size = get_owner(bio).inner_->read(std::array{MutableByteView(reinterpret_cast<uint8_t*>(data), capacity)});
    BIO_set_retry_read(bio);
    return *size > 0 ? 1 : 0;
  }

  static int write_ciphertext(BIO* bio, const char* data, size_t size, size_t* written_size) {
    Bytes& output = get_owner(bio).output_;
    if (output.empty()) {
      output.swap(get_spare_buffer());
    }
    append_bytes(output, to_bytes({data, size}));
    *written_size = size;
    return 1;
  }

  static const BIO_METHOD* get_bio_method() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "eagerpipe socket");
      BIO_meth_set_read_ex(created, read_ciphertext);
      BIO_meth_set_write_ex(created, write_ciphertext);
      BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
      return created;
    }();
    return method;
  }

  /// An empty buffer that this thread's connections take turns to use.
  static Bytes& get_spare_buffer() {
    thread_local Bytes buffer;
    return buffer;
  }

  /// Removes `size` bytes from `current`, then from `following`. They are copied only if they span several buffers.
  static ByteView take_record(ByteView& current, std::span<const ByteView>& following, size_t size) {
    thread_local Bytes gathered;
    gathered.clear();
    while (gathered.size() < size) {
      if (current.empty()) {
        current = following.front();
        following = following.subspan(1);
      }
      const ByteView part = current.first(std::min(current.size(), size - gathered.size()));
      current = current.subspan(part.size());
      if (part.size() == size) {
        return part;
      }
      append_bytes(gathered, part);
    }
    return gathered;
  }

  /// Returns false if the session has failed.
  bool write_record(ByteView record) {
    // OpenSSL sends the KeyUpdate message before the record. The peer counts its own records, so it is asked for none.
    if (++record_count_ % records_per_key_ == 0 &&
        !check_result(SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED))) {
      return false;
    }
    return check_result(SSL_write(session_.get(), record.data(), static_cast<int>(record.size())));
  }

  /// Returns false if the call that returned `result` needs more input or has failed.
  bool check_result(int result) {
    if (result > 0) {
      return true;
    }
    if (const int error = SSL_get_error(session_.get(), result); error == SSL_ERROR_ZERO_RETURN) {
      fail("the peer closed the connection");
    } else if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_CLIENT_HELLO_CB) {
      const long verification = SSL_get_verify_result(session_.get());
      const std::string reason = take_openssl_error();
      fail(verification == X509_V_OK ? "TLS failed: " + reason
                                     : fmt::format("the server's TLS certificate is not trusted: {}",
                                                   X509_verify_cert_error_string(verification)));
    } else if (output_.size() > 2 * kBatchBytes) {
      fail("the peer asks for TLS replies and does not read them");
    }
    flush_output();
    return false;
  }

  void fail(std::string reason) {
    is_established_ = false;
    set_readable(false);
    report_closed(std::move(reason));
  }

  void flush_output() {
    if (output_.empty()) {
      return;
    }
    output_.erase(output_.begin(), output_.begin() + inner_->write(std::array{ByteView(output_)}));
    if (output_.empty()) {
      get_spare_buffer() = std::exchange(output_, {});
    }
  }

  void continue_session() {
    if (!is_established_ && !is_closed()) {
      clear_error_queue();
      is_established_ = check_result(SSL_do_handshake(session_.get()));
      set_readable(!is_closed());
    }
    flush_output();
    if (is_established_ && output_.empty() && std::exchange(is_writer_waiting_, false)) {
      report_writable();
    }
    dispatch_events();
  }

  void on_turn() override {
    has_had_turn_ = true;
    continue_session();
  }

  void on_readable() override {
    // A client that awaits its turn has nothing to send, but the read shows whether it has given up.
    if (std::array<uint8_t, 1> byte{}; is_linked() && inner_->read(std::array{MutableByteView(byte)}) > 0) {
      unlink();
      fail("TLS failed: the client sent data before the server's hello");
    }
    set_readable(is_established_);
    continue_session();
  }
  void on_writable() override { continue_session(); }
  void on_closed(const std::string& reason) override {
    report_closed(is_established_ ? reason : reason + ", before the TLS handshake was complete");
    dispatch_events();
  }

  std::shared_ptr<TlsHandshakeQueue> handshakes_;
  std::unique_ptr<Socket> inner_;
  OpenSslPointer<SSL, SSL_free> session_;
  /// Ciphertext that the inner socket has not taken.
  Bytes output_;
  uint64_t records_per_key_;
  uint64_t record_count_ = 0;
  bool has_had_turn_ = false;
  bool is_established_ = false;
  bool is_writer_waiting_;
};

void load_file(const std::filesystem::path& path, const std::function<int(const char*)>& load) {
  const bool is_readable = std::ifstream(path).is_open();
  if (!is_readable || load(path.c_str()) != 1) {
    const std::string reason = is_readable ? take_openssl_error() : std::strerror(errno);
    throw Error(ExitCode::kBadConfiguration, fmt::format("cannot load the TLS file {}: {}", path.string(), reason));
  }
}

}  // namespace

TlsNetwork::TlsNetwork(EventLoop& loop, Network& inner, const TlsFiles& files, uint64_t records_per_key)
    : loop_(loop),
      inner_(inner),
      context_(SSL_CTX_new(TLS_method()), SSL_CTX_free),
      records_per_key_(records_per_key),
      handshakes_(std::make_shared<TlsHandshakeQueue>(loop)) {
  SSL_CTX* context = context_.get();
  EAGERPIPE_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadBytes);
  load_file(files.authority, [&](const char* path) { return SSL_CTX_load_verify_file(context, path); });
  if (!files.certificate.empty()) {
    SSL_CTX_set_alpn_protos(context, to_bytes(kNodeProtocols).data(), kNodeProtocols.size());
    SSL_CTX_set_client_hello_cb(context, TlsSocket::admit_client_hello, nullptr);
    load_file(files.certificate, [&](const char* path) { return SSL_CTX_use_certificate_chain_file(context, path); });
    load_file(files.private_key,
              [&](const char* path) { return SSL_CTX_use_PrivateKey_file(context, path, SSL_FILETYPE_PEM); });
  }
}

std::unique_ptr<Listener> TlsNetwork::listen(size_t port_index, const Address& address, AcceptHandler handler) {
  return inner_.listen(port_index, address, [this, handler = std::move(handler)](std::unique_ptr<Socket> socket) {
    handler(std::make_unique<TlsSocket>(loop_, context_.get(), std::move(socket), handshakes_, records_per_key_));
  });
}

std::unique_ptr<Socket> TlsNetwork::connect(size_t port_index, const Address& address) {
  return std::make_unique<TlsSocket>(loop_, context_.get(), inner_.connect(port_index, address), nullptr,
                                     records_per_key_);
}

std::unique_ptr<Socket> TlsNetwork::connect_with_server_name(size_t port_index, const Address& address,
                                                             const std::string& server_name) {
  std::unique_ptr<Socket> socket = connect(port_index, address);
  static_cast<TlsSocket&>(*socket).set_server_name(server_name);
  return socket;
}

}  // namespace eagerpipe
