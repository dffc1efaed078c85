#include "replication/follower_link.h"

#include <algorithm>

#include "routing/shard_link.h"

namespace eagerpipe::replication {
namespace {

/// A follower needs commits only to free space, so they are sent in batches.
constexpr Duration kCommitInterval = 5ms;
/// A link closes at 16 MiB of queued control messages, so manifests keep 4 MiB in flight.
constexpr uint64_t kMaxUnconfirmedRunCount = (4U << 20) / sizeof(EntryRun);

}  // namespace

FollowerLink::FollowerLink(const ShardContext& context, TransferContext& transfers, FollowerLinkHandler& handler,
                           const Holder& follower, TrafficClass backfill_class)
    : context_(context),
      transfers_(transfers),
      handler_(handler),
      shard_(follower.shard),
      incarnation_(follower.incarnation),
      backfill_class_(backfill_class),
      writable_time_(context.loop.get_time()),
      update_task_(context.loop, [this] { send_update(); }) {}

void FollowerLink::connect() {
  const Endpoint* endpoint = context_.map.get().find_endpoint(shard_);
  if (is_open() || endpoint == nullptr) {
    return;
  }
  link_ = connect_to_shard(context_.transport, context_.map.get(), shard_, Service::kReplication, *this);
  link_->send(Hello{context_.id, context_.incarnation, shard_, incarnation_});
  first_writer_ = transfers_.next_writer;
  live_channel_.emplace(transfers_, *link_, TrafficClass::kLive, false, [this] { close(); });
}

bool FollowerLink::has_space(uint64_t charge_bytes, SpaceLimit limit) const {
  return !space_ || get_usage().used_bytes + charge_bytes <= get_space_bytes(space_->limit_bytes, limit);
}

LogUsage FollowerLink::get_usage() const {
  if (!space_) {
    return {};
  }
  const uint64_t sent_bytes =
      live_channel_->get_sent_charge_bytes() + (backfill_channel_ ? backfill_channel_->get_sent_charge_bytes() : 0);
  const uint64_t unconfirmed_bytes = sent_bytes - space_->received_charge_bytes;
  return {space_->used_bytes + unconfirmed_bytes, get_space_bytes(space_->limit_bytes, SpaceLimit::kData)};
}

void FollowerLink::set_space_claim(const SpaceClaim& claim) {
  if (std::exchange(space_claim_, claim) != claim && is_open()) {
    update_.space_claim = claim;
    update_task_.schedule();
  }
}

bool FollowerLink::is_writable() {
  if (!live_channel_->is_writable()) {
    return false;
  }
  writable_time_ = context_.loop.get_time();
  return true;
}

EntryChannel& FollowerLink::get_backfill_channel() {
  if (!backfill_channel_) {
    backfill_channel_.emplace(transfers_, *link_, backfill_class_, true, [this] { close(); });
  }
  return *backfill_channel_;
}

void FollowerLink::run_transfers() {
  // Nothing commits until the tail is sent, so only the follower may refuse it.
  live_channel_->run_transfers([](uint64_t /*charge_bytes*/) { return true; });
  is_backfill_blocked_ = false;
  if (backfill_channel_) {
    backfill_channel_->run_transfers([this](uint64_t charge_bytes) {
      is_backfill_blocked_ = !has_space(charge_bytes, transfers_.backfill_limit);
      return !is_backfill_blocked_;
    });
  }
}

std::shared_ptr<Session> FollowerLink::start_session(PartitionId partition, uint32_t epoch, SessionId id) {
  const PartitionCopy& copy = transfers_.store.get_partition(partition);
  const CopyHeader& header = copy.header;
  auto session = std::make_shared<Session>(Session{id, partition, header.committed_index, header.last_index});
  const Manifest fields{.partition = partition,
                        .epoch = epoch,
                        .session = id,
                        .committed_index = header.committed_index,
                        .last_index = header.last_index,
                        .copy_epoch = header.epoch,
                        .gap = header.gap,
                        .is_erased = transfers_.store.get_loss_marker().is_set(),
                        .branches = header.branches};
  transfers_.steps.add_step([this, &copy, session, fields, next_index = EntryIndex{0}](int64_t& budget) mutable {
    // A session ends before its link is closed or destroyed.
    if (session->has_ended) {
      return StepQueue::Result::kDone;
    }
    if (sent_run_count_ - (space_ ? space_->received_run_count : 0) >= kMaxUnconfirmedRunCount) {
      return StepQueue::Result::kAwaitsPeer;
    }
    Manifest& part = update_.manifests.emplace_back(fields);
    const PartitionCopy::Entries& entries = copy.get_entries();
    const auto end = entries.upper_bound(fields.last_index);
    auto entry = entries.lower_bound(next_index);
    for (; entry != end && budget > 0; ++entry, --budget) {
      add_to_runs(part.runs, entry->first, entry->second->fields.epoch);
      next_index = entry->first + 1;
    }
    sent_run_count_ += part.runs.size();
    part.is_last_part = entry == end;
    update_task_.schedule();
    return part.is_last_part ? StepQueue::Result::kDone : StepQueue::Result::kUnfinished;
  });
  return session;
}

void FollowerLink::queue_commit(const std::shared_ptr<Session>& session) {
  if (!std::exchange(session->is_commit_queued, true)) {
    committed_sessions_.push_back(session);
  }
}

void FollowerLink::send_epoch_check(const EpochCheck& check) {
  update_.epoch_checks.push_back(check);
  update_task_.schedule();
}

void FollowerLink::send_update() {
  prefetch_group(committed_sessions_, 2, [this](const std::shared_ptr<Session>& session, size_t depth) {
    if (depth == 0) {
      prefetch_object(session.get());
    } else {
      prefetch_object(&transfers_.store.get_partition(session->partition).header);
    }
  });
  for (const auto& session : committed_sessions_) {
    session->is_commit_queued = false;
    if (!session->has_ended) {
      const EntryIndex index = transfers_.store.get_partition(session->partition).header.committed_index;
      update_.commits.push_back({session->partition, session->id, index});
    }
  }
  committed_sessions_.clear();
  if (!update_.manifests.empty() || !update_.commits.empty() || !update_.epoch_checks.empty() || update_.space_claim) {
    send_in_parts(*link_, PrimaryUpdate::kType, encode_temporary(update_));
    update_time_ = context_.loop.get_time();
  }
  update_.manifests.clear();
  update_.commits.clear();
  update_.epoch_checks.clear();
  update_.space_claim.reset();
}

void FollowerLink::piggyback_commits() {
  if (context_.loop.get_time() - update_time_ >= kCommitInterval) {
    send_update();
  }
}

void FollowerLink::on_message(MessageType type, ByteView body) {
  if (const auto message = assembler_.add(type, body)) {
    if (type != FollowerUpdate::kType) {
      throw FormatError("unexpected message type " + std::to_string(type) + " from a follower");
    }
    const auto update = decode<FollowerUpdate>(*message);
    space_ = update.space;
    sync_delay_ = update.sync_delay;
    handler_.on_update(*this, update);
  }
}

void FollowerLink::close() {
  backfill_channel_.reset();
  live_channel_.reset();
  link_.reset();
  assembler_ = {};
  space_.reset();
  sent_run_count_ = 0;
  update_ = {};
  committed_sessions_.clear();
  handler_.on_link_lost(*this);
}

std::shared_ptr<FollowerLink> FollowerLinkSet::get_link(const Holder& holder) {
  std::shared_ptr<FollowerLink>& link = links_[{holder.shard, holder.incarnation}];
  if (!link) {
    link = std::make_shared<FollowerLink>(context_, transfers_, handler_, holder, backfill_class_);
    link->connect();
  }
  return link;
}

void FollowerLinkSet::run_tick() {
  std::erase_if(links_, [](const auto& link) { return link.second.use_count() == 1; });
  for (const auto& [id, link] : links_) {
    link->connect();
    link->send_update();
  }
}

void FollowerLinkSet::run_transfers() {
  // The links share the read budget, so a random one goes first.
  const size_t first_link = links_.size() > 1 ? context_.loop.generate_random() % links_.size() : 0;
  const auto middle = std::next(links_.begin(), static_cast<ptrdiff_t>(first_link));
  for (const auto& [begin, end] : {std::pair(middle, links_.end()), std::pair(links_.begin(), middle)}) {
    std::for_each(begin, end, [](const auto& link) {
      if (link.second->is_open()) {
        link.second->run_transfers();
      }
    });
  }
}

}  // namespace eagerpipe::replication
