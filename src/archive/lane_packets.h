#pragma once

#include <array>

#include "stages/packet_parsing/lane_records.h"

namespace eagerpipe {

/// For code of a stage whose output is not needed. It is never full.
class DiscardedOutput final : public StageOutput {
  void replace_space(size_t /*min_size*/) override {
    thread_local std::array<uint8_t, kMaxAllocationBytes> buffer;
    space_ = buffer;
  }
};

/// Reads one chunk of a lane. Like `reassembly`, it skips the rest of the chunk after a malformed record.
class LaneRecordReader {
 public:
  /// Calls `visitor(LaneRecord, ByteView tail)` for each record that `input` completes.
  template <class Visitor>
  void read_records(ByteView input, Visitor visitor) {
    try {
      reader_.read(is_malformed_ ? ByteView() : input, output_, [&](const RecordView& record) {
        visitor(record.get_body<LaneRecord>(), record.get_tail<LaneRecord>());
      });
    } catch (const std::runtime_error&) {
      is_malformed_ = true;
    }
  }

 private:
  RecordReader reader_;
  DiscardedOutput output_;
  bool is_malformed_ = false;
};

}  // namespace eagerpipe
