#include "sim/runtime/simulated_fabric.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <utility>

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "base/error.h"
#include "runtime/basic_socket.h"
#include "sim/runtime/simulation.h"

namespace eagerpipe {
namespace {

constexpr const char* kResetReason = "Connection reset by peer";

Duration get_serialization_time(const SimulatedHost::Port& port, size_t size) {
  return port.settings.rate_mbit_s == 0 ? Duration{} : from_seconds(size * 8e-6 / port.settings.rate_mbit_s);
}

}  // namespace

/// Two ends, of which end 0 connects. Each sends a sequence of positions: one for its SYN, one for each byte, and one
/// for its FIN or reset.
class SimulatedFabric::Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct End {
    /// What this end has written and the peer has not read.
    BlockQueue bytes;
    Attachment attachment;
    SimulatedSocket* socket = nullptr;
    /// In increasing order: read by the peer, delivered, arrived but perhaps dropped, transmitted, written.
    uint64_t read_position = 1;
    uint64_t delivered_position = 0;
    uint64_t arrived_position = 0;
    uint64_t transmitted_position = 0;
    uint64_t written_position = 0;
    /// Set by closing: the reason that the peer gets.
    const char* close_reason = nullptr;
    /// Each earlier delivered_position that is not yet read, and its time.
    absl::InlinedVector<std::pair<uint64_t, TimePoint>, 2> deliveries;
    TimePoint last_arrival_time;
    TimePoint segment_end_time;
    bool is_transmit_scheduled = false;
    bool is_write_blocked = false;

    uint64_t get_end_position() const { return written_position + (close_reason != nullptr ? 1 : 0); }
    bool is_close_delivered() const { return delivered_position > written_position; }
    size_t get_unread_bytes() const {
      return std::max(std::min(delivered_position, written_position), read_position) - read_position;
    }
  };

  Connection(SimulatedFabric& fabric, Address address)
      : ends{End{BlockQueue(fabric.block_pool_)}, End{BlockQueue(fabric.block_pool_)}},
        fabric_(fabric),
        address_(std::move(address)) {}

  void open(size_t side) {
    ends[side].written_position = 1;
    transmit(side);
  }
  void close(size_t side, const char* reason);
  /// `has_waited` says that the bytes were written in an earlier iteration of their loop.
  void transmit(size_t side, bool has_waited = false);
  void deliver(size_t side);
  void reset();
  bool uses_ports() const {
    return ends[1].attachment.host == nullptr || !ends[0].attachment.is_beside(ends[1].attachment);
  }
  bool is_finished() const {
    return ends[0].socket == nullptr && ends[1].socket == nullptr && pending_event_count_ == 0;
  }

  std::array<End, 2> ends;
  bool is_silenced = false;

 private:
  void accept();
  void schedule_transmit(size_t side);
  bool is_blocked(const End& end) const {
    return end.attachment.loop != nullptr && end.attachment.loop->get_block_end_time() > fabric_.simulation_.get_time();
  }

  SimulatedFabric& fabric_;
  /// Scheduled events refer to this connection, so the fabric keeps it until they have run.
  size_t pending_event_count_ = 0;
  Address address_;
};

class SimulatedFabric::SimulatedSocket final : public BufferedSocket {
 public:
  SimulatedSocket(SimulatedFabric& fabric, std::shared_ptr<Connection> connection, size_t side)
      : BufferedSocket(*connection->ends[side].attachment.loop),
        fabric_(fabric),
        connection_(std::move(connection)),
        side_(side),
        local_(connection_->ends[side]),
        remote_(connection_->ends[1 - side]) {
    local_.socket = this;
  }
  ~SimulatedSocket() override { connection_->close(side_, "the peer closed the connection"); }

  size_t read(std::span<const MutableByteView> buffers) override {
    const size_t size = fabric_.shorten_transfer(std::min(get_total_size(buffers), get_unread_bytes()));
    size_t remaining_size = size;
    for (size_t index = 0; remaining_size > 0; ++index) {
      const size_t part_size = std::min(buffers[index].size(), remaining_size);
      remote_.bytes.take_bytes(buffers[index].first(part_size));
      remaining_size -= part_size;
    }
    remote_.read_position += size;
    remote_.deliveries.erase(
        remote_.deliveries.begin(),
        std::ranges::upper_bound(remote_.deliveries, std::pair(remote_.read_position, TimePoint::max())));
    local_.attachment.loop->charge_read(size);
    if (remote_.socket != nullptr) {
      remote_.socket->update_writable();
    }
    update_readable(!is_polled_);
    return size;
  }

  size_t write(std::span<const ByteView> buffers) override {
    const size_t total_size = get_total_size(buffers);
    const size_t size = fabric_.shorten_transfer(std::min(total_size, get_free_bytes()));
    for (size_t index = 0, remaining_size = size; remaining_size > 0; ++index) {
      const size_t part_size = std::min(buffers[index].size(), remaining_size);
      local_.bytes.append_bytes(buffers[index].first(part_size));
      remaining_size -= part_size;
    }
    local_.attachment.loop->charge_transfer(size);
    local_.written_position += size;
    local_.is_write_blocked |= size < total_size;
    update_writable();
    connection_->transmit(side_);
    return size;
  }

  bool uses_port() const override { return connection_->uses_ports(); }

  std::string describe_peer() const override {
    return remote_.attachment.host == nullptr ? "an unknown host" : remote_.attachment.host->name;
  }

  Arrival peek_arrival(size_t max_size) override {
    is_polled_ = true;
    set_readable(false);
    const size_t size = std::min(get_unread_bytes(), max_size);
    const auto delivery =
        std::ranges::lower_bound(remote_.deliveries, std::pair(remote_.read_position + size, TimePoint()));
    return size == 0 ? Arrival{} : Arrival{size, delivery->second};
  }
  void grow_receive_buffer(size_t /*size*/) override {}

  void update_writable() {
    if (local_.is_write_blocked && get_free_bytes() > fabric_.options_.socket_buffer_bytes / 3) {
      local_.is_write_blocked = false;
      report_writable();
      local_.attachment.loop->invalidate_wake_time();
    }
  }

  void update_readable(bool is_notifying) {
    if (is_notifying || get_unread_bytes() == 0) {
      set_readable(get_unread_bytes() > 0);
    }
    if (remote_.is_close_delivered() && get_unread_bytes() == 0) {
      report_closed(remote_.close_reason);
    }
    local_.attachment.loop->invalidate_wake_time();
  }

  void abort(const char* reason) {
    set_readable(false);
    report_closed(reason);
  }

 private:
  bool is_open() const { return local_.socket == this && remote_.delivered_position > 0; }
  size_t get_unread_bytes() const { return is_open() ? remote_.get_unread_bytes() : 0; }
  size_t get_free_bytes() const {
    return is_open() ? fabric_.options_.socket_buffer_bytes - (local_.written_position - local_.read_position) : 0;
  }

  SimulatedFabric& fabric_;
  std::shared_ptr<Connection> connection_;
  size_t side_;
  Connection::End& local_;
  Connection::End& remote_;
  bool is_polled_ = false;
};

class SimulatedFabric::SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedFabric& fabric, SimulatedProcess& loop, Network::AcceptHandler handler)
      : fabric_(fabric),
        loop_(loop),
        handler_(std::move(handler)),
        task_(
            loop, [this] { accept_connection(); }, Task::Phase::kEvents) {}
  ~SimulatedListener() override {
    std::erase_if(fabric_.listeners_, [this](const auto& entry) { return entry.second == this; });
  }

  SimulatedProcess& get_loop() const { return loop_; }
  void add_to_backlog(std::unique_ptr<Socket> socket) {
    backlog_.push_back(std::move(socket));
    task_.schedule();
    loop_.invalidate_wake_time();
  }

 private:
  void accept_connection() {
    std::unique_ptr<Socket> socket = std::move(backlog_.front());
    backlog_.pop_front();
    if (!backlog_.empty()) {
      task_.schedule();
    }
    handler_(std::move(socket));
  }

  SimulatedFabric& fabric_;
  SimulatedProcess& loop_;
  Network::AcceptHandler handler_;
  std::deque<std::unique_ptr<Socket>> backlog_;
  Task task_;
};

void SimulatedFabric::Connection::close(size_t side, const char* reason) {
  End& end = ends[side];
  if (std::exchange(end.socket, nullptr) == nullptr) {
    return;
  }
  if (end.attachment.host->is_powered) {
    end.close_reason = reason;
    transmit(side);
  } else {
    // The peer learns of the loss only when its own bytes reach the restarted host.
    end.written_position = end.transmitted_position = end.arrived_position = end.delivered_position;
  }
}

void SimulatedFabric::Connection::transmit(size_t side, bool has_waited) {
  End& end = ends[side];
  if (end.is_transmit_scheduled || end.transmitted_position == end.get_end_position() || is_blocked(end) ||
      !fabric_.is_reachable(end.attachment, ends[1 - side].attachment)) {
    return;
  }
  Simulation& simulation = fabric_.simulation_;
  TimePoint now = end.attachment.loop == nullptr
                      ? simulation.get_time()
                      : std::max(simulation.get_time(), end.attachment.loop->get_charged_time());
  if (now - simulation.get_time() > fabric_.options_.max_reservation_lead) {
    end.segment_end_time = has_waited ? end.segment_end_time : std::max(end.segment_end_time, now);
    now = simulation.get_time();
  }
  if (simulation.get_time() < end.segment_end_time) {
    schedule_transmit(side);
    return;
  }
  SimulatedHost::Port memory{{.rate_mbit_s = 0, .delay = {}}};
  SimulatedHost::Port& source = uses_ports() ? end.attachment.get_port() : memory;
  SimulatedHost::Port& destination = uses_ports() ? ends[1 - side].attachment.get_port() : memory;
  const size_t size = std::min(end.get_end_position() - end.transmitted_position, fabric_.options_.max_segment_bytes);
  source.transmit_end_time = std::max(source.transmit_end_time, now) + get_serialization_time(source, size);
  destination.receive_end_time =
      std::max(destination.receive_end_time, now) + get_serialization_time(destination, size);
  source.sent_bytes += size;
  destination.received_bytes += size;
  end.transmitted_position += size;

  end.segment_end_time = std::max(source.transmit_end_time, destination.receive_end_time);
  if (const auto pair =
          fabric_.slow_pairs_.find({end.attachment.host->machine, ends[1 - side].attachment.host->machine});
      pair != fabric_.slow_pairs_.end()) {
    TimePoint& pair_end_time = pair->second.transmit_end_time;
    pair_end_time = std::max(pair_end_time, now) + get_serialization_time(pair->second, size);
    end.segment_end_time = std::max(end.segment_end_time, pair_end_time);
  }
  const Duration jitter(simulation.generate_random(fabric_.options_.jitter.count() + 1));
  end.last_arrival_time = std::max(end.last_arrival_time,
                                   end.segment_end_time + source.settings.delay + destination.settings.delay + jitter);
  if (end.transmitted_position < end.get_end_position()) {
    schedule_transmit(side);
  }
  ++pending_event_count_;
  // A closure of two words needs no allocation.
  simulation.schedule_event(end.last_arrival_time, [this, position_and_side = end.transmitted_position * 2 + side] {
    End& sender = ends[position_and_side % 2];
    sender.arrived_position = std::min(position_and_side / 2, sender.transmitted_position);
    deliver(position_and_side % 2);
    --pending_event_count_;
  });
}

void SimulatedFabric::Connection::schedule_transmit(size_t side) {
  ends[side].is_transmit_scheduled = true;
  ++pending_event_count_;
  fabric_.simulation_.schedule_event(ends[side].segment_end_time, [this, side] {
    ends[side].is_transmit_scheduled = false;
    transmit(side, true);
    --pending_event_count_;
  });
}

void SimulatedFabric::Connection::deliver(size_t side) {
  End& end = ends[side];
  End& peer = ends[1 - side];
  if (is_silenced || end.arrived_position <= end.delivered_position ||
      !fabric_.is_reachable(end.attachment, peer.attachment)) {
    return;
  }
  const bool is_syn = std::exchange(end.delivered_position, end.arrived_position) == 0;
  end.deliveries.emplace_back(end.delivered_position, fabric_.simulation_.get_time());
  if (is_syn && side == 0) {
    accept();
  }
  if (peer.socket != nullptr) {
    peer.socket->update_writable();
    peer.socket->update_readable(true);
  } else if (peer.close_reason == nullptr) {
    peer.close_reason = peer.written_position == 0 ? "Connection refused" : kResetReason;
    transmit(1 - side);
  }
}

void SimulatedFabric::Connection::accept() {
  if (const auto entry = fabric_.listeners_.find(address_); entry != fabric_.listeners_.end()) {
    ends[1].attachment.loop = &entry->second->get_loop();
    entry->second->add_to_backlog(std::make_unique<SimulatedSocket>(fabric_, shared_from_this(), 1));
    open(1);
  }
}

void SimulatedFabric::Connection::reset() {
  for (End& end : ends) {
    if (SimulatedSocket* socket = std::exchange(end.socket, nullptr)) {
      socket->abort(kResetReason);
    }
  }
}

Endpoint SimulatedHost::get_endpoint(uint16_t tcp_port) const {
  Endpoint endpoint;
  for (size_t index = 0; index < ports.size(); ++index) {
    endpoint.push_back({fmt::format("{}.{}", name, index), tcp_port});
  }
  return endpoint;
}

void SimulatedFabric::set_port(const std::string& host_name, size_t port_index, const SimulatedPort& settings) {
  hosts_.at(host_name).machine->ports.at(port_index).settings = settings;
  resume_connections();
}

void SimulatedFabric::set_pair_rate(const std::string& first_name, const std::string& second_name, double rate_mbit_s) {
  const SimulatedHost* first = get_host(first_name).machine;
  const SimulatedHost* second = get_host(second_name).machine;
  slow_pairs_[{first, second}].settings.rate_mbit_s = slow_pairs_[{second, first}].settings.rate_mbit_s = rate_mbit_s;
}

void SimulatedFabric::set_blocked(const std::string& source_name, const std::string& destination_name,
                                  bool is_blocked) {
  const std::pair<const SimulatedHost*, const SimulatedHost*> pair(get_host(source_name).machine,
                                                                   get_host(destination_name).machine);
  if (is_blocked) {
    blocked_pairs_.insert(pair);
  } else {
    blocked_pairs_.erase(pair);
    resume_connections();
  }
}

void SimulatedFabric::set_partitioned(const std::string& first_name, const std::string& second_name,
                                      bool is_partitioned) {
  set_blocked(first_name, second_name, is_partitioned);
  set_blocked(second_name, first_name, is_partitioned);
}

void SimulatedFabric::silence_connections(const std::string& host_name) {
  visit_connections([host = &get_host(host_name)](Connection& connection) {
    connection.is_silenced |= connection.ends[0].attachment.host == host || connection.ends[1].attachment.host == host;
  });
}

void SimulatedFabric::reset_connections(const std::string& host_name, size_t port_index) {
  const auto is_selected = [&, host = &get_host(host_name)](const Connection::End& end) {
    return end.attachment.host == host && (port_index == SIZE_MAX || end.attachment.port_index == port_index);
  };
  visit_connections([&](Connection& connection) {
    if (std::ranges::any_of(connection.ends, is_selected)) {
      connection.reset();
    }
  });
}

void SimulatedFabric::heal() {
  blocked_pairs_.clear();
  for (auto& [name, host] : hosts_) {
    for (SimulatedHost::Port& port : host.ports) {
      port.settings.drops_transmit = port.settings.drops_receive = false;
    }
  }
  resume_connections();
}

SimulatedHost& SimulatedFabric::add_host(const std::string& name, size_t port_count, const SimulatedPort& port) {
  const auto [entry, is_new] = hosts_.try_emplace(name, SimulatedHost{name, {port_count, {port}}});
  SimulatedHost& host = entry->second;
  host.machine = is_new ? &host : host.machine;
  for (size_t index = 0; const Address& address : host.get_endpoint(0)) {
    ports_by_host_name_[address.host] = {nullptr, &host, index++};
  }
  return host;
}

void SimulatedFabric::set_powered(SimulatedHost& host, bool is_powered) {
  if (std::exchange(host.is_powered, is_powered) != is_powered && is_powered) {
    resume_connections();
  }
}

std::unique_ptr<Listener> SimulatedFabric::listen(const Attachment& local, const Address& address,
                                                  Network::AcceptHandler handler) {
  const auto port = ports_by_host_name_.find(address.host);
  if (port == ports_by_host_name_.end() || port->second.host != local.host || listeners_.contains(address)) {
    throw Error(ExitCode::kFailure,
                fmt::format("cannot listen on {}: it is in use or of another host", format_address(address)));
  }
  auto listener = std::make_unique<SimulatedListener>(*this, *local.loop, std::move(handler));
  listeners_[address] = listener.get();
  return listener;
}

std::unique_ptr<Socket> SimulatedFabric::connect(const Attachment& local, const Address& address) {
  auto connection = std::make_shared<Connection>(*this, address);
  connection->ends[0].attachment = local;
  connection->ends[0].is_write_blocked = true;
  auto socket = std::make_unique<SimulatedSocket>(*this, connection, 0);
  if (const auto port = ports_by_host_name_.find(address.host); port != ports_by_host_name_.end()) {
    connection->ends[1].attachment = port->second;
    connection->open(0);
    connections_.push_back(std::move(connection));
  } else {
    connection->ends[0].socket = nullptr;
    socket->abort("cannot resolve the host name");
  }
  return socket;
}

void SimulatedFabric::discard_untransmitted_bytes(const EventLoop& loop) {
  visit_connections([&](Connection& connection) {
    for (Connection::End& end : connection.ends) {
      if (end.attachment.loop == &loop) {
        // Position 1 is the SYN.
        end.written_position = std::min(end.written_position, std::max<uint64_t>(end.transmitted_position, 1));
      }
    }
  });
}

void SimulatedFabric::close_sockets(const EventLoop& loop) {
  std::erase_if(listeners_, [&](const auto& entry) { return &entry.second->get_loop() == &loop; });
  visit_connections([&](Connection& connection) {
    for (size_t side = 0; side < 2; ++side) {
      if (connection.ends[side].attachment.loop == &loop) {
        connection.close(side, kResetReason);
      }
    }
  });
}

bool SimulatedFabric::is_reachable(const Attachment& source, const Attachment& destination) const {
  return destination.host != nullptr && source.host->is_powered && destination.host->is_powered &&
         (source.is_beside(destination) ||
          (!source.get_port().settings.drops_transmit && !destination.get_port().settings.drops_receive &&
           !blocked_pairs_.contains({source.host->machine, destination.host->machine})));
}

size_t SimulatedFabric::shorten_transfer(size_t size) {
  const bool is_short = size > 1 && simulation_.generate_random(100) < options_.short_transfer_percent;
  return is_short ? 1 + simulation_.generate_random(size - 1) : size;
}

void SimulatedFabric::visit_connections(const std::function<void(Connection&)>& visitor) {
  // A socket that was reset still has its connection, and may write to it, which schedules events.
  connections_.remove_if(
      [](const auto& connection) { return connection->is_finished() && connection.use_count() == 1; });
  for (const auto& connection : connections_) {
    visitor(*connection);
  }
}

void SimulatedFabric::resume_connections() {
  visit_connections([](Connection& connection) {
    for (size_t side = 0; side < 2; ++side) {
      connection.deliver(side);
      connection.transmit(side);
    }
  });
}

}  // namespace eagerpipe
