// Builds segment files from arbitrary records with valid checksums, damages them, and recovers them. The store must
// then read each entry, free each old segment, and recover its committed state again.
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/hash.h"
#include "sim/runtime/simulated_disk.h"
#include "sim/runtime/simulation.h"
#include "storage/log_store.h"

namespace eagerpipe {
namespace {

constexpr PartitionId kPartitionCount = 3;
constexpr uint64_t kLimitBytes = 1U << 20;

class ImageBuilder {
 public:
  explicit ImageBuilder(ByteView input) : input_(input) {}

  DiskImage build() && {
    start_segment();
    while (!input_.empty()) {
      add_item();
    }
    return std::move(image_);
  }

 private:
  ByteView take_bytes(size_t max_size) {
    const ByteView bytes = input_.first(std::min(max_size, input_.size()));
    input_ = input_.subspan(bytes.size());
    return bytes;
  }

  uint8_t draw(uint8_t max) { return input_.empty() ? 0 : take_bytes(1)[0] % (max + 1); }

  void add_record(LogRecordType type, std::initializer_list<ByteView> parts) {
    Bytes record(sizeof(RecordPrefix));
    for (const ByteView part : parts) {
      append_bytes(record, part);
    }
    RecordPrefix prefix{.type = type, .body_bytes = static_cast<uint16_t>(record.size() - sizeof(RecordPrefix))};
    std::ranges::copy(view_object(prefix), record.begin());
    prefix.crc = compute_record_crc(record, header_.salt, file_->size());
    std::ranges::copy(view_object(prefix), record.begin());
    append_bytes(*file_, record);
  }

  void start_segment() {
    header_.previous_segment_bytes = file_ != nullptr ? file_->size() - draw(1) : 0;
    header_.salt = mix_bits(header_.salt + 1);
    header_.sequence += 1 + draw(1) - draw(1);
    file_ = &image_.files[image_.files.size()];
    add_record(LogRecordType::kBatch, {view_object(header_)});
  }

  void add_fragment() {
    const Bytes payload(draw(4), 1);
    const auto size = static_cast<uint32_t>(payload.size());
    add_record(LogRecordType::kFragment,
               {view_object(FragmentRecord{draw(3), draw(8), size, compute_crc32c(payload)})});
    append_bytes(*file_, payload);
  }

  void add_entry() {
    const Release release{draw(2), draw(10)};
    const EntryFields fields{draw(10), draw(2), draw(2), draw(8), draw(kPartitionCount - 1), 1};
    add_record(LogRecordType::kEntry,
               {view_object(EntryRecord{draw(3), draw(10)}), view_object(fields), view_object(release)});
  }

  void add_item() {
    switch (draw(10)) {
      case 0:
        start_segment();
        break;
      case 1:
        header_.head_sequence = draw(8);
        add_record(LogRecordType::kBatch, {view_object(header_)});
        break;
      case 2:
        add_fragment();
        break;
      case 3:
        add_entry();
        break;
      case 4:
        add_record(LogRecordType::kPartition,
                   {view_object(PartitionRecord{draw(10), draw(10), draw(2), draw(kPartitionCount - 1), draw(1)})});
        break;
      case 5:
        add_record(LogRecordType::kDrop, {view_object(DropRecord{draw(10), draw(10), draw(kPartitionCount - 1)})});
        break;
      case 6:
        // Longer bodies would name random partitions, which only makes the run slow.
        add_record(static_cast<LogRecordType>(draw(6)), {take_bytes(draw(15)), Bytes(draw(40))});
        break;
      case 7:
        append_bytes(*file_, take_bytes(draw(100)));
        break;
      case 8:
        add_record(LogRecordType::kRetention, {view_object(RetentionRecord{draw(8), draw(255)})});
        break;
      case 9: {
        const LogPosition position = make_position(header_.sequence, draw(255) % file_->size());
        add_record(LogRecordType::kSummary,
                   {encode(RecordSummary{0, {{position, draw(10), draw(2), draw(kPartitionCount - 1)}}})});
        break;
      }
      default: {
        const size_t distance = draw(255) % file_->size();
        (*file_)[file_->size() - 1 - distance] ^= draw(255);
      }
    }
  }

  ByteView input_;
  DiskImage image_;
  Bytes* file_ = nullptr;
  BatchRecord header_;
};

void read_entries(Simulation& simulation, LogStore& store, PartitionId partition) {
  for (const auto& [index, entry] : store.get_partition(partition).get_entries()) {
    EAGERPIPE_CHECK(!entry->is_corrupt || store.get_partition(partition).has_holes());
    for (const Extent& extent : entry->extents) {
      size_t size = 0;
      const PayloadRead read(store.get_reader(), entry, extent.payload_offset, extent.size,
                             [&](const Slice& data) { size = data.size(); });
      EAGERPIPE_CHECK(simulation.run_until([&] { return size == extent.size; }));
    }
  }
}

/// Abandons enough payload for the sparse segments before it to be freed.
void write_garbage(Simulation& simulation, BufferPool& pool, LogStore& store) {
  const Bytes zeros(kLimitBytes / 5);
  {
    PayloadWriter writer(store);
    writer.reserve_space(zeros.size());
    writer.append(pool.copy(Reserve::kInput, zeros));
  }
  simulation.run_for(1s);
}

void recover_twice(DiskImage image) {
  Simulation simulation(1);
  EventLoop& loop = simulation.add_process("node").get_loop();
  BufferPool pool(BufferPool::kMinLimitBytes, true);
  SimulatedDisk disk(loop, image);
  std::optional<LogStore> store;
  try {
    store.emplace(loop, pool, disk, kLimitBytes, false);
  } catch (const Error&) {
    return;
  }
  store->ensure_partition_count(kPartitionCount);
  std::vector<CopyHeader> headers;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    read_entries(simulation, *store, partition);
    store->set_header(partition, headers.emplace_back(store->get_partition(partition).header));
  }
  write_garbage(simulation, pool, *store);

  store.emplace(loop, pool, disk, kLimitBytes, false);
  store->ensure_partition_count(kPartitionCount);
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    read_entries(simulation, *store, partition);
    const CopyHeader& header = store->get_partition(partition).header;
    EAGERPIPE_CHECK(header.epoch == headers[partition].epoch);
    EAGERPIPE_CHECK(header.committed_index == headers[partition].committed_index);
  }
}

}  // namespace
}  // namespace eagerpipe

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  eagerpipe::recover_twice(eagerpipe::ImageBuilder({data, size}).build());
  return 0;
}
