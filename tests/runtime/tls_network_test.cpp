#include "runtime/tls_network.h"

#include <fstream>

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <unistd.h>

#include "base/error.h"
#include "runtime/certificates.h"
#include "runtime/emulated_network.h"
#include "sim/runtime/simulation.h"
#include "tests/base/temporary_directory.h"
#include "tests/runtime/test_peer.h"

namespace eagerpipe {
namespace {

using testing::HasSubstr;

class TlsNetworkTest : public testing::Test {
 protected:
  TlsFiles create_files(const std::string& name) const {
    const Certificate authority = create_certificate_authority("authority");
    const Certificate node = create_certificate(authority, "node", {"127.0.0.1", "::1", "node.example"});
    std::filesystem::create_directories(directory / name);
    TlsFiles files{directory / name / "ca.pem", directory / name / "node.pem", directory / name / "node.key"};
    std::ofstream(files.authority) << authority.certificate_pem;
    std::ofstream(files.certificate) << node.certificate_pem;
    std::ofstream(files.private_key) << node.private_key_pem;
    return files;
  }

  TemporaryDirectory temporary_directory;
  std::filesystem::path directory = temporary_directory.get_path();
  TlsFiles files = create_files("cluster");
  Simulation simulation{1, {.socket_buffer_bytes = 30'000, .short_transfer_percent = 50}};
  SimulatedProcess& client_process = simulation.add_process("client");
  SimulatedProcess& server_process = simulation.add_process("server");
  TlsNetwork client_network{client_process, client_process, {files.authority}};
  TlsNetwork server_network{server_process, server_process, files};
  Address address = server_process.get_endpoint(1)[0];
  TestPeer client;
  TestPeer server;
  std::unique_ptr<Listener> listener = server_network.listen(0, address, server.create_accept_handler());
};

TEST_F(TlsNetworkTest, TransfersInBothDirectionsAndDeliversAllBytesBeforeTheClose) {
  server.read_size = 700;
  client.send(3'000'000);
  server.send(2'000'000);
  client.attach(client_network.connect(0, address));
  ASSERT_TRUE(simulation.run_until([&] { return client.received_bytes + server.received_bytes == 5'000'000; }));
  client.send(5000);
  simulation.run_for(20us);
  client.socket.reset();
  ASSERT_TRUE(simulation.run_until([&] { return server.close_reason.has_value(); }));
  EXPECT_EQ(server.received_bytes, 3'005'000);
  EXPECT_EQ(client.wrong_byte_count + server.wrong_byte_count, 0);
}

TEST_F(TlsNetworkTest, NodeConnectsWithItsProtocolList) {
  TlsNetwork node_network(client_process, client_process, files);
  client.send(1000);
  client.attach(node_network.connect(0, address));
  EXPECT_TRUE(simulation.run_until([&] { return server.received_bytes == 1000; }));
  client.socket.reset();
}

TEST_F(TlsNetworkTest, ReplacesItsKeyAfterTheRecordLimitAndLosesNothing) {
  LinkEmulator emulator({.port_rates_mbit_s = {0}});
  EmulatedNetwork counted_network(client_process, client_process, emulator);
  TlsNetwork updating_network(client_process, counted_network, {files.authority}, 4);
  client.attach(updating_network.connect(0, address));
  simulation.run_for(100ms);
  const uint64_t handshake_bytes = emulator.get_sent_bytes(0);
  for (int i = 0; i < 20; ++i) {
    client.send(100);
    server.send(100);
    simulation.run_for(10ms);
  }
  // A record adds 22 bytes to its content, and a KeyUpdate message has 5.
  EXPECT_EQ(emulator.get_sent_bytes(0) - handshake_bytes, 20 * (100 + 22) + 20 / 4 * (5 + 22));
  client.send(3'000'000);
  ASSERT_TRUE(simulation.run_until([&] { return server.received_bytes == client.requested_bytes; }));
  EXPECT_EQ(client.received_bytes, server.requested_bytes);
  EXPECT_EQ(client.wrong_byte_count + server.wrong_byte_count, 0);
  client.socket.reset();
}

TEST_F(TlsNetworkTest, ErrorOfAnotherOpenSslUserClosesNothing) {
  client.attach(client_network.connect(0, address));
  for (int i = 0; i < 5; ++i) {
    ERR_raise(ERR_LIB_ASN1, ERR_R_NESTED_ASN1_ERROR);
    client.send(50'000);
    simulation.run_for(10ms);
  }
  EXPECT_EQ(server.close_reason, std::nullopt);
  EXPECT_EQ(server.received_bytes, client.requested_bytes);
}

TEST_F(TlsNetworkTest, ClientSendsNothingToAServerOfAnotherAuthority) {
  TlsNetwork other_network(client_process, client_process, {create_files("other").authority});
  client.send(100);
  client.attach(other_network.connect(0, address));
  simulation.run_for(1s);
  EXPECT_THAT(client.close_reason, testing::Optional(HasSubstr("certificate is not trusted")));
  EXPECT_EQ(client.sent_bytes, 0);
}

TEST_F(TlsNetworkTest, ServerRefusesPlaintext) {
  client.send(1000);
  client.attach(client_process.connect(0, address));
  simulation.run_for(1s);
  EXPECT_THAT(server.close_reason, testing::Optional(HasSubstr("TLS failed")));
  EXPECT_EQ(server.received_bytes, 0);
}

TEST_F(TlsNetworkTest, ErrorNamesAMissingFileAndAWrongKey) {
  const auto load = [&](const TlsFiles& wrong_files) {
    return [&, wrong_files] { TlsNetwork(client_process, client_process, wrong_files); };
  };
  EXPECT_THAT(load({directory / "missing.pem"}), testing::ThrowsMessage<Error>(HasSubstr("missing.pem: No such")));
  EXPECT_THAT(load({files.authority, files.certificate, create_files("other").private_key}),
              testing::ThrowsMessage<Error>(HasSubstr("other/node.key: key values mismatch")));
}

}  // namespace
}  // namespace eagerpipe
