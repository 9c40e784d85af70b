// Seats units by their links. Each starts as a group of its own, and the two linked groups that add the least strain by
// joining do so, again and again. So whole subtrees come together, and a node with many heavy links is left alone for
// as long as there are machines to spare. Then the groups get machines, the heaviest first.
#include <algorithm>
#include <numeric>
#include <queue>
#include <utility>

#include "graph/seating.hpp"

namespace tidelock {
namespace {

// Pairs to weigh. Each join weighs a group's links again, which for a hub is quadratic.
constexpr std::size_t kEffort = 60'000;

class Groups {
 public:
  Groups(const Seating& seating, const std::vector<UnitId>& line, const Capacity& capacity)
      : capacity_(capacity), groups_(seating.where().size()) {
    for (const UnitId unit : line) groups_[unit] = {1, seating.apart(unit), capacity.strain(seating.apart(unit))};
    for (const LinkSpec& link : seating.graph().links) {
      if (groups_[link.from].units == 0 || groups_[link.to].units == 0) continue;
      groups_[link.to].saved[link.from] = groups_[link.from].saved[link.to] += both_ends(link.frame_bytes);
    }
    for (const UnitId unit : line) offer_joins(unit);
    offered_ = 0;
  }

  // Nothing if no two are linked, or the effort is spent.
  std::optional<Gathering::Join> join_best_pair() {
    while (!offers_.empty() && offered_ < kEffort) {
      const Offer offer = offers_.top();
      offers_.pop();
      if (offer.versions == groups_[offer.one].version + groups_[offer.other].version) return join(offer);
    }
    return std::nullopt;
  }

 private:
  struct Group {
    std::size_t units = 0;
    Load load;
    double strain = 0;
    std::map<UnitId, Load> saved;  // By joining each neighbour.
    std::uint32_t version = 0;
  };
  struct Offer {
    double strain;
    UnitId one;
    UnitId other;
    std::uint32_t versions;
    auto operator<=>(const Offer&) const = default;
  };

  void offer_joins(UnitId id) {
    const Group& one = groups_[id];
    for (const auto& [other_id, saved] : one.saved) {
      const Group& other = groups_[other_id];
      const double together = capacity_.strain(one.load + other.load - saved);
      offers_.push({together - (one.strain + other.strain), id, other_id, one.version + other.version});
      ++offered_;
    }
  }

  Gathering::Join join(const Offer& offer) {
    UnitId id = offer.one, other_id = offer.other;
    if (groups_[id].units < groups_[other_id].units) std::swap(id, other_id);
    Group& one = groups_[id];
    const Group other = std::exchange(groups_[other_id], {.version = groups_[other_id].version + 1});
    one.units += other.units;
    one.load += other.load - one.saved[other_id];
    one.strain = capacity_.strain(one.load);
    ++one.version;
    for (const auto& [third, saved] : other.saved) {
      groups_[third].saved.erase(other_id);
      if (third != id) groups_[third].saved[id] = one.saved[third] += saved;
    }
    offer_joins(id);
    return {id, other_id, one.load, offer.strain};
  }

  const Capacity& capacity_;
  std::vector<Group> groups_;
  std::size_t offered_ = 0;
  std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers_;
};

std::vector<MachineId> empty_machines(const Seating& seating) {
  std::vector<MachineId> empty = seating.usable();
  std::erase_if(empty, [&](MachineId machine) { return seating.account().load(machine).nodes > 0; });
  std::ranges::stable_sort(empty, std::greater(), [&](MachineId machine) { return seating.speed(machine); });
  return empty;
}

}  // namespace

Gathering::Gathering(const Seating& seating, const std::vector<UnitId>& line)
    : line_(line),
      empty_(empty_machines(seating)),
      capacity_(seating.account().capacity(empty_.empty() ? seating.usable()[0] : empty_[empty_.size() / 2])) {
  Groups groups(seating, line, capacity_);
  while (const auto join = groups.join_best_pair()) joins_.push_back(*join);
  const std::size_t wanted = std::min(line.size(), empty_.empty() ? seating.usable().size() : empty_.size());
  to_fill_ = std::min(joins_.size(), line.size() - wanted);
}

std::size_t Gathering::joins_that_pay() const {
  std::size_t count = 0;
  while (count < to_fill_ && joins_[count].strain_added < 0) ++count;
  return count;
}

std::size_t Gathering::joins_to_fastest() const {
  std::pair<double, std::size_t> best{0, to_fill_};
  double strain = 0;
  for (std::size_t count = to_fill_; count < joins_.size(); ++count)
    best = std::min(best, {strain += joins_[count].strain_added, count + 1});
  return best.second;
}

void Gathering::seat(Seating& seating, std::size_t joins) const {
  struct Group {
    std::vector<UnitId> units;
    Load load;
  };
  std::vector<Group> groups(seating.where().size());
  for (const UnitId unit : line_) groups[unit] = {{unit}, seating.apart(unit)};
  for (const Join& join : std::span(joins_).first(joins)) {
    std::ranges::copy(std::exchange(groups[join.other].units, {}), std::back_inserter(groups[join.into].units));
    groups[join.into].load = join.load;
  }
  std::erase_if(groups, [](const Group& group) { return group.units.empty(); });
  std::ranges::stable_sort(groups, std::greater(), [&](const Group& group) { return capacity_.strain(group.load); });
  std::size_t next = 0;
  for (const Group& group : groups) {
    const MachineId machine = next < empty_.size() ? empty_[next++] : seating.best_home_for(group.load);
    for (const UnitId unit : group.units) seating.move(unit, machine);
  }
}

}  // namespace tidelock
