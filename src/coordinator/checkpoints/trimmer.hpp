// Gives up the rounds of a run that are older than its retention, as far as its checkpoints allow.
#pragma once

#include "coordinator/checkpoints/cut_keeper.hpp"

namespace tidelock {

// Empty unless the run has failed, and has since given up input that its graph had yet to read.
std::string why_it_cannot_resume(const Plan& plan, const Graph& graph, const Progress& progress, const CutKeeper& cuts);

class Trimmer {
 public:
  Trimmer(const Graph& graph, const Progress& progress, const CutKeeper& cuts)
      : graph_(graph), progress_(progress), cuts_(cuts) {}

  // Leaves what is `held`. Says whether it has trimmed anything.
  bool trim(Plan& plan, const RunReports& reports, const RoundSet& held, bool is_out_of_room, Time now);

 private:
  Round round_now(const Plan& plan, NodeId node) const;
  Round unwanted_input(const Plan& plan, const RunReports& reports, LogId feed, bool is_out_of_room);
  Round heard_by_writer(const Plan& plan, const RunReports& reports, LogId feed);

  const Graph& graph_;
  const Progress& progress_;
  const CutKeeper& cuts_;
  Time turn_ends_ = -kNever;
  std::vector<Round> trimmed_before_turn_;  // By log.
  std::map<LogId, Round> heard_;
};

}  // namespace tidelock
