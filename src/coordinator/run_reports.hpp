// What the machines say of one run, and how they stand, as of the failure detector's last update.
#pragma once

#include "coordinator/failure_detector.hpp"

namespace tidelock {

class RunReports {
 public:
  RunReports(const FailureDetector& detector, const ClusterRecord& cluster, RunId run)
      : detector_(detector), cluster_(cluster), run_(run) {}

  std::size_t alive() const { return detector_.alive(); }
  std::size_t workers() const { return detector_.workers(); }
  bool takes_work(MachineId id) const { return detector_.takes_work(id); }
  bool is_leaving(MachineId id) const { return detector_.is_leaving(id); }
  bool short_of_disk(MachineId id) const { return detector_.short_of_disk(id); }
  bool settled(MachineId id) const { return detector_.settled(id); }

  // Null unless the machine is up and has looked at its share of the run.
  const RunReport* latest(MachineId id) const { return share_in(detector_.latest(id)); }
  // Also null if it has not yet seen the present plan, and so may be about to act on it.
  const RunReport* current(MachineId id) const { return share_in(detector_.current(id)); }
  // Whether every machine that is up has given such a report.
  bool all_in() const { return all(&RunReports::latest); }
  bool all_current() const { return all(&RunReports::current); }

  // Whether no disk that could have something of the run is away.
  bool none_missing() const;

  // Both from its current report, and null if that has none.
  const Holding* holding(MachineId id, LogId log) const {
    return current(id) == nullptr ? nullptr : current(id)->holding(log);
  }
  const RoundSet* copy_on(MachineId id, LogId log, Epoch epoch) const {
    return holding(id, log) == nullptr ? nullptr : holding(id, log)->copy_of(epoch);
  }
  // What any of them has.
  RoundSet rounds_on(const std::vector<MachineId>& ids, LogId log, Epoch epoch) const {
    RoundSet rounds;
    for (const MachineId id : ids) {
      if (const RoundSet* copy = copy_on(id, log, epoch)) rounds.add(*copy);
    }
    return rounds;
  }

  // How many disks have this version of the plan or a later one, and how many more may soon.
  struct Saves {
    std::size_t done = 0;
    std::size_t awaited = 0;
    bool enough() const { return done > 0 && awaited == 0; }
  };
  Saves saves(Sequence version) const;

  // The machines that a recovery has not heard, if they could have gone on from this tail without the others'
  // knowledge.
  std::vector<MachineId> may_hide_end_of(const Tail& tail) const;

 private:
  const RunReport* share_in(const Report* report) const { return report == nullptr ? nullptr : report->share_of(run_); }
  bool all(const RunReport* (RunReports::*report)(MachineId) const) const;

  const FailureDetector& detector_;
  const ClusterRecord& cluster_;
  RunId run_;
};

}  // namespace tidelock
