#include "worker/section_runner.h"

#include <algorithm>

#include <fmt/format.h>

namespace eagerpipe {
namespace {

constexpr size_t kSizePrefixBytes = sizeof(uint64_t);

}  // namespace

size_t SectionRunner::run(ChannelReceiver& input, TurnOutput& output, size_t max_input_bytes) {
  // A message costs about as much time as this much data, which bounds a turn of empty chunks.
  constexpr size_t kMessageCostBytes = 256;
  // Many calls that are each too short to be reported must not add up to a silent shard.
  const uint64_t sample_count = processor_.get_sample_count();
  size_t input_bytes = 0;
  for (size_t cost_bytes = 0; cost_bytes < max_input_bytes && output.get_remaining_budget() > 0 &&
                              !processor_.is_waiting() && processor_.get_sample_count() == sample_count;) {
    size_t size = 0;
    if (processor_.has_result()) {
      size = complete_call(processor_.take_result(output, deferred_output_), input);
    } else if (!deferred_output_.empty()) {
      write_deferred_output(output);
    } else if (const ChannelItem* item = reader_.peek(input); item == nullptr) {
      break;
    } else {
      size = handle_item(input, output, max_input_bytes - input_bytes);
    }
    input_bytes += size;
    cost_bytes += std::max(size, kMessageCostBytes);
    // Excess work must not use a live turn. A light stream would also wait for seconds after a turn of many chunks.
    if (section_ == kDataType && (chunk_.share.is_excess || peek_share(input).is_excess)) {
      break;
    }
  }
  return input_bytes;
}

TrafficShare SectionRunner::peek_share(ChannelReceiver& input) const {
  const ChannelItem* item = section_ == kDataType ? input.peek() : nullptr;
  if (item == nullptr) {
    return chunk_.share;
  }
  try {
    if (item->type == ChunkBegin::kType || item->type == WholeChunk::kType) {
      return decode<ChunkBegin>(item->bytes.get_bytes()).share;
    }
    return item->type == RestoreBegin::kType ? decode<RestoreBegin>(item->bytes.get_bytes()).share : chunk_.share;
  } catch (const FormatError&) {
    // `run` reports the malformed message.
    return chunk_.share;
  }
}

size_t SectionRunner::handle_item(ChannelReceiver& input, TurnOutput& output, size_t max_size) {
  const ChannelItem& item = *reader_.peek(input);
  if (item.type == kDataType) {
    // An item loses its checksum when a part is consumed, so it is verified once (I17).
    if (processor_.get_call().stage_index == 0 && !item.bytes.matches_checksum()) {
      throw FormatError(fmt::format("{} input bytes do not match their checksum", item.bytes.size()));
    }
    const size_t size = std::min({item.bytes.size(), max_size, std::max<size_t>(output.get_remaining_budget(), 4096)});
    return handle_data(item.bytes.get_subslice(0, size), input, output);
  }
  if (item.type == SectionEnd::kType) {
    end_section(input, output);
  } else if (item.type == Barrier::kType) {
    pass_barrier(input, output);
  } else {
    begin_section(input, output);
  }
  return 0;
}

void SectionRunner::pass_barrier(ChannelReceiver& input, TurnOutput& output) {
  if (section_ != kDataType || !has_begun_restore_) {
    throw FormatError("a barrier is inside a section, or precedes the restore section");
  }
  const ChannelItem& message = *reader_.peek(input);
  barrier_ = decode<Barrier>(message.bytes.get_bytes());
  output.add_message(message);
  reader_.consume(input, message.bytes.size());
  // Ingress sends no barrier before it has every offer for the previous one.
  if (std::exchange(is_writing_snapshot_, is_writing_snapshot_ || processor_.begin_paced_snapshot())) {
    throw FormatError("a barrier precedes the snapshot of the previous one");
  }
  if (!is_writing_snapshot_) {
    call_stage(StageMethod::kWriteSnapshot, {}, input, output);
  }
}

void SectionRunner::continue_snapshot() {
  snapshot_ = processor_.continue_paced_snapshot();
  is_writing_snapshot_ = !snapshot_;
}

void SectionRunner::begin_section(ChannelReceiver& input, TurnOutput& output) {
  const ChannelItem& message = *reader_.peek(input);
  if (section_ != kDataType || has_begun_restore_ == (message.type == RestoreBegin::kType)) {
    throw FormatError(fmt::format("route message of type {} is out of order", message.type));
  }
  has_begun_restore_ = true;
  section_ = message.type;
  if (section_ == ChunkBegin::kType) {
    chunk_ = decode<ChunkBegin>(message.bytes.get_bytes());
    chunk_byte_count_ += chunk_.chunk.byte_count;
  } else if (section_ == RestoreBegin::kType) {
    chunk_.share = decode<RestoreBegin>(message.bytes.get_bytes()).share;
  }
  output.add_message(message);
  reader_.consume(input, message.bytes.size());
  if (section_ == ChunkBegin::kType && !is_bypassed()) {
    call_stage(StageMethod::kBeginChunk, {}, input, output);
  }
}

size_t SectionRunner::handle_data(const Slice& data, ChannelReceiver& input, TurnOutput& output) {
  size_t size = data.size();
  switch (section_) {
    case ChunkBegin::kType:
      if (is_bypassed() && !precedes_merge_) {
        break;
      }
      if (precedes_merge_ || (precedes_capture_stage_ && chunk_.chunk.is_quarantined)) {
        output.add_data(data);
        break;
      }
      output.begin_input(data);
      size = call_stage(StageMethod::kProcess, data.get_bytes(), input, output);
      output.end_input();
      return size;
    case RestoreBegin::kType:
      size = read_snapshot(data, output);
      break;
    default:
      throw FormatError("route data is outside a section");
  }
  reader_.consume(input, size);
  return size;
}

void SectionRunner::end_section(ChannelReceiver& input, TurnOutput& output) {
  if (!is_section_complete_) {
    make_last_call(input, output);
  }
  if (is_section_complete_ && deferred_output_.empty()) {
    if (section_ == ChunkBegin::kType) {
      output.get_tracer().sample_stage(processor_.get_call().stream_id, chunk_.chunk,
                                       reader_.peek(input)->arrival_time);
    }
    is_section_complete_ = false;
    section_ = kDataType;
    output.add_section_end();
    reader_.consume(input, reader_.peek(input)->bytes.size());
  }
}

void SectionRunner::make_last_call(ChannelReceiver& input, TurnOutput& output) {
  if (section_ == ChunkBegin::kType && !is_bypassed()) {
    call_stage(StageMethod::kFinishChunk, {}, input, output);
  } else if (section_ == ChunkBegin::kType) {
    is_section_complete_ = chunk_.bypass.kind != StageBypass::Kind::kRestart ||
                           chunk_.bypass.stage_index != processor_.get_call().stage_index;
    if (!is_section_complete_) {
      while (is_writing_snapshot_) {
        continue_snapshot();
      }
      processor_.destroy_state();
      call_stage(StageMethod::kCreateProcessor, {}, input, output);
    }
  } else if (section_ == RestoreBegin::kType) {
    if (!incoming_snapshot_.empty() && incoming_snapshot_.size() != get_expected_snapshot_size()) {
      throw FormatError("the restore section ends inside a snapshot");
    }
    if (!processor_.load_stage()) {
      return;
    }
    const Bytes snapshot = std::exchange(incoming_snapshot_, Bytes());
    call_stage(StageMethod::kCreateProcessor, ByteView(snapshot).subspan(std::min(snapshot.size(), kSizePrefixBytes)),
               input, output);
  } else {
    throw FormatError("a route section ends without a beginning");
  }
}

size_t SectionRunner::call_stage(StageMethod method, ByteView bytes, ChannelReceiver& input, TurnOutput& output) {
  const std::optional<uint64_t> return_value =
      processor_.start_call(method, chunk_.chunk, bytes, output, deferred_output_);
  return return_value ? complete_call(*return_value, input) : 0;
}

size_t SectionRunner::complete_call(uint64_t return_value, ChannelReceiver& input) {
  switch (processor_.get_call().method) {
    case StageMethod::kProcess:
      // Only a child process with corrupted memory could exceed the input.
      if (return_value > reader_.peek(input)->bytes.size()) {
        throw CallError(CallStatus::kStageFailed, "process returned more than the size of its input");
      }
      reader_.consume(input, return_value);
      return return_value;
    case StageMethod::kFinishChunk:
      is_section_complete_ = return_value != 0;
      break;
    case StageMethod::kWriteSnapshot:
      snapshot_ = std::exchange(deferred_output_, Bytes());
      break;
    case StageMethod::kCreateProcessor:
      is_section_complete_ = true;
      break;
    default:
      break;
  }
  return 0;
}

size_t SectionRunner::get_expected_snapshot_size() const {
  const uint64_t size = incoming_snapshot_.size() < kSizePrefixBytes ? 0 : decode<uint64_t>(incoming_snapshot_);
  if (size > kMaxCallOutputBytes) {
    throw FormatError(fmt::format("a snapshot of {} bytes exceeds the limit of {}", size, kMaxCallOutputBytes));
  }
  return kSizePrefixBytes + size;
}

size_t SectionRunner::read_snapshot(const Slice& data, TurnOutput& output) {
  const size_t expected_size = get_expected_snapshot_size();
  if (incoming_snapshot_.size() == expected_size) {
    output.add_data(data);
    return data.size();
  }
  const size_t size = std::min(data.size(), expected_size - incoming_snapshot_.size());
  incoming_snapshot_.reserve(expected_size);
  append_bytes(incoming_snapshot_, data.get_bytes().first(size));
  return size;
}

void SectionRunner::write_deferred_output(TurnOutput& output) {
  const ByteView remaining = ByteView(deferred_output_).subspan(written_deferred_bytes_);
  const size_t size = std::min(remaining.size(), output.get_remaining_budget());
  output.write(remaining.first(size));
  written_deferred_bytes_ += size;
  if (size == remaining.size()) {
    deferred_output_ = Bytes();
    written_deferred_bytes_ = 0;
  }
}

}  // namespace eagerpipe
