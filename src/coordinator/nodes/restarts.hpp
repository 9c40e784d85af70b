// Where a run's nodes are, and when they start again. Every failure that touches a node has the same remedy: a new
// generation, in which the cells that it touched start again from the latest cut, and the survivors go on.
#pragma once

#include <set>

#include "coordinator/checkpoints/cut_keeper.hpp"
#include "coordinator/checkpoints/stretch_keeper.hpp"
#include "coordinator/facts/link_counts.hpp"
#include "coordinator/nodes/pace.hpp"
#include "coordinator/nodes/placer.hpp"
#include "coordinator/nodes/shortages.hpp"

namespace tidelock {

class Restarts {
 public:
  // Its owner keeps all of these up to date.
  Restarts(Loop& loop, std::shared_ptr<const Graph> graph, const Progress& progress, const LinkCounts& links,
           const CutKeeper& cuts, const StretchKeeper& stretches, const Shortages& shortages, const Pace& pace);

  std::vector<Candidate> hosts(const Plan& plan, const RunReports& reports) const;
  // Nothing while they are being worked out.
  std::optional<std::vector<MachineId>> choose_homes(const Placer::Question& question, const Plan& plan,
                                                     const RunReports& reports);
  void rewind_if_needed(Plan& plan, const RunReports& reports);

 private:
  bool is_worth_going_home(const Plan& plan, NodeId node) const;
  std::vector<MachineId> placement_now(Plan& plan, const RunReports& reports) const;
  void seat_by_snapshots(std::vector<MachineId>& placement, const Plan& plan, const RunReports& reports) const;

  Loop& loop_;
  std::shared_ptr<const Graph> graph_;
  const Progress& progress_;
  const LinkCounts& links_;
  const CutKeeper& cuts_;
  const StretchKeeper& stretches_;
  const Shortages& shortages_;
  const Pace& pace_;
  Placer placer_;
  std::set<MachineId> relieved_;  // Stragglers whose nodes have been placed afresh.
};

}  // namespace tidelock
