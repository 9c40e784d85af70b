// Which of the runs that have ended are open, and so are served, scrubbed and mended by the same code as a live one:
//
//   - the one submitted last, and any that somebody is using;
//   - a few at a time of those that have had a machine come or go since they were last checked, until they are sound;
//     a deleted one only if its tombstone has become scarce (coordinator/tombstones.hpp);
//   - one, in turn, until every machine has scrubbed its share.
#pragma once

#include <set>
#include "cluster/map_store.hpp"
#include "coordinator/run_index.hpp"

namespace tidelock {

// How an open run stands, as far as closing it goes.
struct Checkup {
  bool sound = false;  // Every machine has reported, and there is nothing to mend, move or delete.
  bool in_use = false;
  bool scrubbed = false;
  std::uint64_t progress = 0;  // Changes while it is being mended.
  std::uint64_t bytes = 0;
  std::set<MachineId> holders;
};

class WorkingSet {
 public:
  WorkingSet(Loop& loop, Store& store, const RunIndex& index) : loop_(loop), store_(store), index_(index) {}

  // Opens the run if need be, and keeps it open for so long.
  void want(RunId run, Duration duration);
  // Opens and closes runs in `next`, which follows from `map`. The index must be ready.
  void update(const ClusterMap& map, Proposal& next, const std::function<Checkup(const Plan&)>& examine);

  // Closed runs that may lack redundancy: they have yet to be checked, or were not sound when they last were.
  std::vector<const IndexEntry*> in_doubt(const ClusterMap& map) const;
  // Those whose records etcd has lost.
  const std::set<RunId>& damaged() const { return damaged_; }
  void forget_damage() { damaged_.clear(); }

 private:
  struct Opening {
    Opening(Store& store, RunId run) : loader(store, run) {}
    PlanLoader loader;
    bool loading = false;
    std::optional<Plan> plan;
  };
  struct Watch {
    std::pair<Position, std::uint64_t> progress;
    Time progress_at{};
  };

  void begin_check(const ClusterMap& map);
  void pass_scrub_on(const ClusterMap& map, const std::function<Checkup(const Plan&)>& examine);
  void open(const IndexEntry& entry, Proposal& next);
  bool is_wanted(const ClusterMap& map, RunId run) const;
  bool has_stalled(const Plan& plan, const Checkup& checkup);
  void close(const Plan& plan, const Checkup& checkup, Proposal& next) const;

  Loop& loop_;
  Store& store_;
  const RunIndex& index_;
  std::map<RunId, Time> wanted_until_;
  std::map<RunId, Opening> opening_;
  std::map<RunId, Watch> closing_;  // Nobody wants them, and they stay only until they are sound.
  std::set<RunId> damaged_;
  RunId scrubbing_ = 0;
  Time next_check_at_{};
  Time next_scrub_at_{};
  Sequence disturbed_at_ = 0;
};

}  // namespace tidelock
