// The health of a stream's tap, as the admin API shows it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "ingress/ingress_stream.h"

namespace eagerpipe {

/// The stream is open, and is no lane.
bool has_own_tap(const IngressStream& stream);
/// These need has_own_tap.
nlohmann::json describe_tap(const IngressStream& stream);
bool is_tap_silent(const IngressStream& stream);
/// The tap is connected, and will soon drop packets unless the cluster accepts more.
bool is_spool_nearly_full(const IngressStream& stream);

}  // namespace eagerpipe
