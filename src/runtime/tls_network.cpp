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
#include "runtime/tls_record_layer.h"

namespace eagerpipe {
namespace {

/// OpenSSL performs the handshake and is then freed. TlsRecordLayer carries the data.
class TlsSocket final : public BasicSocket, private SocketHandler {
 public:
  TlsSocket(EventLoop& loop, SSL_CTX* context, std::unique_ptr<Socket> inner, bool is_client)
      : BasicSocket(loop),
        inner_(std::move(inner)),
        handshake_(std::make_unique<Handshake>()),
        is_writer_waiting_(is_client) {
    handshake_->session.reset(SSL_new(context));
    SSL* session = handshake_->session.get();
    BIO* bio = BIO_new(get_bio_method());
    EAGERPIPE_CHECK(session != nullptr && bio != nullptr);
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    SSL_set_bio(session, bio, bio);
    (is_client ? SSL_set_connect_state : SSL_set_accept_state)(session);
    SSL_set_verify(session, is_client ? SSL_VERIFY_PEER : SSL_VERIFY_NONE, nullptr);
    inner_->set_handler(*this);
  }

  size_t read(std::span<const MutableByteView> buffers) override {
    const size_t size = records_ ? records_->read(*inner_, buffers) : 0;
    set_readable(records_ && records_->has_buffered_input());
    if (records_ && records_->get_end_reason()) {
      report_closed(*records_->get_end_reason());
    }
    return size;
  }

  size_t write(std::span<const ByteView> buffers) override {
    const size_t total_size = get_total_size(buffers);
    size_t size = 0;
    while (size < total_size && is_established() && output_.empty()) {
      const ByteView ciphertext = records_->encrypt(buffers, size);
      append_bytes(output_, ciphertext.subspan(inner_->write(std::array{ciphertext})));
    }
    is_writer_waiting_ |= size < total_size;
    return size;
  }

  TimePoint get_arrival_time() const override { return inner_->get_arrival_time(); }
  std::string describe_peer() const override { return inner_->describe_peer(); }

  /// OpenSSL's key log callback, whose `line` is a label, the client's random value and a secret, both in hexadecimal.
  static void record_secret(const SSL* session, const char* line) {
    Handshake& handshake = *get_owner(SSL_get_rbio(session)).handshake_;
    const std::string_view text = line;
    const bool is_clients = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    if (is_clients || text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) {
      Bytes& secret = is_clients == (SSL_is_server(session) == 0) ? handshake.send_secret : handshake.receive_secret;
      const size_t start = text.rfind(' ') + 1;
      secret.resize((text.size() - start) / 2);
      size_t size = 0;
      EAGERPIPE_CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, line + start, '\0') == 1);
    }
  }

 private:
  struct Handshake {
    ~Handshake() {
      OPENSSL_cleanse(send_secret.data(), send_secret.size());
      OPENSSL_cleanse(receive_secret.data(), receive_secret.size());
    }

    OpenSslPointer<SSL, SSL_free> session;
    Bytes send_secret;
    Bytes receive_secret;
  };

  static TlsSocket& get_owner(BIO* bio) { return *static_cast<TlsSocket*>(BIO_get_data(bio)); }

  static int read_ciphertext(BIO* bio, char* data, size_t capacity, size_t* size) {
    *size = get_owner(bio).inner_->read(std::array{MutableByteView(reinterpret_cast<uint8_t*>(data), capacity)});
    BIO_set_retry_read(bio);
    return *size > 0 ? 1 : 0;
  }

  static int write_ciphertext(BIO* bio, const char* data, size_t size, size_t* written_size) {
    append_bytes(get_owner(bio).output_, to_bytes({data, size}));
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

  bool is_established() const { return records_ && !records_->get_end_reason(); }

  void continue_handshake() {
    SSL* session = handshake_->session.get();
    // SSL_get_error reads this thread's error queue, which other users of OpenSSL may have filled.
    ERR_clear_error();
    const int result = SSL_do_handshake(session);
    if (result == 1) {
      // Without read-ahead, OpenSSL has taken no byte beyond the handshake.
      EAGERPIPE_CHECK(SSL_has_pending(session) == 0);
      records_.emplace(session, handshake_->send_secret, handshake_->receive_secret);
      handshake_.reset();
    } else if (const int error = SSL_get_error(session, result); error == SSL_ERROR_ZERO_RETURN) {
      report_closed("the peer closed the connection");
    } else if (error != SSL_ERROR_WANT_READ) {
      const long verification = SSL_get_verify_result(session);
      const std::string reason = take_openssl_error();
      report_closed(verification == X509_V_OK ? "TLS failed: " + reason
                                              : fmt::format("the server's TLS certificate is not trusted: {}",
                                                            X509_verify_cert_error_string(verification)));
    }
  }

  void flush_output() {
    if (output_.empty()) {
      return;
    }
    output_.erase(output_.begin(), output_.begin() + inner_->write(std::array{ByteView(output_)}));
    if (output_.empty()) {
      output_.shrink_to_fit();
    }
  }

  void continue_session() {
    if (handshake_ != nullptr && !is_closed()) {
      continue_handshake();
    }
    flush_output();
    if (is_established() && output_.empty() && std::exchange(is_writer_waiting_, false)) {
      report_writable();
    }
    dispatch_events();
  }

  void on_readable() override {
    set_readable(is_established());
    continue_session();
  }
  void on_writable() override { continue_session(); }
  void on_closed(const std::string& reason) override {
    report_closed(records_ ? reason : reason + ", before the TLS handshake was complete");
    dispatch_events();
  }

  std::unique_ptr<Socket> inner_;
  /// Exactly one of these two exists.
  std::unique_ptr<Handshake> handshake_;
  std::optional<TlsRecordLayer> records_;
  /// Ciphertext that the inner socket has not taken: one frame at most.
  Bytes output_;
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

TlsNetwork::TlsNetwork(EventLoop& loop, Network& inner, const TlsFiles& files)
    : loop_(loop), inner_(inner), context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  EAGERPIPE_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_keylog_callback(context, TlsSocket::record_secret);
  load_file(files.authority, [&](const char* path) { return SSL_CTX_load_verify_file(context, path); });
  if (!files.certificate.empty()) {
    load_file(files.certificate, [&](const char* path) { return SSL_CTX_use_certificate_chain_file(context, path); });
    load_file(files.private_key,
              [&](const char* path) { return SSL_CTX_use_PrivateKey_file(context, path, SSL_FILETYPE_PEM); });
  }
}

std::unique_ptr<Listener> TlsNetwork::listen(size_t port_index, const Address& address, AcceptHandler handler) {
  return inner_.listen(port_index, address, [this, handler = std::move(handler)](std::unique_ptr<Socket> socket) {
    handler(std::make_unique<TlsSocket>(loop_, context_.get(), std::move(socket), false));
  });
}

std::unique_ptr<Socket> TlsNetwork::connect(size_t port_index, const Address& address) {
  return std::make_unique<TlsSocket>(loop_, context_.get(), inner_.connect(port_index, address), true);
}

}  // namespace eagerpipe
