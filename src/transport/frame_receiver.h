#pragma once

#include <optional>

#include <absl/container/btree_map.h>

#include "transport/data_frame.h"

namespace eagerpipe::transport {

/// Puts the frames of a link's connections in order, and says which of them it has.
class FrameReceiver {
 public:
  bool has_data_frame(uint64_t sequence) const { return sequence < data_count_ || early_data_.contains(sequence); }
  /// Returns true if the caller should deliver the frame now; otherwise takes it, unless it is a duplicate.
  bool accept_data_frame(uint64_t sequence, DataFrame& frame);
  /// Like accept_data_frame. Throws FormatError if the peer exceeds the control window.
  bool accept_control_frame(uint64_t sequence, ByteView body);
  /// These return a kept frame whose turn has come.
  std::optional<DataFrame> take_data_frame();
  std::optional<Bytes> take_control_frame();

  void write_acknowledgments(FrameHeader& header) const;
  void drop_data_frames();
  size_t get_kept_data_bytes() const { return early_data_bytes_; }
  /// Returns for how long data frames have been kept without one being delivered.
  Duration tick(Duration elapsed);

 private:
  uint64_t data_count_ = 0;
  uint64_t control_count_ = 0;
  absl::btree_map<uint64_t, DataFrame> early_data_;
  absl::btree_map<uint64_t, Bytes> early_control_;
  size_t early_data_bytes_ = 0;
  size_t early_control_charge_ = 0;
  uint64_t data_count_at_tick_ = 0;
  Duration gap_duration_{};
};

}  // namespace eagerpipe::transport
