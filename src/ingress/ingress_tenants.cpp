// What an ingress shard does for tenants as a whole.
#include <nlohmann/json.hpp>

#include "ingress/ingress.h"
#include "ingress/tap_description.h"

namespace eagerpipe {
namespace {

/// Bounds the work of one iteration (I14).
constexpr size_t kMaxDiscardCount = 256;
constexpr Duration kDiscardInterval = 10ms;

}  // namespace

std::vector<TenantDemand> Ingress::take_tenant_demands() {
  std::vector<TenantDemand> demands = tenants_.take_demands();
  // A stream that waits for a slot opens without one if the leader has not answered.
  if (!demands.empty()) {
    retry_task_.schedule();
  }
  return demands;
}

void Ingress::apply_tenant_shares(const std::vector<TenantShare>& shares) {
  tenants_.apply_shares(shares);
  retry_opening_sessions();
}

void Ingress::discard_deleted_streams() {
  const ClusterMap& map = context_.map.get();
  std::vector<IngressStream*> streams;
  for (auto usage = tenant_usages_.begin(); usage != tenant_usages_.end() && !map.tenants.empty(); ++usage) {
    if (!map.is_tenant_deleted(usage->first)) {
      continue;
    }
    for (auto stream = streams_.lower_bound({usage->first, "", 0});
         stream != streams_.end() && std::get<0>(stream->first) == usage->first && streams.size() < kMaxDiscardCount;
         ++stream) {
      streams.push_back(stream->second.get());
    }
  }
  for (IngressStream* stream : streams) {
    const PartitionId partition = stream->get_log().get_partition();
    if (TapSession* session = stream->get_tap()) {
      session->refuse_deleted_tenant(stream->get_log().get_record().info.tenant);
    }
    if (stream->get_log().release_all()) {
      log_admission_.release_reserve(stream->get_log().get_id());
      std::erase(streams_by_partition_[partition], stream);
      destroy_stream(*stream);
    }
  }
  if (!streams.empty()) {
    discard_timer_.start_after(kDiscardInterval);
  }
}

nlohmann::json Ingress::describe_tenants() const {
  nlohmann::json tenants = nlohmann::json::array();
  for (const auto& [name, state] : tenants_.get_states()) {
    if (context_.map.get().is_tenant_deleted(name)) {
      continue;
    }
    const auto usage = tenant_usages_.find(name);
    size_t disconnected_count = 0;
    size_t silent_count = 0;
    size_t full_spool_count = 0;
    for (auto position = streams_.lower_bound({name, "", 0});
         position != streams_.end() && std::get<0>(position->first) == name; ++position) {
      if (const IngressStream& stream = *position->second; has_own_tap(stream)) {
        disconnected_count += stream.get_tap() == nullptr ? 1 : 0;
        silent_count += is_tap_silent(stream) ? 1 : 0;
        full_spool_count += is_spool_nearly_full(stream) ? 1 : 0;
      }
    }
    tenants.push_back(
        {{"name", name},
         {"stream_count", state.limiter.get_open_stream_count()},
         {"bytes_per_s",
          usage == tenant_usages_.end() ? 0 : usage->second->byte_rate.get_rate(context_.loop.get_time())},
         {"disconnected_tap_count", disconnected_count},
         {"silent_tap_count", silent_count},
         {"full_spool_count", full_spool_count},
         {"received_bytes", state.received_bytes},
         {"busy_reply_count", state.busy_reply_count},
         {"quota_reply_count", state.quota_reply_count},
         {"dropped_packet_count", state.dropped_packet_count}});
  }
  return tenants;
}

}  // namespace eagerpipe
