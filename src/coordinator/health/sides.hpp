// Whether one side of a partition could keep the runs' logs open by itself.
#pragma once

#include "cluster/service.hpp"

namespace tidelock {

// `is_at_hand` picks the side's machines that have room.
inline bool can_keep_logs_open(const ClusterMap& map, const Racks& racks,
                               const std::function<bool(MachineId)>& is_at_hand) {
  const auto takes_input = [](const auto& run) {
    const auto is_fed = [](const LogLayout& log) { return log.is_irreplaceable() && !log.borrowed; };
    return is_logging(run.second.state) && std::ranges::any_of(run.second.logs, is_fed);
  };
  const Seats seats(racks, [&](MachineId id) { return is_in_service(map, id) && is_at_hand(id); });
  return seats.can_open(std::ranges::any_of(map.runs, takes_input), map.in_service());
}

}  // namespace tidelock
