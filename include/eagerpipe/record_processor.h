#pragma once

#include "eagerpipe/records.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// A processor that does all its work in `Derived::process_record(const RecordView&, StageOutput&)`.
template <class Derived>
class RecordProcessor : public StreamProcessor {
 public:
  void begin_chunk(const ChunkInfo& /*chunk*/, StageOutput& /*output*/) override {}

  size_t process(ByteView input, StageOutput& output) override {
    return reader_.read(input, output,
                        [&](const RecordView& record) { static_cast<Derived*>(this)->process_record(record, output); });
  }

  bool finish_chunk(const ChunkInfo& /*chunk*/, StageOutput& /*output*/) override { return true; }

 private:
  RecordReader reader_;
};

/// Unless `snapshot` is empty, checks its leading version and calls `read_state(ByteReader&)` for the rest.
template <class Reader>
void read_snapshot(ByteView snapshot, uint8_t expected_version, Reader&& read_state) {
  if (snapshot.empty()) {
    return;
  }
  if (snapshot[0] != expected_version) {
    throw FormatError("the snapshot has version " + std::to_string(snapshot[0]) + ", expected " +
                      std::to_string(expected_version));
  }
  ByteReader reader(snapshot.subspan(1));
  read_state(reader);
}

}  // namespace eagerpipe
