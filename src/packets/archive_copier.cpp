#include "packets/archive_copier.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "base/hash.h"
#include "packets/chunk_fetcher.h"

namespace eagerpipe {
namespace {

constexpr size_t kCopyCount = 2;
/// Each request becomes one file of the target's ring.
constexpr size_t kMaxRequestBytes = 16U << 20;
/// Covers a chunk's descriptor and filter.
constexpr size_t kChunkOverheadBytes = 4096;

class ArchiveCopier {
 public:
  ArchiveCopier(ArchiveCaller& caller, NodeId node, const std::function<void(uint64_t)>& on_progress)
      : caller_(caller), nodes_(caller.get_map().nodes), node_(node), on_progress_(on_progress) {}

  uint64_t run() && {
    std::vector<ShardId> own_shards = caller_.list_shards();
    std::erase_if(own_shards, [this](ShardId shard) { return shard.node != node_; });
    std::set<std::pair<std::string, std::string>> names;
    for (const auto& [stream, listings] : list_streams(caller_, own_shards, {})) {
      names.emplace(stream.tenant, stream.name);
    }
    for (const auto& [tenant, name] : names) {
      for (const auto& [stream, listings] : list_streams(caller_, caller_.list_shards(), {tenant, name})) {
        copy_stream(stream, listings);
      }
    }
    require_answer(node_);
    return copied_bytes_;
  }

 private:
  struct Batch {
    StoreChunks request;
    size_t byte_count = 0;
  };

  void require_answer(NodeId node) const {
    if (const auto failure = caller_.get_failed_nodes().find(node); failure != caller_.get_failed_nodes().end()) {
      throw Error(ExitCode::kUnavailable,
                  fmt::format("the packets of node {} are not copied, because node {} has not answered: {}",
                              nodes_[node_].name, nodes_[node].name, failure->second.message));
    }
  }

  bool is_usable(NodeId node) const {
    return node != node_ && nodes_[node].state == NodeState::kUp && !caller_.get_failed_nodes().contains(node);
  }

  /// A stream's chunks go to the same shards, and preferably to another zone and host than their other copy.
  std::vector<ShardId> choose_targets(const StreamKey& stream, const LocatedChunk& chunk) const {
    std::set<NodeId> holders;
    for (const ShardId shard : chunk.shards) {
      if (is_usable(shard.node)) {
        holders.insert(shard.node);
      }
    }
    const uint64_t key = compute_crc32c(encode(stream));
    const auto rank_shard = [&](ShardId shard) {
      const NodeInfo& node = nodes_[shard.node];
      return std::tuple(
          std::ranges::any_of(holders, [&](NodeId other) { return node.shares_host_with(nodes_[other]); }),
          std::ranges::any_of(holders, [&](NodeId other) { return node.zone == nodes_[other].zone; }),
          hash_to_unit_interval(key, uint64_t{shard.node} << 16 | shard.index));
    };
    std::vector<ShardId> targets;
    while (holders.size() < kCopyCount) {
      std::vector<ShardId> candidates = caller_.list_shards();
      std::erase_if(candidates, [&](ShardId shard) { return !is_usable(shard.node) || holders.contains(shard.node); });
      if (candidates.empty()) {
        break;
      }
      holders.insert(targets.emplace_back(std::ranges::min(candidates, {}, rank_shard)).node);
    }
    if (holders.empty()) {
      throw Error(ExitCode::kUnavailable,
                  fmt::format("no other ingress node takes the packets of node {}", nodes_[node_].name));
    }
    return targets;
  }

  void copy_stream(const StreamKey& stream, const ShardListings& listings) {
    ChunkLocator locator(caller_, stream, listings);
    locator.request_filters();
    std::vector<ChunkPointer> chunks;
    for (uint64_t sequence = 0; sequence < locator.get_end_sequence();) {
      const auto [span, chunk, has_expired] = locator.locate_chunk(sequence);
      sequence = span.end_sequence;
      if (chunk != nullptr && std::ranges::count(chunk->shards, node_, &ShardId::node) > 0 &&
          !choose_targets(stream, *chunk).empty()) {
        chunks.push_back(chunk);
      }
      if (chunks.size() == ListChunks::kMaxSequenceCount) {
        copy_chunks(stream, std::exchange(chunks, {}));
      }
    }
    copy_chunks(stream, chunks);
  }

  void copy_chunks(const StreamKey& stream, const std::vector<ChunkPointer>& chunks) {
    ChunkFetcher fetcher(caller_, stream, chunks, "node drain " + nodes_[node_].name);
    std::map<ShardId, Batch> batches;
    for (const ChunkPointer& chunk : chunks) {
      const FetchedChunk fetched = fetcher.take_next_chunk();
      // No copy is left of a chunk that has expired or is damaged, so the drain loses nothing more.
      if (fetched.state != PayloadState::kPresent) {
        continue;
      }
      for (const ShardId target : choose_targets(stream, *chunk)) {
        Batch& batch = batches[target];
        const size_t size = chunk->descriptor.get_payload_bytes() + kChunkOverheadBytes;
        if (batch.byte_count > 0 && batch.byte_count + size > kMaxRequestBytes) {
          send_batch(target, std::exchange(batch, {}));
        }
        batch.request.stream = stream;
        batch.byte_count += size;
        Bytes& payload =
            batch.request.chunks.emplace_back(StoreChunks::Chunk{chunk->descriptor, chunk->flow_filter}).payload;
        for (const ByteView part : fetched.parts) {
          append_bytes(payload, part);
        }
        copied_bytes_ += payload.size();
      }
    }
    for (const auto& [target, batch] : batches) {
      send_batch(target, batch);
    }
    wait_for_store();
  }

  /// One request is stored while the next is read.
  void send_batch(ShardId target, const Batch& batch) {
    ArchiveCaller::PendingReply reply = caller_.send_request(target, batch.request);
    wait_for_store();
    pending_store_ = std::move(reply);
  }

  void wait_for_store() {
    if (pending_store_.second.valid()) {
      const NodeId target = pending_store_.first.node;
      caller_.wait_for_reply(std::move(pending_store_));
      require_answer(target);
      on_progress_(copied_bytes_);
    }
  }

  ArchiveCaller& caller_;
  const std::vector<NodeInfo>& nodes_;
  const NodeId node_;
  const std::function<void(uint64_t)>& on_progress_;
  ArchiveCaller::PendingReply pending_store_;
  uint64_t copied_bytes_ = 0;
};

}  // namespace

uint64_t copy_archive(ArchiveCaller& caller, NodeId node, const std::function<void(uint64_t)>& on_progress) {
  return ArchiveCopier(caller, node, on_progress).run();
}

}  // namespace eagerpipe
