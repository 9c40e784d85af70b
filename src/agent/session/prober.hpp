// Finds the peers that this machine works with and cannot reach. Both may still hear the coordinator, which would
// otherwise see two healthy machines and a graph that has stopped. To reach a peer is also to be able to dial it.
//
// It pings only the few machines that this one shares a log with. Those that it shares links with can be hundreds, and
// their trunks say which of them are worth a ping.
//
// A firewall may spare only old connections. So a peer is dialled afresh after anything else here has dialled it in
// vain, or if its trunk is silent. Among many machines that is all, but that three keep dialling the coordinator for
// its clients.
//
// Where the coordinator sees a standstill, a path gets large pings only if they pass from one of its ends to somebody.
// If they pass nowhere, to set machines aside would mend nothing, and would stop what still moves in small packets.
#pragma once

#include "agent/session/member_timer.hpp"
#include "agent/session/noting_network.hpp"
#include "cluster/run_graphs.hpp"
#include "core/sessions.hpp"

namespace tidelock {

class Prober {
 public:
  Prober(Loop& loop, Network& network, NotingNetwork& others, const ClusterMap& map, Incarnation self);
  ~Prober();

  // From now on it watches the machines that this one shares an open log with, and any that are silent.
  void follow_map(const RunGraphs& graphs, MachineId self);
  void also_watch(MachineId peer);
  // The peers whose trunks are silent just now.
  void suspect(std::vector<MachineId> peers) { suspects_ = std::move(peers); }
  void note_stalled_log(bool is_so) { has_stalled_log_ = is_so; }  // One that this machine heads gets no quorum.
  void note_standstill(bool is_so, MachineId self);                // The coordinator sees work stand here.
  std::vector<Incarnation> unreachable() const;
  MemberTimer& members() { return members_; }
  void say_yes(ConnectionPtr connection);  // Once, as to a ping.

 private:
  struct Peer {
    Incarnation incarnation = 0;
    bool is_suspect = false;  // So it is watched only until it answers.
    bool owes_check = false;  // Of whether it can still be dialled.
    bool gets_large_pings = false;
    bool passes_large_packets = false;  // To somebody, by its last answer.
    int stood_for = 0;                  // Pings.
    ConnectionPtr connection;
    ConnectionPtr previous;        // It may yet answer, if handshakes are merely slow.
    int unanswered = 0;            // Counting pings instead of time, so that a pause of this process blames nobody.
    std::uint64_t dialled_at = 0;  // In pings.
    std::uint64_t kept_until = 0;  // Likewise. Whoever had it watched will soon ask again.
    bool unreachable() const;
  };
  struct Caller {
    ConnectionPtr connection;
    std::unique_ptr<MemberTimer::Trial> trial;
  };

  Peer* watch(MachineId id);  // Null if it is down.
  void take_up_suspects();
  void check_oldest_connection();
  void try_large_packets();
  bool passes_large_packets() const { return pings_ < large_packets_pass_until_; }
  void ping_all();
  void dial(MachineId id, Peer& peer);

  Network& network_;
  NotingNetwork& others_;  // By which the rest of the agent dials.
  const ClusterMap& map_;
  MachineId self_ = kNoMachine;
  std::map<MachineId, Peer> peers_;
  std::set<MachineId> guarded_;  // Those that it watches as a sentry.
  std::vector<MachineId> suspects_;
  bool has_stalled_log_ = false;
  bool has_standstill_ = false;
  std::size_t next_suspect_ = 0;
  std::uint64_t pings_ = 0;
  std::vector<ConnectionPtr> large_trials_;  // Their silence blames nobody.
  std::uint64_t next_large_trial_ = 0;       // In pings.
  std::uint64_t large_packets_pass_until_ = 0;
  MemberTimer members_;
  Sessions<Caller> callers_;
  Ticker ticker_;
};

}  // namespace tidelock
