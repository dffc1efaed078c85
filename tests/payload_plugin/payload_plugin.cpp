// Writes a `payload` event, with its size and BUILD_NAME, for each payload record.
#include <string>

#include "eagerpipe/analysis_records.h"
#include "eagerpipe/plugin.h"
#include "eagerpipe/record_processor.h"

/// An inline variable with external linkage, which the dynamic linker would share between two builds.
inline std::string build_name = BUILD_NAME;

namespace {

using namespace eagerpipe;

class PayloadProcessor final : public RecordProcessor<PayloadProcessor> {
 public:
  void process_record(const RecordView& record, StageOutput& output) {
    output.write(record.bytes);
    if (record.type == RecordType::kPayload) {
      const std::string size = std::to_string(record.get_tail<PayloadRecord>().size());
      write_custom_event(output, record.get_body<PayloadRecord>().time_ns, nullptr, "payload",
                         R"({"build": ")" + build_name + R"(", "size": )" + size + "}");
    }
  }

  void write_snapshot(Bytes& /*snapshot*/) const override {}
};

class PayloadStage final : public Stage {
 public:
  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& /*stream*/, uint32_t /*pipeline_version*/,
                                                    ByteView /*snapshot*/) override {
    return std::make_unique<PayloadProcessor>();
  }
};

std::unique_ptr<Stage> create_payload_stage(std::string_view /*settings_json*/) {
  return std::make_unique<PayloadStage>();
}

}  // namespace

EAGERPIPE_DEFINE_PLUGIN(create_payload_stage);
#ifdef NEED
EAGERPIPE_DECLARE_PAYLOAD_NEED(PayloadNeed::NEED);
#endif
