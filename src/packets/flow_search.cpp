#include "packets/flow_search.h"

#include <algorithm>
#include <set>

#include "stages/packet_parsing/capture_reader.h"

namespace eagerpipe {
namespace {

using AssignedFlow = FlowAssigner::AssignedFlow;

/// Events round times down to this.
constexpr int64_t kMicrosecondNs = 1000;
/// A window grows by this much more than it must, so that most short flows need one pass.
constexpr int64_t kMarginNs = 3 * kSecondNs;
/// A capture's packets may be this far out of order.
constexpr int64_t kReorderingNs = kSecondNs;

/// Sequences from `first` and before `end`.
struct Window {
  uint64_t first = 0;
  uint64_t end = 0;

  bool includes(const Window& other) const { return first <= other.first && other.end <= end; }
};

struct Search {
  const FlowEvent* event = nullptr;
  /// The chunks to read in the next pass.
  Window window;
  /// Without it, the flow is taken to have all records of its endpoints between its offsets.
  bool needs_flows = false;
  bool is_done = false;
  std::vector<RecordPosition> records;
};

class FlowSearch {
 public:
  FlowSearch(PacketSource& source, const ReassemblySettings& settings, StreamReport& report)
      : source_(source), settings_(settings), report_(report) {}

  FlowSearchResult run(std::span<const FlowEvent> events) && {
    set_flow_hashes(events);
    for (const FlowEvent& event : events) {
      searches_.push_back(
          {&event, event.records ? find_offsets(*event.records) : find_first_window(event), !event.records});
    }
    while (!std::ranges::all_of(searches_, &Search::is_done)) {
      run_pass();
    }
    for (Search& search : searches_) {
      result_.record_counts.push_back(search.records.size());
      result_.records.insert(result_.records.end(), search.records.begin(), search.records.end());
      search.records = std::vector<RecordPosition>();
    }
    std::ranges::sort(result_.records);
    result_.records.erase(std::unique(result_.records.begin(), result_.records.end()), result_.records.end());
    visit_windows(drop_windows_, [this](const ChunkLocation& location) { report_.add_drops(location); });
    visit_windows(needed_windows_, [this](const ChunkLocation& location) { report_missing(location); });
    return std::move(result_);
  }

 private:
  void set_flow_hashes(std::span<const FlowEvent> events) {
    std::set<uint64_t> hashes;
    std::ranges::transform(events, std::inserter(hashes, hashes.end()), &FlowEvent::endpoint_hash);
    // So many flows would match nearly every filter.
    if (hashes.size() <= ListChunks::kMaxFlowCount) {
      source_.set_flow_hashes({hashes.begin(), hashes.end()});
    }
  }

  int64_t get_timeout_ns(const FlowEvent& event) const {
    return static_cast<int64_t>(event.is_tcp ? settings_.tcp_timeout_ns : settings_.other_timeout_ns) + kReorderingNs;
  }

  int64_t get_closed_timeout_ns(const FlowEvent& event) const {
    return std::min<int64_t>(get_timeout_ns(event), kClosedTimeoutNs + kReorderingNs);
  }

  /// Returns the first sequence for which `is_reached` holds, or the end. It must hold for all later ones too.
  uint64_t search_sequence(absl::FunctionRef<bool(const ChunkSpan&)> is_reached) {
    uint64_t first = 0;
    uint64_t end = source_.get_end_sequence();
    for (const ChunkSpan& span : source_.get_spans()) {
      if (is_reached(span)) {
        end = std::min(end, span.end_sequence);
      } else {
        first = std::max(first, span.end_sequence);
      }
    }
    while (first < end) {
      const ChunkSpan middle = source_.locate_chunk(first + (end - first) / 2).span;
      is_reached(middle) ? end = middle.first_sequence : first = middle.end_sequence;
    }
    return first;
  }

  Window find_offsets(const FlowEvent::Records& records) {
    const auto find_offset = [this](uint64_t offset) {
      return search_sequence([offset](const ChunkSpan& span) { return span.end_offset > offset; });
    };
    Window window{find_offset(records.first_offset), find_offset(records.last_offset)};
    // The last record may end in a later chunk.
    for (bool is_unfinished = true; is_unfinished;) {
      const ChunkLocation location = source_.locate_chunk(window.end);
      window.end = location.is_tail() ? window.end + 1 : location.span.end_sequence;
      const ChunkDescriptor* chunk = location.chunk ? &location.chunk->descriptor : nullptr;
      is_unfinished = chunk != nullptr && !chunk->is_last && window.end < source_.get_end_sequence() &&
                      (chunk->end_state.is_known() ? chunk->end_state.load_reader().get_offset() <= records.last_offset
                                                   : chunk->get_end_offset() <= records.last_offset + kMaxRecordBytes);
    }
    return window;
  }

  /// Returns the last chunk up to the event's that may have the packet at its time. If there is none, that packet is in
  /// a gap, or the event's time is not a packet's.
  uint64_t find_anchor(const FlowEvent& event) {
    const TimeRange times{event.time_ns, event.time_ns + kMicrosecondNs - 1};
    const std::vector<ChunkSpan>& spans = source_.get_spans();
    for (auto span = spans.rbegin(); span != spans.rend(); ++span) {
      for (uint64_t end = std::min(span->end_sequence - 1, event.sequence) + 1;
           span->times.overlaps(times) && end > span->first_sequence; --end) {
        const ChunkLocation location = source_.locate_chunk(end - 1);
        if (location.span.times.overlaps(times) && (!location.chunk || may_have_flow(*location.chunk, true))) {
          return end - 1;
        }
      }
    }
    const std::vector<ChunkLocation> gaps = source_.list_gaps();
    for (auto gap = gaps.rbegin(); gap != gaps.rend(); ++gap) {
      if (gap->span.first_sequence <= event.sequence && gap->span.times.overlaps(times)) {
        return std::min(gap->span.end_sequence - 1, event.sequence);
      }
    }
    return std::min(event.sequence, source_.get_end_sequence());
  }

  Window find_first_window(const FlowEvent& event) {
    const uint64_t anchor = find_anchor(event);
    return extend_window(
        {anchor, anchor + 1},
        {event.time_ns - get_timeout_ns(event) - kMarginNs,
         event.time_ns + (event.is_tcp ? get_closed_timeout_ns(event) : get_timeout_ns(event)) + kMarginNs});
  }

  /// Extends `window` in both directions up to a chunk whose packets are all outside `times`. Whole spans are passed
  /// without their descriptors.
  Window extend_window(Window window, const TimeRange& times) {
    const std::vector<ChunkSpan>& spans = source_.get_spans();
    const auto is_before = [&](const ChunkSpan& span) {
      return span.times.max_ns < times.min_ns && !span.times.is_empty();
    };
    const auto is_after = [&](const ChunkSpan& span) {
      return span.times.min_ns > times.max_ns && !span.times.is_empty();
    };
    for (auto span = spans.rbegin(); span != spans.rend(); ++span) {
      if (span->end_sequence >= window.first && span->times.min_ns >= times.min_ns) {
        window.first = std::min(window.first, span->first_sequence);
      }
    }
    for (const ChunkSpan& span : spans) {
      if (span.first_sequence <= window.end && span.times.max_ns <= times.max_ns) {
        window.end = std::max(window.end, span.end_sequence);
      }
    }
    for (ChunkSpan span; window.first > 0 && !is_before(span = source_.locate_chunk(window.first - 1).span);) {
      window.first = span.first_sequence;
    }
    for (ChunkSpan span;
         window.end < source_.get_end_sequence() && !is_after(span = source_.locate_chunk(window.end).span);) {
      window.end = span.end_sequence;
    }
    return window;
  }

  static bool may_have_flow(const LocatedChunk& chunk, bool has_fragments) {
    return (chunk.may_have_flow && !chunk.descriptor.summary.times.is_empty()) ||
           (has_fragments && chunk.descriptor.summary.has_fragments);
  }

  /// Visits each location in the union of `windows` once, in order.
  void visit_windows(std::vector<Window> windows, absl::FunctionRef<void(const ChunkLocation&)> visitor) {
    std::ranges::sort(windows, {}, &Window::first);
    uint64_t sequence = 0;
    for (const Window& window : windows) {
      sequence = std::max(sequence, window.first);
      for (uint64_t prefetched = 0; sequence < window.end;) {
        if (sequence >= prefetched) {
          source_.prefetch_chunks(sequence, window.end);
          prefetched = sequence + ListChunks::kMaxSequenceCount;
        }
        const ChunkLocation location = source_.locate_chunk(sequence);
        visitor(location);
        sequence = location.span.end_sequence;
      }
    }
  }

  void run_pass() {
    FlowAssigner assigner(settings_);
    std::vector<Window> windows;
    for (const Search& search : searches_) {
      // The endpoints of all searches count, so that a chunk without a match is never needed again.
      assigner.add_endpoints(search.event->endpoint_hash, !search.is_done && search.needs_flows);
      if (!search.is_done) {
        // The flow continues in a neighbor with far other times if the capture's clock has stepped between the two.
        const auto [first, end] = search.window;
        windows.push_back(search.needs_flows ? Window{first - std::min<uint64_t>(first, 1), end + 1} : search.window);
      }
    }
    std::vector<uint64_t> sequences;
    visit_windows(windows, [&](const ChunkLocation& location) {
      const uint64_t sequence = location.span.first_sequence;
      if (location.chunk && may_have_flow(*location.chunk, has_fragments_) &&
          !unrelated_sequences_.contains(sequence)) {
        sequences.push_back(sequence);
      }
    });
    std::set<uint64_t> unrelated_sequences(sequences.begin(), sequences.end());
    uint64_t last_sequence = UINT64_MAX;
    source_.read_packets(
        sequences,
        [&](const ArchivedPacket& packet) {
          if (assigner.add_packet(packet) && std::exchange(last_sequence, packet.sequence) != packet.sequence) {
            unrelated_sequences.erase(packet.sequence);
          }
        },
        [&](const MissingRange& range) { failed_chunks_.emplace(range.span.first_sequence, range); });
    unrelated_sequences_.merge(unrelated_sequences);
    if (assigner.has_fragments() && !std::exchange(has_fragments_, true)) {
      return;
    }
    assigner.finish();
    for (Search& search : searches_) {
      if (!search.is_done) {
        const FlowAssigner::Endpoints& endpoints = assigner.get_endpoints(search.event->endpoint_hash);
        search.event->records ? update_by_offsets(search, endpoints) : update_by_time(search, endpoints);
      }
    }
  }

  void update_by_offsets(Search& search, const FlowAssigner::Endpoints& endpoints) {
    const FlowEvent& event = *search.event;
    const auto [first_offset, last_offset, count] = *event.records;
    const auto [begin, end] =
        std::pair(std::ranges::lower_bound(endpoints.records, first_offset, {}, &RecordPosition::offset),
                  std::ranges::upper_bound(endpoints.records, last_offset, {}, &RecordPosition::offset));
    search.records.assign(begin, std::max(begin, end));
    if (!search.needs_flows && search.records.size() > count) {
      // Another flow of these endpoints overlaps. Which packets it has can depend on those before this flow.
      search.needs_flows = true;
      search.window = extend_window(search.window, {event.time_ns - get_timeout_ns(event), event.time_ns});
      return;
    }
    for (const auto& [serial_number, flow] : endpoints.flows) {
      std::vector<RecordPosition> records;
      for (const FlowAssigner::TimedRecord& record : flow.records) {
        if (record.position.offset >= first_offset && record.position.offset <= last_offset) {
          records.push_back(record.position);
        }
      }
      if (search.records.size() > count && records.size() >= count && !records.empty() &&
          records.front().offset == first_offset) {
        search.records = std::move(records);
      }
    }
    const Window window = find_offsets(*event.records);
    finish_search(search, window, search.records.size() == count ? Window{} : window);
  }

  /// Several flows tie only if a capture repeats its packets with their times.
  static std::vector<const AssignedFlow*> choose_flows(const FlowEvent& event,
                                                       const FlowAssigner::Endpoints& endpoints) {
    // The distance in microseconds from the nearest packet, whether the network differs, and the chunks since it.
    using Rank = std::tuple<int64_t, bool, uint64_t>;
    std::multimap<Rank, const AssignedFlow*> flows;
    for (const auto& [serial_number, flow] : endpoints.flows) {
      std::optional<Rank> rank;
      for (const auto& [position, time_ns] : flow.records) {
        if (position.sequence <= event.sequence || !rank) {
          const Rank own{std::abs(time_ns / kMicrosecondNs - event.time_ns / kMicrosecondNs),
                         flow.vlan_ids != event.vlan_ids || flow.tunnel_id != event.tunnel_id,
                         event.sequence - position.sequence};
          rank = std::min(rank.value_or(own), own);
        }
      }
      flows.emplace(*rank, &flow);
    }
    std::vector<const AssignedFlow*> chosen;
    for (const auto& [rank, flow] : flows) {
      const Rank& best = flows.begin()->first;
      if (std::get<0>(rank) != std::get<0>(best) || std::get<1>(rank) != std::get<1>(best)) {
        break;
      }
      if (rank != best && (!event.has_interval || std::get<2>(best) > 0)) {
        break;
      }
      chosen.push_back(flow);
      // The event of a flow's end may be in the chunk in which the flow's repetition starts.
      if (rank != best) {
        break;
      }
    }
    return chosen;
  }

  void update_by_time(Search& search, const FlowAssigner::Endpoints& endpoints) {
    const FlowEvent& event = *search.event;
    const std::vector<const AssignedFlow*> flows = choose_flows(event, endpoints);
    search.records.clear();
    if (flows.empty()) {
      return finish_search(search, search.window, search.window);
    }
    TimeRange times;
    for (const AssignedFlow* flow : flows) {
      for (const auto& [position, time_ns] : flow->records) {
        search.records.push_back(position);
        times.extend({time_ns, time_ns});
      }
    }
    std::ranges::sort(search.records);
    const Window own{search.records.front().sequence, search.records.back().sequence + 1};
    const bool is_closed = std::ranges::all_of(flows, &AssignedFlow::is_closed);
    const TimeRange needed_times{times.min_ns - get_timeout_ns(event),
                                 times.max_ns + (is_closed ? get_closed_timeout_ns(event) : get_timeout_ns(event))};
    Window needed = extend_window(own, needed_times);
    if (!search.window.includes(needed)) {
      // The margin grows with the flow, so the passes together read it only a few times.
      const int64_t margin_ns = std::min((times.max_ns - times.min_ns) / 2, kMaxTimeNs / 8) * 2 + kMarginNs;
      const Window wider = extend_window(needed, {needed_times.min_ns - margin_ns, needed_times.max_ns + margin_ns});
      search.window = {std::min(search.window.first, wider.first), std::max(search.window.end, wider.end)};
      return;
    }
    result_.reaches_tail |= needed.end >= source_.get_end_sequence() && !is_closed;
    // Only a retransmission of its SYN could precede such a flow.
    if (std::ranges::all_of(flows, &AssignedFlow::starts_with_syn)) {
      needed.first = own.first;
    }
    // The event's own packet may be missing, and the flow then be another one.
    if (const uint64_t anchor = find_anchor(event); !times.overlaps({event.time_ns, event.time_ns + kMicrosecondNs})) {
      needed = {std::min(needed.first, anchor), std::max(needed.end, anchor + 1)};
    }
    finish_search(search, own, needed);
  }

  /// The flow is within `own`, as far as it is found. A missing chunk within `needed` may have had more of it.
  void finish_search(Search& search, Window own, Window needed) {
    search.is_done = true;
    drop_windows_.push_back(own);
    needed_windows_.push_back(needed);
  }

  void report_missing(const ChunkLocation& location) {
    if (location.chunk == nullptr) {
      report_.add_missing_range(MissingRange::from_location(location));
    } else if (const auto failed = failed_chunks_.find(location.span.first_sequence); failed != failed_chunks_.end()) {
      report_.add_missing_range(failed->second);
    }
  }

  static constexpr uint64_t kMaxRecordBytes = CaptureFramer::kMaxPlausibleBytes;

  PacketSource& source_;
  const ReassemblySettings& settings_;
  StreamReport& report_;
  std::vector<Search> searches_;
  /// Every chunk with fragments is read.
  bool has_fragments_ = false;
  /// The false positives of the filters.
  std::set<uint64_t> unrelated_sequences_;
  std::map<uint64_t, MissingRange> failed_chunks_;
  std::vector<Window> drop_windows_;
  std::vector<Window> needed_windows_;
  FlowSearchResult result_;
};

}  // namespace

FlowSearchResult search_flows(PacketSource& source, std::span<const FlowEvent> events,
                              const ReassemblySettings& settings, StreamReport& report) {
  return FlowSearch(source, settings, report).run(events);
}

}  // namespace eagerpipe
