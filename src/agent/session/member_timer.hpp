// Finds out which end is slow when a log that this machine heads keeps waiting for its quorum.
//
// Each member is asked to send the next as much as the log brings it in a tenth of a second. If that takes about as
// long, no other head would do better. Round trips cannot tell, since a full path need have no long queue.
#pragma once

#include "agent/session/ping.hpp"
#include "cluster/cluster_map.hpp"
#include "core/loop.hpp"
#include "core/network.hpp"
#include "log/holding.hpp"

namespace tidelock {

class MemberTimer {
 public:
  struct Trial {
    ConnectionPtr connection;
    Lifetime life;
  };

  MemberTimer(Loop& loop, Network& network, const ClusterMap& map) : loop_(loop), network_(network), map_(map) {}

  // At a head. `wait` is that of the log's oldest frame.
  void note(const LogLayout& log, const Holding& holding, Duration wait);
  void tick();
  std::vector<MachineId> slow() const;

  // At a member. The asker must outlive the trial, which is null if the peer is unknown.
  std::unique_ptr<Trial> try_path(const AskTrial& asked, Connection& asker);

 private:
  void ask(MachineId sender, MachineId receiver);

  Loop& loop_;
  Network& network_;
  const ClusterMap& map_;
  Time waits_since_{};
  Time waited_at_ = -kNever;
  Time ask_at_{};
  std::vector<MachineId> members_;  // Of the fastest log that has waited since they were last asked,
  std::uint64_t trial_bytes_ = 0;   // and what it brings each of them in the time of a trial.
  std::vector<ConnectionPtr> questions_;
  std::map<MachineId, Time> slow_until_;
};

}  // namespace tidelock
