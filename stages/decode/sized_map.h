#pragma once

#include <map>
#include <optional>

#include <cereal/types/map.hpp>

namespace eagerpipe {

/// An ordered map that knows its memory in constant time. A Value has `get_buffered_bytes()`, and cannot change.
template <class Key, class Value>
class SizedMap {
 public:
  size_t get_count() const { return entries_.size(); }
  size_t get_buffered_bytes() const { return byte_count_; }
  /// The map must not be empty.
  Key get_first_key() const { return entries_.begin()->first; }

  const Value* find(const Key& key) const {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : &entry->second;
  }

  std::optional<Value> take(const Key& key) {
    auto node = entries_.extract(key);
    if (!node) {
      return std::nullopt;
    }
    byte_count_ -= get_entry_bytes(node.mapped());
    return std::move(node.mapped());
  }

  /// Returns the value that had `key`, or else that of the first key if the map already had `max_count` entries.
  std::optional<Value> insert(const Key& key, Value value, size_t max_count) {
    std::optional<Value> removed = take(entries_.size() < max_count || entries_.contains(key) ? key : get_first_key());
    byte_count_ += get_entry_bytes(value);
    entries_.emplace(key, std::move(value));
    return removed;
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(entries_);
    byte_count_ = 0;
    for (const auto& entry : entries_) {
      byte_count_ += get_entry_bytes(entry.second);
    }
  }

 private:
  static size_t get_entry_bytes(const Value& value) {
    return 4 * sizeof(void*) + sizeof(Key) + sizeof value + value.get_buffered_bytes();
  }

  std::map<Key, Value> entries_;
  size_t byte_count_ = 0;
};

}  // namespace eagerpipe
