#pragma once

#include <functional>
#include <set>

#include "routing/map_view.h"
#include "routing/message_fragments.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

/// Receives the map on one of a tap's ingress links while its streams flow, so that the MapClient can close its own
/// link. Ingress then sends nothing until a version concerns the tap's partitions. See journal/client-maps.md.
class TapMapFollower {
 public:
  /// `select_link` returns a link that works, or null if the tap has none or one of its streams is looking for its
  /// primary.
  TapMapFollower(EventLoop& loop, MapView& view, std::function<Link*()> select_link);
  ~TapMapFollower();

  void add_partition(PartitionId partition);
  /// Call it regularly while the tap has input. Maps would wait in the queues of a slow link, like its data.
  void check_link_delay();
  /// Handles a control message of `link`. Throws FormatError.
  void handle_message(const Link& link, MessageType type, ByteView body);
  /// Precedes the destruction of each link that `select_link` may have returned.
  void forget_link(const Link* link);
  /// May precede forget_link for a link that works but has no stream. Another then supplies the maps.
  void replace_link(const Link* link);

 private:
  void start_following();
  void send_request();
  void update_view();

  MapView& view_;
  std::function<Link*()> select_link_;
  std::set<PartitionId> partitions_;
  Link* link_ = nullptr;
  /// The base of the next delta on `link_`.
  std::shared_ptr<const ClusterMap> map_;
  FragmentAssembler assembler_;
  /// The subscribers of the view may destroy the link.
  Task update_task_;
  MapView::Subscription subscription_;
};

}  // namespace eagerpipe
