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
    for (const auto& [file, bytes] : image_.files) {
      report_entries(file, 0, bytes.size());
    }
    return SimulatedDisk::list_files();
  }

  void write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
             std::function<void(std::error_code)> handler) override {
    SimulatedDisk::write(
        file, offset, buffers,
        [=, this, handler = std::move(handler), size = get_total_size(buffers)](std::error_code error) {
          if (!error) {
            report_entries(file, offset, offset + size);
          }
          handler(error);
        });
  }

 private:
  void report_entries(FileId file, size_t offset, size_t end_offset) const {
    const ByteView segment = ByteView(image_.files.at(file)).first(end_offset);
    const std::optional<BatchRecord> header = parse_segment_header(segment);
    while (const auto record = header ? parse_record(segment, header->salt, offset) : std::nullopt) {
      if (record->type == LogRecordType::kEntry) {
        Entry entry;
        entry.parse_descriptor(record->body.subspan(sizeof(EntryRecord)));
        handle_entry_(entry);
      }
      offset += record->get_size();
    }
  }

  DiskImage& image_;
  EntryHandler handle_entry_;
};

}  // namespace eagerpipe::sim
