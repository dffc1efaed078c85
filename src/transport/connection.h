#pragma once

#include <memory>
#include <string>

#include "base/buffer_pool.h"
#include "base/ring_queue.h"
#include "runtime/network.h"
#include "transport/data_frame.h"
#include "transport/transport.h"
#include "transport/wire_format.h"

namespace eagerpipe::transport {

class Connection;

/// A handler may close the connection, but must not destroy it. FormatError from a handler causes on_protocol_error.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;
  /// `body` is a Hello or a Welcome.
  virtual void on_handshake(Connection& connection, uint16_t version, ByteView body) = 0;
  /// Nothing more is parsed, but the connection can still send.
  virtual void on_protocol_error(Connection& connection, const std::string& reason) = 0;
  virtual void on_connection_closed(Connection& connection, const std::string& reason) = 0;
  /// Returns the buffer for a data frame's body, or an empty slice to skip the frame.
  virtual Slice on_data_header(Connection& /*connection*/, const FrameHeader& /*header*/) { return {}; }
  /// A data frame's body is in `data`, a control frame's in `control`.
  virtual void on_frame(Connection& /*connection*/, const FrameHeader& /*header*/, DataFrame& /*data*/,
                        ByteView /*control*/) {}
  /// Some bytes have arrived, and all complete frames among them were reported.
  virtual void on_read_end(Connection& /*connection*/) {}
  virtual void on_unblocked() {}
  /// A read follows, during which the handler's state can be loaded.
  virtual void prefetch() const {}
};

/// Sends and receives the handshake and the frames of one socket. Data frames are read directly into pool buffers.
class Connection final : private SocketHandler {
 public:
  Connection(std::unique_ptr<Socket> socket, bool is_connected, PortStatus& port_status, ConnectionHandler& handler);

  /// Passes the connection to path `path_index` of a link.
  void attach(ConnectionHandler& handler, size_t path_index, bool has_checksums);
  size_t get_path_index() const { return path_index_; }
  const std::string& get_peer_name() const { return peer_name_; }
  /// Of the frame that is being reported.
  TimePoint get_arrival_time() const { return socket_->get_arrival_time(); }
  PeerHostState get_peer_host_state() const { return socket_->get_peer_host_state(); }
  void enable_keepalive() { socket_->enable_keepalive(); }
  DescriptorUsage get_descriptor_usage() const { return socket_->get_descriptor_usage(); }
  /// False within a host. Such bytes count in no PortStatus.
  bool uses_port() const { return uses_port_; }
  void close();
  /// Discards all further input.
  void ignore_input();
  bool is_closed() const { return socket_ == nullptr; }

  void queue_handshake(ByteView body);
  /// Queues a frame's header. `body_checksum` covers the body, which the caller queues next.
  void queue_header(FrameHeader header, uint32_t body_checksum);
  void queue_copy(ByteView bytes);
  /// If has_references, the caller keeps a slice of at least Socket::kMinReferencedBytes until the peer has read it, or
  /// else marks it as exposed.
  void queue_slice(const Slice& slice);
  /// Lets the kernel refer to large slices, if the socket can. A peer that acknowledged a frame before reading it would
  /// see the next content of those pages, so the peer must be a node.
  void enable_references() { has_references_ = socket_->can_write_by_reference(); }
  bool has_references() const { return has_references_; }
  /// Writes as much as the socket takes.
  void flush();
  /// The socket takes nothing until on_unblocked.
  bool is_blocked() const { return is_blocked_; }
  /// The queued bytes that are not in the pool.
  size_t get_copied_bytes() const { return copied_output_.size() - copied_offset_; }

  /// The latest input has ended within a frame's body or a TLS record.
  bool is_input_incomplete() const { return is_input_incomplete_; }
  /// The header of the data frame that is partly in a pool buffer, or null.
  const FrameHeader* get_partial_data_frame() const { return data_body_.empty() ? nullptr : &header_; }
  /// Frees that buffer and skips the rest of the frame.
  void skip_partial_data_frame();

 private:
  enum class Stage : uint8_t { kPreamble, kHandshake, kHeader, kBody, kSkip };

  /// A pool slice, or else the next `copied_bytes` of `copied_output_`.
  struct Segment {
    Slice slice;
    size_t copied_bytes = 0;
  };

  void on_readable() override;
  void on_writable() override;
  void on_closed(const std::string& reason) override;

  size_t read_available();
  void parse_lookahead(ByteView bytes);
  void advance_input(size_t size);
  void complete_stage();
  void start_handshake();
  void start_body();
  void complete_frame();
  void expect_header();
  void expect_heap_body(Stage stage, size_t size);
  void skip_input(size_t size);
  void remove_written(size_t size);

  std::unique_ptr<Socket> socket_;
  PortStatus& port_status_;
  ConnectionHandler* handler_;
  std::string peer_name_;
  size_t path_index_ = 0;
  bool has_checksums_ = true;
  bool uses_port_ = socket_->uses_port();
  bool is_blocked_;
  bool is_input_incomplete_ = false;
  bool has_references_ = false;

  Stage stage_ = Stage::kPreamble;
  /// The unfilled part of the current stage's destination.
  MutableByteView target_;
  size_t skip_bytes_ = 0;
  Preamble preamble_;
  FrameHeader header_;
  Slice data_body_;
  Bytes heap_body_;

  RingQueue<Segment> output_;
  Bytes copied_output_;
  size_t copied_offset_ = 0;
};

}  // namespace eagerpipe::transport
