// Builds segment files from arbitrary records with valid checksums, damages them, and recovers them. The store must
// then read each entry, free each old segment, and recover its committed state again.
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/hash.h"
#include "migration/log/log_records.h"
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
    // Version 0 of a type that has a later one needs the migration.
    const auto version = static_cast<uint8_t>(draw(3) > 0 ? get_record_version(type) : 0);
    RecordPrefix prefix{
        .type = type, .version = version, .body_bytes = static_cast<uint16_t>(record.size() - sizeof(RecordPrefix))};
    std::ranges::copy(view_object(prefix), record.begin());
    prefix.crc = compute_record_crc(record, header_.salt, file_->size());
    std::ranges::copy(view_object(prefix), record.begin());
    if (type != LogRecordType::kBatch && type != LogRecordType::kSummary && type != LogRecordType::kIndex) {
      const auto offset = static_cast<uint32_t>(file_->size());
      append_bytes(index_items_, view_object(IndexItemPrefix{offset, type, version, prefix.body_bytes}));
      append_bytes(index_items_, ByteView(record).subspan(sizeof prefix));
    }
    append_bytes(*file_, record);
  }

  /// The block's checksum is valid even if an item is cut off.
  void add_index_block() {
    Bytes items = std::exchange(index_items_, {});
    items.resize(items.size() - std::min<size_t>(items.size(), draw(7) == 0 ? draw(40) : 0));
    const auto offset = static_cast<uint32_t>(file_->size());
    const IndexRecord record{static_cast<uint32_t>(items.size()), compute_crc32c(items)};
    add_record(LogRecordType::kIndex, {view_object(record), index_locations_});
    append_bytes(*file_, items);
    last_index_block_ = {offset, static_cast<uint32_t>(file_->size() - offset)};
    // A record's body has fewer bytes than an entry reserves.
    if (index_locations_.size() < kMaxEntryMetadataBytes) {
      append_bytes(index_locations_, view_object(last_index_block_));
    }
  }

  void start_segment() {
    header_.previous_segment_bytes = file_ != nullptr ? file_->size() - draw(1) : 0;
    header_.salt = mix_bits(header_.salt + 1);
    header_.sequence += 1 + draw(1) - draw(1);
    file_ = &image_.files[image_.files.size()];
    index_items_.clear();
    index_locations_.clear();
    add_record(LogRecordType::kBatch,
               {view_object(header_), encode(SegmentLabel{.previous_index = last_index_block_})});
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
    const uint64_t payload_id = draw(7) == 0 ? EntryRecord::kAbsentPayloadId : draw(3);
    add_record(LogRecordType::kEntry,
               {view_object(EntryRecord{payload_id, draw(10)}), view_object(fields), view_object(release)});
  }

  void add_item() {
    switch (draw(11)) {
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
        add_record(LogRecordType::kRetention, {view_object(RetentionRecord{draw(8), draw(255), last_index_block_})});
        break;
      case 9: {
        const LogPosition position = make_position(header_.sequence, draw(255) % file_->size());
        add_record(LogRecordType::kSummary,
                   {encode(RecordSummary{0, {{position, draw(10), draw(2), draw(kPartitionCount - 1)}}})});
        break;
      }
      case 10:
        add_index_block();
        break;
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
  Bytes index_items_;
  Bytes index_locations_;
  IndexLocation last_index_block_;
};

/// Only an entry that the start has not verified may turn out to be corrupt.
void read_entries(Simulation& simulation, LogStore& store, PartitionId partition, bool is_verified) {
  for (const auto& [index, snapshot] : store.get_partition(partition).get_entries()) {
    const EntryPointer entry = store.get_partition(partition).find_entry(index);
    for (size_t i = 0; i < entry->extents.size(); ++i) {
      const Extent extent = entry->extents[i];
      std::optional<size_t> size;
      const PayloadRead read(store.get_reader(), entry, extent.payload_offset, extent.size,
                             [&](const Slice& data) { size = data.size(); });
      EAGERPIPE_CHECK(simulation.run_until([&] { return size.has_value(); }));
      EAGERPIPE_CHECK(size == extent.size || (!is_verified && entry->is_corrupt));
    }
    EAGERPIPE_CHECK(!entry->is_corrupt || store.get_partition(partition).has_holes());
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

void recover_twice(DiskImage image, bool is_verified) {
  const LogOwner owner{.upgrade_record = migration::upgrade_log_record};
  const uint64_t verified_bytes = is_verified ? UINT64_MAX : 0;
  Simulation simulation(1);
  EventLoop& loop = simulation.add_process("node").get_loop();
  BufferPool pool(BufferPool::kMinLimitBytes, true);
  SimulatedDisk disk(loop, image);
  std::optional<LogStore> store;
  try {
    store.emplace(loop, pool, disk, kLimitBytes, 0, owner, verified_bytes);
  } catch (const Error&) {
    return;
  }
  store->ensure_partition_count(kPartitionCount);
  std::vector<CopyHeader> headers;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    read_entries(simulation, *store, partition, is_verified);
    store->set_header(partition, headers.emplace_back(store->get_partition(partition).header));
  }
  write_garbage(simulation, pool, *store);

  store.emplace(loop, pool, disk, kLimitBytes, 0, owner, verified_bytes);
  store->ensure_partition_count(kPartitionCount);
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    read_entries(simulation, *store, partition, is_verified);
    const CopyHeader& header = store->get_partition(partition).header;
    EAGERPIPE_CHECK(header.epoch == headers[partition].epoch);
    EAGERPIPE_CHECK(header.committed_index == headers[partition].committed_index);
  }
}

}  // namespace
}  // namespace eagerpipe

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  for (const bool is_verified : {true, false}) {
    eagerpipe::recover_twice(eagerpipe::ImageBuilder({data, size}).build(), is_verified);
  }
  return 0;
}
