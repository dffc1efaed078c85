// The methods with which CaptureFile tells a new capture from the old one that it is overwriting in place.
#include <algorithm>
#include <utility>

#include <fcntl.h>

#include "base/time.h"
#include "tap/capture_file.h"

namespace eagerpipe {
namespace {

/// The search for a new packet ends after so many others, because it is repeated at each change of the file.
constexpr size_t kMaxUnprovenPacketCount = 1000;
/// Above the time by which one queue of an interface lags behind another.
constexpr Duration kMaxQueueDelay = 20s;

}  // namespace

void CaptureFile::exclude_old_capture(const FileTail& tail, uint64_t size) {
  const bool has_old_end = has_file_end(tail, size);
  const bool has_first_end = tail.has_two_captures() && content_.has_range(tail.first.packet_header);
  if (tail.last.key == 0 || (!has_old_end && !has_last_packet(tail.last) && !has_first_end)) {
    return;
  }
  CaptureFile file = create_record_reader();
  std::optional<PacketPosition> last_new = file.pass_packet(size);
  const uint64_t key = file.fingerprint_.get_key();
  const int64_t first_time_ns = file.scanner_.get_first_time_ns();
  if (key == tail.last.key) {
    return;
  }
  // No later capture starts at the same time, unless the clock stands still. This one is an edited copy.
  if (!tail.has_two_captures() && first_time_ns == tail.last.first_time_ns &&
      (tail.last.times.min_ns < tail.last.times.max_ns ||
       (file.header_checksum_ != tail.header_checksum && create_record_reader().pass_equal_records(tail, size)))) {
    return;
  }
  CaptureEnd old = tail.last;
  if (key != tail.first.key && key != 0) {
    if (!has_last_packet(tail.last)) {
      old = tail.first;
      // Its own writer may have completed that packet since. The next one changes the header first.
      if (RangeChecksum& data = old.packet_data; has_first_end && first_time_ns != old.first_time_ns) {
        data = content_.compute_checksum(data.offset, data.offset + data.size);
      }
    }
    old.times.extend(tail.last.times);
    old.times.extend(tail.first.times);
  }
  const bool has_old_packet = has_last_packet(old);
  if (!has_old_packet && !has_old_end) {
    return;
  }
  // A writer that has paused in the first record has left only damage before the old packets.
  if (!last_new || (!last_new->is_plausible && old.times.contains(first_time_ns))) {
    old_tail_ = tail;
    new_capture_end_ = 0;
    return;
  }
  new_capture_time_ns_ = first_time_ns;
  old_tail_ = {.file_bytes = tail.file_bytes, .last_byte = tail.last_byte, .last = old, .first = tail.first};
  TimeRange new_times = file.scanner_.get_time_range();
  std::optional<PacketPosition> packet;
  for (size_t count = 0; count < kMaxUnprovenPacketCount && (packet = file.pass_packet(size));) {
    // A capture that no tap has read is not in `times`, but precedes this one.
    const int64_t time_ns = file.scanner_.get_time_ns();
    const bool is_earlier = time_ns < first_time_ns;
    if (packet->is_plausible && !(has_old_packet && (is_earlier || old.times.contains(time_ns)))) {
      last_new = packet;
      new_times.extend({time_ns, time_ns});
      old_tail_.has_ambiguous_packets = has_unknown_packets_ = false;
      count = 0;
    } else {
      old_tail_.has_ambiguous_packets |= !is_earlier;
      // An earlier packet outside the old times may be of a second queue, whose batch can have any length.
      count += !packet->is_plausible || old.times.contains(time_ns) ? 1 : 0;
      has_unknown_packets_ |= is_earlier && !old.times.contains(time_ns);
    }
  }
  if (const CaptureEnd end = file.compute_end(last_new->file_offset, last_new->file_end_offset, new_times);
      !file.check_overwritten()) {
    old_tail_.first = end;
  }
  // Once the writer has reached the old last packet, the rest of that is no record, or the end of the new last one.
  const bool has_old_data = last_new->file_offset == old.packet_header.offset && content_.has_range(old.packet_data) &&
                            !content_.has_range(old.preceding_data);
  const bool has_old_rest = !packet && file.filter_.ends_inside_record() && !file.filter_.ends_in_zeros();
  // A packet that ends in unwritten zeros waits anyway, but its header proves that all before it is written.
  file.filter_.accept_partial_packet();
  packet = has_old_rest && !has_old_packet ? file.pass_packet(size) : std::nullopt;
  if (packet && packet->is_plausible && file.scanner_.get_time_ns() >= first_time_ns &&
      !old.times.contains(file.scanner_.get_time_ns())) {
    return;
  }
  if (has_old_packet || has_old_data || has_old_rest || file.is_overwritten()) {
    new_capture_end_ = last_new->offset;
  } else {
    ambiguous_offsets_ = {last_new->offset, last_new->offset + last_new->file_end_offset - last_new->file_offset};
  }
}

bool CaptureFile::is_continued_in_place(const FileTail& tail, const Fingerprint& sent, uint64_t size) const {
  if (size != tail.file_bytes || (!has_last_packet(tail.last) && !has_file_end(tail, size))) {
    return false;
  }
  CaptureFile file = create_record_reader();
  const Fingerprint& content = file.fingerprint_;
  bool has_prefix = false;
  for (ByteView record; (has_prefix || content.offset < sent.before_ordered_packet.offset) &&
                        !(record = file.peek_block(size)).empty();) {
    file.pass_bytes(record.size());
    has_prefix |= content.get_end() == sent.before_ordered_packet;
  }
  return has_prefix && file.scanner_.get_first_time_ns() == tail.last.first_time_ns &&
         content.after_ordered_packet != sent.after_ordered_packet &&
         content.count_earlier_packets() <= sent.count_earlier_packets() && !find_equal_packets(tail, size);
}

CaptureFile::UnreadPackets CaptureFile::pass_unread_packets(
    FileTail tail, const Scan& scan, const std::function<void(const CaptureEnd&)>& save_progress) {
  const bool is_known_capture = new_capture_time_ns_ && old_tail_.first.key == tail.first.key;
  // A capture that ended before an older one's rest has grown without a change of the file's end.
  const bool may_have_rest = tail.has_two_captures() || tail.last.times.min_ns < tail.last.first_time_ns;
  if (!new_capture_end_ || is_known_capture ||
      (!has_unknown_packets_ && !may_have_rest && has_file_end(tail, size_limit_))) {
    return UnreadPackets::kNone;
  }
  CaptureFile file = create_record_reader();
  // The new capture may grow meanwhile. That ends the rest only if it reaches the last bytes that were read.
  file.content_.limit_head(*new_capture_end_);
  const uint64_t read_offset = tail.first.packet_header.offset;
  const bool has_read_end = content_.has_range(tail.first.packet_header);
  const int64_t end_time_ns = new_capture_time_ns_.value_or(INT64_MAX);
  // Only plausible packets have followed the last one that was read. Any of them may be earlier than that.
  bool follows_read_end = false;
  const auto is_unread = [&](const PacketPosition& packet) {
    const int64_t time_ns = file.scanner_.get_time_ns();
    follows_read_end &= packet.is_plausible;
    return time_ns > (follows_read_end ? tail.first.first_time_ns : tail.first.times.max_ns) && time_ns < end_time_ns &&
           !(tail.has_two_captures() && tail.last.times.contains(time_ns)) &&
           packet.record.size() >= CaptureFramer::kHeaderBytes &&
           file.scanner_.get_framer().is_plausible(packet.record.data());
  };
  CaptureScanner scanner;
  Bytes withheld_record;
  Bytes block;
  bool is_old_rest = false;
  // Otherwise the first unread packets are overwritten, or a whole capture's start is.
  bool starts_at_read_end = false;
  PacketPosition previous_packet;
  std::optional<PacketPosition> packet;
  while ((packet = file.pass_packet(size_limit_))) {
    // Earlier packets that directly follow the new ones may be of a second queue, and are then sent with them. A
    // capture that has kept its last packet has grown only after that.
    is_old_rest |= packet->offset > *new_capture_end_ &&
                   (!packet->is_plausible || packet->file_offset >= read_offset ||
                    (!has_read_end && Duration(file.scanner_.get_time_ns()) < Duration(end_time_ns) - kMaxQueueDelay));
    if (has_read_end && packet->file_offset == read_offset && packet->offset > *new_capture_end_) {
      follows_read_end = true;
      append_bytes(withheld_record, tail.has_two_captures() ? packet->record : ByteView());
      continue;
    }
    if (!is_old_rest || !is_unread(*packet)) {
      continue;
    }
    if (block.empty()) {
      block = file.scanner_.get_headers();
      append_bytes(block, withheld_record);
      starts_at_read_end = follows_read_end;
    }
    if (block.size() + packet->record.size() > std::min<size_t>(read_bytes_, max_block_bytes_)) {
      scan(scanner, std::exchange(block, {}));
      // With two captures, the end is the first packet that is not sent. An overwritten end must stay so, for its
      // report.
      const PacketPosition& last = tail.has_two_captures() ? *packet : previous_packet;
      CaptureEnd end = has_read_end && last.file_offset > read_offset
                           ? file.compute_end(last.file_offset, last.file_end_offset, tail.first.times)
                           : tail.first;
      end.key = tail.first.key;
      end.first_time_ns = tail.first.first_time_ns;
      end.times.extend(scanner.get_time_range());
      save_progress(end);
    }
    append_bytes(block, packet->record);
    previous_packet = *packet;
  }
  if (!block.empty()) {
    scan(scanner, block);
    if (const std::optional<FileTail> end = file.compute_tail()) {
      TimeRange times = old_tail_.last.times;
      times.extend(scanner.get_time_range());
      old_tail_ = {end->file_bytes, end->last_byte, end->last, old_tail_.first, old_tail_.has_ambiguous_packets};
      old_tail_.last.key = CaptureEnd::kUnknownKey;
      old_tail_.last.times = times;
    }
  }
  // Without two captures, a packet that ends in unwritten zeros was counted with its capture.
  file.filter_.accept_partial_packet();
  const bool has_partial_packet =
      (tail.has_two_captures() || !block.empty()) && (packet = file.pass_packet(size_limit_)) && is_unread(*packet);
  if (has_partial_packet || (!block.empty() && (!starts_at_read_end || file.is_overwritten()))) {
    return UnreadPackets::kIncomplete;
  }
  return block.empty() ? UnreadPackets::kNone : UnreadPackets::kComplete;
}

std::optional<Fingerprint> CaptureFile::find_equal_packets(const FileTail& tail, uint64_t size) const {
  CaptureFile file = create_record_reader();
  // With a corrected link type, the same records are other packets.
  const bool is_equal =
      file.pass_equal_records(tail, size) && file.scanner_.get_link_type_checksum() == tail.link_type_checksum;
  return is_equal ? std::optional(file.fingerprint_) : std::nullopt;
}

bool CaptureFile::pass_equal_records(const FileTail& tail, uint64_t size) {
  Fingerprint with_old_header{.checksum = tail.header_checksum};
  for (ByteView record; !(record = peek_block(size)).empty();) {
    const uint64_t checksum = with_old_header.compute_checksum(record);
    pass_bytes(record.size());
    if (fingerprint_.packet_count == 0) {
      continue;
    }
    if (scanner_.get_first_time_ns() != tail.last.first_time_ns) {
      break;
    }
    if (checksum == tail.checksum) {
      return true;
    }
    with_old_header.checksum = checksum;
  }
  return false;
}

CaptureFile CaptureFile::create_record_reader() const {
  return {path_, FileDescriptor(::fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0)), read_bytes_, 1};
}

std::optional<CaptureFile::PacketPosition> CaptureFile::pass_packet(uint64_t size) {
  for (ByteView record; !(record = peek_block(size)).empty();) {
    const uint64_t offset = fingerprint_.offset;
    const uint64_t packet_count = fingerprint_.packet_count;
    const bool is_plausible = !follows_damage_ && record.size() >= CaptureFramer::kHeaderBytes &&
                              scanner_.get_framer().is_plausible(record.data());
    pass_bytes(record.size());
    if (fingerprint_.packet_count > packet_count) {
      return PacketPosition{record, offset, filter_.get_last_packet_offset(), filter_.get_last_packet_end(),
                            is_plausible};
    }
  }
  return std::nullopt;
}

bool CaptureFile::has_last_packet(const CaptureEnd& end) const {
  return content_.has_range(end.packet_header) && content_.has_range(end.packet_data);
}

bool CaptureFile::has_file_end(const FileTail& tail, uint64_t size) const {
  return size == tail.file_bytes && content_.has_range(tail.last_byte);
}

bool CaptureFile::contradicts_excluded_capture(const FileTail& tail) const {
  const uint64_t key = new_capture_end_ ? old_tail_.first.key : fingerprint_.get_key();
  const int64_t first_time_ns = new_capture_end_ ? old_tail_.first.first_time_ns : scanner_.get_first_time_ns();
  // The key of a first packet that was written in part changes, but not its time.
  return tail.has_two_captures() && key != 0 && key != tail.first.key &&
         (tail.has_ambiguous_packets || first_time_ns != tail.first.first_time_ns);
}

}  // namespace eagerpipe
