// Saved output that no machine can give any more is not lost while its input and an earlier checkpoint are left. The
// plan lists those rounds, the graph goes back to that checkpoint, and the log's head puts the frames that come out
// into their old segment. Then the graph leaps forward to its latest checkpoint. If that takes long, new output
// gets its turns in between.
//
// A run that has ended is mended in the same way, with nodes that run only as far as it takes. An output that follows
// from a plugin is left alone, since nothing could show that it comes out the same.
// journal/recovery/computing-output-again.md has the reasons.
#pragma once

#include "clock/rest.hpp"
#include "coordinator/checkpoints/cut_keeper.hpp"
#include "coordinator/nodes/mending_turns.hpp"

namespace tidelock {

bool recomputes(const Plan& plan);

class Recomputation {
 public:
  struct Facts {
    const Graph& graph;
    const Progress& progress;
    const CutKeeper& cuts;
    const Rest& rest;
    std::optional<Duration> schedule_age;
  };

  Recomputation(Loop& loop, std::shared_ptr<const Graph> graph) : loop_(loop), graph_(std::move(graph)) {}

  // Says in `plan` what is to be computed again, and halts the generation if that will not get there.
  void steer(Plan& plan, const RunReports& reports, const Facts& facts);
  // Not for a run whose stage may give other bytes the second time, nor for one that has failed at this too.
  bool may_replay(const Plan& plan) const;
  bool mends(const Plan& plan) const { return plan.ended() || turns_.mends(); }
  void note_failed_replay() { has_failed_ = true; }

 private:
  void take_turns(Plan& plan, const RunReports& reports, const Facts& facts);
  RoundSet overdue(const Plan& plan, LogId log, const RoundSet& missing, const RunReports& reports, Round from);

  Loop& loop_;
  std::shared_ptr<const Graph> graph_;
  std::map<LogId, Time> missing_since_;
  std::optional<Generation> generation_;  // At the last step.
  std::optional<Generation> outdated_;    // Rounds were found missing during its replay, which may have passed them.
  std::optional<Generation> turned_in_;   // The last of the turn before.
  MendingTurns turns_;
  Time restart_at_{};
  std::map<LogId, Time> shorten_at_;
  bool has_failed_ = false;
};

}  // namespace tidelock
