#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "routing/section_reader.h"

namespace eagerpipe {

/// The end of one lane's route, at the ingress primary of the merged stream. To the lane it is what SinkRoute is to
/// another stream, with a merged round as the committed result.
class LaneInput final : ReceiverHandler, SenderHandler {
 public:
  /// Opens the feedback channel on `feedback_link`, and sends `attached`. `on_changed` must not destroy this object.
  /// Routes with an equal `stage_checksum` have the same stages and settings.
  LaneInput(const RouteOpen& open, uint32_t stage_checksum, std::unique_ptr<ChannelReceiver> input, Link& feedback_link,
            const RouteAttached& attached, std::function<void()> on_changed);

  const StreamEpoch& get_route_epoch() const { return route_epoch_; }
  const StreamEpoch& get_lane_epoch() const { return lane_epoch_; }
  /// A channel has closed, or the input is malformed.
  bool has_failed() const { return has_failed_; }
  bool has_accepted_round(uint64_t sequence) const { return sequence < accepted_count_; }

  /// The bytes that are consumed of the result of round `sequence`.
  uint64_t get_offset(uint64_t sequence) const {
    return section_ == ChunkBegin::kType && chunk_.chunk.sequence == sequence ? consumed_bytes_ : 0;
  }

  /// Answers barriers, and discards all before byte `offset` of the result of round `sequence`. Returns whether it has
  /// reached that byte, or the result's end.
  bool skip_to(uint64_t sequence, uint64_t offset);

  // These need a skip_to that has returned true.

  /// Results of one round are equal if this value is (I9).
  uint64_t get_variant() const;
  bool is_bypassed() const { return chunk_.bypass.kind != StageBypass::Kind::kNone; }
  /// The next bytes of the result, or none at its end. A later skip_to consumes them.
  ByteView peek_bytes();

  /// Reports `committed_count` if it has changed. With `is_periodic`, it also does so if the lane has delivered input,
  /// or waits for the others, which tells the lane's ingress that its route has not stalled.
  void send_progress(uint64_t committed_count, bool is_periodic);
  /// Only the first call for a lane epoch, or for a discard, has an effect.
  void send_end(const LaneEnd& end);

 private:
  void on_readable() override { on_changed_(); }
  void on_writable() override { on_changed_(); }
  void on_reply(MessageType type, ByteView body) override;
  void on_receiver_closed(bool /*is_link_lost*/) override { fail(); }
  void on_sender_closed(bool /*is_link_lost*/) override { fail(); }

  /// Returns false if the message must wait. Throws FormatError.
  bool handle_message(const ChannelItem& item);
  void fail();

  uint64_t stream_id_;
  StreamEpoch route_epoch_;
  StreamEpoch lane_epoch_;
  uint32_t stage_checksum_;
  uint8_t stage_count_;
  std::function<void()> on_changed_;
  std::unique_ptr<ChannelReceiver> input_;
  std::unique_ptr<ChannelSender> feedback_;
  SectionReader reader_;
  /// The type of the open section's begin message, or kDataType between sections.
  MessageType section_ = kDataType;
  ChunkBegin chunk_;
  /// Of the open section.
  uint64_t consumed_bytes_ = 0;
  /// The results below this sequence have arrived whole.
  uint64_t received_count_ = 0;
  uint64_t accepted_count_ = 0;
  uint64_t reported_count_;
  std::optional<LaneEnd> sent_end_;
  bool has_consumed_input_ = false;
  bool has_failed_ = false;
};

}  // namespace eagerpipe
