#include "packets/packet_filter.h"

#include <pcap/pcap.h>

#include "archive/chunk_filter.h"
#include "base/diagnostics.h"
#include "base/error.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe {
namespace {

/// An expression that none of these link types takes is malformed: Ethernet, Linux cooked version 2, and radiotap.
constexpr std::array<uint16_t, 3> kCommonLinkTypes{1, 276, 127};

}  // namespace

PacketFilter::PacketFilter(const PacketFilterOptions& options)
    : times_(options.times), expression_(options.expression), hosts_(options.hosts) {
  if (options.hosts.size() <= PacketSelection::kMaxHostCount) {
    selection_.hosts = options.hosts;
  }
  std::string error;
  bool is_valid = expression_.empty();
  for (auto type = kCommonLinkTypes.rbegin(); type != kCommonLinkTypes.rend() && !expression_.empty(); ++type) {
    const Program program = compile_expression(*type, error);
    add_to_selection(*type, program);
    is_valid |= program != nullptr;
  }
  if (!is_valid) {
    throw Error(ExitCode::kUsage, fmt::format("--filter {:?} is invalid: {}", expression_, error));
  }
}

PacketFilter::Program PacketFilter::compile_expression(uint16_t link_type, std::string& error) const {
  // libpcap converts a file's link type, and compiles for a file and not for this machine, only if it opens one.
  Bytes header = encode(uint32_t{0xa1b2c3d4}, uint16_t{2}, uint16_t{4}, uint64_t{0}, uint32_t{0}, uint32_t{link_type});
  std::array<char, PCAP_ERRBUF_SIZE> message{};
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> handle(
      pcap_fopen_offline(fmemopen(header.data(), header.size(), "r"), message.data()), pcap_close);
  Program program(new bpf_program{}, [](bpf_program* code) {
    pcap_freecode(code);
    delete code;
  });
  if (!handle || pcap_compile(handle.get(), program.get(), expression_.c_str(), 1, 0) != 0) {
    error = handle ? pcap_geterr(handle.get()) : message.data();
    return nullptr;
  }
  return program;
}

bool PacketFilter::matches_expression(const CapturedPacket& packet) {
  const auto [program, is_new] = programs_.try_emplace(packet.link_type);
  if (std::string error; is_new) {
    program->second = compile_expression(packet.link_type, error);
    add_to_selection(packet.link_type, program->second);
    if (program->second == nullptr) {
      print_diagnostic("eagerpipe: --filter selects no packet of link type {}: {}\n", packet.link_type, error);
    }
  }
  const pcap_pkthdr header{{}, static_cast<uint32_t>(packet.bytes.size()), packet.wire_bytes};
  return program->second != nullptr && pcap_offline_filter(program->second.get(), &header, packet.bytes.data()) != 0;
}

void PacketFilter::add_to_selection(uint16_t link_type, const Program& program) {
  if (program == nullptr || selection_.programs.size() == PacketSelection::kMaxProgramCount) {
    return;
  }
  const ByteView bytes(reinterpret_cast<const uint8_t*>(program->bf_insns), program->bf_len * sizeof(bpf_insn));
  if (is_bounded_program(bytes)) {
    selection_.programs[link_type].assign(bytes.begin(), bytes.end());
  }
}

}  // namespace eagerpipe
