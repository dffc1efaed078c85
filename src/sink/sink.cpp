#include "sink/sink.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "routing/store_and_forward.h"
#include "sink/sink_events.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;
/// Progress is not on a result's path to the consumer, so many reports share a write.
constexpr Duration kReportDelay = 10ms;
/// A consumer reads from every sink shard, so together they send it about one write in this time (journal/scale.md).
constexpr Duration kResultIntervalPerShard = 200us;
constexpr Duration kMaxResultInterval = 20ms;
/// A release costs log entries, so a partition has one every 5 s. It has one every 300 ms while space is short, or
/// while it grows quickly and a fifth of a holder's log is used, so that results could be copied forward.
constexpr size_t kBusyReleaseIntervalCount = 3;
constexpr size_t kIdleReleaseRoundCount = 16;
/// These bound the work of one iteration and one query.
constexpr size_t kMaxReleaseCount = 2048;
constexpr size_t kMaxQueryStreamCount = FinishedStreamsQuery::kMaxStreamCount;
/// Suspended routes resume over this many maintenance intervals.
constexpr size_t kResumptionIntervalCount = 20;
/// Even in a full log, an open stream without a route is offered to ingress no more often than this.
constexpr Duration kMinIdleTime = 1s;
constexpr Duration kIsolationTimeout = 2s;

void advance_routes(WaitList<SinkRoute>& routes) {
  routes.drain([](SinkRoute& route) { route.advance(); });
}

}  // namespace

Sink::Sink(const ShardContext& context, ReplicatedLog& log, const SinkSettings& settings)
    : context_(context),
      log_(log),
      settings_(settings),
      partitions_(context.map.get().sink_partitions.size()),
      routes_by_partition_(partitions_.size()),
      retry_task_(context.loop, [this] { advance_routes(waiting_routes_); }),
      release_task_(context.loop, [this] { release_due_partitions(); }),
      destroy_task_(context.loop, [this] { destroy_lost_partitions(); }),
      ingress_links_(context_, Service::kFeedback, [this] { retry_task_.schedule(); }),
      route_links_(context.transport, Service::kRoute,
                   {.on_channel =
                        [this](std::unique_ptr<ChannelReceiver> channel, const PeerIdentity& /*peer*/) {
                          const uint64_t id = next_id_++;
                          routes_[id] = std::make_unique<SinkRoute>(*this, id,
                                                                    accept_route_channel(context_, std::move(channel)));
                        }}),
      map_subscription_(context.map, [this] { apply_map(); }),
      report_timer_(context.loop, [this] { advance_routes(reporting_routes_); }),
      maintenance_timer_(context.loop, [this] { run_maintenance(); }) {
  log.set_handler(*this);
  context.transport.register_service(Service::kConsumer, [this](std::unique_ptr<Link> link) {
    const uint64_t id = next_id_++;
    subscriptions_.add(id, std::make_unique<Subscription>(*this, id, std::move(link)));
  });
  maintenance_timer_.start_periodic(kMaintenanceInterval);
  apply_map();
}

void Sink::apply_map() {
  repairing_nodes_.reset();
  size_t shard_count = 0;
  for (const NodeInfo& node : context_.map.get().nodes) {
    shard_count += node.role == kSinkRole && node.is_running() ? node.shards.size() : 0;
  }
  result_interval_ = std::min<Duration>(kResultIntervalPerShard * shard_count, kMaxResultInterval);
  const bool have_consumers_changed = accounts_.set_consumers(context_.map.get().consumers);
  // The reader of a deleted consumer must not take the deletion of its results for one before the consumer existed.
  // A consumer's identifier is the version of the first map that has it.
  const uint64_t previous_version = std::exchange(map_version_, context_.map.get().version);
  subscriptions_.review_consumers(have_consumers_changed ? 0 : previous_version + 1);
  for (size_t id = 0; id < partitions_.size(); ++id) {
    if (partitions_[id] != nullptr && context_.map.get().ingress_partitions[id].history != 0) {
      partitions_[id]->get_gaps().record_ingress_recovery();
    }
    if (partitions_[id] != nullptr && have_consumers_changed) {
      partitions_[id]->update_accounts();
    }
  }
  if (accounts_.mark_deleted_tenants(context_.map.get().tenants)) {
    discard_deleted_tenants();
  }
  retry_task_.schedule();
}

void Sink::discard_deleted_tenants() {
  absl::erase_if(routes_, [](const auto& route) { return route.second->is_tenant_deleted(); });
  for (const auto& partition : partitions_) {
    if (partition != nullptr) {
      release_later(*partition);
    }
  }
}

bool Sink::has_repairing_holder(PartitionId id) {
  const std::vector<PartitionInfo>& assignments = context_.map.get().sink_partitions;
  if (!repairing_nodes_) {
    repairing_nodes_.emplace();
    for (const PartitionInfo& assignment : assignments) {
      if (!assignment.has_complete_backup()) {
        for (const Holder& holder : assignment.holders) {
          repairing_nodes_->insert(holder.shard.node);
        }
      }
    }
  }
  return std::ranges::any_of(assignments[id].holders,
                             [this](const Holder& holder) { return repairing_nodes_->contains(holder.shard.node); });
}

bool Sink::has_space_for_stream(PartitionId partition, const std::string& tenant) {
  // All of a tenant's stream entries count as one stream. So they never take the space of the results that end them.
  const TenantAccount& account = accounts_.get_account(tenant);
  return find_space_shortage(log_.get_usage(partition), account, account.stream_entry_bytes, SpaceRequest::kBeginPiece,
                             context_.loop.get_time()) == SpaceShortage::kNone;
}

bool Sink::admit_resumption() {
  return resumption_count_++ <= routes_.size() / kResumptionIntervalCount;
}

void Sink::report_later(SinkRoute& route) {
  reporting_routes_.push(route);
  if (!report_timer_.is_active()) {
    report_timer_.start_after(kReportDelay);
  }
}

bool Sink::load_partition(PartitionId id, size_t max_count) {
  std::unique_ptr<ResultPartition>& partition = loading_partitions_[id];
  if (partition == nullptr) {
    partition = std::make_unique<ResultPartition>(context_, log_, accounts_, id);
  }
  return partition->load_entries(max_count);
}

void Sink::cancel_loading(PartitionId id) {
  discard_partition(std::move(loading_partitions_.extract(id).mapped()));
}

void Sink::on_partition_acquired(PartitionId id) {
  partitions_[id] = std::move(loading_partitions_.extract(id).mapped());
  partitions_[id]->get_gaps().record_ingress_recovery();
  acquired_partitions_.push_back(log_.get_primary_hint(id));
  retry_task_.schedule();
}

void Sink::announce_acquired_partitions() {
  if (const std::vector<PrimaryHint> hints = std::exchange(acquired_partitions_, {}); !hints.empty()) {
    subscriptions_.visit_all([&](Subscription& subscription) { subscription.announce_partitions(hints); });
  }
}

void Sink::on_partition_lost(PartitionId id) {
  routes_by_partition_[id].drain([](SinkRoute& route) { route.redirect(); });
  queries_.erase(id);
  std::erase_if(acquired_partitions_, [id](const PrimaryHint& hint) { return hint.partition == id; });
  subscriptions_.visit_all([id](Subscription& subscription) { subscription.drop_partition(id); });
  discard_partition(std::move(partitions_[id]));
}

void Sink::discard_partition(std::unique_ptr<ResultPartition> partition) {
  partition->close();
  lost_partitions_.push_back(std::move(partition));
  destroy_task_.schedule();
}

void Sink::destroy_lost_partitions() {
  // Most partitions are small, and those go together.
  for (size_t count = 0; count < kMaxReleaseCount && !lost_partitions_.empty(); lost_partitions_.pop_back()) {
    count += lost_partitions_.back()->count_blocks_and_streams();
  }
  if (!lost_partitions_.empty()) {
    destroy_task_.schedule();
  }
}

void Sink::prefetch_for_commit(PartitionId id, uint64_t key, size_t depth) const {
  if (depth == 0) {
    prefetch_bytes(partitions_[id].get(), ResultPartition::kHotBytes);
  } else if (get_sink_entry_kind(key) == SinkEntryKind::kResult) {
    partitions_[id]->prefetch_for_commit(depth - 1);
  }
}

void Sink::on_committed(PartitionId id, const EntryView& entry) {
  const ResultPartition::Commit commit = partitions_[id]->apply(entry);
  if (commit.result) {
    result_count_ += commit.stream->committed.piece_index == 0 ? 1 : 0;
    result_bytes_ += entry.payload_bytes;
    subscriptions_.visit_tenant_readers(commit.stream->info.tenant, [&](Subscription& subscription) {
      subscription.handle_new_result(id, *commit.result, commit.cached_payload);
    });
  } else if (commit.consumer_id != 0) {
    subscriptions_.visit_consumer_readers(commit.consumer_id,
                                          [id](Subscription& subscription) { subscription.handle_cursor_commit(id); });
  } else if (commit.has_new_gap) {
    subscriptions_.visit_all([id](Subscription& subscription) { subscription.handle_new_gap(id); });
  }
  if (commit.consumer_id != 0) {
    const LogUsage usage = log_.get_usage(id);
    if (is_space_short(usage) || (is_space_needed(usage) && partitions_[id]->is_release_due())) {
      release_later(*partitions_[id]);
    }
  }
  if (commit.stream != nullptr && commit.stream->route != nullptr) {
    commit.stream->route->handle_commit();
  }
}

void Sink::release_later(ResultPartition& partition) {
  partition.unlink();
  due_partitions_.push(partition);
  release_task_.schedule();
}

void Sink::release_due_partitions() {
  for (size_t count = 0; count < kMaxReleaseCount && !due_partitions_.empty();) {
    count += 1 + release_when_writable(due_partitions_.pop(), kMaxReleaseCount - count);
  }
  if (!due_partitions_.empty()) {
    release_task_.schedule();
  }
}

size_t Sink::release_when_writable(ResultPartition& partition, size_t max_count) {
  const PartitionId id = partition.get_id();
  size_t count = 0;
  if (log_.is_writable(id)) {
    const LogUsage usage = log_.get_usage(id);
    EntryIndex max_index = UINT64_MAX;
    subscriptions_.visit_backlogged([&](Subscription& subscription) {
      subscription.retry_cursor(id);
      // Expiry alone is no reason to leave a gap in a read.
      max_index = is_space_needed(usage) ? max_index : std::min(max_index, subscription.get_active_position(id));
    });
    partition.get_gaps().record_ingress_recovery();
    count = partition.release_results(scale_retention(settings_.retention, usage), max_index, max_count);
    count += partition.get_streams().renew_stream_entries(max_count - count);
    query_finished_streams(partition);
  }
  if (!log_.is_writable(id)) {
    unwritable_partitions_.push(partition);
  } else if (count == max_count) {
    release_later(partition);
  }
  return count;
}

void Sink::query_finished_streams(ResultPartition& partition) {
  const PartitionId id = partition.get_id();
  const Duration min_idle_time =
      std::max(scale_retention(settings_.tombstone_lifetime, log_.get_usage(id)), kMinIdleTime);
  const PartitionInfo& ingress = context_.map.get().ingress_partitions[id];
  const bool may_have_lost_streams = ingress.history != 0 || partition.get_streams().needs_unrouted_scan();
  if (!(may_have_lost_streams || partition.get_streams().has_idle_stream(min_idle_time)) ||
      !ingress.get_primary().is_valid() || queries_.contains(id)) {
    return;
  }
  Link* const link = request_ingress_link(ingress.get_primary());
  if (link == nullptr) {
    return;
  }
  FinishedStreamsQuery query{id, partition.get_streams().take_idle_streams(min_idle_time, kMaxQueryStreamCount)};
  if (may_have_lost_streams && query.stream_ids.empty()) {
    query.stream_ids = partition.get_streams().take_unrouted_streams(kMaxQueryStreamCount);
  }
  if (query.stream_ids.empty()) {
    return;
  }
  queries_[id] =
      std::make_unique<FinishedStreamQuery>(*link, query, [this, &partition](const FinishedStreams* finished) {
        queries_.erase(partition.get_id());
        if (finished != nullptr) {
          end_lost_streams(partition, *finished);
          partition.get_streams().release_streams(*finished);
          query_finished_streams(partition);
          // The answer to a further query may bring another fence.
          if (!queries_.contains(partition.get_id())) {
            partition.get_streams().renew_stream_entries(kMaxReleaseCount);
          }
        } else {
          partition.get_streams().restart_unrouted_scan();
        }
      });
}

void Sink::end_lost_streams(ResultPartition& partition, const FinishedStreams& finished) {
  for (const uint64_t stream_id : finished.stream_ids) {
    SinkStream* const stream = partition.get_streams().find_stream(stream_id);
    if (stream == nullptr || stream->is_ended || stream->route != nullptr || stream->epoch >= finished.epoch ||
        stream->tenant->is_deleted) {
      continue;
    }
    // The released entry of a stream that has ended can reappear after a restart. The fence has passed its epoch.
    const bool is_unknown = std::ranges::count(finished.unknown_stream_ids, stream_id) > 0;
    if (!is_unknown && !stream->is_unreleased && stream->epoch <= partition.get_streams().get_fence()) {
      continue;
    }
    const ChunkInfo chunk{.sequence = stream->appended.sequence, .is_last = true, .is_quarantined = true};
    const std::string text = format_error_result(
        stream->info, chunk, 0,
        is_unknown ? "ingress has lost the stream in a recovery; its remaining chunks and open flows are lost"
                   : "the cluster has lost the stream's later results, because ingress and the sink were restored or "
                     "recovered to different times");
    Slice data = context_.pool.copy(Reserve::kOutput, to_bytes(text));
    const uint64_t origin_id = stream->origin_id != 0 ? stream->origin_id + kSubstituteOriginOffset
                                                      : mix_bits(context_.incarnation ^ stream_id);
    // If the log cannot take the result now, a later query finds the stream again.
    ResultWriter writer(context_, log_, partition, *stream, 0, {{.origin_id = origin_id}});
    writer.set_accepted_count(chunk.sequence + 1);
    writer.begin_result(chunk);
    if (writer.append(data) == ResultWriter::Wait::kNone) {
      writer.finish_result(context_.loop.get_time());
    }
    // The stream is not idle until its result is stored and released.
    stream->unlink();
    if (!stream->is_ended) {
      partition.get_streams().restart_unrouted_scan();
    }
  }
}

void Sink::on_log_writable() {
  // These go first, because they free space, and a backlog of results would leave them no turn.
  unwritable_partitions_.drain_while_ready(kMaxConsecutiveBlockedWrites, [this](ResultPartition& partition) {
    const bool is_writable = log_.is_writable(partition.get_id());
    release_when_writable(partition, kMaxReleaseCount / kMaxConsecutiveBlockedWrites);
    return is_writable;
  });
  // A fence is small, and its route is replaced if it waits for a round of all other routes' results.
  for (WaitList<SinkRoute>* routes : {&attaching_routes_, &unwritable_routes_}) {
    routes->drain_while_ready(kMaxConsecutiveBlockedWrites, [this](SinkRoute& route) {
      const bool is_writable = log_.is_writable(route.get_partition());
      route.advance();
      return is_writable;
    });
  }
}

void Sink::on_leadership_proved(PartitionId id, TimePoint request_time) {
  subscriptions_.handle_leadership_proof(id, request_time);
}

void Sink::drop_isolated_partitions() {
  if (context_.loop.get_time() - context_.map.get_confirmation_time() < kIsolationTimeout) {
    return;
  }
  std::vector<PartitionId> isolated_ids;
  for (const auto& partition : partitions_) {
    if (partition != nullptr && log_.is_follower_stalled(partition->get_id(), kIsolationTimeout)) {
      isolated_ids.push_back(partition->get_id());
      routes_by_partition_[partition->get_id()].drain([this](SinkRoute& route) {
        add_to_partition(route);
        route.send_primary_hint();
      });
    }
  }
  if (!isolated_ids.empty()) {
    subscriptions_.visit_all([&](Subscription& subscription) { subscription.drop_isolated_partitions(isolated_ids); });
  }
}

void Sink::run_maintenance() {
  // This reaches the routes behind those that wait for a slow holder.
  advance_routes(attaching_routes_);
  advance_routes(unwritable_routes_);
  resumption_count_ = 0;
  // Those that get space go last, so that all take turns.
  waiting_routes_.drain_while_ready(SIZE_MAX, [](SinkRoute& route) { return route.advance(); });
  subscriptions_.visit_backlogged([](Subscription& subscription) { subscription.retry_cursors(); });
  drop_isolated_partitions();
  announce_acquired_partitions();
  const uint64_t round = maintenance_count_ / kBusyReleaseIntervalCount;
  for (size_t id = maintenance_count_++ % kBusyReleaseIntervalCount; id < partitions_.size();
       id += kBusyReleaseIntervalCount) {
    if (ResultPartition* partition = partitions_[id].get()) {
      const LogUsage usage = log_.get_usage(id);
      if ((round + id) % kIdleReleaseRoundCount == 0 || is_space_short(usage) ||
          (usage.used_bytes > usage.capacity_bytes / 5 && partition->is_release_due())) {
        release_later(*partition);
      }
    }
  }
}

nlohmann::json Sink::handle_request(std::string_view name, const nlohmann::json& /*arguments*/) {
  return name == "status" ? describe_status() : nullptr;
}

nlohmann::json Sink::describe_status() const {
  std::map<std::string, std::map<uint64_t, uint64_t>> unread_bytes;
  size_t stored_stream_count = 0;
  for (const auto& partition : partitions_) {
    if (partition != nullptr) {
      partition->count_unread_bytes(unread_bytes);
      stored_stream_count += partition->get_streams().get_count();
    }
  }
  absl::flat_hash_map<uint64_t, std::vector<std::pair<const std::string*, uint64_t>>> counts_by_consumer;
  for (const auto& [tenant, counts] : unread_bytes) {
    for (const auto& [consumer_id, byte_count] : counts) {
      counts_by_consumer[consumer_id].emplace_back(&tenant, byte_count);
    }
  }
  nlohmann::json consumers = nlohmann::json::array();
  std::map<std::string, std::map<std::string, uint64_t>> unread_bytes_by_name;
  for (const ConsumerInfo& consumer : context_.map.get().consumers) {
    uint64_t total_bytes = 0;
    for (const auto& [tenant, byte_count] : counts_by_consumer[consumer.id]) {
      total_bytes += unread_bytes_by_name[*tenant][consumer.name] = byte_count;
    }
    consumers.push_back({{"name", consumer.name}, {"unread_bytes", total_bytes}});
  }
  nlohmann::json tenants = nlohmann::json::array();
  for (const auto& [tenant, account] : accounts_.get_accounts()) {
    if (account.unread_bytes > 0 && !account.is_deleted) {
      tenants.push_back({{"name", tenant},
                         {"unread_log_bytes", account.unread_bytes},
                         {"is_being_read", account.is_being_read(context_.loop.get_time())},
                         {"unread_bytes_by_consumer", unread_bytes_by_name[tenant]}});
    }
  }
  return {{"stream_count", routes_.size()},
          {"stored_stream_count", stored_stream_count},
          {"subscription_count", subscriptions_.get_count()},
          {"suspension_count", suspension_count_},
          {"result_count", result_count_},
          {"result_bytes", result_bytes_},
          {"consumers", consumers},
          {"tenants", tenants}};
}

std::unique_ptr<Role> create_sink_role(const ShardContext& context, ReplicatedLog& log, const SinkSettings& settings) {
  return std::make_unique<Sink>(context, log, settings);
}

}  // namespace eagerpipe
