// Seats units by their work. In depth-first order, whatever flows into a node sits just before it. So the line is dealt
// out in one run for each machine, and a run ends where few links cross.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "graph/seating.hpp"

namespace tidelock {
namespace {

constexpr double kSlack = 0.15;  // How far from its share of the work a machine may be, to save links.

// The work for each machine that brings the least loaded ones up to one level, least loaded first.
std::vector<std::pair<MachineId, double>> shares(const Seating& seating, double work_ns, std::size_t most_machines) {
  const auto level_of = [&](MachineId machine) {
    return seating.account().load(machine).work_ns / seating.speed(machine);
  };
  std::vector<MachineId> order = seating.usable();
  std::ranges::sort(order, {}, [&](MachineId m) { return std::tuple(level_of(m), seating.account().strain(m), m); });
  std::vector<std::pair<MachineId, double>> shares;
  double total_speed = 0;
  for (const MachineId machine : order) {
    if (shares.size() == most_machines || (!shares.empty() && level_of(machine) >= work_ns / total_speed)) break;
    shares.emplace_back(machine, 0);
    work_ns += seating.account().load(machine).work_ns;
    total_speed += seating.speed(machine);
  }
  for (auto& [machine, share] : shares) share = (work_ns / total_speed - level_of(machine)) * seating.speed(machine);
  return shares;
}

// Entry i is the cost of the links between line[0, i) and the rest of the line.
std::vector<double> crossings(const Seating& seating, const std::vector<UnitId>& line) {
  std::vector<std::size_t> position(seating.where().size(), SIZE_MAX);
  for (std::size_t i = 0; i < line.size(); ++i) position[line[i]] = i;
  std::vector<double> costs(line.size() + 1);
  for (const LinkSpec& link : seating.graph().links) {
    const auto [first, last] = std::minmax(position[link.from], position[link.to]);
    if (last == SIZE_MAX) continue;
    // Whole numbers add up exactly, so ties are ties.
    const double cost =
        std::round(seating.account().capacity(seating.usable()[0]).network_ns(sending(link.frame_bytes)));
    costs[first + 1] += cost;
    costs[last + 1] -= cost;
  }
  std::partial_sum(costs.begin(), costs.end(), costs.begin());
  return costs;
}

}  // namespace

void deal(Seating& seating, const std::vector<UnitId>& line) {
  std::vector<double> before{0};  // Entry i is the work of line[0, i).
  for (const UnitId unit : line) before.push_back(before.back() + seating.apart(unit).work_ns);
  const std::vector<double> cut_cost = crossings(seating, line);
  const auto runs = shares(seating, before.back(), line.size());
  double shares_left = before.back();
  std::size_t next = 0;
  for (std::size_t run = 0; run < runs.size(); ++run) {
    const auto [machine, planned] = runs[run];
    const std::size_t latest = line.size() - (runs.size() - 1 - run);  // Leaves a unit for every later run.
    const double share = (before.back() - before[next]) * planned / std::max(shares_left, planned);
    const double least = (1 - kSlack) * share;
    const double most = std::max(share, (1 + kSlack) * planned);  // Short runs must not add up to a long one.
    const auto rank = [&](std::size_t end) {
      const double work = before[end] - before[next];
      return std::tuple(std::max({least - work, work - most, 0.0}), cut_cost[end], std::abs(work - share));
    };
    std::size_t best = run + 1 == runs.size() ? latest : next + 1;
    for (std::size_t end = best + 1; end <= latest && before[end - 1] - before[next] <= most; ++end) {
      if (rank(end) < rank(best)) best = end;
    }
    for (; next < best; ++next) seating.move(line[next], machine);
    shares_left -= planned;
  }
}

}  // namespace tidelock
