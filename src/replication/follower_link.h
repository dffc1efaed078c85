#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replication/acknowledgment_meter.h"
#include "replication/entry_channel.h"
#include "replication/handover_policy.h"
#include "replication/replicated_log.h"
#include "routing/role.h"

namespace eagerpipe::replication {

class FollowerLink;

class FollowerLinkHandler {
 public:
  virtual ~FollowerLinkHandler() = default;
  virtual void on_update(const FollowerLink& link, const FollowerUpdate& update) = 0;
  /// The follower has sent its first update on a new connection. That update follows.
  virtual void on_link_ready(FollowerLink& /*link*/) {}
  /// The manifest of a session lists all entries, so the copy may change again.
  virtual void on_manifest_listed(PartitionId /*partition*/) {}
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
  /// Whether the follower has answered on the current connection.
  bool is_ready() const { return space_.has_value(); }
  /// The ticks since the follower last answered a manifest, acknowledged an entry, made room for more or
  /// received data that had been queued.
  uint32_t get_idle_tick_count() const { return idle_tick_count_; }
  /// The consecutive ticks in which no data was delivered, while a frame was a tick older than the round trip. An
  /// unfinished entry shows a silent follower only in this way.
  uint32_t get_overdue_tick_count() const { return overdue_tick_count_; }
  /// Reconnects, and sends the heartbeat with all that waits.
  void run_tick();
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
  /// The mean delay of the acknowledgments in a tick.
  const FadingDelay& get_delay() const { return delay_; }
  /// For how long that delay has been far above this shard's usual one.
  Slowness& get_slowness() { return slowness_; }
  const Slowness& get_slowness() const { return slowness_; }
  /// As FollowerSpace::shard_delay.
  Duration get_shard_delay() const { return space_ ? space_->shard_delay : 0s; }

  // The following need an open link.

  /// Whether the live channel takes one more fragment.
  bool is_writable();
  Duration get_queue_delay() const { return link_->get_queue_delay(); }
  /// Whether data waits in the link for longer than `duration`, although the follower has answered within that time.
  bool has_draining_queue(Duration duration) const {
    return is_open() && get_queue_delay() > duration && context_.loop.get_time() - link_->get_input_time() < duration;
  }
  /// How long an acknowledgment may take without a queue. With group commit an entry waits for up to two writes.
  Duration get_base_delay() const { return 2 * sync_delay_ + (is_open() ? link_->get_base_round_trip() : 0s); }
  EntryChannel& get_live_channel() { return *live_channel_; }
  EntryChannel& get_backfill_channel();
  /// For the entries of offers. Their partitions' streams stall meanwhile, so it does not yield like a backfill.
  EntryChannel& get_offer_channel();
  void run_transfers();
  /// Sends the manifest of this shard's copy, in steps. While Session::is_listing, the copy may only gain later
  /// entries.
  std::shared_ptr<Session> start_session(PartitionId partition, uint32_t term, SessionId id, PayloadScope scope);
  /// The session's committed index is sent with the next send_update.
  void queue_commit(const std::shared_ptr<Session>& session);
  /// The descriptors of the session's unsent entries are sent with the next update, or now if they are many.
  void queue_descriptors(const std::shared_ptr<Session>& session);
  void send_term_check(const TermCheck& check);
  void send_prepare(const Prepare& prepare);
  void send_handover(const Handover& handover);
  void send_redundant_payloads(const SessionIndex& position);
  /// Lets waiting commits and descriptors share a write with the data of this iteration, so that they cost the follower
  /// no wake-up.
  void piggyback_commits();

 private:
  void on_message(MessageType type, ByteView body) override;
  void on_link_closed(const LinkError& /*error*/) override { close(); }
  void close();
  void send_update(bool is_heartbeat = false);
  /// Lists the copy's entries in `manifest`, and then sends it in parts as the follower confirms them.
  StepQueue::Result continue_manifest(Session& session, Manifest& manifest, size_t& sent_count, int64_t& budget);

  const ShardContext context_;
  TransferContext& transfers_;
  FollowerLinkHandler& handler_;
  const ShardId shard_;
  const uint64_t incarnation_;
  const TrafficClass backfill_class_;
  TimePoint writable_time_;
  Duration sync_delay_{};
  uint32_t idle_tick_count_ = 0;
  uint32_t overdue_tick_count_ = 0;
  AcknowledgmentMeter acknowledgment_meter_;
  FadingDelay delay_;
  Slowness slowness_;

  std::unique_ptr<Link> link_;
  std::optional<EntryChannel> live_channel_;
  std::optional<EntryChannel> backfill_channel_;
  std::optional<EntryChannel> offer_channel_;
  bool is_backfill_blocked_ = false;
  MessageAssembler assembler_;
  WriterId first_writer_ = 0;
  std::optional<FollowerSpace> space_;
  SpaceClaim space_claim_;
  uint64_t sent_run_count_ = 0;
  PrimaryUpdate update_;
  std::vector<std::shared_ptr<Session>> committed_sessions_;
  std::vector<std::shared_ptr<Session>> batched_sessions_;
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
  /// Removes the links to which only this set refers, and runs the tick of the others.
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
