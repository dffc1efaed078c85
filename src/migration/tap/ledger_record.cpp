#include "migration/tap/ledger_record.h"

namespace eagerpipe {
namespace {

/// It added the tail of each record that is not settled.
constexpr uint32_t kTailVersion = 2;
/// It added two prefixes to each fingerprint, and the tail's checksums.
constexpr uint32_t kPrefixVersion = 3;

struct CaptureEnd {
  uint64_t key = 0;
  int64_t first_time_ns = 0;
  RangeChecksum packet_header;
  RangeChecksum packet_data;
  RangeChecksum preceding_data;
  TimeRange times;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(key, first_time_ns, packet_header, packet_data, preceding_data, times.min_ns, times.max_ns);
  }
};

void read_tail(ByteReader& reader, FileRecord& record) {
  FileTail& tail = record.tail;
  CaptureEnd last;
  CaptureEnd first;
  bool has_ambiguous_packets = false;
  reader(tail.file_bytes, tail.last_byte, last, first, has_ambiguous_packets);
  tail.key = last.key;
  tail.first_times_ns = {last.first_time_ns, last.first_time_ns};
  tail.has_distinct_times = last.times.min_ns < last.times.max_ns;
  tail.packet_header = last.packet_header;
  tail.packet_data = last.packet_data;
  tail.modification_time_ns = record.status.modification_time_ns;
  if (first.key != last.key && record.state == FileRecord::State::kPresent) {
    // That release sent the start of a capture during an overwrite. The rest follows once the writer has finished.
    tail.successor_key = first.key;
    tail.is_being_overwritten = true;
    record.is_sent = record.has_unreadable_packet = false;
  }
}

}  // namespace

std::optional<FileRecord> read_earlier_ledger_record(ByteReader& reader, uint32_t version) {
  bool is_removal = false;
  reader(is_removal);
  if (is_removal) {
    return std::nullopt;
  }
  FileRecord record;
  reader(record.state, record.name, record.file_id, record.status, record.is_sent, record.is_seen);
  for (Fingerprint* content : {&record.seen, &record.sent}) {
    reader(content->offset, content->packet_count, content->checksum, content->first_packet_end, content->checkpoints);
  }
  reader(record.damage, record.is_truncated, record.has_unreadable_packet, record.may_have_grown,
         record.counted_packet_count);
  if (version >= kTailVersion && record.state != FileRecord::State::kSettled) {
    read_tail(reader, record);
  }
  if (version >= kPrefixVersion) {
    // They surround the last packet that is not earlier than the first, where an older capture's rest would start.
    for (Fingerprint* content : {&record.seen, &record.sent}) {
      reader(content->before_last_packet, content->after_last_packet);
    }
    reader(record.tail.header_checksum, record.tail.checksum, record.tail.link_type_checksum);
  }
  if (record.tail.checksum == 0 && record.tail.key == record.seen.get_key()) {
    record.tail.checksum = record.seen.checksum;
  }
  // Release 0.2.0 recorded a read error as damage.
  record.is_sent &= record.state != FileRecord::State::kPresent || !record.damage.starts_with("cannot read");
  return record;
}

}  // namespace eagerpipe
