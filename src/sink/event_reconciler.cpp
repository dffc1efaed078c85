#include "sink/event_reconciler.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <xxhash.h>

#include "eagerpipe/serialization.h"
#include "protocol/event_lines.h"

namespace eagerpipe {
namespace {

/// In the order of PacketCounts.
constexpr std::array<std::string_view, 2> kPacketCountPrefixes = {R"("packet_count":)", R"("undecoded_packet_count":)"};

/// 0 if `text` is no time.
int64_t parse_time_us(std::string_view text) {
  absl::Time time;
  return absl::ParseTime("%Y-%m-%dT%H:%M:%E*S%z", std::string(text), &time, nullptr) ? absl::ToUnixMicros(time) : 0;
}

uint64_t hash_network(std::string_view line) {
  uint64_t hash = 0;
  for (const std::string_view prefix : {R"("vlan":[)", R"("encapsulation":{)"}) {
    const std::string_view rest = line.substr(std::min(line.find(prefix), line.size()));
    hash = XXH3_64bits_withSeed(rest.data(), std::min(rest.find_first_of("]}"), rest.size()), hash);
  }
  return hash;
}

}  // namespace

EventReconciler::EventReconciler(ByteView snapshot) {
  if (!snapshot.empty()) {
    std::vector<EventKey> keys;
    ByteReader reader(snapshot);
    reader(keys, missing_lines_, deleted_result_count_, flow_ids_, counted_packets_, count_differences_);
    stored_events_.insert(keys.begin(), keys.end());
  }
}

Bytes EventReconciler::write_snapshot() const {
  return is_empty() ? Bytes()
                    : encode(std::vector(stored_events_.begin(), stored_events_.end()), missing_lines_,
                             deleted_result_count_, flow_ids_, counted_packets_, count_differences_);
}

std::optional<EventReconciler::Event> EventReconciler::parse_event(std::string_view line) {
  std::string compact_line;
  if (find_event_type(line).empty()) {
    // A plugin may write blanks between the tokens.
    line = compact_line = nlohmann::ordered_json::parse(line, nullptr, false).dump();
  }
  const std::string_view type = find_event_type(line);
  if (type.empty() || type == "chunk") {
    return std::nullopt;
  }
  const std::string_view object = line.substr(std::min(line.find(fmt::format(R"("{}":{{)", type)), line.size()));
  const std::string_view community_id = find_string_field(line, R"("community_id":")");
  const std::optional<uint64_t> flow_id = find_integer_field(line, R"("flow_id":)");
  EventKey key{.identity = find_integer_field(object, type == "alert" ? R"("signature_id":)" : R"("id":)").value_or(0),
               .position = find_integer_field(line, R"("last_offset":)").value_or(0),
               .flow_id = flow_id.value_or(0)};
  for (const std::string_view part :
       {type, community_id, find_string_field(object, R"("type":")"), find_string_field(object, R"("rrname":")"),
        find_string_field(object, R"("url":")"), find_string_field(object, R"("event":")")}) {
    key.identity = XXH3_64bits_withSeed(part.data(), part.size(), key.identity);
  }
  const EventInterval interval = find_event_interval(line, type);
  const int64_t time_us = parse_time_us(interval.end);
  key.position = key.position == 0 ? time_us : key.position;
  Event event{key, type == "alert" ? parse_time_us(interval.start) : key.position, time_us};
  const uint64_t endpoints_hash = XXH3_64bits(community_id.data(), community_id.size());
  const uint64_t network_hash = hash_network(line);
  if (flow_id && !community_id.empty()) {
    event.connection.emplace(endpoints_hash, network_hash);
  }
  if (type == "flow" && !community_id.empty()) {
    event.flow = {.flow_id = key.flow_id,
                  .endpoints_hash = endpoints_hash,
                  .network_hash = network_hash,
                  .first_offset = find_integer_field(line, R"("first_offset":)").value_or(key.position),
                  .last_offset = key.position,
                  .counts = CountedPackets::parse_counts(line)};
  }
  return event;
}

std::optional<EventReconciler::PacketCounts> EventReconciler::parse_packet_counts(std::string_view line) {
  if (find_event_type(line) != "chunk") {
    return std::nullopt;
  }
  PacketCounts counts{};
  // A stage counts with 32 bits, so no sum overflows.
  std::ranges::transform(kPacketCountPrefixes, counts.begin(), [&](std::string_view prefix) {
    return static_cast<uint32_t>(find_integer_field(line, prefix).value_or(0));
  });
  return counts;
}

void EventReconciler::add_stored_line(std::string_view line) {
  if (const std::optional<PacketCounts> counts = parse_packet_counts(line)) {
    stored_counts_ = counts;
  }
  const std::optional<Event> event = parse_event(line);
  if (event && event->flow) {
    counted_packets_.add_flow(*event->flow);
  } else if (event) {
    stored_events_.insert(event->key);
  }
  if (event && event->connection) {
    flow_ids_.add_stored_flow(event->key.flow_id, *event->connection,
                              event->flow ? event->time_us : FlowIdMap::kEndTime);
  }
}

void EventReconciler::add_replayed_line(std::string_view line) {
  if (const std::optional<PacketCounts> counts = parse_packet_counts(line); counts && stored_counts_) {
    for (size_t index = 0; index < counts->size(); ++index) {
      count_differences_[index] += (*counts)[index] - (*stored_counts_)[index];
    }
    stored_counts_.reset();
  }
  if (!match_line(line, Match::kEqualPosition) && parse_event(line)) {
    missing_lines_.emplace_back(line);
  }
}

void EventReconciler::finish_replay() {
  for (const Match match : {Match::kEqualPosition, Match::kAnyPosition}) {
    std::erase_if(missing_lines_, [&](const std::string& line) { return match_line(line, match); });
  }
}

std::optional<uint64_t> EventReconciler::translate_flow_id(std::string_view line) {
  const std::optional<Event> event = flow_ids_.is_empty() ? std::nullopt : parse_event(line);
  if (!event || !event->connection) {
    return std::nullopt;
  }
  // A flow has one `flow` event, whatever the times are.
  const uint64_t flow_id = flow_ids_.translate_id(event->key.flow_id, *event->connection,
                                                  event->flow ? FlowIdMap::kEndTime : event->time_us);
  if (event->flow) {
    flow_ids_.end_flow(event->key.flow_id, true);
  }
  return flow_id == event->key.flow_id ? std::nullopt : std::optional(flow_id);
}

std::optional<std::string> EventReconciler::subtract_counted_packets(std::string_view line) {
  const std::optional<Event> event = counted_packets_.is_empty() ? std::nullopt : parse_event(line);
  if (!event || !event->flow) {
    return std::nullopt;
  }
  const CountedPackets::Overlap overlap = remove_overlap(*event->flow);
  return overlap.stored_ids.empty() ? std::nullopt : std::optional(CountedPackets::format_rest(line, overlap));
}

std::optional<std::string> EventReconciler::correct_packet_counts(std::string_view line) {
  const std::optional<PacketCounts> counts =
      count_differences_ == PacketCounts{} ? std::nullopt : parse_packet_counts(line);
  if (!counts) {
    return std::nullopt;
  }
  std::string corrected(line);
  for (size_t index = 0; index < counts->size(); ++index) {
    const int64_t count = (*counts)[index] + count_differences_[index];
    replace_integer_field(corrected, 0, kPacketCountPrefixes[index], std::max<int64_t>(count, 0));
    count_differences_[index] = std::min<int64_t>(count, 0);
  }
  return corrected;
}

CountedPackets::Overlap EventReconciler::remove_overlap(const CountedPackets::Flow& flow) {
  CountedPackets::Overlap overlap = counted_packets_.remove_overlap(flow);
  for (const uint64_t stored_id : overlap.stored_ids) {
    flow_ids_.add_pair(flow.flow_id, stored_id);
  }
  return overlap;
}

bool EventReconciler::match_flow(const CountedPackets::Flow& flow, Match match) {
  if (const std::optional<uint64_t> stored_id = counted_packets_.remove_equal_flow(flow)) {
    flow_ids_.add_pair(flow.flow_id, *stored_id);
  } else if (match == Match::kUpToPosition && counted_packets_.has_all_packets(flow)) {
    remove_overlap(flow);
  } else {
    return false;
  }
  flow_ids_.end_flow(flow.flow_id, false);
  return true;
}

void EventReconciler::finish_result() {
  stored_counts_.reset();
  if (missing_lines_.empty()) {
    flow_ids_.remove_expired_ids();
  }
}

bool EventReconciler::match_line(std::string_view line, Match match) {
  const std::optional<Event> event =
      stored_events_.empty() && counted_packets_.is_empty() ? std::nullopt : parse_event(line);
  if (!event) {
    return false;
  }
  if (event->flow) {
    return match_flow(*event->flow, match);
  }
  const EventKey& key = event->key;
  // Flows in different VLANs can have events that differ only in `flow_id`.
  auto stored = stored_events_.find(key);
  if (stored == stored_events_.end()) {
    const uint64_t min_position = match == Match::kEqualPosition ? key.position : event->min_position;
    stored = stored_events_.lower_bound({key.identity, match == Match::kAnyPosition ? 0 : min_position});
  }
  if (stored == stored_events_.end() || stored->identity != key.identity ||
      (match == Match::kEqualPosition && stored->position != key.position)) {
    return false;
  }
  if (event->connection) {
    flow_ids_.add_pair(key.flow_id, stored->flow_id);
  }
  stored_events_.erase(stored);
  return true;
}

}  // namespace eagerpipe
