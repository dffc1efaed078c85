#include "stages/reassembly/payload_filter.h"

#include <numeric>

#include <gmock/gmock.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

/// Returns what is forwarded of one TCP direction's `segments`.
std::string forward_segments(const std::vector<std::string>& segments, std::string_view settings_json = "{}") {
  PcapBuilder pcap;
  uint32_t sequence_number = 1;
  for (const std::string& segment : segments) {
    pcap.add(make_tcp_frame(kToServer, 0, sequence_number, segment));
    sequence_number += segment.size();
  }
  return reassemble(pcap.bytes, settings_json).flows.at(0).payloads[kToServer];
}

TEST(PayloadFilter, ForwardsPrefixOfEncryptedProtocols) {
  const std::string bulk(50'000, 'x');
  const std::string client_hello = encode32(0x16030102) + encode16(0x0001) + encode8(0) + encode16(508);
  EXPECT_EQ(forward_segments({client_hello, bulk, bulk}).size(), 32768);
  EXPECT_EQ(forward_segments({encode32(0x16030302) + encode16(0x000b), bulk}).size(), 512);
  EXPECT_EQ(forward_segments({"SSH-2.0-x\r\n", bulk}).size(), 1024);
  EXPECT_EQ(forward_segments({client_hello, bulk}, R"({"forward_payload": "all"})").size(), 50'009);
}

TEST(PayloadFilter, ForwardsTheHandshakeRecordsOfATlsServer) {
  const auto make_record = [](uint8_t type, const std::string& content) {
    return encode8(type) + encode16(0x0303) + encode16(content.size()) + content;
  };
  const std::string hello = make_record(22, encode8(2) + std::string(90, 'h'));
  const std::string handshake = hello + make_record(22, std::string(9000, 'c')) + make_record(20, encode8(1));
  const std::string data = make_record(23, std::string(16'000, 'x'));
  EXPECT_EQ(forward_segments({handshake.substr(0, 1400), handshake.substr(1400) + data, data}),
            handshake + data.substr(0, 6));
  // The size of a record whose header spans segments is not known.
  const std::string all = handshake + data + data + data;
  EXPECT_EQ(forward_segments({all.substr(0, hello.size() + 2), all.substr(hello.size() + 2), data}).size(),
            hello.size() + 65'536);
}

TEST(PayloadFilter, ForwardsHttpBodiesForFileHashes) {
  const std::string post = "POST / HTTP/1.1\r\nContent-Length: 4\r\n\r\n";
  EXPECT_EQ(forward_segments({post, "body"}), post);
  EXPECT_EQ(forward_segments({post, "body"}, R"({"forward_payload": "files"})"), post + "body");
}

TEST(PayloadFilter, OmitsHttpBodiesOfKnownLength) {
  const std::string post = "POST / HTTP/1.1\r\ncontent-LENGTH: 20000\r\n\r\n";
  const std::string get = "GET / HTTP/1.1\r\n\r\n";
  const std::string half(10'000, 'x');
  EXPECT_EQ(forward_segments({get + post, half, half + get, get}), get + post + "<20000>" + get + get);
  const std::string ok = "HTTP/1.1 200 OK\r\nContent-Length: 20000\r\n\r\n";
  const std::string interim = "HTTP/1.1 100 Continue\r\n\r\n";
  EXPECT_EQ(forward_segments({interim, ok + half, half, ok}), interim + ok + "xxxxxxxx<19992>" + ok);
}

TEST(PayloadFilter, ForwardsEverythingWhenHttpFramingIsUncertain) {
  const std::string ok = "HTTP/1.1 200 OK\r\nContent-Length: 500\r\n\r\n";
  const std::string body(500, 'x');
  const std::vector<std::vector<std::string>> cases{
      {ok, ok, body},             // The first answers HEAD.
      {ok + "HT", ok.substr(2)},  // The same, split inside the version.
      {ok.substr(0, 20), ok.substr(20), body},
      {"HTTP/1.1 200 OK\r\nContent-Length: 500\r\nTransfer-Encoding: chunked\r\n\r\n", body},
      {"POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 500\r\n\r\n", body},
      {"HTTP/1.0 200 OK\r\n\r\n", body},
      {"the middle of a body", ok, body},
  };
  for (const auto& segments : cases) {
    EXPECT_EQ(forward_segments(segments), std::accumulate(segments.begin(), segments.end(), std::string()));
  }
}

TEST(PayloadFilter, ForwardsLateDatagramsOnlyIfDnsOrQuicHandshake) {
  const std::string short_header(100, '\x41');
  EXPECT_TRUE(is_datagram_decodable(to_bytes(short_header), 8));
  EXPECT_FALSE(is_datagram_decodable(to_bytes(short_header), 9));
  EXPECT_TRUE(is_datagram_decodable(to_bytes(encode8(0xc0) + encode32(1) + short_header), 9));
  EXPECT_TRUE(is_datagram_decodable(to_bytes(encode32(0x12340100) + encode32(0x10000) + make_zeros(9)), 9));
}

TEST(PayloadFilter, ForwardsAllOfTheLargestClientHello) {
  const std::string head = encode32(0x16030140) + encode8(0) + encode32(0x01010000);
  const std::string half(33'000, 'x');
  for (const size_t size : {6, 9}) {
    EXPECT_EQ(forward_segments({head.substr(0, size), head.substr(size) + half, half}).size(), 66'009);
  }
}

TEST(PayloadFilter, ForwardsALateDnsResponseWithoutRecords) {
  EXPECT_TRUE(is_datagram_decodable(to_bytes(encode32(0x1234a800) + make_zeros(8)), 9));
}

}  // namespace
}  // namespace eagerpipe::testing
