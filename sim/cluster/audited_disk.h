#pragma once

#include "runtime/basic_socket.h"
#include "sim/runtime/simulated_disk.h"
#include "storage/entry.h"

namespace eagerpipe::sim {

/// A simulated disk that reports each log entry once it is durable.
class AuditedDisk final : public SimulatedDisk {
 public:
  using EntryHandler = std::function<void(const Entry&)>;

  AuditedDisk(EventLoop& loop, DiskImage& image, Duration write_latency, EntryHandler handle_entry)
      : SimulatedDisk(loop, image, write_latency), image_(image), handle_entry_(std::move(handle_entry)) {}

  /// What survived of a write that was in progress at a restart is durable from here on.
  std::vector<FileId> list_files() override {
    std::vector<FileId> files = SimulatedDisk::list_files();
    for (const FileId file : files) {
      report_entries(image_.read_durable_bytes(file), 0, true);
    }
    return files;
  }

  void write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
             std::function<void(std::error_code)> handler) override {
    SimulatedDisk::write(
        file, offset, buffers,
        [=, this, handler = std::move(handler), size = get_total_size(buffers)](std::error_code error) {
          if (!error) {
            report_entries(ByteView(image_.files.at(file)).first(offset + size), offset, false);
          }
          handler(error);
        });
  }

 private:
  /// Each write starts with a batch record, so `offset` has the segment's salt even if its header is damaged.
  void report_entries(ByteView segment, size_t offset, bool may_be_torn) const {
    if (segment.size() < offset + sizeof(RecordPrefix) + sizeof(BatchRecord)) {
      return;
    }
    const uint64_t salt = read_object<BatchRecord>(segment.subspan(offset + sizeof(RecordPrefix))).salt;
    while (offset < segment.size()) {
      const auto record = parse_record(segment, salt, offset);
      // Damage in the last batch may be a torn write, after which recovery discards everything.
      if (may_be_torn && record && !record->is_payload_intact() &&
          find_next_batch(segment, salt, offset) >= segment.size()) {
        return;
      }
      if (record && record->type == LogRecordType::kEntry) {
        Entry entry;
        entry.parse_descriptor(record->body.subspan(sizeof(EntryRecord)));
        entry.is_absent = read_object<EntryRecord>(record->body).payload_id == EntryRecord::kAbsentPayloadId;
        handle_entry_(entry);
      }
      // Recovery also continues after a damaged record.
      offset = record ? offset + record->get_size() : find_next_batch(segment, salt, offset);
    }
  }

  DiskImage& image_;
  EntryHandler handle_entry_;
};

}  // namespace eagerpipe::sim
