#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/consumer_messages.h"

namespace eagerpipe {

/// For a reader without a consumer: tells a deletion that overtakes the read, which leaves a gap in the output, from
/// one before it. The checks throw Error (kUnavailable) for a gap.
class GapDetector {
 public:
  explicit GapDetector(bool has_stream_filter) : has_stream_filter_(has_stream_filter) {}

  void check_result(const ResultHeader& header);
  void check_missing_results(const ResultsMissing& missing, bool is_caught_up);

 private:
  struct StreamEnd {
    /// The generation and sequence up to which the results were read, or deleted before that.
    std::pair<uint32_t, uint64_t> position;
    bool is_open = false;
  };

  bool has_stream_filter_;
  /// The tenants of each partition whose results the reader has begun.
  std::set<std::pair<PartitionId, std::string>> started_tenants_;
  /// A stream filter leaves the cursor behind the other streams' results, so a new link reports their deletion too. The
  /// next result then decides.
  std::optional<ResultHeader> previous_result_;
  bool is_after_deletion_ = false;
  /// By tenant. They decide if no result follows.
  std::map<std::string, StreamEnd> stream_ends_;
  /// A deletion preceded the read, so the first result may have any sequence.
  bool is_start_unknown_ = false;
};

}  // namespace eagerpipe
