// A segment's index repeats its records without the payloads, so that a start need not read those.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "runtime/disk.h"
#include "storage/segment_format.h"

namespace eagerpipe {

/// Gathers the index of the open segment. It is written in blocks as the segment fills, which bounds its memory.
class SegmentIndexWriter {
 public:
  explicit SegmentIndexWriter(size_t segment_bytes) : segment_bytes_(segment_bytes) {}

  /// Starts the index of a new segment.
  void start_index(bool is_enabled);
  bool is_enabled() const { return is_enabled_; }

  /// `record` is the prefix and the body at `offset`. Disables an index that is too large to be worth its space.
  void add_record(size_t offset, ByteView record);
  bool is_block_full() const;
  /// The size of the next index record, with its payload.
  size_t get_record_bytes() const;
  /// Bounds the size of the index records up to the segment's end, if a record of `record_bytes` is the last.
  size_t get_max_remaining_bytes(size_t record_bytes) const;
  ByteView get_block() const { return block_; }
  /// The IndexLocation of each block that is written.
  ByteView get_locations() const;
  /// The block has been written at `offset`. Returns its location.
  IndexLocation complete_block(size_t offset);

 private:
  const size_t segment_bytes_;
  bool is_enabled_ = false;
  Bytes block_;
  std::vector<IndexLocation> locations_;
  size_t item_bytes_ = 0;
};

/// Reads the indexes of a series of segments. The disk fetches later ones while an earlier one is processed.
class SegmentIndexReader {
 public:
  /// Gets a record's offset and the record, which lacks its payload.
  using Visitor = absl::FunctionRef<void(size_t, const ParsedRecord&)>;

  explicit SegmentIndexReader(Disk& disk) : disk_(disk) {}

  /// A segment with an empty `last_block` is only a placeholder.
  void add_segment(FileId file, uint64_t salt, IndexLocation last_block);
  /// Passes the records of the next segment to `visitor`, in order. Returns false without a call if the segment has no
  /// index, or a block is damaged or unreadable. `first_visitor` gets all the records before. Throws FormatError.
  bool read_next_index(Visitor visitor, std::optional<Visitor> first_visitor = std::nullopt);
  void skip_next_index();

 private:
  struct Block {
    Bytes record;
    /// Both are parts of `record`.
    ByteView locations;
    ByteView items;
  };

  struct Request {
    FileId file = 0;
    uint64_t salt = 0;
    IndexLocation location;
    /// These two are set when the earlier blocks are prefetched.
    std::optional<Block> last_block;
    std::vector<IndexLocation> earlier_locations;
  };

  Request take_request();
  std::optional<Block> load_block(const Request& request, IndexLocation location);

  Disk& disk_;
  std::deque<Request> requests_;
  /// How many of the first `requests_` have their last block prefetched, and how many have all blocks.
  size_t located_count_ = 0;
  size_t prefetched_count_ = 0;
};

}  // namespace eagerpipe
