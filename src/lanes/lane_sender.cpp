#include "lanes/lane_sender.h"

#include <fmt/core.h>

namespace eagerpipe {

/// What the functions that are posted between the loops refer to.
struct LaneSender::Shared {
  /// Runs a handler on the owner's loop, unless the sender is destroyed by then.
  template <class Reply>
  static void post_reply(const std::shared_ptr<Shared>& shared, std::function<void(const Reply&)> Handlers::*handler,
                         const Reply& reply) {
    shared->owner_loop.post([shared, handler, reply] {
      if (!shared->is_destroyed) {
        (shared->handlers.*handler)(reply);
      }
    });
  }

  EventLoop& owner_loop;
  uint64_t id = 0;
  LaneLoop& splitter_loop;
  std::vector<LaneLoop*> lane_loops;
  double max_bytes_per_s = 0;
  LaneSplitter splitter;
  /// Only the owner's loop uses these two.
  Handlers handlers;
  bool is_destroyed = false;
};

class LaneSender::Lane final : public TapStreamHandler {
 public:
  Lane(LaneLoop& loop, std::shared_ptr<Shared> shared, std::string tenant, LaneInfo info)
      : shared_(std::move(shared)),
        info_(std::move(info)),
        first_sequence_(info_.round_count),
        open_timer_(loop.loop, [this, &loop, tenant = std::move(tenant)] {
          // The name depends on the map, which a new connection may not have yet.
          if (loop.map.get().ingress_partitions.empty()) {
            open_timer_.start_after(1ms);
            return;
          }
          stream_.emplace(loop.client, tenant, make_lane_name(loop.map.get(), tenant, info_), *this);
          stream_->set_lanes(info_);
        }) {
    open_timer_.start_after({});
  }

  void add_round(std::shared_ptr<const Round> round) {
    const uint32_t byte_count = round->lanes[info_.index].get_byte_count();
    chunks_.push_back({std::move(round), std::exchange(end_offset_, end_offset_ + byte_count)});
    if (stream_) {
      stream_->wake();
    }
  }

 private:
  struct Chunk {
    std::shared_ptr<const Round> round;
    /// Relative to `start_offset_`.
    uint64_t offset = 0;
  };

  void on_opened(const StreamOpened& opened) override {
    start_offset_ = opened.position.byte_count;
    if (opened.position.next_sequence != first_sequence_ || opened.position.is_closed) {
      on_refused({StreamRefused::Cause::kSuperseded, "the stream was closed"});
    }
  }

  std::optional<TapChunk> start_chunk(uint64_t sequence) override {
    if (sequence - first_sequence_ >= chunks_.size()) {
      return std::nullopt;
    }
    const auto& [round, offset] = chunks_[sequence - first_sequence_];
    const ChunkInfo chunk = round->describe_lane_chunk(info_.index, start_offset_ + offset);
    reader_ = LaneChunk::Reader(round->lanes[info_.index]);
    // Every lane takes the round's time.
    return TapChunk{{chunk}, shared_->max_bytes_per_s * chunk.byte_count / std::max(round->chunk.byte_count, 1U)};
  }

  size_t read_chunk(MutableByteView destination) override { return reader_.read_bytes(destination); }

  void on_accepted(uint64_t next_sequence) override {
    for (; first_sequence_ < next_sequence; ++first_sequence_) {
      chunks_.pop_front();
    }
  }

  void on_busy(const Busy& busy) override { Shared::post_reply(shared_, &Handlers::on_busy, busy); }
  void on_refused(const StreamRefused& refusal) override {
    Shared::post_reply(shared_, &Handlers::on_refused, refusal);
  }

  std::shared_ptr<Shared> shared_;
  LaneInfo info_;
  /// Those that the lane has not accepted, from `first_sequence_` on.
  std::deque<Chunk> chunks_;
  uint64_t first_sequence_;
  /// The lane's size when it opened, and the bytes that were added since.
  uint64_t start_offset_ = 0;
  uint64_t end_offset_ = 0;
  LaneChunk::Reader reader_;
  std::optional<TapStream> stream_;
  Timer open_timer_;
};

std::string make_lane_name(const ClusterMap& map, const std::string& tenant, const LaneInfo& lane) {
  constexpr size_t kMaxPrefixBytes = 200;
  // A shard is dealt ranges of the partitions that are equal modulo this.
  constexpr size_t kRangeCount = 4;
  const size_t partition_count = map.ingress_partitions.size();
  const size_t distance = lane.index * partition_count / lane.count;
  const size_t partition = (map.get_partition(tenant, lane.stream_name) + distance -
                            (partition_count >= kRangeCount * lane.count ? distance % kRangeCount : 0)) %
                           partition_count;
  std::string name =
      fmt::format("{}#lane{}-{:016x}-", lane.stream_name.size() <= kMaxPrefixBytes ? lane.stream_name : "", lane.index,
                  lane.stream_id);
  const size_t prefix_size = name.size();
  for (uint32_t salt = 0; salt == 0 || map.get_partition(tenant, name) != partition; ++salt) {
    name.replace(prefix_size, std::string::npos, std::to_string(salt));
  }
  return name;
}

ChunkHeader make_round_header(ChunkHeader header) {
  header.chunk.offset += std::exchange(header.chunk.byte_count, 0);
  return header;
}

LaneSender::LaneSender(EventLoop& loop, std::vector<LaneLoop*> loops, const std::string& tenant, const LaneInfo& lanes,
                       double max_bytes_per_s, Handlers handlers)
    : shared_(new Shared{loop,
                         loop.generate_random(),
                         *loops.front(),
                         {loops.begin() + (loops.size() > 1 ? 1 : 0), loops.end()},
                         max_bytes_per_s,
                         LaneSplitter(lanes.count),
                         std::move(handlers)}) {
  LaneInfo lane = lanes;
  for (lane.index = 0; lane.index < lanes.count; ++lane.index) {
    LaneLoop& lane_loop = *shared_->lane_loops[lane.index % shared_->lane_loops.size()];
    lane_loop.loop.post([&lane_loop, shared = shared_, tenant, lane] {
      lane_loop.lanes.emplace(shared->id, std::make_unique<Lane>(lane_loop, shared, tenant, lane));
    });
  }
}

LaneSender::~LaneSender() {
  shared_->is_destroyed = true;
  for (LaneLoop* const lane_loop : shared_->lane_loops) {
    lane_loop->loop.post([lane_loop, id = shared_->id] { lane_loop->lanes.erase(id); });
  }
}

void LaneSender::skip_input(Bytes bytes) {
  const ChunkInfo chunk{.offset = std::exchange(skipped_bytes_, skipped_bytes_ + bytes.size())};
  shared_->splitter_loop.loop.post([shared = shared_, round = std::make_shared<Round>(chunk, std::move(bytes))] {
    shared->splitter.split_round(*round);
  });
}

void LaneSender::send_round(const ChunkInfo& chunk, Bytes bytes) {
  shared_->splitter_loop.loop.post([shared = shared_, round = std::make_shared<Round>(chunk, std::move(bytes))] {
    shared->splitter.split_round(*round);
    for (LaneLoop* const lane_loop : shared->lane_loops) {
      lane_loop->loop.post([lane_loop, id = shared->id, round] {
        for (auto [lane, end] = lane_loop->lanes.equal_range(id); lane != end; ++lane) {
          static_cast<Lane&>(*lane->second).add_round(round);
        }
      });
    }
  });
}

}  // namespace eagerpipe
