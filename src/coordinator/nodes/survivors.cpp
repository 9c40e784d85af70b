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

  void heed(const RunReport& report, MachineId id);
  void make_room_for_new_cells();
  void end(CellId cell);
  std::vector<bool> survivors_at(const std::vector<Round>& starts) const;
  bool can_start(NodeId node, Round cut) const;
  bool can_all_start(const std::vector<bool>& survives, const std::vector<Round>& starts) const;
  void note_passed(Restart& restart) const;

  const CutShape& shape_;
  const std::vector<Round>& whole_;
  std::map<CellId, std::vector<NodeId>> cells_;  // Of the generation that is ending.
  std::vector<bool> sound_;                      // By node: its cell could stay, for all that concerns only itself.
  std::vector<Reach> reach_;                     // By node.
};

Chooser::Chooser(const RestartFacts& facts, const std::vector<Round>& whole)
    : RestartFacts(facts), shape_(cuts.shape()), whole_(whole), sound_(placement.size()), reach_(placement.size()) {
  for (NodeId node = 0; node < placement.size(); ++node) cells_[plan.cell_with(node)].push_back(node);
  for (MachineId id = 0; id < plan.machines.size() && plan.confines_failures(); ++id) {
    if (const RunReport* report = reports.latest(id)) heed(*report, id);
  }
  const auto can_stay = [&](NodeId node) { return sound_[node] && placement[node] == plan.placement[node]; };
  for (const auto& [cell, nodes] : cells_) {
    if (!std::ranges::all_of(nodes, can_stay)) end(cell);
  }
  make_room_for_new_cells();
}

void Chooser::heed(const RunReport& report, MachineId id) {
  if (report.history_from.size() != report.nodes.size() || report.received_to.size() != report.nodes.size()) return;
  for (std::size_t i = 0; i < report.nodes.size(); ++i) {
    const NodeReport& node = report.nodes[i];
    const Round start = shape_.round_at(node.node, whole_[shape_.part.at(node.node)]);
    const CellId cell = plan.cell_with(node.node);
    if (cell.machine != id || std::ranges::count(report.sound_cells, cell.began) == 0) continue;
    sound_[node.node] = node.generation >= cell.began && node.generation <= plan.generation && node.round >= start;
    const Round passed = node.round - std::min(node.round, shape_.offset[node.node]);
    reach_[node.node] = {report.history_from[i], passed, report.received_to[i]};
  }
}

// A cell that is sent back later leaves room for itself.
void Chooser::make_room_for_new_cells() {
  std::map<MachineId, std::vector<CellId>> beside;  // The new ones, oldest first.
  for (NodeId node = 0; node < placement.size(); ++node) {
    if (!sound_[node]) beside.try_emplace(placement[node]);
  }
  for (const auto& [cell, nodes] : cells_) {
    if (sound_[nodes.front()] && beside.contains(cell.machine)) beside[cell.machine].push_back(cell);
  }
  const auto size = [&](CellId cell) { return cells_.at(cell).size(); };
  for (const auto& [machine, cells] : beside) {
    if (cells.size() >= kMostCells) end(std::ranges::min(std::span(cells).subspan(1), {}, size));
  }
}

void Chooser::end(CellId cell) {
  for (const NodeId node : cells_.at(cell)) sound_[node] = false;
}

// A user's stage may not be deterministic. All that follows from it goes back with it, and is compared with the first
// time, so that two executions are never spliced.
std::vector<bool> Chooser::survivors_at(const std::vector<Round>& starts) const {
  std::vector<bool> survives = sound_;
  std::vector<bool> may_differ(placement.size());
  std::vector<NodeId> going_back;
  for (NodeId node = 0; node < placement.size(); ++node) {
    may_differ[node] = graph.nodes[node].from_plugin;
    if (!survives[node]) going_back.push_back(node);
  }
  const auto send_back = [&](NodeId node) {
    if (!survives[node]) return;
    for (const NodeId mate : cells_.at(plan.cell_with(node))) survives[going_back.emplace_back(mate)] = false;
  };
  while (!going_back.empty()) {
    const NodeId node = going_back.back();
    going_back.pop_back();
    const Round cut = starts[shape_.part[node]];
    for (const LinkId link : graph.nodes[node].inputs) {
      const NodeId writer = graph.links[link].from;
      if (reach_[writer].history_from > cut) send_back(writer);
    }
    for (const LinkId link : graph.nodes[node].links) {
      const NodeId reader = graph.links[link].to;
      if (may_differ[node] || reach_[reader].received_to < cut) send_back(reader);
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
    if (!survives[node] && starts[part] != whole_[part] && !can_start(node, starts[part])) return false;
  }
  return true;
}

void Chooser::note_passed(Restart& restart) const {
  restart.passed = restart.cuts;
  for (NodeId node = 0; node < placement.size(); ++node) {
    if (restart.survives[node]) continue;
    for (const LinkId link : graph.nodes[node].links) {
      const NodeId reader = graph.links[link].to;
      Round& passed = restart.passed[shape_.part[node]];
      if (restart.survives[reader]) passed = std::min(passed, reach_[reader].passed);
    }
  }
}

Restart Chooser::choose() const {
  Restart best{survivors_at(whole_), whole_};
  const bool any_is_sound = std::ranges::count(sound_, true) > 0;
  for (PartId part = 0; part < shape_.parts && any_is_sound; ++part) {
    const auto goes_back = [&](NodeId node) { return !best.survives[node]; };
    if (std::ranges::none_of(cuts.nodes_of(part), goes_back)) continue;
    for (const Round cut : cuts.taken_after(part, whole_[part])) {
      std::vector<Round> starts = best.cuts;
      starts[part] = cut;
      if (!can_all_start(sound_, starts)) continue;
      std::vector<bool> survives = survivors_at(starts);
      if (std::ranges::count(survives, true) >= std::ranges::count(best.survives, true) &&
          can_all_start(survives, starts))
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
