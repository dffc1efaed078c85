#pragma once

#include <cstdint>
#include <optional>

#include "base/rate_meter.h"
#include "eagerpipe/stream.h"
#include "ingress/grant_queue.h"

namespace eagerpipe {

class Admission;
class IngressStream;
struct SilentWaitTag;

/// What one tap session may send: the chunks that start below an offset. Load never refuses those.
///
/// Each admitted chunk renews the grant, so steady traffic never asks. A grant ends at the stream's ResultWindow, and a
/// stream that must yield in a shortage of ingress gets its grants from the GrantQueue.
class StreamGrant final : public WaitListHook<SilentWaitTag>, GrantQueue::Waiter {
 public:
  /// Its methods only send replies.
  class Handler {
   public:
    virtual ~Handler() = default;
    /// A request that had to wait is granted.
    virtual void on_granted() = 0;
    /// A request has waited for Admission::kMaxSilentWait, and still does.
    virtual void on_grant_late() = 0;
  };

  /// Grants the stream's first chunks.
  StreamGrant(Admission& admission, IngressStream& stream, Handler& handler);
  ~StreamGrant() override;

  uint64_t get_end_offset() const { return end_offset_; }
  bool covers(const ChunkInfo& chunk) const { return chunk.byte_count == 0 || chunk.offset < end_offset_; }
  /// The tap's backlog is more than a brief delay leaves.
  bool is_behind() const;
  /// `chunk` arrives before the previous one is accepted, or the tap has announced more behind it.
  bool has_backlog(const ChunkInfo& chunk) const;
  /// The tap has `byte_count` bytes ready behind `chunk`, which is the next.
  void record_backlog(const ChunkInfo& chunk, uint64_t byte_count);
  /// The bytes that the tap has announced, behind the latest admitted chunk.
  uint64_t get_backlog_bytes() const { return backlog_bytes_; }
  /// Asks for `chunk`, which is the next. `backlog_bytes` includes it. If this returns false, on_granted follows.
  bool request(const ChunkInfo& chunk, uint64_t backlog_bytes);
  /// Precedes the admission of a covered chunk. Returns true if the chunk yields to other streams at ingress.
  bool renew(const ChunkInfo& chunk);
  /// The chunk at `offset` is refused for another reason than load. This also ends a request.
  void revoke(uint64_t offset);
  void handle_result();

 private:
  friend class Admission;

  void on_turn(uint64_t byte_count) override;

  /// Counts the announced bytes from `offset` on in the shard's backlog.
  void update_backlog_bytes(uint64_t offset);
  Duration get_lag() const;
  /// Returns whether the request is granted, and otherwise arranges its wait.
  bool try_grant();
  void end_request();
  bool is_held_by_result_window() const { return request_offset_ >= get_result_window_end(); }
  uint64_t compute_standing_bytes() const;
  bool must_queue(uint64_t byte_count) const;
  /// Grants the chunks that start less than `byte_count` after `offset`, within the ResultWindow.
  void extend(uint64_t offset, uint64_t byte_count);
  uint64_t get_result_offset() const;
  uint64_t get_result_window_end() const;

  Admission& admission_;
  IngressStream& stream_;
  Handler& handler_;
  uint64_t end_offset_ = 0;
  /// Of the latest revocation. Grants then grow from single chunks, because another refusal would discard them.
  uint64_t revoked_offset_ = UINT64_MAX;

  /// The waiting request. Its `chunk_bytes` is 0 if there is none.
  GrantQueue::Request request_;
  uint64_t request_offset_ = 0;
  TimePoint request_time_;
  bool is_in_request_ = false;
  /// Of the latest request or announcement.
  uint64_t backlog_end_offset_ = 0;
  uint64_t backlog_bytes_ = 0;
  /// Since when the tap has been behind. An announced backlog counts as the time that the established rate takes for
  /// it.
  std::optional<TimePoint> backlog_start_time_;
  /// Its short time constant lets the grant of a bulk transfer triple per round trip.
  RateMeter<250> byte_rate_;
};

}  // namespace eagerpipe
