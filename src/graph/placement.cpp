// Nodes are lined up depth first, so that whatever flows into a node sits just before it. The line is dealt out in one
// run for each machine, and a run ends where few links cross. Then single nodes move to lower the strain, with a
// short annealing. journal/placement.md compares this with METIS.
#include "graph/placement.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <utility>

#include "graph/load.hpp"

namespace tidelock {
namespace {

constexpr double kSlack = 0.15;  // How far from its share of the work a machine may be, to save links.
constexpr int kMaxPasses = 6;
constexpr std::size_t kMaxHotPasses = 500;
constexpr std::size_t kHotEffort = 100'000;  // Nodes and links to visit while annealing: about 2 ms.
constexpr double kHeat = 2;

class Placer {
 public:
  Placer(const Graph& graph, std::span<const Candidate> machines)
      : graph_(graph),
        machines_(machines),
        apart_(loads_apart(graph)),
        where_(graph.nodes.size(), kNoMachine),
        load_(machines.size()),
        saved_(machines.size()) {
    for (MachineId machine = 0; machine < machines.size(); ++machine) {
      if (machines[machine].usable) usable_.push_back(machine);
    }
    TL_ASSERT(!usable_.empty());
    const auto count = static_cast<double>(usable_.size());
    for (const MachineId machine : usable_) mean_cores_ += cores(machine) / count;
    for (const Load& load : apart_) work_per_core_ += load.work_ns / (mean_cores_ * count);
    const double mean_feeds = static_cast<double>(graph.feeds.size()) / count;
    most_feeds_ = std::max(std::ceil(mean_feeds), std::floor(mean_feeds * (1 + kSlack)));
  }

  std::vector<MachineId> place(std::span<const MachineId> keep) && {
    place_fixed(keep);
    std::vector<NodeId> line = depth_first_order(graph_);
    std::erase_if(line, [&](NodeId node) { return where_[node] != kNoMachine; });
    deal(line);
    spread_feeds(line);
    settle(line);
    const std::vector<MachineId> settled = where_;
    const double settled_strain = total_strain();
    anneal(line);
    settle(line);
    return total_strain() < settled_strain ? where_ : settled;
  }

 private:
  double cores(MachineId machine) const { return std::max(1U, machines_[machine].cores); }
  double busy_ns(MachineId machine) const {
    return (load_[machine].work_ns + load_[machine].network_ns) / cores(machine);
  }

  // The sum of the squared times that processor, wire and disk need for a round. It falls as links are saved, and as
  // load evens out. A byte takes about a nanosecond on a wire or a disk.
  double strain(MachineId machine, const Load& load) const {
    const double cpu_ns = load.work_ns + load.network_ns;
    return cpu_ns * cpu_ns / (cores(machine) * mean_cores_) + load.in_bytes * load.in_bytes +
           load.out_bytes * load.out_bytes + load.disk_bytes * load.disk_bytes;
  }

  // Finds the machines that hold the node's neighbours, and what joining each would save.
  void survey(NodeId node) {
    for (const MachineId machine : near_) saved_[machine] = {};
    near_.clear();
    const auto note = [&](const LinkSpec& link, NodeId neighbour) {
      const MachineId machine = where_[neighbour];
      if (neighbour == node || machine == kNoMachine) return;
      if (saved_[machine].network_ns == 0) near_.push_back(machine);
      saved_[machine] += sending(link) + receiving(link);
    };
    for (const LinkId id : graph_.nodes[node].inputs) note(graph_.links[id], graph_.links[id].from);
    for (const LinkId id : graph_.nodes[node].links) note(graph_.links[id], graph_.links[id].to);
  }

  void move(NodeId node, MachineId to) {
    survey(node);
    const MachineId from = std::exchange(where_[node], to);
    if (from != kNoMachine) load_[from] -= apart_[node] - saved_[from];
    load_[to] += apart_[node] - saved_[to];
  }

  void place_fixed(std::span<const MachineId> keep) {
    TL_ASSERT(keep.empty() || keep.size() == where_.size());
    std::map<std::string_view, MachineId> by_name;
    for (const MachineId machine : usable_) by_name.emplace(machines_[machine].name, machine);
    for (NodeId node = 0; node < where_.size(); ++node) {
      const std::string& wish = graph_.nodes[node].machine;
      if (!wish.empty() && by_name.contains(wish)) {
        move(node, by_name[wish]);
      } else if (!keep.empty() && keep[node] < machines_.size() && machines_[keep[node]].usable) {
        move(node, keep[node]);
      }
    }
  }

  // The work for each machine that brings the least loaded ones up to one level, least loaded first.
  std::vector<std::pair<MachineId, double>> shares(double work_ns, std::size_t most_machines) const {
    const auto level_of = [&](MachineId machine) { return load_[machine].work_ns / cores(machine); };
    std::vector<MachineId> order = usable_;
    std::ranges::sort(order, {}, [&](MachineId m) { return std::tuple(level_of(m), busy_ns(m), m); });
    std::vector<std::pair<MachineId, double>> shares;
    double total_cores = 0;
    for (const MachineId machine : order) {
      if (shares.size() == most_machines || (!shares.empty() && level_of(machine) >= work_ns / total_cores)) break;
      shares.emplace_back(machine, 0);
      work_ns += load_[machine].work_ns;
      total_cores += cores(machine);
    }
    for (auto& [machine, share] : shares) share = (work_ns / total_cores - level_of(machine)) * cores(machine);
    return shares;
  }

  // Entry i is the cost of the links between line[0, i) and the rest of the line.
  std::vector<double> crossings(const std::vector<NodeId>& line) const {
    std::vector<std::size_t> position(where_.size(), SIZE_MAX);
    for (std::size_t i = 0; i < line.size(); ++i) position[line[i]] = i;
    std::vector<double> crossing(line.size() + 1);
    for (const LinkSpec& link : graph_.links) {
      const auto [first, last] = std::minmax(position[link.from], position[link.to]);
      if (last == SIZE_MAX) continue;
      crossing[first + 1] += std::round(sending(link).network_ns);  // Whole numbers add up exactly, so ties are ties.
      crossing[last + 1] -= std::round(sending(link).network_ns);
    }
    std::partial_sum(crossing.begin(), crossing.end(), crossing.begin());
    return crossing;
  }

  void deal(const std::vector<NodeId>& line) {
    std::vector<double> before{0};  // Entry i is the work of line[0, i).
    for (const NodeId node : line) before.push_back(before.back() + apart_[node].work_ns);
    const std::vector<double> crossing = crossings(line);
    const auto runs = shares(before.back(), line.size());
    double shares_left = before.back();
    std::size_t next = 0;
    for (std::size_t run = 0; run < runs.size(); ++run) {
      const auto [machine, planned] = runs[run];
      const std::size_t latest = line.size() - (runs.size() - 1 - run);  // Leaves a node for every later run.
      const double share = (before.back() - before[next]) * planned / std::max(shares_left, planned);
      const double least = (1 - kSlack) * share;
      const double most = std::max(share, (1 + kSlack) * planned);  // Short runs must not add up to a long one.
      const auto rank = [&](std::size_t end) {
        const double work = before[end] - before[next];
        return std::tuple(std::max({least - work, work - most, 0.0}), crossing[end], std::abs(work - share));
      };
      std::size_t best = run + 1 == runs.size() ? latest : next + 1;
      for (std::size_t end = best + 1; end <= latest && before[end - 1] - before[next] <= most; ++end) {
        if (rank(end) < rank(best)) best = end;
      }
      for (; next < best; ++next) move(line[next], machine);
      shares_left -= planned;
    }
  }

  // A feed's first copy is on its node's machine, so feeds are spread even at the price of links.
  void spread_feeds(const std::vector<NodeId>& line) {
    for (const NodeId node : line) {
      if (apart_[node].feeds == 0 || load_[where_[node]].feeds <= most_feeds_) continue;
      move(node, std::ranges::min(usable_, {}, [&](MachineId m) { return std::pair(load_[m].feeds, busy_ns(m)); }));
    }
  }

  // Links cost so much that strain alone would heap a small graph on one machine.
  bool keeps_balance(NodeId node, MachineId from, MachineId to) const {
    if (apart_[node].feeds > 0 && load_[to].feeds + 1 > most_feeds_) return false;
    if (apart_[node].work_ns + apart_[node].network_ns < saved_[to].network_ns) return true;  // It relieves `to`.
    const double level = (load_[to].work_ns + apart_[node].work_ns) / cores(to);
    return level <= std::max((1 + kSlack) * work_per_core_, load_[from].work_ns / cores(from));
  }

  // The best of the machines that hold the node's neighbours, and `idlest`. With heat, a move may add strain, up to a
  // random multiple of what cutting the node off from its present neighbours would add.
  MachineId best_machine(NodeId node, MachineId idlest, double heat) {
    survey(node);
    const auto rise = [&](MachineId m, const Load& load) { return strain(m, load) - strain(m, load_[m]); };
    const MachineId from = where_[node];
    const double luck = static_cast<double>(random_()) / std::minstd_rand::max();
    double to_beat = heat * luck * rise(from, load_[from] + saved_[from]) -
                     rise(from, load_[from] - apart_[node] + saved_[from]) - 1;
    MachineId best = from;
    const auto offer = [&](MachineId to) {
      if (to == from || !keeps_balance(node, from, to)) return;
      const double added = rise(to, load_[to] + apart_[node] - saved_[to]);
      if (added < to_beat) std::tie(best, to_beat) = std::pair(to, added);
    };
    std::ranges::for_each(near_, offer);
    if (heat == 0) offer(idlest);
    return best;
  }

  // Says whether any node moved.
  bool refine(const std::vector<NodeId>& line, double heat) {
    const auto find_idlest = [&] { return std::ranges::min(usable_, {}, [&](MachineId m) { return busy_ns(m); }); };
    MachineId idlest = heat == 0 ? find_idlest() : kNoMachine;
    bool moved = false;
    for (const NodeId node : line) {
      if (load_[where_[node]].nodes == 1) continue;
      const MachineId best = best_machine(node, idlest, heat);
      if (best == where_[node]) continue;
      move(node, best);
      moved = true;
      if (best == idlest) idlest = find_idlest();
    }
    return moved;
  }

  void settle(const std::vector<NodeId>& line) {
    for (int pass = 0; pass < kMaxPasses; ++pass) {
      if (!refine(line, 0)) break;
    }
  }

  // No single move undoes a cut along two cross-linked chains, so for a while moves may add strain, ever less of it.
  void anneal(const std::vector<NodeId>& line) {
    const std::size_t passes = std::min(kMaxHotPasses, kHotEffort / (graph_.nodes.size() + graph_.links.size()));
    for (std::size_t left = passes; left > 0; --left)
      refine(line, kHeat * static_cast<double>(left) / static_cast<double>(passes));
  }

  double total_strain() const {
    double total = 0;
    for (const MachineId machine : usable_) total += strain(machine, load_[machine]);
    return total;
  }

  const Graph& graph_;
  std::span<const Candidate> machines_;
  std::vector<MachineId> usable_;
  double mean_cores_ = 0;
  double work_per_core_ = 0;
  double most_feeds_ = 0;
  std::minstd_rand random_;  // Always the same sequence.

  std::vector<Load> apart_;       // By node.
  std::vector<MachineId> where_;  // By node.
  std::vector<Load> load_;        // By machine.
  std::vector<Load> saved_;       // By machine, from the last survey.
  std::vector<MachineId> near_;   // From the last survey.
};

}  // namespace

std::vector<MachineId> place(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> keep) {
  return Placer(graph, machines).place(keep);
}

}  // namespace tidelock
