#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// A TCP connection with one capture. Until a stream reads it, its bytes can go to a backlog file, so that its sender
/// need not pause. One thread at a time may use the backlog and read; any may call get_transfer_state.
class SenderConnection {
 public:
  enum class Content : uint8_t { kNoneYet, kSome, kNone };

  /// What the kernel knows of the connection.
  struct TransferState {
    /// Each of its bytes has arrived.
    bool is_closed = false;
    uint64_t unread_bytes = 0;
    uint64_t received_bytes = 0;
    Duration idle_time{};
  };

  /// Messages call the connection `name`. `peer_host` is empty unless the tap has accepted it. A sender takes an
  /// orderly close for a confirmation, so an accepted connection is reset, also by a crash, until confirm_end.
  SenderConnection(std::string name, FileDescriptor socket, std::string peer_host = "");

  const std::string& get_name() const { return name_; }
  const std::string& get_peer_host() const { return peer_host_; }
  int get_descriptor() const { return socket_.get(); }
  /// The wall clock's time when it was opened.
  Duration get_open_time() const { return open_time_; }
  TransferState get_transfer_state() const;

  /// Before the first read: whether it has a byte.
  Content probe_content();
  /// Before the first read: moves bytes that have arrived to an unnamed file in `directory`. Returns whether it has.
  bool extend_backlog(const std::filesystem::path& directory);
  uint64_t get_backlog_bytes() const { return backlog_bytes_; }
  /// Before the first read: that of the first packet, if that has arrived.
  std::optional<Duration> find_first_packet_time();

  /// read_bytes has something to return without the socket.
  bool has_unread_backlog() const { return read_backlog_bytes_ < backlog_bytes_ || error_number_ != 0; }
  /// Waits for bytes, and returns their number; 0 at the end. Throws Error.
  size_t read_bytes(MutableByteView destination);
  /// All of the capture is spooled.
  void confirm_end() { set_reset_on_close(false); }

  /// Of the last packet that its stream has spooled, or 0. It outlasts the connection.
  const std::shared_ptr<std::atomic<Duration>> packet_time = std::make_shared<std::atomic<Duration>>();

 private:
  void set_reset_on_close(bool is_enabled) const;
  /// Returns what recv does. It keeps an error, which the kernel reports only once.
  ssize_t peek_bytes(MutableByteView destination);

  std::string name_;
  FileDescriptor socket_;
  std::string peer_host_;
  Duration open_time_ = std::chrono::system_clock::now().time_since_epoch();
  FileDescriptor backlog_;
  /// Both return to 0 when the backlog has been read.
  std::atomic<uint64_t> backlog_bytes_ = 0;
  uint64_t read_backlog_bytes_ = 0;
  int error_number_ = 0;
};

}  // namespace eagerpipe
