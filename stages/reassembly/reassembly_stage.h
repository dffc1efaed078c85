#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "eagerpipe/stage.h"

namespace eagerpipe {

struct Flow;
struct PacketOrigin;
struct ReassemblySettings;

/// Learns the flow of each packet, which may be long after that packet's input.
using PacketObserver = std::function<void(const Flow&, const PacketOrigin&)>;

/// Turns pcap and pcapng bytes into the records of eagerpipe/records.h. docs/records.md lists the settings.
std::unique_ptr<Stage> create_reassembly_stage(std::string_view settings_json);
/// `observer` outlives the stage.
std::unique_ptr<Stage> create_observed_reassembly_stage(const ReassemblySettings& settings,
                                                        const PacketObserver& observer);

}  // namespace eagerpipe
