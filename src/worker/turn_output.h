#pragma once

#include <span>
#include <vector>

#include "eagerpipe/stage.h"
#include "routing/role.h"

namespace eagerpipe {

/// Collects what one stream produces in one turn on the shard, in pool buffers. Consecutive turns share a buffer. What
/// a call writes far beyond the budget is overflow, which stays out of the pool (I1).
class TurnOutput final : public StageOutput {
 public:
  explicit TurnOutput(const ShardContext& context) : context_(context) {}

  /// The output is full after `budget_bytes`.
  void begin_turn(size_t budget_bytes);
  size_t get_remaining_budget();

  /// These enclose StreamProcessor::process, during which `forward` shares `input`'s buffer.
  void begin_input(const Slice& input) { input_ = &input; }
  void end_input();
  void add_data(const Slice& data);
  void add_message(const ChannelItem& message);
  void add_section_end();

  void forward(ByteView input_part) override;
  void add_cost(Duration cost, bool uses_cpu) override;

  bool has_overflow() const { return !overflow_.empty(); }
  /// Must follow a call that has left overflow.
  Bytes take_overflow();

  void set_cost_factor(double factor) { cost_factor_ = factor; }
  double get_cost_factor() const { return cost_factor_; }
  /// The time for which the shard must stay idle to complete a turn that took `elapsed`.
  Duration get_idle_cost(Duration elapsed) const;

  void send_to(ChannelSender& sender);
  void discard();
  ChunkTracer& get_tracer() const { return *context_.tracer; }

 private:
  void replace_space(size_t min_size) override;
  /// Turns the bytes that the stage has written into an item.
  void seal_written_bytes();
  void push_data(Slice data);
  /// If a complete, small chunk starts at `items[0]`, sends it as one message. Returns its item count, or 0.
  static size_t send_whole_section(std::span<const ChannelItem> items, ChannelSender& sender);

  const ShardContext& context_;
  std::vector<ChannelItem> items_;
  /// The part of the current buffer that is in no item. space_ lies within it.
  Slice buffer_;
  const Slice* input_ = nullptr;
  size_t budget_bytes_ = 0;
  /// The bytes in items beyond the budget.
  size_t excess_bytes_ = 0;
  /// While it is not empty, space_ is its end instead.
  Bytes overflow_;
  double cost_factor_ = 1;
  bool has_declared_cost_ = false;
  Duration declared_idle_cost_{};
};

}  // namespace eagerpipe
