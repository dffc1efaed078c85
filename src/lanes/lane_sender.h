#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "client/tap_stream.h"
#include "lanes/lane_splitter.h"

namespace eagerpipe {

/// An event loop that sends lanes, or splits rounds. Only its own thread uses it, apart from `loop.post`.
struct LaneLoop {
  LaneLoop(EventLoop& loop, TapClient& client, MapView& map) : loop(loop), client(client), map(map) {}

  EventLoop& loop;
  TapClient& client;
  MapView& map;
  /// The lanes that it sends, by their LaneSender's identifier.
  std::multimap<uint64_t, std::unique_ptr<TapStreamHandler>> lanes;
};

/// Returns the name of a lane's stream. A stream's lanes get evenly spaced partitions, and so different primaries.
std::string make_lane_name(const ClusterMap& map, const std::string& tenant, const LaneInfo& lane);

/// The header that the merged stream gets for the round of the tap's chunk `header`.
ChunkHeader make_round_header(ChunkHeader header);

/// Splits the rounds of one opened generation, and sends each lane as a stream. Its owner sends the rounds' headers to
/// the merged stream, and gets the acknowledgments from there.
class LaneSender {
 public:
  /// They run on the owner's loop, and may destroy the sender.
  struct Handlers {
    std::function<void(const StreamRefused&)> on_refused;
    std::function<void(const Busy&)> on_busy;
  };

  /// `lanes` is the merged stream's StreamOpened::lanes. The first of `loops` splits the rounds, and the others, if
  /// any, share the lanes. They outlive the sender, and `loop` outlives their threads. A `max_bytes_per_s` of 0 is no
  /// limit.
  LaneSender(EventLoop& loop, std::vector<LaneLoop*> loops, const std::string& tenant, const LaneInfo& lanes,
             double max_bytes_per_s, Handlers handlers);
  ~LaneSender();

  /// Shows the splitter input that is accepted already, so that it continues as if it had sent that.
  void skip_input(Bytes bytes);
  /// `chunk` is the next after those of StreamOpened::position.
  void send_round(const ChunkInfo& chunk, Bytes bytes);

 private:
  class Lane;
  struct Shared;

  std::shared_ptr<Shared> shared_;
  uint64_t skipped_bytes_ = 0;
};

}  // namespace eagerpipe
