#include "bench/check/tail_report.h"

#include <fmt/format.h>

#include "bench/check/healthy_sites.h"
#include "routing/cluster_map.h"
#include "tracing/tail_analysis.h"

namespace eagerpipe::bench {
namespace {

struct TracedChunk {
  const StreamRecord* stream;
  const ChunkRecord* chunk;
  CriticalPath path;
};

TraceSet collect_traces(const RunAnalysis& run) {
  std::vector<std::string> roles{std::string(kIngressRole)};
  std::ranges::transform(run.scenario.cluster.pipeline.stages, std::back_inserter(roles), &StageSpec::role);
  roles.emplace_back(kSinkRole);
  TraceSet traces(std::move(roles));
  for (const NodeRecord& node : run.history.nodes) {
    traces.add_events(node.name, node.role, node.trace_events);
  }
  return traces;
}

std::vector<TracedChunk> list_traced_chunks(const RunAnalysis& run, const TraceSet& traces) {
  std::vector<TracedChunk> chunks;
  for (const ResultRecord& result : run.history.results) {
    auto path = traces.find_critical_path(result.trace_key);
    if (const ChunkRecord* chunk = path ? run.find_chunk(result.stream_index, result.sequence) : nullptr) {
      path->extend(from_seconds(chunk->due_s).count(), from_seconds(result.time_s).count());
      chunks.push_back({&run.history.streams[result.stream_index], chunk, *std::move(path)});
    }
  }
  return chunks;
}

}  // namespace

Report describe_tails(const RunAnalysis& run) {
  const TraceSet traces = collect_traces(run);
  const std::vector<TracedChunk> chunks = list_traced_chunks(run, traces);
  const auto describe_selection = [&](const Selection& selection) {
    std::vector<CriticalPath> paths;
    for (const TracedChunk& traced : chunks) {
      if (selection.contains_stream(*traced.stream) && selection.contains_chunk(*traced.chunk)) {
        paths.push_back(traced.path);
      }
    }
    return Report(traces.describe_tail(std::move(paths)));
  };
  Report tails = Report::object();
  const std::vector<bool> is_starved = find_starved_sites(run);
  for (const StreamClass& stream_class : run.scenario.classes) {
    const Selection selection = Selection(run, stream_class.name, {}).exclude_warmup();
    tails[stream_class.name] = describe_selection(selection);
    if (run.history.remote_host_count > 0 && std::ranges::count(is_starved, true) > 0) {
      tails[stream_class.name + " from healthy sites"] = describe_selection(selection.exclude_sites(is_starved));
    }
  }
  for (const Criterion& criterion : run.scenario.criteria) {
    if (criterion.metric.ends_with("_latency_ms") && criterion.interval_s) {
      tails[fmt::format("{} from {} to {} s", criterion.group.empty() ? "all" : criterion.group,
                        criterion.interval_s->begin, criterion.interval_s->end)] =
          describe_selection(Selection(run, criterion.group, criterion.interval_s));
    }
  }
  return tails;
}

std::string format_chunk_waits(const RunAnalysis& run) {
  const TraceSet traces = collect_traces(run);
  std::string lines;
  for (const auto& [stream, chunk, path] : list_traced_chunks(run, traces)) {
    Report waits = Report::array();
    for (size_t index = 1; index < path.steps.size(); ++index) {
      const CriticalPath::Step& step = path.steps[index];
      const int64_t wait_us = (step.time_ns - path.steps[index - 1].time_ns) / 1000;
      waits.push_back(Report::array({traces.get_node_name(step), get_name(step.queue), wait_us}));
    }
    const Report line = {{"stream_name", stream->name}, {"site", stream->site},  {"due_s", chunk->due_s},
                         {"bytes", chunk->byte_count},  {"weight", path.weight}, {"waits_us", waits}};
    lines += line.dump(-1, ' ', false, Report::error_handler_t::replace) + '\n';
  }
  return lines;
}

}  // namespace eagerpipe::bench
