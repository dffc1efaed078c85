#pragma once

#include <optional>
#include <vector>

#include "bench/check/history.h"

namespace eagerpipe::bench {

/// A history with its results matched to its chunks.
struct RunAnalysis {
  enum class Defect : uint8_t { kDuplicate, kOutOfOrder, kIncorrect };

  struct DefectiveResult {
    Defect defect;
    const ResultRecord* result;
  };

  /// `history` outlives the analysis.
  explicit RunAnalysis(const History& history);

  /// Null if no such chunk became due.
  const ChunkRecord* find_chunk(uint32_t stream_index, uint32_t sequence) const;

  const History& history;
  Scenario scenario;
  /// The arrival of each chunk's first result, by stream index and sequence.
  std::vector<std::vector<double>> delivered_s;
  std::vector<DefectiveResult> defects;
};

/// The chunks and times that one evaluation of a metric covers.
class Selection {
 public:
  /// `group` is empty or one of Scenario::list_groups.
  Selection(const RunAnalysis& run, const std::string& group, std::optional<Range> interval_s);

  const RunAnalysis& get_run() const { return run_; }
  const Range& get_interval_s() const { return interval_s_; }
  /// The part of the interval in which load is offered.
  Range get_load_interval_s() const { return {interval_s_.begin, std::min(interval_s_.end, run_.scenario.duration_s)}; }
  Selection exclude_warmup() const;
  Selection replace_interval(Range interval_s) const;
  /// `is_excluded` is indexed by site, and outlives the result. It replaces the sites of a group.
  Selection exclude_sites(const std::vector<bool>& is_excluded) const;

  bool contains_stream(const StreamRecord& stream) const;
  /// For a chunk of a contained stream.
  bool contains_chunk(const ChunkRecord& chunk) const {
    return interval_s_.contains(chunk.due_s) && is_promoted_.value_or(chunk.is_promoted) == chunk.is_promoted;
  }

  /// Calls `visit(chunk, delivered_s)` for each selected chunk of `stream`, in order.
  template <class Visitor>
  void visit_chunks(const StreamRecord& stream, Visitor&& visit) const {
    if (contains_stream(stream)) {
      const std::vector<double>& delivered_s = run_.delivered_s[stream.index];
      for (size_t sequence = 0; sequence < stream.chunks.size(); ++sequence) {
        if (contains_chunk(stream.chunks[sequence])) {
          visit(stream.chunks[sequence], delivered_s[sequence]);
        }
      }
    }
  }

  template <class Visitor>
  void visit_chunks(Visitor&& visit) const {
    for (const StreamRecord& stream : run_.history.streams) {
      visit_chunks(stream, visit);
    }
  }

 private:
  const RunAnalysis& run_;
  Range interval_s_;
  std::optional<uint32_t> class_index_;
  std::optional<bool> is_promoted_;
  const std::vector<bool>* excluded_sites_ = nullptr;
};

}  // namespace eagerpipe::bench
