// An agent's one port. Until a peer has proved the key it gets a descriptor and a few hundred bytes, and only for a
// while. After that its socket goes to the network that serves its lane.
#pragma once

#include <list>

#include "linux/network/tcp_network.hpp"

namespace tidelock {

class Listener {
 public:
  // Port 0 takes a free one. Throws BadInput or Failure.
  Listener(EventLoop& loop, const ClusterKey& key, const Address& address);

  std::uint16_t port() const { return local_port(socket_); }
  // The network may belong to another thread's loop. It must exist for as long as this listener's loop runs.
  void route(Lane lane, TcpNetwork& network) {
    routes_.at(static_cast<std::size_t>(lane)) = &network;
    if (lane == Lane::log) route(Lane::shared_log, network);
  }
  void waive_encryption() { encrypt_ = false; }

 private:
  struct Stranger {
    Time since;
    Fd socket;
    Watch watch;
    handshake::Challenge challenge;
    Incoming<handshake::Response> response;
  };
  using Strangers = std::list<Stranger>;  // Oldest first.

  void accept_some();
  bool make_room();
  void greet(Fd socket);
  void hear(Strangers::iterator stranger);
  void drop_overdue();

  EventLoop& loop_;
  ClusterKey key_;
  Fd socket_;
  Watch watch_;
  std::size_t max_strangers_;
  bool encrypt_ = true;
  Strangers strangers_;
  std::array<TcpNetwork*, kLaneCount> routes_{};
  Ticker sweep_;
  Lifetime life_;
};

}  // namespace tidelock
