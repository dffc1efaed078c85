// Writing the snapshot of a million flows takes about a second. A built-in stage spreads that work over many short
// calls, between which it goes on processing chunks. The result equals what write_snapshot would have returned.
#pragma once

#include <algorithm>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// A second base class of a StreamProcessor, whose own layout is fixed by the plugin interface.
class PacedSnapshotSource {
 public:
  virtual ~PacedSnapshotSource() = default;

  /// Called between chunks, in place of write_snapshot. Returns false if the state is small enough for that.
  virtual bool begin_paced_snapshot() = 0;
  /// Called between any other calls, until it returns the snapshot of the state at begin_paced_snapshot.
  virtual std::optional<Bytes> continue_paced_snapshot() = 0;
};

/// A snapshot in progress that has a head, one entry for each of `count` objects, and a tail. An object that changes
/// before its turn is serialized early.
template <class Key>
class PacedSnapshot {
 public:
  /// About 2 ms of work. Fewer objects are not worth pacing.
  static constexpr size_t kStepCount = 4096;

  /// Appending never reallocates while the snapshot is below `max_bytes`.
  PacedSnapshot(Bytes head, size_t count, Bytes tail, size_t max_bytes)
      : bytes_(std::move(head)), tail_(std::move(tail)), count_(count) {
    bytes_.reserve(max_bytes);
  }

  /// Must precede each change or removal of an object. `save(ByteWriter&)` writes its entry.
  void preserve_object(const Key& key, const auto& save) {
    if (const auto [entry, is_new] = preserved_.try_emplace(key); is_new) {
      ByteWriter writer(entry->second);
      save(writer);
    }
  }
  /// Within write_step: writes the preserved entry of `key`, or else calls `save(writer)`.
  void write_object(const Key& key, ByteWriter& writer, const auto& save) const {
    const auto entry = preserved_.find(key);
    entry == preserved_.end() ? save(writer) : writer.write(entry->second.data(), entry->second.size());
  }

  /// Calls `write_entry(index, ByteWriter&)` for the next objects. Returns the snapshot after the last.
  std::optional<Bytes> write_step(const auto& write_entry) {
    ByteWriter writer(bytes_);
    for (const size_t end = std::min(next_index_ + kStepCount, count_); next_index_ < end; ++next_index_) {
      write_entry(next_index_, writer);
    }
    if (next_index_ < count_) {
      return std::nullopt;
    }
    append_bytes(bytes_, tail_);
    return std::move(bytes_);
  }

  bool is_index_pending(size_t index) const { return index >= next_index_ && index < count_; }

 private:
  Bytes bytes_;
  Bytes tail_;
  size_t count_;
  size_t next_index_ = 0;
  absl::flat_hash_map<Key, Bytes> preserved_;
};

}  // namespace eagerpipe
