// Units are seated in several ways: dealt out by their work, and gathered by their links, a little or a lot. In each,
// single units then move to lower the strain, with a short annealing, and the best result wins.
// journal/frames/placement.md has the figures.
#include "graph/placement.hpp"

#include <algorithm>
#include <random>

#include "graph/seating.hpp"

namespace tidelock {
namespace {

constexpr int kMaxPasses = 8;
constexpr std::size_t kMaxHotPasses = 500;
constexpr std::size_t kHotEffort = 100'000;  // Units and links to visit while annealing: about 2 ms.
constexpr double kHeat = 2;
constexpr double kClearlyFaster = 1.25;
constexpr double kNoSlower = 1.05;

class Polisher {
 public:
  Polisher(Seating& seating, const std::vector<UnitId>& line)
      : seating_(seating), account_(seating.account()), line_(line) {}

  void settle() {
    for (int pass = 0; pass < kMaxPasses; ++pass) {
      if (!refine(0)) break;
    }
  }

  // No single move undoes a cut along two cross-linked chains, so for a while moves may add strain, ever less of it.
  void anneal() {
    const Units& graph = seating_.graph();
    const std::size_t passes = std::min(kMaxHotPasses, kHotEffort / (graph.units.size() + graph.links.size()));
    for (std::size_t left = passes; left > 0; --left)
      refine(kHeat * static_cast<double>(left) / static_cast<double>(passes));
  }

 private:
  // The best of the machines that hold the unit's neighbours, and `idlest`. With heat, a move may add strain, up to a
  // random multiple of what cutting the unit off from its present neighbours would add.
  MachineId best_machine(UnitId unit, MachineId idlest, double heat) {
    const std::vector<MachineId>& near = seating_.survey(unit);
    const MachineId from = seating_.where()[unit];
    const Load& load = seating_.apart(unit);
    const double luck = static_cast<double>(random_()) / std::minstd_rand::max();
    const Load& saved = seating_.saved(from);
    double to_beat = -account_.strain_added(from, saved - load) - 1e-9 * account_.strain(from);
    if (heat > 0) to_beat += heat * luck * account_.strain_added(from, saved);
    MachineId best = from;
    const auto offer = [&](MachineId to) {
      if (to == from) return;
      const double added = account_.strain_added(to, load - seating_.saved(to));
      if (added < to_beat) std::tie(best, to_beat) = std::pair(to, added);
    };
    std::ranges::for_each(near, offer);
    if (heat == 0) offer(idlest);
    return best;
  }

  // Says whether any unit moved. No machine loses its last unit.
  bool refine(double heat) {
    const auto find_idlest = [&] {
      return std::ranges::min(seating_.usable(), {}, [&](MachineId machine) { return account_.strain(machine); });
    };
    MachineId idlest = heat == 0 ? find_idlest() : kNoMachine;
    bool moved = false;
    for (const UnitId unit : line_) {
      if (account_.load(seating_.where()[unit]).nodes == seating_.apart(unit).nodes) continue;
      const MachineId best = best_machine(unit, idlest, heat);
      if (best == seating_.where()[unit]) continue;
      seating_.move(unit, best);
      moved = true;
      if (best == idlest) idlest = find_idlest();
    }
    return moved;
  }

  Seating& seating_;
  const Account& account_;
  const std::vector<UnitId>& line_;
  std::minstd_rand random_;  // Always the same sequence.
};

Seating better(Seating one, Seating other) {
  return std::move(other.account().total_strain() < one.account().total_strain() ? other : one);
}

Seating polished(Seating seating, const std::vector<UnitId>& line) {
  Polisher polisher(seating, line);
  polisher.settle();
  Seating settled = seating;
  polisher.anneal();
  polisher.settle();
  return better(std::move(settled), std::move(seating));
}

// By node.
std::vector<MachineId> fixed_machines(const Graph& graph, std::span<const Candidate> machines,
                                      std::span<const MachineId> keep) {
  TL_ASSERT(keep.empty() || keep.size() == graph.nodes.size());
  std::map<std::string_view, MachineId> by_name;
  for (MachineId machine = 0; machine < machines.size(); ++machine) {
    if (machines[machine].usable) by_name.emplace(machines[machine].name, machine);
  }
  std::vector<MachineId> fixed(graph.nodes.size(), kNoMachine);
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    const std::string& wish = graph.nodes[node].machine;
    if (!wish.empty() && by_name.contains(wish)) {
      fixed[node] = by_name[wish];
    } else if (!keep.empty() && keep[node] < machines.size() && machines[keep[node]].usable) {
      fixed[node] = keep[node];
    }
  }
  return fixed;
}

std::vector<UnitId> free_units_in_order(const Graph& graph, const Units& units) {
  std::vector<UnitId> line;
  std::vector<bool> seen(units.units.size());
  for (const NodeId node : depth_first_order(graph)) {
    const UnitId unit = units.of_node[node];
    if (!seen[unit] && units.units[unit].fixed == kNoMachine) line.push_back(unit);
    seen[unit] = true;
  }
  return line;
}

Seating seat(const Seating& fixed, const std::vector<UnitId>& line) {
  Seating dealt = fixed;
  deal(dealt, line);
  const Gathering gathering(fixed, line);
  const auto gathered = [&](std::size_t joins) {
    Seating seating = fixed;
    gathering.seat(seating, joins);
    return polished(std::move(seating), line);
  };
  Seating wide = better(polished(std::move(dealt), line), gathered(gathering.joins_to_fill()));
  if (gathering.joins_that_pay() < gathering.joins_to_fill())
    wide = better(std::move(wide), gathered(gathering.joins_that_pay()));
  const Account& account = wide.account();
  // Whoever starts several machines on one host wants them used.
  if (account.on_one_host() || account.round_ns() * account.graph().rate <= 1e9 ||
      gathering.joins_to_fastest() == gathering.joins_to_fill())
    return wide;
  Seating narrow = gathered(gathering.joins_to_fastest());
  return std::move(kClearlyFaster * narrow.account().round_ns() < account.round_ns() ? narrow : wide);
}

double round_ns(Account account, std::span<const MachineId> placement) {
  account.add_nodes(placement);
  account.add_ensembles(placement);
  return account.round_ns();
}

}  // namespace

std::vector<MachineId> place(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> keep) {
  const Account empty(graph, machines);
  const std::vector<MachineId> fixed = fixed_machines(graph, machines, keep);
  const Units units = units_of(empty, fixed);
  const std::vector<UnitId> line = free_units_in_order(graph, units);
  const auto place_on = [&](const std::vector<MachineId>& usable) {
    const Seating seating = seat(Seating(units, empty, usable), line);
    std::vector<MachineId> placement;
    for (const UnitId unit : units.of_node) placement.push_back(seating.where()[unit]);
    return placement;
  };
  std::vector<MachineId> on_all = place_on(empty.usable());

  std::vector<MachineId> fast = empty.usable();
  for (const MachineId machine : empty.slow_spares()) {
    if (std::ranges::count(fixed, machine) == 0) std::erase(fast, machine);
  }
  if (fast.size() == empty.usable().size()) return on_all;
  std::vector<MachineId> on_fast = place_on(fast);
  return round_ns(empty, on_fast) <= kNoSlower * round_ns(empty, on_all) ? on_fast : on_all;
}

}  // namespace tidelock
