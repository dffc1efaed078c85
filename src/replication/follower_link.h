#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replication/acknowledgment_meter.h"
#include "replication/entry_channel.h"
#include "replication/replicated_log.h"
#include "routing/role.h"

namespace eagerpipe::replication {

class FollowerLink;

class FollowerLinkHandler {
 public:
  virtual ~FollowerLinkHandler() = default;
  virtual void on_update(const FollowerLink& link, const FollowerUpdate& update) = 0;
  /// Every session of the link has ended.
  virtual void on_link_lost(FollowerLink& link) = 0;
};

/// A primary's link to one incarnation of one follower shard. It outlives lost connections.
class FollowerLink final : private LinkHandler {
 public:
  FollowerLink(const ShardContext& context, TransferContext& transfers, FollowerLinkHandler& handler,
               const Holder& follower, TrafficClass backfill_class);

  ShardId get_shard() const { return shard_; }
  uint64_t get_incarnation() const { return incarnation_; }

  void connect();
  bool is_open() const { return link_ != nullptr; }
  /// Whether `writer` was opened on the current connection.
  bool has_writer(WriterId writer) const { return is_open() && writer >= first_writer_; }

  /// True until the follower has reported its space.
  bool has_space(uint64_t charge_bytes, SpaceLimit limit) const;
  /// The follower has no space for the next entry to backfill.
  bool is_backfill_blocked() const { return is_open() && is_backfill_blocked_; }
  /// Includes what the follower has not confirmed yet. Zero while it has reported nothing.
  LogUsage get_usage() const;
  SpaceClaim get_highest_claim() const { return space_ ? space_->highest_claim : SpaceClaim{}; }
  void set_space_claim(const SpaceClaim& claim);
  bool has_disk_failed() const { return space_ && space_->limit_bytes == 0; }

  /// When is_writable last returned true, or the creation time.
  TimePoint get_writable_time() const { return writable_time_; }
  AcknowledgmentMeter& get_acknowledgment_meter() { return acknowledgment_meter_; }

  // The following need an open link.

  /// Whether the live channel takes one more fragment.
  bool is_writable();
  Duration get_queue_delay() const { return link_->get_queue_delay(); }
  /// How long an acknowledgment may take without a queue. With group commit an entry waits for up to two writes.
  Duration get_base_delay() const { return 2 * sync_delay_ + (is_open() ? link_->get_base_round_trip() : 0s); }
  EntryChannel& get_live_channel() { return *live_channel_; }
  EntryChannel& get_backfill_channel();
  void run_transfers();
  /// Sends the manifest of this shard's copy, in steps. Until the answer, the copy may only gain later entries.
  std::shared_ptr<Session> start_session(PartitionId partition, uint32_t epoch, SessionId id);
  /// The session's committed index is sent with the next send_update.
  void queue_commit(const std::shared_ptr<Session>& session);
  void send_epoch_check(const EpochCheck& check);
  void send_update();
  /// Lets waiting commits share a write with the data of this iteration, so that they cost the follower no wake-up.
  void piggyback_commits();

 private:
  void on_message(MessageType type, ByteView body) override;
  void on_link_closed(const LinkError& /*error*/) override { close(); }
  void close();

  const ShardContext context_;
  TransferContext& transfers_;
  FollowerLinkHandler& handler_;
  const ShardId shard_;
  const uint64_t incarnation_;
  const TrafficClass backfill_class_;
  TimePoint writable_time_;
  Duration sync_delay_{};
  AcknowledgmentMeter acknowledgment_meter_;

  std::unique_ptr<Link> link_;
  std::optional<EntryChannel> live_channel_;
  std::optional<EntryChannel> backfill_channel_;
  bool is_backfill_blocked_ = false;
  MessageAssembler assembler_;
  WriterId first_writer_ = 0;
  std::optional<FollowerSpace> space_;
  SpaceClaim space_claim_;
  uint64_t sent_run_count_ = 0;
  PrimaryUpdate update_;
  std::vector<std::shared_ptr<Session>> committed_sessions_;
  TimePoint update_time_;
  Task update_task_;
};

/// The links on which one shard sends entries, by shard and incarnation.
class FollowerLinkSet {
 public:
  using Links = std::map<std::pair<ShardId, uint64_t>, std::shared_ptr<FollowerLink>>;

  FollowerLinkSet(const ShardContext& context, TransferContext& transfers, FollowerLinkHandler& handler,
                  TrafficClass backfill_class)
      : context_(context), transfers_(transfers), handler_(handler), backfill_class_(backfill_class) {}

  const Links& get_links() const { return links_; }
  /// Opens the link if there is none.
  std::shared_ptr<FollowerLink> get_link(const Holder& holder);
  /// Removes the links to which only this set refers, reconnects the others, and sends their waiting commits.
  void run_tick();
  void run_transfers();

 private:
  const ShardContext context_;
  TransferContext& transfers_;
  FollowerLinkHandler& handler_;
  const TrafficClass backfill_class_;
  Links links_;
};

}  // namespace eagerpipe::replication
