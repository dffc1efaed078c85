#include "client/tap_stream.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "base/hash.h"
#include "base/load_control.h"
#include "client/ingress_link.h"
#include "client/tap_status.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxPieceBytes = 128U << 10;
/// A paced stream sends the bytes of this time at once, and at least kMinPacedPieceBytes. Each piece costs a message
/// on every hop, so with small ones, streams that catch up would prolong the overload that delayed them.
constexpr Duration kPacingInterval = 200ms;
constexpr Duration kMaxPacingTimerDelay = 2ms;
constexpr size_t kMinPacedPieceBytes = 4U << 10;
constexpr int kMaxChunkTimeoutFactor = 16;
constexpr Duration kNameInUseRetryDelay = 250ms;
/// Shorter refusals are usual in an overload, in which a search for another primary would only add connections.
constexpr Duration kRefusalSearchDelay = 2s;
constexpr Duration kTransitCheckInterval = 100ms;
/// A bulk transfer never catches up, so a failure's backlog yields for at most this long.
constexpr Duration kMaxCatchUpTime = 2 * kLoadControl.max_refusal_time;

}  // namespace

TapStream::TapStream(TapClient& client, std::string tenant, std::string name, TapStreamHandler& handler)
    : client_(client),
      handler_(handler),
      group_(&client.groups_[TapClient::kNoPartition]),
      position_(group_->streams.insert(group_->streams.end(), this)),
      request_{.tenant = std::move(tenant),
               .name = std::move(name),
               .tap_id = client.loop_.generate_random() | 1,
               .checksum_kind = StreamChecksumKind::kOpaque,
               .accepts_redirects = true},
      reconnect_delay_(client.settings_.initial_reconnect_delay),
      chunk_timeout_(client.settings_.reply_timeout),
      timer_(client.loop_, [this] { on_timer(); }),
      pacing_timer_(client.loop_, [this] { send_chunks(); }),
      send_task_(client.loop_, [this] { send_chunks(); }),
      opening_claim_([this] { connect(); }) {
  timer_.start_after(0s);
}

TapStream::~TapStream() {
  leave_window();
  group_->streams.erase(position_);
}

void TapStream::leave_window() {
  unlink();
  if (window_ != nullptr) {
    std::exchange(window_, nullptr)->remove_sender(*this);
  }
}

void TapStream::wake() {
  may_have_input_ = true;
  opening_claim_.expedite();
  send_task_.schedule();
}

void TapStream::open_next_generation() {
  ++request_.generation;
  request_.is_reconnect = is_opened_ = false;
  last_sequence_.reset();
  disconnect(0s);
}

void TapStream::on_timer() {
  if ((state_ == State::kOpening || state_ == State::kSending) && extend_reply_timeout()) {
    return;
  }
  switch (state_) {
    case State::kDisconnected:
      connect();
      break;
    case State::kOpenRefused:
      send_open();
      break;
    case State::kBusy:
      state_ = State::kSending;
      restart_reply_timeout();
      send_chunks();
      break;
    case State::kSending:
      chunk_timeout_ = std::min(2 * chunk_timeout_, kMaxChunkTimeoutFactor * client_.settings_.reply_timeout);
      [[fallthrough]];
    default:
      client_.primaries_.search_partition(partition_);
      retry_connection("ingress does not reply");
  }
}

/// Only sets the timer, because the client iterates over its streams.
void TapStream::follow_map() {
  const ClusterMap& map = client_.map_.get();
  if (state_ == State::kEnded || map.ingress_partitions.empty()) {
    return;
  }
  if (partition_epoch_ == 0) {
    disconnect(0s);
    return;
  }
  const PartitionInfo& partition = map.ingress_partitions[partition_];
  if (!partition.has_complete_backup() && std::exchange(failover_epoch_, partition.epoch) != partition.epoch) {
    catch_up_end_time_ = client_.loop_.get_time() + kMaxCatchUpTime;
    is_idle_ = false;
  }
  const ShardId primary = client_.primaries_.get_primary(partition_);
  const bool has_changed = primary != primary_ || partition.state == PartitionState::kLost ||
                           (state_ == State::kDisconnected && partition.epoch != partition_epoch_);
  if (has_changed) {
    primary_ = primary;
    partition_epoch_ = partition.epoch;
    reconnect_delay_ = client_.settings_.initial_reconnect_delay;
    disconnect(reconnect_delay_);
  }
}

ShardId TapStream::look_up_primary() {
  group_->followed_status.reset();
  return client_.primaries_.get_primary(partition_);
}

void TapStream::connect() {
  const ClusterMap& map = client_.map_.get();
  if (std::max(request_.tenant.size(), request_.name.size()) > kMaxNameBytes) {
    refuse({StreamRefused::Cause::kInvalidRequest,
            fmt::format("tenant and stream name must be 1 to {} bytes", kMaxNameBytes)});
    return;
  }
  if (map.ingress_partitions.empty()) {
    wait_reason_ = "the cluster map is not known";
    return;
  }
  partition_ = map.get_partition(request_.tenant, request_.name);
  TapClient::StreamGroup& group = client_.groups_[partition_];
  group.streams.splice(group.streams.end(), std::exchange(group_, &group)->streams, position_);
  client_.map_follower_.add_partition(partition_);
  const PartitionInfo& partition = map.ingress_partitions[partition_];
  partition_epoch_ = partition.epoch;
  primary_ = look_up_primary();
  if (partition.state == PartitionState::kLost) {
    refuse({StreamRefused::Cause::kDataLost, fmt::format("every copy of ingress partition {} is lost", partition_)});
  } else if (map.find_endpoint(primary_) == nullptr) {
    wait_reason_ = fmt::format("ingress partition {} has no primary", partition_);
    client_.map_.request_update();
  } else if (const TapClient::IngressLink& ingress = client_.get_link(primary_); ingress.link == nullptr) {
    client_.primaries_.search_partition(partition_);
    retry_connection(ingress.error.message);
  } else if (opening_claim_.acquire(client_.opening_queues_.try_emplace(primary_, client_.loop_).first->second,
                                    may_have_input_ || !is_opened_ || accepted_sequence_ < started_sequence_)) {
    channel_ = ingress.link->open_channel(mix_bits(request_.tap_id), *this);
    send_open();
  }
}

void TapStream::send_open() {
  handler_.on_opening();
  ++request_.session;
  channel_->send(request_);
  state_ = State::kOpening;
  is_reply_timeout_extended_ = false;
  timer_.start_after(client_.settings_.reply_timeout);
}

void TapStream::report_status(uint64_t spool_bytes, uint64_t spool_limit_bytes) {
  if (status_ == nullptr) {
    status_ = std::make_unique<TapStatus>(create_tap_status(spool_bytes, spool_limit_bytes));
  }
  is_status_sent_ &= std::exchange(status_->spool_bytes, spool_bytes) == spool_bytes;
  send_status();
}

void TapStream::send_status() {
  constexpr Duration kMinStatusInterval = 2s;
  if (status_ != nullptr && !is_status_sent_ && (state_ == State::kSending || state_ == State::kBusy) &&
      client_.loop_.get_time() >= status_time_ && channel_->get_writable_bytes() > 0) {
    channel_->send(*status_);
    is_status_sent_ = true;
    status_time_ = client_.loop_.get_time() + kMinStatusInterval;
  }
}

void TapStream::disconnect(Duration max_delay) {
  leave_window();
  opening_claim_.release();
  channel_.reset();
  state_ = State::kDisconnected;
  timer_.start_after(draw_delay(client_.loop_, 0s, max_delay));
}

void TapStream::retry_connection(std::string reason) {
  wait_reason_ = std::move(reason);
  client_.map_.request_update();
  disconnect(reconnect_delay_);
  reconnect_delay_ = std::min(2 * reconnect_delay_, client_.settings_.max_reconnect_delay);
}

void TapStream::end() {
  state_ = State::kEnded;
  opening_claim_.release();
  channel_.reset();
  timer_.cancel();
}

void TapStream::refuse(const StreamRefused& refusal) {
  // An exclusive request displaces no running tap, and its reply shows whether that has sent anything.
  if (refusal.may_reopen && request_.is_exclusive) {
    request_.is_reconnect = false;
    retry_connection(refusal.message);
    return;
  }
  end();
  handler_.on_refused(refusal);
}

void TapStream::prefetch_for_reply(size_t depth) const {
  if (depth == 0) {
    prefetch_bytes(&handler_, kHandlerPrefetchBytes);
  } else {
    handler_.prefetch_for_acceptance(depth - 1);
  }
}

void TapStream::on_writable() {
  send_chunks();
}

void TapStream::on_sender_closed(bool is_link_lost) {
  const auto entry = client_.links_.find(primary_);
  if (!is_link_lost || entry == client_.links_.end() || entry->second->link != nullptr) {
    retry_connection("ingress closed the stream's channel");
  } else if (const LinkError error = entry->second->error; error.is_refused) {
    refuse({StreamRefused::Cause::kAccessDenied, error.message});
  } else {
    client_.primaries_.search_successors(primary_);
    retry_connection(error.message);
  }
}

void TapStream::on_reply(MessageType type, ByteView body) {
  if (client_.are_replies_dropped_) {
    return;
  }
  opening_claim_.release();
  if (type == ChunksAccepted::kType && (state_ == State::kSending || state_ == State::kBusy)) {
    const auto accepted = decode<ChunksAccepted>(body);
    apply_grant(accepted.grant_end_offset);
    accept_chunks(accepted.next_sequence);
  } else if (type == Grant::kType && (state_ == State::kSending || state_ == State::kBusy)) {
    apply_grant(decode<Grant>(body).end_offset);
    if (std::exchange(state_, State::kSending) == State::kBusy) {
      restart_reply_timeout();
      wake();
    }
  } else if (type == StreamOpened::kType && state_ == State::kOpening) {
    handle_opened(decode<StreamOpened>(body));
  } else if (type == Busy::kType) {
    handle_busy(decode<Busy>(body));
  } else if (type == PrimaryHint::kType) {
    handle_redirect(decode<PrimaryHint>(body));
  } else if (type == StreamRefused::kType) {
    refuse(decode<StreamRefused>(body));
  } else {
    throw FormatError(fmt::format("tap reply of type {} is unknown or out of order", type));
  }
}

void TapStream::handle_opened(const StreamOpened& opened) {
  if (opened.is_in_use) {
    request_.generation = is_opened_ ? request_.generation : kLatestGeneration;
    state_ = State::kOpenRefused;
    timer_.start_after(kNameInUseRetryDelay);
    wait_reason_ = opened.is_reserved ? "ingress waits a few seconds in case another tap of this name reconnects"
                                      : "another tap is sending a stream of this name";
    if (!is_opened_) {
      handler_.on_name_in_use(opened);
    }
    return;
  }
  const uint64_t next_sequence = opened.position.next_sequence;
  const bool is_reconnect = std::exchange(is_opened_, true);
  request_.is_reconnect = true;
  ++attempt_count_;
  request_.generation = opened.generation;
  has_been_redirected_ = false;
  grant_end_offset_ = opened.grant_end_offset;
  announced_offset_ = 0;
  state_ = State::kSending;
  is_status_sent_ = false;
  status_time_ = opened.accepts_status ? client_.loop_.get_time() : TimePoint::max();
  send_status();
  send_sequence_ = next_sequence;
  resend_end_offset_ = max_send_offset_ = is_reconnect ? max_send_offset_ : 0;
  drop_started_chunk();
  reconnect_delay_ = client_.settings_.initial_reconnect_delay;
  timer_.cancel();
  wake();
  if (!is_reconnect) {
    accepted_sequence_ = started_sequence_ = next_sequence;
    wait_reason_.clear();
    if (opened.position.is_closed) {
      end();
    }
    handler_.on_opened(opened);
  } else if (next_sequence < accepted_sequence_) {
    refuse({StreamRefused::Cause::kDataLost,
            fmt::format("ingress has {} chunks, but had accepted {}", next_sequence, accepted_sequence_)});
  } else if (opened.position.is_closed &&
             (last_sequence_ != next_sequence - 1 || last_checksum_ != opened.position.stream_checksum)) {
    refuse({StreamRefused::Cause::kSuperseded, "the stream was closed while the tap was disconnected"});
  } else if (next_sequence <= started_sequence_ && !handler_.is_own_position(opened.position)) {
    refuse({StreamRefused::Cause::kSuperseded, "the stream has chunks that this tap did not send"});
  } else {
    accept_chunks(next_sequence);
  }
}

void TapStream::handle_redirect(const PrimaryHint& hint) {
  client_.primaries_.follow_redirect(hint);
  if (const ShardId primary = look_up_primary(); std::exchange(primary_, primary) != primary) {
    // Two holders that name each other during an election must not keep the tap in a loop.
    disconnect(std::exchange(has_been_redirected_, true) ? client_.settings_.initial_reconnect_delay : 0s);
  } else {
    retry_connection("ingress has another primary than the cluster map names");
  }
}

void TapStream::handle_busy(const Busy& busy) {
  // A primary that is cut off from its followers replies busy also after its replacement.
  refusal_time_ = refusal_time_.value_or(client_.loop_.get_time());
  if (!busy.is_primary_confirmed && client_.loop_.get_time() - *refusal_time_ >= kRefusalSearchDelay) {
    client_.primaries_.search_partition(partition_);
  }
  if (state_ == State::kOpening) {
    state_ = State::kOpenRefused;
  } else if (state_ == State::kSending && busy.sequence >= accepted_sequence_ && busy.sequence <= send_sequence_) {
    state_ = State::kBusy;
    grant_end_offset_ = grant_end_offset_ == kUnlimitedGrant ? kUnlimitedGrant : 0;
    send_sequence_ = busy.sequence;
    drop_started_chunk();
  } else {
    return;
  }
  const TapSettings& settings = client_.settings_;
  timer_.start_after(busy.retry_delay_ms > 0
                         ? std::chrono::milliseconds(busy.retry_delay_ms)
                         : draw_delay(client_.loop_, settings.min_busy_retry_delay, settings.max_busy_retry_delay));
  chunk_timeout_ = settings.reply_timeout;
  attempt_count_ = 0;
  wait_reason_ = "ingress is busy: " + busy.reason;
  handler_.on_busy(busy);
}

void TapStream::apply_grant(uint64_t end_offset) {
  grant_end_offset_ = end_offset;
  if (is_grant_requested_ && header_->chunk.offset < end_offset) {
    is_grant_requested_ = false;
    restart_reply_timeout();
    wake();
  }
}

void TapStream::accept_chunks(uint64_t next_sequence) {
  if (next_sequence > started_sequence_) {
    refuse({StreamRefused::Cause::kSuperseded, "the stream has chunks that this tap did not send"});
    return;
  }
  if (next_sequence <= accepted_sequence_) {
    return;
  }
  accepted_sequence_ = next_sequence;
  refusal_time_.reset();
  chunk_timeout_ = client_.settings_.reply_timeout;
  attempt_count_ = 0;
  if (state_ == State::kSending) {
    wait_reason_.clear();
    restart_reply_timeout();
    if (is_window_full_) {
      wake();
    }
  }
  if (last_sequence_ == next_sequence - 1) {
    end();
  }
  handler_.on_accepted(next_sequence);
}

bool TapStream::extend_reply_timeout() {
  if (channel_->is_in_transit()) {
    was_in_transit_ = true;
    timer_.start_after(kTransitCheckInterval);
    return true;
  }
  const auto entry = client_.links_.find(primary_);
  if (std::exchange(is_reply_timeout_extended_, true) || entry == client_.links_.end() || !entry->second->link) {
    return false;
  }
  timer_.start_after(2 * entry->second->link->get_answer_delay() +
                     (std::exchange(was_in_transit_, false) ? client_.settings_.reply_timeout / 2 : 0s));
  return true;
}

void TapStream::restart_reply_timeout() {
  is_reply_timeout_extended_ = was_in_transit_ = false;
  if (send_sequence_ > accepted_sequence_ || is_grant_requested_) {
    timer_.start_after(chunk_timeout_);
  } else {
    timer_.cancel();
  }
}

void TapStream::drop_started_chunk() {
  unsent_bytes_.reset();
  header_.reset();
  is_grant_requested_ = false;
}

void TapStream::send_chunks() {
  client_.map_follower_.check_link_delay();
  while (state_ == State::kSending) {
    if (!unsent_bytes_) {
      start_chunk();
    }
    if (!unsent_bytes_ || (header_ && !try_begin_transfer())) {
      return;
    }
    const size_t size = *unsent_bytes_ > 0 ? plan_piece() : 0;
    const Slice piece = size > 0 ? read_piece(size) : Slice();
    send_piece(std::exchange(header_, std::nullopt), piece);
    if (*unsent_bytes_ > 0) {
      // Lets this piece leave, while it is in cache, before the next one is produced.
      if (size > 0 && piece.size() == size) {
        wake();
      }
      return;
    }
    unsent_bytes_.reset();
    ++send_sequence_;
    if (!timer_.is_active()) {
      restart_reply_timeout();
    }
    handler_.on_chunk_sent(send_sequence_ - 1);
  }
}

void TapStream::start_chunk() {
  // An acceptance usually extends the grant. A request behind unaccepted chunks would also get a late reply.
  is_window_full_ = send_sequence_ - accepted_sequence_ >=
                    (send_offset_ < grant_end_offset_ ? client_.settings_.max_unaccepted_chunk_count : 1);
  if (is_window_full_ || (last_sequence_ && send_sequence_ > *last_sequence_) || channel_->get_writable_bytes() == 0) {
    return;
  }
  const std::optional<TapChunk> chunk = handler_.start_chunk(send_sequence_);
  may_have_input_ = chunk.has_value();
  update_share(chunk.has_value());
  if (!chunk) {
    return;
  }
  if (chunk->input_mapping != nullptr) {
    channel_->send(*chunk->input_mapping);
  }
  if (chunk->capture_progress != nullptr) {
    channel_->send(*chunk->capture_progress);
  }
  if (chunk->header.chunk.is_last) {
    last_sequence_ = send_sequence_;
    last_checksum_ = chunk->header.stream_checksum;
  }
  started_sequence_ = std::max(started_sequence_, send_sequence_ + 1);
  unsent_bytes_ = chunk->header.chunk.byte_count;
  send_offset_ = chunk->header.chunk.offset;
  max_bytes_per_s_ = chunk->max_bytes_per_s;
  header_ = chunk->header;
}

bool TapStream::try_begin_transfer() {
  const ChunkInfo& chunk = header_->chunk;
  const uint64_t end_offset = chunk.offset + chunk.byte_count;
  const uint64_t ready_offset = std::max(handler_.get_ready_offset(), end_offset);
  if (chunk.byte_count == 0 || chunk.offset < grant_end_offset_) {
    // Chunks that follow each other's acceptance look paced, so ingress sees a backlog only if it is announced.
    // An ingress without grants does not know this message.
    if (ready_offset > std::max(end_offset, announced_offset_) && grant_end_offset_ != kUnlimitedGrant) {
      announced_offset_ = ready_offset;
      channel_->send(TapBacklog{ready_offset - end_offset});
    }
    if (!client_.settings_.has_transfer_window || max_bytes_per_s_ > 0) {
      return true;
    }
    window_ = &client_.get_window(primary_);
    return window_->try_start(*this, chunk.byte_count);
  }
  if (!std::exchange(is_grant_requested_, true)) {
    announced_offset_ = ready_offset;
    channel_->send(GrantRequest{chunk, ready_offset - chunk.offset});
    if (!timer_.is_active()) {
      restart_reply_timeout();
    }
  }
  return false;
}

void TapStream::update_share(bool has_chunk) {
  if (std::exchange(is_idle_, !has_chunk) && !channel_->is_in_transit()) {
    catch_up_end_time_ = {};
  }
  channel_->set_share({.is_excess = client_.loop_.get_time() < catch_up_end_time_, .is_paced_by_receiver = true});
}

size_t TapStream::plan_piece() {
  size_t size = std::min<size_t>(*unsent_bytes_, kMaxPieceBytes);
  const TimePoint now = client_.loop_.get_time();
  // Pacing these bytes again would add up to a chunk's whole sending time to the stall of a failover or a move.
  const bool is_resend = send_offset_ < resend_end_offset_;
  const bool is_paced = max_bytes_per_s_ > 0 && !is_resend;
  if (now < next_send_time_ && is_paced) {
    pacing_timer_.start_at(next_send_time_);
    return 0;
  }
  if (is_resend) {
    size = std::min<size_t>(size, resend_end_offset_ - send_offset_);
  } else if (is_paced) {
    size = std::min(size,
                    std::max(kMinPacedPieceBytes, static_cast<size_t>(max_bytes_per_s_ * to_seconds(kPacingInterval))));
  }
  return std::min(size, channel_->get_writable_bytes());
}

Slice TapStream::read_piece(size_t max_size) {
  Slice piece = client_.pool_.allocate(Reserve::kOutput, max_size);
  piece.truncate(handler_.read_chunk(piece.get_mutable_bytes()));
  // Every holder and the first stage verify the bytes against this checksum (I17).
  piece.set_checksum(compute_crc32c(piece.get_bytes()));
  if (max_bytes_per_s_ > 0 && send_offset_ >= resend_end_offset_) {
    // A late timer may be made up for, but idle time is not.
    next_send_time_ = std::max(next_send_time_, client_.loop_.get_time() - kMaxPacingTimerDelay) +
                      from_seconds(piece.size() / max_bytes_per_s_);
  }
  *unsent_bytes_ -= piece.size();
  send_offset_ += piece.size();
  max_send_offset_ = std::max(max_send_offset_, send_offset_);
  return piece;
}

void TapStream::send_piece(const std::optional<ChunkHeader>& header, const Slice& piece) {
  if (header && piece.size() == header->chunk.byte_count &&
      SmallChunk::kHeaderBytes + piece.size() <= kMaxChannelMessageBytes) {
    channel_->send(SmallChunk{*header}, piece);
    return;
  }
  if (header) {
    channel_->send(*header);
  }
  if (!piece.empty()) {
    channel_->send_data(piece);
  }
}

}  // namespace eagerpipe
