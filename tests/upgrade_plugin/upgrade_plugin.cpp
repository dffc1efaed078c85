// Adds a `flow_number` event to each flow, with the plugin's build and a count that its snapshot carries.
#include <csignal>

#include "eagerpipe/analysis_records.h"
#include "eagerpipe/plugin.h"
#include "eagerpipe/record_processor.h"

extern "C" int get_library_build_number();

namespace {

using namespace eagerpipe;

constexpr uint8_t kSnapshotVersion = 1;

class FlowNumberProcessor final : public RecordProcessor<FlowNumberProcessor> {
 public:
  explicit FlowNumberProcessor(ByteView snapshot) {
    read_snapshot(snapshot, kSnapshotVersion, [this](ByteReader& reader) { reader(flow_count_); });
  }

  void process_record(const RecordView& record, StageOutput& output) {
    output.write(record.bytes);
    if (record.type == RecordType::kFlowStart) {
      const auto start = record.get_body<FlowStartRecord>();
      const std::string json =
          R"({"build":)" + std::to_string(BUILD_NUMBER) + R"(,"count":)" + std::to_string(++flow_count_) + "}";
      write_custom_event(output, start.time_ns, &start.identity, "flow_number", json);
    }
  }

  void write_snapshot(Bytes& snapshot) const override { ByteWriter{snapshot}(kSnapshotVersion, flow_count_); }

 private:
  uint64_t flow_count_ = 0;
};

class FlowNumberStage final : public Stage {
 public:
  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& /*stream*/, uint32_t /*pipeline_version*/,
                                                    ByteView snapshot) override {
    return std::make_unique<FlowNumberProcessor>(snapshot);
  }
};

std::unique_ptr<Stage> create_flow_number_stage(std::string_view settings_json) {
  if (settings_json.find("crash") != std::string_view::npos) {
    std::raise(SIGSEGV);
  }
  if (get_library_build_number() != BUILD_NUMBER) {
    throw std::logic_error("the plugin runs with the library of another build");
  }
  return std::make_unique<FlowNumberStage>();
}

}  // namespace

EAGERPIPE_DEFINE_PLUGIN(create_flow_number_stage);
