#pragma once

#include <array>
#include <compare>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_set.h>

#include "eagerpipe/bytes.h"
#include "sink/counted_packets.h"
#include "sink/flow_id_map.h"

namespace eagerpipe {

/// Gives each event once when other code than that of a stream's stored results replays their chunks (I9). That code
/// can write an event in an earlier chunk, whose result is discarded, or in a later one. It can also change its fields,
/// so events are matched by what they are about. Lines that are no events, and `chunk` events, are never matched.
class EventReconciler {
 public:
  /// `snapshot` is empty, or from write_snapshot. Throws FormatError.
  explicit EventReconciler(ByteView snapshot = {});

  void add_stored_line(std::string_view line);
  /// `line` is in the replay of a result that is stored.
  void add_replayed_line(std::string_view line);
  /// A replayed result cannot be compared, because the stored one is deleted.
  void count_deleted_result() { ++deleted_result_count_; }
  /// Ends the replay of whole results, by matching the events whose position the new code has changed.
  void finish_replay();

  /// The replayed events that no stored result has, in order.
  std::vector<std::string> take_missing_lines() { return std::exchange(missing_lines_, {}); }
  uint64_t take_deleted_result_count() { return std::exchange(deleted_result_count_, 0); }
  /// Whether a stored result has the event of `line`, which is in a new result. A stored event matches only once.
  bool match_new_line(std::string_view line) { return match_line(line, Match::kUpToPosition); }
  /// The `flow_id` that `line` must have in a new result, if that is not its own.
  std::optional<uint64_t> translate_flow_id(std::string_view line);
  /// Follows translate_flow_id. If stored events have counted some packets of the flow that `line` ends, returns the
  /// event of the others.
  std::optional<std::string> subtract_counted_packets(std::string_view line);
  /// If `line` is a `chunk` event, returns it with the packets that only the replay has counted so far, and without
  /// those that only the stored results have. Returns nothing if there are none.
  std::optional<std::string> correct_packet_counts(std::string_view line);
  /// Follows the last line of each result, replayed or new.
  void finish_result();

  bool is_empty() const {
    return stored_events_.empty() && counted_packets_.is_empty() && flow_ids_.is_empty() && missing_lines_.empty() &&
           deleted_result_count_ == 0 && count_differences_ == PacketCounts{};
  }
  /// Empty if is_empty.
  Bytes write_snapshot() const;

 private:
  /// The `packet_count` and the `undecoded_packet_count` of a `chunk` event.
  using PacketCounts = std::array<int64_t, 2>;

  /// This is stored data.
  struct EventKey {
    /// A hash of the type, the flow and the subject, such as a DNS question.
    uint64_t identity = 0;
    /// The stream offset or the time of the last packet that the event describes.
    uint64_t position = 0;
    uint64_t flow_id = 0;

    auto operator<=>(const EventKey&) const = default;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(identity, position, flow_id);
    }
  };

  struct Event {
    EventKey key;
    /// A stored event from this position on can be the same one. The alert of a flow covers all its packets.
    uint64_t min_position = 0;
    /// Of the last packet.
    int64_t time_us = 0;
    /// Only an event with a `community_id` and a `flow_id` has it.
    std::optional<FlowIdMap::Connection> connection;
    /// Only a `flow` event has it.
    std::optional<CountedPackets::Flow> flow;
  };

  /// The positions that match that of a stored event.
  enum class Match : uint8_t { kEqualPosition, kUpToPosition, kAnyPosition };

  static std::optional<Event> parse_event(std::string_view line);
  static std::optional<PacketCounts> parse_packet_counts(std::string_view line);
  /// Removes the stored event that `line` matches, if there is one.
  bool match_line(std::string_view line, Match match);
  bool match_flow(const CountedPackets::Flow& flow, Match match);
  /// Removes what stored events have counted of `flow`.
  CountedPackets::Overlap remove_overlap(const CountedPackets::Flow& flow);

  /// The stored events that no line has matched yet, apart from `flow` events, and those.
  absl::btree_multiset<EventKey> stored_events_;
  CountedPackets counted_packets_;
  std::vector<std::string> missing_lines_;
  FlowIdMap flow_ids_;
  uint64_t deleted_result_count_ = 0;
  /// Of the stored result that is being compared.
  std::optional<PacketCounts> stored_counts_;
  /// How much more the new code has counted than the results have.
  PacketCounts count_differences_{};
};

}  // namespace eagerpipe
