#include "coordinator/nodes/survivors.hpp"

namespace tidelock {
namespace {

class Chooser : RestartFacts {
 public:
  Chooser(const RestartFacts& facts, const std::vector<Round>& whole);
  Restart choose() const;

 private:
  // As cuts, of a node in a sound cell.
  struct Reach {
    Round history_from = 0;
    Round passed = 0;
    Round received_to = 0;
  };

  bool is_sound_and_past(const RunReport& report, Generation cell) const;
  std::vector<bool> survivors_at(const std::vector<Round>& starts) const;
  bool can_start(NodeId node, Round cut) const;
  bool can_all_start(const std::vector<bool>& survives, const std::vector<Round>& starts) const;
  std::size_t count_going_back(const std::vector<bool>& survives) const;
  void note_passed(Restart& restart) const;

  const CutShape& shape_;
  const std::vector<Round>& whole_;
  std::vector<bool> sound_;                    // By machine: its cell could stay, for all that concerns only itself.
  std::vector<std::vector<NodeId>> nodes_of_;  // By machine.
  std::vector<Reach> reach_;                   // By node.
};

Chooser::Chooser(const RestartFacts& facts, const std::vector<Round>& whole)
    : RestartFacts(facts),
      shape_(cuts.shape()),
      whole_(whole),
      sound_(plan.machines.size()),
      nodes_of_(sound_.size()),
      reach_(placement.size()) {
  for (MachineId id = 0; id < sound_.size() && plan.confines_failures(); ++id) {
    const RunReport* report = reports.latest(id);
    sound_[id] = report != nullptr && is_sound_and_past(*report, plan.cell_of(id));
    for (std::size_t i = 0; sound_[id] && i < report->nodes.size(); ++i) {
      const NodeReport& node = report->nodes[i];
      const Round passed = node.round - std::min(node.round, shape_.offset[node.node]);
      reach_[node.node] = {report->history_from[i], passed, report->received_to[i]};
    }
  }
  for (NodeId node = 0; node < placement.size(); ++node) {
    nodes_of_[placement[node]].push_back(node);
    if (placement[node] != plan.placement[node]) sound_[placement[node]] = sound_[plan.placement[node]] = false;
  }
}

bool Chooser::is_sound_and_past(const RunReport& report, Generation cell) const {
  if (cell == 0 || report.started < cell || report.broken >= cell || !report.shortage.empty()) return false;
  const std::size_t nodes = report.nodes.size();
  return nodes > 0 && report.history_from.size() == nodes && report.received_to.size() == nodes &&
         std::ranges::all_of(report.nodes, [&](const NodeReport& node) {
           const Round cut = shape_.round_at(node.node, whole_[shape_.part.at(node.node)]);
           return node.generation >= cell && node.generation <= plan.generation && node.round >= cut;
         });
}

// A user's stage may not be deterministic. All that follows from it goes back with it, and is compared with the first
// time, so that two executions are never spliced.
std::vector<bool> Chooser::survivors_at(const std::vector<Round>& starts) const {
  std::vector<bool> survives = sound_;
  std::vector<bool> may_differ(placement.size());
  std::vector<NodeId> going_back;
  for (NodeId node = 0; node < placement.size(); ++node) {
    may_differ[node] = graph.nodes[node].from_plugin;
    if (!survives[placement[node]]) going_back.push_back(node);
  }
  const auto send_back = [&](MachineId id) {
    if (survives[id]) going_back.insert(going_back.end(), nodes_of_[id].begin(), nodes_of_[id].end());
    survives[id] = false;
  };
  while (!going_back.empty()) {
    const NodeId node = going_back.back();
    going_back.pop_back();
    const Round cut = starts[shape_.part[node]];
    for (const LinkId link : graph.nodes[node].inputs) {
      const NodeId writer = graph.links[link].from;
      if (reach_[writer].history_from > cut) send_back(placement[writer]);
    }
    for (const LinkId link : graph.nodes[node].links) {
      const NodeId reader = graph.links[link].to;
      if (may_differ[node] || reach_[reader].received_to < cut) send_back(placement[reader]);
      if (!may_differ[node] || may_differ[reader]) continue;
      may_differ[reader] = true;
      going_back.push_back(reader);
    }
  }
  return survives;
}

// What it made before the cut is not made again, so its outputs and its records must be kept already. A machine that it
// leaves may be too slow to hand a snapshot over, and a large one should not have to travel at all.
bool Chooser::can_start(NodeId node, Round cut) const {
  const NodeSpec& spec = graph.nodes[node];
  const auto is_saved = [&](std::uint32_t output) {
    return progress.committed(graph.log_of_output(output)) >= shape_.round_at(node, cut);
  };
  const auto is_at_hand = [&](MachineId holder) {
    return holder == placement[node] || (holder != plan.placement[node] && !spec.has_large_state());
  };
  const Rounds skipped{whole_[shape_.part[node]] / plan.stride + 1, cut / plan.stride + 1};
  return std::ranges::all_of(spec.outputs, is_saved) && std::ranges::any_of(cuts.sources(node, cut), is_at_hand) &&
         stretches.has_records(node, skipped);
}

bool Chooser::can_all_start(const std::vector<bool>& survives, const std::vector<Round>& starts) const {
  for (NodeId node = 0; node < placement.size(); ++node) {
    const PartId part = shape_.part[node];
    if (!survives[placement[node]] && starts[part] != whole_[part] && !can_start(node, starts[part])) return false;
  }
  return true;
}

std::size_t Chooser::count_going_back(const std::vector<bool>& survives) const {
  return std::ranges::count_if(placement, [&](MachineId id) { return !survives[id]; });
}

void Chooser::note_passed(Restart& restart) const {
  restart.passed = restart.cuts;
  for (NodeId node = 0; node < placement.size(); ++node) {
    if (restart.survives[placement[node]]) continue;
    for (const LinkId link : graph.nodes[node].links) {
      const NodeId reader = graph.links[link].to;
      Round& passed = restart.passed[shape_.part[node]];
      if (restart.survives[placement[reader]]) passed = std::min(passed, reach_[reader].passed);
    }
  }
}

Restart Chooser::choose() const {
  Restart best{survivors_at(whole_), whole_};
  const bool any_is_sound = std::ranges::count(sound_, true) > 0;
  for (PartId part = 0; part < shape_.parts && any_is_sound; ++part) {
    const auto goes_back = [&](NodeId node) { return !best.survives[placement[node]]; };
    if (std::ranges::none_of(cuts.nodes_of(part), goes_back)) continue;
    for (const Round cut : cuts.taken_after(part, whole_[part])) {
      std::vector<Round> starts = best.cuts;
      starts[part] = cut;
      if (!can_all_start(sound_, starts)) continue;
      std::vector<bool> survives = survivors_at(starts);
      if (count_going_back(survives) <= count_going_back(best.survives) && can_all_start(survives, starts))
        best = {std::move(survives), std::move(starts)};
    }
  }
  note_passed(best);
  return best;
}

}  // namespace

Restart choose_restart(const RestartFacts& facts, const std::vector<Round>& whole) {
  return Chooser(facts, whole).choose();
}

}  // namespace tidelock
