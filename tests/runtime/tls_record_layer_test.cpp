// OpenSSL's own record layer is the peer in these tests, as it is for clients in other languages.

#include <fstream>

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "runtime/certificates.h"
#include "runtime/openssl.h"
#include "runtime/tls_network.h"
#include "sim/runtime/simulation.h"
#include "tests/base/temporary_directory.h"

namespace eagerpipe {
namespace {

using testing::HasSubstr;
using testing::Optional;

/// Collects the bytes that its socket receives, and sends those in `output`.
struct BufferedPeer final : SocketHandler {
  void attach(std::unique_ptr<Socket> new_socket) {
    socket = std::move(new_socket);
    socket->set_handler(*this);
  }
  void on_readable() override {
    Bytes buffer(read_size);
    append_bytes(input, ByteView(buffer).first(socket->read(std::array{MutableByteView(buffer)})));
  }
  void on_writable() override {
    const ByteView bytes = output;
    const size_t middle = bytes.size() / 3;
    const size_t size = socket->write(std::array{bytes.first(middle), ByteView(), bytes.subspan(middle)});
    output.erase(output.begin(), output.begin() + static_cast<ptrdiff_t>(size));
  }
  void on_closed(const std::string& reason) override { close_reason = reason; }

  std::unique_ptr<Socket> socket;
  size_t read_size = 20'000;
  Bytes input;
  Bytes output;
  std::optional<std::string> close_reason;
};

/// The parameter is the cipher suite. TlsNetwork is the server unless a test says otherwise.
class TlsRecordLayerTest : public testing::TestWithParam<const char*> {
 protected:
  TlsFiles create_files() const {
    const Certificate authority = create_certificate_authority("authority");
    const Certificate node = create_certificate(authority, "node", {"127.0.0.1"});
    const std::filesystem::path& path = directory_.get_path();
    TlsFiles files{path / "ca.pem", path / "node.pem", path / "node.key"};
    std::ofstream(files.authority) << authority.certificate_pem;
    std::ofstream(files.certificate) << node.certificate_pem;
    std::ofstream(files.private_key) << node.private_key_pem;
    return files;
  }

  void connect(bool is_openssl_client = true) {
    SSL_CTX_set_ciphersuites(context_.get(), GetParam());
    session_.reset(SSL_new(context_.get()));
    SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    const Address address = process_.get_endpoint(1)[0];
    if (is_openssl_client) {
      SSL_set_connect_state(session_.get());
      listener_ = network_.listen(0, address, std::bind_front(&BufferedPeer::attach, &product_));
      wire_.attach(process_.connect(0, address));
    } else {
      SSL_use_certificate_chain_file(session_.get(), files_.certificate.c_str());
      SSL_use_PrivateKey_file(session_.get(), files_.private_key.c_str(), SSL_FILETYPE_PEM);
      SSL_set_accept_state(session_.get());
      listener_ = process_.listen(0, address, std::bind_front(&BufferedPeer::attach, &wire_));
      product_.attach(network_.connect(0, address));
    }
    for (int round = 0; round < 4; ++round) {
      SSL_do_handshake(session_.get());
      exchange_records(take_records());
    }
    ASSERT_EQ(SSL_is_init_finished(session_.get()), 1);
  }

  Bytes take_records() {
    Bytes records(BIO_ctrl_pending(SSL_get_wbio(session_.get())));
    BIO_read(SSL_get_wbio(session_.get()), records.data(), static_cast<int>(records.size()));
    return records;
  }

  Bytes encrypt(ByteView bytes) {
    EXPECT_EQ(SSL_write(session_.get(), bytes.data(), static_cast<int>(bytes.size())), bytes.size());
    return take_records();
  }

  /// Sends `records` to the product, and gives OpenSSL what the product has sent.
  void exchange_records(ByteView records) {
    append_bytes(wire_.output, records);
    for (BufferedPeer* peer : {&wire_, &product_}) {
      if (!peer->output.empty()) {
        peer->on_writable();
      }
    }
    simulation_.run_for(1s);
    BIO_write(SSL_get_rbio(session_.get()), wire_.input.data(), static_cast<int>(wire_.input.size()));
    wire_.input.clear();
  }

  void expect_transfer_in_both_directions(size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, [this] { return process_.generate_random() % 3; });
    product_.output = bytes;
    exchange_records(encrypt(bytes));
    EXPECT_EQ(std::exchange(product_.input, {}), bytes);
    Bytes decrypted(size);
    for (size_t offset = 0, count = 0; offset < size; offset += count) {
      ASSERT_EQ(SSL_read_ex(session_.get(), &decrypted[offset], size - offset, &count), 1) << take_openssl_error();
    }
    EXPECT_EQ(decrypted, bytes);
    EXPECT_EQ(product_.close_reason, std::nullopt);
  }

  TemporaryDirectory directory_;
  TlsFiles files_ = create_files();
  Simulation simulation_{1, {.short_transfer_percent = 50}};
  SimulatedProcess& process_ = simulation_.add_process("process");
  TlsNetwork network_{process_, process_, files_};
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_{SSL_CTX_new(TLS_method())};
  OpenSslPointer<SSL, SSL_free> session_;
  /// The plaintext end of the product's connection, and the ciphertext end of OpenSSL's.
  BufferedPeer product_;
  BufferedPeer wire_;
  std::unique_ptr<Listener> listener_;
};

TEST_P(TlsRecordLayerTest, TransfersEverySizeIntoBuffersOfEverySize) {
  connect();
  for (const size_t read_size : {100, 16'384, 16'385, 300'000}) {
    product_.read_size = read_size;
    for (const size_t size : {1, 100, 16'383, 16'384, 16'385, 700'000}) {
      expect_transfer_in_both_directions(size);
    }
  }
}

TEST_P(TlsRecordLayerTest, UpdatesKeysAndAnswersARequestForThat) {
  connect();
  int received_update_count = 0;
  SSL_set_msg_callback_arg(session_.get(), &received_update_count);
  SSL_set_msg_callback(session_.get(), [](int is_sent, int, int type, const void* message, size_t, SSL*, void* count) {
    const bool is_update = type == SSL3_RT_HANDSHAKE && *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE;
    *static_cast<int*>(count) += is_sent == 0 && is_update ? 1 : 0;
  });
  for (const int request : {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(session_.get(), request), 1);
    expect_transfer_in_both_directions(40'000);
    expect_transfer_in_both_directions(40'000);
  }
  EXPECT_EQ(received_update_count, 2);
}

TEST_P(TlsRecordLayerTest, RemovesPaddingAndKeepsToANegotiatedRecordSize) {
  SSL_CTX_set_block_padding(context_.get(), 256);
  SSL_CTX_set_tlsext_max_fragment_length(context_.get(), TLSEXT_max_fragment_length_512);
  connect();
  expect_transfer_in_both_directions(1);
  expect_transfer_in_both_directions(400'000);
}

TEST_P(TlsRecordLayerTest, ClientIgnoresSessionTickets) {
  connect(false);
  expect_transfer_in_both_directions(40'000);
}

TEST_P(TlsRecordLayerTest, DeliversNothingFromAChangedRecordOn) {
  for (const size_t index : {0, 1, 3, 4, 5, 11, 12, 27}) {
    product_ = {};
    wire_ = {};
    listener_.reset();
    connect();
    Bytes records = encrypt(to_bytes("first"));
    Bytes changed = encrypt(to_bytes("second"));
    changed.at(index) ^= 1;
    append_bytes(records, changed);
    append_bytes(records, encrypt(Bytes(1000)));
    exchange_records(records);
    EXPECT_EQ(to_text(product_.input), "first") << index;
    EXPECT_THAT(product_.close_reason, Optional(HasSubstr("TLS failed"))) << index;
  }
}

TEST_P(TlsRecordLayerTest, RefusesARepeatedRecord) {
  connect();
  const Bytes record = encrypt(to_bytes("once"));
  exchange_records(record);
  exchange_records(record);
  EXPECT_EQ(to_text(product_.input), "once");
  EXPECT_THAT(product_.close_reason, Optional(HasSubstr("not authentic")));
}

TEST_P(TlsRecordLayerTest, RefusesAnOversizedRecordAtItsHeader) {
  connect();
  exchange_records(Bytes{23, 3, 3, 0xff, 0xff});
  EXPECT_THAT(product_.close_reason, Optional(HasSubstr("invalid header")));
}

TEST_P(TlsRecordLayerTest, DeliversAllBytesBeforeACloseNotification) {
  connect();
  product_.read_size = 100;
  Bytes records = encrypt(Bytes(50'000));
  SSL_shutdown(session_.get());
  append_bytes(records, take_records());
  exchange_records(records);
  EXPECT_EQ(product_.input.size(), 50'000);
  EXPECT_EQ(product_.close_reason, "the peer closed the connection");
}

INSTANTIATE_TEST_SUITE_P(CipherSuites, TlsRecordLayerTest,
                         testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                         "TLS_CHACHA20_POLY1305_SHA256"));

}  // namespace
}  // namespace eagerpipe
