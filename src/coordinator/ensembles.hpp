// Chooses the machines for a log's next epoch, and for shards that need a new home, so that each gets a share to suit
// its bandwidth.
#pragma once

#include <set>
#include "coordinator/run_reports.hpp"
#include "graph/graph.hpp"

namespace tidelock {

class Ensembles {
 public:
  Ensembles(const Plan& plan, const Graph& graph, const RunReports& reports);

  // It keeps what it can of the log's last. A head beside its node saves the frames a trip across the network.
  Ensemble choose(const LogLayout& log, MachineId beside);
  // Whether the tail has to stop, because a member cannot go on or the head should move.
  bool needs_seal(const LogLayout& log, MachineId beside) const;
  // Whether there are machines for an ensemble that is wide enough to be worth a new epoch.
  bool can_widen(const LogLayout& log) const;
  // The least loaded machine that has room and is none of those, or kNoMachine.
  MachineId pick_helper(const std::vector<MachineId>& taken, double bytes);
  std::size_t roomy() const { return roomy_; }

 private:
  bool is_bad(MachineId id) const { return reports_.is_leaving(id) || (roomy_ >= 2 && reports_.short_of_disk(id)); }
  bool is_fit(MachineId id) const { return reports_.takes_work(id) && !is_bad(id); }
  double time_for(MachineId id, double more_bytes) const;
  MachineId least_loaded(MachineId after, double more_bytes, const std::function<bool(MachineId)>& is_eligible) const;
  void add_load(const LogLayout& log, const Ensemble& ensemble, double sign);

  const Plan& plan_;
  const RunReports& reports_;
  std::vector<double> load_;     // By machine: the bytes that it writes in a round.
  std::vector<double> heading_;  // By machine: the bytes that the logs of its own nodes put through its network card.
  Bandwidth least_{UINT32_MAX, UINT32_MAX};  // Among the machines that take work; 0 unless all declare theirs.
  std::size_t roomy_ = 0;                    // Machines that take work and have disk to spare,
  std::size_t settled_ = 0;                  // and have been up for a while.
};

}  // namespace tidelock
