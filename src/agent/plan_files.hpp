// The plans on a machine's disk: the latest that it has seen of every run, and a tombstone for each that was deleted.
//
// They are how the machine knows when etcd has gone back in time. A plan that etcd's history does not include is
// neither replaced nor overruled until the coordinator has been sent it, and has merged it into the records.
#pragma once

#include <deque>
#include <set>
#include "cluster/report.hpp"
#include "cluster/run_graphs.hpp"

namespace tidelock {

class PlanFiles {
 public:
  PlanFiles(Loop& loop, Disk& disk, const ClusterMap& map, const RunGraphs& graphs);

  bool knows_more_than(const History& history) const;
  // Whether the plan accounts for all that this disk has seen of its run.
  bool may_obey(const Plan& plan) const;

  bool has_saved(const Plan& plan) const {
    return saving_.contains(plan.run) && saving_.at(plan.run).saved == plan.version.sequence;
  }

  // Saves the plans that have changed, and deletes the files of the runs that have a tombstone.
  void follow_map();
  // Nothing if the file is damaged.
  void read_offer(const PlanFileName& name, std::function<void(std::optional<PlanOffer>)> done);
  void report(Report& report);

  // After each try. It is not `durable` if the disk is full.
  std::function<void(const Plan&, bool durable)> on_saved;

 private:
  // Of an open run. It is saved anew whenever it is opened, which also mends a file that has decayed.
  struct Saving {
    Sequence saved = 0;
    bool busy = false;
    bool full = false;
    Lifetime life;
  };

  bool is_merged(const PlanFileName& file) const;
  void save(const Plan& plan, Saving& saving);
  void supersede_others(const PlanFileName& kept);
  void free_room(RunId run);

  Loop& loop_;
  Disk& disk_;
  const ClusterMap& map_;
  const RunGraphs& graphs_;
  std::set<PlanFileName> files_;
  std::set<PlanFileName> unmerged_;
  std::map<RunId, Saving> saving_;
  std::set<RunId> to_free_;
  std::deque<RunId> planless_;  // The next to be mentioned comes first.
  Position vetted_;             // The map that `unmerged_` was worked out for.
  PlanFileName mentioned_;
  Lifetime life_;
};

}  // namespace tidelock
