#include "tap/capture_filter.h"

#include <algorithm>
#include <ranges>

#include "capture/capture_scanner.h"
#include "tap/fingerprint.h"

namespace eagerpipe {

std::optional<InputChunk> CaptureFilter::read_chunk() {
  const bool was_held = held_chunk_.has_value();
  const SourceState state = source_.get_state();
  const bool has_no_more = state.is_full || state.is_exhausted || state.is_rest_new;
  std::optional<InputChunk> chunk = was_held ? source_.read_fragment() : source_.read_chunk();
  const bool has_read = chunk.has_value();
  if (has_read) {
    compare_chunk(*chunk);
  }
  if (!was_held) {
    held_chunk_ = std::move(chunk);
  }
  bool is_delayed = false;
  for (Comparison& comparison : std::views::values(comparisons_)) {
    if (was_held && !has_read && has_no_more && delays_held_chunk(comparison)) {
      comparison.is_withheld = !comparison.last_range.is_distinct;
      comparison.is_withheld ? covered_ranges_.merge(comparison.ranges) : comparison.ranges.clear();
    }
    is_delayed |= held_chunk_ && delays_held_chunk(comparison);
  }
  is_reading_ahead_ = is_delayed && (has_read || source_.get_state().is_exhausted);
  if (is_delayed != was_held) {
    source_.seek(is_delayed ? compared_end_ : held_chunk_->end);
  }
  return is_delayed ? std::nullopt : std::exchange(held_chunk_, std::nullopt);
}

bool CaptureFilter::delays_held_chunk(const Comparison& comparison) const {
  return !comparison.ranges.empty() && comparison.ranges.begin()->first < held_chunk_->end.offset;
}

void CaptureFilter::compare_chunk(const InputChunk& chunk) {
  for (const CaptureRange& range : chunk.captures) {
    if (range.input_offset >= compared_end_.offset) {
      compare_range(range, ByteView(chunk.bytes).subspan(range.input_offset - chunk.start.offset, range.size));
    }
  }
  compared_end_ = std::ranges::max(compared_end_, chunk.end, {}, &InputPosition::index);
}

void CaptureFilter::compare_range(const CaptureRange& range, ByteView bytes) {
  auto node = comparisons_.extract({range.key, range.start_checksum});
  Comparison comparison = node ? std::move(node.mapped()) : Comparison{};
  uint64_t matched_bytes = 0;
  bool has_longer_record = false;
  for (auto [entry, end] = options_.accepted.captures.equal_range(range.key); entry != end; ++entry) {
    const auto& [offset, checksum, is_abort_pending] = entry->second;
    has_longer_record |= offset > range.offset + range.size;
    if (offset > range.offset && offset <= range.offset + range.size &&
        extend_capture_checksum(range.start_checksum, bytes.first(offset - range.offset)) == checksum) {
      matched_bytes = std::max(matched_bytes, offset - range.offset);
      depends_on_pending_abort_ |= is_abort_pending;
    }
  }
  if (matched_bytes > 0) {
    covered_ranges_.merge(comparison.ranges);
    covered_ranges_.emplace(range.input_offset, range.input_offset + matched_bytes);
    comparison = {};
  }
  if (has_longer_record) {
    if (matched_bytes < range.size) {
      (comparison.is_withheld ? covered_ranges_ : comparison.ranges)
          .emplace(range.input_offset + matched_bytes, range.input_offset + range.size);
    }
    comparison.last_range = range;
    comparisons_.emplace(std::pair(range.key, range.end_checksum), std::move(comparison));
  } else if (comparison.is_withheld) {
    report_withheld_file(comparison, "differs from it later");
  }
}

bool CaptureFilter::remove_covered_bytes(InputChunk& chunk, std::vector<CapturePrefix>& prefixes) {
  std::erase_if(covered_ranges_, [&](const auto& range) { return range.second <= chunk.start.offset; });
  for (const CaptureRange& range : chunk.captures) {
    const auto covered = covered_ranges_.lower_bound(range.input_offset + range.size);
    if (covered == covered_ranges_.begin() || std::prev(covered)->second < range.input_offset + range.size) {
      const auto prefix = std::ranges::find(prefixes, range.start_checksum, &CapturePrefix::checksum);
      CapturePrefix& added = prefix != prefixes.end() && prefix->key == range.key
                                 ? *prefix
                                 : prefixes.emplace_back(CapturePrefix{range.key, 0, 0, range.start_checksum});
      added.offset = range.offset + range.size;
      added.checksum = range.end_checksum;
    }
  }
  if (covered_ranges_.empty() || covered_ranges_.begin()->first >= chunk.end.offset) {
    return !chunk.bytes.empty();
  }
  // A covered part may have had a file header, so its preamble takes its place.
  CaptureScanner scanner;
  scanner.scan(chunk.preamble);
  const Bytes bytes = std::exchange(chunk.bytes, {});
  size_t index = 0;
  const auto scan_until = [&](uint64_t offset) {
    const size_t end = std::clamp(offset, chunk.start.offset + index, chunk.end.offset) - chunk.start.offset;
    const ByteView part = ByteView(bytes).first(end).subspan(std::exchange(index, end));
    scanner.scan(part);
    return part;
  };
  for (auto covered = covered_ranges_.begin(); index < bytes.size();) {
    append_bytes(chunk.bytes, scan_until(covered == covered_ranges_.end() ? chunk.end.offset : covered->first));
    const size_t covered_index = index;
    for (; covered != covered_ranges_.end() && covered->first <= chunk.start.offset + index; ++covered) {
      scan_until(covered->second);
    }
    append_bytes(chunk.bytes, index > covered_index ? scanner.encode_preamble() : Bytes());
  }
  return chunk.bytes != scanner.encode_preamble();
}

void CaptureFilter::report_withheld_files() {
  for (const auto& [position, comparison] : std::exchange(comparisons_, {})) {
    if (comparison.is_withheld) {
      report_withheld_file(comparison, "is shorter");
    }
  }
}

void CaptureFilter::report_withheld_file(const Comparison& comparison, std::string_view cause) const {
  const CaptureRange& range = comparison.last_range;
  options_.report_failure(ExitCode::kBadInput,
                          fmt::format("the first {} bytes of {:?} are not sent, because it starts like a file that the "
                                      "cluster has; it {}, so if they are new, send it with another --stream",
                                      range.offset + range.size, range.file_name, cause));
}

}  // namespace eagerpipe
