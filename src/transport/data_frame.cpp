#include "transport/data_frame.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace eagerpipe::transport {
namespace {

Record take_item(ByteView& bytes) {
  const Record record = take_record(bytes);
  const RecordHeader& header = record.header;
  if (header.kind != RecordKind::kItem) {
    throw FormatError(fmt::format("a data frame has a record of kind {}", static_cast<int>(header.kind)));
  }
  if (header.type == kDataType ? record.body.empty() : record.body.size() > kMaxChannelMessageBytes) {
    throw FormatError(fmt::format("a channel item of type {} has {} bytes", header.type, record.body.size()));
  }
  return record;
}

}  // namespace

uint32_t DataFrame::parse_items(size_t record_count) {
  items.reserve(record_count);
  uint32_t body_checksum = 0;
  ByteView remaining = body.get_bytes();
  for (size_t i = 0; i < record_count; ++i) {
    const auto [header, bytes] = take_item(remaining);
    items.push_back({header, static_cast<uint32_t>(bytes.data() - body.data()), compute_crc32c(bytes)});
    body_checksum = append_record_checksum(body_checksum, header, items.back().checksum);
  }
  if (!remaining.empty()) {
    throw FormatError(fmt::format("a data frame has {} bytes after its {} records", remaining.size(), record_count));
  }
  return body_checksum;
}

Slice DataFrame::get_item_bytes(const Item& item) const {
  Slice bytes = body.get_subslice(item.offset, item.header.body_bytes);
  bytes.set_checksum(item.checksum);
  return bytes;
}

}  // namespace eagerpipe::transport
