#include "sink/result_index.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxBlockRowCount = 1024;

bool fits_bits(uint64_t value, int bit_count) {
  return value >> bit_count == 0;
}

}  // namespace

bool ResultIndex::Block::has_room_for(const ResultRecord& record) const {
  return rows.size() < kMaxBlockRowCount && fits_bits(record.index - first_index, Row::kIndexBits) &&
         fits_bits(byte_count, Row::kOffsetBits) && fits_bits(record.wall_time_s - first_time_s, Row::kTimeBits) &&
         fits_bits(templates.size(), Row::kTemplateBits);
}

ResultRecord ResultIndex::Block::decode_row(size_t row_index) const {
  const Row row = rows[row_index];
  ResultRecord record = templates[row.template_index];
  record.index = first_index + row.index;
  record.sequence += row.sequence;
  record.byte_count = (row_index + 1 < rows.size() ? rows[row_index + 1].offset : byte_count) - row.offset;
  record.wall_time_s = first_time_s + row.time_s;
  return record;
}

ResultIndex::Position ResultIndex::find_position(EntryIndex index) const {
  // Readers are usually in the last block.
  const auto block_indexes = std::views::iota(size_t{0}, index < last_block_.first_index ? full_blocks_.size() : 0);
  const size_t block_index =
      block_indexes.empty() ? full_blocks_.size() : std::ranges::partition_point(block_indexes, [&](size_t i) {
                                                      return full_blocks_[i].last_index <= index;
                                                    }) - block_indexes.begin();
  const Block& block = get_block(block_index);
  const auto first_row = block.rows.begin() + static_cast<ptrdiff_t>(block_index == 0 ? removed_count_ : 0);
  const auto row = std::partition_point(first_row, block.rows.end(),
                                        [&](Row other) { return block.first_index + other.index <= index; });
  return {block_index, static_cast<size_t>(row - block.rows.begin())};
}

std::optional<ResultRecord> ResultIndex::find_next_record(EntryIndex index) const {
  if (empty() || last_block_.last_index <= index) {
    return std::nullopt;
  }
  const auto [block_index, row_index] = find_position(index);
  return get_block(block_index).decode_row(row_index);
}

ResultIndex::Split ResultIndex::split_at(EntryIndex index) const {
  if (empty() || last_block_.last_index <= index) {
    return {.previous_index = empty() ? 0 : last_block_.last_index};
  }
  const auto [block_index, row_index] = find_position(index);
  const Block& block = get_block(block_index);
  Split split{.later_count = last_block_.first_number + last_block_.rows.size() - block.first_number - row_index,
              .later_bytes = last_block_.first_offset + last_block_.byte_count - block.first_offset -
                             block.rows[row_index].offset};
  if (row_index > (block_index == 0 ? removed_count_ : 0)) {
    split.previous_index = block.first_index + block.rows[row_index - 1].index;
  } else if (block_index > 0) {
    split.previous_index = full_blocks_[block_index - 1].last_index;
  }
  return split;
}

void ResultIndex::append_record(const ResultRecord& record, uint16_t& template_hint) {
  Block& block = last_block_;
  if (!empty() && !block.has_room_for(record)) {
    block.rows.shrink_to_fit();
    block.templates.shrink_to_fit();
    full_blocks_.push_back(std::exchange(block, {.first_number = block.first_number + block.rows.size(),
                                                 .first_offset = block.first_offset + block.byte_count}));
  }
  if (empty()) {
    block.first_index = record.index;
    block.first_time_s = record.wall_time_s;
  }
  ResultRecord shared = record;
  shared.index = shared.byte_count = shared.wall_time_s = 0;
  const auto is_template = [&shared](ResultRecord candidate) {
    return fits_bits(shared.sequence - std::exchange(candidate.sequence, shared.sequence), Row::kSequenceBits) &&
           candidate == shared;
  };
  if (template_hint >= block.templates.size() || !is_template(block.templates[template_hint])) {
    template_hint = block.templates.size();
    block.templates.push_back(shared);
  }
  block.rows.push_back({record.index - block.first_index, block.byte_count, record.wall_time_s - block.first_time_s,
                        record.sequence - block.templates[template_hint].sequence, template_hint});
  block.last_index = record.index;
  block.byte_count += record.byte_count;
}

void ResultIndex::prefetch_for_append(uint16_t template_hint) const {
  prefetch_object(last_block_.rows.data() + last_block_.rows.size());
  prefetch_object(template_hint < last_block_.templates.size() ? &last_block_.templates[template_hint] : nullptr);
}

void ResultIndex::remove_records(size_t count) {
  removed_count_ += count;
  while (!full_blocks_.empty() && removed_count_ >= full_blocks_.front().rows.size()) {
    removed_count_ -= full_blocks_.pop_front().rows.size();
  }
  if (full_blocks_.empty() && removed_count_ >= last_block_.rows.size()) {
    EAGERPIPE_CHECK(removed_count_ == last_block_.rows.size());
    *this = {};
  }
}

}  // namespace eagerpipe
