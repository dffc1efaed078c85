#pragma once

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "base/ring_queue.h"
#include "sink/sink_entries.h"

namespace eagerpipe {

struct SinkStream;

/// A committed result, or a piece of one.
struct ResultRecord {
  EntryIndex index = 0;
  SinkStream* stream = nullptr;
  uint64_t sequence = 0;
  uint64_t result_offset = 0;
  uint64_t origin_id = 0;
  uint32_t byte_count = 0;
  uint32_t wall_time_s = 0;
  uint32_t piece_index = 0;
  bool is_last : 1 = false;
  bool is_partial : 1 = false;
  bool continues_line : 1 = false;
  bool follows_lost_results : 1 = false;
  bool has_start_index : 1 = false;

  bool operator==(const ResultRecord&) const = default;
  ResultPosition get_position() const { return {sequence, piece_index}; }
  bool is_piece() const { return is_partial || piece_index > 0; }
};

/// A queue of records in index order, which takes about 9 bytes per record (journal/cold-entries.md).
class ResultIndex {
 public:
  /// The records on either side of an index.
  struct Split {
    /// Of the last record up to that index, or 0.
    EntryIndex previous_index = 0;
    uint64_t later_count = 0;
    uint64_t later_bytes = 0;
  };

  bool empty() const { return last_block_.rows.empty(); }
  size_t get_block_count() const { return full_blocks_.size() + 1; }
  /// The first record after `index`.
  std::optional<ResultRecord> find_next_record(EntryIndex index) const;
  Split split_at(EntryIndex index) const;

  /// `template_hint` saves a template if it is left from the previous record of the stream. Any value is valid.
  void append_record(const ResultRecord& record, uint16_t& template_hint);
  void prefetch_for_append(uint16_t template_hint) const;
  /// Removes the oldest `count` records, which exist.
  void remove_records(size_t count);

 private:
  /// The differences of a record to its block and its template. Its size is the difference to the next offset.
  struct Row {
    static constexpr int kIndexBits = 12;
    static constexpr int kOffsetBits = 24;
    static constexpr int kTimeBits = 12;
    static constexpr int kSequenceBits = 7;
    static constexpr int kTemplateBits = 9;

    uint64_t index : kIndexBits;
    uint64_t offset : kOffsetBits;
    uint64_t time_s : kTimeBits;
    uint64_t sequence : kSequenceBits;
    uint64_t template_index : kTemplateBits;
  };

  struct Block {
    /// The sums of the counts and sizes of all earlier records, including removed ones.
    uint64_t first_number = 0;
    uint64_t first_offset = 0;
    /// The size of this block's records.
    uint64_t byte_count = 0;
    EntryIndex first_index = 0;
    EntryIndex last_index = 0;
    uint32_t first_time_s = 0;
    std::vector<Row> rows;
    /// The fields that the records of one stream usually share, and the sequence of the first. The others are 0.
    std::vector<ResultRecord> templates;

    bool has_room_for(const ResultRecord& record) const;
    ResultRecord decode_row(size_t row_index) const;
  };

  /// `block_index` equals the count of full blocks for the last block.
  struct Position {
    size_t block_index = 0;
    size_t row_index = 0;
  };

  const Block& get_block(size_t block_index) const {
    return block_index < full_blocks_.size() ? full_blocks_[block_index] : last_block_;
  }
  /// Of the first record after `index`, which exists.
  Position find_position(EntryIndex index) const;

  /// It has no rows only if there is no record.
  Block last_block_;
  RingQueue<Block, 4> full_blocks_;
  /// The removed rows at the start of the first block.
  size_t removed_count_ = 0;
};

}  // namespace eagerpipe
