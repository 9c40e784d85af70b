// Checks the five promises from outside, as things happen.
//
// Whoever first sees a round of a log fixes its bytes: a client that has it acknowledged, a node that reads it, a
// reader, or the reference run. Everyone after that must see the same.
#pragma once

#include "hunt/drives.hpp"
#include "hunt/scenario.hpp"

namespace tidelock::sim {

class Referee {
 public:
  Referee(SimCluster& cluster, const Scenario& scenario);

  // The system has told `who` that the round is durable, and has these bytes.
  void confirm(LogId log, Round round, ByteView frame, const char* who);
  void confirm_status(const Status& status);
  void note_generation();
  std::function<void(LogId, Round, ByteView)> on_sourced_frame;  // Confirmed, of a feed that has a source.

  Round confirmed(LogId log) const { return confirmed_[log]; }                       // One past the last such round.
  Round saved_end_of_tail(LogId log) const;                                          // By the drives.
  const Buffer& frame(LogId log, Round round) const { return frames_[log][round]; }  // Empty if nobody has seen it.
  Round compared() const { return reference_.round(); }  // Rounds of output that the reference has vouched for.
  std::uint64_t borrowing_turns() const { return borrowing_turns_; }
  Drives& drives() { return drives_; }
  const Drives& drives() const { return drives_; }
  // By log, the confirmed rounds that have not been trimmed, and would not survive so many losses of a machine.
  std::vector<RoundSet> short_of(const Drives::Losses& losses) const;
  std::vector<RoundSet> unreadable() const {
    return short_of([](const Segment&) { return 0; });
  }
  void check_nothing_lost() const;

 private:
  void compare(LogId log, Round round, ByteView frame, const char* who);
  void run_reference();
  void check_links(NodeId node, const Assignment& assignment, Round round);

  SimCluster& cluster_;
  const Scenario& scenario_;
  CutShape shape_;
  Drives drives_;
  std::vector<Buffers> frames_;
  std::vector<Round> confirmed_;
  std::vector<Round> shown_;  // By status.
  ReferenceRun reference_;
  // One node in one cell.
  struct Execution {
    Round round = 0;
    Generation last = 0;  // That it went on into.
  };
  std::vector<std::map<Generation, Execution>> executions_;  // By node, and by cell.
  std::uint64_t borrowing_turns_ = 0;
};

}  // namespace tidelock::sim
