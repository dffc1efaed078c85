#include <iostream>

#include "eagerpipe/plugin.h"
#include "eagerpipe/records.h"
#include "eagerpipe/stage_testing.h"

extern "C" const eagerpipe::PluginDescriptor eagerpipe_plugin;

int main() {
  using namespace eagerpipe;
  // Six chunks with one flow each, to three servers.
  std::string records;
  for (uint32_t index = 0; index < 6; ++index) {
    const IpAddress server{10, 0, 0, static_cast<uint8_t>(index % 3)};
    records += testing::encode_record(FlowStartRecord{.flow_index = index, .identity = {.server_address = server}});
  }
  const std::unique_ptr<Stage> stage = eagerpipe_plugin.create_stage("{}");
  // This throws if the output changes with the split of the input or after a snapshot.
  for (const testing::TestChunk& output :
       testing::check_stage(*stage, testing::make_chunks(records, records.size() / 6))) {
    const bool has_event = output.bytes.find("first_contact") != std::string::npos;
    if (has_event != (output.info.sequence < 3)) {
      std::cerr << "chunk " << output.info.sequence << " has the wrong events\n";
      return 1;
    }
  }
  return 0;
}
