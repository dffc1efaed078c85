#pragma once

#include <optional>

#include "base/object_bytes.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace eagerpipe {

/// Calls a SocketHandler as its contract demands. Every implementation of Socket derives from it.
class BasicSocket : public Socket {
 public:
  ~BasicSocket() override;

  void set_handler(SocketHandler& handler) final;

 protected:
  explicit BasicSocket(EventLoop& loop);

  /// These take effect in the next iteration, or in dispatch_events.
  void set_readable(bool is_readable);
  void report_writable();
  /// The first reason is reported, once the socket is not readable.
  void report_closed(std::string reason);
  /// Calls the handler, which may destroy this socket. Only for use in a call from the event loop.
  void dispatch_events();

  bool is_closed() const { return close_reason_.has_value(); }

 private:
  SocketHandler* handler_ = nullptr;
  Task dispatch_task_;
  /// Points into the frame of dispatch_events while that runs.
  bool* is_destroyed_ = nullptr;
  std::optional<std::string> close_reason_;
  bool is_readable_ = false;
  bool is_writable_ = false;
};

/// A socket whose receive buffer can hold bytes for the link emulator, which therefore needs no copy of them.
class BufferedSocket : public BasicSocket {
 public:
  struct Arrival {
    size_t size = 0;
    /// When the last of these bytes arrived, or later.
    TimePoint time;
  };

  /// Describes up to `max_size` leading bytes of the receive buffer. From the first call, on_readable reports only new
  /// arrivals.
  virtual Arrival peek_arrival(size_t max_size) = 0;
  /// Lets the receive buffer hold at least `size` bytes, if the system allows that.
  virtual void grow_receive_buffer(size_t size) = 0;

 protected:
  using BasicSocket::BasicSocket;
};

}  // namespace eagerpipe
