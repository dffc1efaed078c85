#include "traffic/flow.h"

#include <algorithm>
#include <utility>

namespace eagerpipe::traffic {
namespace {

constexpr uint32_t kFirstBulkStep = 4;
constexpr uint16_t kTlsHandshakeBytes = 420;
constexpr uint16_t kQuicDatagramBytes = 1250;
/// The part of a ClientHello that fits in one Initial packet.
constexpr uint16_t kQuicCryptoBytes = 1150;

/// Takes successive bounded values from 64 random bits.
class RandomDigits {
 public:
  explicit RandomDigits(uint64_t bits) : bits_(bits) {}

  uint32_t take_below(uint32_t limit) {
    const auto product = static_cast<__uint128_t>(bits_) * limit;
    bits_ = static_cast<uint64_t>(product);
    return static_cast<uint32_t>(product >> 64);
  }

 private:
  uint64_t bits_;
};

Flow make_endpoints(uint64_t id, uint32_t client_count) {
  Flow flow{.id = id};
  RandomDigits digits(flow.hash(1));
  flow.is_ipv6 = digits.take_below(5) == 0;
  flow.client_port = 32768 + digits.take_below(28232);
  flow.client_index = digits.take_below(client_count);
  // Log-uniform, which is Zipf's law with exponent 1.
  const uint32_t magnitude = 1U << digits.take_below(17);
  flow.server_index = magnitude + digits.take_below(magnitude);
  return flow;
}

/// A third of the clients offer a post-quantum key share, which needs a second packet.
uint16_t draw_client_hello_bytes(RandomDigits& digits) {
  return digits.take_below(3) == 0 ? 1750 + 32 * digits.take_below(4) : 517;
}

uint32_t get_final_shortfall(const Flow& flow) {
  return flow.hash(3) % (flow.segment_bytes - 64);
}

/// Appends the packets of one TCP step, and tracks both directions' sequence numbers.
class TcpStepBuilder {
 public:
  TcpStepBuilder(const Flow& flow, Step& step) : flow_(flow), step_(step) {}

  void skip(bool is_from_server, uint32_t byte_count) { sequences_[is_from_server] += byte_count; }

  void add_control(bool is_from_server, uint8_t flags) {
    add({.tcp_flags = flags, .is_from_server = is_from_server});
    skip(is_from_server, (flags & (kTcpSyn | kTcpFin)) != 0 ? 1 : 0);
  }

  void add_message(bool is_from_server, Content content, uint16_t message_bytes) {
    uint8_t unacknowledged_count = 0;
    for (uint16_t offset = 0; offset < message_bytes;) {
      const uint16_t size = std::min<uint16_t>(flow_.segment_bytes, message_bytes - offset);
      const bool is_last = offset + size == message_bytes;
      add({.payload_bytes = size,
           .message_offset = offset,
           .message_bytes = message_bytes,
           .content = content,
           .tcp_flags = static_cast<uint8_t>(is_last ? kTcpAck | kTcpPsh : kTcpAck),
           .is_from_server = is_from_server});
      skip(is_from_server, size);
      offset += size;
      if (++unacknowledged_count == flow_.ack_interval || is_last) {
        add_control(!is_from_server, kTcpAck);
        unacknowledged_count = 0;
      }
    }
  }

 private:
  void add(Packet packet) {
    packet.sequence = sequences_[packet.is_from_server];
    packet.acknowledgment = sequences_[!packet.is_from_server];
    step_.packets[step_.packet_count++] = packet;
  }

  const Flow& flow_;
  Step& step_;
  std::array<uint32_t, 2> sequences_{};
};

/// Affects each segment of a bulk step with a probability of 1%: it is retransmitted, or swapped with the next.
void disorder_segments(const Flow& flow, uint32_t step_index, Step& step) {
  RandomDigits digits(flow.hash(uint64_t{step_index} << 8));
  if (digits.take_below(100) >= flow.burst_length) {
    return;
  }
  Packet& first = step.packets[0];
  if (digits.take_below(2) == 0 && step.packets[1].content == Content::kBulk) {
    first.is_disordered = true;
    std::swap(first, step.packets[1]);
  } else {
    Packet& copy = step.packets[step.packet_count++];
    copy = first;
    copy.is_disordered = true;
  }
}

void build_tcp_close(const Flow& flow, TcpStepBuilder& builder) {
  const uint64_t bits = flow.hash(4);
  const bool does_server_close = (bits & 1) != 0;
  builder.add_control(does_server_close, kTcpFin | kTcpAck);
  if ((bits >> 1) % 10 == 0) {
    builder.add_control(!does_server_close, kTcpRst | kTcpAck);
  } else {
    builder.add_control(!does_server_close, kTcpFin | kTcpAck);
    builder.add_control(does_server_close, kTcpAck);
  }
}

void build_tcp_step(const Flow& flow, uint32_t step_index, Step& step) {
  TcpStepBuilder builder(flow, step);
  const uint16_t handshake_bytes = flow.application == Application::kHttp ? 0 : kTlsHandshakeBytes;
  builder.skip(false, (step_index > 0 ? 1 : 0) + (step_index > 2 ? flow.request_bytes : 0));
  builder.skip(true, step_index > 1 ? 1 : 0);
  if (step_index < 2) {
    builder.add_control(step_index == 1, step_index == 1 ? kTcpSyn | kTcpAck : kTcpSyn);
    if (flow.application == Application::kRefusedSyn) {
      builder.add_control(true, kTcpRst | kTcpAck);
    }
  } else if (step_index == 2) {
    builder.add_control(false, kTcpAck);
    builder.add_message(false, Content::kFirstMessage, flow.request_bytes);
  } else if (step_index == 3) {
    builder.add_message(true, Content::kFirstMessage, flow.response_bytes);
    builder.add_message(false, Content::kHandshake, handshake_bytes);
  } else {
    builder.skip(false, handshake_bytes);
    builder.skip(true, flow.response_bytes);
    if (step_index + 1 == flow.step_count) {
      builder.skip(!flow.is_upload, flow.get_bulk_bytes());
      build_tcp_close(flow, builder);
      return;
    }
    const uint32_t burst_bytes = uint32_t{flow.segment_bytes} * flow.burst_length;
    const uint32_t shortfall = step_index + 2 == flow.step_count ? get_final_shortfall(flow) : 0;
    builder.skip(!flow.is_upload, (step_index - kFirstBulkStep) * burst_bytes);
    builder.add_message(!flow.is_upload, Content::kBulk, burst_bytes - shortfall);
    disorder_segments(flow, step_index, step);
  }
}

Packet& add_datagram(Step& step, uint32_t step_index, bool is_from_server, Content content, uint16_t payload_bytes) {
  const auto number = static_cast<uint32_t>(step_index * step.packets.size() + step.packet_count);
  return step.packets[step.packet_count++] = {.sequence = number,
                                              .payload_bytes = payload_bytes,
                                              .message_bytes = payload_bytes,
                                              .content = content,
                                              .is_from_server = is_from_server};
}

void build_quic_step(const Flow& flow, uint32_t step_index, Step& step) {
  if (step_index < 2) {
    const uint16_t message_bytes = step_index == 0 ? flow.request_bytes : flow.response_bytes;
    for (uint16_t offset = 0; offset < message_bytes; offset += kQuicCryptoBytes) {
      Packet& packet = add_datagram(step, step_index, step_index == 1, Content::kFirstMessage, kQuicDatagramBytes);
      packet.message_offset = offset;
      packet.message_bytes = std::min<uint16_t>(kQuicCryptoBytes, message_bytes - offset);
    }
  } else if (step_index == 2) {
    add_datagram(step, step_index, true, Content::kHandshake, kQuicDatagramBytes);
    add_datagram(step, step_index, true, Content::kHandshake, kQuicDatagramBytes);
    add_datagram(step, step_index, false, Content::kHandshake, 110);
  } else {
    for (uint8_t index = 1; index <= flow.burst_length; ++index) {
      add_datagram(step, step_index, !flow.is_upload, Content::kBulk, kQuicDatagramBytes);
      if (index % flow.ack_interval == 0) {
        add_datagram(step, step_index, flow.is_upload, Content::kBulk, 33);
      }
    }
  }
}

}  // namespace

uint32_t Flow::get_bulk_bytes() const {
  return (step_count - kFirstBulkStep - 1) * segment_bytes * burst_length - get_final_shortfall(*this);
}

Flow make_transaction(uint64_t id, Application application, uint32_t client_count) {
  static constexpr std::array<uint16_t, 4> kProbedPorts{443, 80, 8080, 5228};
  Flow flow = make_endpoints(id, client_count);
  flow.application = application;
  flow.server_port = application == Application::kDns   ? 53
                     : application == Application::kNtp ? 123
                                                        : kProbedPorts[flow.server_index % kProbedPorts.size()];
  return flow;
}

Flow make_session(uint64_t id, uint32_t step_count, uint8_t burst_length, uint32_t client_count) {
  static constexpr std::array<uint16_t, 4> kSegmentSizes{1448, 1448, 1428, 1368};
  Flow flow = make_endpoints(id, client_count);
  RandomDigits digits(flow.hash(2));
  flow.step_count = step_count;
  flow.burst_length = burst_length;
  flow.ack_interval = digits.take_below(2) == 0 ? 1 : 2;
  flow.segment_bytes = kSegmentSizes[digits.take_below(kSegmentSizes.size())] - (flow.is_ipv6 ? 20 : 0);
  flow.is_upload = digits.take_below(10) == 0;
  flow.server_port = 443;
  // Sessions are 46% of all flows, so each of these 46 values is 1%.
  const uint32_t percentile = digits.take_below(46);
  if (percentile < 30) {
    flow.application = Application::kTls;
    flow.request_bytes = draw_client_hello_bytes(digits);
    flow.response_bytes = 2800 + digits.take_below(2000);
  } else if (percentile < 38) {
    flow.application = Application::kHttp;
    flow.server_port = 80;
    flow.is_upload = false;
    flow.request_bytes = 400 + digits.take_below(500);
    flow.response_bytes = 280 + digits.take_below(200);
  } else if (percentile < 42) {
    flow.application = Application::kQuic;
    flow.request_bytes = draw_client_hello_bytes(digits);
    flow.response_bytes = 90;
  } else if (percentile < 43) {
    flow.application = Application::kSsh;
    flow.server_port = 22;
    flow.request_bytes = 1550;
    flow.response_bytes = 1120;
  } else {
    flow.application = Application::kMedia;
    flow.server_port = 16384 + digits.take_below(16384);
    flow.segment_bytes = 172 + digits.take_below(900);
  }
  return flow;
}

Flow make_datagram_flow(uint64_t id, uint16_t payload_bytes, uint32_t client_count) {
  Flow flow = make_endpoints(id, client_count);
  flow.is_ipv6 = false;
  flow.server_port = 16384 + flow.hash(2) % 16384;
  flow.segment_bytes = payload_bytes;
  return flow;
}

void build_step(const Flow& flow, uint32_t step_index, Step& step) {
  step.packet_count = 0;
  if (flow.is_tcp()) {
    build_tcp_step(flow, step_index, step);
  } else if (flow.application == Application::kQuic) {
    build_quic_step(flow, step_index, step);
  } else if (flow.application == Application::kMedia) {
    for (uint8_t index = 0; index < flow.burst_length; ++index) {
      add_datagram(step, step_index, index % 2 == 1, Content::kBulk, flow.segment_bytes);
    }
  } else {
    // The writer of a DNS message decides its length.
    const uint16_t payload_bytes = flow.application == Application::kNtp ? 48 : 56;
    add_datagram(step, step_index, false, Content::kFirstMessage, payload_bytes);
    add_datagram(step, step_index, true, Content::kFirstMessage, payload_bytes);
  }
}

}  // namespace eagerpipe::traffic
