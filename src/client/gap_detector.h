#pragma once

#include <map>
#include <set>
#include <string>

#include "protocol/consumer_messages.h"

namespace eagerpipe {

/// For a reader without a consumer: tells a deletion that overtakes the read, which leaves a gap in the output, from
/// one before it. check_missing_results throws Error (kUnavailable) for a gap.
///
/// A stream filter leaves the cursor behind the other streams' results, so a new link reports their deletion too. The
/// notice says how far each generation of the name is deleted, which must not exceed what the reader has passed.
class GapDetector {
 public:
  explicit GapDetector(bool has_stream_filter) : has_stream_filter_(has_stream_filter) {}

  void record_result(const ResultHeader& header);
  void check_missing_results(const ResultsMissing& missing, bool is_caught_up);

 private:
  /// A sequence and a piece index.
  using Position = std::pair<uint64_t, uint32_t>;

  struct StreamRead {
    /// The results before it were read, or deleted before the read.
    Position end;
    /// The reader has some of its results, and not the last.
    bool is_open = false;
    /// Empty until the reader has a result.
    std::string tenant;
  };

  struct PartitionRead {
    /// Those of which the reader has a result.
    std::set<std::string> tenants;
    /// By stream identifier; only with a stream filter.
    std::map<uint64_t, StreamRead> streams;

    /// Whether `deletion` has taken a result that the reader has not passed.
    bool has_gap(const ResultsMissing& deletion) const;
  };

  bool has_stream_filter_;
  std::map<PartitionId, PartitionRead> reads_;
};

}  // namespace eagerpipe
