#include "sink/counted_packets.h"

#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "protocol/event_lines.h"

namespace eagerpipe {
namespace {

using Counts = CountedPackets::Counts;
using Flow = CountedPackets::Flow;

/// The members' suffix for the direction from each endpoint. Releases can disagree on which one is the client.
std::array<std::string, 2> get_direction_names(std::string_view line) {
  const std::pair source{find_string_field(line, R"("src_ip":")"), find_integer_field(line, R"("src_port":)")};
  const std::pair destination{find_string_field(line, R"("dest_ip":")"), find_integer_field(line, R"("dest_port":)")};
  return {source <= destination ? "toserver" : "toclient", source <= destination ? "toclient" : "toserver"};
}

/// Subtracts from both what they have in common.
void cancel_counts(Counts& left, Counts& right) {
  for (size_t sender = 0; sender < left.size(); ++sender) {
    for (size_t index = 0; index < left[sender].size(); ++index) {
      const uint64_t common_count = std::min(left[sender][index], right[sender][index]);
      left[sender][index] -= common_count;
      right[sender][index] -= common_count;
    }
  }
}

bool can_cancel_packets(const Counts& left, const Counts& right) {
  return (left[0][0] > 0 && right[0][0] > 0) || (left[1][0] > 0 && right[1][0] > 0);
}

bool have_equal_packet_counts(const Flow& left, const Flow& right) {
  return left.counts[0][0] == right.counts[0][0] && left.counts[1][0] == right.counts[1][0];
}

bool have_common_offsets(const Flow& left, const Flow& right) {
  return left.first_offset <= right.last_offset && right.first_offset <= left.last_offset;
}

/// The parts of one connection follow each other, or are its two directions. A mirror's copies are concurrent, or
/// equal.
bool are_copies(const Flow& left, const Flow& right) {
  const auto have_equal_counts = [&](size_t sender) {
    return left.counts[sender][0] == right.counts[sender][0] && left.counts[sender][2] == right.counts[sender][2];
  };
  return (have_common_offsets(left, right) && can_cancel_packets(left.counts, right.counts)) ||
         (have_equal_counts(0) && have_equal_counts(1));
}

}  // namespace

Counts CountedPackets::parse_counts(std::string_view line) {
  Counts counts;
  std::ranges::transform(get_direction_names(line), counts.begin(), [&](const std::string& name) {
    const std::string_view payload = line.substr(std::min(line.find(fmt::format(R"("{}":{{)", name)), line.size()));
    return Counts::value_type{find_integer_field(line, fmt::format(R"("pkts_{}":)", name)).value_or(0),
                              find_integer_field(line, fmt::format(R"("bytes_{}":)", name)).value_or(0),
                              find_integer_field(payload, R"("length":)").value_or(0),
                              find_integer_field(payload, R"("gap_bytes":)").value_or(0)};
  });
  return counts;
}

std::string CountedPackets::format_rest(std::string_view line, const Overlap& overlap) {
  auto event = nlohmann::ordered_json::parse(line, nullptr, false);
  if (!event.is_object() || !event["flow"].is_object() || !event["flow_payload"].is_object()) {
    return std::string(line);  // A plugin's event.
  }
  for (size_t sender = 0; const std::string& name : get_direction_names(event.dump())) {
    const auto [packet_count, byte_count, payload_bytes, gap_bytes] = overlap.rest[sender++];
    event["flow"]["pkts_" + name] = packet_count;
    event["flow"]["bytes_" + name] = byte_count;
    event["flow_payload"][name] = {{"length", payload_bytes}, {"gap_bytes", gap_bytes}};
  }
  event["flow"]["excluded_flow_ids"] = overlap.stored_ids;
  return event.dump();
}

void CountedPackets::add_flow(const Flow& stored) {
  flows_.emplace(std::array{stored.endpoints_hash, stored.last_offset}, stored);
}

std::optional<uint64_t> CountedPackets::remove_equal_flow(const Flow& flow) {
  const auto position = flows_.lower_bound({flow.endpoints_hash, flow.last_offset});
  if (position == flows_.end() || position->first != std::array{flow.endpoints_hash, flow.last_offset} ||
      position->second.first_offset != flow.first_offset || !have_equal_packet_counts(position->second, flow)) {
    return std::nullopt;
  }
  const uint64_t stored_id = position->second.flow_id;
  flows_.erase(position);
  return stored_id;
}

auto CountedPackets::list_overlapping_flows(const Flow& flow) const -> std::vector<Flows::const_iterator> {
  // Only a mirror's copies lie between an overlapping flow and the next one.
  constexpr size_t kMaxLaterFlowCount = 16;
  std::vector<Flows::const_iterator> positions;
  size_t later_count = 0;
  for (auto position = flows_.lower_bound({flow.endpoints_hash, flow.first_offset});
       position != flows_.end() && position->first[0] == flow.endpoints_hash && later_count < kMaxLaterFlowCount;
       ++position) {
    if (have_common_offsets(position->second, flow)) {
      positions.push_back(position);
    } else {
      ++later_count;
    }
  }
  // The directions of one connection can have different VLAN or tunnel identifiers.
  const auto other_networks = std::ranges::stable_partition(
      positions, [&](Flows::const_iterator position) { return position->second.network_hash == flow.network_hash; });
  std::vector<Flows::const_iterator> parts(positions.begin(), other_networks.begin());
  for (const Flows::const_iterator position : other_networks) {
    if (std::ranges::none_of(parts, [&](auto part) { return are_copies(part->second, position->second); })) {
      parts.push_back(position);
    }
  }
  return parts;
}

bool CountedPackets::has_all_packets(const Flow& flow) const {
  const auto positions = list_overlapping_flows(flow);
  Counts rest = flow.counts;
  for (const auto position : positions) {
    Counts counts = position->second.counts;
    cancel_counts(rest, counts);
  }
  return !positions.empty() && rest[0][0] + rest[1][0] == 0;
}

CountedPackets::Overlap CountedPackets::remove_overlap(const Flow& flow) {
  Overlap overlap{.rest = flow.counts};
  for (const auto position : list_overlapping_flows(flow)) {
    if (!overlap.stored_ids.empty() && !can_cancel_packets(overlap.rest, position->second.counts)) {
      continue;
    }
    Flow stored = position->second;
    flows_.erase(position);
    cancel_counts(overlap.rest, stored.counts);
    overlap.stored_ids.push_back(stored.flow_id);
    if (stored.counts[0][0] + stored.counts[1][0] > 0) {
      add_flow(stored);
    }
  }
  return overlap;
}

}  // namespace eagerpipe
