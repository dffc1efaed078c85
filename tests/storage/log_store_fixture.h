#pragma once

#include <gmock/gmock.h>

#include "base/error.h"
#include "sim/runtime/simulated_disk.h"
#include "sim/runtime/simulation.h"
#include "storage/log_store.h"
#include "tests/storage/test_payload.h"

namespace eagerpipe {

/// Uses partition 0 unless told otherwise. An entry's payload seed is its index.
class LogStoreTest : public testing::Test {
 protected:
  static constexpr uint64_t kLimitBytes = 8U << 20;

  LogStoreTest() {
    restart();
    store_->set_header(0, {.epoch = 1});
    store_->set_header(1, {.epoch = 1});
  }

  void stop() {
    store_.reset();
    disk_.reset();
  }

  void restart(uint64_t limit_bytes = kLimitBytes, bool is_preallocated = false) {
    stop();
    disk_.emplace(loop_, image_);
    store_.emplace(loop_, pool_, *disk_, limit_bytes, is_preallocated ? limit_bytes : 0, owner_, verified_bytes_);
    store_->set_identity(owner_.identity);
    store_->ensure_partition_count(2);
  }

  /// From here on, segments get an index, and a start verifies only the last one.
  void read_indexes_at_start() {
    ASSERT_TRUE(wait_until_durable());
    verified_bytes_ = 0;
    restart();
  }

  const CopyHeader& get_header(PartitionId partition = 0) { return store_->get_partition(partition).header; }

  std::vector<EntryIndex> get_indexes() {
    std::vector<EntryIndex> indexes;
    for (const auto& [index, entry] : store_->get_partition(0).get_entries()) {
      indexes.push_back(index);
    }
    return indexes;
  }

  bool wait_until_durable(Duration timeout = 60s) {
    const SegmentLog& segments = store_->get_segments();
    return simulation_.run_until([&] { return segments.get_durable_position() == segments.get_end_position(); },
                                 timeout);
  }

  void append_payload(PayloadWriter& writer, uint64_t seed, size_t size, size_t fragment_bytes = 100'000) {
    writer.reserve_space(size);
    for (size_t offset = 0; offset < size; offset += fragment_bytes) {
      ASSERT_TRUE(store_->is_writable() || simulation_.run_until([&] { return store_->is_writable(); }));
      writer.append(
          pool_.copy(Reserve::kInput, generate_payload(seed, offset, std::min(fragment_bytes, size - offset))));
    }
  }

  EntryPointer finish(PayloadWriter& writer, const EntryHeader& header, PartitionId partition = 0) {
    writer.close_payload().set_header(partition, get_header(partition).last_index + 1, 1, header);
    return writer.finish();
  }

  EntryPointer write_entry(size_t size, const EntryHeader& header = {}, PartitionId partition = 0) {
    PayloadWriter writer(*store_);
    append_payload(writer, get_header(partition).last_index + 1, size);
    return finish(writer, header, partition);
  }

  void commit_all(PartitionId partition = 0) {
    store_->commit(partition, get_header(partition).last_index, [](const Entry&) {});
  }

  /// Writes entries to partition 1, each of which releases the one before.
  void write_garbage(uint64_t total_bytes) {
    for (uint64_t bytes = 0; bytes < total_bytes; bytes += 200'000) {
      write_entry(200'000, {.releases = {{0, get_header(1).last_index + 1}}}, 1);
      commit_all(1);
    }
    ASSERT_TRUE(wait_until_durable());
  }

  bool has_payload(EntryIndex index, uint64_t seed, size_t size) {
    for (size_t offset = 0; offset < size;) {
      std::optional<Slice> data;
      const PayloadRead read(store_->get_reader(), store_->get_partition(0).find_entry(index), offset, 50'000,
                             [&](Slice result) { data = std::move(result); });
      if (!simulation_.run_until([&] { return data.has_value(); }) || data->empty() ||
          !is_payload(*data, seed, offset)) {
        return false;
      }
      offset += data->size();
    }
    return store_->get_partition(0).find_entry(index)->fields.payload_bytes == size;
  }

  Bytes& get_file(LogPosition position) {
    for (auto& [file, bytes] : image_.files) {
      if (const auto header = parse_segment_header(bytes); header && header->sequence == get_sequence(position)) {
        return bytes;
      }
    }
    throw std::out_of_range("no file has that segment");
  }

  void flip_byte(LogPosition position) { get_file(position)[get_offset(position)] ^= 1; }

  Simulation simulation_{1};
  EventLoop& loop_ = simulation_.add_process("node").get_loop();
  BufferPool pool_{16U << 20, true};
  LogOwner owner_;
  uint64_t verified_bytes_ = UINT64_MAX;
  DiskImage image_;
  std::optional<SimulatedDisk> disk_;
  std::optional<LogStore> store_;
};

}  // namespace eagerpipe
