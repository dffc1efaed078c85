// The part of TapSession that creates or resumes its stream.
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "ingress/ingress.h"
#include "ingress/tap_session.h"
#include "pipeline/capture_stage.h"

namespace eagerpipe {
namespace {

using Cause = StreamRefused::Cause;

constexpr std::string_view kTombstonesReason =
    "the ingress log is full of the tombstones of finished streams; raise log.limit_bytes or lower "
    "ingress.tombstone_lifetime_s on the ingress nodes";

bool is_valid_utf8_name(const std::string& name) {
  try {
    // Serializing validates UTF-8.
    return !name.empty() && name.size() <= kMaxNameBytes && name.find('\0') == std::string::npos &&
           !nlohmann::json(name).dump().empty();
  } catch (const nlohmann::json::type_error&) {
    return false;
  }
}

}  // namespace

TapSession::Outcome TapSession::open_stream(const OpenStream& request) {
  if (!is_valid_utf8_name(request.tenant) || !is_valid_utf8_name(request.name)) {
    return reject_invalid(
        fmt::format("tenant and stream name must be 1 to {} bytes of UTF-8 without NUL", kMaxNameBytes));
  }
  if (request.tap_id == 0) {
    return reject_invalid("tap_id must not be 0");
  }
  if (request.checksum_kind > StreamChecksumKind::kOpaque) {
    return reject_invalid(fmt::format("checksum_kind {} is unknown", static_cast<int>(request.checksum_kind)));
  }
  lane_count_ = request.lanes.count;
  if (lane_count_ > 1 && count_lane_stages(ingress_.get_context().map.get().pipelines.back()) == 0) {
    return reject_invalid(std::string(kLanePipelineRequirement));
  }
  checksum_kind_ = request.checksum_kind;
  accepts_redirects_ = request.accepts_redirects;
  is_stored_input_ = request.is_stored_input;
  if (!permitted_tenant_.empty() && permitted_tenant_ != request.tenant) {
    return reject(Cause::kAccessDenied, "the credential does not permit writing to another tenant");
  }
  if (ingress_.get_context().map.get().is_tenant_deleted(request.tenant)) {
    refuse_deleted_tenant(request.tenant);
    return Outcome::kDestroyed;
  }
  tenant_ = &ingress_.get_tenant_state(request.tenant);
  quota_claim_.emplace(tenant_->limiter);
  const PartitionId partition = ingress_.get_context().map.get().get_partition(request.tenant, request.name);
  if (!ingress_.is_primary(partition)) {
    return wait_for_partition(partition);
  }
  IngressStream* latest = ingress_.find_latest_stream(request.tenant, request.name);
  const uint32_t generation = latest == nullptr ? 0 : latest->get_log().get_record().info.generation;
  // The answers to these wait for a commit. Any other could come from the outdated state of a replaced primary.
  const bool is_own_stream =
      latest == nullptr ? !request.is_reconnect
                        : latest->get_log().get_record().tap_id == request.tap_id && request.generation == generation;
  if ((request.is_query || !is_own_stream) && !prove_leadership(partition)) {
    return Outcome::kWaiting;
  }
  is_exclusive_ = request.is_query || (request.is_exclusive && !request.is_reconnect);
  if (request.is_query && request.capture_cursor != 0) {
    const NameKey name = make_name_key(request.tenant, request.name);
    channel_->reply(StreamOpened{
        .is_in_use = true, .captures = ingress_.get_captures().list_records(partition, name, request.capture_cursor)});
    return Outcome::kHandled;
  }
  if (request.is_query && latest == nullptr) {
    const uint64_t unused_generation = ingress_.get_unused_generation(request.tenant, request.name);
    channel_->reply(StreamOpened{.generation = static_cast<uint32_t>(unused_generation), .is_in_use = true});
    return Outcome::kHandled;
  }
  if (request.is_query || (is_exclusive_ && latest != nullptr && latest->check_in_use(request.tap_id))) {
    reply_opened(latest->get_log(), true, !request.is_query && latest->get_tap() == nullptr);
    return Outcome::kHandled;
  }
  // The tap's earlier request may have created a higher generation than it named.
  const bool repeats_creation = latest != nullptr && request.generation < generation && !request.is_reconnect &&
                                latest->get_log().get_record().tap_id == request.tap_id;
  if (latest != nullptr &&
      (request.generation == kLatestGeneration || request.generation == generation || repeats_creation)) {
    return resume_stream(request, *latest);
  }
  if (latest != nullptr && request.generation < generation) {
    return reject(Cause::kSuperseded, fmt::format("another tap has opened generation {}", generation));
  }
  if (request.is_reconnect) {
    return reject(Cause::kDataLost, fmt::format("ingress partition {} no longer has the stream", partition));
  }
  if (latest != nullptr && request.generation > std::max<uint64_t>(generation + 1, ingress_.get_unused_generation(
                                                                                       request.tenant, request.name))) {
    return reject_invalid(fmt::format("generation {} does not follow generation {}", request.generation, generation));
  }
  return create_stream(request, partition, latest);
}

bool TapSession::prove_leadership(PartitionId partition) {
  if (proof_request_time_ && *proof_request_time_ <= ingress_.get_leadership_time(partition)) {
    return true;
  }
  // The request is repeated, because the partition may have been lost and acquired since.
  const TimePoint request_time = ingress_.get_log().request_leadership_proof(partition);
  proof_request_time_ = proof_request_time_.value_or(request_time);
  ingress_.retry_when_proved(*this, partition);
  return false;
}

TapSession::Outcome TapSession::wait_for_partition(PartitionId partition) {
  const PartitionInfo& info = ingress_.get_context().map.get().ingress_partitions[partition];
  if (info.state == PartitionState::kLost) {
    return reject(Cause::kDataLost, fmt::format("ingress partition {} has lost both copies", partition));
  }
  if (ingress_.get_log().get_primary_hint(partition).shard != ingress_.get_context().id) {
    redirect(partition);
    return Outcome::kDestroyed;
  }
  ingress_.retry_when_acquired(*this);
  return Outcome::kWaiting;
}

TapSession::Outcome TapSession::create_stream(const OpenStream& request, PartitionId partition,
                                              IngressStream* previous) {
  const uint64_t generation = std::max<uint64_t>(request.generation == kLatestGeneration ? 0 : request.generation,
                                                 ingress_.get_unused_generation(request.tenant, request.name));
  if (generation >= kLatestGeneration) {
    return reject_invalid("the stream name has no unused generation");
  }
  if (request.lanes.is_lane() && request.lanes.round_count > 0) {
    return reject(Cause::kDataLost, fmt::format("ingress partition {} no longer has lane {}; abort the stream",
                                                partition, request.lanes.index));
  }
  if (!ingress_.has_tombstone_space(request.tenant)) {
    return request.is_stored_input ? reject_invalid(std::string(kTombstonesReason)) : reply_busy(0, kTombstonesReason);
  }
  const std::string_view reason = ingress_.get_log_admission().check_new_stream(
      request.tenant, partition, ingress_.get_backlog_bytes(request.tenant));
  if (!reason.empty()) {
    return reply_busy(0, reason);
  }
  if (!ingress_.get_log().is_writable(partition)) {
    return wait_until_writable();
  }
  // A lane needs no slot, and a new generation takes that of its open predecessor.
  if (!request.lanes.is_lane() && (previous == nullptr || previous->get_log().get_appended_position().is_closed)) {
    const TenantLimiter::SlotState slot = quota_claim_->request_slot(ingress_.get_context().loop.get_time());
    if (slot == TenantLimiter::SlotState::kExhausted) {
      return reply_busy(0, kTenantQuotaReason);
    }
    if (slot == TenantLimiter::SlotState::kPending) {
      ingress_.retry_when_acquired(*this);
      return Outcome::kWaiting;
    }
  }
  const ShardContext& context = ingress_.get_context();
  stream_ =
      ingress_.create_stream(partition, {.info = {request.tenant, request.name, static_cast<uint32_t>(generation)},
                                         .tap_id = request.tap_id,
                                         .session = request.session,
                                         .min_pipeline_version = context.map.get().pipelines.back().version,
                                         .creation_time_s = context.loop.get_wall_time_s(),
                                         .analysis_revision = kAnalysisRevision,
                                         .creation_epoch = ingress_.create_stream_epoch(partition),
                                         .lanes = request.lanes});
  if (stream_ == nullptr) {
    return reply_busy(0, kLogFullReason);
  }
  stream_->set_tap(this);
  if (previous != nullptr) {
    previous->close();
  }
  return Outcome::kHandled;
}

TapSession::Outcome TapSession::resume_stream(const OpenStream& request, IngressStream& stream) {
  // A request that has waited, perhaps from a tap that is gone, must not displace one that arrived after it.
  if (stream.get_tap() != nullptr && stream.get_tap()->id_ > id_) {
    close();
    return Outcome::kDestroyed;
  }
  if (const std::string_view reason = stream.check_lane_request(request.lanes); !reason.empty()) {
    return reject(Cause::kSuperseded, std::string(reason));
  }
  StreamRecord record = stream.get_log().get_record();
  if (stream.has_lost_data() && request.is_reconnect && (record.tap_id != request.tap_id || !record.is_aborted)) {
    return reject(Cause::kDataLost, std::string(kAbortedReason));
  }
  if (stream.is_abort_pending()) {
    // The tap starts the next generation once it sees where this one has ended.
    return reply_busy(0, "the stream's latest generation is being aborted");
  }
  if (record.tap_id != request.tap_id && request.is_reconnect) {
    const bool is_closed = record.tap_id == 0;
    channel_->reply(StreamRefused{
        Cause::kSuperseded, is_closed ? "the stream was closed" : "another tap has opened the stream", !is_closed});
    close();
    return Outcome::kDestroyed;
  }
  if (record.tap_id == request.tap_id && request.session <= record.session) {
    return reject(Cause::kSuperseded, "a newer connection has opened the stream");
  }
  // The network may have delayed the request of a tap that has exited since. Only a running one asks again.
  if (TapSession* current = stream.get_tap();
      current != nullptr && record.tap_id != request.tap_id &&
      std::exchange(current->successor_tap_id_, request.tap_id) != request.tap_id) {
    close();
    return Outcome::kDestroyed;
  }
  if (!ingress_.get_log().is_writable(stream.get_log().get_partition())) {
    return wait_until_writable();
  }
  record.tap_id = request.tap_id;
  record.session = request.session;
  record.disconnected_time = {};
  record.tap.reserved_ms = 0;
  if (!stream.append_tap_record(record, request.lanes)) {
    return reply_busy(0, kLogFullReason);
  }
  stream_ = &stream;
  if (stream.is_recovering()) {
    begin_catch_up();
  }
  stream.set_tap(this);
  return Outcome::kHandled;
}

void TapSession::reply_opened(const StreamLog& log, bool is_in_use, bool is_reserved) {
  StreamOpened reply{.generation = log.get_record().info.generation,
                     .position = log.get_tap_position(log.get_accepted_position()),
                     .is_in_use = is_in_use,
                     .max_chunk_bytes = get_max_chunk_bytes(),
                     .is_reserved = is_reserved,
                     .grant_end_offset = get_grant_end_offset(),
                     .lanes = log.get_record().lanes,
                     .accepts_status = true};
  if (is_exclusive_) {
    ingress_.list_generations(log, reply);
  }
  channel_->reply(reply);
}

}  // namespace eagerpipe
