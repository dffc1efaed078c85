#include <cstring>
#include <filesystem>
#include <optional>

#include <fmt/core.h>
#include <nlohmann/json.hpp>
#include <unistd.h>

#include "base/diagnostics.h"
#include "base/error.h"
#include "capture/chunk_cutter.h"
#include "capture/input_reader.h"
#include "capture/parallel_read.h"
#include "cli/commands.h"
#include "cli/lane_option.h"
#include "cli/standard_output.h"
#include "pipeline/lane_pipeline.h"
#include "pipeline/overlapped_pipeline.h"
#include "pipeline/pipeline_config.h"
#include "stages/classification/classification_stage.h"

namespace eagerpipe {
namespace {

constexpr size_t kReadBytes = 256U << 10;

struct AnalyzeOptions {
  std::string path;
  std::string stream_name;
  std::string config_path;
  std::string tenant = "default";
  /// Each is NAME=FILE.
  std::vector<std::string> indicator_sets;
  uint32_t chunk_bytes = kDefaultChunkBytes;
  uint16_t lane_count = 1;
};

/// Writes result lines to stdout, and keeps the first `error` event's message.
class ResultPrinter {
 public:
  void print(ByteView part) {
    write_to_stdout(to_text(part));
    if (!error_message_) {
      const std::string_view text = to_text(part);
      const size_t line_end = text.rfind('\n') + 1;
      partial_line_ += text.substr(0, line_end);
      if (line_end > 0) {
        find_error(partial_line_);
        partial_line_.clear();
      }
      partial_line_ += text.substr(line_end);
    }
  }

  const std::optional<std::string>& get_error_message() const { return error_message_; }

 private:
  void find_error(const std::string& lines) {
    // Quotes inside JSON strings are escaped, so text from the wire cannot match.
    const char* const match = std::strstr(lines.c_str(), R"("event_type":"error")");
    if (match != nullptr) {
      const size_t start = lines.rfind('\n', match - lines.data()) + 1;
      const auto event = nlohmann::json::parse(lines.substr(start, lines.find('\n', start) - start));
      error_message_ = event.value("/error/message"_json_pointer, "a stage reported an error");
    }
  }

  std::string partial_line_;
  std::optional<std::string> error_message_;
};

std::string get_stream_name(const AnalyzeOptions& options) {
  const std::string base_name = options.path == "-" ? "stdin" : std::filesystem::path(options.path).filename().string();
  return options.stream_name.empty() ? base_name : options.stream_name;
}

/// As in a cluster, a set that is not given is empty.
void add_indicator_sets(const std::vector<std::string>& assignments, PipelineSpec& pipeline) {
  const auto stage = std::ranges::find_if(pipeline.stages, &StageSpec::is_classification);
  const std::set<std::string> tested_names =
      stage != pipeline.stages.end() ? list_tested_set_names(stage->settings_json) : std::set<std::string>();
  std::set<std::string> missing_names = tested_names;
  for (const std::string& assignment : assignments) {
    const std::string name = assignment.substr(0, assignment.find('='));
    if (name == assignment || !tested_names.contains(name)) {
      throw Error(ExitCode::kUsage,
                  fmt::format("--indicators {:?} is invalid; expected NAME=FILE, with a NAME that a rule of --config "
                              "tests, as in dest_ip.in_set = \"NAME\"",
                              assignment));
    }
    stage->indicator_sets.push_back({.name = name, .file_name = assignment.substr(name.size() + 1)});
    missing_names.erase(name);
  }
  for (const std::string& name : missing_names) {
    print_diagnostic("eagerpipe: a rule tests the set {0}, which is empty without --indicators {0}=FILE\n", name);
  }
}

void run_analyze(const AnalyzeOptions& options) {
  check_round_bytes(options.lane_count, options.chunk_bytes);
  ResultPrinter printer;
  const LocalPipeline::ResultHandler print_result = [&](ByteView part) { printer.print(part); };
  const StreamInfo stream_info{.tenant = options.tenant, .name = get_stream_name(options)};
  std::optional<LocalPipeline> pipeline;
  std::optional<LanePipeline> lanes;
  std::optional<OverlappedPipeline> overlapped;
  try {
    PipelineSpec spec =
        options.config_path.empty() ? make_default_pipeline() : read_pipeline_or_rules(options.config_path);
    add_indicator_sets(options.indicator_sets, spec);
    const size_t classification_index =
        std::ranges::find_if(spec.stages, &StageSpec::is_classification) - spec.stages.begin();
    if (std::error_code ignored; options.lane_count > 1) {
      lanes.emplace(spec, stream_info, options.lane_count, print_result);
    } else if (!options.indicator_sets.empty() && classification_index > 0 && options.path != "-" &&
               std::filesystem::is_regular_file(options.path, ignored)) {
      // The results of a pipe must not wait for its next chunk.
      overlapped.emplace(spec, classification_index, stream_info);
    } else {
      pipeline.emplace(spec);
    }
  } catch (const std::invalid_argument& error) {
    throw Error(ExitCode::kBadConfiguration, error.what());
  }
  InputReader reader(options.path);
  LocalPipeline::Stream stream = pipeline ? pipeline->open_stream(stream_info) : LocalPipeline::Stream();
  ChunkCutter cutter(options.chunk_bytes);
  std::exception_ptr read_error;
  for (ChunkInfo info; !info.is_last;) {
    if (const auto chunk = cutter.take_chunk()) {
      info.offset = chunk->offset;
      info.byte_count = chunk->bytes.size();
      info.is_last = chunk->is_last;
      info.is_input_damaged = info.is_last && (read_error || info.offset + info.byte_count == 0);
      if (lanes) {
        lanes->process_chunk(info, cutter.extract_bytes(*chunk));
      } else if (overlapped) {
        overlapped->process_chunk(info, chunk->bytes, print_result);
      } else {
        pipeline->process_chunk(stream, info, chunk->bytes, print_result);
      }
      ++info.sequence;
      continue;
    }
    if (const int descriptor = reader.get_descriptor(); lanes && reader.is_plain()) {
      // For a pipe, each of these calls fails and changes nothing.
      const ByteView bytes = read_chunk_in_parallel(descriptor, ::lseek(descriptor, 0, SEEK_CUR), cutter, false).bytes;
      ::lseek(descriptor, static_cast<off_t>(bytes.size()), SEEK_CUR);
    }
    size_t size = 0;
    try {
      size = reader.read(cutter.get_space(kReadBytes));
    } catch (const Error&) {  // What was read before the damage is still analyzed.
      read_error = std::current_exception();
    }
    size > 0 ? cutter.commit(size) : cutter.finish();
  }
  flush_stdout();
  if (read_error) {
    std::rethrow_exception(read_error);
  }
  if (const auto& message = printer.get_error_message()) {
    throw Error(ExitCode::kBadInput, fmt::format("{}: {}", options.path, *message));
  }
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<AnalyzeOptions>();
  CLI::App* const command = app.add_subcommand("analyze", "Run the pipeline on a capture in one process");
  command->add_option("FILE", options->path, "A pcap or pcapng file, plain, gzip or zstd; - is stdin")->required();
  command->add_option("--chunk-bytes", options->chunk_bytes, "Maximum chunk size")
      ->transform(CLI::AsSizeValue(true))
      ->check(CLI::Range(1U, kMaxChunkBytes))
      ->capture_default_str();
  add_lane_option(*command, options->lane_count);
  command->add_option("--stream", options->stream_name, "Stream name in the results; default: the file's base name");
  command->add_option("--config", options->config_path, "TOML file with [[pipeline.stages]] tables, or with rules");
  command->add_option("--indicators", options->indicator_sets, "An indicator set for the rules; may be repeated")
      ->type_name("NAME=FILE")
      ->allow_extra_args(false);
  command->add_option("--tenant", options->tenant, "Tenant in the results, and for the rules")->capture_default_str();
  command->callback([options] { run_analyze(*options); });
});

}  // namespace
}  // namespace eagerpipe
