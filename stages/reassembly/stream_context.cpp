#include "stages/reassembly/stream_context.h"

#include "stages/packet_parsing/capture_parser.h"

namespace eagerpipe {
namespace {

/// Anomalies are summed over this much packet time, so that a flood of them is not a flood of events.
constexpr uint64_t kAnomalyIntervalNs = 10 * kSecondNs;

/// This many consecutive packets that are this late reset packet time. Otherwise a step back of the capture's
/// clock would stop all timeouts.
constexpr uint32_t kTimeResetPacketCount = 256;
constexpr int64_t kTimeResetDelayNs = 60 * kSecondNs;

}  // namespace

void StreamContext::add_to_backlog(RecordType type, ByteView body, ByteView tail) {
  const RecordHeader header{static_cast<uint32_t>(sizeof(RecordHeader) + body.size() + tail.size()), type};
  append_bytes(backlog_, {reinterpret_cast<const uint8_t*>(&header), sizeof header});
  append_bytes(backlog_, body);
  append_bytes(backlog_, tail);
}

bool StreamContext::drain_backlog() {
  while (drained_bytes_ < backlog_.size()) {
    if (output_->is_full()) {
      return false;
    }
    const size_t size = std::min(backlog_.size() - drained_bytes_, StageOutput::kMaxAllocationBytes);
    output_->write(ByteView(backlog_).subspan(drained_bytes_, size));
    drained_bytes_ += size;
  }
  backlog_ = Bytes();
  drained_bytes_ = 0;
  return true;
}

void StreamContext::mark_time_unconfirmed() {
  late_packet_count_ = kTimeResetPacketCount - 2;
}

void StreamContext::observe_late_time(int64_t time_ns) {
  if (time_ns_ - time_ns < kTimeResetDelayNs) {
    late_packet_count_ = 0;
  } else if (++late_packet_count_ >= kTimeResetPacketCount) {
    late_packet_count_ = 0;
    time_ns_ = time_ns;
    count_anomaly(Anomaly::kTimeReset);
  }
}

void StreamContext::count_anomaly(Anomaly anomaly, uint64_t count) {
  const auto index = static_cast<size_t>(anomaly);
  anomaly_counts_.resize(std::max(anomaly_counts_.size(), index + 1));
  anomaly_counts_[index] += count;
  anomaly_deadline_ns_ = std::min(anomaly_deadline_ns_, clock_ns_ + kAnomalyIntervalNs);
}

void StreamContext::emit_anomalies() {
  for (size_t index = 0; index < anomaly_counts_.size(); ++index) {
    if (const uint64_t count = anomaly_counts_[index]; count > 0) {
      emit(AnomalyRecord{time_ns_, count}, to_bytes(kAnomalyNames[index]));
    }
  }
  anomaly_counts_ = std::vector<uint64_t>();
  anomaly_deadline_ns_ = UINT64_MAX;
}

void StreamContext::save(ByteWriter& writer) const {
  writer(time_ns_, clock_ns_, anomaly_deadline_ns_, late_packet_count_, anomaly_counts_);
}

void StreamContext::load(ByteReader& reader) {
  reader(time_ns_, clock_ns_, anomaly_deadline_ns_, late_packet_count_, anomaly_counts_);
  if (time_ns_ < 0 || time_ns_ > kMaxTimeNs || clock_ns_ > kMaxClockNs ||
      anomaly_counts_.size() > kAnomalyNames.size()) {
    throw FormatError("the packet time or the number of anomaly counters is out of range");
  }
}

}  // namespace eagerpipe
