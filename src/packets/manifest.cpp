#include "packets/manifest.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace eagerpipe {
namespace {

using Json = nlohmann::ordered_json;

/// In the order of MissingReason.
constexpr std::array kReasonNames{"expired", "unavailable", "unreadable"};

Json describe_stream(const StreamKey& stream) {
  return {{"tenant", stream.tenant}, {"stream_name", stream.name}, {"generation", stream.generation}};
}

Json describe_span(const StreamKey& stream, const ChunkSpan& span) {
  const auto describe_end = [](uint64_t end) { return end == UINT64_MAX ? Json() : Json(end); };
  Json range = describe_stream(stream);
  range.update({{"first_sequence", span.first_sequence},
                {"end_sequence", describe_end(span.end_sequence)},
                {"first_offset", span.first_offset},
                {"end_offset", describe_end(span.end_offset)},
                {"start", format_packet_time(span.times.min_ns)},
                {"end", format_packet_time(span.times.max_ns)}});
  return range;
}

/// Joins the ranges that touch and have one reason.
std::vector<MissingRange> join_ranges(const std::map<uint64_t, MissingRange>& ranges) {
  std::vector<MissingRange> joined;
  for (const auto& [sequence, range] : ranges) {
    if (!joined.empty() && joined.back().reason == range.reason && sequence <= joined.back().span.end_sequence) {
      joined.back().span.extend(range.span);
    } else {
      joined.push_back(range);
    }
  }
  return joined;
}

}  // namespace

Json format_packet_time(int64_t time_ns) {
  if (time_ns == INT64_MIN || time_ns == INT64_MAX) {
    return nullptr;
  }
  return absl::FormatTime("%Y-%m-%d%ET%H:%M:%E9SZ", absl::FromUnixNanos(time_ns), absl::UTCTimeZone());
}

Json describe_report(const PacketQuery& query, const QueryReport& report) {
  Json streams = Json::array();
  Json missing = Json::array();
  Json dropped = Json::array();
  for (const auto& [stream, stream_report] : report.streams) {
    streams.emplace_back(describe_stream(stream))["packet_count"] = stream_report.packet_count;
    for (const MissingRange& range : join_ranges(stream_report.missing_ranges)) {
      missing.emplace_back(describe_span(stream, range.span))["reason"] =
          kReasonNames.at(static_cast<size_t>(range.reason));
    }
    for (const auto& [sequence, drop] : stream_report.drops) {
      dropped.emplace_back(describe_span(stream, drop.first))["packet_count"] = drop.second;
    }
  }
  Json flows = Json::array();
  for (size_t index = 0; index < report.flow_packet_counts.size(); ++index) {
    const FlowEvent& event = query.events->at(index);
    flows.emplace_back(describe_stream(event.stream))
        .update({{"flow_id", event.flow_id}, {"packet_count", report.flow_packet_counts[index]}});
  }
  return {{"is_complete", report.is_complete()},
          {"missing", std::move(missing)},
          {"problems", report.problems},
          {"unavailable_nodes", report.unavailable_nodes},
          {"dropped", std::move(dropped)},
          {"streams", std::move(streams)},
          {"flows", std::move(flows)}};
}

std::string format_missing_range(const Json& range) {
  const auto format_bound = [&](const char* key, const char* unknown) {
    return range[key].is_null() ? unknown : range[key].is_string() ? range[key].get<std::string>() : range[key].dump();
  };
  return fmt::format("{}: stream {:?}, generation {}, bytes {} to {}, packet times {} to {}",
                     range["reason"].get<std::string>(), range["stream_name"].get<std::string>(),
                     range["generation"].dump(), range["first_offset"].dump(), format_bound("end_offset", "its end"),
                     format_bound("start", "unknown"), format_bound("end", "unknown"));
}

}  // namespace eagerpipe
