#pragma once

#include <optional>

#include "base/containers.h"
#include "sink/result_space.h"
#include "sink/sink_entries.h"

namespace eagerpipe {

class SinkRoute;
struct TenantResults;

/// A stream is idle, and in its partition's list of those, while it has neither a route nor a retained result.
struct SinkStream : WaitListHook<> {
  uint64_t id = 0;
  StreamInfo info;
  TenantAccount* tenant = nullptr;
  /// Null until the stream's first result.
  TenantResults* results = nullptr;
  /// Routes of older epochs are refused.
  StreamEpoch epoch;
  /// The position after the entries in the log, committed or not, and the stored prefix of the result there.
  ResultPosition appended;
  ResultPrefix prefix;
  ResultPosition committed;
  /// The position in the newest stream entry. A result from there on may be released only after a newer entry.
  ResultPosition logged;
  /// The position after the newest result entry that this primary has seen. A result beyond it follows lost ones.
  std::optional<ResultPosition> expected;
  bool is_ended = false;
  /// This primary has appended a result of it.
  bool has_new_result = false;
  /// Its entry is not a released one that has reappeared: it has had a route on this primary, or was loaded with a
  /// result that no trim covers, or with an entry that is newer than the fence by its index or its epoch.
  bool is_unreleased = false;
  /// A route on this primary has begun a new result. That precedes the comparison's checkpoint only if it has failed.
  bool is_compared = false;
  /// Unless it is kAnalysisRevision, the next replay needs the stored results.
  uint32_t analysis_revision = 0;
  /// The highest of its routes.
  uint32_t pipeline_version = 0;
  /// Earlier results of this identifier have lost their stream entry in a recovery. They count as lost for good,
  /// because ingress has been told a position without them.
  EntryIndex first_index = 0;
  /// Of its newest stream entry in the log, committed or not; 0 if there is none.
  EntryIndex entry_index = 0;
  /// Of the chunk at `appended` when the latest route opened, or of the newest result since; 0 if it is unknown. The
  /// stream's entry has it too, because a recovery or a deletion can leave none of the results.
  uint64_t origin_id = 0;
  /// For ResultIndex::append_record.
  uint16_t template_hint = 0;
  /// How often the next result has lost an unfinished piece to a suspension.
  uint32_t abandoned_piece_count = 0;
  /// The log space of the result entries that are appended and not released.
  uint64_t retained_bytes = 0;
  /// When the stream became idle, or was last offered to ingress as finished.
  TimePoint idle_time;
  SinkRoute* route = nullptr;

  /// Entries are loaded out of order, so only a later position counts.
  void advance_to(ResultPosition position, const ResultPrefix& stored_prefix, bool has_ended) {
    if (position > appended) {
      appended = committed = position;
      prefix = stored_prefix;
    }
    is_ended |= has_ended;
  }
};

}  // namespace eagerpipe
