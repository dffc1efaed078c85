#include "client/tap_map_follower.h"

#include "routing/map_transfer.h"

namespace eagerpipe {

TapMapFollower::TapMapFollower(EventLoop& loop, MapView& view, std::function<Link*()> select_link)
    : view_(view),
      select_link_(std::move(select_link)),
      update_task_(loop, [this] { view_.update(map_); }),
      subscription_(
          view, [this] { start_following(); }, MapView::Event::kQuiet) {}

TapMapFollower::~TapMapFollower() {
  forget_link(link_);
}

void TapMapFollower::add_partition(PartitionId partition) {
  if (partitions_.size() <= FollowPartitions::kMaxPartitionCount && partitions_.insert(partition).second &&
      link_ != nullptr) {
    send_request();
  }
}

void TapMapFollower::start_following() {
  Link* link = select_link_();
  if (link == nullptr) {
    view_.request_update();
  } else if (link_ == nullptr) {
    link_ = link;
    map_ = view_.get_shared();
    assembler_ = {};
    send_request();
  }
}

void TapMapFollower::send_request() {
  FollowPartitions request{.version = map_->version};
  if (partitions_.size() <= FollowPartitions::kMaxPartitionCount) {
    request.partitions.assign(partitions_.begin(), partitions_.end());
  }
  link_->send(request);
}

void TapMapFollower::handle_message(const Link& link, MessageType type, ByteView body) {
  if (&link != link_ || type != kMapUpdateType) {
    throw FormatError("ingress sent a control message of type " + std::to_string(type) + " without a request");
  }
  if (const auto update = assembler_.add_fragment(body)) {
    map_ = apply_map_update(*map_, *update);
    update_task_.schedule();
  }
}

void TapMapFollower::forget_link(const Link* link) {
  if (link != nullptr && link == link_) {
    link_ = nullptr;
    view_.request_update();
  }
}

}  // namespace eagerpipe
