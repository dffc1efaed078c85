#include "ingress/ingress.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"

namespace eagerpipe {
namespace {

/// Streams are maintained group by group, so that their barriers are spread. A visit costs several cache misses.
constexpr Duration kMaintenanceInterval = 10ms;
constexpr uint64_t kMaintenanceGroupCount = 40;
constexpr uint64_t kAdmissionIntervalCount = 10;
constexpr uint64_t kTombstoneIntervalCount = 500;
/// After a failover, the backlog of its streams yields for this long to the streams that it has spared (P3), except in
/// one of kCatchUpTurnInterval turns. See journal/slow-holders.md.
constexpr Duration kCatchUpTime = 10s;
constexpr uint64_t kCatchUpTurnInterval = 5;
/// Several heartbeats.
constexpr Duration kImpairmentReportTime = 1s;

}  // namespace

/// Holds a feedback channel until its first message names its route.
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
    const auto attached = decode<RouteAttached>(item->bytes.get_bytes());
    channel_->consume(item->bytes.size());
    if (const auto stream = ingress_.streams_by_id_.find(attached.stream_id); stream != ingress_.streams_by_id_.end()) {
      stream->second->attach_route(attached, std::move(channel_));
    }
    on_receiver_closed(false);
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
      admission_(context_, log, settings.is_admission_enabled),
      selector_(
          context_, routing, 0, [] {}, [this](const RouteReset& reset) { report_slow_hop(reset); }),
      tap_links_(context.transport, Service::kTap,
                 {.on_channel =
                      [this](std::unique_ptr<ChannelReceiver> channel, const PeerIdentity& peer) {
                        const uint64_t id = next_id_++;
                        sessions_[id] = std::make_unique<TapSession>(*this, id, std::move(channel), peer.tenant);
                      }}),
      feedback_links_(context.transport, Service::kFeedback,
                      {.on_channel =
                           [this](std::unique_ptr<ChannelReceiver> channel, const PeerIdentity& /*peer*/) {
                             const uint64_t id = next_id_++;
                             feedback_acceptors_[id] =
                                 std::make_unique<FeedbackAcceptor>(*this, id, std::move(channel));
                           }}),
      streams_by_partition_(is_primary_.size()),
      retry_task_(context.loop, [this] { retry_opening_sessions(); }),
      map_subscription_(context.map,
                        [this] {
                          record_failovers();
                          retry_task_.schedule();
                        }),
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

void Ingress::report_unreachable_from_sink() {
  impairment_end_time_ = context_.loop.get_time() + kImpairmentReportTime;
}

std::string Ingress::describe_impairment() const {
  return context_.loop.get_time() < impairment_end_time_ ? "a sink node cannot reach it" : "";
}

IngressStream* Ingress::find_latest_stream(const std::string& tenant, const std::string& name) {
  const auto next = streams_.upper_bound({tenant, name, UINT32_MAX});
  if (next == streams_.begin()) {
    return nullptr;
  }
  const auto& [key, stream] = *std::prev(next);
  return std::get<0>(key) == tenant && std::get<1>(key) == name ? stream.get() : nullptr;
}

IngressStream* Ingress::create_stream(PartitionId partition, const StreamRecord& record) {
  auto stream = std::make_unique<IngressStream>(*this, partition, context_.loop.generate_random() & ~kEntryKindMask);
  if (!stream->get_log().append_record(record)) {
    return nullptr;
  }
  IngressStream* const created = stream.get();
  add_stream(std::move(stream));
  return created;
}

void Ingress::add_stream(std::unique_ptr<IngressStream> stream) {
  const StreamLog& log = stream->get_log();
  const StreamInfo& info = log.get_record().info;
  StreamName name{info.tenant, info.name, info.generation};
  if (const auto expired = streams_.find(name); expired != streams_.end()) {
    // A tombstone that was released has reappeared, and its name is in use again.
    expired->second->get_log().release_all();
    remove_stream(*expired->second);
  }
  streams_by_id_[log.get_id()] = stream.get();
  streams_by_partition_[log.get_partition()].push_back(stream.get());
  streams_[std::move(name)] = std::move(stream);
}

void Ingress::remove_stream(IngressStream& stream) {
  const StreamLog& log = stream.get_log();
  const StreamInfo& info = log.get_record().info;
  streams_by_id_.erase(log.get_id());
  std::erase(streams_by_partition_[log.get_partition()], &stream);
  streams_.erase({info.tenant, info.name, info.generation});
}

void Ingress::on_partition_acquired(PartitionId partition) {
  is_primary_[partition] = true;
  std::vector<std::unique_ptr<IngressStream>> streams;
  absl::flat_hash_map<uint64_t, IngressStream*> loading;
  log_.visit_entries(partition, [&](const EntryView& entry) {
    const uint64_t id = entry.key & ~kEntryKindMask;
    IngressStream*& stream = loading[id];
    if (stream == nullptr) {
      stream = streams.emplace_back(std::make_unique<IngressStream>(*this, partition, id)).get();
    }
    stream->get_log().load_entry(entry);
  });
  for (std::unique_ptr<IngressStream>& stream : streams) {
    if (stream->get_log().finish_loading()) {
      stream->recover();
      add_stream(std::move(stream));
    }
  }
  for (IngressStream* stream : streams_by_partition_[partition]) {
    const StreamInfo& info = stream->get_log().get_record().info;
    if (find_latest_stream(info.tenant, info.name) != stream) {
      stream->close();
    }
  }
  retry_task_.schedule();
}

void Ingress::on_partition_lost(PartitionId partition) {
  is_primary_[partition] = false;
  quarantine_read_ = {};
  for (auto& streams = streams_by_partition_[partition]; !streams.empty();) {
    remove_stream(*streams.back());
  }
  retry_task_.schedule();
}

void Ingress::on_committed(PartitionId /*partition*/, const EntryView& entry) {
  if (const auto stream = streams_by_id_.find(entry.key & ~kEntryKindMask); stream != streams_by_id_.end()) {
    prefetch_bytes(stream->second, sizeof(IngressStream));
    stream->second->handle_commit(entry);
  }
}

void Ingress::on_log_writable() {
  resume_writers(kMaxFutileWriteCount);
}

void Ingress::resume_writers(size_t max_retry_count) {
  // Checkpoints go first, because they free space.
  unwritable_routes_.drain_while_ready(max_retry_count, [this](IngressRoute& route) {
    const bool is_writable = log_.is_writable(route.get_partition());
    route.read_feedback();
    return is_writable;
  });
  std::array lists{&unwritable_sessions_, &catching_up_sessions_};
  if (++resume_count_ % kCatchUpTurnInterval == 0) {
    std::ranges::reverse(lists);
  }
  for (WaitList<TapSession>* sessions : lists) {
    sessions->drain_while_ready(max_retry_count, [](TapSession& session) { return session.read_items(); });
  }
}

void Ingress::record_failovers() {
  const TimePoint now = context_.loop.get_time();
  const std::vector<PartitionInfo>& partitions = context_.map.get().ingress_partitions;
  if (now >= catch_up_end_time_) {
    has_failover_.assign(partitions.size(), false);
  }
  for (size_t id = 0; id < partitions.size() && routing_.is_recovery_paced; ++id) {
    // A planned move keeps a complete backup.
    if (partitions[id].get_primary() == context_.id && !partitions[id].has_complete_backup()) {
      has_failover_[id] = true;
      catch_up_end_time_ = now + kCatchUpTime;
    }
  }
}

void Ingress::retry_opening_sessions() {
  opening_sessions_.drain([](TapSession& session) { session.read_items(); });
}

void Ingress::run_maintenance() {
  // An idle shard wakes less often.
  maintenance_timer_.start_after(kMaintenanceInterval * (streams_.empty() ? 10 : 1));
  // This reaches the writers behind those that wait for a slow holder, and those whose partition is lost.
  resume_writers(SIZE_MAX);
  ++maintenance_count_;
  recovery_slots_.set_stream_count(streams_.size());
  const uint64_t group_count = kMaintenanceGroupCount / (log_.get_used_bytes() > log_.get_capacity_bytes() / 2 ? 4 : 1);
  for (size_t id = maintenance_count_ % group_count; id < streams_by_partition_.size(); id += group_count) {
    for (IngressStream* stream : streams_by_partition_[id]) {
      stream->run_maintenance();
    }
  }
  if (maintenance_count_ % kAdmissionIntervalCount == 0) {
    admission_.update(selector_.get_pipeline_load(), [this] { return list_unfinished_streams(); });
  }
  if (maintenance_count_ % kTombstoneIntervalCount == 0) {
    expire_tombstones();
  }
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
    if (stream->has_first_hop(reset.suspect)) {
      stream->handle_reset(reset);
    }
  }
}

void Ingress::expire_tombstones() {
  const int64_t max_finish_time_s = context_.loop.get_wall_time_s() - settings_.tombstone_lifetime / 1s;
  for (auto position = streams_.begin(); position != streams_.end();) {
    IngressStream& stream = *(position++)->second;
    StreamLog& log = stream.get_log();
    if (log.is_finished() && log.get_record().finish_time_s < max_finish_time_s && log.release_all()) {
      remove_stream(stream);
    }
  }
}

std::unique_ptr<Role> create_ingress_role(const ShardContext& context, ReplicatedLog& log,
                                          const IngressSettings& settings, const RoutingSettings& routing) {
  return std::make_unique<Ingress>(context, log, settings, routing);
}

}  // namespace eagerpipe
