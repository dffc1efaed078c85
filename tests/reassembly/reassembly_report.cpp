#include "tests/reassembly/reassembly_report.h"

#include <gtest/gtest.h>
#include <openssl/sha.h>

#include "stages/reassembly/reassembly_stage.h"

namespace eagerpipe::testing {
namespace {

class ReportBuilder final : private StageOutput {
 public:
  void add_chunk(const TestChunk& chunk) {
    RecordType last_type{};
    RecordReader().read(to_bytes(chunk.bytes), *this, [&](RecordView record) {
      add_record(record, chunk.info.sequence);
      last_type = record.type;
    });
    EXPECT_EQ(last_type, RecordType::kChunkSummary);
  }

  ReassemblyReport report;

 private:
  void replace_space(size_t /*min_size*/) override { FAIL(); }

  ReportedFlow& get_flow(uint32_t flow_index) { return report.flows.at(open_flows_.at(flow_index)); }

  void add_record(RecordView record, uint64_t sequence) {
    if (record.type == RecordType::kFlowStart) {
      EXPECT_TRUE(open_flows_.emplace(record.get_body<FlowStartRecord>().flow_index, report.flows.size()).second);
      report.flows.emplace_back();
    } else if (record.type == RecordType::kPayload) {
      const auto body = record.get_body<PayloadRecord>();
      get_flow(body.flow_index).payloads.at(body.direction) += to_text(record.get_tail<PayloadRecord>());
    } else if (record.type == RecordType::kGap) {
      const auto body = record.get_body<GapRecord>();
      get_flow(body.flow_index).payloads.at(body.direction) += "<" + std::to_string(body.byte_count) + ">";
    } else if (record.type == RecordType::kFlowUpdate) {
      ++get_flow(record.get_body<FlowUpdateRecord>().summary.flow_index).update_count;
    } else if (record.type == RecordType::kFlowEnd) {
      const auto body = record.get_body<FlowEndRecord>();
      ReportedFlow& flow = get_flow(body.summary.flow_index);
      static_cast<FlowSummary&>(flow) = body.summary;
      flow.payload_sha256 = body.payload_sha256;
      flow.end_sequence = sequence;
      open_flows_.erase(body.summary.flow_index);
    } else if (record.type == RecordType::kAnomaly) {
      report.anomaly_counts[std::string(to_text(record.get_tail<AnomalyRecord>()))] +=
          record.get_body<AnomalyRecord>().count;
    } else if (record.type == RecordType::kError) {
      report.errors.emplace_back(to_text(record.get_tail<ErrorRecord>()));
    } else if (record.type == RecordType::kFloodSummary) {
      report.summaries.push_back(record.get_body<FloodSummaryRecord>());
    } else if (record.type == RecordType::kSummarizedFlow) {
      report.summarized_flows.push_back(record.get_body<SummarizedFlowRecord>().summary);
    } else if (record.type == RecordType::kCaptureDrops) {
      report.dropped_packet_count += record.get_body<CaptureDropsRecord>().packet_count;
    } else if (record.type != RecordType::kTcpPosition) {
      report.packet_count += record.get_body<ChunkSummaryRecord>().packet_count;
      report.undecoded_packet_count += record.get_body<ChunkSummaryRecord>().undecoded_packet_count;
    }
  }

  /// From flow_index to the index in report.flows.
  std::map<uint32_t, size_t> open_flows_;
};

}  // namespace

ReassemblyReport reassemble(const std::vector<TestChunk>& chunks, std::string_view settings_json) {
  const auto stage = create_reassembly_stage(settings_json);
  StageDriver driver(*stage);
  const std::vector<TestChunk> outputs = driver.run_chunks(chunks);
  StageDriver disturbed(*stage, {.max_call_bytes = 50, .full_output_bytes = 1, .restores_after_each_chunk = true});
  EXPECT_TRUE(disturbed.run_chunks(chunks) == outputs);

  ReportBuilder builder;
  for (const TestChunk& output : outputs) {
    builder.add_chunk(output);
  }
  uint64_t accounted_count = builder.report.undecoded_packet_count;
  for (const ReportedFlow& flow : builder.report.flows) {
    EXPECT_NE(flow.reason, FlowEndReason::kNone);
    accounted_count +=
        flow.counters.directions[kToServer].packet_count + flow.counters.directions[kToClient].packet_count;
  }
  for (const FloodSummaryRecord& summary : builder.report.summaries) {
    accounted_count += summary.packet_counts[kToServer] + summary.packet_counts[kToClient];
  }
  EXPECT_EQ(accounted_count, builder.report.packet_count);
  builder.report.max_state_bytes = driver.max_state_bytes;
  return builder.report;
}

Sha256Digest compute_sha256(std::string_view bytes) {
  Sha256Digest digest;
  SHA256(to_bytes(bytes).data(), bytes.size(), digest.data());
  return digest;
}

}  // namespace eagerpipe::testing
