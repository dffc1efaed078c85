#pragma once

#include "runtime/link_emulator.h"

namespace eagerpipe {

/// One shard's view of a LinkEmulator's ports. It must outlive its sockets and listeners.
class EmulatedNetwork final : public Network {
 public:
  /// `inner` is a TcpNetwork or a simulated one, with as many ports as `emulator`.
  EmulatedNetwork(EventLoop& loop, Network& inner, LinkEmulator& emulator);
  ~EmulatedNetwork() override;

  size_t get_port_count() const override { return inner_.get_port_count(); }
  std::unique_ptr<Listener> listen(size_t port_index, const Address& address, AcceptHandler handler) override;
  std::unique_ptr<Socket> connect(size_t port_index, const Address& address) override;

 private:
  class EmulatedSocket;
  class Connection;

  /// A late thread may transmit in the time from `start_time` on that it has missed, until `end_time`.
  struct CatchUp {
    TimePoint start_time;
    TimePoint end_time;
  };

  void apply_state(const LinkEmulator::State& state);

  EventLoop& loop_;
  Network& inner_;
  LinkEmulator& emulator_;
  /// This thread's copy, so that the data path takes no lock.
  LinkEmulator::State state_;
  std::vector<CatchUp> catch_ups_;
  /// A connection stays here after its socket is destroyed, until its close has been transmitted.
  std::list<Connection> connections_;
  /// Expires with this object, for the functions that the emulator has posted.
  std::shared_ptr<EmulatedNetwork*> self_;
  std::list<std::function<void(const LinkEmulator::State&)>>::iterator subscription_;
};

}  // namespace eagerpipe
