#pragma once

#include <nlohmann/json_fwd.hpp>

#include "packets/packet_query.h"

namespace eagerpipe {

/// In ISO 8601 with nanoseconds; null for a time that is not bounded.
nlohmann::ordered_json format_packet_time(int64_t time_ns);

/// The manifest's fields from `is_complete` on; see docs/packets.md.
nlohmann::ordered_json describe_report(const PacketQuery& query, const QueryReport& report);

/// One line for an element of `missing`.
std::string format_missing_range(const nlohmann::ordered_json& range);

}  // namespace eagerpipe
