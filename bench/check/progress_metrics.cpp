#include "bench/check/progress_metrics.h"

#include <algorithm>
#include <numeric>

#include "bench/check/intervals.h"
#include "bench/check/run_analysis.h"

namespace eagerpipe::bench {
namespace {

/// A window's bytes count as delivered if their results arrive this long after its end.
constexpr double kGracePeriodS = 0.5;
constexpr double kDegradedWindowS = 5;
/// P3 lets a fault stall the streams that it hits for this long.
constexpr double kMaxStallS = 10;

/// When the tap stops waiting for the acceptance of `chunk`.
double get_backlog_end_s(const RunAnalysis& run, const StreamRecord& stream, const ChunkRecord& chunk) {
  if (chunk.accepted_s != kInfinity) {
    return chunk.accepted_s;
  }
  const auto& active_interval_s = run.scenario.classes[stream.class_index].active_interval_s;
  return active_interval_s ? std::min(active_interval_s->end, run.history.end_s) : run.history.end_s;
}

/// The times in which `stream` is under a tap or reader fault.
std::vector<Range> list_client_faults(const Scenario& scenario, const StreamRecord& stream) {
  std::vector<Range> intervals;
  for (const Fault& fault : scenario.faults) {
    const bool hits_site =
        fault.is_tap_action() && fault.action != FaultAction::kSuspendTapTransfers && fault.sites[stream.site];
    if (hits_site || fault.action == FaultAction::kPauseSinkReader) {
      intervals.push_back(fault.interval_s);
    }
  }
  for (const Suspension& suspension : stream.suspensions) {
    if (suspension.sequence < stream.chunks.size()) {
      intervals.push_back(
          {stream.chunks[suspension.sequence].due_s, scenario.faults[suspension.fault_index].interval_s.end});
    }
  }
  return merge_intervals(std::move(intervals));
}

/// The times in which `stream` has a due, undelivered chunk. Within `surges` only accepted chunks count.
std::vector<Range> list_waits(const Selection& selection, const StreamRecord& stream,
                              const std::vector<Range>& surges) {
  const RunAnalysis& run = selection.get_run();
  std::vector<Range> waits;
  selection.visit_chunks(stream, [&](const ChunkRecord& chunk, double delivered_s) {
    Range unaccepted{chunk.due_s, std::min(delivered_s, get_backlog_end_s(run, stream, chunk))};
    for (const Range& surge : surges) {
      if (surge.begin < unaccepted.end && unaccepted.begin < surge.end) {
        waits.push_back({unaccepted.begin, surge.begin});
        unaccepted.begin = surge.end;
      }
    }
    waits.push_back(unaccepted);
    waits.push_back({chunk.accepted_s, std::min(delivered_s, run.history.end_s)});
  });
  return waits;
}

struct WindowTotals {
  size_t chunk_count = 0;
  uint64_t due_bytes = 0;
  uint64_t delivered_bytes = 0;
};

/// Adds the selected chunks of `stream` to `totals`, which is indexed like `windows`. It skips the windows that begin
/// before `min_begin_s`.
void add_to_windows(const Selection& selection, const StreamRecord& stream, const std::vector<Range>& windows,
                    std::vector<WindowTotals>& totals, double min_begin_s = 0) {
  size_t first_index = std::ranges::lower_bound(windows, min_begin_s, {}, &Range::begin) - windows.begin();
  selection.visit_chunks(stream, [&](const ChunkRecord& chunk, double delivered_s) {
    while (first_index < windows.size() && windows[first_index].end <= chunk.due_s) {
      ++first_index;
    }
    for (size_t index = first_index; index < windows.size() && windows[index].begin <= chunk.due_s; ++index) {
      ++totals[index].chunk_count;
      totals[index].due_bytes += chunk.byte_count;
      totals[index].delivered_bytes += delivered_s <= windows[index].end + kGracePeriodS ? chunk.byte_count : 0;
    }
  });
}

void raise_to_degraded_fraction(MetricValue& maximum, const Selection& selection,
                                const std::vector<uint32_t>& stream_indexes, const std::vector<Range>& windows) {
  std::vector<size_t> stream_counts(windows.size());
  std::vector<size_t> degraded_counts(windows.size());
  std::vector<WindowTotals> totals;
  for (const uint32_t stream_index : stream_indexes) {
    totals.assign(windows.size(), {});
    add_to_windows(selection, selection.get_run().history.streams[stream_index], windows, totals);
    for (size_t index = 0; index < windows.size(); ++index) {
      if (totals[index].chunk_count >= 2) {
        ++stream_counts[index];
        degraded_counts[index] += totals[index].delivered_bytes * 5 < totals[index].due_bytes * 4 ? 1 : 0;
      }
    }
  }
  for (size_t index = 0; index < windows.size(); ++index) {
    if (stream_counts[index] > 0) {
      raise_to(maximum, static_cast<double>(degraded_counts[index]) / stream_counts[index]);
    }
  }
}

/// The time from one fault to the next. Faults that start together count as one.
struct FaultPeriod {
  Range interval_s;
  std::vector<uint32_t> unaffected_streams;
  /// Only the windows whose grace period ends in (begin, end] belong to this period.
  Range deadlines_s{0, kInfinity};

  std::vector<Range> list_selected_windows(const Selection& selection, double length_s) const {
    std::vector<Range> windows =
        list_windows(interval_s.begin, length_s, intersect(interval_s, selection.get_load_interval_s()));
    std::erase_if(windows, [this](const Range& window) {
      return window.end + kGracePeriodS <= deadlines_s.begin || window.end + kGracePeriodS > deadlines_s.end;
    });
    return windows;
  }
};

std::vector<FaultPeriod> list_fault_periods(const RunAnalysis& run) {
  std::vector<FaultPeriod> periods;
  for (size_t index = 0; index < run.history.faults.size(); ++index) {
    const double begin_s = run.scenario.faults[index].interval_s.begin;
    const std::vector<uint32_t>& streams = run.history.faults[index].unaffected_streams;
    if (!periods.empty() && periods.back().interval_s.begin == begin_s) {
      std::erase_if(periods.back().unaffected_streams,
                    [&](uint32_t stream) { return !std::ranges::binary_search(streams, stream); });
      continue;
    }
    if (!periods.empty()) {
      periods.back().interval_s.end = begin_s;
    }
    periods.push_back({{begin_s, kInfinity}, streams});
  }
  // The next fault hits chunks of the last window in flight, so that window judges the streams that both faults spare.
  for (size_t index = 1, count = periods.size(); index < count; ++index) {
    FaultPeriod& period = periods[index - 1];
    FaultPeriod overlap{period.interval_s, {}, {period.interval_s.end, kInfinity}};
    std::ranges::set_intersection(period.unaffected_streams, periods[index].unaffected_streams,
                                  std::back_inserter(overlap.unaffected_streams));
    period.deadlines_s.end = period.interval_s.end;
    periods.push_back(std::move(overlap));
  }
  return periods;
}

/// The start of the last fault before `end_s` that has affected the stream; minus infinity without one.
double find_last_hit_s(const RunAnalysis& run, uint32_t stream_index, double end_s) {
  double hit_s = -kInfinity;
  for (size_t index = 0; index < run.history.faults.size(); ++index) {
    const double begin_s = run.scenario.faults[index].interval_s.begin;
    if (begin_s < end_s && !std::ranges::binary_search(run.history.faults[index].unaffected_streams, stream_index)) {
      hit_s = begin_s;
    }
  }
  return hit_s;
}

/// Like add_to_windows, for a stream that may still have a backlog: the results of earlier chunks count too, up to the
/// window's due bytes. A stream that is behind but delivers at its rate has kept its throughput.
void add_throughput_to_windows(const Selection& selection, const StreamRecord& stream,
                               const std::vector<Range>& windows, std::vector<WindowTotals>& totals,
                               double min_begin_s) {
  std::vector<WindowTotals> own_totals(windows.size());
  add_to_windows(selection, stream, windows, own_totals, min_begin_s);
  selection.visit_chunks(stream, [&](const ChunkRecord& chunk, double delivered_s) {
    const auto window = std::ranges::lower_bound(windows, delivered_s - kGracePeriodS, {}, &Range::end);
    if (window != windows.end() && chunk.due_s < window->begin && window->begin < delivered_s - kGracePeriodS) {
      own_totals[window - windows.begin()].delivered_bytes += chunk.byte_count;
    }
  });
  for (size_t index = 0; index < windows.size(); ++index) {
    totals[index].due_bytes += own_totals[index].due_bytes;
    totals[index].delivered_bytes += std::min(own_totals[index].delivered_bytes, own_totals[index].due_bytes);
  }
}

void lower_to_delivered_ratio(MetricValue& minimum, const std::vector<WindowTotals>& totals) {
  for (const WindowTotals& window : totals) {
    if (window.due_bytes > 0) {
      minimum = std::min(minimum.value_or(1), static_cast<double>(window.delivered_bytes) / window.due_bytes);
    }
  }
}

}  // namespace

MetricValue compute_max_stall_s(const Selection& selection) {
  const RunAnalysis& run = selection.get_run();
  std::vector<Range> surges;
  surges.reserve(run.scenario.classes.size());
  for (const StreamClass& stream_class : run.scenario.classes) {
    surges.push_back(stream_class.active_interval_s.value_or(Range{}));
  }
  surges = merge_intervals(std::move(surges));

  MetricValue maximum;
  for (const StreamRecord& stream : run.history.streams) {
    std::vector<Range> waits = list_waits(selection, stream, surges);
    if (waits.empty()) {
      continue;
    }
    raise_to(maximum, 0);
    const std::vector<Range> faults = list_client_faults(run.scenario, stream);
    std::vector<double> results_s = run.delivered_s[stream.index];
    std::ranges::sort(results_s);
    for (Range wait : merge_intervals(std::move(waits))) {
      for (auto result = std::ranges::upper_bound(results_s, wait.begin); wait.begin < wait.end;) {
        const double end_s = result == results_s.end() ? wait.end : std::min(wait.end, *result++);
        raise_to(maximum, measure_outside({wait.begin, end_s}, faults));
        wait.begin = end_s;
      }
    }
  }
  return maximum;
}

MetricValue compute_max_tap_backlog_s(const Selection& selection) {
  const RunAnalysis& run = selection.get_run();
  MetricValue maximum;
  for (const StreamRecord& stream : run.history.streams) {
    selection.visit_chunks(stream, [&](const ChunkRecord& chunk, double /*delivered_s*/) {
      raise_to(maximum, get_backlog_end_s(run, stream, chunk) - chunk.due_s);
    });
  }
  return maximum;
}

MetricValue compute_degraded_stream_fraction(const Selection& selection) {
  std::vector<uint32_t> stream_indexes(selection.get_run().history.streams.size());
  std::iota(stream_indexes.begin(), stream_indexes.end(), 0);
  const Range interval_s = selection.get_load_interval_s();
  MetricValue maximum;
  raise_to_degraded_fraction(maximum, selection, stream_indexes,
                             list_windows(interval_s.begin, kDegradedWindowS, interval_s));
  return maximum;
}

MetricValue compute_degraded_unaffected_fraction(const Selection& selection) {
  MetricValue maximum;
  for (const FaultPeriod& period : list_fault_periods(selection.get_run())) {
    raise_to_degraded_fraction(maximum, selection, period.unaffected_streams,
                               period.list_selected_windows(selection, kDegradedWindowS));
  }
  return maximum;
}

MetricValue compute_min_unaffected_throughput_ratio(const Selection& selection) {
  MetricValue minimum;
  for (const FaultPeriod& period : list_fault_periods(selection.get_run())) {
    const std::vector<Range> windows = period.list_selected_windows(selection, 1);
    std::vector<WindowTotals> totals(windows.size());
    for (const uint32_t stream_index : period.unaffected_streams) {
      add_to_windows(selection, selection.get_run().history.streams[stream_index], windows, totals);
    }
    lower_to_delivered_ratio(minimum, totals);
  }
  return minimum;
}

MetricValue compute_min_spared_throughput_ratio(const Selection& selection) {
  const RunAnalysis& run = selection.get_run();
  MetricValue minimum;
  for (const FaultPeriod& period : list_fault_periods(run)) {
    const std::vector<Range> windows = period.list_selected_windows(selection, 1);
    std::vector<WindowTotals> totals(windows.size());
    std::vector<std::pair<uint32_t, double>> hit_streams;
    for (const uint32_t stream_index : period.unaffected_streams) {
      if (const double hit_s = find_last_hit_s(run, stream_index, period.interval_s.begin); hit_s == -kInfinity) {
        add_to_windows(selection, run.history.streams[stream_index], windows, totals);
      } else {
        hit_streams.emplace_back(stream_index, hit_s);
      }
    }
    // The streams that no fault has hit are judged alone first, so that the others cannot hide their loss.
    lower_to_delivered_ratio(minimum, totals);
    for (const auto& [stream_index, hit_s] : hit_streams) {
      add_throughput_to_windows(selection, run.history.streams[stream_index], windows, totals, hit_s + kMaxStallS);
    }
    lower_to_delivered_ratio(minimum, totals);
  }
  return minimum;
}

}  // namespace eagerpipe::bench
