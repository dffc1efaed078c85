#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "ingress/lane_input.h"
#include "ingress/merge_positions.h"
#include "lanes/record_merger.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

class IngressStream;
class StreamLog;

/// Writes the chunks of a merged stream. Round n needs its header from the tap, and result n of every lane, whose
/// chunk that lane has accepted in the present lane epoch. All of its state follows from the stream's log and from a
/// replay of the lanes, so the merge fails over with the ingress primary.
class LaneMerge {
 public:
  explicit LaneMerge(IngressStream& stream);

  /// The sequence of the next round's header.
  uint64_t get_next_sequence() const;
  /// Why the next header gets a busy reply; empty if it does not.
  std::string find_busy_reason() const;
  /// Takes the next header, whose `offset` is the end of the round in the tap's input. Returns false if that is before
  /// the previous round's, or the stream has ended.
  bool add_round(ChunkHeader header);
  /// A new tap session sends the headers again. No round is accepted without one, because that tap must not get an
  /// acknowledgment of a chunk that it has yet to send.
  void drop_rounds();

  /// Takes a lane's route after its RouteOpen, unless the lane has a newer one.
  void attach_lane(const RouteOpen& open, std::unique_ptr<ChannelReceiver> channel, Link& feedback_link);
  /// Follows any change of the stream.
  void schedule_work() { task_.schedule(); }

 private:
  /// The merge of one round.
  struct Progress {
    MergePosition position;
    RecordMerger merger;
    /// By lane index: the merger has all of the lane's result.
    std::vector<bool> has_ended;
    /// It waits for the log, or is being written.
    std::optional<RecordMerger::Chunk> chunk;
  };

  /// Null before the first chunk.
  const MergePosition* find_appended_position() const;
  /// The rounds whose chunks are all accepted.
  uint64_t get_committed_count() const;
  bool is_closing() const;
  /// The accepted round that is not complete, or else the next one if its header is known.
  std::optional<MergePosition> find_round() const;
  bool has_backlog() const;

  void advance(bool is_periodic);
  void end_lanes();
  /// Each returns false if it must wait.
  bool merge_chunk();
  bool read_lane(size_t lane_index);
  bool write_chunk();
  /// Consumes what the merge does not need, so that the lanes' replays and barriers continue while it waits.
  void skip_merged_input();

  IngressStream& stream_;
  StreamLog& log_;
  /// By lane index; null without a route.
  std::vector<std::unique_ptr<LaneInput>> inputs_;
  /// The tap's chunks that are not accepted.
  std::deque<ChunkHeader> rounds_;
  std::optional<Progress> progress_;
  /// Since when a round has waited without a new chunk, and the last lane that it has waited for.
  std::optional<TimePoint> wait_start_time_;
  size_t awaited_lane_index_ = 0;
  Task task_;
  Timer retry_timer_;
  Timer progress_timer_;
};

}  // namespace eagerpipe
