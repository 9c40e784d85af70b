// The fewest moves of nodes that make a placement faster. A pure function of its arguments.
//
// Shards are left out of the account, since they move for nothing and will make room. So a node moves only if its
// machine would be too slow without any, and a feed only if no other node is enough.
#pragma once

#include <map>

#include "graph/account.hpp"

namespace tidelock {

struct Predicament {
  std::span<const MachineId> placement;
  std::map<NodeId, MachineId> senders;  // By input node, of those whose senders cannot move.
  std::map<LogId, MachineId> heads;     // Of feeds that enter elsewhere than at their nodes.
  double enough_ns = 0;                 // For a round. Nothing is gained below this.
  Account::Filter is_known;             // Whether its time in the account is a fact, and not a guess.
  Account::Filter may_take;
};

struct Relief {
  std::vector<MachineId> placement;
  MachineId worst = kNoMachine;  // Before the moves.
  double loss = 0;               // The share of its time that the run loses for want of them.
};

// `account` has nothing on it yet. Nothing if no moves make the slowest machine clearly faster.
std::optional<Relief> find_relief(Account account, const Predicament& predicament);

}  // namespace tidelock
