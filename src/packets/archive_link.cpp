#include "packets/archive_link.h"

#include "routing/shard_link.h"

namespace eagerpipe {
namespace {

/// A listing of 300,000 streams with the longest names.
constexpr size_t kMaxReplyBytes = 256U << 20;

}  // namespace

ArchiveLink::ArchiveLink(EventLoop& loop, BufferPool& pool, Transport& transport, const ClusterMap& map, ShardId shard,
                         Duration timeout)
    : timeout_(timeout),
      timer_(loop, [this] { fail({.message = "it does not answer"}); }),
      close_task_(loop, [this] { fail({.message = "it has closed the connection"}); }) {
  if (!map.nodes[shard.node].is_running()) {
    failure_ = {.message = "it is down"};
    return;
  }
  link_ = connect_to_shard(transport, map, shard, Service::kArchive, *this);
  sender_.emplace(
      loop, pool, *link_, [] {}, [this] { close_task_.schedule(); });
}

void ArchiveLink::send_request(Blob request, std::promise<Blob> promise) {
  promises_.push_back(std::move(promise));
  if (failure_) {
    return fail(*failure_);
  }
  sender_->send_blob(std::move(request));
  if (!timer_.is_active()) {
    timer_.start_after(timeout_);
  }
}

void ArchiveLink::on_channel(std::unique_ptr<ChannelReceiver> channel) {
  receiver_.emplace(
      std::move(channel), kMaxReplyBytes, [this] { take_replies(); }, [this] { close_task_.schedule(); });
}

void ArchiveLink::take_replies() {
  while (std::optional<Blob> reply = receiver_->take_blob()) {
    if (promises_.empty()) {
      throw FormatError("a reply has no request");
    }
    promises_.front().set_value(std::move(*reply));
    promises_.pop_front();
  }
  promises_.empty() ? timer_.cancel() : timer_.start_after(timeout_);
}

void ArchiveLink::fail(const ArchiveFailure& failure) {
  failure_ = failure_.value_or(failure);
  for (std::promise<Blob>& promise : std::exchange(promises_, {})) {
    promise.set_value({ArchiveFailure::kType, encode(*failure_)});
  }
  timer_.cancel();
  receiver_.reset();
  sender_.reset();
  link_.reset();
}

}  // namespace eagerpipe
