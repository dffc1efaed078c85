#include "replication/follower_link.h"

#include <algorithm>

#include "routing/shard_link.h"

namespace eagerpipe::replication {
namespace {

/// A follower needs commits only to free space, so they are sent in batches.
constexpr Duration kCommitInterval = 5ms;
/// About one message of descriptors.
constexpr size_t kDescriptorBatchCount = 16;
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

void FollowerLink::run_tick() {
  delay_.update(acknowledgment_meter_.take_mean_delay(context_.loop.get_time()));
  connect();
  if (is_open()) {
    // What the network is still delivering, however slowly, the follower cannot have acknowledged.
    const bool has_delivered = link_->take_acknowledged_bytes() > 0;
    const bool is_delivering = (link_->take_partial_delivery() || has_delivered) && get_queue_delay() >= kTickInterval;
    idle_tick_count_ = live_channel_->take_progress() || is_delivering ? 0 : idle_tick_count_ + 1;
    const bool is_overdue = !has_delivered && link_->get_path_delay() >= kTickInterval + link_->get_base_round_trip();
    overdue_tick_count_ = is_overdue ? overdue_tick_count_ + 1 : 0;
    send_update(true);
  }
}

bool FollowerLink::has_space(uint64_t charge_bytes, SpaceLimit limit) const {
  return !space_ || get_usage().used_bytes + charge_bytes <= get_space_bytes(space_->limit_bytes, limit);
}

LogUsage FollowerLink::get_usage() const {
  if (!space_) {
    return {};
  }
  const uint64_t sent_bytes = live_channel_->get_sent_charge_bytes() +
                              (backfill_channel_ ? backfill_channel_->get_sent_charge_bytes() : 0) +
                              (offer_channel_ ? offer_channel_->get_sent_charge_bytes() : 0);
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

EntryChannel& FollowerLink::get_offer_channel() {
  if (!offer_channel_) {
    offer_channel_.emplace(transfers_, *link_, TrafficClass::kLive, true, [this] { close(); });
  }
  return *offer_channel_;
}

void FollowerLink::run_transfers() {
  // Nothing commits until the tail is sent, so only the follower may refuse it.
  live_channel_->run_transfers([](uint64_t /*charge_bytes*/) { return true; });
  if (offer_channel_) {
    offer_channel_->run_transfers(
        [this](uint64_t charge_bytes) { return has_space(charge_bytes, SpaceLimit::kFollowerData); });
  }
  is_backfill_blocked_ = false;
  if (backfill_channel_) {
    backfill_channel_->run_transfers([this](uint64_t charge_bytes) {
      is_backfill_blocked_ = !has_space(charge_bytes, SpaceLimit::kBackfill);
      return !is_backfill_blocked_;
    });
  }
}

std::shared_ptr<Session> FollowerLink::start_session(PartitionId partition, uint32_t term, SessionId id,
                                                     PayloadScope scope) {
  const CopyHeader& header = transfers_.store.get_partition(partition).header;
  auto session = std::make_shared<Session>(Session{id, partition, header.committed_index, header.last_index, scope,
                                                   transfers_.store.get_partition(partition).used_bytes});
  Manifest manifest{.partition = partition,
                    .term = term,
                    .session = id,
                    .scope = scope,
                    .committed_index = header.committed_index,
                    .last_index = header.last_index,
                    .copy_epoch = header.epoch,
                    .gap = header.gap,
                    .is_erased = transfers_.store.get_loss_marker().is_set(),
                    .branches = header.branches};
  transfers_.steps.add_step([this, session, manifest = std::move(manifest),
                             sent_count = size_t{0}](int64_t& budget) mutable {
    // A session ends before its link is closed or destroyed.
    return session->has_ended ? StepQueue::Result::kDone : continue_manifest(*session, manifest, sent_count, budget);
  });
  return session;
}

StepQueue::Result FollowerLink::continue_manifest(Session& session, Manifest& manifest, size_t& sent_count,
                                                  int64_t& budget) {
  std::vector<EntryRun>& runs = manifest.runs;
  if (session.is_listing) {
    const PartitionCopy& copy = transfers_.store.get_partition(session.partition);
    for (const auto& [index, entry] : copy.get_entries(runs.empty() ? 0 : runs.back().get_end_index() - 1)) {
      if (index > manifest.last_index) {
        break;
      }
      if (budget <= 0) {
        return StepQueue::Result::kUnfinished;
      }
      --budget;
      add_to_runs(runs, index, entry->fields.epoch, entry->is_absent);
    }
    session.is_listing = false;
    handler_.on_manifest_listed(session.partition);
  }
  if (sent_run_count_ - (space_ ? space_->received_run_count : 0) >= kMaxUnconfirmedRunCount) {
    return StepQueue::Result::kAwaitsPeer;
  }
  const size_t count = std::min<size_t>(runs.size() - sent_count, StepQueue::kIterationBudget);
  std::vector<EntryRun> all_runs = std::exchange(runs, {});
  Manifest& part = update_.manifests.emplace_back(manifest);
  runs = std::move(all_runs);
  part.runs.assign(runs.data() + sent_count, runs.data() + sent_count + count);
  sent_count += count;
  sent_run_count_ += count;
  budget -= static_cast<int64_t>(count);
  part.is_last_part = sent_count == runs.size();
  update_task_.schedule();
  return part.is_last_part ? StepQueue::Result::kDone : StepQueue::Result::kUnfinished;
}

void FollowerLink::queue_commit(const std::shared_ptr<Session>& session) {
  if (!std::exchange(session->is_commit_queued, true)) {
    committed_sessions_.push_back(session);
  }
}

void FollowerLink::queue_descriptors(const std::shared_ptr<Session>& session) {
  if (!std::exchange(session->is_batch_queued, true)) {
    batched_sessions_.push_back(session);
  }
  if (session->unsent_entries.size() >= kDescriptorBatchCount) {
    update_task_.schedule();
  }
}

void FollowerLink::send_term_check(const TermCheck& check) {
  update_.term_checks.push_back(check);
  update_task_.schedule();
}

void FollowerLink::send_prepare(const Prepare& prepare) {
  update_.prepares.push_back(prepare);
  update_task_.schedule();
}

void FollowerLink::send_handover(const Handover& handover) {
  update_.handovers.push_back(handover);
  update_task_.schedule();
}

void FollowerLink::send_redundant_payloads(const SessionIndex& position) {
  update_.redundant_payloads.push_back(position);
  update_task_.schedule();
}

void FollowerLink::send_update(bool is_heartbeat) {
  if (!is_open()) {
    return;
  }
  live_channel_->send_descriptors(batched_sessions_);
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
  const bool has_content = !update_.manifests.empty() || !update_.commits.empty() || !update_.term_checks.empty() ||
                           !update_.prepares.empty() || !update_.handovers.empty() ||
                           !update_.redundant_payloads.empty() || update_.space_claim;
  if (has_content || is_heartbeat) {
    send_in_parts(*link_, PrimaryUpdate::kType, encode_temporary(update_));
    update_time_ = has_content ? context_.loop.get_time() : update_time_;
  }
  update_.manifests.clear();
  update_.commits.clear();
  update_.term_checks.clear();
  update_.prepares.clear();
  update_.handovers.clear();
  update_.redundant_payloads.clear();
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
    const bool was_ready = std::exchange(space_, update.space).has_value();
    sync_delay_ = update.sync_delay;
    idle_tick_count_ = update.acknowledgments.empty() && update.missing.empty() ? idle_tick_count_ : 0;
    if (!was_ready) {
      handler_.on_link_ready(*this);
    }
    handler_.on_update(*this, update);
  }
}

void FollowerLink::close() {
  offer_channel_.reset();
  backfill_channel_.reset();
  live_channel_.reset();
  link_.reset();
  assembler_ = {};
  space_.reset();
  sent_run_count_ = 0;
  update_ = {};
  committed_sessions_.clear();
  batched_sessions_.clear();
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
    link->run_tick();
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
