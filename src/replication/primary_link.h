#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>

#include "replication/messages.h"
#include "replication/silence_detector.h"
#include "runtime/event_loop.h"
#include "storage/log_store.h"

namespace eagerpipe::replication {

class PrimaryLink;

/// An entry as a link has received it.
struct ReceivedEntry {
  enum class Payload : uint8_t {
    kWritten,
    /// The sender has left it out.
    kAbsent,
    /// The sender of an offer has found it corrupt.
    kCorrupt,
    /// The entry does not fit, or its payload was damaged here.
    kRefused,
  };

  SessionId session = 0;
  ByteView descriptor;
  Payload payload = Payload::kRefused;
  /// For kWritten it has the whole payload, and for kCorrupt it is empty.
  PayloadWriter* writer = nullptr;
};

class PrimaryLinkHandler {
 public:
  virtual ~PrimaryLinkHandler() = default;
  /// Loads what an entry or a commit needs, at depths 0 and 1. `partition` may be unknown.
  virtual void prefetch_partition(PartitionId /*partition*/, size_t /*depth*/) const {}
  /// Throws FormatError if the link is meant for another process.
  virtual void verify_hello(const Hello& hello) const = 0;
  virtual void on_manifest(PrimaryLink& link, Manifest manifest) = 0;
  virtual void on_commit(PrimaryLink& link, const SessionIndex& position) = 0;
  virtual void on_prepare(PrimaryLink& link, const Prepare& prepare) = 0;
  virtual void on_handover(PrimaryLink& link, const Handover& handover) = 0;
  virtual bool is_promised_term(PartitionId partition, uint32_t term) const = 0;
  virtual void on_entry(PrimaryLink& link, const ReceivedEntry& entry) = 0;
  virtual void on_redundant_payloads(PrimaryLink& link, const SessionIndex& position) = 0;
  virtual void on_backfill_end(PrimaryLink& link, const SessionIndex& position) = 0;
  virtual void on_claims(PrimaryLink& link, const CopyClaims& request) = 0;
  virtual void set_space_claim(ShardId primary, const SpaceClaim& claim) = 0;
  virtual SpaceClaim get_highest_claim() const = 0;
  virtual Duration get_shard_delay() const = 0;
  /// The callee destroys the link.
  virtual void on_link_lost(PrimaryLink& link) = 0;
};

/// A follower's link from one primary shard: it writes the payloads that arrive, and batches the replies.
class PrimaryLink final : private LinkHandler {
 public:
  PrimaryLink(EventLoop& loop, LogStore& store, PrimaryLinkHandler& handler, std::unique_ptr<Link> link);
  ~PrimaryLink() override;

  const Hello& get_primary() const { return hello_; }

  /// Call it once per tick. Returns false while the primary is silent.
  bool check_liveness() { return silence_detector_.update(link_->get_input_time(), kTickInterval); }

  void send_promise(const Promise& promise);
  void send_refusal(const Refusal& refusal);
  void send_missing_entries(MissingEntries missing);
  void send_rejection(const SessionIndex& position);
  void send_proofs(const CopyClaims& proofs);
  /// Sends `acknowledgment` once all that the store has been given so far is durable.
  void acknowledge_when_durable(const Acknowledgment& acknowledgment);
  /// Sends what is due, and the space if that has changed.
  void send_update();
  /// Sends the acknowledgments that have become due, and resumes the channels that waited for the disk.
  void handle_disk_progress();

 private:
  class Channel;

  void on_message(MessageType type, ByteView body) override;
  void on_channel(std::unique_ptr<ChannelReceiver> channel) override;
  void on_link_closed(const LinkError& /*error*/) override { handler_.on_link_lost(*this); }

  void resume_channels();
  void apply_commits(std::span<const SessionIndex> commits);
  void add_manifest_part(Manifest part);
  void select_writer(const SelectWriter& message);
  bool has_space(uint64_t charge_bytes, bool may_use_reserve) const;
  void finish_entry(ByteView message);
  void add_whole_entry(Slice message);
  void add_bare_entries(ByteView message);

  struct UnsyncedAcknowledgment {
    LogPosition position;
    TimePoint time;
    Acknowledgment acknowledgment;
  };

  EventLoop& loop_;
  LogStore& store_;
  PrimaryLinkHandler& handler_;
  const std::unique_ptr<Link> link_;
  std::list<Channel> channels_;
  Hello hello_;
  MessageAssembler assembler_;
  /// The leading parts of each partition's newest manifest.
  std::map<PartitionId, Manifest> partial_manifests_;
  /// A writer that did not fit is absent.
  absl::btree_map<WriterId, std::unique_ptr<PayloadWriter>> writers_;
  std::deque<UnsyncedAcknowledgment> unsynced_acknowledgments_;
  FollowerUpdate update_;
  uint64_t received_charge_bytes_ = 0;
  uint64_t received_run_count_ = 0;
  SilenceDetector silence_detector_;
  Task update_task_;
  Task resume_task_;
};

}  // namespace eagerpipe::replication
