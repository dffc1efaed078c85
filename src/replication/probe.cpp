#include "replication/probe.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/load_control.h"
#include "routing/shard_link.h"

namespace eagerpipe::replication {
namespace {

constexpr size_t kFillerBytes = 64U << 10;
constexpr size_t kInitialWindowBytes = 8U << 10;

/// A step ends after this many windows, or this many times `max_delay`. Filler delays live traffic at the receiver, so
/// a step lasts about one heartbeat interval if that allows three rounds.
int64_t compute_round_count(const ProbeRequest& request) {
  return std::max<int64_t>(kLoadControl.heartbeat_interval / std::max(request.max_delay, kLoadControl.target_delay), 3);
}

Slice allocate_filler(BufferPool& pool, Reserve reserve, size_t max_size) {
  Slice filler = pool.allocate(reserve, std::min(max_size, kFillerBytes));
  std::ranges::fill(filler.get_mutable_bytes(), 0);
  return filler;
}

/// Either end of a probe's link, which has one channel in each direction. Both yield to live traffic.
class ProbeLink : public LinkHandler, private SenderHandler, private ReceiverHandler {
 protected:
  void attach(std::unique_ptr<Link> link) {
    link_ = std::move(link);
    link_->set_handler(*this);
    sender_ = link_->open_channel(0, *this);
    sender_->set_share({.is_excess = true});
  }

  ChannelSender& get_sender() { return *sender_; }

  /// Empty if nothing has arrived.
  Slice take_received(size_t max_size) {
    const ChannelItem* item = receiver_ && max_size > 0 ? receiver_->peek() : nullptr;
    if (item == nullptr) {
      return {};
    }
    Slice data = item->bytes.get_subslice(0, std::min(max_size, item->bytes.size()));
    receiver_->consume(data.size());
    return data;
  }

  /// A channel has become readable or writable.
  virtual void on_ready() = 0;

 private:
  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    receiver_ = std::move(channel);
    receiver_->set_handler(*this);
  }
  void on_readable() override { on_ready(); }
  void on_writable() override { on_ready(); }
  void on_reply(MessageType /*type*/, ByteView /*body*/) override {}
  // The channels close only with the link.
  void on_sender_closed(bool /*is_link_lost*/) override {}
  void on_receiver_closed(bool /*is_link_lost*/) override {}

  std::unique_ptr<Link> link_;
  std::unique_ptr<ChannelSender> sender_;
  std::unique_ptr<ChannelReceiver> receiver_;
};

}  // namespace

class Probe::Peer final : public ProbeLink {
 public:
  Peer(Probe& probe, NodeId id, const NodeInfo& node) : probe_(probe), name_(node.name) {
    const ShardContext& context = probe.context_;
    const ShardId shard{id, static_cast<uint16_t>(context.id.index % node.shards.size())};
    attach(connect_to_shard(context.transport, context.map.get(), shard, Service::kProbe, *this));
  }

  /// The window doubles with each round trip up to `max_window_bytes`, so that a slow port is not flooded until
  /// heartbeats fail. Returns the number of bytes that came back.
  size_t exchange_filler(size_t max_window_bytes) {
    size_t byte_count = 0;
    while (const size_t size = take_received(SIZE_MAX).size()) {
      byte_count += size;
    }
    in_flight_bytes_ -= std::min(in_flight_bytes_, byte_count);
    window_bytes_ = std::min(window_bytes_ + byte_count, max_window_bytes);
    while (const size_t size = std::min(window_bytes_ - in_flight_bytes_, get_sender().get_writable_bytes())) {
      const Slice filler = allocate_filler(probe_.context_.pool, Reserve::kOutput, size);
      get_sender().send_data(filler);
      in_flight_bytes_ += filler.size();
    }
    return byte_count;
  }

 private:
  void on_connected() override {
    ++probe_.connected_count_;
    on_ready();
  }
  void on_ready() override { probe_.task_.schedule(); }
  void on_link_closed(const LinkError& error) override {
    if (++probe_.failed_count_ + probe_.request_.required_peer_count > probe_.request_.peers.size()) {
      probe_.finish({0, fmt::format("it cannot reach {}: {}", name_, error.message)});
    }
  }

  Probe& probe_;
  const std::string name_;
  size_t window_bytes_ = kInitialWindowBytes;
  size_t in_flight_bytes_ = 0;
};

Probe::Probe(const ShardContext& context, LogStore& store, ProbeRequest request, ProbeHandler handler)
    : context_(context),
      store_(store),
      request_(std::move(request)),
      handler_(std::move(handler)),
      window_bytes_(static_cast<uint64_t>(request_.get_required_bytes_per_s() * to_seconds(request_.max_delay))),
      task_(context.loop, [this] { run(); }),
      timeout_timer_(context.loop, [this] {
        start_next_step();
        run();
      }) {
  const std::vector<NodeInfo>& nodes = context.map.get().nodes;
  for (const NodeId peer : request_.peers) {
    // The request can overtake the map that adds a node, which then counts as reached.
    if (peer < nodes.size()) {
      peers_.emplace_back(*this, peer, nodes[peer]);
    } else {
      ++connected_count_;
    }
  }
  task_.schedule();
}

Probe::~Probe() = default;

void Probe::run() {
  while (continue_step()) {
    start_next_step();
  }
}

bool Probe::continue_step() {
  if (step_ == Step::kConnect || step_ == Step::kDone) {
    return step_ == Step::kConnect && connected_count_ >= request_.required_peer_count;
  }
  step_ == Step::kWrite ? write_filler() : exchange_filler();
  return done_bytes_ >= compute_round_count(request_) * window_bytes_;
}

void Probe::start_next_step() {
  const TimePoint now = context_.loop.refresh_time();
  const Duration elapsed = std::max<Duration>(now - std::exchange(start_time_, now), 1us);
  // Only an unreachable peer gives a rate of 0.
  const double bytes_per_s = static_cast<double>(std::exchange(done_bytes_, 0) + 1) / to_seconds(elapsed);
  if (step_ == Step::kEcho) {
    const double lower_bytes_per_s = std::min(bytes_per_s, disk_bytes_per_s_);
    return finish({lower_bytes_per_s, fmt::format("its {} {:.2f} MB/s per shard within {} ms",
                                                  bytes_per_s < disk_bytes_per_s_ ? "ports carry" : "disk writes",
                                                  lower_bytes_per_s / 1e6, request_.max_delay / 1ms)});
  }
  disk_bytes_per_s_ = bytes_per_s;
  step_ = step_ == Step::kConnect ? Step::kWrite : Step::kEcho;
  timeout_timer_.start_after(compute_round_count(request_) * request_.max_delay);
}

/// The fragments belong to no entry, like those of an abandoned chunk, so they are garbage at once.
void Probe::write_filler() {
  if (store_.get_segments().get_durable_position() >= end_position_) {
    done_bytes_ += std::exchange(unsynced_bytes_, 0);
  }
  while (unsynced_bytes_ < window_bytes_ && store_.is_writable()) {
    // A writer keeps a smaller fragment in memory.
    const Slice filler = allocate_filler(context_.pool, Reserve::kLogWrite,
                                         std::max<size_t>(window_bytes_ - unsynced_bytes_, kMinFragmentBytes));
    PayloadWriter writer(store_);
    writer.reserve_space(filler.size());
    writer.append(filler);
    unsynced_bytes_ = std::min(unsynced_bytes_ + filler.size(), window_bytes_);
    end_position_ = store_.get_segments().get_end_position();
  }
}

void Probe::exchange_filler() {
  for (Peer& peer : peers_) {
    done_bytes_ += peer.exchange_filler(window_bytes_ / peers_.size() + 1);
  }
  if (is_window_growing_ && done_bytes_ >= window_bytes_) {
    is_window_growing_ = false;
    done_bytes_ = 0;
    start_time_ = context_.loop.get_time();
    timeout_timer_.start_after(compute_round_count(request_) * request_.max_delay);
  }
}

void Probe::finish(ProbeResult result) {
  step_ = Step::kDone;
  timeout_timer_.cancel();
  peers_.clear();
  handler_(std::move(result));
}

class ProbeResponder::Echo final : public ProbeLink {
 public:
  Echo(ProbeResponder& owner, std::unique_ptr<Link> link) : owner_(owner) { attach(std::move(link)); }

 private:
  void on_ready() override {
    ChannelSender& sender = get_sender();
    for (Slice data; !(data = take_received(sender.get_writable_bytes())).empty();) {
      sender.send_data(data);
    }
  }
  void on_link_closed(const LinkError& /*error*/) override {
    owner_.echoes_.remove_if([this](const Echo& echo) { return &echo == this; });
  }

  ProbeResponder& owner_;
};

ProbeResponder::ProbeResponder(Transport& transport) : transport_(transport) {
  transport.register_service(Service::kProbe,
                             [this](std::unique_ptr<Link> link) { echoes_.emplace_back(*this, std::move(link)); });
}

ProbeResponder::~ProbeResponder() {
  transport_.register_service(Service::kProbe, [](std::unique_ptr<Link> /*link*/) {});
}

}  // namespace eagerpipe::replication
