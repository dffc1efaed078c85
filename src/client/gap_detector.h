#pragma once

#include <map>
#include <optional>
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
  /// A generation and a sequence.
  using Position = std::pair<uint32_t, uint64_t>;

  /// The read of one tenant's results in one partition.
  struct TenantRead {
    /// A stream filter leaves the cursor behind the other streams' results, so a new link reports their deletion too.
    /// The next result then decides.
    std::optional<ResultHeader> previous_result;
    bool is_after_deletion = false;
    /// Up to it, the results were read, or deleted before that. It decides about wholly deleted generations.
    Position end;
    bool is_open = false;
    /// A deletion that left results of the stream preceded the read, so the first result may have any sequence.
    bool is_start_unknown = false;

    bool is_next_result(const ResultHeader& header) const;
  };

  TenantRead& get_read(PartitionId partition, const std::string& tenant);

  bool has_stream_filter_;
  std::map<std::pair<PartitionId, std::string>, TenantRead> reads_;
};

}  // namespace eagerpipe
