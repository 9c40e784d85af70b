// Gives up the rounds of a run that are older than its retention, as far as its checkpoints allow.
//
// After a wait, a feed is logged much faster than a guest can read it. So while there is room, the retention counts
// back from what the slowest guest needs, and closes in on that guest no faster than the sky is sampled and logged. A
// guest that keeps real time is never overtaken, and one that stands still has the whole retention to recover in.
#pragma once

#include "coordinator/checkpoints/cut_keeper.hpp"

namespace tidelock {

// Empty unless the run has failed, and has since given up input that its graph had yet to read.
std::string why_it_cannot_resume(const Plan& plan, const Graph& graph, const Progress& progress, const CutKeeper& cuts);

class Trimmer {
 public:
  Trimmer(const Graph& graph, const Progress& progress, const CutKeeper& cuts)
      : graph_(graph), progress_(progress), cuts_(cuts) {}

  struct Others {
    const RoundSet& held;                            // These rounds stay in any case.
    const std::map<LogId, Round>& needed_by_guests;  // By feed: from where on.
    bool is_out_of_room = false;
  };

  // Says whether it has trimmed anything.
  bool trim(Plan& plan, const RunReports& reports, const Others& others, Time now);

 private:
  // One log, as the present turn began.
  struct Turn {
    Round trimmed = 0;
    Round committed = kForever;
    Round grown = 0;  // In the turn before.
  };
  // One feed's count of flagged rounds, as it last changed.
  struct Flags {
    Epoch epoch = 0;
    Round count = 0;
    Round end = 0;  // No round from this on has any.
  };

  void begin_turn(const Plan& plan, Time now);
  Round unwanted_by_guests(const Plan& plan, LogId feed, const Others& others) const;
  Round end_of_flags(LogId feed);
  Round round_now(const Plan& plan, NodeId node) const;
  Round unwanted_input(const Plan& plan, const RunReports& reports, LogId feed, bool is_out_of_room);
  Round heard_by_writer(const Plan& plan, const RunReports& reports, LogId feed);

  const Graph& graph_;
  const Progress& progress_;
  const CutKeeper& cuts_;
  Time turn_ends_ = -kNever;
  std::vector<Turn> turns_;  // By log.
  std::map<LogId, Flags> flags_;
  std::map<LogId, Round> heard_;
};

}  // namespace tidelock
