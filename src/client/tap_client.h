// What the streams of a tap share on one event loop. tap_stream.h has the protocol.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include <absl/functional/function_ref.h>

#include "client/opening_queue.h"
#include "client/tap_map_follower.h"
#include "client/transfer_window.h"
#include "routing/primary_locator.h"
#include "transport/transport.h"

namespace eagerpipe {

struct TapSettings {
  /// Chunks of one stream that may be started and not yet accepted.
  uint64_t max_unaccepted_chunk_count = 256;
  /// The range of the delay after a busy reply that gives none.
  Duration min_busy_retry_delay = 50ms;
  Duration max_busy_retry_delay = 250ms;
  /// Streams that lose their channel open it again at a random time within this delay, which doubles with each
  /// consecutive failure up to the maximum. A map change that concerns the stream restores the initial value.
  Duration initial_reconnect_delay = 50ms;
  Duration max_reconnect_delay = 1s;
  /// A stream that awaits a reply for this long after its items are delivered is opened again, which tells it what was
  /// accepted.
  Duration reply_timeout = 4s;
  /// Unpaced chunks pass a TransferWindow. A load generator, whose chunks are due at given times, needs none.
  bool has_transfer_window = false;
};

class TapStream;

/// The links that a tap's streams share, one per ingress shard. It outlives its streams.
class TapClient {
 public:
  /// `pool` is the transport's.
  TapClient(EventLoop& loop, BufferPool& pool, Transport& transport, MapView& map, TapSettings settings = {});
  ~TapClient();

  /// Whether ingress has received bytes of a chunk since the last call. Repeated attempts do not count, because they
  /// would hide a stall.
  bool take_transfer_progress();

  /// Fault injection: while true, every reply from ingress is ignored.
  void set_replies_dropped(bool are_dropped) { are_replies_dropped_ = are_dropped; }
  /// Fault injection: destroys every link. Each stream opens again at a random time within `spread`.
  void reset_links(Duration spread);

 private:
  friend class TapStream;
  class IngressLink;

  /// What TapStream::follow_map depends on.
  struct PartitionStatus {
    uint32_t epoch = 0;
    PartitionState state = PartitionState::kWaiting;
    bool has_complete_backup = false;
    ShardId primary;

    bool operator==(const PartitionStatus&) const = default;
  };

  /// A change visits only the streams of the partitions that it concerns.
  struct StreamGroup {
    std::list<TapStream*> streams;
    /// Every stream of the group has followed this status. Empty after one has looked up its primary by itself.
    std::optional<PartitionStatus> followed_status;
  };

  /// The key of the streams that have not seen a map.
  static constexpr size_t kNoPartition = SIZE_MAX;

  IngressLink& get_link(ShardId shard);
  TransferWindow& get_window(ShardId shard);
  /// Over all links that the shard has had.
  uint64_t count_acknowledged_bytes(ShardId shard);
  bool has_stream(absl::FunctionRef<bool(const TapStream&)> is_selected) const;
  void follow_map();
  /// Each link costs its shard pings, and a tap's partitions may visit every shard in time.
  void close_unused_links();
  Link* select_map_link() const;

  EventLoop& loop_;
  BufferPool& pool_;
  Transport& transport_;
  MapView& map_;
  TapSettings settings_;
  bool are_replies_dropped_ = false;
  TapMapFollower map_follower_;
  std::map<ShardId, std::unique_ptr<IngressLink>> links_;
  std::map<ShardId, TransferWindow> windows_;
  std::map<ShardId, OpeningQueue> opening_queues_;
  /// The result of count_acknowledged_bytes, and that at the last take_transfer_progress.
  std::map<ShardId, uint64_t> acknowledged_bytes_;
  std::map<ShardId, uint64_t> reported_bytes_;
  /// By partition. No entry is ever removed.
  std::map<size_t, StreamGroup> groups_;
  PrimaryLocator primaries_;
  Timer expiry_timer_;
  MapView::Subscription subscription_;
};

}  // namespace eagerpipe
