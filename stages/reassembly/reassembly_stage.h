#pragma once

#include <memory>
#include <string_view>

#include "eagerpipe/stage.h"

namespace eagerpipe {

/// Turns pcap and pcapng bytes into the records of eagerpipe/records.h. docs/records.md lists the settings.
std::unique_ptr<Stage> create_reassembly_stage(std::string_view settings_json);

}  // namespace eagerpipe
