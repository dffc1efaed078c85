#include "bench/scenario/workload.h"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>
#include <xxhash.h>

#include "base/error.h"
#include "bench/scenario/chunk_schedule.h"
#include "bench/scenario/random.h"

namespace eagerpipe::bench {
namespace {

constexpr double kBytesPerMbit = 1e6 / 8;

/// A slot is one of a class's concurrent streams together with the streams that replace it.
using Slots = std::vector<StreamPlan>;

void draw_rates(const StreamClass& stream_class, Random random, Slots& slots) {
  const std::vector<size_t> ranks = random.draw_permutation(slots.size());
  double total_weight = 0;
  for (size_t index = 0; index < slots.size(); ++index) {
    double weight = 1;
    if (stream_class.distribution == RateDistribution::kLognormal) {
      weight = std::exp(stream_class.shape * std::normal_distribution()(random));
    } else if (stream_class.distribution == RateDistribution::kZipf) {
      weight = std::pow(ranks[index] + 1, -stream_class.shape);
    }
    slots[index].bytes_per_s = weight;
    total_weight += weight;
  }
  for (StreamPlan& slot : slots) {
    slot.bytes_per_s *= stream_class.total_mbit_s * kBytesPerMbit / total_weight;
  }
}

void draw_promotions(const Promotion& promotion, Random random, Slots& slots) {
  const size_t holder_count = promotion.rates_mbit_s.size();
  // The first holder_count elements are promoted; a move swaps one of them with one of the rest.
  std::vector<size_t> order = random.draw_permutation(slots.size());
  std::vector<double> move_times_s(holder_count);
  for (size_t holder = 0; holder < holder_count; ++holder) {
    move_times_s[holder] = slots[order[holder]].interval_s.begin;
  }
  while (holder_count > 0) {
    const size_t holder = std::ranges::min_element(move_times_s) - move_times_s.begin();
    const double begin_s = move_times_s[holder];
    if (begin_s >= slots[0].interval_s.end) {
      return;
    }
    if (!slots[order[holder]].promotions.empty() && holder_count < slots.size()) {
      std::swap(order[holder], order[holder_count + random.draw_index(slots.size() - holder_count)]);
    }
    move_times_s[holder] += random.draw_uniform(promotion.hold_s);
    slots[order[holder]].promotions.push_back(
        {{begin_s, move_times_s[holder]}, promotion.rates_mbit_s[holder] * kBytesPerMbit});
  }
}

}  // namespace

uint64_t hash_stream_name(std::string_view tenant, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), XXH3_64bits(tenant.data(), tenant.size()));
}

Workload::Workload(Scenario scenario) : scenario_(std::move(scenario)) {
  for (uint32_t index = 0; index < scenario_.classes.size(); ++index) {
    if (scenario_.classes[index].distribution == RateDistribution::kCaptures) {
      add_capture_streams(index);
    } else {
      add_generated_streams(index);
    }
  }
  for (uint32_t index = 0; index < streams_.size(); ++index) {
    StreamPlan& stream = streams_[index];
    stream.seed = Random(scenario_.seed, "stream", index)();
    if (!stream_indexes_.try_emplace(hash_stream_name(get_class(stream).tenant, stream.name), index).second) {
      throw Error(ExitCode::kUsage, fmt::format("two streams of one tenant are named {}", stream.name));
    }
  }
  for (uint32_t index = 0; index < scenario_.faults.size(); ++index) {
    if (scenario_.faults[index].action == FaultAction::kSuspendTapTransfers) {
      plan_suspensions(index);
    }
  }
}

std::optional<uint32_t> Workload::find_stream(uint64_t name_hash) const {
  const auto entry = stream_indexes_.find(name_hash);
  return entry == stream_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

StreamPlan Workload::make_stream(uint32_t class_index, size_t slot, size_t slot_count) {
  const Range active_s = scenario_.classes[class_index].active_interval_s.value_or(Range{0, kInfinity});
  const size_t first_site = Random(scenario_.seed, "first site", class_index).draw_index(scenario_.taps.site_count);
  return {.class_index = class_index,
          .site = static_cast<uint32_t>((first_site + slot) % scenario_.taps.site_count),
          .interval_s = {active_s.begin + scenario_.ramp_s * slot / slot_count,
                         std::min(active_s.end, scenario_.duration_s)}};
}

void Workload::add_generated_streams(uint32_t class_index) {
  const StreamClass& stream_class = scenario_.classes[class_index];
  const std::vector<double>& promotion_rates = stream_class.promotion.rates_mbit_s;
  offered_mbit_s_ += std::reduce(promotion_rates.begin(), promotion_rates.end(), stream_class.total_mbit_s);

  Slots slots;
  for (size_t slot = 0; slot < stream_class.count; ++slot) {
    slots.push_back(make_stream(class_index, slot, stream_class.count));
  }
  draw_rates(stream_class, Random(scenario_.seed, "rates", class_index), slots);
  draw_promotions(stream_class.promotion, Random(scenario_.seed, "promotions", class_index), slots);

  Random random(scenario_.seed, "lifetimes", class_index);
  size_t stream_count = 0;
  for (const StreamPlan& slot : slots) {
    for (double open_s = slot.interval_s.begin; open_s < slot.interval_s.end;) {
      const double close_s =
          stream_class.mean_lifetime_s ? open_s + random.draw_exponential(*stream_class.mean_lifetime_s) : kInfinity;
      StreamPlan& stream = streams_.emplace_back(slot);
      stream.name = fmt::format("{}-{}", stream_class.name, stream_count++);
      stream.interval_s = {open_s, std::min(close_s, slot.interval_s.end)};
      stream.is_closed_at_end = close_s < slot.interval_s.end;
      open_s = close_s;
    }
  }
}

void Workload::add_capture_streams(uint32_t class_index) {
  const StreamClass& stream_class = scenario_.classes[class_index];
  std::vector<CaptureFile> files = read_capture_files(stream_class.capture_directory);
  const std::vector<size_t> slots = Random(scenario_.seed, "capture order", class_index)
                                        .draw_permutation(files.size() * stream_class.streams_per_file);
  auto slot = slots.begin();
  for (CaptureFile& file : files) {
    const CaptureFile& capture = captures_.emplace_back(std::move(file));
    for (size_t copy = 0; copy < stream_class.streams_per_file; ++copy) {
      StreamPlan& stream = streams_.emplace_back(make_stream(class_index, *slot++, slots.size()));
      stream.name = fmt::format("{}#{}", capture.name, copy);
      stream.capture = &capture;
      stream.is_closed_at_end = true;
      stream.interval_s.begin = std::min(stream.interval_s.begin, stream.interval_s.end);
      const double span_s = capture.records.back().time_s / scenario_.load_scale;
      stream.bytes_per_s = capture.bytes.size() / std::max(std::min(span_s, stream.interval_s.get_length()), 1e-3);
      offered_mbit_s_ += capture.bytes.size() * scenario_.load_scale / scenario_.duration_s / kBytesPerMbit;
    }
  }
}

void Workload::plan_suspensions(uint32_t fault_index) {
  struct Candidate {
    double due_s;
    StreamPlan* stream;
    uint32_t sequence;
  };
  const Fault& fault = scenario_.faults[fault_index];
  std::vector<Candidate> candidates;
  for (StreamPlan& stream : streams_) {
    if (stream.class_index != fault.class_index || !fault.sites[stream.site]) {
      continue;
    }
    const auto schedule = create_chunk_schedule(scenario_, stream);
    uint32_t sequence = 0;
    auto chunk = schedule->take_chunk();
    for (; chunk && chunk->due_s < fault.interval_s.begin; ++sequence) {
      chunk = schedule->take_chunk();
    }
    if (chunk && fault.interval_s.contains(chunk->due_s)) {
      candidates.push_back({chunk->due_s, &stream, sequence});
    }
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::due_s);
  candidates.resize(std::min(candidates.size(), fault.stream_count));
  for (const Candidate& candidate : candidates) {
    candidate.stream->suspensions.push_back({fault_index, candidate.sequence});
  }
}

}  // namespace eagerpipe::bench
