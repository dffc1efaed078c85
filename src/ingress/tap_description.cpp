#include "ingress/tap_description.h"

#include <nlohmann/json.hpp>

namespace eagerpipe {
namespace {

/// Longer than any retry delay.
constexpr Duration kBusyTime = 5s;
constexpr double kNearlyFullFraction = 0.8;

bool is_tap_busy(const IngressStream& stream) {
  const TapHealth* health = stream.find_tap_health();
  return health != nullptr && health->busy_time > stream.get_context().loop.get_time() - kBusyTime;
}

const char* get_tap_state(const IngressStream& stream) {
  if (stream.get_tap() == nullptr) {
    return "disconnected";
  }
  if (is_tap_busy(stream)) {
    return "busy";
  }
  return is_tap_silent(stream) ? "silent" : "connected";
}

}  // namespace

bool has_own_tap(const IngressStream& stream) {
  const StreamLog& log = stream.get_log();
  return !log.get_record().lanes.is_lane() && !log.get_tap_position(log.get_appended_position()).is_closed;
}

bool is_tap_silent(const IngressStream& stream) {
  return stream.get_tap() != nullptr && !is_tap_busy(stream) && stream.get_silence_s() >= TapHealth::kSilenceTimeS;
}

bool is_spool_nearly_full(const IngressStream& stream) {
  const TapHealth* health = stream.find_tap_health();
  return stream.get_tap() != nullptr && health != nullptr && health->status &&
         static_cast<double>(health->status->spool_bytes) >
             kNearlyFullFraction * static_cast<double>(health->status->spool_limit_bytes);
}

nlohmann::json describe_tap(const IngressStream& stream) {
  using nlohmann::json;
  const TapHealth* health = stream.find_tap_health();
  const TapStatus* status = health == nullptr || !health->status ? nullptr : &*health->status;
  const bool has_spool = status != nullptr && status->spool_limit_bytes > 0;
  const bool has_packet = stream.get_log().get_appended_position().byte_count > 0;
  return {{"state", get_tap_state(stream)},
          {"busy_reason", is_tap_busy(stream) ? json(health->busy_reason) : json()},
          {"address", health == nullptr ? json() : json(health->address)},
          {"host", status == nullptr ? json() : json(status->host_name)},
          {"version", status == nullptr ? json() : json(status->version)},
          {"last_packet_age_s", has_packet ? json(stream.get_silence_s()) : json()},
          {"spool_bytes", has_spool ? json(status->spool_bytes) : json()},
          {"spool_limit_bytes", has_spool ? json(status->spool_limit_bytes) : json()}};
}

}  // namespace eagerpipe
