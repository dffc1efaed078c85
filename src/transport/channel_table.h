#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include <absl/container/flat_hash_map.h>

namespace eagerpipe::transport {

/// A link's channels in one direction. Handlers may destroy any channel, so work lists hold identifiers, not pointers.
template <class Channel>
class ChannelTable {
 public:
  size_t size() const { return channels_.size(); }
  bool insert(uint32_t id, Channel& channel) { return channels_.emplace(id, &channel).second; }
  void erase(uint32_t id) { channels_.erase(id); }

  void prefetch(uint32_t id) const { channels_.prefetch(id); }

  Channel* find(uint32_t id) const {
    const auto entry = channels_.find(id);
    return entry == channels_.end() ? nullptr : entry->second;
  }

  /// The identifiers of the channels that satisfy `predicate`, in an order that does not depend on the hash.
  template <class Predicate>
  std::vector<uint32_t> select_ids(Predicate predicate) const {
    std::vector<uint32_t> ids;
    for (const auto& [id, channel] : channels_) {
      if (predicate(*channel)) {
        ids.push_back(id);
      }
    }
    std::sort(ids.begin(), ids.end());
    return ids;
  }

  std::vector<uint32_t> get_ids() const {
    return select_ids([](const Channel&) { return true; });
  }

 private:
  absl::flat_hash_map<uint32_t, Channel*> channels_;
};

}  // namespace eagerpipe::transport
