#include "sink/event_reconciler.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <xxhash.h>

#include "eagerpipe/serialization.h"
#include "protocol/event_lines.h"

namespace eagerpipe {

EventReconciler::EventReconciler(ByteView snapshot) {
  if (!snapshot.empty()) {
    std::vector<EventKey> keys;
    ByteReader{snapshot}(keys, missing_lines_, deleted_result_count_, flow_ids_);
    stored_events_.insert(keys.begin(), keys.end());
  }
}

Bytes EventReconciler::write_snapshot() const {
  return is_empty() ? Bytes()
                    : encode(std::vector(stored_events_.begin(), stored_events_.end()), missing_lines_,
                             deleted_result_count_, flow_ids_);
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
  if (absl::Time time;
      key.position == 0 &&
      absl::ParseTime("%Y-%m-%dT%H:%M:%E*S%z", std::string(find_event_interval(line, type).end), &time, nullptr)) {
    key.position = static_cast<uint64_t>(absl::ToUnixMicros(time));
  }
  Event event{.key = key};
  if (flow_id && !community_id.empty()) {
    event.endpoints_hash = XXH3_64bits(community_id.data(), community_id.size());
    event.ends_flow = type == "flow";
  }
  return event;
}

void EventReconciler::add_stored_line(std::string_view line) {
  if (const std::optional<Event> event = parse_event(line)) {
    stored_events_.insert(event->key);
    if (event->endpoints_hash) {
      flow_ids_.add_stored_flow(event->key.flow_id, *event->endpoints_hash);
    }
  }
}

void EventReconciler::add_replayed_line(std::string_view line) {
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
  if (!event || !event->endpoints_hash) {
    return std::nullopt;
  }
  const uint64_t flow_id = flow_ids_.translate_id(event->key.flow_id, *event->endpoints_hash);
  if (event->ends_flow) {
    flow_ids_.end_flow(event->key.flow_id);
  }
  return flow_id == event->key.flow_id ? std::nullopt : std::optional(flow_id);
}

void EventReconciler::finish_result() {
  if (missing_lines_.empty()) {
    flow_ids_.remove_expired_ids();
  }
}

bool EventReconciler::match_line(std::string_view line, Match match) {
  const std::optional<Event> event = stored_events_.empty() ? std::nullopt : parse_event(line);
  if (!event) {
    return false;
  }
  const EventKey& key = event->key;
  // Flows in different VLANs can have events that differ only in `flow_id`.
  auto stored = stored_events_.find(key);
  if (stored == stored_events_.end()) {
    stored = stored_events_.lower_bound({key.identity, match == Match::kAnyPosition ? 0 : key.position});
  }
  if (stored == stored_events_.end() || stored->identity != key.identity ||
      (match == Match::kEqualPosition && stored->position != key.position)) {
    return false;
  }
  if (event->endpoints_hash) {
    flow_ids_.add_pair(key.flow_id, stored->flow_id);
  }
  if (event->ends_flow) {
    flow_ids_.end_flow(key.flow_id);
  }
  stored_events_.erase(stored);
  return true;
}

}  // namespace eagerpipe
