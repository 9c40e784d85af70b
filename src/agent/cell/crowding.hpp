// How a machine with many more nodes than cores runs them: on which cores, and in which branches.
// journal/frames/cache-and-cores.md has the reasons and the measurements.
#pragma once

#include <map>

#include "cluster/plan.hpp"
#include "graph/graph.hpp"

namespace tidelock {

inline constexpr std::size_t kMostLoanBytes = 2 * kMiB;  // A larger ring would not stay in the cache anyway.

// A small tree of nodes, all in one cell, whose only tie to the rest of the graph is its outlet: its root's one
// port. Its sources run only when what they write can flow all the way out. So its links are empty between bursts, and
// during one the frames need never leave a core's cache. A tree has no cycle, so holding them back cannot deadlock.
struct Branch {
  NodeId root = 0;
  std::map<NodeId, Round> lags;  // For each of its nodes, the delays from there to the outlet's reader.
};

struct Crowding {
  Crowding(const Graph& graph, const Plan& plan, MachineId self);

  // For the length of a tick. It counts those of other agents that share the cores. Where nodes share a core, one with
  // many links counts as several.
  double nodes_per_core = 0;
  std::uint32_t first_core = 0;
  std::uint32_t cores = 0;       // 0 if it is not crowded, and the kernel is left to it.
  std::vector<Branch> branches;  // In the cell that begins in the plan's generation.
};

}  // namespace tidelock
