// The interface of the replicated log to ingress and sink.
//
// A partition is a set of live entries with increasing indexes. An entry has a key, small metadata that stays in
// memory, and a payload on disk. It stays live until a later entry that releases it commits. A role's state must be a
// function of the live entries, because that is all a new primary has. A released entry may reappear after a restart or
// failover if the entry that released it was itself released; roles tolerate that and release it again. After
// a change of PartitionInfo::history, any entry may be missing.
//
// Handlers are called from the event loop, never from inside a method of these classes.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/buffer_pool.h"
#include "base/identifiers.h"
#include "base/time.h"
#include "protocol/locator_messages.h"
#include "replication/partition_lag.h"
#include "replication/space_claim.h"
#include "storage/branch_path.h"
#include "storage/entry_header.h"

namespace eagerpipe {

enum class SpaceClass : uint8_t {
  /// Chunks and results.
  kData,
  /// Entries that free space, such as checkpoints. They may also use a reserve that data cannot.
  kRelease,
};

/// An entry whose payload is still arriving. Fragments go to the disk and the other holders at once. Destroying it
/// without `finish` abandons it. It survives a change of backup, and is destroyed when its partition is lost.
class EntryWriter {
 public:
  virtual ~EntryWriter() = default;

  /// Reserves log space for `size` more payload bytes. False if a holder is too full.
  virtual bool reserve_space(size_t size) = 0;
  /// Needs reserved space, and ReplicatedLog::is_writable. Every holder stores the checksum that `fragment` carries,
  /// and reads return it (I17).
  virtual void append(const Slice& fragment) = 0;
  /// Gives the entry the next index. Always possible.
  virtual EntryIndex finish(const EntryHeader& header) = 0;
};

/// One holder's ReplicatedLog::get_used_bytes and get_capacity_bytes.
struct LogUsage {
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;

  bool exceeds_percent(uint64_t percent, uint64_t extra_bytes = 0) const {
    return used_bytes + extra_bytes > capacity_bytes / 100 * percent;
  }
};

/// A read in progress. Destroying it cancels the handler, also from the handler.
class PendingRead {
 public:
  virtual ~PendingRead() = default;
};

/// The log becomes writable thousands of times per second, and in an overload thousands of writers wait. So
/// on_log_writable stops retrying them after this many in a row still had to wait.
inline constexpr size_t kMaxConsecutiveBlockedWrites = 16;

/// The number of depths at which LogHandler::prefetch_for_commit is called.
inline constexpr size_t kCommitPrefetchDepthCount = 5;

class LogHandler {
 public:
  virtual ~LogHandler() = default;

  /// Precedes on_partition_acquired, once per iteration until it returns true. It reads the next `max_count` entries,
  /// which do not change meanwhile. A longer iteration would delay the heartbeat, and so end the epoch (I14).
  virtual bool load_partition(PartitionId /*partition*/, size_t /*max_count*/) { return true; }
  /// Replaces on_partition_acquired if the partition is lost first.
  virtual void cancel_loading(PartitionId /*partition*/) {}
  /// This shard has become the primary, and all entries that it holds are committed (I5). The calls for many
  /// partitions are spread over iterations, here and in on_partition_lost.
  virtual void on_partition_acquired(PartitionId partition) = 0;
  /// The callee destroys its writers and reads of the partition. Not called if only the backups change.
  virtual void on_partition_lost(PartitionId partition) = 0;
  /// Whether a new primary would discard much work.
  virtual bool has_backlog(PartitionId /*partition*/) const { return false; }
  /// Whether a sender writes as fast as the log allows, and so would fill the queues of any holder.
  virtual bool has_bulk_transfer(PartitionId /*partition*/) const { return false; }
  /// Starts whatever shortens the replay of a new primary, and the backfill of a new backup. Returns whether both would
  /// be short now.
  virtual bool prepare_move(PartitionId /*partition*/) { return true; }
  /// ReplicatedLog::get_primary_hint may have changed for any partition, without a new map.
  virtual void on_primary_changed() {}
  /// Loads the state that on_committed needs for an entry with `key`; see base/prefetch.h.
  virtual void prefetch_for_commit(PartitionId /*partition*/, uint64_t /*key*/, size_t /*depth*/) const {}
  /// In index order, for each entry that was finished since on_partition_acquired. Its releases are already applied.
  virtual void on_committed(PartitionId partition, const EntryView& entry) = 0;
  /// Some partition for which is_writable returned false may now be writable.
  virtual void on_log_writable() = 0;
  /// Answers each request_leadership_proof of the partition that has returned at most `request_time`.
  virtual void on_leadership_proved(PartitionId /*partition*/, TimePoint /*request_time*/) {}
};

/// One shard's log.
class ReplicatedLog {
 public:
  /// Gets the bytes, charged to Reserve::kLogRead. They are empty if the entry is released or fails its checksum; the
  /// partition then moves to another holder, or is restored from one.
  using ReadHandler = std::function<void(Slice)>;

  virtual ~ReplicatedLog() = default;

  virtual void set_handler(LogHandler& handler) = 0;

  using EntryVisitor = std::function<void(const EntryView&)>;
  /// Visits up to `max_count` live committed entries after `index` in index order, and advances `index`. Returns
  /// whether none is left.
  virtual bool visit_next_entries(PartitionId partition, EntryIndex& index, size_t max_count,
                                  const EntryVisitor& visitor) const = 0;

  /// The shard to which requests for the partition go. If it is this one, they wait for on_partition_acquired.
  virtual PrimaryHint get_primary_hint(PartitionId partition) const = 0;

  // The following need a partition between on_partition_acquired and on_partition_lost.

  /// The term of this primary. It rises with each election, and is higher than that of any predecessor.
  virtual uint32_t get_epoch(PartitionId partition) const = 0;
  virtual EntryIndex get_next_index(PartitionId partition) const = 0;
  /// That of the last start from disks, or the root.
  virtual Branch get_branch(PartitionId partition) const = 0;
  /// Leads to on_leadership_proved once it is certain that no successor of this primary had committed an entry at this
  /// call. A primary that is cut off never learns that it was replaced, so a reader needs this.
  virtual TimePoint request_leadership_proof(PartitionId partition) = 0;
  /// Loads the state that writing an entry needs, at depths 0 and 1; see base/prefetch.h.
  virtual void prefetch_for_append(PartitionId /*partition*/, size_t /*depth*/) const {}
  /// Whether the disk queue and the partition's other holders take one more fragment or entry now. A slow holder of
  /// other partitions does not matter (I3).
  virtual bool is_writable(PartitionId partition) = 0;
  /// Whether another holder of the partition has taken nothing from this shard for `min_duration`, and still does not.
  virtual bool is_follower_stalled(PartitionId partition, Duration min_duration) = 0;
  /// How long the partition's slowest other holder currently takes to acknowledge an entry.
  virtual Duration get_replication_delay(PartitionId /*partition*/) const { return {}; }
  /// The part of that delay which neither the holder's disk nor its distance explains.
  virtual Duration get_replication_queue_delay(PartitionId /*partition*/) const { return {}; }
  /// When a standby last got the partition's payloads instead of a stalled backup, if ever under this primary.
  virtual std::optional<TimePoint> find_substitution_time(PartitionId /*partition*/) const { return {}; }
  /// Whether every holder of the partition has room for `byte_count` more bytes of SpaceClass::kData.
  virtual bool has_space(PartitionId partition, uint64_t byte_count) const = 0;
  /// Reserves log space for the entry and `payload_bytes`. Null if a holder is too full.
  virtual std::unique_ptr<EntryWriter> begin_entry(PartitionId partition, size_t payload_bytes, SpaceClass space) = 0;
  /// Writes an entry whose payload is at hand, which costs less than a writer. Needs is_writable. Returns the entry's
  /// index, or 0 if a holder is too full.
  virtual EntryIndex append_entry(PartitionId partition, const Slice& payload, const EntryHeader& header,
                                  SpaceClass space) = 0;
  /// The usage of the partition's holder whose log is fullest.
  virtual LogUsage get_usage(PartitionId partition) const = 0;
  /// Replaces this shard's claim by one on the holders of the partition. An empty `claim` withdraws it, and needs no
  /// acquired partition.
  virtual void set_space_claim(PartitionId /*partition*/, const SpaceClaim& /*claim*/) {}
  /// The highest claim of any primary on a holder of the partition, as far as the holders have reported it.
  virtual SpaceClaim get_highest_claim(PartitionId /*partition*/) const { return {}; }
  /// For an entry without a payload that may free space. Null if the log cannot take it now.
  std::unique_ptr<EntryWriter> begin_release_entry(PartitionId partition) {
    return is_writable(partition) ? begin_entry(partition, 0, SpaceClass::kRelease) : nullptr;
  }
  /// Reads a non-empty prefix, of at most BufferPool::kMaxBufferBytes, of the payload from `offset` on; less than
  /// `max_size` only at the payload's end or at a checksum boundary. The entry is finished, but need not be committed.
  /// Waits for room in the read reserve. Many small reads may be outstanding; they are batched.
  virtual std::unique_ptr<PendingRead> read(PartitionId partition, EntryIndex index, uint64_t offset, size_t max_size,
                                            ReadHandler handler) = 0;
  /// The log then tries the other holders, and tells the controller. Repeat it while the lag lasts.
  /// `stream_byte_rate` is what the stream has just achieved.
  virtual void report_lag(PartitionId /*partition*/, PartitionLag /*lag*/, double /*stream_byte_rate*/) {}

  /// Whether this shard keeps released entries in an archive.
  virtual bool is_archived() const { return false; }
  /// The space that SpaceClass::kData may fill.
  virtual uint64_t get_capacity_bytes() const = 0;
  /// The part of it that is live or reserved, for all partitions of which this shard is any holder.
  virtual uint64_t get_used_bytes() const = 0;
  /// Bytes that this shard writes before an entry that is written now is in the oldest segment and must be copied
  /// forward. Roles release entries well before that, judged by get_written_bytes.
  virtual uint64_t get_wrap_bytes() const = 0;
  virtual uint64_t get_written_bytes() const = 0;
  /// The delay of this shard's writes, or that of most of its followers if it is longer. It is zero while the log is
  /// idle.
  virtual Duration get_standing_delay() const { return {}; }
};

}  // namespace eagerpipe
