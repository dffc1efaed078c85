#pragma once

#include <map>
#include <string>

#include "protocol/consumer_messages.h"

namespace eagerpipe {

/// For a reader without a consumer: tells a deletion that overtakes the read, which leaves a gap in the output, from
/// one before it. The checks throw Error (kUnavailable) for a gap.
///
/// A stream filter leaves the cursor behind the other streams' results, so a new link reports their deletion too. The
/// next result of each generation then decides. The results of a name's generations can interleave.
class GapDetector {
 public:
  explicit GapDetector(bool has_stream_filter) : has_stream_filter_(has_stream_filter) {}

  void check_result(const ResultHeader& header);
  void check_missing_results(const ResultsMissing& missing, bool is_caught_up);

 private:
  /// A generation and a sequence.
  using Position = std::pair<uint32_t, uint64_t>;

  /// The reader has some of its results, and not the last.
  struct OpenGeneration {
    uint64_t next_sequence = 0;
    uint32_t next_piece_index = 0;
    bool is_after_deletion = false;
    /// A deletion has not named it. Unless a retained result follows, the sink has deleted its end and forgotten it.
    bool may_be_forgotten = false;
  };

  /// The read of one tenant's results in one partition.
  struct TenantRead {
    std::map<uint32_t, OpenGeneration> open_generations;
    /// The latest position that a deletion before the read has named.
    Position start;
    /// The latest position that was read, or deleted before that. It decides about wholly deleted generations.
    Position end;
    bool has_result = false;
    /// A deletion that left results of the stream preceded the read, so the first result may have any sequence.
    bool is_start_unknown = false;
    /// A deletion during the read may have taken the first results of a generation that the reader has yet to see.
    bool has_deletion = false;
    bool has_result_since_deletion = false;

    bool is_next_result(const ResultHeader& header) const;
    /// Returns false if `missing` shows that unread results were deleted.
    bool record_deletion(const ResultsMissing& missing);
    void record_recovery();
  };

  TenantRead& get_read(PartitionId partition, const std::string& tenant);

  bool has_stream_filter_;
  std::map<std::pair<PartitionId, std::string>, TenantRead> reads_;
};

}  // namespace eagerpipe
