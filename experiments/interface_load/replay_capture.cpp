// Sends the packets of a pcap file to an interface at a given rate, from several threads. tcpreplay stops near 3 Gb/s.
// Each thread repeats its own part of the file. It prints the packets and the rate that it has sent.
#include <atomic>
#include <thread>

#include <CLI/CLI.hpp>
#include <fmt/core.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>

#include "base/files.h"
#include "base/time.h"
#include "stages/packet_parsing/capture_reader.h"

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kBatchSize = 64;

struct Options {
  std::string path;
  std::string interface;
  double rate_gbit_s = 10;
  double duration_s = 5;
  size_t thread_count = 4;
};

std::atomic<uint64_t> total_packet_count;
std::atomic<uint64_t> total_byte_count;

void send_packets(const Options& options, std::span<mmsghdr> messages) {
  const int descriptor = ::socket(AF_PACKET, SOCK_RAW, 0);
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_ifindex = static_cast<int>(::if_nametoindex(options.interface.c_str()))};
  check_file_operation(::bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0, "bind to",
                       options.interface);
  const double bytes_per_s = options.rate_gbit_s * 1e9 / 8 / static_cast<double>(options.thread_count);
  const TimePoint start_time = Clock::now();
  uint64_t byte_count = 0;
  for (size_t index = 0; Clock::now() < start_time + from_seconds(options.duration_s); index %= messages.size()) {
    std::this_thread::sleep_until(start_time + from_seconds(static_cast<double>(byte_count) / bytes_per_s));
    const int count = ::sendmmsg(descriptor, &messages[index], std::min(kBatchSize, messages.size() - index), 0);
    check_file_operation(count > 0, "send to", options.interface);
    for (const size_t end_index = index + count; index < end_index; ++index) {
      byte_count += messages[index].msg_len;
    }
    total_packet_count += count;
  }
  total_byte_count += byte_count;
}

void replay_capture(const Options& options) {
  const std::string capture = read_file(options.path);
  std::vector<iovec> packets;
  ByteView input = to_bytes(capture);
  for (CaptureReader reader; !input.empty();) {
    if (CaptureReader::Item item; reader.read_item(input, CaptureReader::InputState::kEnded, item) &&
                                  item.outcome == CaptureParser::Outcome::kPacket) {
      packets.push_back({const_cast<uint8_t*>(item.packet.bytes.data()), item.packet.bytes.size()});
    }
  }
  std::vector<mmsghdr> messages(packets.size());
  for (size_t index = 0; index < packets.size(); ++index) {
    messages[index].msg_hdr = {.msg_iov = &packets[index], .msg_iovlen = 1};
  }
  const size_t part_size = messages.size() / options.thread_count;
  std::vector<std::jthread> threads(options.thread_count);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread(send_packets, options, std::span(messages).subspan(index * part_size, part_size));
  }
  threads.clear();
  fmt::print("offered {} packets, {:.1f} Gb/s\n", total_packet_count.load(),
             static_cast<double>(total_byte_count) * 8e-9 / options.duration_s);
}

}  // namespace
}  // namespace eagerpipe

int main(int argc, char** argv) {
  eagerpipe::Options options;
  CLI::App app("Send a capture's packets to an interface.");
  app.add_option("FILE", options.path)->required();
  app.add_option("INTERFACE", options.interface)->required();
  app.add_option("--rate-gbit-s", options.rate_gbit_s)->check(CLI::PositiveNumber);
  app.add_option("--duration-s", options.duration_s)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argc, argv);
  eagerpipe::replay_capture(options);
}
