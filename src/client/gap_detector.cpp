#include "client/gap_detector.h"

#include <algorithm>

#include "base/error.h"

namespace eagerpipe {
namespace {

[[noreturn]] void throw_gap_error() {
  throw Error(ExitCode::kUnavailable,
              "results are missing: the sink has deleted some during this read, because every consumer had committed "
              "them; `eagerpipe export` holds results until it has them");
}

}  // namespace

bool GapDetector::TenantRead::is_next_result(const ResultHeader& header) const {
  const Position position(header.stream.generation, header.sequence);
  if (const auto open = open_generations.find(position.first); open != open_generations.end()) {
    const OpenGeneration& generation = open->second;
    return !generation.is_after_deletion ||
           (header.sequence == generation.next_sequence && header.piece_index == generation.next_piece_index);
  }
  if (std::ranges::any_of(open_generations, [](const auto& open) { return open.second.may_be_forgotten; })) {
    return false;
  }
  // A notice has no position of the generations before the one that it names.
  if (!has_deletion || (is_start_unknown && !has_result) || position.first < start.first) {
    return true;
  }
  // Nor has it a piece index, so the deletion of earlier pieces may have overtaken the read.
  return header.piece_index == 0 && (header.sequence == 0 || position == start);
}

bool GapDetector::TenantRead::record_deletion(const ResultsMissing& missing) {
  const Position deleted_end(missing.stream.generation, missing.next_sequence);
  for (auto& [number, generation] : open_generations) {
    const Position position(number, generation.next_sequence);
    // The sink forgets a generation only after its last result.
    if ((number == deleted_end.first && position < deleted_end) ||
        (missing.is_stream_deleted && position > deleted_end)) {
      return false;
    }
    generation.is_after_deletion = true;
    generation.may_be_forgotten |= position > deleted_end || deleted_end == Position();
  }
  has_deletion = true;
  has_result_since_deletion = false;
  return deleted_end <= end;
}

void GapDetector::TenantRead::record_recovery() {
  // A generation can now continue at any position, which must not be blamed on a deletion that the read has passed.
  if (has_result_since_deletion) {
    has_deletion = false;
    for (auto& [number, generation] : open_generations) {
      generation.is_after_deletion = generation.may_be_forgotten = false;
    }
  }
}

GapDetector::TenantRead& GapDetector::get_read(PartitionId partition, const std::string& tenant) {
  const auto [read, is_new] = reads_.try_emplace({partition, tenant});
  if (is_new) {
    // A deletion of version 0.1.0 names no tenant, and can concern any.
    read->second = reads_[{partition, ""}];
  }
  return read->second;
}

void GapDetector::check_result(const ResultHeader& header) {
  TenantRead& read = get_read(header.cursor.partition, header.stream.tenant);
  if (!read.is_next_result(header)) {
    throw_gap_error();
  }
  read.has_result = read.has_result_since_deletion = true;
  const uint64_t next_sequence = header.sequence + (header.is_partial ? 0 : 1);
  if (header.stream.generation >= read.end.first) {
    read.end = {header.stream.generation, next_sequence};
  }
  if (header.is_last) {
    read.open_generations.erase(header.stream.generation);
  } else if (has_stream_filter_) {
    read.open_generations[header.stream.generation] = {next_sequence, header.is_partial ? header.piece_index + 1 : 0};
  }
}

void GapDetector::check_missing_results(const ResultsMissing& missing, bool is_caught_up) {
  const PartitionId partition = missing.cursor.partition;
  if (missing.cause != ResultsMissing::Cause::kDeleted) {
    for (auto read = reads_.lower_bound({partition, ""}); read != reads_.end() && read->first.first == partition;
         ++read) {
      read->second.record_recovery();
    }
    return;
  }
  TenantRead& read = get_read(partition, missing.stream.tenant);
  if (!is_caught_up && !read.has_result) {
    read.is_start_unknown = !missing.is_stream_deleted;
    read.start = read.end = std::max(read.start, Position(missing.stream.generation, missing.next_sequence));
  } else if (!is_caught_up || !has_stream_filter_ || !read.record_deletion(missing)) {
    throw_gap_error();
  }
}

}  // namespace eagerpipe
