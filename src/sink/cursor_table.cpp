#include "sink/cursor_table.h"

#include <algorithm>

#include "base/object_bytes.h"
#include "sink/sink_entries.h"

namespace eagerpipe {

uint64_t CursorTable::apply_entry(const EntryView& entry) {
  const uint64_t consumer_id = entry.key >> kConsumerIdShift;
  Cursor& cursor = cursors_[consumer_id];
  cursor.committed_index = std::max(cursor.committed_index, read_object<EntryIndex>(entry.metadata));
  return consumer_id;
}

EntryIndex CursorTable::get_cursor(uint64_t consumer_id) const {
  const auto cursor = cursors_.find(consumer_id);
  return cursor == cursors_.end() ? 0 : cursor->second.committed_index;
}

EntryIndex CursorTable::find_lowest_cursor(std::span<const uint64_t> consumer_ids) const {
  EntryIndex index = consumer_ids.empty() ? 0 : UINT64_MAX;
  for (const uint64_t consumer_id : consumer_ids) {
    index = std::min(index, get_cursor(consumer_id));
  }
  return index;
}

bool CursorTable::append_cursor(uint64_t consumer_id, EntryIndex index) {
  // The entry replaces an uncommitted one of another link, which may be higher.
  if (const auto cursor = cursors_.find(consumer_id); cursor != cursors_.end()) {
    index = std::max({index, cursor->second.committed_index, cursor->second.appended_index});
  }
  if (log_.replace_entry({.key = get_cursor_key(consumer_id), .metadata = view_object(index)}) == 0) {
    return false;
  }
  cursors_[consumer_id].appended_index = index;
  return true;
}

void CursorTable::release_deleted_consumers() {
  absl::erase_if(cursors_, [&](const auto& cursor) {
    // A consumer that is newer than this shard's map is not deleted.
    const uint64_t key = get_cursor_key(cursor.first);
    return cursor.first <= log_.context.map.get().version && !accounts_.has_consumer(cursor.first) &&
           log_.replace_entry({.key = key, .releases = {{key, log_.get_next_index() + 1}}}) != 0;
  });
}

}  // namespace eagerpipe
