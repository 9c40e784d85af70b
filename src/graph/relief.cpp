#include "graph/relief.hpp"

#include <set>

#include "graph/units.hpp"

namespace tidelock {
namespace {

constexpr double kClearlyFaster = 1.15;      // Less is lost in the noise of measuring.
constexpr double kPriceOfAMove = 1.01;       // So a move that gains nothing yet is left for later.
constexpr std::size_t kMachinesPerMove = 8;  // All share the work of sending a moved node its backlog.

// Nodes that move together.
struct Party {
  std::vector<NodeId> nodes;
  Load apart;
  std::map<MachineId, Load> saved;  // By being on that machine.
  bool has_feed = false;

  Load on(MachineId machine) const { return saved.contains(machine) ? apart - saved.at(machine) : apart; }
};

class Reliever {
 public:
  Reliever(Account account, const Predicament& predicament)
      : account_(std::move(account)),
        graph_(account_.graph()),
        predicament_(predicament),
        placement_(predicament.placement.begin(), predicament.placement.end()) {
    account_.add_nodes(placement_);
    for (const LogSpec& feed : graph_.feeds) {
      feed_bytes_[feed.node] = feed.frame_bytes;
      const auto sender = predicament.senders.find(feed.node);
      if (sender == predicament.senders.end() || sender->second == placement_[feed.node]) continue;
      account_.add(sender->second, sending(feed.frame_bytes));
      account_.add(placement_[feed.node], receiving(feed.frame_bytes));
    }
    for (const auto& [log, head] : predicament.heads) {
      const std::uint32_t frame_bytes = graph_.feeds[log].frame_bytes;
      account_.add(head, heading(frame_bytes, account_.code_of(log), true) + sending(frame_bytes));
    }
  }

  std::optional<Relief> find() {
    const MachineId first = worst();
    const double before_ns = ns_of(first);
    if (before_ns <= predicament_.enough_ns) return std::nullopt;
    unit_of_ = units_of(account_, std::vector(placement_.size(), kNoMachine)).of_node;
    Relief best{.worst = first};
    double best_ns = INFINITY;
    double price = 1;
    for (std::size_t moves = 0; moves < 2 + account_.usable().size() / kMachinesPerMove; ++moves) {
      const MachineId from = worst();
      if (ns_of(from) <= predicament_.enough_ns || !predicament_.is_known(from) || !relieve(from)) break;
      price *= kPriceOfAMove;
      const double after_ns = ns_of(worst());
      const bool is_enough = after_ns <= predicament_.enough_ns;
      if ((!is_enough && kClearlyFaster * after_ns > before_ns) || price * after_ns >= best_ns) continue;
      best_ns = price * after_ns;
      best.placement = placement_;
      best.loss = 1 - std::max(after_ns, predicament_.enough_ns) / before_ns;
    }
    return best.placement.empty() ? std::nullopt : std::optional(std::move(best));
  }

 private:
  double ns_with(MachineId id, const Load& more) const {
    return account_.capacity(id).round_ns(account_.load(id) + more);
  }
  double ns_of(MachineId id) const { return ns_with(id, {}); }
  MachineId worst() const {
    return std::ranges::max(account_.usable(), {}, [&](MachineId id) { return ns_of(id); });
  }

  // Of the nodes on that machine. A large state takes too long to move.
  std::vector<Party> parties_on(MachineId machine) const {
    std::map<UnitId, std::vector<NodeId>> units;
    for (NodeId node = 0; node < placement_.size(); ++node) {
      if (placement_[node] == machine) units[unit_of_[node]].push_back(node);
    }
    const auto stays = [&](NodeId node) {
      return !graph_.nodes[node].machine.empty() || graph_.nodes[node].has_large_state() || moved_.contains(node);
    };
    std::vector<Party> parties;
    for (const auto& [unit, nodes] : units) {
      if (std::ranges::none_of(nodes, stays)) parties.push_back(party_of(nodes));
    }
    return parties;
  }

  Party party_of(const std::vector<NodeId>& nodes) const {
    Party party{nodes};
    const auto is_in = [&](NodeId node) { return std::ranges::binary_search(nodes, node); };
    for (const NodeId node : nodes) {
      party.apart += account_.apart()[node];
      party.has_feed |= feed_bytes_.contains(node);
      if (const auto sender = predicament_.senders.find(node); sender != predicament_.senders.end()) {
        party.apart += receiving(feed_bytes_.at(node));
        party.saved[sender->second] += both_ends(feed_bytes_.at(node));
      }
      for (const LinkId id : graph_.nodes[node].links) {
        const LinkSpec& link = graph_.links[id];
        if (!is_in(link.to)) party.saved[placement_[link.to]] += both_ends(link.frame_bytes);
      }
      for (const LinkId id : graph_.nodes[node].inputs) {
        const LinkSpec& link = graph_.links[id];
        if (!is_in(link.from)) party.saved[placement_[link.from]] += both_ends(link.frame_bytes);
        if (is_in(link.from) && link.from != node) party.apart -= both_ends(link.frame_bytes);
      }
    }
    return party;
  }

  // Moves one party off that machine, if one can go where it is clearly better off.
  bool relieve(MachineId from) {
    const double goal_ns = std::max(predicament_.enough_ns, ns_of(from) / kClearlyFaster);
    const std::vector<Party> parties = parties_on(from);
    const Party* best = nullptr;
    MachineId best_to = kNoMachine;
    std::pair<bool, double> least_cost{true, 0};
    for (const Party& party : parties) {
      const Load relief = Load{} - party.on(from);
      const bool is_cheap_and_enough = !party.has_feed && ns_with(from, relief) <= goal_ns;
      const double strain_saved = -account_.strain_added(from, relief);
      for (const MachineId to : account_.usable()) {
        if (to == from || !predicament_.may_take(to) || kClearlyFaster * ns_with(to, party.on(to)) > ns_of(from))
          continue;
        const std::pair cost(!is_cheap_and_enough, account_.strain_added(to, party.on(to)) - strain_saved);
        if (cost.second < 0 && cost < least_cost) std::tie(best, best_to, least_cost) = std::tuple(&party, to, cost);
      }
    }
    if (best == nullptr) return false;
    account_.add(from, Load{} - best->on(from));
    account_.add(best_to, best->on(best_to));
    for (const NodeId node : best->nodes) placement_[node] = best_to;
    moved_.insert(best->nodes.begin(), best->nodes.end());
    return true;
  }

  Account account_;
  const Graph& graph_;
  const Predicament& predicament_;
  std::vector<MachineId> placement_;
  std::map<NodeId, std::uint32_t> feed_bytes_;
  std::vector<UnitId> unit_of_;
  std::set<NodeId> moved_;
};

}  // namespace

std::optional<Relief> find_relief(Account account, const Predicament& predicament) {
  return Reliever(std::move(account), predicament).find();
}

}  // namespace tidelock
