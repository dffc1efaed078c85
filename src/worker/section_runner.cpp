#include "worker/section_runner.h"

#include <algorithm>

namespace eagerpipe {
namespace {

constexpr size_t kSizePrefixBytes = sizeof(uint64_t);

}  // namespace

size_t SectionRunner::run(ChannelReceiver& input, TurnOutput& output, size_t max_input_bytes) {
  // A message costs about as much time as this much data, which bounds a turn of empty chunks.
  constexpr size_t kMessageCostBytes = 256;
  size_t input_bytes = 0;
  for (size_t cost_bytes = 0; cost_bytes < max_input_bytes && output.get_remaining_budget() > 0;) {
    const ChannelItem* item = input.peek();
    if (item == nullptr) {
      break;
    }
    size_t size = item->bytes.size();
    if (item->type == kDataType) {
      size = std::min({size, max_input_bytes - input_bytes, std::max<size_t>(output.get_remaining_budget(), 4096)});
      size = handle_data(item->bytes.get_subslice(0, size), output);
      input_bytes += size;
    } else if (starts_recovery(*item)) {
      // The scheduler chose this turn for a live stream, and a chunk in the sandbox blocks the shard for milliseconds.
      chunk_.is_recovery = true;
      break;
    } else if (item->type != SectionEnd::kType) {
      begin_section(*item, output);
    } else if (!end_section(output)) {
      break;
    }
    cost_bytes += std::max(size, kMessageCostBytes);
    input.consume(size);
  }
  return input_bytes;
}

bool SectionRunner::starts_recovery(const ChannelItem& message) const {
  return message.type == ChunkBegin::kType && !chunk_.is_recovery &&
         decode<ChunkBegin>(message.bytes.get_bytes()).is_recovery;
}

void SectionRunner::begin_section(const ChannelItem& message, TurnOutput& output) {
  if (section_ != kDataType || (processor_ == nullptr) != (message.type == RestoreBegin::kType)) {
    throw FormatError("route message of type " + std::to_string(message.type) + " is out of order");
  }
  output.add_message(message);
  if (message.type == ChunkBegin::kType) {
    chunk_ = decode<ChunkBegin>(message.bytes.get_bytes());
    chunk_byte_count_ += chunk_.chunk.byte_count;
  }
  section_ = message.type;
  if (is_in_chunk()) {
    processor_->begin_chunk(chunk_.chunk, output);
  }
}

size_t SectionRunner::handle_data(const Slice& data, TurnOutput& output) {
  switch (section_) {
    case ChunkBegin::kType: {
      output.set_input(&data);
      const size_t size = processor_->process(data.get_bytes(), output);
      output.set_input(nullptr);
      return size;
    }
    case RestoreBegin::kType:
      return read_snapshot(data, output);
    case BarrierBegin::kType:
      output.add_data(data);
      return data.size();
    default:
      throw FormatError("route data is outside a section");
  }
}

bool SectionRunner::end_section(TurnOutput& output) {
  switch (section_) {
    case ChunkBegin::kType:
      if (!processor_->finish_chunk(chunk_.chunk, output)) {
        return false;
      }
      break;
    case RestoreBegin::kType:
      processor_ = create_processor_(ByteView(snapshot_).subspan(std::min(snapshot_.size(), kSizePrefixBytes)), false);
      break;
    case BarrierBegin::kType:
      if (!write_snapshot(output)) {
        return false;
      }
      break;
    default:
      throw FormatError("a route section ends without a beginning");
  }
  snapshot_ = Bytes();
  section_ = kDataType;
  output.add_section_end();
  return true;
}

size_t SectionRunner::read_snapshot(const Slice& data, TurnOutput& output) {
  const size_t expected_size =
      kSizePrefixBytes + (snapshot_.size() < kSizePrefixBytes ? 0 : decode<uint64_t>(snapshot_));
  if (snapshot_.size() == expected_size) {
    output.add_data(data);
    return data.size();
  }
  const size_t size = std::min(data.size(), expected_size - snapshot_.size());
  append_bytes(snapshot_, data.get_bytes().first(size));
  return size;
}

bool SectionRunner::write_snapshot(TurnOutput& output) {
  if (snapshot_.empty()) {
    snapshot_.resize(kSizePrefixBytes);
    processor_->write_snapshot(snapshot_);
    const uint64_t size = snapshot_.size() - kSizePrefixBytes;
    std::memcpy(snapshot_.data(), &size, kSizePrefixBytes);
    written_snapshot_bytes_ = 0;
  }
  const ByteView remaining = ByteView(snapshot_).subspan(written_snapshot_bytes_);
  const size_t size = std::min(remaining.size(), output.get_remaining_budget());
  output.write(remaining.first(size));
  written_snapshot_bytes_ += size;
  return size == remaining.size();
}

void SectionRunner::set_isolation(bool is_isolated) {
  if (is_isolated != is_isolated_) {
    Bytes snapshot;
    processor_->write_snapshot(snapshot);
    processor_ = create_processor_(snapshot, is_isolated);
    is_isolated_ = is_isolated;
  }
}

}  // namespace eagerpipe
