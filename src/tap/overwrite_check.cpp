#include "tap/overwrite_check.h"

#include <cerrno>
#include <csignal>

#include <fcntl.h>

#include "tap/directory_listing.h"

namespace eagerpipe {
namespace {

using State = OverwriteCheck::State;

/// The kernel refuses a read lease while any process has the file open for writing. It tells only the file's owner, or
/// a process with CAP_LEASE.
bool has_writer(const FileDescriptor& file) {
  // A writer that opens the file during the lease causes this signal, which is ignored by default.
  ::fcntl(file.get(), F_SETSIG, SIGURG);
  if (::fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0) {
    return errno == EAGAIN;
  }
  ::fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return false;
}

/// Returns whether the file has the records of `tail` from the first packet on, and then stops `reader` after them.
bool pass_equal_records(CaptureFile& reader, const FileTail& tail, uint64_t size) {
  Fingerprint with_old_header{.checksum = tail.header_checksum};
  for (ByteView record; with_old_header.checksum != tail.checksum && !(record = reader.peek_block(size)).empty();) {
    const uint64_t checksum = with_old_header.compute_checksum(record);
    reader.pass_bytes(record.size());
    with_old_header.checksum = reader.get_fingerprint().packet_count > 0 ? checksum : tail.header_checksum;
  }
  return tail.checksum != 0 && with_old_header.checksum == tail.checksum;
}

}  // namespace

OverwriteCheck check_overwrite(const CaptureFile& file, const FileTail& tail) {
  const std::optional<FileAttributes> status = get_file_status(file.get_descriptor());
  if (tail.key == 0 || !status) {
    return {};
  }
  CaptureFile reader = file.create_record_reader();
  const Fingerprint& content = reader.get_fingerprint();
  const CaptureScanner& scanner = reader.get_scanner();
  // A writer passes the old end last, so that is checked before the start is read.
  const bool has_last_packet = file.has_range(tail.packet_header) && file.has_range(tail.packet_data);
  const bool has_file_end = status->size == tail.file_bytes && file.has_range(tail.last_byte);
  reader.pass_blocks_until(status->size, [&] { return content.packet_count >= 2; });
  const uint64_t key = content.get_key();
  const bool has_second_time = tail.has_distinct_times && scanner.get_second_time_ns() == tail.first_times_ns[1];
  // Within the first packet, a writer leaves the old second one, or damage.
  const bool has_new_second_packet = content.packet_count >= 2 && !reader.has_skipped_damage() && !has_second_time;
  OverwriteCheck check{.key = key};
  bool is_edit = false;
  if (key == tail.key) {
    // Appending and the filling of a preallocation change no byte of a packet.
    const bool may_have_changed = status->size == tail.file_bytes && tail.last_byte.size > 0 &&
                                  status->modification_time_ns != tail.modification_time_ns &&
                                  (has_file_end || !has_last_packet);
    if ((!may_have_changed && !tail.is_being_overwritten) ||
        reader.pass_blocks_until(status->size, [&] { return content.checksum == tail.checksum; })) {
      return check;
    }
    // The tap may have first read the file during an overwrite. Its writer then moves the step between the captures.
    is_edit = content.get_step_offset() == tail.step_offset || (tail.has_damage && !reader.has_skipped_damage());
  } else if (key != 0) {
    const bool has_first_time = scanner.get_first_time_ns() == tail.first_times_ns[0];
    CaptureFile copy = file.create_record_reader();
    const bool has_equal_records = has_first_time && pass_equal_records(copy, tail, status->size);
    // With a corrected link type, the same records are other packets.
    if (has_equal_records && copy.get_scanner().get_link_type_checksum() == tail.link_type_checksum) {
      check.equal_packets = copy.get_fingerprint();
      return check;
    }
    is_edit = has_equal_records || has_second_time || (tail.has_distinct_times && has_first_time);
  }
  // The old end may be only partly replaced, or be that of a capture in between. Only the writer's close rules that
  // out.
  const bool may_have_old_end = has_last_packet || has_file_end || tail.is_being_overwritten;
  const bool is_open = may_have_old_end && has_writer(file.get_descriptor());
  if (is_open || (has_last_packet && !is_edit)) {
    check.key = has_new_second_packet || !is_open ? key : 0;
    check.state = State::kInProgress;
  } else if (is_edit || key == tail.key) {
    check.state = State::kEdited;
  }
  return check;
}

}  // namespace eagerpipe
