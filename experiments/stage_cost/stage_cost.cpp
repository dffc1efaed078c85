// Measures each stage's CPU time as a shard sees it: many interleaved streams, so flow state is cold while the frame
// is in cache. The default is an eighth of the streams, at 30 Gb/s in all, of bench/scenarios/kinsale.json.
#include <chrono>
#include <cmath>
#include <ctime>
#include <random>

#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include "pipeline/stage_registry.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe {
namespace {

/// CPU time, so that two builds can share one core, and with it the interference of other programs.
std::chrono::nanoseconds get_thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

struct Options {
  size_t stream_count = 3750;
  double total_mbit_s = 3750;
  size_t frame_bytes = 256U << 10;
  int warmup_s = 20;
  int duration_s = 10;
  size_t stage_count = 4;
  size_t chunks_per_snapshot = 3;
  std::string reassembly_settings = "{}";
};

class BufferOutput final : public StageOutput {
 public:
  BufferOutput() { space_ = buffer_; }

  ByteView take_bytes() { return ByteView(buffer_).first(buffer_.size() - std::exchange(space_, buffer_).size()); }

 private:
  void replace_space(size_t /*min_size*/) override { throw std::length_error("one call's output exceeds the buffer"); }

  Bytes buffer_ = Bytes(64U << 20);
};

struct MeasuredStage {
  std::string type;
  std::unique_ptr<Stage> stage;
  std::unique_ptr<BufferOutput> output = std::make_unique<BufferOutput>();
  std::chrono::nanoseconds time{};
  std::chrono::nanoseconds snapshot_time{};
  uint64_t output_bytes = 0;
};

struct Stream {
  TrafficGenerator generator;
  double bytes_per_s = 0;
  uint64_t sequence = 0;
  std::vector<std::unique_ptr<StreamProcessor>> processors;
};

std::vector<Stream> create_streams(const Options& options, std::vector<MeasuredStage>& stages) {
  const size_t elephant_count = options.stream_count / 750;
  std::mt19937_64 random(1);
  std::lognormal_distribution<double> weight(-0.5, 1);
  std::vector<Stream> streams;
  for (size_t index = 0; index < options.stream_count; ++index) {
    const double share = index < elephant_count ? 0.3 / elephant_count : 0.7 * weight(random) / options.stream_count;
    const double bits_per_s = share * options.total_mbit_s * 1e6;
    Stream& stream = streams.emplace_back(Stream{TrafficGenerator(index, bits_per_s), bits_per_s / 8});
    for (MeasuredStage& stage : stages) {
      stream.processors.push_back(stage.stage->create_processor({"default", std::to_string(index)}, 1, {}));
    }
  }
  return streams;
}

/// As in a cluster, the barrier directly follows a chunk.
void take_snapshots(const Stream& stream, std::vector<MeasuredStage>& stages) {
  for (size_t index = 0; index < stages.size(); ++index) {
    const auto start = get_thread_time();
    Bytes snapshot;
    stream.processors[index]->write_snapshot(snapshot);
    stages[index].snapshot_time += get_thread_time() - start;
  }
}

/// Sends one second of the stream, or `time_factor` seconds during the warm-up, and returns the byte count.
size_t run_chunk(Stream& stream, double time_factor, Bytes& frame, std::vector<MeasuredStage>& stages) {
  const ChunkInfo chunk{
      .sequence = stream.sequence++,
      .byte_count = std::max(static_cast<uint32_t>(stream.bytes_per_s), TrafficGenerator::kMinChunkBytes)};
  stream.generator.start_chunk(chunk.byte_count, time_factor);
  for (size_t offset = 0; offset < chunk.byte_count; offset += frame.size()) {
    const auto part = MutableByteView(frame).first(std::min(frame.size(), chunk.byte_count - offset));
    stream.generator.generate(part);
    ByteView input = part;
    for (size_t index = 0; index < stages.size(); ++index) {
      StreamProcessor& processor = *stream.processors[index];
      MeasuredStage& stage = stages[index];
      const auto start = get_thread_time();
      if (offset == 0) {
        processor.begin_chunk(chunk, *stage.output);
      }
      processor.process(input, *stage.output);
      if (offset + part.size() == chunk.byte_count) {
        processor.finish_chunk(chunk, *stage.output);
      }
      stage.time += get_thread_time() - start;
      input = stage.output->take_bytes();
      stage.output_bytes += input.size();
    }
  }
  return chunk.byte_count;
}

void print_stage(const MeasuredStage& stage, size_t index, const std::vector<Stream>& streams, double input_bytes) {
  size_t state_bytes = 0;
  size_t snapshot_bytes = 0;
  Bytes snapshot;
  for (const Stream& stream : streams) {
    snapshot.clear();
    stream.processors[index]->write_snapshot(snapshot);
    snapshot_bytes += snapshot.size();
    state_bytes += stream.processors[index]->get_state_bytes();
  }
  fmt::print(
      "{:19} {:.3f} ns/byte, of which snapshots {:.3f}; output {:5.2f}%; state {:5.1f} MB, snapshots {:5.1f} MB\n",
      stage.type, (stage.time + stage.snapshot_time).count() / input_bytes, stage.snapshot_time.count() / input_bytes,
      100 * stage.output_bytes / input_bytes, state_bytes / 1e6, snapshot_bytes / 1e6);
}

void measure_stages(const Options& options) {
  constexpr double kWarmupTimeFactor = 6;
  PipelineSpec pipeline = make_default_pipeline();
  pipeline.stages.resize(options.stage_count);
  pipeline.stages[0].settings_json = options.reassembly_settings;
  std::vector<MeasuredStage> stages;
  stages.reserve(pipeline.stages.size());
  for (const StageSpec& spec : pipeline.stages) {
    stages.push_back({spec.type, create_stage(spec)});
  }
  std::vector<Stream> streams = create_streams(options, stages);
  Bytes frame(options.frame_bytes);
  std::mt19937_64 random(2);
  size_t input_bytes = 0;
  for (int second = -options.warmup_s; second < options.duration_s; ++second) {
    if (second == 0) {
      input_bytes = 0;
      for (MeasuredStage& stage : stages) {
        stage.time = stage.snapshot_time = {};
        stage.output_bytes = 0;
      }
    }
    for (Stream& stream : streams) {
      input_bytes += run_chunk(stream, second < -options.warmup_s / 2 ? kWarmupTimeFactor : 1, frame, stages);
      if (random() % options.chunks_per_snapshot == 0) {
        take_snapshots(stream, stages);
      }
    }
  }
  for (size_t index = 0; index < stages.size(); ++index) {
    print_stage(stages[index], index, streams, input_bytes);
  }
}

}  // namespace
}  // namespace eagerpipe

int main(int argc, char** argv) {
  eagerpipe::Options options;
  CLI::App app("Measure each stage's CPU time per byte of capture, over many interleaved streams.");
  app.option_defaults()->always_capture_default();
  app.add_option("--streams", options.stream_count);
  app.add_option("--total-mbit-s", options.total_mbit_s);
  app.add_option("--frame-bytes", options.frame_bytes)->check(CLI::PositiveNumber);
  app.add_option("--warmup-s", options.warmup_s);
  app.add_option("--duration-s", options.duration_s);
  app.add_option("--stages", options.stage_count)->check(CLI::Range(1, 4));
  app.add_option("--chunks-per-snapshot", options.chunks_per_snapshot)->check(CLI::PositiveNumber);
  app.add_option("--reassembly-settings", options.reassembly_settings);
  CLI11_PARSE(app, argc, argv);
  eagerpipe::measure_stages(options);
}
