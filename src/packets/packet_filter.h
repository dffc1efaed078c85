#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/time_range.h"
#include "stages/classification/address_set.h"
#include "stages/reassembly/capture_parser.h"
#include "stages/reassembly/packet_decoder.h"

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
    return times_.contains(time_ns) && (expression_.empty() || matches_expression(packet)) &&
           (hosts_.get_ranges().empty() || matches_hosts(packet));
  }

 private:
  using Program = std::shared_ptr<bpf_program>;

  /// Returns null and sets `error` if the expression is not valid for that link type.
  Program compile_expression(uint16_t link_type, std::string& error) const;
  bool matches_expression(const CapturedPacket& packet);
  bool matches_hosts(const CapturedPacket& packet);
  bool has_host(const DecodedPacket& packet) const;

  const TimeRange times_;
  const std::string expression_;
  AddressSet hosts_;
  std::map<uint16_t, Program> programs_;
  /// The tunnel datagrams whose first fragment has a host.
  absl::flat_hash_set<std::array<uint64_t, 6>> fragment_keys_;
};

}  // namespace eagerpipe
