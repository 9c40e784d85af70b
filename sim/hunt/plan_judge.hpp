// Checks each thing that a coordinator writes to etcd, as it is written, against what the referee has seen.
#pragma once

#include "hunt/referee.hpp"
#include "hunt/tally.hpp"

namespace tidelock::sim {

class PlanJudge {
 public:
  PlanJudge(const SimCluster& cluster, const Scenario& scenario, const Referee& referee, Tally& tally)
      : cluster_(cluster), scenario_(scenario), referee_(referee), tally_(tally) {}

  void judge_plan(const Plan& before);
  // Until the first fault, nothing excuses a feed that is spread less widely than the documents promise.
  void judge_codes() const;
  void judge_progress(const Progress& progress);

 private:
  const Plan& plan() const { return cluster_.plan(); }
  void judge_catching_up(LogId log, const LogLayout& before) const;

  const SimCluster& cluster_;
  const Scenario& scenario_;
  const Referee& referee_;
  Tally& tally_;
  Machine coordinator_;
  std::vector<Round> marks_;  // By log.
};

}  // namespace tidelock::sim
