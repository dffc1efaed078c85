#pragma once

#include <utility>
#include <vector>

#include "eagerpipe/records.h"
#include "eagerpipe/serialization.h"
#include "stages/reassembly/anomaly.h"
#include "stages/reassembly/payload_hasher.h"
#include "stages/reassembly/settings.h"

namespace eagerpipe {

/// What the parts of one stream's reassembly share: settings, packet time, anomaly counters and the output.
class StreamContext {
 public:
  StreamContext(const ReassemblySettings& settings, PayloadHasher& hasher) : settings_(settings), hasher_(hasher) {}

  const ReassemblySettings& get_settings() const { return settings_; }
  PayloadHasher& get_hasher() const { return hasher_; }

  /// Sets the input and output of the current StreamProcessor call.
  void begin_call(ByteView input, StageOutput& output) {
    input_ = input;
    output_ = &output;
  }

  /// Whether `bytes` stay valid until the end of the current call.
  bool is_in_input(ByteView bytes) const {
    return reinterpret_cast<uintptr_t>(bytes.data()) - reinterpret_cast<uintptr_t>(input_.data()) < input_.size();
  }

  /// Empty if `bytes` are not in the input.
  ByteView get_input_after(ByteView bytes) const {
    return is_in_input(bytes) ? input_.subspan(bytes.data() + bytes.size() - input_.data()) : ByteView();
  }

  /// One packet can release a whole reordering buffer or end every flow. Records that find the output full wait in a
  /// backlog, which is bounded by the state that they came from.
  template <class Body>
  void emit(const Body& body, ByteView tail = {}) {
    if (output_->is_full() || !backlog_.empty()) [[unlikely]] {
      add_to_backlog(Body::kType, {reinterpret_cast<const uint8_t*>(&body), sizeof body}, tail);
      return;
    }
    write_record_head(*output_, body, tail.size());
    if (is_in_input(tail)) {
      output_->forward(tail);
    } else {
      output_->write(tail);
    }
  }

  /// Writes the backlog until the output is full, and returns whether it is now empty.
  bool drain_backlog();

  /// The latest timestamp so far.
  int64_t get_time_ns() const { return time_ns_; }

  /// The clock for timeouts. It advances with packet time and never goes backwards.
  uint64_t get_clock_ns() const { return clock_ns_; }

  /// The packet time at which the clock showed `clock_ns`, which is not in its future.
  int64_t convert_clock_to_time(uint64_t clock_ns) const {
    return time_ns_ - static_cast<int64_t>(std::min<uint64_t>(clock_ns_ - clock_ns, time_ns_));
  }

  /// The current time rests on one packet, so the next two suffice to set it back.
  void mark_time_unconfirmed();

  /// `time_ns` is in [0, kMaxTimeNs].
  void observe_time(int64_t time_ns) {
    if (time_ns >= time_ns_) [[likely]] {
      clock_ns_ = std::min<uint64_t>(clock_ns_ + (time_ns - time_ns_), kMaxClockNs);
      time_ns_ = time_ns;
      late_packet_count_ = 0;
    } else {
      observe_late_time(time_ns);
    }
  }

  /// Advances packet time but not the clock, whose range wrong timestamps would exhaust. No timeout comes nearer.
  void skip_time(int64_t time_ns) { time_ns_ = time_ns; }

  void count_anomaly(Anomaly anomaly, uint64_t count = 1);

  /// Counts capture records that belong to no flow.
  void count_undecoded(Anomaly anomaly, uint64_t record_count) {
    count_anomaly(anomaly, record_count);
    undecoded_packet_count_ += record_count;
  }

  uint32_t take_undecoded_packet_count() { return std::exchange(undecoded_packet_count_, 0); }

  bool are_anomalies_due() const { return clock_ns_ >= anomaly_deadline_ns_; }
  void emit_anomalies();

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);

 private:
  /// Adding kMaxTimeNs cannot overflow it. Snapshots before version 4 can have a clock of INT64_MAX.
  static constexpr uint64_t kMaxClockNs = (uint64_t{3} << 62) - 1;

  void add_to_backlog(RecordType type, ByteView body, ByteView tail);
  void observe_late_time(int64_t time_ns);

  const ReassemblySettings& settings_;
  PayloadHasher& hasher_;
  ByteView input_;
  StageOutput* output_ = nullptr;
  int64_t time_ns_ = 0;
  uint64_t clock_ns_ = 0;
  uint64_t anomaly_deadline_ns_ = UINT64_MAX;
  uint32_t late_packet_count_ = 0;
  uint32_t undecoded_packet_count_ = 0;
  Bytes backlog_;
  size_t drained_bytes_ = 0;
  /// Indexed by Anomaly, up to the last one that has occurred.
  std::vector<uint64_t> anomaly_counts_;
};

}  // namespace eagerpipe
