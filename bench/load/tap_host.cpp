#include "bench/load/tap_host.h"

#include <cmath>
#include <deque>
#include <mutex>

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "base/files.h"
#include "bench/load/stream_sender.h"
#include "bench/load/tap_site.h"

namespace eagerpipe::bench {
namespace {

/// Chunks that are due within this time share one wake-up. The wait counts toward their latency.
constexpr Duration kMinWakeInterval = 500us;
constexpr Duration kProgressInterval = 20ms;
/// Each keeps a thread about a quarter busy, which leaves room for bursts.
constexpr double kBytesPerSecondPerThread = 6e8;
constexpr double kChunksPerSecondPerThread = 80'000;
/// Each site has its own transport, with timers and keepalives.
constexpr double kSitesPerThread = 250;
/// Encryption doubles the work of a thread.
constexpr double kTlsLoadFactor = 2;
constexpr double kPreallocatedBytesPerThread = 128U << 20;

/// One thread serves this many streams that flush or reconnect at once, or their bytes, in about 2 ms.
constexpr double kBurstStreamsPerThread = 2500;
constexpr double kBurstBytesPerThread = 8e6;

/// The threads that `stream` needs to stay on schedule when it flushes or reconnects together with many others.
double estimate_burst_load(const Scenario& scenario, const StreamPlan& stream) {
  const StreamClass& stream_class = scenario.classes[stream.class_index];
  if (stream_class.is_phase_aligned) {
    const double chunk_bytes =
        std::min<double>(stream_class.max_chunk_bytes, stream.bytes_per_s * stream_class.flush_interval_s);
    return 1 / kBurstStreamsPerThread + chunk_bytes / kBurstBytesPerThread;
  }
  double reconnect_probability = 0;
  for (const Fault& fault : scenario.faults) {
    if (fault.is_tap_action() && fault.sites[stream.site]) {
      reconnect_probability = 1;
    } else if (std::ranges::count(fault.roles, kIngressRole) > 0) {
      const double node_count = scenario.cluster.roles.at(std::string(kIngressRole)).node_count;
      reconnect_probability = std::max(reconnect_probability, fault.nodes_per_role / node_count);
    }
  }
  return reconnect_probability / kBurstStreamsPerThread;
}

/// In threads.
double estimate_load(const Scenario& scenario, const StreamPlan& stream) {
  const StreamClass& stream_class = scenario.classes[stream.class_index];
  const double duration_s = scenario.duration_s;
  double bytes_per_s = stream.bytes_per_s;
  for (const PromotionPeriod& promotion : stream.promotions) {
    bytes_per_s += promotion.bytes_per_s * std::min(1.0, promotion.interval_s.get_length() / duration_s);
  }
  const double chunks_per_s = std::max(bytes_per_s / stream_class.max_chunk_bytes, 1 / stream_class.flush_interval_s);
  const double load = std::max(bytes_per_s / kBytesPerSecondPerThread + chunks_per_s / kChunksPerSecondPerThread,
                               estimate_burst_load(scenario, stream));
  return stream_class.mean_lifetime_s ? load * stream.interval_s.get_length() / duration_s : load;
}

}  // namespace

class TapHost::TapThread {
 public:
  TapThread(const Workload& workload, const DeliveryCounters& deliveries, const ClusterAccess& access)
      : thread_(access, access.tap_credentials[0]),
        context_{thread_.get_loop(), workload, deliveries},
        event_timer_(thread_.get_loop(), [this] { handle_events(); }),
        progress_timer_(thread_.get_loop(), [this] { publish_progress(); }) {
    context_.progress.classes.resize(workload.get_scenario().classes.size());
  }

  ~TapThread() { thread_.stop(); }

  void add_stream(uint32_t stream_index, const ClusterAccess& access) {
    const Scenario& scenario = context_.workload.get_scenario();
    const StreamPlan& stream = context_.workload.get_streams()[stream_index];
    const StreamClass& stream_class = scenario.classes[stream.class_index];
    const double delay_ms = draw_tap_delay_ms(context_.workload, stream);
    TapSite& site = sites_
                        .try_emplace({stream.site, stream_class.tenant, delay_ms}, thread_, scenario, stream.site,
                                     access.tap_credentials.at(stream.class_index), delay_ms)
                        .first->second;
    StreamSender& sender = senders_.emplace_back(context_, site.get_client(), stream_index);
    events_.emplace(sender.get_event_time_s(), &sender);
  }

  /// `load` is in threads.
  void connect(double load) {
    publish_progress();
    thread_.start(static_cast<size_t>(std::min(load, 1.0) * kPreallocatedBytesPerThread));
  }

  void start(const RunClock& clock) {
    thread_.call([&] {
      context_.clock = clock;
      thread_.measure_cpu(clock, context_.workload.get_scenario());
      for (auto& [key, site] : sites_) {
        site.schedule_faults(clock);
      }
      event_timer_.start_at(clock.origin);
      progress_timer_.start_periodic(kProgressInterval);
    });
  }

  LoadProgress get_progress() const {
    const std::lock_guard lock(progress_mutex_);
    return published_progress_;
  }

  void stop(History& history) {
    thread_.stop();
    history.generator_cpu_s += thread_.get_cpu_s();
    // A chunk that was due but never noticed must not vanish from the history.
    handle_events();
    for (StreamSender& sender : senders_) {
      history.streams.push_back(sender.take_record());
    }
  }

 private:
  /// Removes and returns up to kPrefetchGroupSize senders whose events are due at `now_s`, and loads their state.
  absl::InlinedVector<StreamSender*, kPrefetchGroupSize> take_due_senders(double now_s) {
    absl::InlinedVector<StreamSender*, kPrefetchGroupSize> senders;
    auto end = events_.begin();
    for (; end != events_.end() && end->first <= now_s && senders.size() < kPrefetchGroupSize; ++end) {
      prefetch_object(senders.emplace_back(end->second));
    }
    events_.erase(events_.begin(), end);
    prefetch_group(senders, 2, [](const StreamSender* sender, size_t depth) { sender->prefetch_for_event(depth); });
    return senders;
  }

  void handle_events() {
    const TimePoint now = thread_.get_loop().refresh_time();
    const double now_s = context_.clock.to_time_s(now);
    while (!events_.empty() && events_.begin()->first <= now_s) {
      for (StreamSender* sender : take_due_senders(now_s)) {
        sender->handle_event(now_s);
        if (const double time_s = sender->get_event_time_s(); time_s != kInfinity) {
          events_.emplace_hint(events_.end(), time_s, sender);
        }
      }
    }
    if (!events_.empty()) {
      event_timer_.start_at(std::max(now + kMinWakeInterval, context_.clock.to_time_point(events_.begin()->first)));
    }
  }

  void publish_progress() {
    const std::lock_guard lock(progress_mutex_);
    published_progress_ = context_.progress;
  }

  ClientThread thread_;
  SenderContext context_;
  /// By site, tenant and delay.
  std::map<std::tuple<uint32_t, std::string_view, double>, TapSite> sites_;
  std::deque<StreamSender> senders_;
  /// By due time. Periodic streams touch only the two ends of this tree, where a heap would miss the cache at each
  /// level.
  absl::btree_multimap<double, StreamSender*> events_;
  Timer event_timer_;
  Timer progress_timer_;
  mutable std::mutex progress_mutex_;
  LoadProgress published_progress_;
};

TapHost::TapHost(const Workload& workload, const DeliveryCounters& deliveries, const ClusterAccess& access,
                 size_t host_index, size_t host_count) {
  // A forked process does not inherit the size of the descriptor table.
  raise_descriptor_limit();
  const std::vector<StreamPlan>& streams = workload.get_streams();
  const double load_factor = access.authority_pem.empty() ? 1 : kTlsLoadFactor;
  const double sites_per_stream = static_cast<double>(workload.get_scenario().taps.site_count) / streams.size();
  const auto get_load = [&](uint32_t index) {
    return load_factor * estimate_load(workload.get_scenario(), streams[index]) +
           std::min(sites_per_stream, 1.0) / kSitesPerThread;
  };
  std::vector<uint32_t> indexes;
  double total_load = 1e-9;
  for (uint32_t index = 0; index < streams.size(); ++index) {
    if (streams[index].site % host_count == host_index) {
      indexes.push_back(index);
      total_load += get_load(index);
    }
  }
  const size_t thread_count =
      std::min<double>(std::ceil(total_load), std::max(1U, std::thread::hardware_concurrency()));
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(std::make_unique<TapThread>(workload, deliveries, access));
  }
  // Equal shares of the load in order of site, so that few sites have connections on two threads.
  std::ranges::stable_sort(indexes, {}, [&](uint32_t index) { return streams[index].site; });
  double assigned_load = 0;
  for (const uint32_t index : indexes) {
    const auto thread_index = static_cast<size_t>((assigned_load + get_load(index) / 2) / total_load * thread_count);
    threads_[std::min(thread_index, thread_count - 1)]->add_stream(index, access);
    assigned_load += get_load(index);
  }
  for (const auto& thread : threads_) {
    thread->connect(total_load / static_cast<double>(thread_count));
  }
}

TapHost::~TapHost() = default;

void TapHost::start(const RunClock& clock) {
  for (const auto& thread : threads_) {
    thread->start(clock);
  }
}

LoadProgress TapHost::get_progress() const {
  LoadProgress progress;
  for (const auto& thread : threads_) {
    progress.merge(thread->get_progress());
  }
  return progress;
}

void TapHost::stop(History& history) {
  for (const auto& thread : threads_) {
    thread->stop(history);
  }
}

}  // namespace eagerpipe::bench
