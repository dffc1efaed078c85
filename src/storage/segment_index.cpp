#include "storage/segment_index.h"

#include <algorithm>

#include "base/error.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

/// A block ends with the item that reaches this size, and is then no larger than a fragment.
constexpr size_t kFullBlockBytes = kMaxFragmentBytes - 2 * kEntryReservationBytes;
constexpr size_t kMinBlocksPerSegment = 16;
/// An index may take this fraction of the bytes before it, and kSegmentBytesPerSpareByte of a segment for bursts.
constexpr size_t kBytesPerIndexByte = 8;
constexpr size_t kSegmentBytesPerSpareByte = 64;
constexpr size_t kPrefetchedIndexCount = 8;

bool is_indexed(LogRecordType type) {
  return type == LogRecordType::kFragment || type == LogRecordType::kEntry || type == LogRecordType::kPartition ||
         type == LogRecordType::kDrop || type == LogRecordType::kRetention || type == LogRecordType::kSnapshot;
}

void visit_items(ByteView items, SegmentIndexReader::Visitor visitor) {
  while (!items.empty()) {
    const auto item = read_object<IndexItemPrefix>(items);
    items = items.subspan(sizeof item);
    if (item.body_bytes > items.size() || item.offset >= kMaxSegmentBytes || !is_indexed(item.type)) {
      throw FormatError("an item of a segment's index has an invalid size, offset or type");
    }
    visitor(item.offset, {.type = item.type, .version = item.version, .body = items.first(item.body_bytes)});
    items = items.subspan(item.body_bytes);
  }
}

}  // namespace

void SegmentIndexWriter::start_index(bool is_enabled) {
  is_enabled_ = is_enabled;
  block_.clear();
  locations_.clear();
  item_bytes_ = 0;
}

void SegmentIndexWriter::add_record(size_t offset, ByteView record) {
  const auto prefix = read_object<RecordPrefix>(record);
  if (!is_enabled_ || !is_indexed(prefix.type)) {
    return;
  }
  const IndexItemPrefix item{static_cast<uint32_t>(offset), prefix.type, prefix.version, prefix.body_bytes};
  append_bytes(block_, view_object(item));
  append_bytes(block_, record.subspan(sizeof prefix));
  item_bytes_ += sizeof item + prefix.body_bytes;
  if (item_bytes_ > offset / kBytesPerIndexByte + segment_bytes_ / kSegmentBytesPerSpareByte) {
    start_index(false);
  }
}

bool SegmentIndexWriter::is_block_full() const {
  return block_.size() >= std::min(kFullBlockBytes, segment_bytes_ / kMinBlocksPerSegment);
}

size_t SegmentIndexWriter::get_record_bytes() const {
  return sizeof(RecordPrefix) + sizeof(IndexRecord) + get_locations().size() + block_.size();
}

size_t SegmentIndexWriter::get_max_remaining_bytes(size_t record_bytes) const {
  // The block may be written first, and the record's item then needs another.
  const size_t empty_record_bytes = get_record_bytes() - block_.size() + sizeof(IndexLocation);
  return get_record_bytes() + empty_record_bytes + std::min<size_t>(record_bytes, kEntryReservationBytes);
}

ByteView SegmentIndexWriter::get_locations() const {
  return {reinterpret_cast<const uint8_t*>(locations_.data()), locations_.size() * sizeof(IndexLocation)};
}

IndexLocation SegmentIndexWriter::complete_block(size_t offset) {
  const IndexLocation location{static_cast<uint32_t>(offset), static_cast<uint32_t>(get_record_bytes())};
  locations_.push_back(location);
  block_.clear();
  return location;
}

void SegmentIndexReader::add_segment(FileId file, uint64_t salt, IndexLocation last_block) {
  requests_.push_back({.file = file, .salt = salt, .location = last_block});
}

bool SegmentIndexReader::read_next_index(Visitor visitor, std::optional<Visitor> first_visitor) {
  const Request request = take_request();
  if (!request.last_block) {
    return false;
  }
  std::vector<Block> blocks;
  for (const IndexLocation location : request.earlier_locations) {
    std::optional<Block> block = load_block(request, location);
    if (!block) {
      return false;
    }
    blocks.push_back(*std::move(block));
  }
  const auto visit_blocks = [&](Visitor block_visitor) {
    for (const Block& block : blocks) {
      visit_items(block.items, block_visitor);
    }
    visit_items(request.last_block->items, block_visitor);
  };
  if (first_visitor) {
    visit_blocks(*first_visitor);
  }
  visit_blocks(visitor);
  return true;
}

void SegmentIndexReader::skip_next_index() {
  take_request();
}

SegmentIndexReader::Request SegmentIndexReader::take_request() {
  EAGERPIPE_CHECK(!requests_.empty());
  for (; located_count_ < std::min(requests_.size(), 4 * kPrefetchedIndexCount); ++located_count_) {
    const Request& request = requests_[located_count_];
    disk_.prefetch_range(request.file, request.location.offset, request.location.size);
  }
  for (; prefetched_count_ < std::min(requests_.size(), kPrefetchedIndexCount); ++prefetched_count_) {
    Request& request = requests_[prefetched_count_];
    request.last_block = request.location.size > 0 ? load_block(request, request.location) : std::nullopt;
    for (ByteView rest = request.last_block ? request.last_block->locations : ByteView{}; !rest.empty();
         rest = rest.subspan(sizeof(IndexLocation))) {
      const IndexLocation location = request.earlier_locations.emplace_back(read_object<IndexLocation>(rest));
      disk_.prefetch_range(request.file, location.offset, location.size);
    }
  }
  Request request = std::move(requests_.front());
  requests_.pop_front();
  --located_count_;
  --prefetched_count_;
  return request;
}

std::optional<SegmentIndexReader::Block> SegmentIndexReader::load_block(const Request& request,
                                                                        IndexLocation location) {
  Block block{disk_.load_range(request.file, location.offset, location.size).bytes};
  const auto record = parse_leading_record(block.record, request.salt, location.offset);
  if (!record || record->type != LogRecordType::kIndex || !record->is_payload_intact()) {
    return std::nullopt;
  }
  block.locations = record->body.subspan(sizeof(IndexRecord));
  block.items = record->payload;
  return block;
}

}  // namespace eagerpipe
