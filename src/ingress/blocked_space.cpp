#include "ingress/blocked_space.h"

#include <algorithm>

#include "ingress/tap_session.h"

namespace eagerpipe {
namespace {

/// No failure within the budget takes longer (P3).
constexpr Duration kMaxStallTime = 10s;

const StoredChunk* find_unfinished_chunk(const StreamLog& log) {
  return log.is_receiving() ? log.find_chunk(log.get_appended_position().next_sequence) : nullptr;
}

/// Why no checkpoint releases the chunks of `stream`, or nothing.
std::string_view describe_retention(const IngressStream& stream) {
  const RouteController& routes = stream.get_routes();
  if (stream.has_pending_chunk() && routes.get_problem() == kSinkFullReason) {
    return kSinkFullReason;
  }
  if (routes.get_poison_detector().has_failing_snapshot()) {
    return "a stage cannot write a stream's snapshot, so its chunks stay in the ingress log; see `stream close`";
  }
  if (routes.is_failing() || stream.get_stall_time() > kMaxStallTime) {
    return "stalled streams fill the tenant's share of the ingress log; `status` names their cause";
  }
  return {};
}

}  // namespace

BlockedBytes compute_blocked_bytes(const IngressStream& stream) {
  const StreamLog& log = stream.get_log();
  BlockedBytes blocked;
  if (const StoredChunk* chunk = find_unfinished_chunk(log);
      chunk != nullptr && stream.get_context().loop.get_time() - chunk->arrival_time > kLoadControl.max_replay_time) {
    blocked = {chunk->header.chunk.byte_count, chunk->header.chunk.byte_count,
               "unfinished chunks fill the tenant's share of the ingress log"};
  }
  if (const std::string_view reason = describe_retention(stream); !reason.empty() && !log.is_finished()) {
    blocked = {blocked.byte_count + log.get_retained_bytes(), blocked.backlog_bytes + stream.get_backlog_bytes(),
               reason};
  }
  if (const uint64_t quarantined_bytes = log.count_quarantined_bytes(); quarantined_bytes > blocked.byte_count) {
    blocked.quarantined_bytes = blocked.byte_count == 0 ? quarantined_bytes : 0;
    blocked.byte_count = quarantined_bytes;
    blocked.reason = "quarantined chunks fill the tenant's share of the ingress log; see `quarantine delete`";
  }
  return blocked;
}

void BlockedSpace::measure_streams(const IngressStreams& streams) {
  const std::map<uint64_t, Transfer> previous_transfers = std::exchange(*this, {}).transfers_;
  std::map<std::string_view, std::pair<uint64_t, std::string_view>> largest_by_tenant;
  for (const auto& [id, stream] : streams) {
    const StreamLog& log = stream->get_log();
    if (const StoredChunk* chunk = find_unfinished_chunk(log)) {
      const Transfer transfer{chunk->arrival_time, log.get_missing_bytes(), stream->get_context().loop.get_time()};
      const auto previous = previous_transfers.find(id);
      const bool has_progress = previous == previous_transfers.end() ||
                                previous->second.start_time != transfer.start_time ||
                                previous->second.missing_bytes != transfer.missing_bytes;
      transfers_[id] = has_progress ? transfer : previous->second;
    }
    const BlockedBytes blocked = compute_blocked_bytes(*stream);
    if (blocked.byte_count == 0) {
      continue;
    }
    const std::string& tenant = log.get_record().info.tenant;
    for (BlockedBytes* sum : {&total_, &tenants_[tenant]}) {
      sum->byte_count += blocked.byte_count;
      sum->backlog_bytes += blocked.backlog_bytes;
      sum->quarantined_bytes += blocked.quarantined_bytes;
    }
    auto& largest = largest_by_tenant[tenant];
    largest = std::max(largest, {blocked.byte_count, blocked.reason});
    tenants_[tenant].reason = largest.second;
  }
}

void BlockedSpace::abandon_stalled_chunks(const IngressStreams& streams) {
  for (const auto& [id, transfer] : transfers_) {
    const IngressStream& stream = *streams.at(id);
    if (stream.get_context().loop.get_time() - transfer.progress_time > kMaxStallTime) {
      stream.get_tap()->close();
    }
  }
}

}  // namespace eagerpipe
