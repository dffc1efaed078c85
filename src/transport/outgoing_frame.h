#pragma once

#include <absl/container/inlined_vector.h>

#include "base/buffer_pool.h"
#include "base/time.h"
#include "transport/path.h"
#include "transport/wire_format.h"

namespace eagerpipe::transport {

/// A control or data frame, from when it is built until it is acknowledged.
struct OutgoingFrame {
  static constexpr uint8_t kNoPath = 0xff;

  bool is_urgent() const { return transmission.requested_bytes > 0; }
  size_t get_charge() const { return compute_frame_charge(body_bytes, record_count); }
  /// For a transmission that no acknowledgment will prove to have been read.
  void mark_exposed() const {
    for (const Slice& part : data_body) {
      if (is_referenced && part.size() >= Socket::kMinReferencedBytes) {
        part.mark_exposed();
      }
    }
  }

  /// The body is in one of these.
  Bytes control_body;
  absl::InlinedVector<Slice, 4> data_body;
  uint32_t body_bytes = 0;
  uint32_t body_checksum = 0;
  uint64_t control_dependency = 0;
  /// RecordBatch::get_removed_count after this frame.
  uint64_t batch_end = 0;
  uint16_t record_count = 0;
  bool has_live_items = false;
  bool has_excess_items = false;
  /// When its oldest item started to wait for the link.
  TimePoint queue_time;

  /// Of the latest transmission. A frame without a path is acknowledged or must be sent again.
  uint8_t path_index = kNoPath;
  bool is_acknowledged = false;
  bool is_resent = false;
  /// The kernel may refer to the large parts of `data_body`.
  bool is_referenced = false;
  TimePoint send_time;
  PathEstimator::Transmission transmission;
};

}  // namespace eagerpipe::transport
