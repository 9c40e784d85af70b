// Checks that any one rack of three or more could be lost. It reckons by the scenario, and not by the system's Racks.
#pragma once

#include "hunt/referee.hpp"
#include "hunt/tally.hpp"

namespace tidelock::sim {

class RackJudge {
 public:
  RackJudge(SimCluster& cluster, const Scenario& scenario, Referee& referee, Tally& tally)
      : cluster_(cluster), scenario_(scenario), referee_(referee), tally_(tally) {}

  void judge_plan(const Plan& before);
  // Once the faults are over. Nothing if the repairs have spread all rounds over the racks that are left.
  std::string still_awaited() const;

 private:
  const Plan& plan() const { return cluster_.plan(); }
  Machines bit_of(MachineId id) const;
  std::size_t racks_in_service() const;
  void judge_ensemble(const LogLayout& layout, const Ensemble& ensemble) const;
  void judge_open_logs(const Plan& before);
  void judge_segment(LogId log, const Segment& segment) const;
  void judge_trim(LogId feed) const;

  SimCluster& cluster_;
  const Scenario& scenario_;
  Referee& referee_;
  Tally& tally_;
  Incarnation coordinator_ = 0;           // Of the last plan.
  Incarnation has_third_rack_under_ = 0;  // The coordinator that brought it, until all logs have been judged.
  bool has_too_few_ = false;
  bool has_had_too_few_ = false;  // Racks in service, so that what was saved then was promised nothing.
  bool has_missed_two_ = false;   // Racks that had a machine down or full at one time.
};

}  // namespace tidelock::sim
