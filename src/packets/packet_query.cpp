#include "packets/packet_query.h"

#include <algorithm>
#include <ctime>
#include <ranges>
#include <set>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "packets/capture_source.h"
#include "packets/flow_search.h"
#include "packets/lane_source.h"
#include "packets/manifest.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxNamedNodeCount = 3;
constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

using Streams = std::map<StreamKey, ShardListings>;

class QueryRunner {
 public:
  QueryRunner(ArchiveCaller& caller, const PacketQuery& query, PacketFilter& filter, PcapngWriter& writer,
              const std::function<void(size_t)>& on_progress)
      : caller_(caller),
        query_(query),
        filter_(filter),
        writer_(writer),
        context_{caller, query.description, on_progress} {}

  QueryReport run() && {
    query_.events ? read_flows(*query_.events) : read_streams();
    const bool is_incomplete = !report_.is_complete() || may_lack_unlisted_chunks();
    for (const auto& [node, failure] : caller_.get_failed_nodes()) {
      const std::string& name = report_.unavailable_nodes.emplace_back(caller_.get_map().nodes[node].name);
      if (is_incomplete) {
        report_.problems.push_back(fmt::format("node {} is unavailable: {}", name, failure.message));
      }
    }
    check_lost_disks();
    check_partitions();
    return std::move(report_);
  }

 private:
  /// A chunk is stored after its packets were captured.
  bool may_select_new_chunks() const {
    return min_unlisted_time_ns_ && *min_unlisted_time_ns_ / kNanosecondsPerSecond <= std::time(nullptr);
  }

  /// Until a partition has a primary again, its holders may not know that its last chunks were accepted.
  void check_partitions() {
    const auto count = std::ranges::count_if(caller_.get_map().ingress_partitions, [](const PartitionInfo& partition) {
      return partition.state != PartitionState::kActive;
    });
    if (count > 0 && may_select_new_chunks()) {
      report_.problems.push_back(
          fmt::format("{} ingress partitions are unavailable, so their last packets may be missing", count));
    }
  }

  /// Whether the node's archive has lost chunks that the query may select. A chunk is stored after its packets were
  /// captured.
  bool has_lost_disk(const NodeInfo& node) const {
    return min_unlisted_time_ns_ && node.disk_loss_time_s > 0 &&
           node.disk_loss_time_s >= *min_unlisted_time_ns_ / kNanosecondsPerSecond;
  }

  /// A lost copy is not replaced, so two lost disks can take the end of a stream, or all of it, without a trace.
  void check_lost_disks() {
    std::vector<std::string_view> names;
    std::multiset<int64_t, std::greater<>> times_s;
    for (const NodeInfo& node : caller_.get_map().nodes) {
      if (has_lost_disk(node)) {
        names.push_back(node.name);
        times_s.insert(node.disk_loss_time_s);
      }
    }
    if (names.size() > 1) {
      report_.problems.push_back(fmt::format(
          "nodes {} have lost their disks, so packets from before {} may be missing", fmt::join(names, ", "),
          format_packet_time(*std::next(times_s.begin()) * kNanosecondsPerSecond + kNanosecondsPerSecond)
              .get<std::string>()));
    }
  }

  /// A chunk is stored on two nodes, so one failed node hides none unless the other one has lost its disk since, or has
  /// yet to learn of the commit.
  bool may_lack_unlisted_chunks() const {
    const auto& failed_nodes = caller_.get_failed_nodes();
    if (!min_unlisted_time_ns_ || failed_nodes.empty()) {
      return false;
    }
    const ClusterMap& map = caller_.get_map();
    const NodeId failed_node = failed_nodes.begin()->first;
    const bool has_other_loss = std::ranges::any_of(
        map.nodes, [&](const NodeInfo& node) { return &node != &map.nodes[failed_node] && has_lost_disk(node); });
    const bool awaits_failover = std::ranges::any_of(map.ingress_partitions, [&](const PartitionInfo& partition) {
      return partition.state != PartitionState::kActive || partition.get_primary().node == failed_node;
    });
    return failed_nodes.size() > 1 || failed_nodes.begin()->second.is_disabled || has_other_loss ||
           (awaits_failover && may_select_new_chunks());
  }

  void read_streams() {
    min_unlisted_time_ns_ = query_.filter.times.min_ns;
    const Streams streams = list_streams(caller_, caller_.list_shards(), {query_.tenant, query_.stream_name});
    if (streams.empty() && !query_.stream_name.empty()) {
      report_.problems.push_back(fmt::format("no node has packets of a stream {:?}", query_.stream_name));
    }
    if (!query_.stream_name.empty()) {
      return read_generations(streams);
    }
    // For each name that the summaries select, the shards that know it.
    std::map<std::pair<std::string, std::string>, std::pair<bool, std::set<ShardId>>> names;
    for (const auto& [stream, summaries] : streams) {
      auto& [is_selected, shards] = names[{stream.tenant, stream.name}];
      is_selected |= may_have_times(summaries);
      std::ranges::transform(summaries, std::inserter(shards, shards.end()), &ShardListings::value_type::first);
    }
    for (const auto& [name, selection] : names) {
      if (const auto& [is_selected, shards] = selection; is_selected) {
        read_generations(list_streams(caller_, {shards.begin(), shards.end()}, {name.first, name.second}));
      }
    }
  }

  void read_generations(const Streams& streams) {
    std::set<StreamKey> generations;
    for (const auto& [stream, listings] : streams) {
      generations.insert({stream.tenant, stream.name, stream.generation});
    }
    for (const StreamKey& stream : generations) {
      read_times(stream, *open_source(stream, streams));
    }
  }

  /// `stream` has no lane.
  std::unique_ptr<PacketSource> open_source(StreamKey stream, const Streams& streams) const {
    const auto first = streams.lower_bound(stream);
    if (first != streams.end() &&
        StreamKey{first->first.tenant, first->first.name, first->first.generation} == stream &&
        first->first.lane_count > 1) {
      stream.lane_count = first->first.lane_count;
      stream.lane = StreamKey::kRoundsLane;
    }
    const auto found = streams.find(stream);
    const ShardListings& listings = found == streams.end() ? ShardListings() : found->second;
    if (stream.lane_count > 1) {
      return std::make_unique<LaneSource>(context_, stream, listings);
    }
    return std::make_unique<CaptureSource>(context_, stream, listings);
  }

  /// What precedes the summaries is missing, and may have any earlier time.
  bool may_have_times(const ShardListings& summaries) const {
    ChunkSpan all;
    for (const auto& [shard, listing] : summaries) {
      all.extend(listing.expired);
      for (const auto* spans : {&listing.spans, &listing.uncommitted_spans}) {
        all.extend(spans->empty() ? ChunkSpan{} : spans->front());
      }
    }
    const bool lacks_start = all.first_sequence > 0;
    return all.times.overlaps(query_.filter.times) || (lacks_start && all.times.min_ns >= query_.filter.times.min_ns);
  }

  void read_times(const StreamKey& stream, PacketSource& source) {
    const TimeRange& times = query_.filter.times;
    StreamReport& report = begin_stream(stream);
    source.set_filter(filter_);
    if (source.get_end_sequence() == 0) {
      report.add_missing_range(MissingRange::from_location(source.locate_chunk(0)));
    }
    for (const ChunkLocation& gap : source.list_gaps()) {
      if (gap.span.times.overlaps(times)) {
        report.add_missing_range(MissingRange::from_location(gap));
      }
    }
    std::vector<uint64_t> sequences;
    uint64_t sequence = 0;
    for (const ChunkSpan& span : source.get_spans()) {
      if (!span.times.overlaps(times) && !span.times.is_empty()) {
        continue;
      }
      source.prefetch_chunks(span.first_sequence, span.end_sequence + ListChunks::kMaxSequenceCount);
      for (sequence = std::max(sequence, span.first_sequence); sequence < span.end_sequence; ++sequence) {
        const ChunkLocation location = source.locate_chunk(sequence);
        if (location.span.times.overlaps(times)) {
          sequences.push_back(sequence);
        }
        // A chunk without packets has no time of its own.
        if (location.span.times.overlaps(times) || location.span.times.is_empty()) {
          report.add_drops(location);
        }
      }
      if (sequences.size() >= kMaxBatchSequenceCount) {
        write_packets(source, std::exchange(sequences, {}), report, [](uint64_t /*offset*/) { return true; });
      }
    }
    write_packets(source, sequences, report, [](uint64_t /*offset*/) { return true; });
  }

  void read_flows(std::span<const FlowEvent> events) {
    while (!events.empty()) {
      const StreamKey stream = events.front().stream;
      const std::span own(events.begin(), std::ranges::upper_bound(events, stream, {}, &FlowEvent::stream));
      events = events.subspan(own.size());
      const auto source =
          open_source(stream, list_streams(caller_, caller_.list_shards(), {stream.tenant, stream.name}));
      StreamReport& report = begin_stream(stream);
      const FlowSearchResult result = search_flows(*source, own, query_.reassembly_settings, report);
      std::ranges::copy(result.record_counts, std::back_inserter(report_.flow_packet_counts));
      if (result.reaches_tail) {
        min_unlisted_time_ns_ =
            std::min(min_unlisted_time_ns_.value_or(INT64_MAX), std::ranges::min(own, {}, &FlowEvent::time_ns).time_ns);
      }
      check_flow_counts(own, result, report);
      std::vector<uint64_t> sequences;
      std::ranges::transform(result.records, std::back_inserter(sequences), &RecordPosition::sequence);
      sequences.erase(std::unique(sequences.begin(), sequences.end()), sequences.end());
      write_packets(*source, sequences, report, [&, record = result.records.begin()](uint64_t offset) mutable {
        record = std::find_if(record, result.records.end(),
                              [offset](const RecordPosition& other) { return other.offset >= offset; });
        return record != result.records.end() && record->offset == offset;
      });
    }
  }

  /// An event of another cluster, or of a pipeline that changes the packets before reassembly, must not pass for found.
  void check_flow_counts(std::span<const FlowEvent> events, const FlowSearchResult& result,
                         const StreamReport& report) {
    for (size_t index = 0; index < events.size() && report.missing_ranges.empty(); ++index) {
      const FlowEvent& event = events[index];
      if (result.record_counts[index] < (event.records ? event.records->count : 1)) {
        report_.problems.push_back(fmt::format("stream {:?} has only {} packets of flow {}", event.stream.name,
                                               result.record_counts[index], event.flow_id));
      }
    }
  }

  StreamReport& begin_stream(const StreamKey& stream) {
    writer_.begin_stream(stream);
    return report_.streams[stream];
  }

  template <class Predicate>
  void write_packets(PacketSource& source, const std::vector<uint64_t>& sequences, StreamReport& report,
                     Predicate is_selected) {
    source.read_packets(
        sequences,
        [&](const ArchivedPacket& packet) {
          if (is_selected(packet.offset) && filter_.matches(packet.captured, packet.time_ns)) {
            writer_.write_packet(packet.captured);
            ++report.packet_count;
          }
        },
        [&](const MissingRange& range) { report.add_missing_range(range); });
  }

  static constexpr size_t kMaxBatchSequenceCount = 4096;

  ArchiveCaller& caller_;
  const PacketQuery& query_;
  PacketFilter& filter_;
  PcapngWriter& writer_;
  const ReadContext context_;
  /// The earliest packet time that the query may select in chunks after the last ones that the nodes have listed.
  std::optional<int64_t> min_unlisted_time_ns_;
  QueryReport report_;
};

}  // namespace

ReassemblySettings fetch_reassembly_settings(ArchiveCaller& caller) {
  std::vector<ArchiveCaller::PendingReply> replies;
  std::ranges::transform(caller.list_shards(), std::back_inserter(replies),
                         [&](ShardId shard) { return caller.send_request(shard, GetReassemblySettings{}); });
  for (ArchiveCaller::PendingReply& pending : replies) {
    if (const std::optional<Bytes> reply = caller.wait_for_reply(std::move(pending))) {
      return parse_reassembly_settings(decode<GetReassemblySettings::Reply>(*reply));
    }
  }
  std::string message = "no ingress node serves packets";
  for (const auto& [node, failure] : caller.get_failed_nodes() | std::views::take(kMaxNamedNodeCount)) {
    message += fmt::format("; {}: {}", caller.get_map().nodes[node].name, failure.message);
  }
  throw Error(ExitCode::kUnavailable, message);
}

bool QueryReport::is_complete() const {
  return problems.empty() &&
         std::ranges::all_of(streams, [](const auto& stream) { return stream.second.missing_ranges.empty(); });
}

QueryReport run_packet_query(ArchiveCaller& caller, const PacketQuery& query, PacketFilter& filter,
                             PcapngWriter& writer, const std::function<void(size_t)>& on_progress) {
  return QueryRunner(caller, query, filter, writer, on_progress).run();
}

}  // namespace eagerpipe
