#include "replication/probe.h"

#include <algorithm>

#include <fmt/core.h>

namespace eagerpipe::replication {
namespace {

/// A step moves one second's worth of its rate.
constexpr Duration kTransferTimeout = 1s;
constexpr size_t kFillerBytes = 64U << 10;
constexpr size_t kInitialWindowBytes = 8U << 10;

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
    sender_->set_traffic_class(TrafficClass::kRecovery);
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
  Peer(Probe& probe, const NodeInfo& node) : probe_(probe), name_(node.name) {
    const ShardContext& context = probe.context_;
    attach(context.transport.connect(node.shards[context.id.index % node.shards.size()], Service::kProbe, *this));
  }

  /// The window doubles with each round trip, so that a slow port is not flooded until heartbeats fail. Returns the
  /// number of bytes that came back.
  size_t exchange_filler() {
    size_t byte_count = 0;
    while (const size_t size = take_received(SIZE_MAX).size()) {
      byte_count += size;
    }
    window_bytes_ += 2 * byte_count;
    while (const size_t size = std::min(window_bytes_, get_sender().get_writable_bytes())) {
      const Slice filler = allocate_filler(probe_.context_.pool, Reserve::kOutput, size);
      get_sender().send_data(filler);
      window_bytes_ -= filler.size();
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
    probe_.finish(fmt::format("it cannot reach {}: {}", name_, error.message));
  }

  Probe& probe_;
  const std::string name_;
  size_t window_bytes_ = kInitialWindowBytes;
};

Probe::Probe(const ShardContext& context, LogStore& store, ProbeRequest request, ProbeHandler handler)
    : context_(context),
      store_(store),
      request_(std::move(request)),
      handler_(std::move(handler)),
      task_(context.loop, [this] { run(); }),
      timeout_timer_(context.loop, [this] { finish(describe_timeout()); }) {
  const std::vector<NodeInfo>& nodes = context.map.get().nodes;
  const size_t stride = std::min(nodes[context.id.node].shards.size(), request_.peers.size());
  for (size_t index = 0; index < request_.peers.size(); ++index) {
    // The request can overtake the map that adds a node.
    if (index % stride == context.id.index % stride && request_.peers[index] < nodes.size()) {
      peers_.emplace_back(*this, nodes[request_.peers[index]]);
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
  switch (step_) {
    case Step::kConnect:
      return connected_count_ == peers_.size();
    case Step::kSmallWrite:
    case Step::kBulkWrite:
      return write_filler();
    case Step::kEcho:
      for (Peer& peer : peers_) {
        done_bytes_ += done_bytes_ < required_bytes_ ? peer.exchange_filler() : 0;
      }
      return done_bytes_ >= required_bytes_;
    default:
      return false;
  }
}

void Probe::start_next_step() {
  const auto start_step = [this](Step step, uint64_t byte_count, Duration timeout) {
    step_ = step;
    required_bytes_ = byte_count;
    done_bytes_ = 0;
    timeout_timer_.start_after(timeout);
  };
  switch (step_) {
    case Step::kConnect:
      return start_step(Step::kSmallWrite, kMinFragmentBytes, SegmentLog::kSlowWriteDuration);
    case Step::kSmallWrite:
      return start_step(Step::kBulkWrite, request_.disk_bytes_per_s, kTransferTimeout);
    case Step::kBulkWrite:
      return start_step(Step::kEcho, request_.port_bytes_per_s * context_.transport.get_port_statuses().size(),
                        kTransferTimeout);
    default:
      return finish({});
  }
}

/// The fragments belong to no entry, like those of an abandoned chunk, so they are garbage at once.
bool Probe::write_filler() {
  while (done_bytes_ < required_bytes_ && store_.is_writable()) {
    const Slice filler = allocate_filler(context_.pool, Reserve::kLogWrite, required_bytes_ - done_bytes_);
    PayloadWriter writer(store_);
    writer.reserve_space(filler.size());
    writer.append(filler);
    done_bytes_ += filler.size();
    end_position_ = store_.get_segments().get_end_position();
  }
  return done_bytes_ >= required_bytes_ && store_.get_segments().get_durable_position() >= end_position_;
}

std::string Probe::describe_timeout() const {
  if (step_ == Step::kSmallWrite) {
    return fmt::format("its disk completes no write in {} s", to_seconds(SegmentLog::kSlowWriteDuration));
  }
  return fmt::format("its {} less than {:.1f} MB/s per shard", step_ == Step::kEcho ? "ports carry" : "disk writes",
                     static_cast<double>(required_bytes_) / 1e6);
}

void Probe::finish(std::string error) {
  step_ = Step::kDone;
  timeout_timer_.cancel();
  peers_.clear();
  handler_(std::move(error));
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
