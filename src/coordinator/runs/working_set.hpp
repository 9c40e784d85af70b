// Which of the runs that have ended are open, and so are served, scrubbed and mended by the same code as a live one:
//
//   - the one submitted last, and any that somebody is using;
//   - a few at a time of those that have had a machine come or go since they were last checked, or have more machines
//     to spread over, until they are sound; a deleted one only if its tombstone has become scarce
//     (coordinator/runs/tombstones.hpp);
//   - one, in turn, until every machine has scrubbed its share.
#pragma once

#include <set>
#include "cluster/map_store.hpp"
#include "coordinator/runs/checkup.hpp"
#include "coordinator/runs/run_index.hpp"

namespace tidelock {

// When a machine last came, went or was drained, or the cluster was recovered.
Sequence last_disturbance(const ClusterRecord& cluster);
// Whether what was found when the run was closed may no longer be true, or no longer enough.
bool is_due(const IndexEntry& entry, const ClusterRecord& cluster, Sequence last_disturbance);

class WorkingSet {
 public:
  WorkingSet(Loop& loop, Store& store, const RunIndex& index) : loop_(loop), store_(store), index_(index) {}

  // Opens the run if need be, and keeps it open for so long.
  void want(RunId run, Duration duration);
  // The same for a moment, however many are open. Call it in every step.
  void need(RunId run);
  // Opens and closes runs in `next`, which follows from `map`. The index must be ready.
  void update(const ClusterMap& map, Proposal& next, const std::function<Checkup(const Plan&)>& examine);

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

  void begin_check(const ClusterMap& map, const std::function<Checkup(const Plan&)>& examine);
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
  std::set<RunId> needed_;
  std::set<RunId> damaged_;
  RunId scrubbing_ = 0;
  RunId retried_ = 0;
  Time next_check_at_{};
  Time next_retry_at_{};
  Time next_scrub_at_{};
  Sequence disturbed_at_ = 0;
};

}  // namespace tidelock
