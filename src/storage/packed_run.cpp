// A row has these fields. Those in brackets depend on its flags.
//
//   flags, [index step], payload size, record position,
//   [checksum of the only extent] or [epoch, payload identifier, extents],
//   [key, metadata] or [template, changed bytes]
#include "storage/packed_run.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <tuple>

#include "base/error.h"
#include "base/varint.h"

namespace eagerpipe {
namespace {

constexpr uint8_t kIsAbsent = 1;
/// The epoch has changed, or has_usual_layout is false.
constexpr uint8_t kHasLayout = 2;
constexpr uint8_t kHasNewTemplate = 4;
constexpr uint8_t kHasChangedBytes = 8;
constexpr uint8_t kIsArchived = 16;
/// The bits from here on are the difference to the previous index, or 0 if that follows.
constexpr int kIndexStepShift = 5;
constexpr uint64_t kMaxInlineIndexStep = UINT8_MAX >> kIndexStepShift;

constexpr size_t kFragmentHeaderBytes = sizeof(RecordPrefix) + sizeof(FragmentRecord);
/// A row with more different bytes starts a template. It is probably of another stream, whose next rows would change
/// those bytes back.
constexpr size_t kMaxChangeCount = 7;
/// A template with this many different bytes ends the search for a better one.
constexpr size_t kSufficientChangeCount = 3;

/// Whether the payload is absent, or is one fragment that directly precedes the entry's record.
bool has_usual_layout(const Entry& entry) {
  if (entry.is_absent) {
    return entry.extents.empty() && entry.payload_id == EntryRecord::kAbsentPayloadId;
  }
  return entry.extents.size() == 1 && entry.extents[0].size == entry.fields.payload_bytes &&
         entry.extents[0].position + entry.extents[0].size == entry.record_position &&
         entry.payload_id + kFragmentHeaderBytes == entry.extents[0].position;
}

template <class Value>
Value read_fixed(const uint8_t*& position) {
  return read_object<Value>({std::exchange(position, position + sizeof(Value)), sizeof(Value)});
}

void append_layout(Bytes& rows, const Entry& entry) {
  append_varint(rows, entry.fields.epoch);
  append_difference(rows, entry.payload_id, entry.record_position);
  append_varint(rows, entry.extents.size());
  LogPosition end_position = entry.payload_id;
  for (const Extent& extent : entry.extents) {
    append_difference(rows, extent.position, end_position);
    append_varint(rows, extent.size);
    append_bytes(rows, view_object(extent.crc));
    end_position = extent.position + extent.size;
  }
}

/// Each byte follows its distance to the previous one, whose lowest bit says whether another follows.
void append_changed_bytes(Bytes& rows, ByteView old_bytes, ByteView new_bytes) {
  const auto find_change = [&](size_t offset) -> size_t {
    return std::ranges::mismatch(new_bytes.subspan(offset), old_bytes.subspan(offset)).in1 - new_bytes.begin();
  };
  for (size_t end_offset = 0, offset = find_change(0); offset < new_bytes.size();) {
    const size_t next_offset = find_change(offset + 1);
    append_varint(rows, (offset - end_offset) << 1 | (next_offset < new_bytes.size() ? 1 : 0));
    rows.push_back(new_bytes[offset]);
    end_offset = std::exchange(offset, next_offset) + 1;
  }
}

}  // namespace

void PackedRunCursor::rewind(PackedRun* run) {
  run_ = run;
  read_bytes_ = read_count_ = 0;
  entry_.fields = {};
  entry_.record_position = 0;
  templates_.clear();
  metadata_.clear();
}

bool PackedRunCursor::read_row() {
  if (read_count_ == run_->row_count) {
    return false;
  }
  const uint8_t* position = run_->rows.data() + read_bytes_;
  const uint8_t flags = *position++;
  entry_.is_absent = (flags & kIsAbsent) != 0;
  entry_.is_archived = (flags & kIsArchived) != 0;
  entry_.fields.index += flags >> kIndexStepShift != 0 ? flags >> kIndexStepShift : read_varint(position);
  const auto payload_bytes = static_cast<uint32_t>(read_varint(position));
  entry_.fields.payload_bytes = payload_bytes;
  entry_.record_position = read_difference(position, entry_.record_position);
  entry_.extents.resize(0);
  if ((flags & kHasLayout) != 0) {
    read_layout(position);
  } else if (entry_.is_absent) {
    entry_.payload_id = EntryRecord::kAbsentPayloadId;
  } else {
    entry_.extents.push_back(
        {entry_.record_position - payload_bytes, 0, payload_bytes, read_fixed<uint32_t>(position)});
    entry_.payload_id = entry_.extents[0].position - kFragmentHeaderBytes;
  }
  read_metadata(position, flags);
  read_bytes_ = position - run_->rows.data();
  ++read_count_;
  return true;
}

void PackedRunCursor::read_layout(const uint8_t*& position) {
  entry_.fields.epoch = static_cast<uint32_t>(read_varint(position));
  entry_.payload_id = read_difference(position, entry_.record_position);
  entry_.extents.resize(read_varint(position));
  LogPosition end_position = entry_.payload_id;
  uint32_t payload_offset = 0;
  for (Extent& extent : entry_.extents) {
    extent.position = read_difference(position, end_position);
    extent.payload_offset = payload_offset;
    extent.size = static_cast<uint32_t>(read_varint(position));
    extent.crc = read_fixed<uint32_t>(position);
    end_position = extent.position + extent.size;
    payload_offset += extent.size;
  }
}

void PackedRunCursor::read_metadata(const uint8_t*& position, uint8_t flags) {
  if ((flags & kHasNewTemplate) != 0) {
    const auto key = read_fixed<uint64_t>(position);
    const auto size = static_cast<uint32_t>(read_varint(position));
    template_index_ = templates_.size();
    templates_.push_back({key, static_cast<uint32_t>(metadata_.size()), size});
    append_bytes(metadata_, {std::exchange(position, position + size), size});
    return;
  }
  template_index_ = *position++;
  size_t offset = templates_[template_index_].offset;
  for (bool has_change = (flags & kHasChangedBytes) != 0; has_change;) {
    const uint64_t code = read_varint(position);
    offset += code >> 1;
    metadata_[offset++] = *position++;
    has_change = (code & 1) != 0;
  }
}

size_t PackedRunCursor::find_template(const Entry& entry) const {
  size_t best_index = templates_.size();
  size_t best_count = kMaxChangeCount + 1;
  for (size_t index = 0; index < templates_.size() && best_count > kSufficientChangeCount; ++index) {
    if (const Template& candidate = templates_[index];
        candidate.key == entry.fields.key && candidate.size == entry.tail.size()) {
      const size_t count = std::transform_reduce(entry.tail.begin(), entry.tail.end(), get_metadata(candidate).begin(),
                                                 uint32_t{0}, std::plus(), std::not_equal_to());
      best_index = count < best_count ? index : best_index;
      best_count = std::min(count, best_count);
    }
  }
  return best_index;
}

void PackedRunCursor::append_row(const Entry& entry) {
  while (read_row()) {
  }
  const EntryFields& fields = entry.fields;
  EAGERPIPE_CHECK(!run_->is_full() && fields.index > get_index() && fields.release_count == 0 && !entry.is_corrupt);
  const uint64_t index_step = fields.index - get_index();
  const size_t template_index = find_template(entry);
  uint8_t flags = (index_step <= kMaxInlineIndexStep ? index_step << kIndexStepShift : 0) |
                  (entry.is_absent ? kIsAbsent : 0) | (entry.is_archived ? kIsArchived : 0) |
                  (fields.epoch != entry_.fields.epoch || !has_usual_layout(entry) ? kHasLayout : 0);
  if (template_index == templates_.size()) {
    flags |= kHasNewTemplate;
  } else if (!std::ranges::equal(get_metadata(templates_[template_index]), entry.tail)) {
    flags |= kHasChangedBytes;
  }

  Bytes& rows = run_->rows;
  rows.push_back(flags);
  if (index_step > kMaxInlineIndexStep) {
    append_varint(rows, index_step);
  }
  append_varint(rows, fields.payload_bytes);
  append_difference(rows, entry.record_position, entry_.record_position);
  if ((flags & kHasLayout) != 0) {
    append_layout(rows, entry);
  } else if (!entry.is_absent) {
    append_bytes(rows, view_object(entry.extents[0].crc));
  }
  if ((flags & kHasNewTemplate) != 0) {
    append_bytes(rows, view_object(fields.key));
    append_varint(rows, entry.tail.size());
    append_bytes(rows, entry.tail);
    if (std::ranges::count(run_->keys, fields.key) == 0) {
      run_->keys.push_back(fields.key);
    }
  } else {
    rows.push_back(static_cast<uint8_t>(template_index));
    append_changed_bytes(rows, get_metadata(templates_[template_index]), entry.tail);
  }

  run_->partition = fields.partition;
  run_->last_index = fields.index;
  ++run_->row_count;
  ++run_->live_count;
  run_->absent_count += entry.is_absent ? 1 : 0;
}

const Entry& PackedRunCursor::complete_entry() {
  const ByteView metadata = get_metadata(templates_[template_index_]);
  entry_.fields.key = get_key();
  entry_.fields.partition = run_->partition;
  entry_.fields.metadata_bytes = metadata.size();
  entry_.tail.assign(metadata.begin(), metadata.end());
  return entry_;
}

bool PackedRunCursor::restore_row(const Entry& entry) {
  const auto tie_fields = [](const Entry& source) {
    return std::tie(source.fields.index, source.fields.epoch, source.fields.payload_bytes, source.payload_id,
                    source.record_position, source.is_absent, source.is_archived, source.extents);
  };
  if (read_count_ == 0 || tie_fields(entry) != tie_fields(entry_) || entry.fields.key != get_key() ||
      !std::ranges::equal(entry.tail, get_metadata(templates_[template_index_]))) {
    return false;
  }
  EAGERPIPE_CHECK(is_removed());
  run_->removed_rows[read_count_ - 1] = false;
  ++run_->live_count;
  run_->absent_count += entry_.is_absent ? 1 : 0;
  return true;
}

void PackedRunCursor::remove_row() {
  EAGERPIPE_CHECK(!is_removed());
  run_->removed_rows[read_count_ - 1] = true;
  --run_->live_count;
  run_->absent_count -= entry_.is_absent ? 1 : 0;
}

}  // namespace eagerpipe
