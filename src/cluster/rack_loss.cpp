#include "cluster/rack_loss.hpp"

#include <fmt/format.h>

namespace tidelock {

std::string RackLoss::to_text() const {
  return is_bearable() ? fmt::format("any one of the {} may be lost", racks) : "none may be lost, since " + why_not;
}

RackLoss rack_loss(const Racks& racks, std::size_t in_service, const std::function<bool(MachineId)>& is_at_hand) {
  if (racks.declared() == 0) return {0, "none is declared"};
  if (!racks.can_lose_one())
    return {racks.declared(), fmt::format("that takes {}, and not {}", Racks::kFewest, racks.declared())};
  std::vector<std::size_t> sizes(racks.machines());
  for (MachineId id = 0; id < racks.machines(); ++id) sizes[racks.of(id)] += is_at_hand(id) ? 1 : 0;
  const auto largest = static_cast<RackId>(std::ranges::max_element(sizes) - sizes.begin());
  const Seats left(racks, [&](MachineId id) { return is_at_hand(id) && racks.of(id) != largest; });
  const bool goes_on = left.can_open(true, in_service) && left.can_open(false, in_service);
  return {racks.declared(), goes_on ? "" : "too few others are up for a run to go on"};
}

RackLoss rack_loss(const Status& status) {
  std::vector<Racks::Site> sites;
  sites.reserve(status.machines.size());
  for (const MachineStatus& each : status.machines)
    sites.push_back(
        {each.machine.name, each.machine.rack, each.machine.cores > 0 && each.standing == Standing::in_service});
  RackLoss loss = rack_loss(Racks(sites), std::ranges::count(sites, true, &Racks::Site::in_service),
                            [&](MachineId id) { return sites[id].in_service && status.machines[id].machine.up; });
  if (loss.is_bearable() && !status.is_redundant) loss.why_not = "some redundancy is lacking";
  return loss;
}

}  // namespace tidelock
