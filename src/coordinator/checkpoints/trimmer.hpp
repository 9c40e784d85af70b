// Gives up the rounds of a run that are older than its retention, as far as its checkpoints allow.
#pragma once

#include "coordinator/checkpoints/cut_keeper.hpp"

namespace tidelock {

class Trimmer {
 public:
  Trimmer(const Graph& graph, const Progress& progress, const CutKeeper& cuts)
      : graph_(graph), progress_(progress), cuts_(cuts) {}

  // Leaves what is `held`. Says whether it has trimmed anything.
  bool trim(Plan& plan, const RunReports& reports, const RoundSet& held, Time now);

 private:
  Round round_now(const Plan& plan, NodeId node) const;
  Round heard_by_writer(const Plan& plan, const RunReports& reports, LogId feed);

  const Graph& graph_;
  const Progress& progress_;
  const CutKeeper& cuts_;
  Time turn_ends_ = -kNever;
  std::vector<Round> trimmed_before_turn_;  // By log.
  std::map<LogId, Round> heard_;
};

}  // namespace tidelock
