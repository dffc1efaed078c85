#include "storage/segment_format.h"

#include <bit>
#include <cstddef>

#include <fmt/format.h>

#include "base/error.h"
#include "base/hash.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

constexpr size_t kSaltOffset = sizeof(RecordPrefix) + offsetof(BatchRecord, salt);

std::optional<ParsedRecord> parse_batch(ByteView segment, uint64_t salt, size_t offset) {
  const auto record = parse_record(segment, salt, offset);
  const bool is_batch = record && record->type == LogRecordType::kBatch && record->body.size() >= sizeof(BatchRecord);
  return is_batch ? record : std::nullopt;
}

std::optional<BatchRecord> parse_header_of_any_version(ByteView segment, size_t offset) {
  if (segment.size() < offset + sizeof(RecordPrefix) + sizeof(BatchRecord)) {
    return std::nullopt;
  }
  const auto header = read_object<BatchRecord>(segment.subspan(offset + sizeof(RecordPrefix)));
  if (header.magic != kSegmentMagic || header.sequence == 0 || header.sequence > get_sequence(INT64_MAX) ||
      !parse_batch(segment, header.salt, offset)) {
    return std::nullopt;
  }
  return header;
}

struct PayloadHeader {
  uint32_t size = 0;
  uint32_t crc = 0;
};

/// `record` is a fragment, index or snapshot record. Null if its body is malformed.
std::optional<PayloadHeader> parse_payload_header(const ParsedRecord& record) {
  if (record.type == LogRecordType::kIndex && record.body.size() >= sizeof(IndexRecord)) {
    const auto index = read_object<IndexRecord>(record.body);
    return PayloadHeader{index.size, index.crc};
  }
  if (record.type == LogRecordType::kSnapshot && record.body.size() == sizeof(SnapshotRecord)) {
    const auto snapshot = read_object<SnapshotRecord>(record.body);
    return PayloadHeader{snapshot.size, snapshot.crc};
  }
  if (record.type == LogRecordType::kFragment && record.body.size() == sizeof(FragmentRecord)) {
    const auto fragment = read_object<FragmentRecord>(record.body);
    return fragment.size > 0 ? std::optional(PayloadHeader{fragment.size, fragment.crc}) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace

uint32_t compute_record_crc(ByteView record, uint64_t salt, size_t offset) {
  return compute_crc32c(record.subspan(sizeof(RecordPrefix::crc)), static_cast<uint32_t>(mix_bits(salt + offset)));
}

bool ParsedRecord::is_payload_intact() const {
  return payload.empty() || compute_crc32c(payload) == payload_crc;
}

std::optional<ParsedRecord> parse_leading_record(ByteView bytes, uint64_t salt, size_t offset) {
  if (bytes.size() < sizeof(RecordPrefix)) {
    return std::nullopt;
  }
  const auto prefix = read_object<RecordPrefix>(bytes);
  const size_t size = sizeof prefix + prefix.body_bytes;
  if (prefix.body_bytes == 0 || size > bytes.size() ||
      compute_record_crc(bytes.first(size), salt, offset) != prefix.crc) {
    return std::nullopt;
  }
  ParsedRecord record{prefix.type, prefix.version, bytes.subspan(sizeof prefix, prefix.body_bytes)};
  if (prefix.type == LogRecordType::kFragment || prefix.type == LogRecordType::kIndex ||
      prefix.type == LogRecordType::kSnapshot) {
    const std::optional<PayloadHeader> payload = parse_payload_header(record);
    if (!payload || payload->size > std::min(kMaxFragmentBytes, bytes.size() - size)) {
      return std::nullopt;
    }
    record.payload = bytes.subspan(size, payload->size);
    record.payload_crc = payload->crc;
  } else if (prefix.type == LogRecordType::kPadding && record.body.size() == sizeof(PaddingRecord)) {
    record.padding_bytes = read_object<PaddingRecord>(record.body).size;
    if (record.padding_bytes > bytes.size() - size) {
      return std::nullopt;
    }
  }
  return record;
}

std::optional<BatchRecord> parse_segment_header(ByteView segment, size_t offset) {
  const auto header = parse_header_of_any_version(segment, offset);
  if (header && (header->version == 0 || header->version > kSegmentFormatVersion)) {
    throw Error(ExitCode::kFailure,
                fmt::format("a log segment has format version {}, but this program reads versions 1 to {}",
                            header->version, kSegmentFormatVersion));
  }
  return header;
}

SegmentLabel parse_segment_label(ByteView segment, uint64_t salt) {
  const auto record = parse_batch(segment, salt, 0);
  const ByteView label = record ? record->body.subspan(sizeof(BatchRecord)) : ByteView{};
  return label.empty() ? SegmentLabel{} : decode<SegmentLabel>(label);
}

RepeatedHeader find_repeated_segment_header(ByteView segment) {
  // A guessed salt comes this close with a probability of 3e-10.
  constexpr int kMaxDamagedSaltBits = 8;
  RepeatedHeader repeated;
  for (size_t offset = 1; offset + sizeof(RecordPrefix) < segment.size(); ++offset) {
    const ByteView rest = segment.subspan(offset + sizeof(RecordPrefix));
    const auto* match =
        static_cast<const uint8_t*>(memmem(rest.data(), rest.size(), &kSegmentMagic, sizeof kSegmentMagic));
    if (match == nullptr) {
      break;
    }
    offset += match - rest.data();
    const auto header = parse_header_of_any_version(segment, offset);
    if (!header) {
      continue;
    }
    if (std::popcount(header->salt ^ read_object<uint64_t>(segment.subspan(kSaltOffset))) <= kMaxDamagedSaltBits) {
      return {parse_segment_header(segment, offset)};
    }
    repeated.max_unverified_sequence = std::max(repeated.max_unverified_sequence, header->sequence);
  }
  return repeated;
}

size_t find_next_record(ByteView segment, uint64_t salt, size_t offset) {
  while (++offset + sizeof(RecordPrefix) < segment.size()) {
    // Few offsets pass these bounds, so the search takes linear time and a checksum hardly ever matches by chance.
    const auto prefix = read_object<RecordPrefix>(segment.subspan(offset));
    if (prefix.type >= LogRecordType::kBatch && prefix.type <= LogRecordType::kSnapshot &&
        prefix.version <= get_record_version(prefix.type) && prefix.body_bytes < kEntryReservationBytes &&
        parse_record(segment, salt, offset)) {
      return offset;
    }
  }
  return segment.size();
}

size_t find_next_batch(ByteView segment, uint64_t salt, size_t offset) {
  while (offset + 1 + kSaltOffset < segment.size()) {
    const ByteView rest = segment.subspan(offset + 1 + kSaltOffset);
    const auto* match = static_cast<const uint8_t*>(memmem(rest.data(), rest.size(), &salt, sizeof salt));
    if (match == nullptr) {
      break;
    }
    offset = match - segment.data() - kSaltOffset;
    if (parse_batch(segment, salt, offset)) {
      return offset;
    }
  }
  return segment.size();
}

}  // namespace eagerpipe
