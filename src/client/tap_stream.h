// The sending side of the tap protocol, for one stream.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "client/tap_client.h"
#include "protocol/tap_messages.h"

namespace eagerpipe {

struct TapChunk {
  ChunkHeader header;
  /// Paces this attempt, except the bytes that a lost connection had already sent; 0 sends as fast as credit allows.
  double max_bytes_per_s = 0;
  /// Each precedes the header if it is not null.
  const InputMapping* input_mapping = nullptr;
  const CaptureProgress* capture_progress = nullptr;
};

/// Owns a stream's data. The handler may destroy its stream in on_accepted and on_refused only.
class TapStreamHandler {
 public:
  virtual ~TapStreamHandler() = default;

  /// Loads the state that on_accepted needs; see base/prefetch.h.
  virtual void prefetch_for_acceptance(size_t /*depth*/) const {}
  /// Starts an attempt to open the stream, also for a reconnect or after a busy reply.
  virtual void on_opening() {}
  /// Once, and once after each open_next_generation; never for a reconnect. Sending starts at `opened.position`,
  /// unless that is closed.
  virtual void on_opened(const StreamOpened& opened) = 0;
  /// Only with set_exclusive: another tap is sending the name. The stream retries by itself, with the latest
  /// generation.
  virtual void on_name_in_use(const StreamOpened& /*opened*/) {}
  /// After a reconnect: whether `position`, which is the end of a started chunk or the opened one, has that checksum.
  virtual bool is_own_position(const StreamPosition& /*position*/) const { return true; }
  /// Starts an attempt to send chunk `sequence`, which follows the previous one or, for a resend, is any that is not
  /// accepted. Every attempt has the same header and bytes. If it returns nothing, the stream waits for wake().
  virtual std::optional<TapChunk> start_chunk(uint64_t sequence) = 0;
  /// The offset up to which the stream's chunks are ready to be sent, or 0 if that is unknown. In an overload, ingress
  /// divides its capacity by these backlogs.
  virtual uint64_t get_ready_offset() const { return 0; }
  /// Stores the next bytes of the started chunk and returns their number. If that is less than `destination.size()`,
  /// the stream waits for wake().
  virtual size_t read_chunk(MutableByteView destination) = 0;
  /// An attempt has handed its last byte to the transport.
  virtual void on_chunk_sent(uint64_t /*sequence*/) {}
  /// Every chunk below `next_sequence`, which increases with each call, is accepted.
  virtual void on_accepted(uint64_t next_sequence) = 0;
  /// Ingress refused the opening, or chunk `busy.sequence` and all later ones. The stream retries by itself.
  virtual void on_busy(const Busy& /*busy*/) {}
  /// The stream has ended with an error. No call follows.
  virtual void on_refused(const StreamRefused& refusal) = 0;
};

/// One stream. It opens as soon as the map is known, and after any failure reconnects and resends what is not accepted.
/// It holds no payload: bytes go from the handler straight into pool buffers.
class TapStream final : private SenderHandler, private TransferWindow::Sender {
 public:
  /// Opens the latest generation of the name, or creates generation 0.
  TapStream(TapClient& client, std::string tenant, std::string name, TapStreamHandler& handler);
  TapStream(const TapStream&) = delete;
  TapStream& operator=(const TapStream&) = delete;
  ~TapStream() override;

  /// Before the stream opens: it displaces no running tap, and StreamOpened lists the name's generations.
  void set_exclusive() { request_.is_exclusive = true; }
  /// Before the stream opens: it only gets on_name_in_use, with the name's generations or a page of its captures.
  void set_query(uint64_t capture_cursor = 0) {
    request_.is_query = true;
    request_.capture_cursor = capture_cursor;
  }
  /// Before the stream opens; see OpenStream::is_stored_input.
  void set_stored_input(bool is_stored) { request_.is_stored_input = is_stored; }
  /// Before the stream opens; see OpenStream::lanes.
  void set_lanes(const LaneInfo& lanes) { request_.lanes = lanes; }
  /// In a forked process: its next OpenStream supersedes those that the parent's copy has sent since.
  void skip_sessions() { request_.session += 1U << 20; }
  /// Ingress gets the latest values after each opening, and within seconds of a change if the calls are periodic.
  void report_status(uint64_t spool_bytes = 0, uint64_t spool_limit_bytes = 0);
  /// Says that the handler has a new chunk, or more bytes of the started one.
  void wake();
  /// Loads the state that sending a chunk needs, besides this object.
  void prefetch_for_chunk() const { prefetch_channel(channel_.get()); }
  /// After on_opened: leaves the opened generation, which ingress closes, and creates the next.
  void open_next_generation();

  /// The partition in both roles; valid after on_opened.
  PartitionId get_partition() const { return partition_; }
  /// That partition's PartitionInfo::history in ingress, which each recovery raises.
  uint64_t get_history() const { return client_.map_.get().ingress_partitions[partition_].history; }
  /// The stream is open, and not refused.
  bool is_sending() const { return state_ == State::kSending; }
  /// What the stream last waited for, such as a busy reason or a link error. Empty since the last acceptance.
  const std::string& get_wait_reason() const { return wait_reason_; }

 private:
  friend class TapClient;

  enum class State : uint8_t { kDisconnected, kOpening, kOpenRefused, kSending, kBusy, kEnded };

  void prefetch_for_reply(size_t depth) const override;
  void on_writable() override;
  void on_reply(MessageType type, ByteView body) override;
  void on_sender_closed(bool is_link_lost) override;
  bool is_in_transit() const override { return state_ == State::kSending && channel_->is_in_transit(); }
  void on_turn() override { send_chunks(); }

  void on_timer();
  void follow_map();
  /// Returns the partition's primary, which may be newer than the one that the stream's group has followed.
  ShardId look_up_primary();
  void connect();
  void send_open();
  void send_status();
  void disconnect(Duration max_delay);
  void leave_window();
  void retry_connection(std::string reason);
  void end();
  void refuse(const StreamRefused& refusal);

  void handle_opened(const StreamOpened& opened);
  void handle_redirect(const PrimaryHint& hint);
  void handle_busy(const Busy& busy);
  void apply_grant(uint64_t end_offset);
  void accept_chunks(uint64_t next_sequence);
  void restart_reply_timeout();
  /// Returns true, and restarts the timer, if a slow link explains why no reply has come.
  bool extend_reply_timeout();

  void drop_started_chunk();
  void send_chunks();
  /// Sets `header_`, unless the stream must wait.
  void start_chunk();
  /// Returns whether `header_` may be sent, and otherwise arranges a later call.
  bool try_begin_transfer();
  /// A backlog from a holder's failure yields to the link's other streams (P3). `has_chunk` is the handler's answer.
  void update_share(bool has_chunk);
  /// The bytes of the started chunk that pacing and credit admit now. If it is 0, a later call is arranged.
  size_t plan_piece();
  Slice read_piece(size_t max_size);
  /// `header` is set unless it has been sent.
  void send_piece(const std::optional<ChunkHeader>& header, const Slice& piece);

  TapClient& client_;
  TapStreamHandler& handler_;
  TapClient::StreamGroup* group_;
  std::list<TapStream*>::iterator position_;
  OpenStream request_;
  State state_ = State::kDisconnected;
  PartitionId partition_ = 0;
  /// The partition's epoch and primary at the last attempt to connect.
  uint32_t partition_epoch_ = 0;
  ShardId primary_;
  Duration reconnect_delay_;
  /// The reply timeout of a sent chunk. It doubles until a reply comes, because opening again discards the chunk's
  /// queued bytes, and a congested link might otherwise never complete it.
  Duration chunk_timeout_;
  std::string wait_reason_;
  /// The openings since the last acceptance or busy reply.
  int attempt_count_ = 0;
  /// Of the first busy reply since the last acceptance.
  std::optional<TimePoint> refusal_time_;
  /// The reply timeout has expired before the items were delivered; and it has had its last extension.
  bool was_in_transit_ = false;
  bool is_reply_timeout_extended_ = false;
  /// Since the stream was last opened.
  bool has_been_redirected_ = false;
  /// The handler has had on_opened for this generation.
  bool is_opened_ = false;

  /// Chunks below accepted_sequence_ are accepted; send_sequence_ is being sent or is next; no chunk from
  /// started_sequence_ on was ever started.
  uint64_t accepted_sequence_ = 0;
  uint64_t send_sequence_ = 0;
  uint64_t started_sequence_ = 0;
  /// The remaining bytes of chunk send_sequence_. It is empty until that chunk is started.
  std::optional<uint32_t> unsent_bytes_;
  /// Of that chunk, until it is sent.
  std::optional<ChunkHeader> header_;
  /// Chunks may start below this offset.
  uint64_t grant_end_offset_ = 0;
  /// The end of the backlog in the latest GrantRequest or TapBacklog.
  uint64_t announced_offset_ = 0;
  /// The reply to a GrantRequest for that chunk is due.
  bool is_grant_requested_ = false;
  /// The stream's last chunk, once it was started.
  std::optional<uint64_t> last_sequence_;
  uint64_t last_checksum_ = 0;
  bool is_window_full_ = false;
  double max_bytes_per_s_ = 0;
  /// The stream offset of the next byte to send, the highest that it has been, and that at the last reconnect.
  uint64_t send_offset_ = 0;
  uint64_t max_send_offset_ = 0;
  uint64_t resend_end_offset_ = 0;
  TimePoint next_send_time_;
  /// The partition's latest epoch without a complete backup, and until when the stream's chunks are excess traffic.
  uint32_t failover_epoch_ = 0;
  TimePoint catch_up_end_time_;
  /// The handler had no chunk at the last call.
  bool is_idle_ = false;
  /// Null until report_status. The next one may be sent from `status_time_` on, which is the maximum if ingress takes
  /// none.
  std::unique_ptr<TapStatus> status_;
  bool is_status_sent_ = false;
  TimePoint status_time_ = TimePoint::max();
  /// False if the handler has had no chunk, and has not called `wake` since.
  bool may_have_input_ = true;

  /// Null unless the stream has used the window of `primary_` since it connected.
  TransferWindow* window_ = nullptr;
  std::unique_ptr<ChannelSender> channel_;
  /// The reconnect delay, the busy delay or the reply timeout, according to state_.
  Timer timer_;
  Timer pacing_timer_;
  Task send_task_;
  OpeningQueue::Claim opening_claim_;
};

}  // namespace eagerpipe
