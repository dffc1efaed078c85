#pragma once

#include <vector>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// A pipeline that makes the map larger is refused. docs/deployment.md has the etcd option that this needs.
inline constexpr size_t kMaxStoredMapBytes = 8U << 20;
/// Revocations may exceed that limit by this much, so that the largest pipeline does not prevent them.
inline constexpr size_t kRevocationReserveBytes = 1U << 20;

struct StoredUpdate {
  /// From encode_map_update.
  Bytes bytes;
  /// A snapshot replaces all earlier updates, and a delta is appended to them.
  bool is_snapshot = false;
};

/// Calls come from the controller's event loop, never from inside a MapStore method.
class MapStoreHandler {
 public:
  virtual ~MapStoreHandler() = default;
  /// This controller leads. `updates` are the last snapshot and the deltas after it, or empty if the store has no map.
  virtual void on_elected(const std::vector<Bytes>& updates) = 0;
  /// It does not lead any more. A write in progress may or may not have taken effect.
  virtual void on_deposed() = 0;
  virtual void on_stored() = 0;
};

/// One controller's access to the leader election and the stored map. Two controllers may both believe that they lead,
/// but a write succeeds only if it follows the update that its writer last read or wrote.
class MapStore {
 public:
  virtual ~MapStore() = default;

  /// Starts to campaign. Call it once.
  virtual void start(MapStoreHandler& handler) = 0;
  /// False makes this controller resign and not campaign.
  virtual void set_candidacy(bool is_candidate) = 0;
  /// The incarnations of the controllers that seem to have failed. A store may take the lead from one of them before
  /// its lease ends.
  virtual void set_failed_controllers(const std::vector<uint64_t>& /*incarnations*/) {}
  /// For the leader, one at a time. It ends in on_stored or on_deposed. A term's first update is a snapshot.
  virtual void write(StoredUpdate update) = 0;
};

}  // namespace eagerpipe
