// The metrics of docs/benchmarks.md. Each is a pure function of a history.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

namespace eagerpipe::bench {

class Selection;

/// Nothing if there are no samples; may be infinite.
using MetricValue = std::optional<double>;

std::vector<std::string_view> list_metric_names();

/// `name` is one of list_metric_names.
MetricValue compute_metric(std::string_view name, const Selection& selection);

/// The nearest-rank percentile; `fraction` is from 0 to 1. Reorders `values`.
MetricValue compute_percentile(std::vector<double>& values, double fraction);

inline void raise_to(MetricValue& maximum, double value) {
  maximum = std::max(maximum.value_or(value), value);
}

}  // namespace eagerpipe::bench
