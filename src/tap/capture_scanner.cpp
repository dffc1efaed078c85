#include "tap/capture_scanner.h"

#include <algorithm>

#include <fmt/core.h>

namespace eagerpipe {
namespace {

using Kind = CaptureFramer::Kind;

constexpr size_t kPrefixBytes = CaptureFramer::kPrefixBytes;
constexpr uint32_t kInterfaceBlockType = 1;

}  // namespace

size_t CaptureScanner::scan(ByteView chunk) {
  ByteView rest = chunk;
  while (damaged_prefix_.empty() && rest.size() >= kPrefixBytes) {
    const CaptureFramer::Record record = parser_.get_framer().measure(rest.data());
    if (record.kind == Kind::kInvalid || record.size > rest.size() || !scan_record(record, rest.data())) {
      break;
    }
    rest = rest.subspan(record.size);
    if (first_packet_end_ == 0 && packet_count_ > 0) [[unlikely]] {
      first_packet_end_ = valid_bytes_ + chunk.size() - rest.size();
    }
  }
  append_bytes(damaged_prefix_, rest.first(std::min(rest.size(), kPrefixBytes - damaged_prefix_.size())));
  valid_bytes_ += chunk.size() - rest.size();
  return chunk.size() - rest.size();
}

bool CaptureScanner::scan_record(CaptureFramer::Record record, const uint8_t* bytes) {
  using Outcome = CaptureParser::Outcome;
  CapturedPacket packet;
  const Outcome outcome = parser_.parse(record, bytes, packet);
  if (outcome == Outcome::kPacket) [[likely]] {
    time_ns_ = packet.time_ns == CapturedPacket::kNoTime ? time_ns_ : packet.time_ns;
    first_time_ns_ = ++packet_count_ == 1 ? time_ns_ : first_time_ns_;
  } else if (outcome != Outcome::kMetadata) {
    is_block_corrupt_ = outcome != Outcome::kUnknownInterface;
  } else if (record.kind != Kind::kPcapngBlock) {
    preamble_.assign(bytes, bytes + record.size);
  } else if (parser_.get_framer().load<uint32_t>(bytes) == kInterfaceBlockType) {
    append_bytes(preamble_, {bytes, record.size});
  }
  return !is_block_corrupt_;
}

bool CaptureScanner::is_truncated() const {
  if (damaged_prefix_.size() < kPrefixBytes) {
    return !damaged_prefix_.empty() || valid_bytes_ == 0;
  }
  return !is_block_corrupt_ && parser_.get_framer().measure(damaged_prefix_.data()).kind != Kind::kInvalid;
}

std::string CaptureScanner::describe_damage() const {
  if (valid_bytes_ == 0 && damaged_prefix_.size() < kPrefixBytes) {
    return fmt::format("not a pcap or pcapng capture: it has only {} bytes", damaged_prefix_.size());
  }
  if (is_truncated()) {
    return fmt::format("truncated capture: it ends inside the record at offset {}", valid_bytes_);
  }
  if (is_block_corrupt_) {
    return fmt::format("corrupt pcapng block at offset {}", valid_bytes_);
  }
  if (!damaged_prefix_.empty()) {
    return fmt::format("{} (offset {})", parser_.get_framer().describe_invalid_record(damaged_prefix_.data()),
                       valid_bytes_);
  }
  return {};
}

}  // namespace eagerpipe
