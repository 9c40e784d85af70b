// How some rounds of a segment stand on its holders, against how they should on the machines that there are.
//
// A mirror should have three whole copies, and a coded segment all its shards, one to a machine. With too few machines
// for two shards to spare, that is mirrored instead, for as long as it is so.
#pragma once

#include "cluster/directive.hpp"
#include "coordinator/facts/run_reports.hpp"
#include "log/coverage.hpp"

namespace tidelock {

struct Survey {
  Survey(const Plan& plan, const RunReports& reports, LogId log, const Segment& segment, Rounds rounds,
         bool only_wholes = false);

  bool wants_wholes = false;
  std::size_t most = 0;    // Holders, however many machines there are.
  std::size_t wanted = 0;  // On those that there are.
  // Of the kind that is wanted, on machines that are staying, with no shard or machine twice:
  std::vector<Holder> complete;  // those that have all the rounds,
  std::vector<Holder> able;      // and together with them, those that can be expected to.
  Coverage coverage;
  bool all_answered = true;

  bool is_full() const { return complete.size() >= wanted; }
  bool is_wanted_kind(const Holder& holder) const { return (holder.shard == kWhole) == wants_wholes; }
  // Whether it would add nothing to those.
  static bool repeats(const Holder& holder, const std::vector<Holder>& others);
};

// A copy that others have taken over, as they have just confirmed.
struct SpareCopy {
  CopyName name;
  std::vector<Holder> heirs;  // None if it has no rounds.
  bool may_go = false;        // They have read theirs back, so it is not the last sound one of any round.
};
std::vector<SpareCopy> spare_copies(MachineId machine, const Plan& plan, const RunReports& reports);

using CopiesByMachine = std::map<MachineId, std::vector<CopyName>>;

// Those of the heirs of every spare copy.
CopiesByMachine copies_to_read_back(const Plan& plan, const RunReports& reports);

}  // namespace tidelock
