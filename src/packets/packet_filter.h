#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "archive/host_matcher.h"
#include "base/time_range.h"
#include "protocol/archive_messages.h"

struct bpf_program;

namespace eagerpipe {

/// Selects single packets. An empty value selects all.
struct PacketFilterOptions {
  /// Addresses or CIDR ranges, of which one must contain an address of the innermost or the outermost IP header.
  std::vector<std::string> hosts;
  TimeRange times = TimeRange::make_unbounded();
  /// In the language of pcap-filter(7).
  std::string expression;
};

class PacketFilter {
 public:
  /// Throws Error (kUsage) if a host or the expression is malformed.
  explicit PacketFilter(const PacketFilterOptions& options);

  bool matches(const CapturedPacket& packet, int64_t time_ns) {
    return times_.contains(time_ns) && (expression_.empty() || matches_expression(packet)) && hosts_.matches(packet);
  }
  /// What the nodes can apply. It grows with the link types that `matches` has seen.
  const PacketSelection& get_selection() const { return selection_; }

 private:
  using Program = std::shared_ptr<bpf_program>;

  /// Returns null and sets `error` if the expression is not valid for that link type.
  Program compile_expression(uint16_t link_type, std::string& error) const;
  bool matches_expression(const CapturedPacket& packet);
  void add_to_selection(uint16_t link_type, const Program& program);

  const TimeRange times_;
  const std::string expression_;
  HostMatcher hosts_;
  std::map<uint16_t, Program> programs_;
  PacketSelection selection_;
};

}  // namespace eagerpipe
