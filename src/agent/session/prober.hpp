// Finds the peers that this machine works with and cannot reach. Both may still hear the coordinator, which would
// otherwise see two healthy machines and a graph that has stopped. To reach a peer is also to be able to dial it.
#pragma once

#include "cluster/run_graphs.hpp"
#include "core/sessions.hpp"

namespace tidelock {

class Prober {
 public:
  Prober(Loop& loop, Network& network, const ClusterMap& map, Incarnation self);
  ~Prober();

  // From now on it watches the machines that this one shares a link or an open log with, and any that are silent.
  void follow_map(const RunGraphs& graphs, MachineId self);
  void also_watch(MachineId peer);
  std::vector<Incarnation> unreachable() const;
  void say_yes(ConnectionPtr connection);  // Once, as to a ping.

 private:
  struct Peer {
    Incarnation incarnation = 0;
    ConnectionPtr connection;
    ConnectionPtr previous;  // It may yet answer, if handshakes are merely slow.
    int unanswered = 0;      // Counting pings instead of time, so that a pause of this process blames nobody.
    bool unreachable() const;
  };
  struct Caller {
    ConnectionPtr connection;
  };

  void ping_all();
  void dial(MachineId id, Peer& peer);

  Network& network_;
  const ClusterMap& map_;
  std::map<MachineId, Peer> peers_;
  std::uint64_t pings_ = 0;
  Sessions<Caller> callers_;
  Ticker ticker_;
};

}  // namespace tidelock
