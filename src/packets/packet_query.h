#pragma once

#include "packets/flow_event.h"
#include "packets/packet_filter.h"
#include "packets/pcapng_writer.h"
#include "packets/query_report.h"
#include "stages/reassembly/settings.h"

namespace eagerpipe {

/// A packet must meet all conditions.
struct PacketQuery {
  /// Either may be empty for all.
  std::string tenant;
  std::string stream_name;
  /// If set, they select the streams and flows. They are in order of their streams.
  std::optional<std::vector<FlowEvent>> events;
  PacketFilterOptions filter;
  ReassemblySettings reassembly_settings;
  /// For the nodes' read log.
  std::string description;
};

struct QueryReport {
  std::map<StreamKey, StreamReport> streams;
  /// For each event, the records of its flow, before the other conditions.
  std::vector<uint64_t> flow_packet_counts;
  /// They have failed a request, which need not have cost a packet.
  std::vector<std::string> unavailable_nodes;
  /// Why packets may be missing that no range names.
  std::vector<std::string> problems;

  bool is_complete() const;
};

/// Throws Error (kUnavailable) if no node has an archive and answers.
ReassemblySettings fetch_reassembly_settings(ArchiveCaller& caller);

/// Writes the selected packets, stream by stream and in their original order. `on_progress` gets the size of each chunk
/// that is read. Throws Error.
QueryReport run_packet_query(ArchiveCaller& caller, const PacketQuery& query, PacketFilter& filter,
                             PcapngWriter& writer, const std::function<void(size_t)>& on_progress);

}  // namespace eagerpipe
