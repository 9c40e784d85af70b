// An agent does all its work on one thread, and a report, a step of the coordinator, a new plan and a round each take a
// pass over the logs. With thousands of them a sound agent is silent for seconds. So everyone who waits for an agent
// waits longer by this much, and the passes that need not be frequent are made less often.
#pragma once

#include "cluster/cluster_map.hpp"

namespace tidelock {

inline Duration grace_for_logs(std::size_t logs) {
  constexpr std::size_t kFewLogs = 640;
  constexpr Duration kPerLog = 1500us;
  constexpr Duration kMost = 30s;
  return std::min<Duration>(kPerLog * (std::max(logs, kFewLogs) - kFewLogs), kMost);
}

inline Duration grace_for_logs(const ClusterMap& map) {
  std::size_t live = 0;
  std::size_t most = 0;  // Runs that have ended cost far less, and many may be open.
  std::size_t parts = 0;
  for (const auto& [run, plan] : map.runs) {
    if (plan.under_way()) parts += plan.logs.size() * std::min<std::size_t>(Code::kWidest, map.machines.size());
    live += plan.under_way() ? plan.logs.size() : 0;
    most = std::max(most, plan.logs.size());
  }
  // Far fewer are enough to slow a machine that holds a part of each.
  constexpr std::size_t kFewerIfHeld = 512;
  return grace_for_logs(std::max({live, most, parts / std::max<std::size_t>(1, map.machines.size()) + kFewerIfHeld}));
}

// A machine that starts a node is sent its backlog by all its peers at once, and for that long it seems out of their
// reach. To take it for cut off would only send the flood to the next. So this much more is allowed to one whose
// reports still come.
inline Duration grace_for_peers(std::size_t machines) {
  constexpr std::size_t kFewMachines = 32;
  constexpr Duration kPerMachine = 4ms;
  return std::min<Duration>(kPerMachine * (std::max(machines, kFewMachines) - kFewMachines), 2s);
}

// Cloud machines stand still for up to 0.7 s, and then go on. Links may hide more, but not from a feed's sender.
inline constexpr Duration kLongestStumble = 850ms;

// With that machine's silence: the least that any run under way has.
inline Duration patience_with(const ClusterMap& map, MachineId id) {
  Duration least = kNever;
  for (const auto& [run, plan] : map.runs) {
    if (!plan.ended()) least = std::min(least, plan.patience_with(id));
  }
  return least == kNever ? 0ms : std::min(least, kLongestStumble);
}

// From the end of one report to the next, or of one step.
inline Duration rest_for_logs(const ClusterMap& map) {
  const Duration grace = grace_for_logs(map);
  return std::max(grace / 20, std::min<Duration>(grace / 7, 80ms));
}

}  // namespace tidelock
