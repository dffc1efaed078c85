// One sink shard on a MemoryLog, between scripted routes and real consumer clients.
#pragma once

#include <list>
#include <optional>
#include <set>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "client/consumer_client.h"
#include "protocol/route_messages.h"
#include "sink/sink_role.h"
#include "tests/client/client_fixture.h"
#include "tests/sink/memory_log.h"

namespace eagerpipe {

/// Returns distinct lines of 100 bytes.
inline std::string create_lines(size_t byte_count, char filler = 'a') {
  std::string text;
  while (text.size() < byte_count) {
    text += fmt::format("{:09}{}\n", text.size(), std::string(90, filler));
  }
  return text;
}

/// Plays the last stage and ingress for one stream epoch.
class ScriptedRoute final : SenderHandler, ReceiverHandler {
 public:
  ScriptedRoute(Link& link, BufferPool& pool, const RouteOpen& open)
      : open(open), pool_(pool), output_(link.open_channel(open.stream_id, *this)) {
    output_->send(open);
  }

  /// Queues a result, and marks its chunk accepted unless `is_accepted` is false.
  void send_result(const ChunkInfo& chunk, std::string_view text, bool is_accepted = true) {
    if (WholeChunk::kHeaderBytes + text.size() <= kMaxChannelMessageBytes) {
      items_.push_back({WholeChunk::kType, encode(WholeChunk{{chunk}})});
      append_bytes(items_.back().body, to_bytes(text));
    } else {
      items_.push_back({ChunkBegin::kType, encode(ChunkBegin{chunk})});
      queue_data(to_bytes(text));
    }
    if (is_accepted) {
      accept_chunks(chunk.sequence + 1);
    }
    on_writable();
  }

  void send_restore(ByteView data) {
    items_.push_back({RestoreBegin::kType, encode(RestoreBegin{})});
    queue_data(data);
    on_writable();
  }

  void send_barrier() {
    items_.push_back({Barrier::kType});
    on_writable();
  }

  /// Requests the part, which is then appended to `checkpoint`.
  void accept_snapshot(std::unique_ptr<ChannelReceiver> channel) {
    snapshot_channel_ = std::move(channel);
    snapshot_channel_->set_handler(*this);
    snapshot_channel_->reply(SnapshotRequest{});
  }

  void accept_chunks(uint64_t count) { feedback_->reply(AcceptMark{count}); }
  bool has_unsent_items() const { return !items_.empty(); }

  void attach(const RouteAttached& message, std::unique_ptr<ChannelReceiver> feedback) {
    attached = message;
    feedback_ = std::move(feedback);
    feedback_->set_handler(*this);
  }

  const RouteOpen open;
  std::optional<RouteAttached> attached;
  std::optional<RouteReset> reset;
  RouteProgress progress;
  /// The sink's snapshots.
  Bytes checkpoint;

 private:
  static constexpr size_t kFragmentBytes = 4099;

  /// Ends the section.
  void queue_data(ByteView data) {
    for (size_t offset = 0; offset < data.size(); offset += kFragmentBytes) {
      const ByteView fragment = data.subspan(offset, std::min(kFragmentBytes, data.size() - offset));
      items_.push_back({kDataType, {fragment.begin(), fragment.end()}});
    }
    items_.push_back({SectionEnd::kType});
  }

  void on_writable() override {
    for (; !items_.empty() && output_->get_writable_bytes() > 0; items_.pop_front()) {
      const ReceivedMessage& item = items_.front();
      item.type == kDataType ? output_->send_data(pool_.copy(Reserve::kOutput, item.body))
                             : output_->send_message(item.type, item.body);
    }
  }

  void on_readable() override {
    while (const ChannelItem* item = feedback_->peek()) {
      if (item->type == RouteProgress::kType) {
        progress = decode<RouteProgress>(item->bytes.get_bytes());
      }
      feedback_->consume(item->bytes.size());
    }
    while (const ChannelItem* item = snapshot_channel_ != nullptr ? snapshot_channel_->peek() : nullptr) {
      append_bytes(checkpoint, item->bytes.get_bytes());
      snapshot_channel_->consume(item->bytes.size());
    }
  }

  void on_reply(MessageType /*type*/, ByteView body) override { reset = decode<RouteReset>(body); }
  void on_sender_closed(bool /*is_link_lost*/) override {}
  void on_receiver_closed(bool /*is_link_lost*/) override {}

  BufferPool& pool_;
  std::unique_ptr<ChannelSender> output_;
  std::unique_ptr<ChannelReceiver> feedback_;
  std::unique_ptr<ChannelReceiver> snapshot_channel_;
  std::deque<ReceivedMessage> items_;
};

/// Records what it gets. It commits every 50 ms if it is a consumer.
class RecordingReader final : ConsumerHandler {
 public:
  RecordingReader(TestProcess& process, MapView& map, const ConsumerOptions& options)
      : client(process.process, process.transport, map, options, *this),
        commit_timer_(process.process, [this] { client.commit_cursors(client.take_advanced_cursors()); }) {
    if (options.subscription.consumer_id != 0) {
      commit_timer_.start_periodic(50ms);
    }
  }

  ConsumerClient client;
  /// By stream name.
  std::map<std::string, std::string> texts;
  std::vector<ResultHeader> headers;
  std::vector<ResultsMissing> missing_results;
  bool is_caught_up = false;
  bool may_be_refused = false;
  std::string refusal;

 private:
  void on_result(const ResultHeader& header, ByteView lines) override {
    EXPECT_TRUE(lines.empty() || lines.back() == '\n');
    texts[header.stream.name] += to_text(lines);
    headers.push_back(header);
  }
  void on_results_missing(const ResultsMissing& missing) override { missing_results.push_back(missing); }
  void on_caught_up() override { is_caught_up = true; }
  void on_refused(const std::string& message) override {
    EXPECT_TRUE(may_be_refused) << message;
    refusal = message;
  }

  Timer commit_timer_;
};

/// Tenant "acme" has a consumer, and no other tenant has one.
class SinkFixture : public testing::Test, LinkHandler {
 protected:
  static constexpr uint64_t kConsumerId = 1;
  static constexpr ShardId kIngress{1, 0};

  SinkFixture() {
    const auto authenticate = [](Service, const std::string&) { return PeerIdentity{CredentialKind::kAdmin}; };
    node_.transport.listen(node_.process.get_endpoint(1), authenticate);
    peer_.transport.listen(peer_.process.get_endpoint(1), authenticate);
    peer_.transport.register_service(Service::kFeedback, [this](std::unique_ptr<Link> link) {
      feedback_link_ = std::move(link);
      feedback_link_->set_handler(*this);
    });
    set_map(0);
    sink_ = create_sink_role({node_.process, node_.pool, node_.transport, map_, {0, 0}, 1}, log_, {});
    log_.acquire_partition();
    route_link_ = peer_.transport.connect(node_.process.get_endpoint(1), Service::kRoute, *this);
  }

  void set_map(uint32_t history, uint64_t index_offset = 0) {
    auto map = std::make_shared<ClusterMap>();
    map->version = map_.get().version + 1;
    map->nodes = {{.role = "sink", .state = NodeState::kUp, .shards = {node_.process.get_endpoint(1)}},
                  {.role = "ingress", .state = NodeState::kUp, .shards = {peer_.process.get_endpoint(1)}}};
    map->sink_partitions = {{1, PartitionState::kActive, {{.shard = {0, 0}}}}};
    map->sink_partitions[0].history = history;
    map->sink_partitions[0].index_offset = index_offset;
    map->ingress_partitions = {{1, PartitionState::kActive, {{.shard = kIngress}}}};
    map->ingress_partitions[0].history = ingress_history_;
    map->consumers = consumers_;
    map_.update(std::move(map));
  }

  /// Stream `number` has that number as its name.
  RouteOpen describe_route(uint64_t number, const std::string& tenant = "acme") {
    const StreamEpoch creation_epoch =
        creation_epochs_.try_emplace(number, StreamEpoch{1, ++epoch_counter_}).first->second;
    return {.stream_id = number * (kEntryKindMask + 1),
            .stream = {tenant, std::to_string(number)},
            .epoch = {1, ++epoch_counter_},
            .ingress = kIngress,
            .creation_epoch = creation_epoch};
  }

  /// Returns when the route is attached or reset.
  ScriptedRoute& open_route(const RouteOpen& open) {
    ScriptedRoute& route = routes_.emplace_back(*route_link_, peer_.pool, open);
    EXPECT_TRUE(wait_until([&] { return route.attached || route.reset; }));
    return route;
  }

  /// Sends `text` as result 0 of every route, and again after each reset, until `reader` has heard of all streams.
  bool send_through_resets(const std::string& text, const RecordingReader& reader) {
    const size_t stream_count = routes_.size();
    for (ScriptedRoute& route : routes_) {
      route.send_result({}, text);
    }
    for (int step = 0; step < 600 && reader.texts.size() < stream_count; ++step) {
      simulation_.run_for(100ms);
      for (ScriptedRoute& route : routes_) {
        if (std::exchange(route.reset, std::nullopt)) {
          open_route(describe_route(std::stoi(route.open.stream.name))).send_result({}, text);
        }
      }
    }
    return reader.texts.size() == stream_count;
  }

  RecordingReader& start_reader(const ConsumerOptions& options = {.subscription = {kConsumerId, "acme"}}) {
    return readers_.emplace_back(peer_, map_, options);
  }

  RecordingReader& read_retained_results(const ConsumerOptions& options = {}) {
    RecordingReader& reader = start_reader(options);
    EXPECT_TRUE(wait_until([&] { return reader.is_caught_up; }));
    return reader;
  }

  /// Leaves the sink with what a new primary would have.
  void reload_partition() {
    log_.lose_partition();
    log_.acquire_partition();
  }

  bool wait_until(const std::function<bool()>& condition, Duration timeout = 10s) {
    return simulation_.run_until(condition, timeout);
  }

  nlohmann::json get_status() { return sink_->handle_request("status", {}); }

  std::vector<ConsumerInfo> consumers_{{kConsumerId, "archive", "acme"}};
  uint64_t ingress_history_ = 0;
  Simulation simulation_{1};
  TestProcess node_{simulation_, "sink"};
  TestProcess peer_{simulation_, "peer"};
  MapView map_;
  MemoryLog log_{node_.process, node_.pool};
  std::unique_ptr<Role> sink_;
  std::unique_ptr<Link> route_link_;
  std::unique_ptr<Link> feedback_link_;
  std::list<ScriptedRoute> routes_;
  std::list<RecordingReader> readers_;
  /// The streams that ingress reports as finished, and the epoch of its reports if that is not a new one.
  std::set<uint64_t> finished_stream_ids_;
  std::optional<StreamEpoch> report_epoch_;
  std::vector<UnfinishedStream> unfinished_streams_;

 private:
  /// Reads the first message of a feedback channel.
  struct FeedbackAcceptor final : ReceiverHandler {
    FeedbackAcceptor(SinkFixture& fixture, std::unique_ptr<ChannelReceiver> channel)
        : fixture(fixture), channel(std::move(channel)) {
      this->channel->set_handler(*this);
    }

    void on_readable() override {
      if (channel->peek() != nullptr) {
        fixture.accept_feedback(std::move(channel));
      }
    }
    void on_receiver_closed(bool /*is_link_lost*/) override {}

    SinkFixture& fixture;
    std::unique_ptr<ChannelReceiver> channel;
  };

  void accept_feedback(std::unique_ptr<ChannelReceiver> channel) {
    const ChannelItem item = *channel->peek();
    channel->consume(item.bytes.size());
    if (item.type == FinishedStreamsQuery::kType) {
      std::vector<uint64_t> stream_ids = decode<FinishedStreamsQuery>(item.bytes.get_bytes()).stream_ids;
      std::erase_if(stream_ids, [this](uint64_t id) { return !finished_stream_ids_.contains(id); });
      channel->reply(FinishedStreams{
          report_epoch_.value_or(StreamEpoch{1, ++epoch_counter_}), stream_ids, {}, unfinished_streams_});
      return;
    }
    if (item.type == SnapshotOffer::kType) {
      get_route(decode<SnapshotOffer>(item.bytes.get_bytes()).epoch).accept_snapshot(std::move(channel));
      return;
    }
    const auto attached = decode<RouteAttached>(item.bytes.get_bytes());
    get_route(attached.epoch).attach(attached, std::move(channel));
  }

  ScriptedRoute& get_route(const StreamEpoch& epoch) {
    return *std::ranges::find(routes_, epoch, [](const ScriptedRoute& route) { return route.open.epoch; });
  }

  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    acceptors_.emplace_back(*this, std::move(channel));
  }
  void on_link_closed(const LinkError& /*error*/) override {}

  uint64_t epoch_counter_ = 0;
  std::map<uint64_t, StreamEpoch> creation_epochs_;
  std::list<FeedbackAcceptor> acceptors_;
};

}  // namespace eagerpipe
