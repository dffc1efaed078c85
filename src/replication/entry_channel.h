#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "replication/messages.h"
#include "replication/step_queue.h"
#include "storage/log_store.h"

namespace eagerpipe::replication {

/// The primary's side of a session.
struct Session {
  SessionId id = 0;
  PartitionId partition = 0;
  EntryIndex manifest_committed_index = 0;
  EntryIndex manifest_last_index = 0;
  PayloadScope scope = PayloadScope::kAll;
  /// The size of the manifest's entries in the sender's log.
  uint64_t manifest_used_bytes = 0;
  /// The other side gets the descriptors of corrupt entries too.
  bool is_offer = false;
  /// The manifest's entries are not all listed yet. Nothing commits meanwhile, so none of them is released.
  bool is_listing = true;
  /// The follower has answered the manifest.
  bool is_streaming = false;
  /// Queued transfers of an ended session are skipped.
  bool has_ended = false;
  /// An entry to backfill is corrupt here, so the follower must not be told that it has everything.
  bool has_backfill_failed = false;
  /// Null until the follower has the whole uncommitted tail.
  std::optional<EntryIndex> acknowledged_index;
  bool is_complete = false;
  /// Of a standby: the last entry whose payload it was sent because the backup was late, and the last that it has
  /// synced. It was sent all earlier ones too that were uncommitted then.
  EntryIndex hedged_index = 0;
  std::optional<EntryIndex> synced_hedge_index;
  /// Transfers on the live channel. Later entries queue behind them, to keep the index order.
  size_t queued_count = 0;
  bool is_commit_queued = false;
  /// The entries above the manifest's committed index that the channel has not got: all until the manifest is answered,
  /// and then a standby's next batch. The follower needs the releases of those that are released meanwhile, too.
  std::deque<EntryPointer> unsent_entries;
  bool is_batch_queued = false;
  /// The last index in PrimaryUpdate::redundant_payloads. A standby has no payload above the manifest's last index and
  /// `hedged_index`.
  EntryIndex redundant_index = 0;
  /// The committed entries that the follower lacks, until their backfill starts.
  std::vector<IndexRange> backfill_ranges;
};

/// Ends `session`, if it is not null, and forgets it.
inline void end_session(std::shared_ptr<Session>& session) {
  if (session) {
    session->unsent_entries.clear();
    std::exchange(session, nullptr)->has_ended = true;
  }
}

/// What all of a primary's channels share.
struct TransferContext {
  LogStore& store;
  BufferPool& pool;
  StepQueue& steps;
  /// Runs when a channel may be able to send or read more.
  std::function<void()> on_progress;
  WriterId next_writer = 1;
  /// Read for transfers but not yet sent.
  size_t in_flight_bytes = 0;
  /// A session or a live channel has started to take entries since the role was last woken.
  bool has_follower_unblocked = false;
};

/// One channel to a follower. It carries payloads as they arrive, and transfers stored entries from the disk.
class EntryChannel final : private SenderHandler {
 public:
  EntryChannel(TransferContext& context, Link& link, TrafficClass traffic_class, bool is_backfill,
               std::function<void()> on_closed);
  ~EntryChannel() override;

  /// Queued entries go first. New ones would otherwise take all room of a saturated link, and the partitions of the
  /// queued ones would commit nothing.
  bool is_writable() { return !is_transfer_awaiting_room_ && sender_->get_writable_bytes() > 0; }
  /// Whether the follower has made room on the channel since the last call.
  bool take_progress() { return std::exchange(has_progressed_, false); }
  /// The total charge of the SelectWriter messages sent.
  uint64_t get_sent_charge_bytes() const { return sent_charge_bytes_; }

  WriterId open_writer(uint32_t reserve_bytes, bool may_use_reserve);
  void reserve_space(WriterId writer, uint32_t size, bool may_use_reserve);
  void send_data(WriterId writer, const Slice& data);
  void abandon_writer(WriterId writer) { sender_->send(AbandonWriter{writer}); }
  /// Sends `entry` after the session's earlier transfers. `writer` has sent its payload, or is 0 to read it from disk.
  void send_entry(const std::shared_ptr<Session>& session, EntryPointer entry, WriterId writer);
  /// Like send_entry, without the payload.
  void send_descriptor(const std::shared_ptr<Session>& session, EntryPointer entry);
  /// Like send_entry, for an entry whose payload is at hand.
  void send_whole_entry(const std::shared_ptr<Session>& session, const EntryPointer& entry, const Slice& payload,
                        bool may_use_reserve);
  /// Sends the descriptors of the unsent entries of `sessions`, as far as there is room, and removes the sessions that
  /// have no more.
  void send_descriptors(std::vector<std::shared_ptr<Session>>& sessions);
  /// Sends the live entries in `ranges`, and then BackfillEnd. Each is looked up only when the channel can take it.
  void send_backfill(const std::shared_ptr<Session>& session, std::span<const IndexRange> ranges);

  /// Continues the transfers. `may_start` says whether the follower has room for an entry with that charge.
  void run_transfers(absl::FunctionRef<bool(uint64_t)> may_start);

 private:
  struct Transfer {
    std::shared_ptr<Session> session;
    /// Null for the end of a backfill.
    EntryPointer entry;
    WriterId writer = 0;
    bool has_payload = true;
    /// The payload bytes that were sent or are being read.
    uint32_t requested_bytes = 0;
    size_t pending_read_count = 0;

    bool is_obsolete() const { return session->has_ended || (entry && !entry->is_live); }
    bool can_send_payload() const {
      return entry && has_payload && !is_obsolete() && !entry->is_absent && !entry->is_corrupt;
    }
    bool needs_read() const { return can_send_payload() && requested_bytes < entry->fields.payload_bytes; }
  };

  struct Backfill {
    std::shared_ptr<Session> session;
    /// What is not yet in `transfers_`.
    std::deque<IndexRange> ranges;
  };

  struct Read {
    size_t size = 0;
    std::optional<PayloadRead> request;
    std::optional<Slice> data;
  };

  void on_writable() override;
  void on_reply(MessageType /*type*/, ByteView /*body*/) override { throw FormatError("unexpected reply"); }
  void on_sender_closed(bool /*is_link_lost*/) override { on_closed_(); }

  void select_writer(const SelectWriter& message);
  /// Returns `header` and the descriptor of `entry`, in `message_`.
  ByteView encode_entry(ByteView header, const Entry& entry);
  void send_finish(const Session& session, const Entry& entry, WriterId writer, bool is_corrupt = false);
  /// Adds a BareEntry to `message_`, and sends that if it may have no room for another.
  void append_descriptor(const Session& session, const Entry& entry);
  void flush_descriptors();
  /// Adds the next transfer of the oldest backfill. Returns false if there is no backfill.
  bool plan_transfer();
  void start_read(Transfer& transfer);
  void send_completed_reads();
  void complete_transfer(const Transfer& transfer);

  TransferContext& context_;
  const bool is_backfill_;
  const std::function<void()> on_closed_;
  const std::unique_ptr<ChannelSender> sender_;
  WriterId selected_writer_ = 0;
  uint64_t sent_charge_bytes_ = 0;
  std::deque<Backfill> backfills_;
  std::deque<Transfer> transfers_;
  /// The leading transfers that need no further read.
  size_t requested_count_ = 0;
  bool is_transfer_awaiting_room_ = false;
  bool has_progressed_ = false;
  /// In the order of the transfers.
  std::deque<Read> reads_;
  /// The bytes of reads_.
  PoolReservation reservation_;
  Bytes message_;
};

}  // namespace eagerpipe::replication
