// What an IngressStream does as a lane, or as the merge of lanes, when its tap changes or the merged stream ends.
#include "ingress/ingress.h"

namespace eagerpipe {

std::string_view IngressStream::check_lane_request(const LaneInfo& requested) const {
  const LaneInfo& lanes = log_.get_record().lanes;
  if (log_.is_finished() || (!lanes.is_lane() && !requested.is_lane())) {
    return {};
  }
  if (requested.count != lanes.count || requested.index != lanes.index || requested.stream_id != lanes.stream_id) {
    return "the name belongs to another stream or lane";
  }
  return requested.epoch < lanes.epoch ? "another tap has opened the stream, or it was closed" : "";
}

bool IngressStream::append_tap_record(StreamRecord record, const LaneInfo& requested) {
  LaneInfo& lanes = record.lanes;
  const bool starts_epoch =
      lanes.is_merged() ? record.tap_id != log_.get_record().tap_id : lanes.is_lane() && lanes.epoch < requested.epoch;
  if (!starts_epoch || log_.is_finished()) {
    return log_.append_record(record);
  }
  if (lanes.is_merged()) {
    lanes.epoch = ingress_.create_stream_epoch(log_.get_partition());
    lanes.round_count = log_.get_tap_position(log_.get_appended_position()).next_sequence;
    if (!log_.append_record(record)) {
      return false;
    }
    merge_->drop_rounds();
    return true;
  }
  if (has_lost_data() || requested.round_count < result_count_ ||
      requested.round_count > log_.get_accepted_position().next_sequence) {
    // A recovery or a restore has taken the lane or the merged stream back.
    abort();
    return false;
  }
  abandon_chunk();
  lanes.epoch = requested.epoch;
  lanes.round_count = requested.round_count;
  if (!log_.rewind_lane(record)) {
    return false;
  }
  is_closing_ = record.tap_id == 0;
  cache_.clear();
  update_tenant_usage();
  routes_.restart_route();
  return true;
}

void IngressStream::handle_lane_end(const LaneEnd& end) {
  if (!end.is_discarded && end.epoch <= log_.get_record().lanes.epoch) {
    return;
  }
  const StreamPosition& accepted = log_.get_accepted_position();
  if (tap_ != nullptr && !(end.is_discarded && accepted.is_closed)) {
    tap_->refuse(StreamRefused::Cause::kSuperseded, "the stream was closed");
  }
  if (end.is_discarded && accepted.next_sequence == log_.get_appended_position().next_sequence) {
    if (routes_.finish_stream()) {
      result_count_ = accepted.next_sequence;
      return;
    }
  } else if (!end.is_discarded) {
    StreamRecord record = log_.get_record();
    record.tap_id = 0;
    if (append_tap_record(record, {.epoch = end.epoch, .round_count = end.round_count})) {
      append_last_chunk();
      return;
    }
  }
  // The next route gets the message again.
  routes_.handle_reset({.message = "the lane cannot end yet"});
}

}  // namespace eagerpipe
