#include "sink/sink_route.h"

#include <algorithm>

#include "sink/sink.h"

namespace eagerpipe {
namespace {

constexpr Duration kAttachTimeout = 3s;
constexpr Duration kPartialProgressInterval = 1s;
constexpr Duration kPartialResultTimeout = 1s;

}  // namespace

SinkRoute::SinkRoute(Sink& sink, uint64_t id, std::unique_ptr<ChannelReceiver> input)
    : sink_(sink), id_(id), input_(std::move(input)), open_time_(sink.get_context().loop.get_time()) {
  input_->set_handler(*this);
}

SinkRoute::~SinkRoute() {
  if (stream_ != nullptr) {
    stream_->route = nullptr;
  }
}

void SinkRoute::advance() {
  if (feedback_ == nullptr && !attach()) {
    return;
  }
  is_waiting_for_space_ = false;
  for (const ChannelItem* item = input_->peek(); item != nullptr && handle_item(*item); item = input_->peek()) {
  }
  append_accepted_results();
  send_progress();
  if (has_partial_result_expired()) {
    reset_route("the sink's log is full");
  }
}

/// Unfinished results can fill the log and then wait for each other. The smallest give up their space first.
bool SinkRoute::has_partial_result_expired() const {
  if (!is_waiting_for_space_ || current_.writer == nullptr || current_.byte_count == 0) {
    return false;
  }
  const double share = static_cast<double>(current_.byte_count) / sink_.get_log().get_capacity_bytes();
  return sink_.get_context().loop.get_time() - append_time_ > kPartialResultTimeout * (1 + 8 * share);
}

bool SinkRoute::attach() {
  if (stream_ == nullptr && !claim_stream()) {
    return false;
  }
  fence_index_ = fence_index_ == 0 ? partition_->append_stream_entry(*stream_) : fence_index_;
  if (fence_index_ == 0) {
    // A periodic retry alone would always find the log taken by the routes that wait in this queue.
    if (!sink_.get_log().is_writable(partition_id_)) {
      sink_.retry_when_writable(*this);
    }
    return retry_attach("the sink's log is not writable");
  }
  Link* link = sink_.request_ingress_link(open_->ingress);
  if (link == nullptr) {
    return retry_attach("the sink cannot reach ingress", RouteReset::Cause::kIngressUnreachable);
  }
  if (partition_->get_committed_index() < fence_index_) {
    return false;
  }
  feedback_ = link->open_channel(stream_->id, *this);
  feedback_->send(RouteAttached{partition_id_, stream_->id, open_->epoch, open_->hops, sink_.get_context().id,
                                stream_->committed_count, stream_->is_ended});
  open_.reset();
  return true;
}

bool SinkRoute::claim_stream() {
  const ClusterMap& map = sink_.get_context().map.get();
  if (open_ == nullptr) {
    const ChannelItem* item = input_->peek();
    if (item == nullptr) {
      return false;
    }
    auto open = decode<RouteOpen>(item->bytes.get_bytes());
    if (item->type != RouteOpen::kType || open.partition >= map.sink_partitions.size()) {
      throw FormatError("a route must start with a valid RouteOpen");
    }
    input_->consume(item->bytes.size());
    open_ = std::make_unique<RouteOpen>(std::move(open));
    partition_id_ = open_->partition;
  }
  partition_ = sink_.find_partition(partition_id_);
  if (partition_ == nullptr) {
    if (map.version < open_->map_version ||
        map.sink_partitions[partition_id_].get_primary() == sink_.get_context().id) {
      return retry_attach("the sink partition has no second copy yet");
    }
    reset_route("the sink partition has moved");
    return false;
  }
  SinkStream& stream = partition_->get_stream(open_->stream_id, open_->stream);
  if (open_->epoch <= stream.epoch) {
    reset_route("a newer route exists");
    return false;
  }
  if (stream.route != nullptr) {
    sink_.remove(*stream.route);
  }
  stream.epoch = open_->epoch;
  if (map.sink_partitions[partition_id_].history != 0) {
    // The fence entry records the results that a recovery has lost as committed, so that the stream continues.
    stream.appended_count = std::max(stream.appended_count, open_->result_count);
  }
  stream.route = this;
  stream_ = &stream;
  return true;
}

bool SinkRoute::retry_attach(const std::string& reason, RouteReset::Cause cause) {
  if (sink_.get_context().loop.get_time() - open_time_ < kAttachTimeout) {
    sink_.retry_later(*this);
  } else {
    reset_route(reason, cause);
  }
  return false;
}

void SinkRoute::reset_route(const std::string& message, RouteReset::Cause cause) {
  input_->reply(RouteReset{.cause = cause, .message = message});
  sink_.remove(*this);
}

bool SinkRoute::handle_item(const ChannelItem& item) {
  const MessageType type = item.type;
  const bool is_begin = type != kDataType && type != SectionEnd::kType;
  if (is_begin != (section_ == kDataType)) {
    throw FormatError("route item of type " + std::to_string(type) + " is out of order");
  }
  const MessageType section = is_begin ? type : section_;
  if (section == BarrierBegin::kType) {
    if (!pass_checkpoint_item(item)) {
      return false;
    }
  } else {
    if (type == ChunkBegin::kType && !begin_result(decode<ChunkBegin>(item.bytes.get_bytes()).chunk)) {
      return false;
    }
    if (type == kDataType && current_.writer != nullptr && !append_fragment(item.bytes)) {
      return false;
    }
    if (type == SectionEnd::kType && current_.writer != nullptr) {
      unmarked_results_.push_back(std::move(current_));
    }
    input_->consume(item.bytes.size());
    record_arrival(is_begin);
  }
  section_ = type == SectionEnd::kType ? kDataType : section;
  return true;
}

void SinkRoute::record_arrival(bool is_section_begin) {
  const TimePoint now = sink_.get_context().loop.get_time();
  if (is_section_begin || now - partial_progress_time_ >= kPartialProgressInterval) {
    has_new_progress_ |= !is_section_begin;
    partial_progress_time_ = now;
  }
}

bool SinkRoute::begin_result(const ChunkInfo& chunk) {
  const uint64_t expected_sequence = stream_->appended_count + unmarked_results_.size();
  if (chunk.sequence < expected_sequence) {
    // A replay counts as progress.
    has_new_progress_ = true;
    return true;
  }
  if (chunk.sequence > expected_sequence) {
    throw FormatError("result " + std::to_string(chunk.sequence) + " precedes " + std::to_string(expected_sequence));
  }
  if (!sink_.get_log().is_writable(partition_id_)) {
    sink_.retry_when_writable(*this);
    return false;
  }
  current_ = {sink_.get_log().begin_entry(partition_id_, 0, SpaceClass::kData), chunk.is_last};
  return current_.writer != nullptr || wait_for_space();
}

bool SinkRoute::append_fragment(const Slice& data) {
  if (!sink_.get_log().is_writable(partition_id_)) {
    sink_.retry_when_writable(*this);
    return false;
  }
  if (!current_.writer->reserve_space(data.size())) {
    return wait_for_space();
  }
  current_.writer->append(data);
  current_.byte_count += data.size();
  append_time_ = sink_.get_context().loop.get_time();
  return true;
}

bool SinkRoute::wait_for_space() {
  is_waiting_for_space_ = true;
  has_new_progress_ = true;
  sink_.retry_later(*this);
  return false;
}

bool SinkRoute::pass_checkpoint_item(const ChannelItem& item) {
  size_t size = feedback_->get_writable_bytes();
  if (size == 0) {
    return false;
  }
  if (item.type == kDataType) {
    size = std::min(size, item.bytes.size());
    feedback_->send_data(item.bytes.get_subslice(0, size));
  } else {
    size = item.bytes.size();
    feedback_->send_message(item.type, item.bytes.get_bytes());
  }
  input_->consume(size);
  return true;
}

void SinkRoute::append_accepted_results() {
  for (; !unmarked_results_.empty() && stream_->appended_count < accepted_count_; unmarked_results_.pop_front()) {
    partition_->append_result(*stream_, *unmarked_results_.front().writer, unmarked_results_.front().is_last);
  }
}

void SinkRoute::handle_commit() {
  if (feedback_ == nullptr) {
    advance();
  } else {
    has_new_progress_ = true;
    sink_.report_later(*this);
  }
}

void SinkRoute::send_progress() {
  if (has_new_progress_ && feedback_->get_writable_bytes() > 0) {
    has_new_progress_ = false;
    feedback_->send(RouteProgress{stream_->committed_count, is_waiting_for_space_});
  }
}

void SinkRoute::on_reply(MessageType /*type*/, ByteView body) {
  accepted_count_ = decode<AcceptMark>(body).accepted_count;
  append_accepted_results();
}

void SinkRoute::on_receiver_closed(bool /*is_link_lost*/) {
  sink_.remove(*this);
}

void SinkRoute::on_sender_closed(bool /*is_link_lost*/) {
  sink_.remove(*this);
}

}  // namespace eagerpipe
