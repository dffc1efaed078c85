#pragma once

#include <memory>
#include <optional>

#include "base/containers.h"
#include "ingress/checkpoint_assembler.h"
#include "ingress/replay_budget.h"
#include "ingress/snapshot_watchdog.h"
#include "ingress/stream_log.h"

namespace eagerpipe {

class IngressStream;
class RouteController;
struct BarrierBatchTag;

/// The start of one route, which lasts for one stream epoch. It sends the checkpoint and every later chunk, injects
/// barriers, and logs the hops' snapshots as checkpoints. Its RouteController owns it.
class IngressRoute final : public WaitListHook<>,
                           public WaitListHook<BarrierBatchTag>,
                           SenderHandler,
                           ReceiverHandler,
                           CheckpointAssembler::Handler {
 public:
  IngressRoute(IngressStream& stream, ShardId first_hop, Link& link, const RouteOpen& open);

  const StreamEpoch& get_epoch() const { return epoch_; }
  ShardId get_first_hop() const { return first_hop_; }
  PartitionId get_partition() const;
  /// A barrier has followed the last chunk that was sent, and its checkpoint is stored or discarded.
  bool has_completed_barrier() const { return !barrier_ && barrier_sequence_ == get_begun_count(); }
  bool has_pending_barrier() const { return barrier_ != nullptr; }
  /// The latest checkpoint is this route's, and has the sink's comparison of all that it had stored (I9).
  bool has_stored_comparison() const { return has_stored_comparison_; }
  /// The number of the stream's chunks of which this route has sent any part, or that precede its checkpoint.
  uint64_t get_begun_count() const { return next_sequence_ + (section_ == ChunkBegin::kType ? 1 : 0); }

  /// Whether the route's hops have created their stages of `pipeline`, so that a change to it waits for no factory.
  bool has_loaded_stages(const PipelineSpec& pipeline) const {
    return loaded_version_ == pipeline.version && loaded_stage_count_ == stage_count_;
  }

  /// Takes the feedback channel after its RouteAttached.
  void attach(std::unique_ptr<ChannelReceiver> feedback);
  /// Sends what is available and has credit.
  void send_sections();
  /// Returns whether a new route would replay little input, and otherwise asks for a checkpoint.
  bool shorten_replay();
  /// Follows Ingress::add_to_barrier_batch.
  void send_batched_barrier();
  void send_accept_mark();
  /// Handles the items of the feedback channel and of the snapshots' channels. May destroy this route.
  void read_feedback();
  /// Drops `channel` unless a barrier of this route is pending. The arguments are those of
  /// CheckpointAssembler::add_part. May destroy this route.
  void add_snapshot(const SnapshotOffer& offer, const Slice& payload, std::unique_ptr<ChannelReceiver>&& channel);

  void prefetch_output() const { prefetch_channel(output_.get()); }
  void prefetch_feedback() const { prefetch_channel(feedback_.get()); }

  /// How long the route has had work outstanding without progress.
  Duration get_stall_time();
  /// Returns the stage's shard whose snapshot arrives far too slowly, if there is one. It is called periodically.
  std::optional<ShardId> find_late_hop();

 private:
  /// A checkpoint in progress.
  struct PendingBarrier {
    Checkpoint checkpoint;
    bool ends_comparison = false;
    CheckpointAssembler assembler;
    SnapshotWatchdog watchdog;
    ReplayBudget::Interval interval;
    /// When the first stage's offer arrived.
    std::optional<TimePoint> arrival_time;
  };

  void on_writable() override { send_sections(); }
  void on_reply(MessageType type, ByteView body) override;
  void on_sender_closed(bool is_link_lost) override;
  void prefetch_for_input(size_t depth) const override;
  void on_readable() override { read_feedback(); }
  void on_receiver_closed(bool is_link_lost) override;
  void on_snapshot_input() override;

  // These return false if the route must wait.
  bool begin_section();
  bool send_section_data();

  void handle_feedback(const ChannelItem& item);
  void send_barrier();
  /// Writes the parts that have arrived, and logs the checkpoint if it is complete and the sink has its results (I11).
  void advance_checkpoint();
  void send_data(const Slice& bytes);
  void record_sent_bytes(size_t byte_count);
  void end_section();
  bool is_moving() const;
  /// Whether other code has written the stream's results, and the next chunk is the first without a whole one.
  bool is_at_end_of_comparison() const;
  /// Returns whether a barrier is due now. Joins the next batch of barriers if one is due but not urgent.
  bool review_checkpoint();
  /// `interval` began at the latest barrier.
  bool is_interval_over(ReplayBudget::Interval interval) const;
  /// Only more input frees a checkpoint, so one that is not clearly smaller than the entries that it releases may fill
  /// only half of the log.
  bool is_worth_storing(uint64_t checkpoint_bytes, const StreamPosition& position) const;
  void log_checkpoint();
  void record_progress();
  void handle_stage_progress(const StageProgress& progress);

  IngressStream& stream_;
  RouteController& controller_;
  StreamEpoch epoch_;
  ShardId first_hop_;
  uint32_t stage_count_;
  std::unique_ptr<ChannelSender> output_;
  std::unique_ptr<ChannelReceiver> feedback_;
  std::unique_ptr<PendingRead> read_;

  /// The type of the open section's begin message, or kDataType between sections.
  MessageType section_ = RestoreBegin::kType;
  uint64_t section_bytes_;
  uint64_t sent_bytes_ = 0;
  /// The open section's chunk, or the next.
  uint64_t next_sequence_;
  uint64_t marked_count_ = 0;

  std::unique_ptr<PendingBarrier> barrier_;
  /// The latest barrier followed this many chunks and bytes, gave a checkpoint of this size, and was sent at this time.
  uint64_t barrier_sequence_ = 0;
  uint64_t barrier_offset_ = 0;
  uint64_t barrier_bytes_ = 0;
  TimePoint barrier_time_;
  /// How long the latest checkpoint took to arrive.
  Duration barrier_duration_{};
  /// From the route's creation until it had sent the restore section.
  Duration restore_duration_{};
  /// By stage index, the time spent on the chunks after the latest barrier. A replay would take the longest of them.
  std::vector<Duration> stage_times_;
  Duration replay_time_{};
  /// The highest version in a StageLoaded, and the hops that have sent it.
  uint32_t loaded_version_ = 0;
  uint32_t loaded_stage_count_ = 0;
  TimePoint progress_time_;
  bool has_ended_comparison_ = false;
  bool has_stored_comparison_ = false;
  bool is_barrier_due_ = false;
  bool is_after_chunk_ = false;
  bool is_out_of_credit_ = false;
};

}  // namespace eagerpipe
