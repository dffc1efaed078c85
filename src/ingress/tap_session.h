#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/containers.h"
#include "base/fair_scheduler.h"
#include "ingress/catch_up_detector.h"
#include "ingress/stream_grant.h"
#include "ingress/tenant_table.h"
#include "ingress/transfer_meter.h"
#include "protocol/tap_messages.h"
#include "transport/link.h"

namespace eagerpipe {

class Ingress;
class IngressStream;
class LaneMerge;
class StreamLog;

/// One channel from a tap: validates what it sends, passes it to the stream, and replies.
class TapSession final : public WaitListHook<>, public FairFlow, ReceiverHandler, StreamGrant::Handler {
 public:
  TapSession(Ingress& ingress, uint64_t id, std::unique_ptr<ChannelReceiver> channel, std::string permitted_tenant);

  /// Handles the queued items, and returns false if the first must wait. May destroy this session.
  bool read_items();
  /// Called when an entry of the stream has committed.
  void handle_commit();
  /// Called when the stream has new results.
  void handle_result();
  bool is_stored_input() const { return is_stored_input_; }
  std::string get_address() const { return channel_->get_peer_name(); }
  void prefetch_for_commit() const { prefetch_channel(channel_.get()); }

  // These destroy this session.
  /// The tap does not retry.
  void refuse(StreamRefused::Cause cause, const std::string& message);
  void refuse_deleted_tenant(const std::string& tenant);
  /// The tap opens the stream again.
  void close();
  /// Closes the session, because this shard does not lead `partition`.
  void redirect(PartitionId partition);

 private:
  enum class Outcome : uint8_t { kHandled, kWaiting, kDestroyed };
  /// Of the tap's GrantRequest for the next chunk, until that has its Grant.
  enum class RequestState : uint8_t { kNone, kUnanswered, kAnsweredBusy };

  void prefetch_for_input(size_t depth) const override;
  void on_readable() override;
  void on_receiver_closed(bool /*is_link_lost*/) override { close(); }
  void on_granted() override;
  void on_grant_late() override;

  Outcome handle_item(const ChannelItem& item);
  Outcome handle_chunk_item(const ChannelItem& item);
  /// A stream that is the merge of lanes gets only the header of each round, so it needs no grant.
  Outcome handle_round_item(const ChannelItem& item, LaneMerge& merge);
  Outcome open_stream(const OpenStream& request);
  /// Returns false, and waits, until this shard is known to have led the partition since the current request arrived.
  bool prove_leadership(PartitionId partition);
  Outcome wait_for_partition(PartitionId partition);
  Outcome create_stream(const OpenStream& request, PartitionId partition, IngressStream* previous);
  Outcome resume_stream(const OpenStream& request, IngressStream& stream);
  uint32_t get_max_chunk_bytes() const;
  uint64_t get_grant_end_offset() const { return grant_ ? grant_->get_end_offset() : kUnlimitedGrant; }
  void reply_opened(const StreamLog& log, bool is_in_use, bool is_reserved = false);
  /// Returns nothing if `chunk` is valid, and is the stream's next.
  std::optional<Outcome> check_chunk(const ChunkInfo& chunk);
  Outcome request_grant(const GrantRequest& request);
  /// Returns false, after a busy reply, if the tenant's rate does not allow the next chunk yet.
  bool check_rate_quota(const ChunkInfo& chunk);
  /// `payload` is all of the chunk's bytes, or empty if they follow.
  Outcome begin_chunk(const ChunkHeader& header, TimePoint arrival_time, const Slice& payload = {});
  /// Logs what the tap has said about the input of chunk `sequence`. Returns false if the chunk must wait for the log.
  bool store_input_records(uint64_t sequence);
  void forget_input_records();
  Outcome add_small_chunk(Slice message, TimePoint arrival_time);
  /// Call it for each item of a chunk that arrives in parts.
  void measure_transfer(bool is_chunk_complete);
  Outcome verify_data(const Slice& data);
  Outcome append_data(const Slice& data, TimePoint arrival_time);
  /// For every reason but load, so the tap has to ask again.
  Outcome reply_busy(uint64_t sequence, std::string_view reason);
  Outcome send_busy(uint64_t sequence, std::string_view reason, Duration retry_delay);
  Outcome wait_until_writable();
  void begin_catch_up();
  /// The partition has lost a holder, and the current item has waited long or a standby bears its second copies. A
  /// mere shortage demotes no stream.
  bool is_delayed_by_failover() const;
  /// Waiting chunks would take the memory that the streams of healthy partitions need (I3).
  bool is_backup_stalled() const;
  Outcome reject_item(const ChannelItem& item);
  Outcome reject(StreamRefused::Cause cause, const std::string& message);
  Outcome reject_invalid(const std::string& message) { return reject(StreamRefused::Cause::kInvalidRequest, message); }

  Ingress& ingress_;
  uint64_t id_;
  std::unique_ptr<ChannelReceiver> channel_;
  /// Empty for any.
  std::string permitted_tenant_;
  IngressStream* stream_ = nullptr;
  /// These two are of the tenant of the latest permitted OpenStream.
  TenantState* tenant_ = nullptr;
  std::optional<TenantLimiter::Claim> quota_claim_;
  /// It is set once the stream is open, unless its chunks come from lanes.
  std::optional<StreamGrant> grant_;
  RequestState request_state_ = RequestState::kNone;
  bool is_opened_ = false;
  bool has_begun_chunk_ = false;
  bool is_exclusive_ = false;
  bool accepts_redirects_ = false;
  uint16_t lane_count_ = 1;
  /// Such input is sent as fast as any path allows, so it always seems to lag.
  bool is_stored_input_ = false;
  StreamChecksumKind checksum_kind_ = StreamChecksumKind::kUnspecified;
  /// The other tap that has last asked for this session's stream.
  uint64_t successor_tap_id_ = 0;
  /// From a busy reply until the refused chunk is sent again.
  bool is_discarding_ = false;
  /// The time of the latest busy reply.
  std::optional<TimePoint> busy_time_;
  uint64_t acknowledged_count_ = 0;
  /// They are stored when the next chunk is admitted.
  std::optional<InputMapping> next_mapping_;
  std::optional<CaptureProgress> next_progress_;
  /// Of the TapBacklog that precedes the next header.
  uint64_t next_backlog_bytes_ = 0;
  bool has_stored_records_ = false;
  /// Since when the oldest item has waited for the log.
  std::optional<TimePoint> wait_start_time_;
  CatchUpDetector catch_up_;
  std::optional<TimePoint> proof_request_time_;
  /// Of the chunks that arrive in parts.
  TransferMeter transfer_meter_;
};

}  // namespace eagerpipe
