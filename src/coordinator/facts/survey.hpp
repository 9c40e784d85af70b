// How some rounds of a segment stand on its holders, against how they should on the machines that there are.
//
// A mirror should have three whole copies, and a coded segment all its shards, one to a machine. With too few machines
// for two shards to spare, that is mirrored instead, for as long as it is so. Where new input is coded, and so survives
// three losses, sealed input that was mirrored gets a fourth copy.
//
// What a rack has beyond its share does not count, and so is moved. The share is that of a new epoch, or more while
// racks are away or full. If it is then more than the segment could lose, the excess gets a second holder in another
// rack, and the segment is not full without that.
#pragma once

#include "cluster/directive.hpp"
#include "coordinator/facts/run_reports.hpp"
#include "log/coverage.hpp"

namespace tidelock {

struct Survey {
  Survey(const Plan& plan, const RunReports& reports, LogId log, const Segment& segment, Rounds rounds,
         bool only_wholes = false, const RoundSet& ignored = {});
  // Of the rounds that must be on others before `holder` can be spared: all, but for lost ones that it has nothing of.
  static Survey to_spare(const Plan& plan, const RunReports& reports, LogId log, const Segment& segment,
                         const Holder& holder);

  bool wants_wholes = false;
  std::size_t most = 0;    // Holders, however many machines there are.
  std::size_t wanted = 0;  // On those that there are.
  std::size_t most_in_a_rack = 0;
  // Of the kind that is wanted, on machines that are staying, with no shard or machine twice, and no rack too often:
  std::vector<Holder> complete;  // those that have all the rounds,
  std::vector<Holder> able;      // and together with them, those that can be expected to.
  std::vector<Holder> surplus;   // Of the complete ones, those that would be too many to lose with their rack.
  std::vector<Holder> seconds;   // They have the same in other racks, or can be expected to.
  bool lacks_seconds = false;    // Some are missing, or not complete.
  std::vector<Holder> cramped;   // Those that are to fetch more than they have room for.
  Round kept_rounds = 0;
  Coverage coverage;
  bool all_answered = true;

  bool is_full() const { return complete.size() >= wanted && !lacks_seconds; }
  bool is_wanted_kind(const Holder& holder) const { return (holder.shard == kWhole) == wants_wholes; }
  // Whether the complete holders and their complete seconds could give the rounds without any one rack.
  bool outlasts_a_rack() const;
  // Whether it would add nothing to those.
  bool repeats(const Holder& holder, const std::vector<Holder>& others) const;

 private:
  void find_seconds(std::size_t spares, std::span<const Holder> firsts, const std::vector<Holder>& done,
                    const std::vector<Holder>& fetching);

  const Racks* racks_;
  std::size_t k_ = 1;  // So many holders of the wanted kind give a round.
  std::vector<Holder> complete_seconds_;
};

// A copy that others have taken over, as they have just confirmed.
struct SpareCopy {
  CopyName name;
  std::vector<Holder> heirs;  // None if it has no rounds.
  bool may_go = false;        // They have read theirs back, so it is not the last sound one of any round.
};
std::vector<SpareCopy> spare_copies(MachineId machine, const Plan& plan, const RunReports& reports);

using CopiesByMachine = std::map<MachineId, std::vector<CopyName>>;

// What a copy of so many rounds takes on a disk.
std::uint64_t copy_bytes(const LogLayout& log, Code code, Shard shard, Round rounds);

// The machines that have no room for some repair, each with those of its unfinished copies that nothing rests on.
CopiesByMachine unfit_repairs(const Plan& plan, const RunReports& reports);

// Those of the heirs of every spare copy.
CopiesByMachine copies_to_read_back(const Plan& plan, const RunReports& reports);

}  // namespace tidelock
