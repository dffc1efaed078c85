// A part is a series of items. Each is an ItemType and the fields of a run or of an entry.
#include "storage/snapshot_part.h"

#include <fmt/format.h>

namespace eagerpipe {
namespace {

enum class ItemType : uint8_t { kRun = 1, kEntry = 2 };

/// A run is copied only if at most this many unpacked entries lie between its rows. This bounds the size of a part.
constexpr size_t kMaxInterleavedCount = 16;

template <class Archive, class Values>
void serialize_count(Archive& archive, Values& values) {
  cereal::size_type count = values.size();
  archive(cereal::make_size_tag(count));
  if constexpr (std::is_same_v<Archive, ByteReader>) {
    values.resize(count);
  }
}

template <class Archive, class Run>
void serialize_run(Archive& archive, Run& run) {
  archive(run.last_index, run.row_count, run.absent_count, run.rows);
  serialize_count(archive, run.keys);
  for (auto& key : run.keys) {
    archive(key);
  }
}

/// The descriptor is not included.
template <class Archive, class LoggedEntry>
void serialize_location(Archive& archive, LoggedEntry& entry) {
  archive(entry.record_position, entry.payload_id, entry.is_absent);
  serialize_count(archive, entry.extents);
  for (auto& extent : entry.extents) {
    archive(extent.position, extent.payload_offset, extent.size, extent.crc);
  }
}

class PartEncoder {
 public:
  explicit PartEncoder(Bytes& payload) : payload_(payload), writer_(payload) {}

  size_t get_size() const { return payload_.size() + open_run_.rows.size(); }

  /// `run` follows all earlier rows.
  void add_run(const PackedRun& run) {
    close_run();
    write_run(run);
  }

  /// `entry` follows all earlier rows.
  void add_row(const Entry& entry) {
    if (open_run_.is_full()) {
      close_run();
    }
    if (open_run_.row_count == 0) {
      cursor_.rewind(&open_run_);
    }
    cursor_.append_row(entry);
  }

  void add_entry(const Entry& entry) {
    writer_(ItemType::kEntry, static_cast<uint32_t>(sizeof entry.fields + entry.tail.size()));
    append_bytes(payload_, view_object(entry.fields));
    append_bytes(payload_, entry.tail);
    serialize_location(writer_, entry);
  }

  void close_run() {
    if (open_run_.row_count > 0) {
      write_run(std::exchange(open_run_, {}));
    }
  }

 private:
  void write_run(const PackedRun& run) {
    writer_(ItemType::kRun);
    serialize_run(writer_, run);
  }

  Bytes& payload_;
  ByteWriter writer_;
  PackedRun open_run_;
  PackedRunCursor cursor_;
};

/// Returns at most `max_count` of the unpacked entries in [first_index, last_index].
std::vector<EntryPointer> list_unpacked_entries(const PartitionCopy& copy, EntryIndex first_index,
                                                EntryIndex last_index, size_t max_count) {
  std::vector<EntryPointer> entries;
  for (EntryPointer entry = copy.find_next_unpacked_entry(first_index - 1);
       entry && entry->fields.index <= last_index && entries.size() < max_count;
       entry = copy.find_next_unpacked_entry(entry->fields.index)) {
    entries.push_back(entry);
  }
  return entries;
}

}  // namespace

EntryIndex encode_snapshot_part(const PartitionCopy& copy, EntryIndex first_index, size_t target_bytes,
                                Bytes& payload) {
  PartEncoder encoder(payload);
  EntryIndex last_index = std::max<EntryIndex>(first_index, 1) - 1;
  PartitionCopy::EntrySnapshot entry;
  while ((entry = copy.peek_next_entry(last_index)) != nullptr && encoder.get_size() < target_bytes) {
    last_index = entry->fields.index;
    // A removed row may have the metadata of a deleted tenant, so such a run is encoded again.
    if (const PackedRun* run = copy.find_whole_run(last_index)) {
      const auto interleaved = list_unpacked_entries(copy, last_index, run->last_index, kMaxInterleavedCount + 1);
      if (interleaved.size() <= kMaxInterleavedCount) {
        encoder.add_run(*run);
        for (const EntryPointer& unpacked : interleaved) {
          encoder.add_entry(*unpacked);
        }
        last_index = run->last_index;
        continue;
      }
    }
    copy.can_pack_entry(*entry) ? encoder.add_row(*entry) : encoder.add_entry(*entry);
  }
  encoder.close_run();
  return entry == nullptr ? UINT64_MAX : last_index + 1;
}

SnapshotPart SnapshotPart::decode_payload(ByteView payload, PartitionId partition) {
  SnapshotPart part;
  ByteReader reader(payload);
  Bytes descriptor;
  while (!reader.get_remaining().empty()) {
    ItemType type{};
    reader(type);
    if (type == ItemType::kRun) {
      PackedRun& run = part.runs.emplace_back();
      serialize_run(reader, run);
      if (run.row_count == 0 || run.row_count > PackedRun::kMaxRowCount || run.rows.size() < run.row_count) {
        throw FormatError(fmt::format("a run of a snapshot has {} rows in {} bytes", run.row_count, run.rows.size()));
      }
      run.live_count = run.row_count;
      run.partition = partition;
    } else if (type == ItemType::kEntry) {
      Entry& entry = *part.entries.emplace_back(std::make_shared<Entry>());
      reader(descriptor);
      entry.parse_descriptor(descriptor);
      serialize_location(reader, entry);
    } else {
      throw FormatError(fmt::format("an item of a snapshot has the unknown type {}", static_cast<int>(type)));
    }
  }
  return part;
}

}  // namespace eagerpipe
