#include "ingress/ingress.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>

#include "base/prefetch.h"

namespace eagerpipe {
namespace {

/// Streams are maintained group by group, so that no iteration takes long. A visit costs several cache misses.
constexpr Duration kMaintenanceInterval = 10ms;
constexpr uint64_t kMaintenanceGroupCount = 40;
/// A round through all groups visits at most this many quiet streams, so a shard with more visits each less often.
constexpr uint64_t kQuietStreamsPerRound = 16384;
/// Barriers that leave together let their snapshots share writes. A stage has also finished the deferred work of the
/// last chunk by then, such as hashing, along with that of other streams.
constexpr Duration kBarrierBatchDelay = 100ms;
/// The mean per maintenance interval, which takes about a tenth of it, however many writers wait.
constexpr size_t kMaxFailedRetryCount = 1024;
/// A log of version 0.1.0 can have a million finished streams to pack.
constexpr size_t kMaxPackCount = 512;
constexpr double kMaxQuarantinesPerSecond = 1;
/// For each shard of a stage. That is 32 at once, half of the default worker.max_sandbox_count.
constexpr double kMaxPreventiveIsolationsPerSecond = 3.2;

/// Of the nodes that are up, and at least 1.
size_t count_shards(const ClusterMap& map, std::string_view role) {
  size_t shard_count = 0;
  for (const NodeInfo& node : map.nodes) {
    shard_count += node.role == role && node.state == NodeState::kUp ? node.shards.size() : 0;
  }
  return std::max<size_t>(shard_count, 1);
}

bool admit_event(RateMeter<10000>& meter, double max_rate, TimePoint now) {
  if (meter.get_rate(now) >= max_rate) {
    return false;
  }
  meter.add(1, now);
  return true;
}

}  // namespace

/// Holds a feedback channel until its first message names its route, or is a snapshot offer, a report or a query.
class Ingress::FeedbackAcceptor final : ReceiverHandler {
 public:
  FeedbackAcceptor(Ingress& ingress, uint64_t id, std::unique_ptr<ChannelReceiver> channel)
      : ingress_(ingress), id_(id), channel_(std::move(channel)) {
    channel_->set_handler(*this);
  }

 private:
  void on_readable() override {
    const ChannelItem* item = channel_->peek();
    if (item == nullptr) {
      return;
    }
    if (item->type == SuspectCallReport::kType) {
      ingress_.handle_suspect_call(decode<SuspectCallReport>(item->bytes.get_bytes()), *channel_);
    } else if (item->type == FinishedStreamsQuery::kType) {
      ingress_.list_finished_streams(decode<FinishedStreamsQuery>(item->bytes.get_bytes()), *channel_);
    } else if (item->type == SnapshotOffer::kType) {
      accept_snapshot(channel_->take(item->bytes.size()));
    } else {
      const auto attached = decode<RouteAttached>(item->bytes.get_bytes());
      channel_->consume(item->bytes.size());
      if (const auto stream = ingress_.streams_by_id_.find(attached.stream_id);
          stream != ingress_.streams_by_id_.end()) {
        stream->second->get_routes().attach_route(attached, std::move(channel_));
      }
    }
    on_receiver_closed(false);
  }

  void accept_snapshot(const Slice& message) {
    const auto offer = decode<SnapshotOffer>(message.get_bytes());
    const auto stream = ingress_.streams_by_id_.find(offer.stream_id);
    if (IngressRoute* route =
            stream == ingress_.streams_by_id_.end() ? nullptr : stream->second->get_routes().get_route()) {
      const size_t payload_bytes = message.size() - SnapshotOffer::kHeaderBytes;
      route->add_snapshot(offer, message.get_checked_subslice(SnapshotOffer::kHeaderBytes, payload_bytes),
                          std::move(channel_));
    }
  }

  void on_receiver_closed(bool /*is_link_lost*/) override { ingress_.feedback_acceptors_.erase(uint64_t{id_}); }

  Ingress& ingress_;
  uint64_t id_;
  std::unique_ptr<ChannelReceiver> channel_;
};

Ingress::Ingress(const ShardContext& context, ReplicatedLog& log, const IngressSettings& settings,
                 const RoutingSettings& routing)
    : context_(context),
      log_(log),
      settings_(settings),
      routing_(routing),
      is_primary_(context.map.get().ingress_partitions.size()),
      selector_(context_, routing, 0,
                {.on_available = [] {},
                 .on_ejected = [this](const RouteReset& reset) { report_slow_hop(reset); },
                 .list_streams = [this](ShardId shard) { return list_streams(shard); }}),
      admission_(context_, log, selector_, tenant_usages_, settings.is_admission_enabled),
      log_admission_(context_, log, selector_, tenant_usages_, settings.is_admission_enabled),
      tombstones_(context.loop, log, is_primary_.size(), settings.tombstone_lifetime),
      tap_links_(context.transport, Service::kTap,
                 {.on_channel =
                      [this](std::unique_ptr<ChannelReceiver> channel, const PeerIdentity& peer) {
                        const uint64_t id = next_id_++;
                        sessions_[id] = std::make_unique<TapSession>(*this, id, std::move(channel), peer.tenant);
                      },
                  .map_publisher = context_.map_publisher.get()}),
      feedback_links_(context.transport, Service::kFeedback,
                      {.on_channel = std::bind_front(&Ingress::accept_feedback, this)}),
      snapshot_links_(context.transport, Service::kSnapshot,
                      {.on_channel = std::bind_front(&Ingress::accept_feedback, this)}),
      streams_by_partition_(is_primary_.size()),
      retry_task_(context.loop, [this] { retry_opening_sessions(); }),
      map_subscription_(context.map,
                        [this] {
                          retry_task_.schedule();
                          discard_timer_.start_after(0s);
                        }),
      barrier_timer_(context.loop,
                     [this] { barrier_batch_.drain([](IngressRoute& route) { route.send_batched_barrier(); }); }),
      maintenance_timer_(context.loop, [this] { run_maintenance(); }) {
  log.set_handler(*this);
  maintenance_timer_.start_after(kMaintenanceInterval);
}

Ingress::~Ingress() {
  // A session that closes calls its stream.
  while (!sessions_.empty()) {
    sessions_.begin()->second->close();
  }
}

void Ingress::accept_feedback(std::unique_ptr<ChannelReceiver> channel, const PeerIdentity& /*peer*/) {
  const uint64_t id = next_id_++;
  feedback_acceptors_[id] = std::make_unique<FeedbackAcceptor>(*this, id, std::move(channel));
}

bool Ingress::admit_quarantine(TenantUsage& tenant) const {
  return admit_event(tenant.quarantine_rate, kMaxQuarantinesPerSecond, context_.loop.get_time());
}

size_t Ingress::count_primary_shards() const {
  const ClusterMap& map = context_.map.get();
  return std::min(count_shards(map, kIngressRole), map.ingress_partitions.size());
}

bool Ingress::admit_preventive_isolation(const std::string& stage_role) {
  // Every ingress primary isolates streams after the same loss, and they share the stage's child processes.
  const double share =
      static_cast<double>(count_shards(context_.map.get(), stage_role)) / static_cast<double>(count_primary_shards());
  return admit_event(preventive_isolation_rate_, kMaxPreventiveIsolationsPerSecond * share, context_.loop.get_time());
}

uint64_t Ingress::get_unused_generation(const std::string& tenant, const std::string& name) const {
  const PartitionId partition = context_.map.get().get_partition(tenant, name);
  return std::max<uint64_t>(tombstones_.get_unused_generation(partition, make_name_key(tenant, name)),
                            context_.map.get().ingress_partitions[partition].history * kGenerationCountPerHistory);
}

size_t Ingress::count_held_partitions() const {
  return std::ranges::count_if(context_.map.get().ingress_partitions,
                               [this](const PartitionInfo& partition) { return partition.lists_copy(context_.id); });
}

bool Ingress::has_tombstone_space(const std::string& tenant) const {
  return tombstones_.has_space(tenant, [this] { return count_held_partitions(); });
}

PipelineUsage Ingress::get_pipeline_usage() const {
  PipelineUsage usage;
  const uint32_t current_version = context_.map.get().pipelines.back().version;
  std::set<uint32_t> versions{current_version};
  for (size_t partition = 0; partition < is_primary_.size(); ++partition) {
    if (is_primary_[partition] && context_.map.get().ingress_partitions[partition].get_primary() == context_.id) {
      usage.partitions.push_back(partition);
    }
  }
  for (const IngressStream* stream : list_unfinished_streams()) {
    versions.insert({stream->get_log().get_pipeline_version(), stream->get_log().get_committed_pipeline_version()});
  }
  usage.versions.assign(versions.begin(), versions.upper_bound(current_version));
  return usage;
}

void Ingress::handle_suspect_call(const SuspectCallReport& report, ChannelReceiver& channel) {
  if (report.partition >= is_primary_.size() || !is_primary_[report.partition]) {
    return;
  }
  const auto stream = streams_by_id_.find(report.stream_id);
  if (stream != streams_by_id_.end()) {
    stream->second->get_routes().handle_suspect_call(report);
  }
  if (stream == streams_by_id_.end() || stream->second->get_log().is_committed()) {
    channel.reply(SuspectCallLogged{});
  }
}

void Ingress::list_finished_streams(FinishedStreamsQuery query, ChannelReceiver& channel) {
  if (query.partition >= is_primary_.size() || !is_primary_[query.partition]) {
    return;
  }
  const auto is_unfinished = [](const StreamLog& log) { return !log.is_finished() || !log.is_committed(); };
  std::erase_if(query.stream_ids, [&](uint64_t id) {
    const auto stream = streams_by_id_.find(id);
    return stream != streams_by_id_.end() && is_unfinished(stream->second->get_log());
  });
  FinishedStreams finished{create_stream_epoch(query.partition), std::move(query.stream_ids)};
  std::vector<UnfinishedStream>& unfinished = finished.unfinished_streams;
  for (const IngressStream* stream : streams_by_partition_[query.partition]) {
    if (const StreamLog& log = stream->get_log(); is_unfinished(log)) {
      unfinished.push_back({log.get_id(), log.get_record().creation_epoch});
    }
  }
  std::ranges::sort(unfinished, {}, &UnfinishedStream::creation_epoch);
  unfinished.resize(std::min(unfinished.size(), FinishedStreams::kMaxUnfinishedCount));
  if (context_.map.get().ingress_partitions[query.partition].history != 0 && !finished.stream_ids.empty()) {
    std::ranges::copy_if(finished.stream_ids, std::back_inserter(finished.unknown_stream_ids),
                         [this](uint64_t id) { return !streams_by_id_.contains(id); });
    tombstones_.visit_tombstones(query.partition, [&](const Tombstone& tombstone) {
      std::erase(finished.unknown_stream_ids, tombstone.stream_id);
    });
  }
  channel.reply(finished);
}

void Ingress::list_generations(const StreamLog& latest, StreamOpened& reply) const {
  const StreamInfo& name = latest.get_record().info;
  std::map<uint32_t, std::pair<GenerationState, InputMapping>> states;
  if (name.generation > 0) {
    const NameKey key = make_name_key(name.tenant, name.name);
    tombstones_.visit_tombstones(latest.get_partition(), [&](const Tombstone& tombstone) {
      const StreamInfo& info = tombstone.info;
      if (tombstone.key == key && info.generation < name.generation &&
          !tombstones_.is_expired(latest.get_partition(), tombstone.finish_time_s)) {
        states[info.generation] = {{info.generation, tombstone.final_position, tombstone.is_aborted},
                                   tombstone.input_mapping};
      }
    });
  }
  const auto end = streams_.upper_bound({name.tenant, name.name, name.generation});
  for (auto position = streams_.lower_bound({name.tenant, name.name, 0}); position != end; ++position) {
    const IngressStream& stream = *position->second;
    const uint32_t generation = std::get<2>(position->first);
    const StreamLog& log = stream.get_log();
    GenerationState state{generation, log.get_tap_position(log.get_accepted_position()), stream.has_lost_data()};
    if (log.get_record().is_aborted && stream.is_abort_pending()) {
      reply.pending_aborts.push_back(state);
      // A tap that ignores `pending_aborts` must skip nothing that the abort can discard.
      state.position = log.get_tap_position(stream.get_result_position());
      state.position.is_closed = true;
    }
    states[generation] = {state, log.get_record().input_mapping};
  }
  while (states.size() > StreamOpened::kMaxGenerationCount) {
    states.erase(states.begin());
  }
  std::erase_if(reply.pending_aborts, [&](const GenerationState& state) { return !states.contains(state.generation); });
  reply.pending_aborts.resize(std::min(reply.pending_aborts.size(), StreamOpened::kMaxPendingAbortCount));
  for (const auto& [state, mapping] : std::views::values(states)) {
    reply.generations.push_back(state);
    reply.input_mappings.push_back(mapping);
  }
}

IngressStream* Ingress::find_latest_stream(const std::string& tenant, const std::string& name) {
  IngressStream* const loaded = find_loaded_stream(tenant, name);
  // A stream that is open has no successor. A tombstone that says otherwise was released and has reappeared.
  if (loaded != nullptr && !loaded->get_log().get_appended_position().is_closed) {
    return loaded;
  }
  const PartitionId partition = context_.map.get().get_partition(tenant, name);
  const std::optional<Tombstone> tombstone =
      is_primary_[partition] ? tombstones_.find_latest(partition, make_name_key(tenant, name)) : std::nullopt;
  if (!tombstone ||
      (loaded != nullptr && loaded->get_log().get_record().info.generation >= tombstone->info.generation)) {
    return loaded;
  }
  auto stream = std::make_unique<IngressStream>(*this, partition, tombstone->stream_id);
  stream->get_log().load_record({.info = {tenant, name, tombstone->info.generation},
                                 .tap_id = tombstone->tap_id,
                                 .session = tombstone->session,
                                 .finish_time_s = tombstone->finish_time_s,
                                 .final_position = tombstone->final_position,
                                 .is_aborted = tombstone->is_aborted,
                                 .input_mapping = tombstone->input_mapping,
                                 .tap = {.dropped_packet_count = tombstone->dropped_packet_count}});
  stream->get_log().finish_loading();
  IngressStream& restored = add_stream(std::move(stream));
  restored.recover();
  return &restored;
}

IngressStream* Ingress::find_loaded_stream(const std::string& tenant, const std::string& name) const {
  const auto next = streams_.upper_bound({tenant, name, UINT32_MAX});
  if (next == streams_.begin()) {
    return nullptr;
  }
  const auto& [key, stream] = *std::prev(next);
  return std::get<0>(key) == tenant && std::get<1>(key) == name ? stream.get() : nullptr;
}

IngressStream* Ingress::create_stream(PartitionId partition, StreamRecord record) {
  auto stream = std::make_unique<IngressStream>(*this, partition, context_.loop.generate_random() & ~kEntryKindMask);
  StreamLog& log = stream->get_log();
  if (record.lanes.is_merged()) {
    record.lanes = {record.lanes.count,     LaneInfo::kMergedIndex, record.info.name,
                    record.info.generation, log.get_id(),           record.creation_epoch};
  }
  if (!log.append_record(record)) {
    return nullptr;
  }
  log.set_origin_id(next_origin_ids_[partition].try_emplace(record.info.tenant, log.get_origin_id()).first->second++);
  return &add_stream(std::move(stream));
}

IngressStream& Ingress::add_stream(std::unique_ptr<IngressStream> stream) {
  const StreamLog& log = stream->get_log();
  const StreamInfo& info = log.get_record().info;
  std::vector<IngressStream*>& partition_streams = streams_by_partition_[log.get_partition()];
  StreamName name{info.tenant, info.name, info.generation};
  if (const auto expired = streams_.find(name); expired != streams_.end()) {
    // A record that was released has reappeared, and its name is in use again.
    expired->second->get_log().release_all();
    std::erase(partition_streams, expired->second.get());
    destroy_stream(*expired->second);
  }
  std::shared_ptr<TenantUsage>& usage = tenant_usages_[info.tenant];
  if (usage == nullptr) {
    usage = std::make_shared<TenantUsage>(TenantUsage{&tenants_.get_state(info.tenant)});
  }
  if (context_.map.get().is_tenant_deleted(info.tenant)) {
    discard_timer_.start_after(0s);
  }
  stream->set_tenant_usage(usage);
  stream->start_merge();
  streams_by_id_[log.get_id()] = stream.get();
  partition_streams.push_back(stream.get());
  return *(streams_[std::move(name)] = std::move(stream));
}

void Ingress::destroy_stream(IngressStream& stream) {
  const StreamInfo info = stream.get_log().get_record().info;
  streams_by_id_.erase(stream.get_log().get_id());
  streams_.erase({info.tenant, info.name, info.generation});
  if (tenant_usages_.at(info.tenant).use_count() == 1) {
    tenant_usages_.erase(info.tenant);
  }
}

bool Ingress::load_partition(PartitionId partition, size_t max_count) {
  LoadingPartition& loading = loading_partitions_[partition];
  return log_.visit_next_entries(partition, loading.index, max_count, [&](const EntryView& entry) {
    if (const IngressEntryKind kind = get_ingress_entry_kind(entry.key);
        kind == IngressEntryKind::kTombstones || kind == IngressEntryKind::kCaptures) {
      loading.block_indexes.push_back(entry.index);
      return;
    }
    const uint64_t id = entry.key & ~kEntryKindMask;
    IngressStream*& stream = loading.streams_by_id[id];
    if (stream == nullptr) {
      stream = loading.streams.emplace_back(std::make_unique<IngressStream>(*this, partition, id)).get();
    }
    stream->get_log().load_entry(entry);
  });
}

void Ingress::on_partition_acquired(PartitionId partition) {
  LoadingPartition loading = std::move(loading_partitions_.extract(partition).mapped());
  is_primary_[partition] = true;
  tombstones_.add_partition(partition);
  for (EntryIndex index : loading.block_indexes) {
    log_.visit_next_entries(partition, --index, 1, [&](const EntryView& entry) {
      get_ingress_entry_kind(entry.key) == IngressEntryKind::kTombstones ? tombstones_.load_block(partition, entry)
                                                                         : captures_.load_block(partition, entry);
    });
  }
  tombstones_.visit_tombstones(partition, [&](const Tombstone& tombstone) {
    // Released entries of a finished stream have reappeared. Without a record, finish_loading releases them again.
    if (const auto stream = loading.streams_by_id.find(tombstone.stream_id);
        stream != loading.streams_by_id.end() && !stream->second->get_log().is_finished()) {
      stream->second->get_log().load_record({});
    }
  });
  for (std::unique_ptr<IngressStream>& stream : loading.streams) {
    if (stream->get_log().finish_loading()) {
      add_stream(std::move(stream)).recover();
    }
  }
  for (IngressStream* stream : streams_by_partition_[partition]) {
    // A successor that has long expired was released and has reappeared.
    const StreamInfo& info = stream->get_log().get_record().info;
    const StreamLog& latest = find_loaded_stream(info.tenant, info.name)->get_log();
    if (&latest != &stream->get_log() &&
        !(latest.is_finished() && tombstones_.is_expired(partition, latest.get_record().finish_time_s))) {
      stream->close();
    }
  }
  retry_task_.schedule();
}

bool Ingress::has_bulk_transfer(PartitionId partition) const {
  return std::ranges::any_of(streams_by_partition_[partition], [](const IngressStream* stream) {
    return stream->get_tap() != nullptr && stream->get_tap()->is_stored_input();
  });
}

bool Ingress::prepare_move(PartitionId partition) {
  bool is_prepared = true;
  for (IngressStream* stream : streams_by_partition_[partition]) {
    IngressRoute* const route = stream->get_routes().get_route();
    is_prepared &= route == nullptr || route->shorten_replay();
  }
  return is_prepared;
}

void Ingress::on_partition_lost(PartitionId partition) {
  is_primary_[partition] = false;
  quarantine_read_ = {};
  for (IngressStream* stream : std::exchange(streams_by_partition_[partition], {})) {
    if (TapSession* session = stream->get_tap()) {
      session->redirect(partition);
    }
    destroy_stream(*stream);
  }
  tombstones_.drop_partition(partition);
  captures_.drop_partition(partition);
  next_origin_ids_.erase(partition);
  leaderships_[partition].sessions.drain([this](TapSession& session) { opening_sessions_.push(session); });
  retry_task_.schedule();
}

void Ingress::prefetch_for_commit(PartitionId /*partition*/, uint64_t key, size_t depth) const {
  const uint64_t id = key & ~kEntryKindMask;
  if (depth == 0) {
    streams_by_id_.prefetch(id);
  } else if (const auto stream = streams_by_id_.find(id); stream == streams_by_id_.end()) {
    return;
  } else if (depth == 1) {
    prefetch_object(stream->second);
  } else {
    stream->second->prefetch_for_commit(depth - 2);
  }
}

void Ingress::on_committed(PartitionId /*partition*/, const EntryView& entry) {
  if (const auto stream = streams_by_id_.find(entry.key & ~kEntryKindMask); stream != streams_by_id_.end()) {
    const StreamLog& log = stream->second->get_log();
    const uint64_t sequence = log.get_accepted_position().next_sequence;
    stream->second->handle_commit(entry);
    if (const StoredChunk* chunk = log.find_chunk(sequence);
        chunk != nullptr && log.get_accepted_position().next_sequence > sequence) {
      counters_.dropped_packet_count += chunk->header.chunk.dropped_packet_count;
      stream->second->record_dropped_packets(chunk->header.chunk);
    }
  }
}

void Ingress::on_log_writable() {
  resume_writers(kMaxConsecutiveBlockedWrites);
}

void Ingress::on_leadership_proved(PartitionId partition, TimePoint request_time) {
  leaderships_[partition].proved_time = request_time;
  leaderships_[partition].sessions.drain([this](TapSession& session) { opening_sessions_.push(session); });
  retry_task_.schedule();
}

size_t Ingress::resume_writers(size_t max_retry_count) {
  size_t blocked_count = 0;
  const auto count_attempt = [&](bool has_progress) {
    blocked_count += has_progress ? 0 : 1;
    return has_progress;
  };
  // Records and checkpoints go first, because they let streams continue and free space.
  unwritten_records_.drain_while_ready(max_retry_count,
                                       [&](StreamLog& log) { return count_attempt(log.write_record()); });
  unwritable_routes_.drain_while_ready(max_retry_count, [&](IngressRoute& route) {
    const bool is_writable = log_.is_writable(route.get_partition());
    route.read_feedback();
    return count_attempt(is_writable);
  });
  unwritable_sessions_.drain_while_ready(max_retry_count,
                                         [&](TapSession& session) { return count_attempt(session.read_items()); });
  return blocked_count;
}

void Ingress::add_to_barrier_batch(IngressRoute& route) {
  barrier_batch_.push(route);
  if (!barrier_timer_.is_active()) {
    barrier_timer_.start_after(kBarrierBatchDelay);
  }
}

void Ingress::retry_opening_sessions() {
  opening_sessions_.drain([](TapSession& session) { session.read_items(); });
}

void Ingress::run_maintenance() {
  // An idle shard wakes less often.
  const Duration next_delay = streams_.empty() ? kLoadControl.interval : kMaintenanceInterval;
  maintenance_timer_.start_after(next_delay);
  // This reaches the writers behind those that wait for a slow holder, and those whose partition is lost.
  if (maintenance_count_ >= next_sweep_index_) {
    next_sweep_index_ = maintenance_count_ + 1 + resume_writers(SIZE_MAX) / kMaxFailedRetryCount;
  } else {
    resume_writers(kMaxConsecutiveBlockedWrites);
  }
  ++maintenance_count_;
  recovery_slots_.set_stream_count(streams_.size());
  const uint64_t group_count = kMaintenanceGroupCount / (log_.get_used_bytes() > log_.get_capacity_bytes() / 2 ? 4 : 1);
  const uint64_t quiet_round_count = 1 + streams_.size() / kQuietStreamsPerRound;
  size_t pack_count = 0;
  for (size_t id = maintenance_count_ % group_count; id < streams_by_partition_.size(); id += group_count) {
    maintain_streams(id, (maintenance_count_ / group_count + id / group_count) % quiet_round_count == 0, pack_count);
    if (is_primary_[id]) {
      tombstones_.maintain_partition(id);
      captures_.maintain_partition(id, [&](const NameKey& name) { return find_latest_generation(id, name); });
    }
  }
  log_admission_.run_maintenance(streams_by_id_);
  admission_.run_maintenance(next_delay);
}

std::optional<uint32_t> Ingress::find_latest_generation(PartitionId partition, const NameKey& name) const {
  const std::optional<Tombstone> tombstone = tombstones_.find_latest(partition, name);
  std::optional<uint32_t> generation = tombstone ? std::optional(tombstone->info.generation) : std::nullopt;
  for (const IngressStream* stream : streams_by_partition_[partition]) {
    if (const StreamInfo& info = stream->get_log().get_record().info; make_name_key(info.tenant, info.name) == name) {
      generation = std::max(generation, std::optional(info.generation));
    }
  }
  return generation;
}

void Ingress::maintain_streams(PartitionId partition, bool includes_quiet_streams, size_t& pack_count) {
  std::vector<IngressStream*>& streams = streams_by_partition_[partition];
  const auto is_due = [&](const IngressStream* stream) { return includes_quiet_streams || !stream->is_quiet(); };
  prefetch_group(streams, 3, [&](const IngressStream* stream, size_t depth) {
    if (depth == 0) {
      stream->prefetch_activity();
    } else if (is_due(stream)) {
      depth == 1 ? prefetch_object(stream) : stream->prefetch_for_maintenance();
    }
  });
  bool is_backlogged = false;
  std::erase_if(streams, [&](IngressStream* stream) {
    if (!is_due(stream)) {
      return false;
    }
    stream->run_maintenance();
    is_backlogged = is_backlogged || stream->is_backlogged();
    const bool is_packed = pack_count < kMaxPackCount && pack_stream(*stream);
    pack_count += is_packed ? 1 : 0;
    return is_packed;
  });
  if (is_backlogged) {
    backlogged_partitions_.insert(partition);
  } else {
    backlogged_partitions_.erase(partition);
  }
}

bool Ingress::pack_stream(IngressStream& stream) {
  const StreamLog& log = stream.get_log();
  if (!log.is_finished() || stream.get_tap() != nullptr || !log.is_committed() || !log.get_quarantines().empty()) {
    return false;
  }
  // find_latest_stream relies on this: no generation is open once a later one has a tombstone.
  const StreamInfo& info = log.get_record().info;
  const bool has_open_predecessor = std::any_of(
      streams_.lower_bound({info.tenant, info.name, 0}), streams_.find({info.tenant, info.name, info.generation}),
      [](const auto& entry) { return !entry.second->get_log().get_appended_position().is_closed; });
  if ((has_open_predecessor && !tombstones_.is_expired(log.get_partition(), log.get_record().finish_time_s)) ||
      !tombstones_.store_tombstone(log.get_partition(), log.get_id(), log.get_record())) {
    return false;
  }
  destroy_stream(stream);
  return true;
}

std::vector<IngressStream*> Ingress::list_unfinished_streams() const {
  std::vector<IngressStream*> unfinished;
  for (const std::vector<IngressStream*>& streams : streams_by_partition_) {
    std::ranges::copy_if(streams, std::back_inserter(unfinished),
                         [](const IngressStream* stream) { return !stream->get_log().is_finished(); });
  }
  return unfinished;
}

void Ingress::report_slow_hop(const RouteReset& reset) {
  for (IngressStream* stream : list_unfinished_streams()) {
    RouteController& routes = stream->get_routes();
    if (routes.get_route() != nullptr && routes.get_route()->get_first_hop() == reset.suspect) {
      routes.handle_reset(reset);
    }
  }
}

std::vector<NodeSelector::RoutedStream> Ingress::list_streams(ShardId first_hop) {
  std::vector<NodeSelector::RoutedStream> streams;
  for (IngressStream* stream : list_unfinished_streams()) {
    RouteController& routes = stream->get_routes();
    if (routes.get_route() != nullptr && routes.get_route()->get_first_hop() == first_hop) {
      streams.push_back({stream->get_demand(), [&routes, first_hop] { routes.handle_move_request({first_hop}); }});
    }
  }
  return streams;
}

std::unique_ptr<Role> create_ingress_role(const ShardContext& context, ReplicatedLog& log,
                                          const IngressSettings& settings, const RoutingSettings& routing) {
  return std::make_unique<Ingress>(context, log, settings, routing);
}

}  // namespace eagerpipe
