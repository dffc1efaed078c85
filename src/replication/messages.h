// Service::kReplication. A primary has one link to each shard that follows any of its partitions. See
// docs/replication.md.
//
// A session is one synchronization of one follower with one partition, and the entries that follow it. It ends with
// the link, with the term, or when the follower rejects it. Messages of an ended session are ignored.
//
// A copy that is offered to a candidate, or to the holder that restores its partition, takes the primary's side of a
// session too. The other side may then ask for missing entries several times.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <cereal/cereal.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/optional.hpp>

#include "base/identifiers.h"
#include "base/time.h"
#include "replication/election_messages.h"
#include "replication/space_claim.h"
#include "storage/branch_path.h"
#include "storage/entry_header.h"
#include "storage/index_gap.h"
#include "transport/link.h"

namespace eagerpipe::replication {

/// The period of heartbeats, reconnections and all timeouts of the log.
inline constexpr Duration kTickInterval = 100ms;

/// Increases within a primary's process.
using SessionId = uint64_t;
/// Unique within a link.
using WriterId = uint64_t;

// Control messages to the follower.

struct Hello {
  static constexpr uint8_t kType = 1;

  ShardId primary;
  uint64_t primary_incarnation = 0;
  /// Another process at the follower's address must not acknowledge in its name (I6).
  ShardId follower;
  uint64_t follower_incarnation = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(primary, primary_incarnation, follower, follower_incarnation);
  }
};

/// Consecutive live entries that were finished in one term.
struct EntryRun {
  EntryIndex first_index = 0;
  uint32_t count = 0;
  uint32_t epoch = 0;
  /// The sender has only their descriptors.
  bool is_absent = false;

  EntryIndex get_end_index() const { return first_index + count; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(first_index, count, epoch, is_absent);
  }
};

/// The half-open range [first_index, end_index).
struct IndexRange {
  EntryIndex first_index = 0;
  EntryIndex end_index = 0;

  bool operator==(const IndexRange&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(first_index, end_index);
  }
};

/// The payloads that a follower gets in a session. It always gets every descriptor. It also gets the payloads of the
/// uncommitted entries that it lacks at the start, because it may have acknowledged and then lost them.
enum class PayloadScope : uint8_t {
  /// A standby. It acknowledges only the manifest, and the payloads that it gets as hedges.
  kNone,
  /// A standby that substitutes for a stalled backup: those of all entries that were not committed at the start.
  kUncommitted,
  kAll,
};

/// Starts a session. A large one is sent in parts, which differ only in `runs` and `is_last_part`.
struct Manifest {
  PartitionId partition = 0;
  /// The term of the primary or the candidate, or the epoch of the restore.
  uint32_t term = 0;
  SessionId session = 0;
  PayloadScope scope = PayloadScope::kAll;
  EntryIndex committed_index = 0;
  EntryIndex last_index = 0;
  /// All live entries, in index order.
  std::vector<EntryRun> runs;
  bool is_last_part = true;
  /// The rest of the sender's CopyHeader. Only an offer needs it.
  uint32_t copy_epoch = 0;
  IndexGap gap;
  /// The sender has lost records of its log, so an earlier process of it may have acknowledged any entry.
  bool is_erased = false;
  BranchPath branches;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, term, session, scope, committed_index, last_index, runs, is_last_part, copy_epoch, gap,
            is_erased, branches);
  }
};

struct SessionIndex {
  PartitionId partition = 0;
  SessionId session = 0;
  EntryIndex index = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, session, index);
  }
};

/// The follower returns it if `term` is the highest that it has promised. No later term can then have committed an
/// entry, because its election would have needed this follower or the sender (I6).
struct TermCheck {
  PartitionId partition = 0;
  uint32_t term = 0;
  /// Of the request, by the sender's monotonic clock.
  int64_t time_ns = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, term, time_ns);
  }
};

/// It is sent at each tick even if it is empty, because followers take silence for a failure.
struct PrimaryUpdate {
  static constexpr uint8_t kType = 2;

  std::vector<Manifest> manifests;
  std::vector<SessionIndex> commits;
  std::vector<TermCheck> term_checks;
  std::vector<Prepare> prepares;
  std::vector<Handover> handovers;
  /// For standbys that are short of space: the primary and its backup have synced every payload up to these indexes.
  std::vector<SessionIndex> redundant_payloads;
  /// Replaces the sender's claim.
  std::optional<SpaceClaim> space_claim;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(manifests, commits, term_checks, prepares, handovers, redundant_payloads, space_claim);
  }
};

/// Asks a holder of `epoch` to prove that its copy is intact and reaches `min_index`. The proof repeats it, with
/// a lower `min_index` if the holder's complete copy ends there.
struct CopyClaim {
  PartitionId partition = 0;
  uint32_t epoch = 0;
  /// Of the holder.
  uint64_t incarnation = 0;
  EntryIndex min_index = 0;
  /// In a proof: whether the holder's copy has a live entry.
  bool has_entries = false;
  /// In a proof: those of the holder's copy.
  BranchPath branches;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, epoch, incarnation, min_index, has_entries, branches);
  }
};

/// A shard with obsolete copies repeats this on a link of its own. The holder returns the claims that it has proved.
struct CopyClaims {
  static constexpr uint8_t kType = 10;

  std::vector<CopyClaim> claims;
  /// False if the sender needs the space. The holder then answers at once, from the damage that it knows.
  bool needs_device_reads = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(claims, needs_device_reads);
  }
};

// Channel messages to the follower.

/// The data that follows on the channel is this writer's payload.
struct SelectWriter {
  static constexpr uint8_t kType = 3;

  WriterId writer = 0;
  /// Added to the writer's reservation.
  uint32_t reserve_bytes = 0;
  bool is_new = false;
  bool may_use_reserve = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(writer, reserve_bytes, is_new, may_use_reserve);
  }
};

/// The entry's descriptor follows in the same message. Within a session, entries above the manifest's committed index
/// come in index order.
struct FinishEntry {
  static constexpr uint8_t kType = 4;

  WriterId writer = 0;
  SessionId session = 0;
  /// 1 if the payload of an offered entry is corrupt and not sent, so that the receiver learns what it lacks.
  uint64_t is_corrupt = 0;
};

/// An entry without its payload. Its descriptor follows, and then any number of further such entries.
struct BareEntry {
  static constexpr uint8_t kType = 11;

  SessionId session = 0;
  uint64_t descriptor_bytes = 0;
};

/// Stands for SelectWriter, data and FinishEntry. The descriptor and the payload follow in the same message.
struct WholeEntry {
  static constexpr uint8_t kType = 9;

  SessionId session = 0;
  uint32_t descriptor_bytes = 0;
  uint32_t may_use_reserve = 0;
};

struct AbandonWriter {
  static constexpr uint8_t kType = 5;

  WriterId writer = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(writer);
  }
};

/// Each missing committed entry was sent, or is released by an entry up to the committed index in `position`.
struct BackfillEnd {
  static constexpr uint8_t kType = 6;

  SessionIndex position;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(position);
  }
};

// Control messages to the primary.

/// Answers a manifest.
struct MissingEntries {
  PartitionId partition = 0;
  SessionId session = 0;
  /// Every entry of the manifest in these ranges, which are in index order.
  std::vector<IndexRange> ranges;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, session, ranges);
  }
};

/// The term and the entries above the manifest's committed index and up to `position.index` are durable, with the
/// payloads of the session's scope.
struct Acknowledgment {
  SessionIndex position;
  /// So are all earlier ones, with their payloads.
  bool is_complete = false;
  /// From a standby: instead, the payloads that it was sent up to that index are durable.
  bool is_hedge = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(position, is_complete, is_hedge);
  }
};

struct FollowerSpace {
  /// 0 while the disk fails.
  uint64_t limit_bytes = 0;
  uint64_t used_bytes = 0;
  /// The total charge of this link's SelectWriter messages that `used_bytes` reflects.
  uint64_t received_charge_bytes = 0;
  /// The total of this link's manifests.
  uint64_t received_run_count = 0;
  SpaceClaim highest_claim;
  /// The follower's own Primary::get_shard_delay, rounded so that it rarely changes.
  Duration shard_delay{};

  bool operator==(const FollowerSpace&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(limit_bytes, used_bytes, received_charge_bytes, received_run_count, highest_claim, shard_delay);
  }
};

struct FollowerUpdate {
  static constexpr uint8_t kType = 7;

  FollowerSpace space;
  std::vector<MissingEntries> missing;
  std::vector<Acknowledgment> acknowledgments;
  /// Sessions that have ended because an entry did not fit.
  std::vector<SessionIndex> rejections;
  std::vector<TermCheck> confirmed_terms;
  std::vector<Promise> promises;
  std::vector<Refusal> refusals;
  /// How long the oldest of the latest acknowledgments has waited for the follower's disk.
  Duration sync_delay{};

  template <class Archive>
  void serialize(Archive& archive) {
    archive(space, missing, acknowledgments, rejections, confirmed_terms, promises, refusals, sync_delay);
  }
};

/// Appends the entry to the last run if it continues it.
void add_to_runs(std::vector<EntryRun>& runs, EntryIndex index, uint32_t epoch, bool is_absent);
/// Throws FormatError unless the runs of `part` are in order and start at or after `end_index`.
void check_manifest(const Manifest& part, EntryIndex end_index);
uint64_t get_charge(const SelectWriter& message);

/// Sends a control message of any size, in parts that a MessageAssembler joins.
void send_in_parts(Link& link, MessageType type, ByteView body);

class MessageAssembler {
 public:
  /// Returns the whole body, valid until the next call, unless this is a leading part.
  std::optional<ByteView> add(MessageType type, ByteView body);

 private:
  Bytes parts_;
  bool is_complete_ = true;
};

}  // namespace eagerpipe::replication
