#pragma once

#include <memory>
#include <optional>

#include "base/containers.h"
#include "routing/section_reader.h"
#include "routing/snapshot_sender.h"
#include "sink/result_editor.h"

namespace eagerpipe {

class Sink;

/// The end of one route. It fences older routes, passes results to a ResultWriter, and sends ingress its progress and
/// its part of each checkpoint.
///
/// A route without space first waits, which keeps a window of data in the memory of every hop. If the wait lasts, the
/// route is suspended: it discards its input, and is reset, and so replayed once, when there is space again.
class SinkRoute final : public WaitListHook<>, public WaitListHook<ResultPartition>, ReceiverHandler, SenderHandler {
 public:
  SinkRoute(Sink& sink, uint64_t id, std::unique_ptr<ChannelReceiver> input);
  ~SinkRoute() override;

  uint64_t get_id() const { return id_; }
  PartitionId get_partition() const { return partition_id_; }
  bool is_tenant_deleted() const { return stream_ != nullptr && stream_->tenant->is_deleted; }

  /// Does all that is possible now, and returns whether it has consumed input. May destroy this route, and does so if
  /// the input is malformed.
  bool advance();
  /// Called when an entry of the stream has committed.
  void handle_commit();
  /// Destroys this route, because this shard does not lead its partition.
  void redirect();
  /// Tells the last stage, which chooses the sink, who leads the partition as far as this shard knows.
  void send_primary_hint();
  void prefetch_for_commit() const { prefetch_channel(feedback_.get()); }

 private:
  using Wait = ResultWriter::Wait;

  void on_readable() override { process_input(); }
  void prefetch_for_input(size_t depth) const override;
  void prefetch_for_reply(size_t depth) const override;
  void on_receiver_closed(bool is_link_lost) override;
  void on_writable() override { advance(); }
  void on_reply(MessageType type, ByteView body) override;
  void on_sender_closed(bool is_link_lost) override;

  /// Like advance, but throws FormatError.
  bool process_input();
  /// Becomes the stream's route, fences older ones durably, and opens the feedback channel. Returns false while it
  /// waits and if it has destroyed this route.
  bool attach();
  bool read_open_message();
  bool claim_stream();
  /// Returns false, after destroying this route if the attempt has lasted too long.
  bool retry_attach(const std::string& reason, RouteReset::Cause cause = RouteReset::Cause::kUnavailable);
  void reset_route(const std::string& message, RouteReset::Cause cause = RouteReset::Cause::kUnavailable);

  // These return false if the item, or a part of it, must wait.
  bool handle_item(const ChannelItem& item);
  bool pass_result_item(const ChannelItem& item);
  bool begin_result(const ChunkBegin& begin);
  bool handle_barrier(const ChannelItem& item);

  /// The ChunkBegin `item` starts a new surplus result, which would lengthen a replication queue that live results
  /// pass too, or any new result while that queue is full. It waits for at most LoadControl::max_replay_time (P3).
  /// Only surplus results wait for a backfill's queue, because other streams would then never catch up.
  bool must_yield(const ChannelItem& item) const;
  void read_restore_item(const ChannelItem& item);
  /// Creates `editor_` unless it exists.
  ResultEditor& require_editor();

  bool is_waiting_for_space() const { return wait_ == Wait::kStreamSpace || wait_ == Wait::kTenantSpace; }
  bool is_suspension_due() const;
  /// A result that takes seconds to arrive counts as progress. Otherwise ingress would reroute it and start again.
  void record_arrival(bool is_section_begin);
  void record_partial_progress();
  void send_progress();

  Sink& sink_;
  uint64_t id_;
  std::unique_ptr<ChannelReceiver> input_;
  std::unique_ptr<ChannelSender> feedback_;
  /// Until the feedback channel opens.
  std::unique_ptr<RouteOpen> open_;
  /// When the route opened, or last consumed input.
  TimePoint input_time_;
  ResultPartition* partition_ = nullptr;
  PartitionId partition_id_ = 0;
  /// These two are set when the route has claimed its stream.
  SinkStream* stream_ = nullptr;
  std::optional<ResultWriter> writer_;
  /// Null while the output of the last stage is the result.
  std::unique_ptr<ResultEditor> editor_;
  /// The editor's part of the open restore section.
  Bytes snapshot_;
  /// From a barrier until ingress has the editor's snapshot.
  std::unique_ptr<SnapshotSender> snapshot_sender_;
  ShardId ingress_;
  uint8_t stage_count_ = 0;
  EntryIndex fence_index_ = 0;

  SectionReader reader_;
  /// The type of the open section's begin message, or kDataType between sections.
  MessageType section_ = kDataType;
  Wait wait_ = Wait::kNone;
  /// When the open section began, or last counted as progress.
  TimePoint partial_progress_time_;
  /// The next item is a whole result, which stays in the channel until its chunk is accepted.
  bool is_result_held_ = false;
  bool has_consumed_input_ = false;
  bool has_new_progress_ = false;
};

}  // namespace eagerpipe
