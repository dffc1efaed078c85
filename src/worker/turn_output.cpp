#include "worker/turn_output.h"

#include <algorithm>
#include <array>

#include "protocol/route_messages.h"
#include "sandbox/stage_call.h"

namespace eagerpipe {
namespace {

constexpr size_t kBufferBytes = (128U << 10) - 64;
/// Below this size, a copy is cheaper than an item of its own.
constexpr size_t kMinSharedBytes = 2U << 10;
/// With one further allocation, this stays within the excess that ChannelSender accepts.
constexpr size_t kMaxExcessBytes = 32U << 10;

}  // namespace

void TurnOutput::begin_turn(size_t budget_bytes) {
  budget_bytes_ = budget_bytes;
  excess_bytes_ = 0;
  is_full_ = false;
  has_declared_cost_ = false;
  declared_idle_cost_ = {};
}

size_t TurnOutput::get_remaining_budget() {
  seal_written_bytes();
  return budget_bytes_;
}

void TurnOutput::push_data(Slice data) {
  const size_t budgeted_bytes = std::min(budget_bytes_, data.size());
  budget_bytes_ -= budgeted_bytes;
  excess_bytes_ += data.size() - budgeted_bytes;
  is_full_ = budget_bytes_ == 0;
  if (items_.empty() || items_.back().type != kDataType || !items_.back().bytes.try_merge(data)) {
    items_.push_back({kDataType, std::move(data)});
  }
}

void TurnOutput::seal_written_bytes() {
  if (space_.data() != nullptr && space_.data() != buffer_.data()) {
    const auto size = static_cast<size_t>(space_.data() - buffer_.data());
    push_data(buffer_.get_subslice(0, size));
    buffer_.remove_prefix(size);
  }
  space_ = {};
}

void TurnOutput::replace_space(size_t min_size) {
  if (!has_overflow()) {
    seal_written_bytes();
  }
  if (excess_bytes_ > kMaxExcessBytes) {
    space_ = extend_call_output(overflow_, space_.size());
    return;
  }
  if (buffer_.size() < min_size) {
    buffer_ = context_.pool.allocate(Reserve::kOutput, kBufferBytes);
  }
  // The space ends at the budget, so that the next write finds the output full.
  const size_t size = std::max(min_size, is_full_ ? kMaxAllocationBytes : budget_bytes_);
  space_ = buffer_.get_mutable_bytes().first(std::min(size, buffer_.size()));
}

Bytes TurnOutput::take_overflow() {
  overflow_.resize(overflow_.size() - std::exchange(space_, {}).size());
  return std::exchange(overflow_, Bytes());
}

void TurnOutput::end_input() {
  const Slice& input = *std::exchange(input_, nullptr);
  // Input that is forwarded whole keeps its checksum, so sending it does not read it again (I17).
  if (!items_.empty() && items_.back().bytes.data() == input.data() && items_.back().bytes.size() == input.size()) {
    items_.back().bytes = input;
  }
}

void TurnOutput::add_data(const Slice& data) {
  seal_written_bytes();
  push_data(data);
}

void TurnOutput::add_message(const ChannelItem& message) {
  seal_written_bytes();
  items_.push_back(message);
}

void TurnOutput::add_section_end() {
  add_message({.type = SectionEnd::kType});
}

void TurnOutput::forward(ByteView input_part) {
  if (input_ == nullptr || input_part.size() < kMinSharedBytes || excess_bytes_ > kMaxExcessBytes) {
    write(input_part);
  } else {
    add_data(input_->get_subslice(input_part.data() - input_->data(), input_part.size()));
  }
}

void TurnOutput::add_cost(Duration cost, bool uses_cpu) {
  has_declared_cost_ = true;
  cost = from_seconds(to_seconds(cost) * cost_factor_);
  if (uses_cpu) {
    context_.loop.spin_for(cost);
  } else {
    declared_idle_cost_ += cost;
  }
}

Duration TurnOutput::get_idle_cost(Duration elapsed) const {
  return has_declared_cost_ ? declared_idle_cost_ : from_seconds(to_seconds(elapsed) * std::max(cost_factor_ - 1, 0.0));
}

size_t TurnOutput::send_whole_section(std::span<const ChannelItem> items, ChannelSender& sender) {
  if (items.front().type != ChunkBegin::kType) {
    return 0;
  }
  size_t count = 0;
  size_t size = 0;
  for (; count < items.size() && items[count].type != SectionEnd::kType; ++count) {
    size += items[count].bytes.size();
  }
  if (count == items.size() || size > kMaxChannelMessageBytes) {
    return 0;
  }
  // The last part is not gathered, so that it keeps its checksum (I17).
  std::array<uint8_t, kMaxChannelMessageBytes> prefix;
  uint8_t* end = prefix.data();
  for (const ChannelItem& item : items.first(count - 1)) {
    end = std::copy_n(item.bytes.data(), item.bytes.size(), end);
  }
  sender.send_with_payload(WholeChunk::kType, {prefix.data(), end}, items[count - 1].bytes);
  return count + 1;
}

void TurnOutput::send_to(ChannelSender& sender) {
  seal_written_bytes();
  for (size_t index = 0; index < items_.size();) {
    if (const size_t count = send_whole_section(std::span(items_).subspan(index), sender); count > 0) {
      index += count;
      continue;
    }
    const ChannelItem& item = items_[index++];
    if (item.type == kDataType) {
      sender.send_data(item.bytes);
    } else {
      sender.send_message(item.type, item.bytes.get_bytes());
    }
  }
  items_.clear();
}

void TurnOutput::discard() {
  input_ = nullptr;
  if (has_overflow()) {
    take_overflow();
  }
  seal_written_bytes();
  items_.clear();
}

}  // namespace eagerpipe
