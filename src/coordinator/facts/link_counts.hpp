// What the coordinator has heard of a run's links. It is kept apart from Progress, in etcd too, since it can be a
// hundred times as large, changes less often, and is seldom asked for.
#pragma once

#include "cluster/status.hpp"
#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

struct LinkCounts {
  using Heard = std::map<std::string, LinkReport>;  // By machine.

  RunId run = 0;
  Sequence switched_at = 0;  // As in the plan.
  Peaks peaks;
  TL_FIELDS(run, switched_at, peaks)

  std::map<NodeId, ByPort> occupancies;  // Not stored.

  void update(const Plan& plan, const RunReports& reports, const Heard& heard);
  bool raise_to(const LinkCounts& other);  // If that is of the same history. Says whether it had more.

  std::uint32_t occupancy(const Graph& graph, LinkId link) const;
  // All links in order, or else those whose writers are on that machine.
  std::vector<LinkStatus> describe(const Graph& graph, const Plan& plan,
                                   const std::optional<std::string>& machine) const;
};

}  // namespace tidelock
