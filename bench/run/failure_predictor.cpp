#include "bench/run/failure_predictor.h"

#include <algorithm>

namespace eagerpipe::bench {
namespace {

/// Covers the error in the estimate of the run's chunk count.
constexpr double kMargin = 2;
constexpr double kMinObservationS = 1;

const std::map<std::string, double> kLateFractions = {
    {"p50_latency_ms", 0.5}, {"p90_latency_ms", 0.1}, {"p99_latency_ms", 0.01}, {"p999_latency_ms", 0.001}};

}  // namespace

std::optional<std::string> FailurePredictor::find_missed_metric(double time_s, const LoadProgress& progress) {
  if (time_s < scenario_.warmup_s) {
    return std::nullopt;
  }
  samples_[time_s] = progress;
  const auto criterion =
      std::ranges::find_if(scenario_.criteria, [&](const Criterion& item) { return is_missed(item); });
  return criterion == scenario_.criteria.end() ? std::nullopt : std::optional(criterion->metric);
}

bool FailurePredictor::is_missed(const Criterion& criterion) const {
  const size_t class_index =
      std::ranges::find(scenario_.classes, criterion.group, &StreamClass::name) - scenario_.classes.begin();
  const double first_s = samples_.begin()->first;
  const double last_s = samples_.rbegin()->first;
  if (!criterion.max || criterion.interval_s || last_s < first_s + kMinObservationS ||
      (!criterion.group.empty() && class_index == scenario_.classes.size())) {
    return false;
  }
  const auto count_since_warmup = [&](const LoadProgress& progress, uint64_t LoadProgress::Class::*counter) -> double {
    const auto get_count = [&](const LoadProgress& sample) {
      return (criterion.group.empty() ? sample.compute_total() : sample.classes[class_index]).*counter;
    };
    return get_count(progress) - get_count(samples_.begin()->second);
  };
  const LoadProgress& last = samples_.rbegin()->second;
  const double expected_count = count_since_warmup(last, &LoadProgress::Class::due_count) *
                                std::max(1.0, (scenario_.duration_s - first_s) / (last_s - first_s));
  if (criterion.metric == "busy_fraction") {
    // Refusals of chunks that were due in the warm-up do not count.
    const LoadProgress::Class warmup = samples_.begin()->second.compute_total();
    return count_since_warmup(last, &LoadProgress::Class::refused_count) - (warmup.due_count - warmup.accepted_count) >
           kMargin * *criterion.max * expected_count;
  }
  const auto after_deadline = samples_.upper_bound(last_s - *criterion.max / 1e3);
  if (!kLateFractions.contains(criterion.metric) || after_deadline == samples_.begin()) {
    return false;
  }
  const double late_count = count_since_warmup(std::prev(after_deadline)->second, &LoadProgress::Class::due_count) -
                            count_since_warmup(last, &LoadProgress::Class::delivered_count);
  return late_count > kMargin * kLateFractions.at(criterion.metric) * expected_count + 1;
}

}  // namespace eagerpipe::bench
