// An example plugin for the position after `decode`: it adds a `first_contact` event for the first flow to each server.
#include <set>

#include <cereal/types/array.hpp>
#include <cereal/types/set.hpp>

#include "eagerpipe/analysis_records.h"
#include "eagerpipe/plugin.h"
#include "eagerpipe/record_processor.h"

namespace {

using namespace eagerpipe;

constexpr uint8_t kSnapshotVersion = 1;
constexpr size_t kMaxServerCount = 100'000;

class FirstContactProcessor final : public RecordProcessor<FirstContactProcessor> {
 public:
  explicit FirstContactProcessor(ByteView snapshot) {
    read_snapshot(snapshot, kSnapshotVersion, [this](ByteReader& reader) { reader(servers_); });
  }

  void process_record(const RecordView& record, StageOutput& output) {
    output.write(record.bytes);
    if (record.type != RecordType::kFlowStart) {
      return;
    }
    const auto start = record.get_body<FlowStartRecord>();
    if (servers_.insert(start.identity.server_address).second) {
      const std::string json = R"({"server_count":)" + std::to_string(servers_.size()) + "}";
      write_custom_event(output, start.time_ns, &start.identity, "first_contact", json);
    }
    // State needs a limit that does not depend on the machine, and the user must learn what it cost.
    if (servers_.size() > kMaxServerCount) {
      write_record(output, AnomalyRecord{start.time_ns, servers_.size()}, to_bytes("first_contact.servers_evicted"));
      servers_.clear();
    }
  }

  void write_snapshot(Bytes& snapshot) const override { ByteWriter{snapshot}(kSnapshotVersion, servers_); }

  size_t get_state_bytes() const override { return servers_.size() * (sizeof(IpAddress) + 4 * sizeof(void*)); }

 private:
  std::set<IpAddress> servers_;
};

class FirstContactStage final : public Stage {
 public:
  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& /*stream*/, uint32_t /*pipeline_version*/,
                                                    ByteView snapshot) override {
    return std::make_unique<FirstContactProcessor>(snapshot);
  }
};

std::unique_ptr<Stage> create_first_contact_stage(std::string_view settings_json) {
  if (settings_json != "{}") {
    throw std::invalid_argument("the first_contact stage has no settings");
  }
  return std::make_unique<FirstContactStage>();
}

}  // namespace

EAGERPIPE_DEFINE_PLUGIN(create_first_contact_stage);
EAGERPIPE_DECLARE_PAYLOAD_NEED(eagerpipe::PayloadNeed::kNone);
