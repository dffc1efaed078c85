#include "client/tap_map_follower.h"

#include "routing/map_transfer.h"

namespace eagerpipe {
namespace {

/// Well below the time in which the cluster replaces a slow primary.
constexpr Duration kMaxLinkDelay = 200ms;

}  // namespace

TapMapFollower::TapMapFollower(EventLoop& loop, MapView& view, std::function<Link*()> select_link)
    : view_(view),
      select_link_(std::move(select_link)),
      update_task_(loop, [this] { update_view(); }),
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

void TapMapFollower::check_link_delay() {
  if (link_ != nullptr && link_->get_queue_delay() > kMaxLinkDelay) {
    view_.request_update();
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
    map_ = apply_map_update(*map_, *update, view_.get_shared());
    update_task_.schedule();
  }
}

void TapMapFollower::update_view() {
  view_.update(map_);
  // Many taps of one process then share one copy of each version.
  if (view_.get().version == map_->version && view_.get().lineage == map_->lineage) {
    map_ = view_.get_shared();
  }
}

void TapMapFollower::replace_link(const Link* link) {
  if (link != nullptr && link == link_) {
    link_ = nullptr;
    start_following();
  }
}

void TapMapFollower::forget_link(const Link* link) {
  if (link != nullptr && link == link_) {
    link_ = nullptr;
    view_.request_update();
  }
}

}  // namespace eagerpipe
