// The nodes are seated in two ways: dealt out by their work, and gathered by their links. In each, single nodes then
// move to lower the strain, with a short annealing, and the better result wins. journal/placement.md has the figures.
#include "graph/placement.hpp"

#include <algorithm>
#include <random>

#include "graph/seating.hpp"

namespace tidelock {
namespace {

constexpr int kMaxPasses = 8;
constexpr std::size_t kMaxHotPasses = 500;
constexpr std::size_t kHotEffort = 100'000;  // Nodes and links to visit while annealing: about 2 ms.
constexpr double kHeat = 2;
constexpr double kClearlyFaster = 1.25;

class Polisher {
 public:
  Polisher(Seating& seating, const std::vector<NodeId>& line) : seating_(seating), line_(line) {}

  void settle() {
    for (int pass = 0; pass < kMaxPasses; ++pass) {
      if (!refine(0)) break;
    }
  }

  // No single move undoes a cut along two cross-linked chains, so for a while moves may add strain, ever less of it.
  void anneal() {
    const Graph& graph = seating_.graph();
    const std::size_t passes = std::min(kMaxHotPasses, kHotEffort / (graph.nodes.size() + graph.links.size()));
    for (std::size_t left = passes; left > 0; --left)
      refine(kHeat * static_cast<double>(left) / static_cast<double>(passes));
  }

 private:
  // The best of the machines that hold the node's neighbours, and `idlest`. With heat, a move may add strain, up to a
  // random multiple of what cutting the node off from its present neighbours would add.
  MachineId best_machine(NodeId node, MachineId idlest, double heat) {
    const std::vector<MachineId>& near = seating_.survey(node);
    const MachineId from = seating_.where()[node];
    const Load& load = seating_.apart(node);
    const double luck = static_cast<double>(random_()) / std::minstd_rand::max();
    const Load& saved = seating_.saved(from);
    double to_beat = -seating_.strain_added(from, saved - load) - 1e-9 * seating_.strain(from);
    if (heat > 0) to_beat += heat * luck * seating_.strain_added(from, saved);
    MachineId best = from;
    const auto offer = [&](MachineId to) {
      if (to == from) return;
      const double added = seating_.strain_added(to, load - seating_.saved(to));
      if (added < to_beat) std::tie(best, to_beat) = std::pair(to, added);
    };
    std::ranges::for_each(near, offer);
    if (heat == 0) offer(idlest);
    return best;
  }

  // Says whether any node moved. No machine loses its last node.
  bool refine(double heat) {
    const auto find_idlest = [&] {
      return std::ranges::min(seating_.usable(), {}, [&](MachineId machine) { return seating_.strain(machine); });
    };
    MachineId idlest = heat == 0 ? find_idlest() : kNoMachine;
    bool moved = false;
    for (const NodeId node : line_) {
      if (seating_.load(seating_.where()[node]).nodes == 1) continue;
      const MachineId best = best_machine(node, idlest, heat);
      if (best == seating_.where()[node]) continue;
      seating_.move(node, best);
      moved = true;
      if (best == idlest) idlest = find_idlest();
    }
    return moved;
  }

  Seating& seating_;
  const std::vector<NodeId>& line_;
  std::minstd_rand random_;  // Always the same sequence.
};

Seating better(Seating one, Seating other) {
  return std::move(other.total_strain() < one.total_strain() ? other : one);
}

Seating polished(Seating seating, const std::vector<NodeId>& line) {
  Polisher polisher(seating, line);
  polisher.settle();
  Seating settled = seating;
  polisher.anneal();
  polisher.settle();
  return better(std::move(settled), std::move(seating));
}

Seating with_fixed_nodes(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> keep) {
  TL_ASSERT(keep.empty() || keep.size() == graph.nodes.size());
  Seating seating(graph, machines);
  std::map<std::string_view, MachineId> by_name;
  for (const MachineId machine : seating.usable()) by_name.emplace(machines[machine].name, machine);
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    const std::string& wish = graph.nodes[node].machine;
    if (!wish.empty() && by_name.contains(wish)) {
      seating.move(node, by_name[wish]);
    } else if (!keep.empty() && keep[node] < machines.size() && machines[keep[node]].usable) {
      seating.move(node, keep[node]);
    }
  }
  return seating;
}

}  // namespace

std::vector<MachineId> place(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> keep) {
  const Seating fixed = with_fixed_nodes(graph, machines, keep);
  std::vector<NodeId> line = depth_first_order(graph);
  std::erase_if(line, [&](NodeId node) { return fixed.where()[node] != kNoMachine; });
  const auto seated_by = [&](auto method, auto... options) {
    Seating seating = fixed;
    method(seating, line, options...);
    return polished(std::move(seating), line);
  };
  const Seating wide = better(seated_by(deal), seated_by(gather, Spread::all_machines));
  // Whoever starts several machines on one host wants them used.
  if (fixed.on_one_host() || wide.round_ns() * graph.rate <= 1e9) return wide.where();
  const Seating narrow = seated_by(gather, Spread::as_is_fastest);
  return (kClearlyFaster * narrow.round_ns() < wide.round_ns() ? narrow : wide).where();
}

std::vector<MachineId> place_backups(const Graph& graph, std::span<const Candidate> machines,
                                     std::span<const MachineId> placement) {
  Seating seating(graph, machines);
  for (NodeId node = 0; node < placement.size(); ++node) seating.move(node, placement[node]);
  std::vector<MachineId> backups;
  for (LogId id = 0; id < graph.log_count(); ++id) {
    const Load load = backing_up(graph.log(id));
    backups.push_back(seating.best_home_for(load, placement[graph.log(id).node]));
    seating.burden(backups.back(), load);
  }
  return backups;
}

}  // namespace tidelock
