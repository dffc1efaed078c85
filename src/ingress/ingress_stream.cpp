#include "ingress/ingress_stream.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/prefetch.h"
#include "ingress/ingress.h"

namespace eagerpipe {

/// A running tap reconnects within this time after a failover or a lost link.
constexpr Duration kReconnectTime = 4s;
/// After a failure, the input up to a stream's next result must outweigh the later chunks of light streams, whose
/// weight is that of one chunk too.
constexpr uint64_t kReplayWeightFactor = 4;
/// Limits the log entries that waiting taps cause.
constexpr Duration kReservationLogInterval = 100ms;

IngressStream::IngressStream(Ingress& ingress, PartitionId partition, uint64_t id)
    : ingress_(ingress),
      log_(ingress.get_context(), ingress.get_log(), ingress.get_unwritten_records(), partition, id),
      result_time_(ingress.get_context().loop.get_time()),
      packet_time_(result_time_),
      rate_(result_time_),
      routes_(*this) {}

IngressStream::~IngressStream() {
  if (tap_ != nullptr) {
    tap_->close();
  }
  if (tenant_usage_ != nullptr) {
    tenant_usage_->backlog_bytes -= charged_backlog_bytes_;
    tenant_usage_->retained_bytes -= charged_retained_bytes_;
    set_sink_full(false);
    set_slot_held(false);
  }
}

const ShardContext& IngressStream::get_context() const {
  return ingress_.get_context();
}

void IngressStream::set_tenant_usage(std::shared_ptr<TenantUsage> usage) {
  tenant_usage_ = std::move(usage);
  set_slot_held(!log_.get_record().lanes.is_lane() && !log_.get_appended_position().is_closed);
}

void IngressStream::set_slot_held(bool is_held) {
  if (is_held != std::exchange(is_slot_held_, is_held)) {
    tenant_usage_->state->limiter.add_open_streams(is_held ? 1 : -1);
  }
}

void IngressStream::recover() {
  // A tap that an earlier primary has missed for seconds is not merely following its partition.
  if (log_.get_record().disconnected_time.wall_time_s == 0) {
    reservation_end_time_ = get_context().loop.get_time() + kReconnectTime - log_.get_record().tap.reserved_ms * 1ms;
  }
  // The previous primary may have failed between a chunk's commit and that of its count.
  for (uint64_t sequence = log_.get_checkpoint().position.next_sequence;
       const StoredChunk* chunk = log_.find_chunk(sequence); ++sequence) {
    record_dropped_packets(chunk->header.chunk);
  }
  const PartitionInfo& partition = get_context().map.get().ingress_partitions[log_.get_partition()];
  result_count_ = log_.get_checkpoint().position.next_sequence;
  is_closing_ = log_.get_record().tap_id == 0;
  // A sink that is ahead, after a recovery or a start from older disks, would take new chunks for a replay.
  is_unverified_ = (partition.history != 0 || log_.precedes_branch()) && !log_.is_finished();
  const RouteHint hint = log_.take_route_hint();
  rate_.restore_rate(hint.byte_rate, get_context().loop.get_time());
  demand_ = {hint.byte_rate, get_context().loop.get_time()};
  // After a planned swap the former primary is the backup, and the few moved streams need not yield.
  is_recovering_ = !get_context().map.get().is_fully_replicated(partition);
  tap_wait_time_ = {};
  update_tenant_usage();
  routes_.recover(log_.get_record().hops.empty() ? hint.hops : log_.get_record().hops);
}

void IngressStream::prefetch_for_chunk(size_t depth) const {
  const IngressRoute* const route = routes_.get_route();
  ingress_.get_log().prefetch_for_append(log_.get_partition(), depth);
  if (depth == 0) {
    log_.prefetch_chunks();
    cache_.prefetch_for_push();
    prefetch_object(route);
  } else if (depth == 1 && route != nullptr) {
    route->prefetch_output();
  }
}

void IngressStream::prefetch_for_commit(size_t depth) const {
  const IngressRoute* const route = routes_.get_route();
  if (depth == 0) {
    log_.prefetch_chunks();
    prefetch_object(route);
    prefetch_object(tap_);
  }
  if (depth == 1 && route != nullptr) {
    route->prefetch_feedback();
  }
  if (depth == 1 && tap_ != nullptr) {
    tap_->prefetch_for_commit();
  }
}

void IngressStream::prefetch_for_progress(size_t depth) const {
  if (depth == 0) {
    log_.prefetch_chunks();
    ingress_.get_log().prefetch_for_append(log_.get_partition(), depth);
  }
}

void IngressStream::prefetch_for_maintenance() const {
  log_.prefetch_chunks();
  prefetch_object(routes_.get_route());
}

void IngressStream::handle_commit(const EntryView& entry) {
  IngressRoute* const route = routes_.get_route();
  const bool was_held = route != nullptr && is_held(route->get_begun_count());
  log_.handle_commit(entry);
  if (route == nullptr) {
    routes_.handle_commit();
  } else {
    route->send_accept_mark();
    if (was_held) {
      route->send_sections();
    }
  }
  if (merge_ != nullptr) {
    merge_->schedule_work();
  }
  if (tap_ != nullptr) {
    tap_->handle_commit();
  }
}

void IngressStream::record_dropped_packets(const ChunkInfo& chunk) {
  if (chunk.dropped_packet_count > 0 && chunk.sequence >= log_.get_record().tap.drop_end_sequence) {
    tenant_usage_->state->dropped_packet_count += chunk.dropped_packet_count;
    log_.update_record([&chunk](StreamRecord& record) {
      record.tap.dropped_packet_count += chunk.dropped_packet_count;
      record.tap.drop_end_sequence = chunk.sequence + 1;
    });
  }
}

void IngressStream::run_maintenance() {
  if (log_.is_finished()) {
    return;
  }
  if (log_.has_missing_chunks() && !is_unverified_ && !has_pending_chunk()) {
    abort();
  }
  if (tap_ == nullptr && log_.get_record().lanes.is_lane()) {
    // Only its route tells a lane that the merged stream ends.
    routes_.request_route();
  } else if (tap_ == nullptr && !is_closing_ && !log_.get_appended_position().is_closed) {
    check_abandonment();
  }
  if (is_closing_) {
    append_last_chunk();
  }
  if (log_.get_missing_bytes() > 0 &&
      get_context().loop.get_time() - log_.find_chunk(log_.get_appended_position().next_sequence)->arrival_time >
          2 * kLoadControl.ejection_time) {
    ingress_.get_log().report_lag(log_.get_partition(), PartitionLag::kLongTransfer, get_byte_rate());
  }
  record_silence();
  routes_.run_maintenance();
}

int64_t IngressStream::get_silence_s() const {
  const int64_t start_time_s = log_.get_record().tap.silence_start_time_s;
  const int64_t local_silence_s = (get_context().loop.get_time() - packet_time_) / 1s;
  return start_time_s == 0 || has_new_packet_
             ? local_silence_s
             : std::max(local_silence_s, get_context().loop.get_wall_time_s() - start_time_s);
}

void IngressStream::record_silence() {
  // A tap whose chunks are refused has packets.
  if (tap_health_ != nullptr &&
      tap_health_->busy_time > get_context().loop.get_time() - TapHealth::kSilenceTimeS * 1s) {
    return;
  }
  const int64_t silence_s = get_silence_s();
  const bool is_silent = silence_s >= TapHealth::kSilenceTimeS && !log_.get_record().lanes.is_lane();
  // This is only informational, so it takes nothing from the reserve of a full log.
  if (is_silent != (log_.get_record().tap.silence_start_time_s != 0) &&
      ingress_.get_log().has_space(log_.get_partition(), kEntryReservationBytes)) {
    const int64_t start_time_s = is_silent ? get_context().loop.get_wall_time_s() - silence_s : 0;
    log_.update_record([start_time_s](StreamRecord& record) { record.tap.silence_start_time_s = start_time_s; });
  }
}

void IngressStream::check_abandonment() {
  // A tap that only reconnects to a new primary costs no log entry.
  constexpr Duration kMinLoggedTime = 3s;
  const Duration timeout = ingress_.get_settings().abandon_timeout;
  if (!disconnected_clock_) {
    disconnected_clock_.emplace(get_context().loop, timeout, log_.get_record().disconnected_time);
  }
  const Duration time = disconnected_clock_->get_time_s() * 1s;
  is_closing_ = time >= timeout;
  if (!is_closing_ && time >= kMinLoggedTime && disconnected_clock_->is_reading_due()) {
    log_.update_record(
        [this](StreamRecord& record) { record.disconnected_time = disconnected_clock_->take_reading(); });
  }
}

void IngressStream::close() {
  if (!log_.get_record().lanes.is_lane()) {
    is_closing_ = true;
    append_last_chunk();
  }
}

void IngressStream::append_last_chunk() {
  const StreamPosition position = log_.get_tap_position(log_.get_appended_position());
  if (position.is_closed || has_lost_data()) {
    return;
  }
  if (tap_ != nullptr) {
    tap_->refuse(StreamRefused::Cause::kSuperseded, "the stream was closed");
  }
  if (is_unverified_) {
    routes_.request_route();
  }
  // The tap must not take the acknowledgment of this chunk for one of its own.
  StreamRecord record = log_.get_record();
  // The last chunk of a merged stream is the merge of its lanes' last ones.
  if ((std::exchange(record.tap_id, 0) == 0 || append_tap_record(record)) && !is_unverified_ && merge_ == nullptr &&
      ingress_.get_log().is_writable(log_.get_partition())) {
    begin_chunk({{.sequence = position.next_sequence, .offset = position.byte_count, .is_last = true},
                 position.stream_checksum});
  }
}

void IngressStream::abort() {
  if (log_.is_finished() || log_.get_record().is_aborted) {
    return;
  }
  spdlog::warn("aborting stream {:?} of tenant {:?} after {} results", log_.get_record().info.name,
               log_.get_record().info.tenant, result_count_);
  if (tap_ != nullptr) {
    tap_->refuse(StreamRefused::Cause::kDataLost, std::string(kAbortedReason));
  }
  abandon_chunk();
  log_.update_record([](StreamRecord& record) {
    record.tap_id = 0;
    record.is_aborted = true;
  });
  routes_.handle_abort();
}

bool IngressStream::apply_sink_position(const RouteAttached& attached) {
  // No chunk can get a result while the sink is behind the checkpoint, so none is accepted.
  is_unverified_ &=
      attached.committed_count < log_.get_checkpoint().position.next_sequence && !log_.get_record().is_aborted;
  const StreamPosition& accepted = log_.get_accepted_position();
  // The sink stores a piece only once its chunk is accepted, and would skip that much of another chunk's result.
  const uint64_t begun_count = attached.committed_count + (attached.has_partial_result ? 1 : 0);
  if (begun_count > accepted.next_sequence && !log_.get_record().is_aborted) {
    // A recovery has lost chunks, and with them the input from which the stages' state follows.
    abort();
    return false;
  }
  // The sink can be ahead of a truncated stream too, after a recovery.
  if (!log_.awaits_truncation() && attached.committed_count <= accepted.next_sequence) {
    return true;
  }
  if (log_.truncate(attached.committed_count, attached.is_ended)) {
    cache_.clear();
    result_count_ = attached.committed_count;
    update_tenant_usage();
  }
  return false;
}

bool IngressStream::check_in_use(uint64_t tap_id) {
  const uint64_t owner_id = log_.get_record().tap_id;
  if (owner_id == tap_id || owner_id == 0 || log_.get_appended_position().is_closed) {
    return false;
  }
  const TimePoint now = get_context().loop.get_time();
  // Only a tap that waits already is kept out after a lost link, so a killed tap's successor starts at once.
  if (tap_ != nullptr) {
    reservation_end_time_ = now + kReconnectTime;
  } else if (now < reservation_end_time_) {
    // The next primary continues this reservation, so frequent changes of the primary cannot starve the waiting tap.
    const auto reserved_ms = static_cast<uint32_t>((now + kReconnectTime - reservation_end_time_) / 1ms);
    if (reserved_ms >= log_.get_record().tap.reserved_ms + kReservationLogInterval / 1ms) {
      log_.update_record([reserved_ms](StreamRecord& record) { record.tap.reserved_ms = reserved_ms; });
    }
  }
  return now < reservation_end_time_;
}

void IngressStream::set_tap(TapSession* tap) {
  if (tap != nullptr) {
    reservation_end_time_ = {};
  }
  if (tap != nullptr && tap_ != nullptr) {
    tap_->refuse(StreamRefused::Cause::kSuperseded, "a newer connection has opened the stream");
  }
  abandon_chunk();
  if (tap != nullptr && merge_ != nullptr) {
    merge_->drop_rounds();
  }
  tap_ = tap;
  if (tap != nullptr) {
    tap_health_ = std::make_unique<TapHealth>(TapHealth{tap->get_address()});
  }
  disconnected_clock_.reset();
  is_closing_ = is_closing_ && tap == nullptr;
}

bool IngressStream::begin_chunk(const ChunkHeader& header, const Slice& payload) {
  // The end of a stream frees its space, so it must not need any (I14). A merged chunk frees those of the lanes.
  const bool is_end =
      (header.chunk.is_last && header.chunk.byte_count == 0) || (merge_ != nullptr && !has_pending_chunk());
  const SpaceClass space =
      is_end ? SpaceClass::kRelease : ingress_.get_log_admission().get_space_class(*this, header.chunk.byte_count);
  const bool is_whole = payload.size() == header.chunk.byte_count;
  if (is_whole ? !log_.append_chunk(header, payload, space) : !log_.begin_chunk(header, space)) {
    return false;
  }
  const TimePoint now = get_context().loop.get_time();
  ingress_.get_log_admission().record_chunk(*this, header.chunk.byte_count);
  if (header.chunk.byte_count > 0) {
    packet_time_ = now;
    has_new_packet_ = true;
  }
  rate_.record_arrival(header.chunk.byte_count, now);
  demand_.record_chunk(header.chunk.byte_count, now);
  update_tenant_usage();
  routes_.request_route();
  if (is_whole) {
    forward_bytes(header.chunk.offset, payload);
  }
  return true;
}

void IngressStream::append_fragment(const Slice& fragment) {
  const ChunkInfo& chunk = log_.find_chunk(log_.get_appended_position().next_sequence)->header.chunk;
  const uint64_t offset = chunk.offset + chunk.byte_count - log_.get_missing_bytes();
  log_.append_fragment(fragment);
  forward_bytes(offset, fragment);
}

void IngressStream::forward_bytes(uint64_t offset, const Slice& bytes) {
  BufferPool& pool = get_context().pool;
  if (!bytes.empty()) {
    cache_.push(offset, pool.retain(Reserve::kForward, bytes));
  }
  if (routes_.get_route() != nullptr) {
    routes_.get_route()->send_sections();
  }
  if (cache_.get_byte_count() > 0 && (pool.get_available_bytes(Reserve::kForward) == 0 ||
                                      cache_.get_byte_count() > pool.get_share_bytes(Reserve::kForward) / 3)) {
    if (pool.get_available_bytes(Reserve::kForward) == 0 && !is_recovering_ && tap_ != nullptr &&
        !tap_->is_stored_input()) {
      ingress_.get_admission().record_cache_overflow();
    }
    cache_.drop_newest();
  }
}

void IngressStream::abandon_chunk() {
  if (!log_.is_receiving()) {
    return;
  }
  log_.abandon_chunk();
  update_tenant_usage();
  cache_.clear();
  // A second attempt at a partly forwarded chunk needs a new stream epoch (I10).
  const IngressRoute* route = routes_.get_route();
  if (route != nullptr && route->get_begun_count() > log_.get_appended_position().next_sequence) {
    routes_.restart_route();
  }
}

bool IngressStream::is_next_result_overdue_at_log() const {
  if (log_.get_appended_position().next_sequence != result_count_) {
    return false;
  }
  const TimePoint start_time =
      log_.is_receiving() ? std::min(tap_wait_time_, log_.find_chunk(result_count_)->arrival_time) : tap_wait_time_;
  return get_context().loop.get_time() - std::max(start_time, result_time_) > kLoadControl.max_replay_time;
}

Duration IngressStream::get_backlog_age() const {
  return result_count_ < log_.get_accepted_position().next_sequence
             ? get_context().loop.get_time() - log_.find_chunk(result_count_)->arrival_time
             : 0s;
}

void IngressStream::set_result_count(uint64_t result_count) {
  EAGERPIPE_CHECK(result_count > result_count_ && result_count <= log_.get_accepted_position().next_sequence);
  const uint64_t backlog_bytes = get_backlog_bytes();
  result_count_ = result_count;
  result_time_ = get_context().loop.get_time();
  tap_wait_time_ = TimePoint::max();
  ingress_.get_admission().record_results(*this, backlog_bytes - get_backlog_bytes());
  update_tenant_usage();
  if (merge_ != nullptr) {
    merge_->schedule_work();
  }
  if (tap_ != nullptr) {
    tap_->handle_result();
  }
}

void IngressStream::update_tenant_usage() {
  // An arriving chunk counts, because many streams can begin theirs before the first is complete.
  const uint64_t arriving_bytes =
      log_.is_receiving() ? log_.find_chunk(log_.get_appended_position().next_sequence)->header.chunk.byte_count : 0;
  const uint64_t backlog_bytes = get_backlog_bytes() + arriving_bytes;
  const uint64_t retained_bytes = log_.get_retained_bytes() + arriving_bytes;
  tenant_usage_->backlog_bytes += backlog_bytes - std::exchange(charged_backlog_bytes_, backlog_bytes);
  tenant_usage_->retained_bytes += retained_bytes - std::exchange(charged_retained_bytes_, retained_bytes);
  set_slot_held(is_slot_held_ && !log_.get_appended_position().is_closed);
}

void IngressStream::set_sink_full(bool is_full) {
  if (is_full != std::exchange(is_sink_full_, is_full)) {
    tenant_usage_->sink_full_stream_count += is_full ? 1 : -1;
  }
}

bool IngressStream::has_caught_up() const {
  const StoredChunk* oldest = log_.find_chunk(result_count_);
  // Until the first result after a reroute, a young chunk waits behind the replay.
  return !routes_.has_failed_since_result() &&
         (oldest == nullptr || get_context().loop.get_time() - oldest->arrival_time <= kLoadControl.max_backlog_time);
}

uint64_t IngressStream::get_replay_bytes() const {
  const Checkpoint& checkpoint = log_.get_checkpoint();
  return checkpoint.byte_count + log_.get_appended_position().byte_count - checkpoint.position.byte_count -
         get_backlog_bytes();
}

uint32_t IngressStream::compute_weight(double byte_rate, uint64_t byte_count) const {
  byte_rate = std::max(byte_rate, static_cast<double>(byte_count) / to_seconds(kLoadControl.max_replay_time));
  return ingress_.get_routing_settings().is_recovery_paced && byte_rate < TrafficShare::kMaxWeight
             ? static_cast<uint32_t>(byte_rate)
             : TrafficShare::kMaxWeight;
}

uint64_t IngressStream::compute_urgent_bytes(uint64_t chunk_bytes) const {
  return (get_replay_bytes() + chunk_bytes) * (is_recovering_ ? kReplayWeightFactor : 1);
}

RestoreBegin IngressStream::make_restore_begin() {
  return {{compute_weight(rate_.get_established_rate(), compute_urgent_bytes(0)),
           is_recovering_ && ingress_.get_routing_settings().is_recovery_paced}};
}

ChunkBegin IngressStream::make_chunk_begin(const StoredChunk& chunk) {
  const TimePoint now = get_context().loop.get_time();
  ChunkBegin begin{.chunk = chunk.header.chunk, .byte_rate = static_cast<float>(demand_.get_rate(now))};
  const bool is_prompt = now - chunk.arrival_time <= kLoadControl.max_log_delay;
  is_recovering_ = is_recovering_ && !(is_prompt && has_caught_up());
  if (is_prompt && !is_recovering_ && !is_tap_catching_up_ && !result_window_.is_active(now)) {
    rate_.record_prompt_chunk(ingress_.get_admission().is_capacity_short(), now);
  } else if (ingress_.get_routing_settings().is_recovery_paced) {
    // All of a failure's backlog yields. If a part of it were live, the rest would starve and block its stream.
    begin.is_surplus = !is_recovering_ && !is_tap_catching_up_ && !rate_.take_live_bytes(begin.chunk.byte_count, now);
    begin.share.is_excess = is_recovering_ || is_tap_catching_up_;
  }
  const bool must_yield =
      ingress_.get_routing_settings().is_recovery_paced && ingress_.get_admission().must_yield(*this);
  begin.is_surplus |= must_yield;
  begin.share.is_excess |= begin.is_surplus;
  // The rate that a stream has established while it began an overload must not outweigh other tenants' replays.
  const bool has_rate = !must_yield || !ingress_.get_admission().is_tenant_above_share(*tenant_usage_);
  // Nor may it outweigh a failure's backlog, which is in the same class, at a stage that cannot carry both.
  const bool yields_at_stage = must_yield && ingress_.get_selector().get_bottleneck().utilization > 1;
  const double weight_factor = is_recovering_ || yields_at_stage ? kLoadControl.backlog_weight_factor : 1;
  begin.share.weight = compute_weight(has_rate ? rate_.get_established_rate() * weight_factor : 0,
                                      begin.chunk.sequence < result_count_ + (is_recovering_ ? 1 : 0)
                                          ? compute_urgent_bytes(begin.chunk.byte_count)
                                          : begin.chunk.byte_count);
  begin.chunk.is_quarantined = log_.is_quarantined(begin.chunk.sequence);
  begin.bypass = log_.get_bypass(begin.chunk.sequence);
  if (begin.bypass.kind == StageBypass::Kind::kAbort && log_.get_record().lanes.is_merged()) {
    // The sink writes this chunk's events, whose offset counts input bytes, and not those of the merged records.
    begin.chunk.offset = log_.get_tap_position(log_.get_accepted_position()).byte_count;
  }
  return begin;
}

bool IngressStream::is_held(uint64_t sequence) const {
  const uint64_t accepted_count = log_.get_accepted_position().next_sequence;
  // A route can give up its child process only between chunks, and a tap may take any time for one.
  return routes_.is_waiting_for_sink() || (log_.get_record().isolated_stages != 0 && sequence >= accepted_count) ||
         routes_.get_poison_detector().is_held(sequence, result_count_, accepted_count);
}

StreamPosition IngressStream::get_result_position() const {
  const StoredChunk* newest = log_.find_chunk(result_count_ - 1);
  return newest == nullptr ? log_.get_checkpoint().position : newest->get_end_position();
}

uint64_t IngressStream::get_backlog_bytes() const {
  const StoredChunk* oldest = log_.find_chunk(result_count_);
  return oldest == nullptr ? 0 : log_.get_appended_position().byte_count - oldest->header.chunk.offset;
}

TimePoint IngressStream::get_stall_start_time() const {
  const StoredChunk* oldest = log_.find_chunk(result_count_);
  return std::min(tap_wait_time_, oldest == nullptr ? result_time_ : std::max(result_time_, oldest->arrival_time));
}

Duration IngressStream::get_reported_stall_time() const {
  // Its chunks without a result are provisional, and may belong to rounds that the tap never completed.
  if (tap_ == nullptr && log_.get_record().lanes.is_lane()) {
    return {};
  }
  return needs_sink_position() && routes_.is_failing() ? get_context().loop.get_time() - result_time_
                                                       : get_stall_time();
}

Duration IngressStream::get_stall_time() const {
  if (result_count_ >= log_.get_accepted_position().next_sequence) {
    return {};
  }
  return get_context().loop.get_time() - std::max(result_time_, log_.find_chunk(result_count_)->arrival_time);
}

}  // namespace eagerpipe
