// The plans on a machine's disk: the latest that it has seen of every run, and a tombstone for each that was deleted.
//
// They are how the machine knows when etcd has gone back in time, and which history the run's folder belongs to. A
// file is neither replaced nor overruled until the map has a plan that covers it; see cluster/versions.hpp. Until then
// it is offered to the coordinator.
#pragma once

#include <deque>
#include <set>

#include "agent/folder/carry_over.hpp"
#include "cluster/report.hpp"
#include "cluster/run_graphs.hpp"

namespace tidelock {

class PlanFiles {
 public:
  PlanFiles(Loop& loop, Disk& disk, DiskId id, const ClusterMap& map, const RunGraphs& graphs);

  // The one that its plans name, if no run had started there. Otherwise 0.
  ClusterId young_cluster() const { return is_established_ ? 0 : cluster_; }
  bool is_stranger_to(const ClusterRecord& cluster) const;
  // Throws Failure if this disk is another cluster's.
  void check_belongs_to(const ClusterRecord& cluster) const;
  bool knows_more_than(const ClusterRecord& cluster) const;
  // Whether the run's folder fits the plan.
  bool may_obey(const Plan& plan) const { return open_.contains(plan.run) && open_.at(plan.run).fits == plan.version; }
  bool has_saved(const Plan& plan) const {
    return open_.contains(plan.run) && open_.at(plan.run).saved == plan.version.sequence;
  }

  // Saves the plans that have changed, and deletes the files of the runs that have a tombstone.
  void follow_map();
  // Nothing if the file is damaged.
  void read_offer(const PlanFileName& name, std::function<void(std::optional<PlanOffer>)> done);
  void report(Report& report);

  // After each try. It is not `durable` if the disk is full.
  std::function<void(const Plan&, bool durable)> on_saved;
  // Whatever the run's nodes have computed beyond these rounds is of another history, and is about to be dropped.
  std::function<void(RunId, const std::vector<Round>&)> on_foreign_rounds;
  Task on_change;  // follow_map() has more to do.

 private:
  // It is saved anew whenever it is opened, and whenever its file is found to have decayed.
  struct OpenRun {
    std::map<PlanFileName, std::optional<Plan>> versions;  // Of its files, once they have been read.
    std::optional<Plan> followed;                          // By the folder. A full disk may not have it.
    std::pair<Sequence, bool> judged_by;                   // The plan's fence, and whether it was deleted.
    Position fits;
    std::set<std::pair<Position, Sequence>> carried;  // From which version, and to which plan.
    std::unique_ptr<CarryOver> carrying;
    Sequence saved = 0;
    bool saving = false;
    bool full = false;
    Lifetime life;
  };

  void read(const PlanFileName& name, Lifetime& life, std::function<void(const Buffer&, std::optional<Plan>)> done);
  bool has_read(RunId run, OpenRun& open);
  void note_seen_ends(Plan& version) const;
  const Plan* plan_covering(const Plan& version) const;
  bool is_ready(const Plan& plan, OpenRun& open);
  bool has_given_to_fork(const OpenRun& open, const Plan& plan) const;
  bool has_taken_from_kin(const Plan& plan, OpenRun& open);
  bool has_carried(const Plan& version, const Plan& plan, OpenRun& open);
  void save(const Plan& plan, OpenRun& open);
  void check_next_file();
  void supersede_others(const PlanFileName& kept);
  void free_room(RunId run);

  Loop& loop_;
  Disk& disk_;
  DiskId id_;
  const ClusterMap& map_;
  const RunGraphs& graphs_;
  std::set<PlanFileName> files_;
  std::set<PlanFileName> uncovered_;
  std::set<PlanFileName> forked_;  // A fork has been seen to cover them.
  ClusterId cluster_ = 0;
  bool is_established_ = false;
  std::map<RunId, OpenRun> open_;
  std::set<RunId> to_free_;
  std::deque<RunId> planless_;  // The next to be mentioned comes first.
  Position vetted_;             // The map that `uncovered_` was worked out for.
  PlanFileName mentioned_;
  RunId checked_last_ = 0;
  Ticker checks_;
  Lifetime life_;
};

}  // namespace tidelock
