// Flows are grouped in classes by size. A class has a number of lanes that take steps in turn, and a lane is a sequence
// of flows with equal step counts. One counter per class therefore determines the flow and its step.
#include "traffic/traffic_generator.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "traffic/frame_writer.h"
#include "traffic/wire_writer.h"

namespace eagerpipe {
namespace {

using traffic::Application;

constexpr size_t kRecordHeaderBytes = 16;
constexpr size_t kMinRecordBytes = kRecordHeaderBytes + traffic::kMinFrameBytes;
constexpr size_t kMaxRecordBytes = kRecordHeaderBytes + traffic::kMaxFrameBytes;
/// 2024-01-01T00:00:00Z.
constexpr uint32_t kStartTimeS = 1'704'067'200;
constexpr uint64_t kMinimumPacketFlowCount = 1024;
constexpr uint32_t kShortSessionStepCount = traffic::kMinSessionStepCount + 1;

struct FlowClass {
  /// Per Gb/s. Bulk classes fill the bytes that the short ones leave, in these proportions.
  uint32_t steps_per_s;
  uint32_t lanes_per_gbit_s;
  uint32_t min_step_count;
  uint32_t max_step_count;
  uint8_t min_burst_length;
  uint8_t max_burst_length;
};

constexpr size_t kDnsClass = 0;
constexpr size_t kOtherTransactionClass = 1;
constexpr size_t kFirstBulkClass = 3;
constexpr std::array<FlowClass, 7> kFlowClasses{{
    {400},
    {140},
    {2930, 400, traffic::kMinSessionStepCount, 9, 1, 2},   // About 10 kB in 1 s.
    {900, 200, 8, 40, 2, 4},                               // 80 kB in 5 s.
    {2400, 200, 64, 320, 3, 6},                            // 1 MB in 15 s.
    {5500, 160, 500, 2500, 4, traffic::kMaxBurstLength},   // 12 MB in 40 s.
    {5500, 60, 4000, 20000, 4, traffic::kMaxBurstLength},  // 100 MB in 120 s.
}};

constexpr uint32_t sum_step_rates(size_t first_class, size_t end_class) {
  uint32_t sum = 0;
  for (size_t index = first_class; index < end_class; ++index) {
    sum += kFlowClasses[index].steps_per_s;
  }
  return sum;
}

constexpr uint32_t kShortStepsPerS = sum_step_rates(0, kFirstBulkClass);
constexpr uint32_t kBulkStepsPerS = sum_step_rates(kFirstBulkClass, kFlowClasses.size());

/// Maps 32 random bits to the inclusive range.
uint32_t scale_to_range(uint32_t bits, uint32_t min, uint32_t max) {
  return min + static_cast<uint32_t>(uint64_t{bits} * (max - min + 1) >> 32);
}

size_t write_file_header(uint8_t* destination) {
  // Microseconds, version 2.4, snapshot length 262,144, Ethernet.
  static constexpr std::array<uint32_t, 6> kHeader{0xa1b2c3d4, 0x00040002, 0, 0, 262144, 1};
  std::memcpy(destination, kHeader.data(), sizeof kHeader);
  return sizeof kHeader;
}

}  // namespace

TrafficCounters& TrafficCounters::operator+=(const TrafficCounters& other) {
  byte_count += other.byte_count;
  packet_count += other.packet_count;
  flow_count += other.flow_count;
  dns_flow_count += other.dns_flow_count;
  tls_flow_count += other.tls_flow_count;
  http_flow_count += other.http_flow_count;
  quic_flow_count += other.quic_flow_count;
  ipv6_flow_count += other.ipv6_flow_count;
  tcp_segment_count += other.tcp_segment_count;
  disordered_segment_count += other.disordered_segment_count;
  return *this;
}

TrafficGenerator::TrafficGenerator(uint64_t seed, double bits_per_s, TrafficShape shape)
    : seed_(mix_bits(seed + 1)),
      random_state_(seed_),
      gbit_s_(bits_per_s * 1e-9),
      client_count_(static_cast<uint32_t>(std::clamp(gbit_s_ * 2000, 4.0, 1e6))),
      shape_(shape) {
  static_assert(kFlowClasses.size() == kFlowClassCount);
  EAGERPIPE_CHECK(bits_per_s > 0);
  select_step();
}

void TrafficGenerator::start_chunk(uint32_t byte_count, double time_factor) {
  EAGERPIPE_CHECK(remaining_bytes_ == 0 && byte_count >= kMinChunkBytes);
  remaining_bytes_ = byte_count;
  const double us_per_byte = 8e-3 / gbit_s_ * time_factor;
  if (us_per_byte < std::exchange(us_per_byte_, us_per_byte)) {
    // A slow stream would need minutes to send the short flows that its warm-up had no room for.
    next_short_step_us_ = std::max(next_short_step_us_, elapsed_us_);
  }
}

void TrafficGenerator::generate(MutableByteView destination) {
  EAGERPIPE_CHECK(destination.size() <= remaining_bytes_ - record_offset_);
  traffic::Step step;
  traffic::build_step(flow_, step_index_, step);
  while (!destination.empty()) {
    size_t record_bytes = 0;
    if (record_offset_ == 0 && destination.size() >= kMaxRecordBytes) {
      record_bytes = write_record(destination.data(), step);
      destination = destination.subspan(record_bytes);
    } else {
      std::array<uint8_t, kMaxRecordBytes> record;
      record_bytes = write_record(record.data(), step);
      const size_t size = std::min(record_bytes - record_offset_, destination.size());
      std::memcpy(destination.data(), record.data() + record_offset_, size);
      destination = destination.subspan(size);
      record_offset_ += size;
      if (record_offset_ < record_bytes) {
        return;
      }
      record_offset_ = 0;
    }
    finish_record(step, record_bytes);
    if (packet_index_ == step.packet_count) {
      select_step();
      traffic::build_step(flow_, step_index_, step);
    }
  }
}

uint64_t TrafficGenerator::generate_random() {
  return mix_bits(random_state_ += 0x9e3779b97f4a7c15);
}

size_t TrafficGenerator::select_flow_class() {
  const uint64_t bits = generate_random();
  const bool is_short = elapsed_us_ >= next_short_step_us_ || shape_ == TrafficShape::kShortFlows;
  if (is_short) {
    // The backlog is bounded, so that a warm-up that is too fast does not change the mix after it.
    const double mean_interval_us = 1e6 / (kShortStepsPerS * gbit_s_);
    next_short_step_us_ = std::max(next_short_step_us_, elapsed_us_ - 64 * mean_interval_us) +
                          mean_interval_us * static_cast<double>(bits >> 32) * 0x1p-31;
  }
  size_t class_index = is_short ? 0 : kFirstBulkClass;
  uint32_t position = scale_to_range(bits, 0, (is_short ? kShortStepsPerS : kBulkStepsPerS) - 1);
  while (position >= kFlowClasses[class_index].steps_per_s) {
    position -= kFlowClasses[class_index++].steps_per_s;
  }
  return class_index;
}

void TrafficGenerator::select_step() {
  static constexpr std::array kOtherTransactions{Application::kNtp, Application::kPing, Application::kRefusedSyn,
                                                 Application::kUnansweredSyn};
  packet_index_ = 0;
  step_index_ = 0;
  if (shape_ == TrafficShape::kMinimumPackets) {
    const uint64_t step_number = step_counts_[0]++;
    flow_ = traffic::make_datagram_flow(mix_bits(seed_ + 1 + step_number % kMinimumPacketFlowCount),
                                        traffic::kMinFrameBytes - traffic::kDatagramHeaderBytes, client_count_);
    step_index_ = step_number / kMinimumPacketFlowCount;
    return;
  }
  if (shape_ == TrafficShape::kOnePacketFlows) {
    flow_ = traffic::make_transaction(generate_random(), Application::kUnansweredSyn, 1U << 20);
    return;
  }
  const size_t class_index = select_flow_class();
  if (class_index <= kOtherTransactionClass) {
    const uint64_t id = generate_random();
    const auto other = kOtherTransactions[id % kOtherTransactions.size()];
    flow_ = traffic::make_transaction(id, class_index == kDnsClass ? Application::kDns : other, client_count_);
    return;
  }
  const FlowClass& flow_class = kFlowClasses[class_index];
  const auto lane_count = static_cast<uint64_t>(flow_class.lanes_per_gbit_s * gbit_s_) + 1;
  const uint64_t step_number = step_counts_[class_index]++;
  const uint64_t lane_key = mix_bits(seed_ ^ (class_index << 56 | step_number % lane_count));
  const uint64_t round = step_number / lane_count;
  const uint32_t step_count = shape_ == TrafficShape::kShortFlows
                                  ? kShortSessionStepCount
                                  : scale_to_range(lane_key, flow_class.min_step_count, flow_class.max_step_count);
  const uint64_t id = mix_bits(lane_key + round / step_count);
  const uint8_t burst_length = scale_to_range(id, flow_class.min_burst_length, flow_class.max_burst_length);
  flow_ = traffic::make_session(id, step_count, burst_length, client_count_);
  step_index_ = round % step_count;
}

size_t TrafficGenerator::write_record(uint8_t* destination, const traffic::Step& step) {
  if (counters_.byte_count == 0) {
    return write_file_header(destination);
  }
  const size_t record_bytes = write_packet(destination, flow_, step.packets[packet_index_]);
  is_filler_ = record_bytes != remaining_bytes_ && record_bytes + kMinRecordBytes > remaining_bytes_;
  if (!is_filler_) {
    return record_bytes;
  }
  // The packet waits for the next chunk, and one or two datagrams of a media flow complete this one.
  const size_t filler_bytes = remaining_bytes_ > kMaxRecordBytes ? remaining_bytes_ / 2 : remaining_bytes_;
  const auto payload_bytes = static_cast<uint16_t>(filler_bytes - kRecordHeaderBytes - traffic::kDatagramHeaderBytes);
  return write_packet(destination, traffic::make_datagram_flow(mix_bits(seed_), payload_bytes, client_count_),
                      {.sequence = static_cast<uint32_t>(counters_.packet_count),
                       .payload_bytes = payload_bytes,
                       .content = traffic::Content::kBulk});
}

size_t TrafficGenerator::write_packet(uint8_t* destination, const traffic::Flow& flow,
                                      const traffic::Packet& packet) const {
  const auto time_us = static_cast<uint64_t>(static_cast<int64_t>(elapsed_us_));
  const uint32_t frame_bytes = traffic::write_frame(destination + kRecordHeaderBytes, flow, packet, time_us / 1000);
  traffic::WireWriter header(destination);
  header.write_native<uint32_t>(kStartTimeS + time_us / 1'000'000);
  header.write_native<uint32_t>(time_us % 1'000'000);
  header.write_native(frame_bytes);
  header.write_native(frame_bytes);
  return kRecordHeaderBytes + frame_bytes;
}

void TrafficGenerator::finish_record(const traffic::Step& step, size_t record_bytes) {
  const bool is_file_header = counters_.byte_count == 0;
  remaining_bytes_ -= record_bytes;
  counters_.byte_count += record_bytes;
  elapsed_us_ += static_cast<double>(record_bytes) * us_per_byte_;
  if (is_file_header) {
    return;
  }
  ++counters_.packet_count;
  if (is_filler_) {
    counters_.flow_count += has_sent_filler_ ? 0 : 1;
    has_sent_filler_ = true;
    return;
  }
  if (step_index_ == 0 && packet_index_ == 0) {
    count_flow(flow_);
  }
  const traffic::Packet& packet = step.packets[packet_index_++];
  counters_.tcp_segment_count += flow_.is_tcp() && packet.payload_bytes > 0 ? 1 : 0;
  counters_.disordered_segment_count += packet.is_disordered ? 1 : 0;
}

void TrafficGenerator::count_flow(const traffic::Flow& flow) {
  ++counters_.flow_count;
  counters_.dns_flow_count += flow.application == Application::kDns ? 1 : 0;
  counters_.tls_flow_count += flow.application == Application::kTls ? 1 : 0;
  counters_.http_flow_count += flow.application == Application::kHttp ? 1 : 0;
  counters_.quic_flow_count += flow.application == Application::kQuic ? 1 : 0;
  counters_.ipv6_flow_count += flow.is_ipv6 ? 1 : 0;
}

}  // namespace eagerpipe
