#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <numeric>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// Converts packet time to the seconds that an ExpiringTable stores. Differences are right across the wraparound.
inline uint32_t to_table_seconds(int64_t time_ns) {
  return static_cast<uint32_t>(time_ns / 1'000'000'000);
}

/// A bounded map from 64-bit hashes to small values, each with a lifetime in packet time. Nothing that it
/// returns or saves depends on the hash table's order. Value is a struct of integers without padding.
template <class Value>
class ExpiringTable {
 public:
  struct Entry {
    uint32_t start_s = 0;
    uint32_t lifetime_s = 0;
    Value value{};

    /// Packet time can jump either way, so an entry from far in the future has expired too.
    bool is_live(uint32_t now_s) const {
      return std::abs(int64_t{static_cast<int32_t>(now_s - start_s)}) < int64_t{lifetime_s};
    }
  };

  const Value* find(uint64_t key, uint32_t now_s) const {
    const auto position = entries_.find(key);
    return position != entries_.end() && position->second.is_live(now_s) ? &position->second.value : nullptr;
  }

  /// Returns the live entry of `key`, or else a new one with a zero value. It is valid until the next insertion.
  Entry& find_or_insert(uint64_t key, uint32_t now_s, uint32_t lifetime_s) {
    Entry& entry = entries_[key];
    if (!entry.is_live(now_s)) {
      entry = {now_s, lifetime_s};
    }
    return entry;
  }

  /// Returns the entry of `key`, live or not, or null.
  Entry* find_entry(uint64_t key) {
    const auto position = entries_.find(key);
    return position != entries_.end() ? &position->second : nullptr;
  }

  /// Calls `update_entry(Entry&)` in an unspecified order.
  template <class Updater>
  void update_entries(Updater&& update_entry) {
    for (auto& [key, entry] : entries_) {
      update_entry(entry);
    }
  }

  /// Erases expired entries once in a while. If more than `max_size` remain, evicts the oldest down to three quarters
  /// of it, and returns their number.
  size_t enforce_limits(uint32_t now_s, size_t max_size) {
    const bool is_full = entries_.size() > max_size;
    // Timestamps that jump back and forth must not cause a sweep at every call.
    const bool is_amortized = ++call_count_ > entries_.size() / kMaxSweptEntriesPerCall;
    if (!is_full && (!is_amortized || Entry{last_sweep_s_, kSweepIntervalS}.is_live(now_s))) {
      return 0;
    }
    call_count_ = 0;
    // One wrong timestamp must not erase everything, so after a jump an entry also survives by the previous time.
    const uint32_t other_s = is_full || Entry{last_sweep_s_, kMinJumpS}.is_live(now_s) ? now_s : last_sweep_s_;
    last_sweep_s_ = now_s;
    // Erasing invalidates no other iterator.
    std::vector<Candidate> candidates;
    candidates.reserve(is_full ? entries_.size() : 0);
    for (auto next = entries_.begin(); next != entries_.end();) {
      const auto position = next++;
      const Entry& entry = position->second;
      if (!entry.is_live(now_s) && !entry.is_live(other_s)) {
        entries_.erase(position);
      } else if (is_full) {
        // The difference keeps the order across the wraparound.
        const uint64_t age_rank = (entry.start_s - now_s) ^ 0x80000000U;
        candidates.push_back(
            {age_rank << 32 | uint64_t{get_weight(entry.value)} << 24 | position->first >> 40, position});
      }
    }
    const size_t target_size = max_size / 4 * 3;
    const size_t evicted_count = is_full && entries_.size() > target_size ? entries_.size() - target_size : 0;
    if (evicted_count > 0) {
      evict_oldest(evicted_count, candidates);
    } else if (entries_.size() < entries_.capacity() / 4 + 1) {
      entries_.rehash(0);
    }
    return evicted_count;
  }

  /// Calls `handle_entry(key, entry)` in an unspecified order.
  template <class Handler>
  void visit_entries(Handler&& handle_entry) const {
    for (const auto& [key, entry] : entries_) {
      handle_entry(key, entry);
    }
  }

  size_t get_state_bytes() const { return entries_.size() * kEntryBytes * 3 / 2; }

  void save(ByteWriter& writer) const {
    writer(last_sweep_s_, call_count_, static_cast<uint32_t>(entries_.size()));
    if (!entries_.empty()) {
      const std::vector<StoredEntry> sorted = sort_entries();
      writer.write(sorted.data(), sorted.size() * sizeof(StoredEntry));
    }
  }

  void load(ByteReader& reader) { load_entries(reader, sizeof(Value)); }

  /// The snapshot has only the first `value_bytes` of each Value. Later members keep their default values.
  void load_entries(ByteReader& reader, size_t value_bytes) {
    const size_t missing_bytes = sizeof(Value) - value_bytes;
    uint32_t size = 0;
    reader(last_sweep_s_, call_count_, size);
    reader.require(size * (kEntryBytes - missing_bytes));
    entries_.reserve(size);
    for (; size > 0; --size) {
      std::pair<uint64_t, Entry> pair;
      reader.read(&pair.first, sizeof pair.first);
      reader.read(&pair.second, sizeof pair.second - missing_bytes);
      entries_.insert(pair);
    }
  }

 private:
  static_assert(std::has_unique_object_representations_v<Entry>);
  static constexpr size_t kEntryBytes = sizeof(uint64_t) + sizeof(Entry);
  static constexpr uint32_t kSweepIntervalS = 60;
  static constexpr uint32_t kMinJumpS = 2 * kSweepIntervalS;
  static constexpr size_t kMaxSweptEntriesPerCall = 64;

  /// As in a snapshot. A 64-bit key would add padding.
  struct StoredEntry {
    std::array<uint32_t, 2> key_words;
    Entry entry;

    uint64_t get_key() const { return std::bit_cast<uint64_t>(key_words); }
  };
  static_assert(sizeof(StoredEntry) == kEntryBytes);

  struct Candidate {
    /// The start time, the weight, and the highest bits of the key.
    uint64_t rank;
    typename absl::flat_hash_map<uint64_t, Entry>::iterator position;
  };

  /// Among entries of the same second, the lightest are evicted first.
  static uint8_t get_weight(const Value& value) {
    if constexpr (requires { value.get_weight(); }) {
      return value.get_weight();
    }
    return 0;
  }

  /// Keys are hashes, so their highest bits distribute them to buckets of one or two.
  std::vector<StoredEntry> sort_entries() const {
    const int bit_count = std::bit_width(entries_.size());
    std::vector<uint32_t> offsets((size_t{1} << bit_count) + 1);
    for (const auto& [key, entry] : entries_) {
      ++offsets[key >> (64 - bit_count)];
    }
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    std::vector<StoredEntry> sorted(entries_.size());
    for (const auto& [key, entry] : entries_) {
      sorted[--offsets[key >> (64 - bit_count)]] = {std::bit_cast<std::array<uint32_t, 2>>(key), entry};
    }
    for (size_t bucket = 0; bucket + 1 < offsets.size(); ++bucket) {
      if (offsets[bucket + 1] - offsets[bucket] > 1) {
        std::ranges::sort(sorted.begin() + offsets[bucket], sorted.begin() + offsets[bucket + 1], {},
                          &StoredEntry::get_key);
      }
    }
    return sorted;
  }

  void evict_oldest(size_t count, std::vector<Candidate>& candidates) {
    const auto end = candidates.begin() + static_cast<ptrdiff_t>(count);
    std::ranges::nth_element(candidates, end - 1, [](const Candidate& left, const Candidate& right) {
      return left.rank != right.rank ? left.rank < right.rank : left.position->first < right.position->first;
    });
    std::for_each(candidates.begin(), end, [this](const Candidate& candidate) { entries_.erase(candidate.position); });
  }

  absl::flat_hash_map<uint64_t, Entry> entries_;
  uint32_t last_sweep_s_ = 0;
  /// Calls of enforce_limits since the last sweep.
  uint32_t call_count_ = 0;
};

}  // namespace eagerpipe
