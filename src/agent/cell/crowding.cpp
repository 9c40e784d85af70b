#include "agent/cell/crowding.hpp"

#include <algorithm>
#include <cmath>

#include "clock/ticks.hpp"
#include "graph/load.hpp"
#include "link/scheduler.hpp"

namespace tidelock {
namespace {

constexpr double kLeastNodesPerCore = 8;
constexpr double kMostRoundingLoss = 0.15;   // Of a machine's share of the cores.
constexpr std::size_t kLinksPerWakeUp = 32;  // To look at so many takes as long as to wake.

// Left to the kernel's scheduler, such a node spends half of its time waking its neighbours one by one.
bool has_hub(const Graph& graph, const Plan& plan, MachineId self) {
  constexpr int kLeastLinks = 64;
  std::vector<int> links(graph.nodes.size());
  return std::ranges::any_of(graph.links, [&](const LinkSpec& link) {
    if (plan.placement[link.from] != self || plan.placement[link.to] != self) return false;
    return std::max(++links[link.from], ++links[link.to]) >= kLeastLinks;
  });
}

// A branch leaves its links empty, so that they can borrow memory that is in the cache. Links too deep for that are
// better left to the clocks, if a schedule keeps the rate to one that they can steer.
bool suits_clocks(const Graph& graph, const Plan& plan, MachineId self, double nodes_per_core) {
  const ClockSettings& clock = plan.options.clock;
  if (clock.pacing != Pacing::elastic || clock.rate == 0) return false;
  const double least_bound = bound_to_steer(clock.rate, 0s, 0s, nodes_per_core);
  return std::ranges::all_of(graph.links, [&](const LinkSpec& link) {
    if (plan.placement[link.from] != self || plan.placement[link.to] != self) return true;
    return std::size_t{link.bound} * link.frame_bytes > kMostLoanBytes && link.bound >= least_bound;
  });
}

// The nodes that could be the root of a branch. It runs on one core, so it may not have more than one core's work.
std::vector<bool> possible_roots(const Graph& graph, const std::vector<NodeId>& upstream_first,
                                 const std::vector<Load>& loads, double most_ns) {
  std::vector<bool> possible(graph.nodes.size());
  std::vector<double> tree_ns(graph.nodes.size(), INFINITY);
  for (const NodeId node : upstream_first) {
    const NodeSpec& spec = graph.nodes[node];
    if (spec.links.size() + spec.outputs.size() != 1) continue;
    double total_ns = loads[node].work_ns;
    for (const LinkId link : spec.inputs) total_ns += tree_ns[graph.links[link].from];
    tree_ns[node] = total_ns;
    possible[node] = total_ns <= most_ns;
  }
  return possible;
}

void grow(const Graph& graph, NodeId node, Round lag, Branch& branch) {
  for (const LinkId link : graph.nodes[node].links) lag += graph.links[link].delay;
  branch.lags[node] = lag;
  for (const LinkId link : graph.nodes[node].inputs) grow(graph, graph.links[link].from, lag, branch);
}

std::vector<Branch> find_branches(const Graph& graph, const Plan& plan, MachineId self, const std::vector<Load>& loads,
                                  double most_ns) {
  std::vector<NodeId> mine = depth_first_order(graph);
  std::erase_if(mine, [&](NodeId node) { return plan.placement[node] != self || !plan.starts_anew(node); });
  const std::vector<bool> possible = possible_roots(graph, mine, loads, most_ns);
  std::vector<Branch> branches;
  for (const NodeId node : mine) {
    const NodeSpec& spec = graph.nodes[node];
    if (!possible[node] || spec.inputs.empty()) continue;
    if (spec.links.empty() || !possible[graph.links[spec.links[0]].to])
      grow(graph, node, 0, branches.emplace_back(Branch{node}));
  }
  return branches;
}

}  // namespace

// Agents that share cores divide them by how much work each has. Each of an agent's cells may use all of its share.
Crowding::Crowding(const Graph& graph, const Plan& plan, MachineId self) {
  const Machine& machine = plan.machines[self];
  const std::vector<Load> loads = loads_apart(graph);
  Load before;
  Load mine;
  Load all;
  std::size_t wake_ups = 0;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    const MachineId where = plan.placement[node];
    if (where != self && (machine.core_set == 0 || plan.machines[where].core_set != machine.core_set)) continue;
    if (where < self) before += loads[node];
    if (where == self) mine += loads[node];
    all += loads[node];
    wake_ups += 1 + (graph.nodes[node].inputs.size() + graph.nodes[node].links.size()) / kLinksPerWakeUp;
  }
  nodes_per_core = (all.nodes > machine.cores ? static_cast<double>(wake_ups) : all.nodes) / machine.cores;
  if (machine.core_set == 0 || plan.options.clock.pacing == Pacing::barrier) return;
  if (mine.nodes < kLeastNodesPerCore) return;
  if (all.nodes / machine.cores < kLeastNodesPerCore && !has_hub(graph, plan, self)) return;

  const double ns_per_core = all.work_ns / machine.cores;
  const double begin = before.work_ns / ns_per_core;
  const double share = mine.work_ns / ns_per_core;
  first_core = std::min<std::uint32_t>(std::lround(begin), machine.cores - 1);
  const double wanted = std::max(std::round(begin + share) - first_core, std::ceil((1 - kMostRoundingLoss) * share));
  if (wanted > Scheduler::kMostCores) return;
  cores = static_cast<std::uint32_t>(wanted);
  if (suits_clocks(graph, plan, self, nodes_per_core)) return;
  branches = find_branches(graph, plan, self, loads, ns_per_core);
}

}  // namespace tidelock
