#include "bench/check/run_analysis.h"

#include <algorithm>

namespace eagerpipe::bench {

RunAnalysis::RunAnalysis(const History& history)
    : history(history), scenario(parse_scenario(history.scenario_text, history.load_scale)) {
  for (const StreamRecord& stream : history.streams) {
    delivered_s.emplace_back(stream.chunks.size(), kInfinity);
  }
  std::vector<uint32_t> next_sequences(history.streams.size());
  for (const ResultRecord& result : history.results) {
    const ChunkRecord* chunk = find_chunk(result.stream_index, result.sequence);
    if (chunk == nullptr || !chunk->may_have_result() ||
        (history.has_expected_results && chunk->expected_hash != result.hash)) {
      defects.push_back({Defect::kIncorrect, &result});
    }
    if (chunk == nullptr) {
      continue;
    }
    double& first_arrival_s = delivered_s[result.stream_index][result.sequence];
    if (first_arrival_s != kInfinity) {
      defects.push_back({Defect::kDuplicate, &result});
      continue;
    }
    first_arrival_s = result.time_s;
    uint32_t& next_sequence = next_sequences[result.stream_index];
    if (result.sequence != next_sequence) {
      defects.push_back({Defect::kOutOfOrder, &result});
    }
    next_sequence = std::max(next_sequence, result.sequence + 1);
  }
}

const ChunkRecord* RunAnalysis::find_chunk(uint32_t stream_index, uint32_t sequence) const {
  const bool is_known = stream_index < history.streams.size() && sequence < history.streams[stream_index].chunks.size();
  return is_known ? &history.streams[stream_index].chunks[sequence] : nullptr;
}

Selection::Selection(const RunAnalysis& run, const std::string& group, std::optional<Range> interval_s)
    : run_(run), interval_s_(interval_s.value_or(Range{0, kInfinity})) {
  // The rest of a capture is due exactly at the end of the load.
  if (interval_s_.end >= run.scenario.duration_s) {
    interval_s_.end = std::nextafter(interval_s_.end, kInfinity);
  }
  const std::vector<StreamClass>& classes = run.scenario.classes;
  if (const auto position = std::ranges::find(classes, group, &StreamClass::name); position != classes.end()) {
    class_index_ = position - classes.begin();
  } else if (group == "promoted" || group == "not_promoted") {
    is_promoted_ = group == "promoted";
  } else if (!group.empty()) {
    excluded_sites_ = &run.scenario.site_groups.at(group.substr(group.find(':') + 1));
  }
}

Selection Selection::exclude_warmup() const {
  return replace_interval({std::max(interval_s_.begin, run_.scenario.warmup_s), interval_s_.end});
}

Selection Selection::replace_interval(Range interval_s) const {
  Selection selection = *this;
  selection.interval_s_ = interval_s;
  return selection;
}

Selection Selection::exclude_sites(const std::vector<bool>& is_excluded) const {
  Selection selection = *this;
  selection.excluded_sites_ = &is_excluded;
  return selection;
}

bool Selection::contains_stream(const StreamRecord& stream) const {
  return class_index_.value_or(stream.class_index) == stream.class_index &&
         (excluded_sites_ == nullptr || !(*excluded_sites_)[stream.site]);
}

}  // namespace eagerpipe::bench
