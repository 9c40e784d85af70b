// Machines that cannot get what a run's nodes need, such as memory, processes or descriptors. A shortage may pass, so
// such a machine gets a few tries. Then the run's nodes keep off it for a while, which doubles each time.
// It keeps its logs, and the nodes of other runs.
#pragma once

#include <set>
#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

class Shortages {
 public:
  // Ends the cells of a machine that is left for want of a source.
  void update(Plan& plan, const RunReports& reports, Time now);
  bool is_shunned(MachineId id) const { return shunned_until_.contains(id); }
  // It is given no more nodes.
  bool is_avoided(MachineId id) const { return is_shunned(id) || (!sourceless_since_.empty() && unable_.contains(id)); }
  // As of that update: what a node that had begun has lacked in the same round on three machines, or on all. Then it is
  // the stage. Or what has kept the links from starting in three placements, or a node on every machine. Then it does
  // not fit.
  const std::string& hopeless() const { return hopeless_; }

 private:
  void follow_start(const Plan& plan, const RunReports& reports, Time now);
  void follow_sources(const Plan& plan, const RunReports& reports, Time now);
  void shun(const Plan& plan, MachineId id, const std::string& shortage, Time now);

  std::string hopeless_;
  Generation failed_starts_ = 0;  // Every generation up to this one has lacked the means to begin.
  std::set<Generation> misfits_;  // Those in which an agent lacked the means for the links.
  std::set<MachineId> short_at_start_;
  std::map<std::pair<NodeId, Round>, std::set<MachineId>> lacked_on_;
  std::pair<std::uint64_t, std::vector<Round>> since_;  // The plan's orders and cuts.
  struct Record {
    Generation last = 0;  // That it could not begin,
    int in_a_row = 0;     // and how many before it.
    int times_shunned = 0;
  };

  std::map<MachineId, Record> records_;
  std::map<MachineId, Time> shunned_until_;
  std::map<MachineId, Time> sourceless_since_;  // Heads that cannot start a feed's source.
  std::set<MachineId> unable_;                  // Those that say that they could not.
};

}  // namespace tidelock
