// Seats nodes by their links. Each starts as a group of its own, and the two linked groups that add the least strain by
// joining do so, until there is one for each empty machine. So whole subtrees come together, and a node with many heavy
// links is left alone for as long as there are machines to spare.
#include <algorithm>
#include <cmath>
#include <queue>
#include <utility>

#include "graph/seating.hpp"

namespace tidelock {
namespace {

// Pairs to weigh, for each node and link. Each join weighs a group's links again, which for a hub is quadratic.
constexpr std::size_t kEffort = 64;

struct Group {
  std::vector<NodeId> nodes;
  Load load;
  std::map<NodeId, Load> saved;  // By joining each neighbour. A group is named by one of its nodes.
  std::uint32_t version = 0;
};

class Groups {
 public:
  Groups(const Seating& seating, const std::vector<NodeId>& line, const Capacity& capacity)
      : capacity_(capacity),
        groups_(seating.where().size()),
        count_(line.size()),
        effort_(kEffort * (groups_.size() + seating.graph().links.size())) {
    for (const NodeId node : line) groups_[node] = {{node}, seating.apart(node)};
    for (const LinkSpec& link : seating.graph().links) {
      if (link.from == link.to || groups_[link.from].nodes.empty() || groups_[link.to].nodes.empty()) continue;
      groups_[link.to].saved[link.from] = groups_[link.from].saved[link.to] += crossing(link) + crossing(link);
    }
    for (const NodeId node : line) offer_joins(node);
  }

  std::size_t count() const { return count_; }

  // False if no two are linked, or the effort is spent.
  bool join_best_pair() {
    while (!offers_.empty() && offered_ < effort_) {
      const Offer offer = offers_.top();
      offers_.pop();
      if (offer.versions != groups_[offer.one].version + groups_[offer.other].version) continue;
      join(offer.one, offer.other);
      return true;
    }
    return false;
  }

  double strain() const {
    double total = 0;
    for (const Group& group : groups_) total += group.nodes.empty() ? 0 : capacity_.strain(group.load);
    return total;
  }

  std::vector<Group> heaviest_first() const {
    std::vector<Group> groups;
    for (const Group& group : groups_) {
      if (!group.nodes.empty()) groups.push_back({group.nodes, group.load});
    }
    std::ranges::stable_sort(groups, std::greater(), [&](const Group& group) { return capacity_.strain(group.load); });
    return groups;
  }

 private:
  struct Offer {
    double strain;
    NodeId one;
    NodeId other;
    std::uint32_t versions;
    auto operator<=>(const Offer&) const = default;
  };

  void offer_joins(NodeId id) {
    const Group& one = groups_[id];
    for (const auto& [other_id, saved] : one.saved) {
      const Group& other = groups_[other_id];
      const double apart = capacity_.strain(one.load) + capacity_.strain(other.load);
      offers_.push(
          {capacity_.strain(one.load + other.load - saved) - apart, id, other_id, one.version + other.version});
      ++offered_;
    }
  }

  void join(NodeId id, NodeId other_id) {
    if (groups_[id].nodes.size() < groups_[other_id].nodes.size()) std::swap(id, other_id);
    Group& one = groups_[id];
    const Group other = std::exchange(groups_[other_id], {.version = groups_[other_id].version + 1});
    one.nodes.insert(one.nodes.end(), other.nodes.begin(), other.nodes.end());
    one.load += other.load - one.saved[other_id];
    ++one.version;
    for (const auto& [third, saved] : other.saved) {
      groups_[third].saved.erase(other_id);
      if (third != id) groups_[third].saved[id] = one.saved[third] += saved;
    }
    --count_;
    offer_joins(id);
  }

  const Capacity& capacity_;
  std::vector<Group> groups_;
  std::size_t count_;
  std::size_t effort_;
  std::size_t offered_ = 0;
  std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers_;
};

// Goes on joining to the end, and returns the groups as they were at their least strain.
std::vector<Group> fastest(Groups& groups) {
  std::vector<Group> best = groups.heaviest_first();
  for (double least = groups.strain(); groups.join_best_pair();) {
    if (const double strain = groups.strain(); strain < least)
      std::tie(least, best) = std::pair(strain, groups.heaviest_first());
  }
  return best;
}

}  // namespace

void gather(Seating& seating, const std::vector<NodeId>& line, Spread spread) {
  std::vector<MachineId> empty = seating.usable();
  std::erase_if(empty, [&](MachineId machine) { return seating.load(machine).nodes > 0; });
  std::ranges::stable_sort(empty, std::greater(), [&](MachineId machine) { return seating.speed(machine); });

  Groups groups(seating, line, seating.capacity(empty.empty() ? seating.usable()[0] : empty[empty.size() / 2]));
  while (groups.count() > (empty.empty() ? seating.usable().size() : empty.size()) && groups.join_best_pair()) {
  }
  std::size_t next = 0;
  for (const Group& group : spread == Spread::all_machines ? groups.heaviest_first() : fastest(groups)) {
    const MachineId machine = next < empty.size() ? empty[next++] : seating.best_home_for(group.load);
    for (const NodeId node : group.nodes) seating.move(node, machine);
  }
}

}  // namespace tidelock
