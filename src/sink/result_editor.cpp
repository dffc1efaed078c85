#include "sink/result_editor.h"

#include <cereal/types/optional.hpp>
#include <fmt/format.h>

#include "sink/sink_events.h"

namespace eagerpipe {
namespace {

constexpr size_t kFragmentBytes = 64U << 10;

std::string describe_bypass(const ChunkInfo& chunk, const StageBypass& bypass, bool has_earlier_pieces) {
  if (bypass.kind == StageBypass::Kind::kAbort) {
    return fmt::format(
        "the stream was aborted at offset {}; its remaining chunks and open flows are discarded{}", chunk.offset,
        has_earlier_pieces ? "; the other events with this sequence are from a discarded chunk, so a rerun repeats them"
                           : "");
  }
  return fmt::format(
      "chunk {} ({} bytes at offset {}) made a stage fail and is quarantined; stage {} failed without its packets too, "
      "so the flows that end in it are discarded{}",
      chunk.sequence, chunk.byte_count, chunk.offset, bypass.stage_index,
      bypass.kind == StageBypass::Kind::kRestart ? ", and so is the state of that stage" : "");
}

}  // namespace

void ResultEditor::start_comparison(std::unique_ptr<StoredResultReader> reader) {
  reader_ = std::move(reader);
  comparison_end_ = stream_.committed;
}

void ResultEditor::restore_snapshot(ByteView snapshot) {
  ByteReader reader(snapshot);
  reader(pieces_);
  reconciler_ = EventReconciler(reader.get_remaining());
}

Bytes ResultEditor::write_snapshot() const {
  Bytes snapshot;
  if (pieces_ || !reconciler_.is_empty()) {
    snapshot = encode(pieces_);
    append_bytes(snapshot, reconciler_.write_snapshot());
  }
  return snapshot;
}

StoredResultReader::Outcome ResultEditor::read_lines(uint64_t sequence) {
  const uint64_t first_index = has_pieces(sequence) ? pieces_->next_event_index : 0;
  const StoredResultReader::Outcome outcome = reader_->read_result(sequence, [&](std::string_view line) {
    const uint64_t event_index = find_event_index(line).value_or(event_index_);
    event_index_ = std::max(event_index_, event_index + 1);
    if (event_index >= first_index) {
      reconciler_.add_stored_line(line);
    }
  });
  if (outcome == StoredResultReader::Outcome::kDeleted) {
    reconciler_.count_deleted_result();
  }
  return outcome;
}

bool ResultEditor::read_stored_pieces() {
  using Outcome = StoredResultReader::Outcome;
  if (reader_ == nullptr || expects_stored_result_) {
    return true;
  }
  const uint64_t sequence = comparison_end_.sequence;
  // The replayed events must not be matched loosely with those of the pieces, which have no replay yet.
  if (!std::exchange(has_finished_replay_, true)) {
    reconciler_.finish_replay();
  }
  const uint64_t byte_count = stream_.prefix.get_end_offset();
  if (comparison_end_.piece_index > 0 && !(has_pieces(sequence) && pieces_->byte_count == byte_count)) {
    const Outcome outcome = read_lines(sequence);
    if (outcome == Outcome::kPending) {
      return false;
    }
    // Deleted pieces had fewer lines than bytes.
    pieces_ = {sequence, byte_count, outcome == Outcome::kDeleted ? byte_count : event_index_};
  }
  reader_.reset();
  return true;
}

bool ResultEditor::read_stored_result(uint64_t sequence) {
  using Outcome = StoredResultReader::Outcome;
  if (reader_ != nullptr && sequence < comparison_end_.sequence) {
    expects_stored_result_ = sequence + 1 < comparison_end_.sequence;
    const Outcome outcome = read_lines(sequence);
    mode_ = outcome == Outcome::kComplete ? Mode::kCompare : Mode::kDiscard;
    return outcome != Outcome::kPending;
  }
  if (!read_stored_pieces()) {
    return false;
  }
  mode_ = Mode::kWrite;
  stream_.is_compared = true;
  return true;
}

bool ResultEditor::begin_result(const ChunkBegin& begin) {
  const bool has_bypass = begin.bypass.kind != StageBypass::Kind::kNone;
  // Pieces after the compared ones are this code's, and are skipped like any others.
  const bool follows_pieces =
      has_bypass || (has_pieces(begin.chunk.sequence) && pieces_->byte_count == stream_.prefix.get_end_offset());
  // Stored pieces have fewer lines than bytes, so no line key repeats.
  event_index_ = writer_.get_other_variant_bytes(begin.chunk, follows_pieces);
  const bool has_earlier_pieces = event_index_ > 0;
  if (has_pieces(begin.chunk.sequence) && pieces_->byte_count == event_index_) {
    event_index_ = pieces_->next_event_index;
  }
  const bool is_new = writer_.begin_result(begin.chunk, follows_pieces);
  sequence_ = begin.chunk.sequence;
  if (mode_ == Mode::kWrite) {
    if (const uint64_t count = reconciler_.take_deleted_result_count(); count > 0) {
      handle_line(format_error_event(
          stream_.info, sequence_,
          fmt::format("the analysis has changed, and {} results since the stream's last checkpoint were deleted "
                      "before they could be compared; events of their packets can be repeated or missing",
                      count)));
    }
    for (const std::string& line : reconciler_.take_missing_lines()) {
      handle_line(line);
    }
  }
  if (has_bypass) {
    for_each_line(to_bytes(format_error_result(stream_.info, begin.chunk, writer_.get_pipeline_version(),
                                               describe_bypass(begin.chunk, begin.bypass, has_earlier_pieces))),
                  std::bind_front(&ResultEditor::handle_line, this));
  }
  return is_new;
}

ResultEditor::Wait ResultEditor::append(Slice& data) {
  const Wait wait = flush_output();
  if (wait == Wait::kNone) {
    lines_.split_text(to_text(data.get_bytes()), std::bind_front(&ResultEditor::handle_line, this));
    data = {};
  }
  return wait;
}

ResultEditor::Wait ResultEditor::finish_result(TimePoint arrival_time) {
  reconciler_.finish_result();
  pieces_.reset();
  event_index_ = 0;
  output_ += lines_.take_unfinished_line();
  const Wait wait = flush_output();
  return wait == Wait::kNone ? writer_.finish_result(arrival_time) : wait;
}

void ResultEditor::handle_line(std::string_view line) {
  if (mode_ == Mode::kCompare) {
    reconciler_.add_replayed_line(line);
  } else if (mode_ == Mode::kWrite && !reconciler_.match_new_line(line)) {
    const size_t line_offset = output_.size();
    const std::optional<uint64_t> flow_id = reconciler_.translate_flow_id(line);
    const std::optional<std::string> rest = reconciler_.subtract_counted_packets(line);
    const std::optional<std::string> edited = rest ? rest : reconciler_.correct_packet_counts(line);
    output_.append(edited ? *edited : line).push_back('\n');
    replace_integer_field(output_, line_offset, R"("sequence":)", sequence_);
    replace_integer_field(output_, line_offset, R"("event_index":)", event_index_++);
    if (flow_id) {
      replace_integer_field(output_, line_offset, R"("flow_id":)", *flow_id);
    }
  }
}

ResultEditor::Wait ResultEditor::flush_output() {
  while (flushed_bytes_ < output_.size()) {
    const std::string_view text = std::string_view(output_).substr(flushed_bytes_, kFragmentBytes);
    Slice rest = pool_.copy(Reserve::kOutput, to_bytes(text));
    const Wait wait = writer_.append(rest);
    flushed_bytes_ += text.size() - rest.size();
    if (wait != Wait::kNone) {
      return wait;
    }
  }
  output_ = std::string();
  flushed_bytes_ = 0;
  return Wait::kNone;
}

}  // namespace eagerpipe
