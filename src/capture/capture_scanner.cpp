#include "capture/capture_scanner.h"

#include "base/hash.h"
#include "capture/input_prefetch.h"

namespace eagerpipe {
namespace {

using InputState = CaptureReader::InputState;

}  // namespace

size_t CaptureScanner::scan(ByteView chunk) {
  const uint64_t chunk_offset = reader_.get_input_bytes();
  uint64_t end_offset = chunk_offset;
  for (CaptureReader::Item item; reader_.read_item(chunk, InputState::kPaused, item);) {
    prefetch_input(chunk, item.bytes.size());
    if (item.outcome) {
      scan_record(item);
      end_offset = std::max(end_offset, item.get_end_offset());
    }
    if (!item.damage.empty() && damage_.empty()) {
      damage_ = item.damage;
    }
  }
  return end_offset - chunk_offset;
}

CaptureScanner::TimeSplit CaptureScanner::split_after_time(ByteView chunk, int64_t max_time_ns) const {
  CaptureReader reader = reader_;
  TimeSplit split{chunk.size()};
  for (CaptureReader::Item item; reader.read_item(chunk, InputState::kPaused, item);) {
    if (item.outcome == CaptureParser::Outcome::kPacket && item.packet.time_ns != CapturedPacket::kNoTime) {
      if (item.packet.time_ns > max_time_ns) {
        return {item.offset - std::min(item.offset, reader_.get_input_bytes()), item.packet.time_ns};
      }
      split.time_ns = std::max(split.time_ns, item.packet.time_ns);
    }
  }
  return split;
}

void CaptureScanner::scan_record(const CaptureReader::Item& item) {
  if (item.outcome == CaptureParser::Outcome::kPacket) [[likely]] {
    const int64_t previous_time_ns = time_ns_;
    time_ns_ = item.packet.time_ns == CapturedPacket::kNoTime ? time_ns_ : item.packet.time_ns;
    time_range_.extend({time_ns_, time_ns_});
    link_type_checksum_ = mix_bits(link_type_checksum_ + item.packet.link_type + 1);
    if (++packet_count_ == 1) {
      first_time_ns_ = time_ns_;
      first_packet_offset_ = item.offset;
      first_packet_end_ = item.get_end_offset();
    }
    second_time_ns_ = packet_count_ == 2 ? time_ns_ : second_time_ns_;
    const PacketRange packet{item.offset, item.get_end_offset(), packet_count_};
    const auto [low_ns, high_ns] = std::minmax(previous_time_ns, time_ns_);
    if (const uint64_t step_ns = static_cast<uint64_t>(high_ns) - low_ns;
        step_ns > largest_step_ns_ && packet_count_ > 1) {
      largest_step_ns_ = step_ns;
      largest_step_ = {last_packet_, packet};
    }
    last_packet_ = packet;
  } else if (item.record.kind != CaptureFramer::Kind::kPcapngBlock) {
    headers_.assign(item.bytes.begin(), item.bytes.end());
  } else if (reader_.get_framer().load<uint32_t>(item.bytes.data()) == kInterfaceBlock) {
    append_bytes(headers_, item.bytes);
  }
}

Bytes CaptureScanner::encode_preamble() const {
  Bytes preamble = headers_;
  append_bytes(preamble, reader_.encode_drop_counters());
  return preamble;
}

bool CaptureScanner::is_truncated() const {
  return damage_.empty() && (has_damage() || reader_.get_input_bytes() == 0);
}

std::string CaptureScanner::describe_damage() const {
  if (reader_.get_input_bytes() == 0) {
    return std::string(kEmptyCaptureMessage);
  }
  CaptureReader::Item item{.damage = damage_};
  CaptureReader reader = reader_;
  for (ByteView input; item.damage.empty() && reader.read_item(input, InputState::kEnded, item);) {
  }
  return item.damage;
}

CaptureRecordPrefix scan_record_prefix(ByteView preamble, ByteView bytes) {
  CaptureScanner scanner;
  scanner.scan(preamble);
  const size_t size = scanner.scan(bytes);
  return {size, scanner.encode_preamble(), scanner.get_headers().size()};
}

}  // namespace eagerpipe
