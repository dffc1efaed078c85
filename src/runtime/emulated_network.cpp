#include "runtime/emulated_network.h"

#include <algorithm>
#include <deque>
#include <utility>

#include <absl/container/inlined_vector.h>

#include "base/error.h"
#include "base/ring_queue.h"
#include "runtime/basic_socket.h"

namespace eagerpipe {
namespace {

/// Connections take turns on a port in quanta of this time, within the byte limits below.
constexpr Duration kQuantumTime = 1ms;
constexpr size_t kMinQuantumBytes = 1500;
constexpr size_t kMaxQuantumBytes = 320U << 10;
/// How far reservations may be made ahead of time, and out of order. It is also the largest burst above the rate.
constexpr Duration kReservationSlack = 200us;
constexpr Duration kMaxCatchUp = 50ms;
constexpr Duration kMinTransmitDelay = 500us;
/// What a sender can write into a port that drops, as into a send buffer.
constexpr size_t kSendBufferBytes = 256U << 10;
/// Several loopback segments of 64 KiB; with fewer, a slow port idles between window updates.
constexpr size_t kMinWindowBytes = 512U << 10;
/// Limits the bytes in flight on a connection with a long delay, as a TCP window does.
constexpr size_t kMaxWindowBytes = 16U << 20;

Duration get_serialization_time(const EmulatedPort& port, size_t size) {
  return port.rate_mbit_s == 0 ? Duration{} : from_seconds(size * 8e-6 / port.rate_mbit_s);
}

size_t get_bytes_within(const EmulatedPort& port, Duration duration) {
  return port.rate_mbit_s == 0 ? kMaxWindowBytes : port.rate_mbit_s * 125'000 * to_seconds(duration);
}

/// A quarter above the nominal size, so that a frame of that size is not split because of its header.
size_t get_quantum_bytes(const EmulatedPort& port) {
  return port.rate_mbit_s == 0
             ? kMaxWindowBytes
             : std::clamp(get_bytes_within(port, kQuantumTime * 5 / 4), kMinQuantumBytes, kMaxQuantumBytes);
}

Duration get_transmit_delay(const EmulatedPort& port) {
  return port.delay < kMinTransmitDelay ? Duration{} : port.delay;
}

/// Takes `duration` of `wire` for a connection that is ready at `ready_time`, and returns the end of that interval.
/// Time that the wire was idle before `floor_time` is lost.
TimePoint reserve_wire(LinkEmulator::Wire& wire, TimePoint floor_time, TimePoint ready_time, Duration duration) {
  if (duration == Duration::zero()) {
    return ready_time;
  }
  TimePoint free_time = wire.free_time.load(std::memory_order_relaxed);
  TimePoint end_time;
  do {
    end_time = std::max(free_time, floor_time - kReservationSlack) + duration;
  } while (!wire.free_time.compare_exchange_weak(free_time, end_time, std::memory_order_relaxed));
  return std::max(end_time, ready_time + duration);
}

template <class View>
absl::InlinedVector<View, 64> take_prefix(std::span<const View> buffers, size_t size) {
  absl::InlinedVector<View, 64> prefix;
  for (size_t index = 0; index < buffers.size() && size > 0; ++index) {
    prefix.push_back(buffers[index].first(std::min(buffers[index].size(), size)));
    size -= prefix.back().size();
  }
  return prefix;
}

}  // namespace

/// The user's handle to a Connection.
class EmulatedNetwork::EmulatedSocket final : public BasicSocket {
 public:
  EmulatedSocket(EmulatedNetwork& network, std::unique_ptr<Socket> inner, size_t port_index,
                 std::optional<Address> destination);
  ~EmulatedSocket() override;

  size_t read(std::span<const MutableByteView> buffers) override;
  size_t write(std::span<const ByteView> buffers) override;
  size_t write_by_reference(std::span<const ByteView> buffers) override;
  bool can_write_by_reference() const override { return can_write_by_reference_; }
  TimePoint get_arrival_time() const override;
  DescriptorUsage get_descriptor_usage() const override { return descriptor_usage_; }
  std::string describe_peer() const override { return peer_description_; }

 private:
  friend class Connection;

  std::string peer_description_;
  DescriptorUsage descriptor_usage_;
  bool can_write_by_reference_;
  Connection& connection_;
};

/// Received bytes stay in the inner socket until their delay and serialization time have passed. A write is accepted
/// when its serialization starts. Each direction holds one reservation at most, so connections alternate.
class EmulatedNetwork::Connection final : private SocketHandler {
 public:
  Connection(EmulatedNetwork& network, EmulatedSocket& socket, std::unique_ptr<Socket> inner, size_t port_index,
             std::optional<Address> destination)
      : network_(network),
        loop_(network.loop_),
        socket_(&socket),
        inner_(&dynamic_cast<BufferedSocket&>(*inner.release())),
        port_index_(port_index),
        destination_(std::move(destination)),
        is_inner_blocked_(destination_.has_value()),
        is_writer_waiting_(destination_.has_value()) {
    inner_->set_handler(*this);
    apply_state();
  }

  size_t read(std::span<const MutableByteView> buffers) {
    const size_t size = readable_bytes_ == 0 ? 0 : inner_->read(take_prefix(buffers, readable_bytes_));
    readable_bytes_ -= size;
    known_bytes_ -= size;
    for (size_t remaining = size; remaining > 0;) {
      BufferedSocket::Arrival& quantum = readable_quanta_.front();
      const size_t part_size = std::min(remaining, quantum.size);
      read_arrival_time = quantum.time;
      remaining -= part_size;
      quantum.size -= part_size;
      if (quantum.size == 0) {
        readable_quanta_.pop_front();
      }
    }
    socket_->set_readable(readable_bytes_ > 0);
    return size;
  }

  size_t write(std::span<const ByteView> buffers, bool is_by_reference) {
    const size_t total_size = get_total_size(buffers);
    size_t size = 0;
    if (!is_transmit_blocked()) {
      acquire_credit(total_size);
      const auto prefix = take_prefix(buffers, credit_bytes_);
      const bool is_direct = delay_line_.empty() && !port_.drops_transmit && get_transmit_delay(port_) == 0s;
      size = is_direct ? write_inner(prefix, is_by_reference) : append_to_delay_line(prefix);
      credit_bytes_ -= size;
    }
    is_writer_waiting_ |= size < total_size;
    return size;
  }

  void close() {
    socket_ = nullptr;
    receive_timer_.cancel();
    credit_timer_.cancel();
    close_time_ = loop_.get_time() + get_transmit_delay(port_);
    flush_delay_line();
  }

  void apply_state() {
    const bool was_dropping = port_.drops_receive;
    port_ = network_.state_.ports[port_index_];
    if (destination_.has_value() && network_.state_.blocked_addresses.contains(*destination_)) {
      port_.drops_transmit = port_.drops_receive = true;
    }
    is_slow_ = destination_.has_value() && network_.state_.slow_addresses.contains(*destination_);
    if (is_slow_) {
      port_.rate_mbit_s = network_.state_.slow_rate_mbit_s;
    }
    if (was_dropping) {
      receive_end_time_ = std::max(receive_end_time_, loop_.get_time());
    }
    is_buffer_grown_ = false;
    receive_timer_.start_after({});
    delay_timer_.start_after({});
  }

  void reset() {
    inner_.reset();
    delay_line_.clear();
    arrivals_.clear();
    readable_quanta_.clear();
    readable_bytes_ = reserved_bytes_ = 0;
    if (socket_ != nullptr) {
      socket_->set_readable(false);
      socket_->report_closed("the link emulator reset the connection");
    }
  }

  std::list<Connection>::iterator position;
  /// When the emulated port finished receiving the last byte that was read.
  TimePoint read_arrival_time;

 private:
  struct DelayedBytes {
    TimePoint release_time;
    Bytes bytes;
    size_t offset = 0;
  };

  void on_readable() override {
    const BufferedSocket::Arrival last = inner_->peek_arrival(SIZE_MAX);
    if (last.size <= known_bytes_ || socket_ == nullptr) {
      return;
    }
    size_t size = last.size - known_bytes_;
    const size_t quantum_bytes = get_quantum_bytes(port_);
    if (size > quantum_bytes) {
      // A busy thread finds many bytes at once. Their serialization began with the first, not the last.
      add_arrival(size - quantum_bytes, inner_->peek_arrival(known_bytes_ + 1).time);
      size = quantum_bytes;
    }
    add_arrival(size, last.time);
    if (known_bytes_ > quantum_bytes / 8 || port_.delay >= kMinTransmitDelay) {
      grow_receive_buffer();
    }
    if (reserved_bytes_ == 0) {
      // A timer, so that connections with older reservations continue first.
      receive_timer_.start_after({});
    }
  }

  void on_writable() override {
    is_inner_blocked_ = false;
    flush_delay_line();
  }

  void on_closed(const std::string& reason) override {
    inner_close_reason_ = reason;
    receive_timer_.start_after(get_receive_delay());
    flush_delay_line();
  }

  size_t get_wire_index() const { return is_slow_ ? LinkEmulator::Wires::kSlowIndex : port_index_; }
  Duration get_receive_delay() const { return 2 * port_.delay - get_transmit_delay(port_); }

  void add_arrival(size_t size, TimePoint time) {
    arrivals_.push_back({size, std::max(time, loop_.get_time() - kMaxCatchUp) + get_receive_delay()});
    known_bytes_ += size;
  }

  /// The kernel sizes the buffer for its own round trip, which lacks the time that bytes are held here.
  void grow_receive_buffer() {
    if (!std::exchange(is_buffer_grown_, true)) {
      const size_t held_bytes = get_bytes_within(port_, get_receive_delay() + 4 * kQuantumTime);
      inner_->grow_receive_buffer(std::clamp(held_bytes, kMinWindowBytes, kMaxWindowBytes));
    }
  }

  void advance_receive() {
    if (socket_ == nullptr || port_.drops_receive) {
      return;
    }
    const TimePoint now = loop_.get_time();
    auto& wires = network_.emulator_.wires_->receive;
    while (receive_end_time_ <= now) {
      wires[port_index_].byte_count.fetch_add(reserved_bytes_, std::memory_order_relaxed);
      if (reserved_bytes_ > 0) {
        readable_quanta_.push_back({reserved_bytes_, receive_end_time_});
      }
      readable_bytes_ += std::exchange(reserved_bytes_, 0);
      if (arrivals_.empty() || arrivals_.front().time > now + kReservationSlack) {
        break;
      }
      const TimePoint ready_time = std::max({arrivals_.front().time, receive_end_time_, now - kMaxCatchUp});
      reserved_bytes_ = take_arrived_quantum(ready_time);
      receive_end_time_ =
          reserve_wire(wires[get_wire_index()], ready_time, ready_time, get_serialization_time(port_, reserved_bytes_));
    }
    if (reserved_bytes_ > 0) {
      receive_timer_.start_at(receive_end_time_);
    } else if (!arrivals_.empty()) {
      receive_timer_.start_at(arrivals_.front().time - kReservationSlack);
    } else if (inner_close_reason_.has_value()) {
      socket_->report_closed(*inner_close_reason_);
    }
    socket_->set_readable(readable_bytes_ > 0);
    socket_->dispatch_events();
  }

  size_t take_arrived_quantum(TimePoint ready_time) {
    const size_t quantum_bytes = get_quantum_bytes(port_);
    size_t size = 0;
    while (size < quantum_bytes && !arrivals_.empty() &&
           arrivals_.front().time <= ready_time + get_serialization_time(port_, size)) {
      const size_t part_size = std::min(arrivals_.front().size, quantum_bytes - size);
      size += part_size;
      arrivals_.front().size -= part_size;
      if (arrivals_.front().size == 0) {
        arrivals_.pop_front();
      }
    }
    return size;
  }

  bool is_transmit_blocked() const {
    const size_t limit_bytes = port_.drops_transmit ? kSendBufferBytes : kMaxWindowBytes;
    return inner_ == nullptr || is_inner_blocked_ || delayed_bytes_ >= limit_bytes ||
           (credit_timer_.is_active() && credit_bytes_ == 0);
  }

  void acquire_credit(size_t size) {
    const TimePoint now = loop_.get_time();
    const CatchUp& catch_up = network_.catch_ups_[port_index_];
    const TimePoint floor_time = now < catch_up.end_time ? catch_up.start_time : now;
    while (credit_bytes_ < size && !credit_timer_.is_active()) {
      const size_t part_size = std::min(size - credit_bytes_, get_quantum_bytes(port_));
      const Duration duration = get_serialization_time(port_, part_size);
      transmit_end_time_ = reserve_wire(network_.emulator_.wires_->transmit[get_wire_index()], floor_time,
                                        std::max(transmit_end_time_, floor_time), duration);
      credit_time_ = transmit_end_time_ - duration;
      if (credit_time_ <= now + kReservationSlack) {
        credit_bytes_ += part_size;
      } else {
        pending_credit_bytes_ = part_size;
        credit_timer_.start_at(credit_time_ - kReservationSlack / 2);
      }
    }
  }

  void grant_pending_credit() {
    const TimePoint now = loop_.get_time();
    CatchUp& catch_up = network_.catch_ups_[port_index_];
    if (now > credit_time_ + kReservationSlack) {
      const TimePoint start_time = now < catch_up.end_time ? std::min(catch_up.start_time, credit_time_) : credit_time_;
      catch_up = {std::max(start_time, now - kMaxCatchUp), now + std::min(now - credit_time_, kMaxCatchUp)};
    }
    credit_bytes_ += pending_credit_bytes_;
    notify_writer();
  }

  size_t write_inner(std::span<const ByteView> buffers, bool is_by_reference = false) {
    const size_t total_size = get_total_size(buffers);
    const size_t size =
        total_size == 0 ? 0 : (is_by_reference ? inner_->write_by_reference(buffers) : inner_->write(buffers));
    is_inner_blocked_ = size < total_size;
    network_.emulator_.wires_->transmit[port_index_].byte_count.fetch_add(size, std::memory_order_relaxed);
    return size;
  }

  size_t append_to_delay_line(std::span<const ByteView> buffers) {
    const size_t size = get_total_size(buffers);
    delay_line_.push_back({loop_.get_time() + get_transmit_delay(port_)});
    delay_line_.back().bytes.reserve(size);
    for (const ByteView buffer : buffers) {
      append_bytes(delay_line_.back().bytes, buffer);
    }
    delayed_bytes_ += size;
    delay_timer_.start_at(delay_line_.front().release_time);
    return size;
  }

  /// May destroy this connection.
  void flush_delay_line() {
    const auto can_transmit = [&] { return !port_.drops_transmit && !is_inner_blocked_; };
    while (can_transmit() && !delay_line_.empty() && delay_line_.front().release_time <= loop_.get_time()) {
      DelayedBytes& front = delay_line_.front();
      front.offset += write_inner(std::array{ByteView(front.bytes).subspan(front.offset)});
      if (front.offset == front.bytes.size()) {
        delayed_bytes_ -= front.bytes.size();
        delay_line_.pop_front();
      }
    }
    if (can_transmit() && !delay_line_.empty()) {
      delay_timer_.start_at(delay_line_.front().release_time);
    } else if (socket_ == nullptr && (!port_.drops_transmit || inner_close_reason_.has_value())) {
      if (close_time_ <= loop_.get_time()) {
        network_.connections_.erase(position);
        return;
      }
      delay_timer_.start_at(close_time_);
    }
    notify_writer();
  }

  /// May destroy this connection.
  void notify_writer() {
    if (socket_ != nullptr && is_writer_waiting_ && !is_transmit_blocked()) {
      is_writer_waiting_ = false;
      socket_->report_writable();
      socket_->dispatch_events();
    }
  }

  EmulatedNetwork& network_;
  EventLoop& loop_;
  /// Null once the user has closed the connection.
  EmulatedSocket* socket_;
  /// Null after a reset.
  std::unique_ptr<BufferedSocket> inner_;
  size_t port_index_;
  std::optional<Address> destination_;
  /// The port's settings, and the drops of a blocked destination.
  EmulatedPort port_;
  bool is_slow_ = false;

  /// The bytes in the inner socket that were seen: readable, then reserved, then `arrivals_`.
  size_t known_bytes_ = 0;
  size_t readable_bytes_ = 0;
  size_t reserved_bytes_ = 0;
  /// Their times include the delay.
  RingQueue<BufferedSocket::Arrival> arrivals_;
  RingQueue<BufferedSocket::Arrival> readable_quanta_;
  TimePoint receive_end_time_;
  bool is_buffer_grown_ = false;
  std::optional<std::string> inner_close_reason_;
  Timer receive_timer_{loop_, [this] { advance_receive(); }};

  /// Bytes whose serialization has started, and those for which it starts at `credit_time_`.
  size_t credit_bytes_ = 0;
  size_t pending_credit_bytes_ = 0;
  TimePoint credit_time_;
  TimePoint transmit_end_time_;
  bool is_inner_blocked_;
  bool is_writer_waiting_;
  Timer credit_timer_{loop_, [this] { grant_pending_credit(); }};

  /// Copies of written bytes, only while the port drops or has a long delay.
  std::deque<DelayedBytes> delay_line_;
  size_t delayed_bytes_ = 0;
  TimePoint close_time_;
  Timer delay_timer_{loop_, [this] { flush_delay_line(); }};
};

EmulatedNetwork::EmulatedSocket::EmulatedSocket(EmulatedNetwork& network, std::unique_ptr<Socket> inner,
                                                size_t port_index, std::optional<Address> destination)
    : BasicSocket(network.loop_),
      peer_description_(inner->describe_peer()),
      descriptor_usage_(inner->get_descriptor_usage()),
      can_write_by_reference_(inner->can_write_by_reference()),
      connection_(
          network.connections_.emplace_back(network, *this, std::move(inner), port_index, std::move(destination))) {
  connection_.position = std::prev(network.connections_.end());
}

EmulatedNetwork::EmulatedSocket::~EmulatedSocket() {
  connection_.close();
}

size_t EmulatedNetwork::EmulatedSocket::read(std::span<const MutableByteView> buffers) {
  return connection_.read(buffers);
}

size_t EmulatedNetwork::EmulatedSocket::write(std::span<const ByteView> buffers) {
  return connection_.write(buffers, false);
}

size_t EmulatedNetwork::EmulatedSocket::write_by_reference(std::span<const ByteView> buffers) {
  return connection_.write(buffers, true);
}

TimePoint EmulatedNetwork::EmulatedSocket::get_arrival_time() const {
  return connection_.read_arrival_time;
}

EmulatedNetwork::EmulatedNetwork(EventLoop& loop, Network& inner, LinkEmulator& emulator)
    : loop_(loop),
      inner_(inner),
      emulator_(emulator),
      catch_ups_(inner.get_port_count()),
      self_(std::make_shared<EmulatedNetwork*>(this)) {
  const std::lock_guard lock(emulator_.mutex_);
  state_ = emulator_.state_;
  EAGERPIPE_CHECK(state_.ports.size() == inner.get_port_count());
  subscription_ = emulator_.subscribers_.insert(emulator_.subscribers_.end(), [this](const LinkEmulator::State& state) {
    loop_.post([weak_self = std::weak_ptr(self_), state] {
      if (const auto self = weak_self.lock()) {
        (*self)->apply_state(state);
      }
    });
  });
}

EmulatedNetwork::~EmulatedNetwork() {
  const std::lock_guard lock(emulator_.mutex_);
  emulator_.subscribers_.erase(subscription_);
}

std::unique_ptr<Listener> EmulatedNetwork::listen(size_t port_index, const Address& address, AcceptHandler handler) {
  return inner_.listen(port_index, address,
                       [this, port_index, handler = std::move(handler)](std::unique_ptr<Socket> socket) {
                         handler(std::make_unique<EmulatedSocket>(*this, std::move(socket), port_index, std::nullopt));
                       });
}

std::unique_ptr<Socket> EmulatedNetwork::connect(size_t port_index, const Address& address) {
  return std::make_unique<EmulatedSocket>(*this, inner_.connect(port_index, address), port_index, address);
}

void EmulatedNetwork::apply_state(const LinkEmulator::State& state) {
  const bool is_reset = std::exchange(state_, state).reset_count != state.reset_count;
  for (Connection& connection : connections_) {
    if (is_reset) {
      connection.reset();
    }
    connection.apply_state();
  }
}

}  // namespace eagerpipe
