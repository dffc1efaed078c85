#include "sink/sink.h"

#include <nlohmann/json.hpp>

#include "routing/store_and_forward.h"

namespace eagerpipe {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;
/// Progress is not on a result's path to the consumer, so many reports share a write.
constexpr Duration kReportDelay = 10ms;
/// A consumer reads from every sink shard, so together they send it about one write in this time (journal/scale.md).
constexpr Duration kResultIntervalPerShard = 200us;
constexpr Duration kMaxResultInterval = 20ms;

void advance_routes(WaitList<SinkRoute>& routes) {
  routes.drain([](SinkRoute& route) { route.advance(); });
}

}  // namespace

Sink::Sink(const ShardContext& context, ReplicatedLog& log, const SinkSettings& settings)
    : context_(context),
      log_(log),
      settings_(settings),
      partitions_(context.map.get().sink_partitions.size()),
      retry_task_(context.loop, [this] { advance_routes(waiting_routes_); }),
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
    subscriptions_[id] = std::make_unique<Subscription>(*this, id, std::move(link));
  });
  maintenance_timer_.start_periodic(kMaintenanceInterval);
  apply_map();
}

void Sink::apply_map() {
  size_t shard_count = 0;
  for (const NodeInfo& node : context_.map.get().nodes) {
    shard_count += node.role == kSinkRole && node.is_running() ? node.shards.size() : 0;
  }
  result_interval_ = std::min<Duration>(kResultIntervalPerShard * shard_count, kMaxResultInterval);
  retry_task_.schedule();
}

void Sink::report_later(SinkRoute& route) {
  reporting_routes_.push(route);
  if (!report_timer_.is_active()) {
    report_timer_.start_after(kReportDelay);
  }
}

void Sink::on_partition_acquired(PartitionId id) {
  partitions_[id] = std::make_unique<ResultPartition>(context_, log_, id);
  retry_task_.schedule();
}

void Sink::on_partition_lost(PartitionId id) {
  for (const auto& [stream_id, stream] : partitions_[id]->get_streams()) {
    if (stream.route != nullptr) {
      remove(*stream.route);
    }
  }
  for (const auto& [subscription_id, subscription] : subscriptions_) {
    subscription->drop_partition(id);
  }
  partitions_[id].reset();
}

void Sink::on_committed(PartitionId id, const EntryView& entry) {
  const ResultPartition::Commit commit = partitions_[id]->apply(entry);
  if (commit.is_result) {
    ++result_count_;
    result_bytes_ += entry.payload_bytes;
  }
  for (const auto& [subscription_id, subscription] : subscriptions_) {
    if (commit.is_result) {
      subscription->handle_new_result(id);
    } else if (commit.consumer_id != 0) {
      subscription->handle_cursor_commit(id, commit.consumer_id);
    }
  }
  if (commit.stream != nullptr && commit.stream->route != nullptr) {
    commit.stream->route->handle_commit();
  }
}

bool Sink::release_when_writable(ResultPartition& partition) {
  if (!log_.is_writable(partition.get_id())) {
    unwritable_partitions_.push(partition);
    return false;
  }
  for (const auto& [id, subscription] : subscriptions_) {
    subscription->retry_cursor(partition.get_id());
  }
  partition.release_entries(settings_);
  return true;
}

void Sink::on_log_writable() {
  // These go first, because they free space, and a backlog of results would leave them no turn.
  unwritable_partitions_.drain_while_ready(
      kMaxFutileWriteCount, [this](ResultPartition& partition) { return release_when_writable(partition); });
  unwritable_routes_.drain_while_ready(kMaxFutileWriteCount, [this](SinkRoute& route) {
    const bool is_writable = log_.is_writable(route.get_partition());
    route.advance();
    return is_writable;
  });
}

void Sink::run_maintenance() {
  // This reaches the routes behind those that wait for a slow holder.
  advance_routes(unwritable_routes_);
  advance_routes(waiting_routes_);
  for (auto subscription = subscriptions_.begin(); subscription != subscriptions_.end();) {
    (subscription++)->second->run_maintenance();
  }
  // A release costs one entry per stream, so it is rare unless results would otherwise be copied forward.
  const size_t interval_count = log_.get_used_bytes() > log_.get_capacity_bytes() / 5 ? 3 : 50;
  for (size_t i = 0; i <= partitions_.size() / interval_count; ++i) {
    if (ResultPartition* partition = partitions_[next_released_partition_++ % partitions_.size()].get()) {
      release_when_writable(*partition);
    }
  }
}

nlohmann::json Sink::handle_request(std::string_view name, const nlohmann::json& /*arguments*/) {
  if (name != "status") {
    return nullptr;
  }
  nlohmann::json consumers = nlohmann::json::array();
  for (const ConsumerInfo& consumer : context_.map.get().consumers) {
    uint64_t unread_bytes = 0;
    for (const auto& partition : partitions_) {
      unread_bytes += partition == nullptr ? 0 : partition->count_unread_bytes(consumer);
    }
    consumers.push_back({{"name", consumer.name}, {"unread_bytes", unread_bytes}});
  }
  return {{"stream_count", routes_.size()},
          {"subscription_count", subscriptions_.size()},
          {"result_count", result_count_},
          {"result_bytes", result_bytes_},
          {"consumers", consumers}};
}

std::unique_ptr<Role> create_sink_role(const ShardContext& context, ReplicatedLog& log, const SinkSettings& settings) {
  return std::make_unique<Sink>(context, log, settings);
}

}  // namespace eagerpipe
