#include "coordinator/nodes/survivors.hpp"

namespace tidelock {
namespace {

bool is_sound_and_past(const Plan& plan, const CutShape& shape, const RunReport& report, Generation cell,
                       const std::vector<Round>& cuts) {
  if (cell == 0 || report.started < cell || report.broken >= cell || !report.shortage.empty()) return false;
  return report.history_from.size() == report.nodes.size() &&
         std::ranges::all_of(report.nodes, [&](const NodeReport& node) {
           const Round cut = shape.round_at(node.node, cuts[shape.part.at(node.node)]);
           return node.generation >= cell && node.generation <= plan.generation && node.round >= cut;
         });
}

}  // namespace

std::vector<bool> choose_survivors(const Plan& plan, const Graph& graph, const CutShape& shape,
                                   const RunReports& reports, const std::vector<MachineId>& placement,
                                   const std::vector<Round>& cuts) {
  std::vector<bool> survives(plan.machines.size());
  if (!plan.confines_failures()) return survives;
  std::vector<Round> history_from(placement.size());
  for (MachineId id = 0; id < survives.size(); ++id) {
    const RunReport* report = reports.latest(id);
    survives[id] =
        report != nullptr && !report->nodes.empty() && is_sound_and_past(plan, shape, *report, plan.cell_of(id), cuts);
    for (std::size_t i = 0; survives[id] && i < report->nodes.size(); ++i)
      history_from[report->nodes[i].node] = report->history_from[i];
  }
  std::vector<std::vector<NodeId>> nodes_of(survives.size());
  for (NodeId node = 0; node < placement.size(); ++node) {
    nodes_of[placement[node]].push_back(node);
    if (placement[node] != plan.placement[node]) survives[placement[node]] = survives[plan.placement[node]] = false;
  }

  // A user's stage may not be deterministic. All that follows from it goes back with it, and is compared with the first
  // time, so that two executions are never spliced.
  std::vector<bool> may_differ(placement.size());
  std::vector<NodeId> going_back;
  for (NodeId node = 0; node < placement.size(); ++node) {
    may_differ[node] = graph.nodes[node].from_plugin;
    if (!survives[placement[node]]) going_back.push_back(node);
  }
  const auto send_back = [&](MachineId id) {
    if (survives[id]) going_back.insert(going_back.end(), nodes_of[id].begin(), nodes_of[id].end());
    survives[id] = false;
  };
  while (!going_back.empty()) {
    const NodeId node = going_back.back();
    going_back.pop_back();
    const PartId part = shape.part[node];
    for (const LinkId link : graph.nodes[node].inputs) {
      const NodeId writer = graph.links[link].from;
      if (history_from[writer] > cuts[part]) send_back(placement[writer]);
    }
    if (!may_differ[node]) continue;
    for (const LinkId link : graph.nodes[node].links) {
      const NodeId reader = graph.links[link].to;
      send_back(placement[reader]);
      if (!may_differ[reader]) going_back.push_back(reader);
      may_differ[reader] = true;
    }
  }
  return survives;
}

}  // namespace tidelock
