#include "sim/cluster/archive_check.h"

#include "packets/archive_link.h"
#include "packets/chunk_fetcher.h"

namespace eagerpipe::sim {
namespace {

constexpr Duration kReplyTimeout = 30s;
/// Each of many streams costs a few round trips, so only so many are read.
constexpr size_t kMaxStreamCount = 200;

/// Waiting for a reply runs the simulation.
class SimulatedCaller final : public ArchiveCaller {
 public:
  SimulatedCaller(Simulation& simulation, ClientProcess& client, ClusterMap map)
      : simulation_(simulation), client_(client), map_(std::move(map)) {}

  const ClusterMap& get_map() const override { return map_; }

 private:
  std::future<Blob> send_blob(ShardId shard, Blob request) override {
    std::promise<Blob> promise;
    std::future<Blob> reply = promise.get_future();
    links_.try_emplace(shard, client_.process, client_.pool, client_.transport, map_, shard, kReplyTimeout)
        .first->second.send_request(std::move(request), std::move(promise));
    return std::async(std::launch::deferred, [this, reply = std::move(reply)]() mutable {
      EAGERPIPE_CHECK(simulation_.run_until([&] { return reply.wait_for(0s) == std::future_status::ready; }, 1h));
      return reply.get();
    });
  }

  Simulation& simulation_;
  ClientProcess& client_;
  const ClusterMap map_;
  std::map<ShardId, ArchiveLink> links_;
};

/// Returns the first violation, or an empty string.
std::string check_stream(ArchiveCaller& caller, const std::vector<ShardId>& shards, const StreamPlan& plan,
                         size_t stream_index, const History& history, bool expects_all) {
  const StreamKey stream{plan.tenant, plan.name};
  ChunkLocator locator(caller, stream, list_streams(caller, shards, {plan.tenant, plan.name})[stream]);
  std::vector<ChunkPointer> chunks;
  for (uint64_t sequence = 0; sequence < plan.chunks.size(); ++sequence) {
    if (ChunkPointer chunk = locator.locate_chunk(sequence).chunk; chunk != nullptr && !chunk->shards.empty()) {
      chunks.push_back(std::move(chunk));
    }
  }
  std::set<uint64_t> sequences;
  ChunkFetcher fetcher(caller, stream, chunks, "check");
  for (const ChunkPointer& chunk : chunks) {
    const FetchedChunk fetched = fetcher.take_next_chunk();
    Bytes bytes;
    for (const ByteView part : fetched.parts) {
      append_bytes(bytes, part);
    }
    if (fetched.state == PayloadState::kPresent && sequences.insert(chunk->get_sequence()).second &&
        !history.is_accepted_chunk(stream_index, chunk->get_sequence(), bytes)) {
      return fmt::format("the archive has another chunk {} of {} than was accepted", chunk->get_sequence(), plan.name);
    }
  }
  for (uint64_t sequence = 0; expects_all && sequence < history.get_accepted_count(stream_index); ++sequence) {
    if (!sequences.contains(sequence)) {
      return fmt::format("the archive lacks chunk {} of {}", sequence, plan.name);
    }
  }
  return {};
}

}  // namespace

void check_archive(Simulation& simulation, const Schedule& schedule, Cluster& cluster, History& history,
                   size_t lost_node_count) {
  // An idle follower learns of the last commit from a heartbeat.
  simulation.run_for(1s);
  const std::unique_ptr<ClientProcess> client = cluster.create_client("analyst");
  SimulatedCaller caller(simulation, *client, cluster.get_store().get_map());
  std::set<NodeId> excluded_nodes{kNoNode};
  for (const ShardId shard : caller.list_shards()) {
    excluded_nodes.insert(lost_node_count == 0 ? shard.node : kNoNode);
  }
  const size_t step = schedule.streams.size() / kMaxStreamCount + 1;
  for (const NodeId excluded_node : excluded_nodes) {
    std::vector<ShardId> shards = caller.list_shards();
    std::erase_if(shards, [&](ShardId shard) { return shard.node == excluded_node; });
    for (size_t index = 0; index < schedule.streams.size(); index += step) {
      const StreamPlan& plan = schedule.streams[index];
      const bool expects_all = lost_node_count <= 1 && !caller.get_map().is_tenant_deleted(plan.tenant);
      const std::string violation = check_stream(caller, shards, plan, index, history, expects_all);
      if (!violation.empty()) {
        const std::string excluded_name =
            excluded_node == kNoNode ? "no node" : caller.get_map().nodes[excluded_node].name;
        return history.report_violation("I18", fmt::format("with {} excluded, {}", excluded_name, violation));
      }
    }
  }
}

}  // namespace eagerpipe::sim
