#include "graph/seating.hpp"

#include <algorithm>
#include <utility>

namespace tidelock {

Seating::Seating(const Units& graph, Account empty, std::vector<MachineId> usable)
    : graph_(&graph),
      account_(std::move(empty)),
      usable_(std::move(usable)),
      where_(graph.units.size(), kNoMachine),
      saved_(account_.size()) {
  account_.leave_room_for_shards();
  compare_speeds();
  for (UnitId unit = 0; unit < where_.size(); ++unit) {
    if (graph.units[unit].fixed != kNoMachine) move(unit, graph.units[unit].fixed);
  }
}

void Seating::compare_speeds() {
  Load all;
  for (const Unit& unit : graph_->units) all += unit.apart;
  for (const LinkSpec& link : graph_->links) all -= both_ends(link.frame_bytes);
  double least_ns = INFINITY;
  for (const MachineId machine : usable_) least_ns = std::min(least_ns, account_.capacity(machine).round_ns(all));
  for (MachineId machine = 0; machine < account_.size(); ++machine)
    speed_.push_back(least_ns / account_.capacity(machine).round_ns(all));
}

const std::vector<MachineId>& Seating::survey(UnitId unit) {
  for (const MachineId machine : near_) saved_[machine] = {};
  near_.clear();
  for (const std::uint32_t id : graph_->units[unit].links) {
    const LinkSpec& link = graph_->links[id];
    const MachineId machine = where_[link.from == unit ? link.to : link.from];
    if (machine == kNoMachine) continue;
    if (saved_[machine].wire_frames == 0) near_.push_back(machine);
    saved_[machine] += both_ends(link.frame_bytes);
  }
  return near_;
}

void Seating::move(UnitId unit, MachineId to) {
  survey(unit);
  const MachineId from = std::exchange(where_[unit], to);
  if (from != kNoMachine) account_.add(from, saved_[from] - apart(unit));
  account_.add(to, apart(unit) - saved_[to]);
}

MachineId Seating::best_home_for(const Load& load) const {
  std::pair<double, MachineId> best{INFINITY, kNoMachine};
  for (const MachineId machine : usable_) best = std::min(best, {account_.strain_added(machine, load), machine});
  return best.second;
}

}  // namespace tidelock
