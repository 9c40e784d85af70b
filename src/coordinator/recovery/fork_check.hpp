// Compares the input of a fork with that of the run that it has left. Of a guest, it compares the outputs too.
//
// Two histories often have the same bytes under different epochs, since an antenna sends again whatever it has had no
// word on. Plans cannot show that. A fork that turns out to have nothing of its own is deleted, and raises no alarm.
#pragma once

#include "cluster/plan.hpp"
#include "coordinator/facts/progress.hpp"
#include "coordinator/facts/run_reports.hpp"
#include "log/reader.hpp"

namespace tidelock {

// By what the run's holders report. Its plan may list rounds whose files only the fork has.
bool can_give_rounds_of(const Plan& fork, const Plan& run, const RunReports& reports);

class ForkCheck {
 public:
  ForkCheck(Loop& loop, Network& network) : loop_(loop), network_(network), advanced_at_(loop.now()) {}

  // Call it in every step. True once the run has every round that the fork has, with the same bytes.
  bool is_redundant(const Plan& fork, const Plan& run, const Progress& of_run);
  // It has found a difference, or has long been unable to compare anything.
  bool is_stuck() const;

 private:
  void compare_next();

  Loop& loop_;
  Network& network_;
  Directory fork_;  // The readers refer to these.
  Directory run_;
  std::vector<Rounds> left_;  // By log, once both have it all.
  LogId log_ = 0;
  std::optional<LogReader> fork_reader_;
  std::optional<LogReader> run_reader_;
  bool is_same_ = false;
  bool differs_ = false;
  Time advanced_at_;
  Lifetime life_;
};

}  // namespace tidelock
