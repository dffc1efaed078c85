#include "sink/sink_events.h"

#include <nlohmann/json.hpp>

namespace eagerpipe {
namespace {

std::string format_event(const StreamInfo& stream, uint64_t sequence, uint64_t event_index, const char* event_type,
                         const nlohmann::ordered_json& object) {
  const nlohmann::ordered_json event = {{"timestamp", "1970-01-01T00:00:00.000000+0000"},
                                        {"event_type", event_type},
                                        {"tenant", stream.tenant},
                                        {"stream_name", stream.name},
                                        {"generation", stream.generation},
                                        {"sequence", sequence},
                                        {"event_index", event_index},
                                        {event_type, object}};
  return event.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

std::string format_error_event(const StreamInfo& stream, uint64_t sequence, std::string_view message) {
  return format_event(stream, sequence, 0, "error", {{"message", message}});
}

std::string format_error_result(const StreamInfo& stream, const ChunkInfo& chunk, uint32_t pipeline_version,
                                std::string_view message) {
  const nlohmann::ordered_json object = {{"offset", chunk.offset},
                                         {"bytes", chunk.byte_count},
                                         {"packet_count", 0},
                                         {"undecoded_packet_count", 0},
                                         {"dropped_packet_count", chunk.dropped_packet_count},
                                         {"pipeline_version", pipeline_version},
                                         {"is_last", chunk.is_last}};
  return format_error_event(stream, chunk.sequence, message) + '\n' +
         format_event(stream, chunk.sequence, 1, "chunk", object) + '\n';
}

}  // namespace eagerpipe
