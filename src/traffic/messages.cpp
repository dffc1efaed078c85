#include "traffic/messages.h"

#include <algorithm>
#include <string>

#include <fmt/format.h>

#include "traffic/payload_pool.h"

namespace eagerpipe::traffic {
namespace {

using namespace std::string_view_literals;

template <class Options>
auto select_option(const Options& options, uint64_t bits) {
  return options[bits % options.size()];
}

/// The labels of a server's name, under the domains that RFC 2606 reserves.
std::array<std::string, 3> get_name_labels(uint32_t server_index) {
  static constexpr std::array kHosts{"www", "api", "cdn", "static", "mail", "img", "login", "video"};
  static constexpr std::array kSyllables{"ba",  "ko", "mi", "ra",  "tel", "no", "su", "ve",
                                         "lin", "da", "po", "ger", "fi",  "zu", "ne", "sto"};
  std::string site;
  for (uint32_t digits = server_index / 4 + 16; digits != 0; digits /= 16) {
    site += select_option(kSyllables, digits);
  }
  const uint64_t bits = mix_bits(server_index);
  return {select_option(kHosts, bits), site, server_index / 4 % 3 == 0 ? "test" : "example"};
}

std::string get_server_name(const Flow& flow) {
  return fmt::format("{}", fmt::join(get_name_labels(flow.server_index), "."));
}

size_t get_remaining_bytes(const WireWriter& writer, const uint8_t* end) {
  return end - writer.get_position();
}

struct Extension {
  uint16_t type;
  std::string_view body;
};

constexpr uint16_t kServerNameType = 0;
constexpr uint16_t kAlpnType = 16;
constexpr uint16_t kKeyShareType = 51;

/// An empty body of these three types is written per flow.
constexpr std::array<Extension, 13> kExtensions{{
    {kServerNameType, ""},
    {kAlpnType, ""},
    {kKeyShareType, ""},
    {10, "\x00\x08\x11\xec\x00\x1d\x00\x17\x00\x18"sv},
    {13, "\x00\x10\x04\x03\x08\x04\x04\x01\x05\x03\x08\x05\x05\x01\x08\x06\x06\x01"sv},
    {43, "\x04\x03\x04\x03\x03"sv},
    {45, "\x01\x01"sv},
    {11, "\x01\x00"sv},
    {23, ""},
    {0xff01, "\x00"sv},
    {35, ""},
    {5, "\x01\x00\x00\x00\x00"sv},
    {18, ""},
}};

constexpr std::array<uint16_t, 15> kCipherSuites{0x1301, 0x1302, 0x1303, 0xc02b, 0xc02f, 0xc02c, 0xc030, 0xcca9,
                                                 0xcca8, 0xc013, 0xc014, 0x009c, 0x009d, 0x002f, 0x0035};

void write_key_share(WireWriter& writer, uint16_t group, size_t key_bytes, uint64_t key) {
  writer.write_u16(group);
  writer.write_u16(key_bytes);
  fill_random(writer.skip(key_bytes), key);
}

void write_extension_body(WireWriter& writer, const Flow& flow, const Extension& extension) {
  if (extension.type == kServerNameType) {
    writer.write_with_length([&] {
      writer.write_u8(0);
      writer.write_with_length([&] { writer.write_text(get_server_name(flow)); });
    });
  } else if (extension.type == kAlpnType) {
    writer.write_with_length(
        [&] { writer.write_text(flow.application == Application::kQuic ? "\x02h3" : "\x02h2\x08http/1.1"); });
  } else if (extension.type == kKeyShareType) {
    writer.write_with_length([&] {
      if (flow.request_bytes > 1700) {
        write_key_share(writer, 0x11ec, 1216, flow.hash(10));
      }
      write_key_share(writer, 0x001d, 32, flow.hash(11));
    });
  } else {
    writer.write_text(extension.body);
  }
}

/// Writes a hello up to its session identifier, which QUIC leaves empty.
void write_hello_start(WireWriter& writer, const Flow& flow, uint8_t type, size_t message_bytes) {
  writer.write_u32(uint32_t{type} << 24 | (message_bytes - 4));
  writer.write_u16(0x0303);
  fill_random(writer.skip(32), flow.hash(12 + type));
  const uint8_t session_id_bytes = flow.application == Application::kQuic ? 0 : 32;
  writer.write_u8(session_id_bytes);
  fill_random(writer.skip(session_id_bytes), flow.hash(12));
}

/// Each client host has one of eight profiles. Half of them act like Chrome: GREASE and a random extension order.
void write_client_hello(WireWriter& writer, const Flow& flow, const uint8_t* end) {
  const size_t profile = mix_bits(flow.client_index) % 8;
  const bool is_randomized = profile < 4;
  const uint16_t grease = 0x0a0a + 0x1010 * (flow.hash(15) % 16);
  auto extensions = kExtensions;
  const size_t extension_count = extensions.size() - profile % 3;
  for (size_t index = 1; is_randomized && index < extension_count; ++index) {
    std::swap(extensions[index], extensions[flow.hash(32 + index) % (index + 1)]);
  }

  write_hello_start(writer, flow, 1, get_remaining_bytes(writer, end));
  writer.write_with_length([&] {
    if (is_randomized) {
      writer.write_u16(grease);
    }
    const size_t suite_count = flow.application == Application::kQuic ? 3 : kCipherSuites.size() - profile;
    std::for_each_n(kCipherSuites.begin(), suite_count, [&](uint16_t suite) { writer.write_u16(suite); });
  });
  writer.write_u16(0x0100);  // One compression method: none.
  writer.write_with_length([&] {
    if (is_randomized) {
      writer.write_u32(uint32_t{grease} << 16);
    }
    for (const Extension& extension : std::span(extensions).first(extension_count)) {
      writer.write_u16(extension.type);
      writer.write_with_length([&] { write_extension_body(writer, flow, extension); });
    }
    writer.write_u16(21);  // Padding.
    writer.write_with_length([&] { writer.write_zeros(get_remaining_bytes(writer, end)); });
  });
}

void write_server_hello(WireWriter& writer, const Flow& flow) {
  write_hello_start(writer, flow, 2, flow.application == Application::kQuic ? 90 : 122);
  writer.write_text("\x13\x01\x00\x00\x2e\x00\x2b\x00\x02\x03\x04\x00\x33\x00\x24"sv);
  write_key_share(writer, 0x001d, 32, flow.hash(16));
}

void write_tls_flight(WireWriter& writer, const Flow& flow, bool is_from_server, const uint8_t* end) {
  if (is_from_server) {
    writer.write_text("\x16\x03\x03");
    writer.write_with_length([&] { write_server_hello(writer, flow); });
    writer.write_text("\x14\x03\x03\x00\x01\x01\x17\x03\x03"sv);
    writer.write_with_length([&] { fill_random(writer.skip(get_remaining_bytes(writer, end)), flow.hash(17)); });
  } else {
    writer.write_text("\x16\x03\x01");
    writer.write_with_length([&] { write_client_hello(writer, flow, end); });
  }
}

void write_http_head(WireWriter& writer, const Flow& flow, bool is_from_server, const uint8_t* end) {
  static constexpr std::array kUserAgents{
      "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/124.0 Safari/537.36",
      "Mozilla/5.0 (X11; Linux x86_64; rv:125.0) Gecko/20100101 Firefox/125.0", "curl/7.88.1",
      "Debian APT-HTTP/1.3 (2.6.1)"};
  const bool is_text = has_text_body(flow);
  if (is_from_server) {
    writer.write_text(
        fmt::format("HTTP/1.1 200 OK\r\nServer: nginx\r\nDate: Mon, 01 Jan 2024 00:00:00 GMT\r\nContent-Type: {}\r\n"
                    "Content-Length: {}\r\nConnection: keep-alive\r\nCache-Control: max-age=3600\r\nSet-Cookie: id=",
                    is_text ? "text/plain" : "application/octet-stream", flow.get_bulk_bytes()));
  } else {
    writer.write_text(fmt::format(
        "GET /assets/{:x}.{} HTTP/1.1\r\nHost: {}\r\nUser-Agent: {}\r\nAccept: */*\r\n"
        "Accept-Language: en-US,en;q=0.9\r\nAccept-Encoding: gzip, deflate\r\nCookie: id=",
        flow.hash(18), is_text ? "txt" : "bin", get_server_name(flow), select_option(kUserAgents, flow.client_index)));
  }
  fill_text(writer.skip(get_remaining_bytes(writer, end) - 4), flow.hash(19));
  writer.write_text("\r\n\r\n");
}

/// A banner, and an opaque packet in the role of the key exchange.
void write_ssh_start(WireWriter& writer, const Flow& flow, bool is_from_server, const uint8_t* end) {
  writer.write_text(is_from_server ? "SSH-2.0-OpenSSH_9.2p1 Debian-2\r\n" : "SSH-2.0-OpenSSH_9.6\r\n");
  writer.write_u32(get_remaining_bytes(writer, end) - 4);
  fill_random(writer.skip(get_remaining_bytes(writer, end)), flow.hash(is_from_server ? 20 : 21));
}

}  // namespace

uint32_t get_server_address(uint32_t server_index) {
  // 198.18.0.0/15 is reserved for benchmarks. The odd factor permutes its 2^17 addresses.
  return 0xc6120000 | (server_index * 40503 & 0x1ffff);
}

void write_server_address(WireWriter& writer, uint32_t address, bool is_ipv6) {
  if (is_ipv6) {
    writer.write_u64(0x2001'0db8'0000'0001);
    writer.write_u32(0);
  }
  writer.write_u32(address);
}

void write_dns_message(WireWriter& writer, const Flow& flow, bool is_response) {
  const uint64_t bits = flow.hash(22);
  const bool is_aaaa = (bits >> 16) % 3 == 0;
  const bool is_unknown_name = (bits >> 24) % 20 == 0;
  const uint16_t answer_count = is_response && !is_unknown_name ? 1 + flow.server_index % 3 : 0;
  const uint32_t type_and_class = is_aaaa ? 0x001c0001 : 0x00010001;
  writer.write_u16(bits);
  writer.write_u16(!is_response ? 0x0100 : is_unknown_name ? 0x8183 : 0x8180);
  writer.write_u16(1);
  writer.write_u16(answer_count);
  writer.write_u32(0);
  for (const std::string& label : get_name_labels(flow.server_index)) {
    writer.write_u8(label.size());
    writer.write_text(label);
  }
  writer.write_u8(0);
  writer.write_u32(type_and_class);
  for (uint16_t index = 0; index < answer_count; ++index) {
    writer.write_u16(0xc00c);  // Points to the question's name.
    writer.write_u32(type_and_class);
    writer.write_u32(30 + (bits >> 40) % 300);
    writer.write_with_length(
        [&] { write_server_address(writer, get_server_address(flow.server_index) ^ index, is_aaaa); });
  }
}

void write_first_message(WireWriter& writer, const Flow& flow, bool is_from_server) {
  const uint8_t* const end = writer.get_position() + (is_from_server ? flow.response_bytes : flow.request_bytes);
  if (flow.application == Application::kTls) {
    write_tls_flight(writer, flow, is_from_server, end);
  } else if (flow.application == Application::kHttp) {
    write_http_head(writer, flow, is_from_server, end);
  } else if (flow.application == Application::kSsh) {
    write_ssh_start(writer, flow, is_from_server, end);
  } else if (is_from_server) {
    write_server_hello(writer, flow);
  } else {
    write_client_hello(writer, flow, end);
  }
}

bool has_text_body(const Flow& flow) {
  return flow.application == Application::kHttp && flow.server_index % 2 == 0;
}

}  // namespace eagerpipe::traffic
