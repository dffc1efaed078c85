#pragma once

#include <memory>

#include "base/containers.h"
#include "base/ring_queue.h"
#include "sink/result_partition.h"

namespace eagerpipe {

class Sink;

/// The end of one route. It writes each new result to the log as it arrives, gives it an index once ingress has marked
/// its chunk accepted (I10), and passes progress and checkpoints to ingress.
class SinkRoute final : public WaitListHook<>, ReceiverHandler, SenderHandler {
 public:
  SinkRoute(Sink& sink, uint64_t id, std::unique_ptr<ChannelReceiver> input);
  ~SinkRoute() override;

  uint64_t get_id() const { return id_; }
  PartitionId get_partition() const { return partition_id_; }

  /// Does all that is possible now. May destroy this route.
  void advance();
  /// Called when an entry of the stream has committed.
  void handle_commit();

 private:
  struct FinishedResult {
    std::unique_ptr<EntryWriter> writer;
    bool is_last;
    uint32_t byte_count = 0;
  };

  void on_readable() override { advance(); }
  void on_receiver_closed(bool is_link_lost) override;
  void on_writable() override { advance(); }
  void on_reply(MessageType type, ByteView body) override;
  void on_sender_closed(bool is_link_lost) override;

  /// Becomes the stream's route, fences older ones durably, and opens the feedback channel. Returns false while it
  /// waits and if it has destroyed this route.
  bool attach();
  bool claim_stream();
  /// Returns false, after destroying this route if the attempt has lasted too long.
  bool retry_attach(const std::string& reason, RouteReset::Cause cause = RouteReset::Cause::kUnavailable);
  void reset_route(const std::string& message, RouteReset::Cause cause = RouteReset::Cause::kUnavailable);

  // These return false if the item must wait.
  bool handle_item(const ChannelItem& item);
  bool begin_result(const ChunkInfo& chunk);
  bool append_fragment(const Slice& data);
  bool pass_checkpoint_item(const ChannelItem& item);
  bool wait_for_space();

  bool has_partial_result_expired() const;

  /// A result that takes seconds to arrive counts as progress. Otherwise ingress would reroute it and start again.
  void record_arrival(bool is_section_begin);
  void append_accepted_results();
  void send_progress();

  Sink& sink_;
  uint64_t id_;
  std::unique_ptr<ChannelReceiver> input_;
  std::unique_ptr<ChannelSender> feedback_;
  /// Until the feedback channel opens.
  std::unique_ptr<RouteOpen> open_;
  TimePoint open_time_;
  ResultPartition* partition_ = nullptr;
  PartitionId partition_id_ = 0;
  SinkStream* stream_ = nullptr;
  EntryIndex fence_index_ = 0;

  /// The type of the open section's begin message, or kDataType between sections.
  MessageType section_ = kDataType;
  /// The open section's result. Without a writer, the sink already has it.
  FinishedResult current_{};
  /// Complete results that wait for their accept mark, from sequence SinkStream::appended_count on.
  RingQueue<FinishedResult> unmarked_results_;
  uint64_t accepted_count_ = 0;
  /// When the open section began, or last counted as progress.
  TimePoint partial_progress_time_;
  /// Of the latest fragment of `current_`.
  TimePoint append_time_;
  bool has_new_progress_ = false;
  bool is_waiting_for_space_ = false;
};

}  // namespace eagerpipe
