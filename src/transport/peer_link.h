#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "transport/frame_receiver.h"
#include "transport/frame_sender.h"
#include "transport/inbound_channels.h"
#include "transport/outbound_channels.h"
#include "transport/path_opener.h"

namespace eagerpipe::transport {

/// The state of one link. The Transport owns it and destroys it outside of any callback, so handlers may destroy the
/// Link that refers to it. peer_link_paths.cpp has the methods that open, monitor and close its connections.
class PeerLink final : private ConnectionHandler {
 public:
  /// The connecting side.
  PeerLink(TransportContext& context, const Endpoint& endpoint, Service service, LinkHandler& handler,
           ShardIdentity expected_shard);
  /// The accepting side. `account` is null if the peer is a node.
  PeerLink(TransportContext& context, const Hello& hello, PeerIdentity peer, std::shared_ptr<TenantAccount> account);
  ~PeerLink() override;

  /// Returns the user's reference, whose destruction closes the link. It is called once.
  std::unique_ptr<Link> create_handle();
  /// Whether the connection that sent `hello`, with a credential of `peer`, belongs to this accepted link.
  bool accepts(const Hello& hello, const PeerIdentity& peer) const;
  /// Presents the context's credential on a link that this side has opened.
  void renew_credential();
  void add_connection(std::unique_ptr<Connection> connection, size_t local_port, const Hello& hello);
  /// Closes the link, and tells the peer why.
  void close(LinkError error);

  /// Sends what is delayed and checks timeouts. Returns whether it needs the next tick soon.
  bool tick(Duration elapsed);
  /// Moves the link to a lower `index` of TransportContext::dormancy_end_times, to which its constructor has appended.
  void set_index(size_t index) {
    context_.dormancy_end_times[index] = context_.dormancy_end_times[std::exchange(index_, index)];
  }
  /// Continues what waited for the pool.
  void serve_waiting();
  void flush();

  bool is_accepted() const { return !opener_.has_value(); }
  bool is_destroyable() const { return state_ == State::kClosed && !has_handle_ && !is_close_notification_due_; }
  /// The first Hello of an accepted link, with the peer's latest credential, which may not be verified yet.
  const Hello& get_hello() const { return hello_; }
  const PeerIdentity& get_peer() const { return peer_; }
  void add_status(TransportStatus& status) const;

 private:
  class Handle;

  /// In kClosing only control frames are sent, until the peer has read the reason and closed the connections.
  enum class State : uint8_t { kConnecting, kOpen, kClosing, kClosed };

  PeerLink(TransportContext& context, Hello hello, std::vector<Path> paths,
           std::shared_ptr<TenantAccount> account = nullptr);

  void on_handshake(Connection& connection, uint16_t version, ByteView body) override;
  void on_protocol_error(Connection& connection, const std::string& reason) override;
  void on_connection_closed(Connection& connection, const std::string& reason) override;
  Slice on_data_header(Connection& connection, const FrameHeader& header) override;
  void on_frame(Connection& connection, const FrameHeader& header, DataFrame& data, ByteView control) override;
  void on_read_end(Connection& connection) override;
  void on_unblocked() override;
  void prefetch() const override;

  void receive_data_frame(const FrameHeader& header, DataFrame& frame, TimePoint arrival_time);
  void deliver_kept_frames();
  void deliver_control_frame(ByteView body);
  void deliver_control_record(const Record& record);
  void request_acknowledgment(const Connection& connection, bool is_urgent);
  void notify_handlers();
  void grant_credit(bool has_priority);
  FrameHeader create_status();
  bool has_urgent_output() const;
  BatchPolicy::LinkGroup get_group() const { return {hello_.service, is_accepted()}; }
  Duration get_batch_interval() const;
  /// Returns false if small output should be sent now; otherwise schedules the flush.
  bool delay_flush(Duration interval);
  /// Sends small output at most once per batch interval.
  void flush_or_delay();
  void send_status_frames(FrameHeader& status);
  void record_status_sent(const FrameHeader& status);
  void tick_credit(Duration elapsed);
  /// Closes a client's link that holds what others need, and does not use it.
  void check_tenant_limits(Duration elapsed);
  void begin_close(LinkError error, State state);
  /// Closes the link without telling the peer.
  void abort(LinkError error);

  void include_path(size_t index);
  void open_paths();
  void open_path(Path& path);
  void replace_silent_connection();
  void establish_path(Path& path);
  void close_path(Path& path);
  void ping(Path& path);
  void ping_drained_link();
  void receive_ping_flags(Path& path, uint8_t flags);
  void tick_paths(Duration elapsed);
  void tick_path(Path& path, Duration elapsed);
  void withdraw_stalled_frames(Duration min_wait_duration);
  void review_path_balance();
  /// Lengthens the time between the pings of a reader's link that has had no messages for long.
  Duration get_ping_backoff() const;
  TimePoint compute_ping_time() const;
  void check_liveness(Duration elapsed);
  void record_data_bytes(size_t bytes);
  void record_input(Path& path);
  /// A path is stalled when it has made no progress for this long.
  Duration get_stall_timeout() const;
  /// The least Path::data_idle_duration.
  Duration get_data_idle_duration() const;
  size_t count_connections() const;
  bool has_healthy_path() const;
  /// On the connecting side: the link has two paths for its only pair of ports.
  bool has_spare_path() const;
  /// Whether any connection has at least `min_state`.
  bool has_peer_host_state(PeerHostState min_state) const;
  /// Returns whether an overdue handshake may continue.
  bool extend_control_handshake();
  bool is_awaiting_answer() const;

  /// Whether this is the accepting side of one of so many taps that their fixed costs matter, and it sends little.
  bool is_light_tap_of_many() const;
  bool is_credit_urgent() const { return credit_.is_low() && !is_light_tap_of_many(); }
  /// Follows a tick that has left no work.
  void start_dormancy();
  /// Follows any input or output.
  void end_dormancy() {
    if (std::exchange(is_dormant_, false)) {
      context_.dormancy_end_times[index_] = {};
    }
  }

  TransportContext& context_;
  size_t index_ = context_.dormancy_end_times.size();
  bool is_dormant_ = false;
  /// On the connecting side, the template of each connection's Hello.
  Hello hello_;
  InputReserve& input_reserve_;
  std::shared_ptr<TenantAccount> account_;
  ResourceCharge connection_charge_{account_.get(), Resource::kConnections};
  /// The full frames of the control queue.
  ResourceCharge control_charge_{account_.get(), Resource::kControlFrames};
  PeerIdentity peer_;
  std::string peer_name_;
  Endpoint endpoint_;
  State state_ = State::kConnecting;
  LinkHandler* handler_ = nullptr;
  bool has_handle_ = false;
  bool is_close_notification_due_ = false;
  LinkError error_;

  Task flush_task_;
  Task immediate_flush_task_;
  Timer batch_timer_;
  TimePoint batch_time_;
  bool has_flushed_since_tick_ = false;
  Task notify_task_;
  std::vector<Path> all_paths_;
  /// Up to the last one that ever had a connection, so that a message does not cost a cache miss per unused cross pair.
  std::span<Path> paths_;
  std::optional<PathOpener> opener_;
  ControlQueue control_;
  OutboundChannels outbound_;
  InputCredit credit_;
  InboundChannels inbound_;
  FrameSender sender_;
  FrameReceiver receiver_;

  /// The peer lacks an acknowledgment, a grant or the stream window. If that is urgent, it gets a frame at the next
  /// flush, and otherwise with other traffic or at the next tick.
  bool is_status_due_ = false;
  bool is_status_urgent_ = false;
  /// Where the latest frame arrived. Its reverse direction is the most likely to work.
  size_t status_path_index_ = 0;
  uint64_t announced_credit_request_ = 0;
  uint64_t announced_stream_window_bytes_ = 0;
  /// The arrival of the latest data frame, and of the first unanswered one that has kAcknowledgeNow.
  TimePoint last_data_time_;
  TimePoint first_request_time_ = TimePoint::max();
  TimePoint last_receive_time_;
  /// Since the last tick, bytes arrived or nothing was awaited.
  bool has_partial_delivery_ = false;
  bool has_heard_peer_ = true;
  bool is_silence_notification_due_ = false;
  Duration silence_duration_{};
  /// Its value when a connection was last replaced in this silence.
  Duration replacement_silence_duration_{};
  /// As Link::get_input_time.
  TimePoint input_time_;
  LinkTimeouts timeouts_{context_.settings.link_timeout};
  TimePoint balance_review_time_;
  size_t unbalanced_period_count_ = 0;
};

}  // namespace eagerpipe::transport
