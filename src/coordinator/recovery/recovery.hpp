// Rebuilds etcd's records from the plans on the disks; journal/recovery/histories-are-not-merged.md has the reasons.
//
// An agent names the plans of its own that the map does not cover. They are fetched and taken in one at a time; see
// cluster/reconcile.hpp. `recover` lets that begin, and the cluster is back in service when no machine that is up
// has any left. It never stops, so a machine that was absent is heard in the same way when it returns.
#pragma once

#include "cluster/request.hpp"
#include "coordinator/health/failure_detector.hpp"
#include "coordinator/recovery/fork_check.hpp"
#include "coordinator/recovery/record_check.hpp"
#include "coordinator/runs/open_run.hpp"
#include "coordinator/runs/working_set.hpp"

namespace tidelock {

class Recovery {
 public:
  Recovery(Loop& loop, Network& network, Store& store, const RunIndex& index, WorkingSet& working_set,
           const FailureDetector& detector)
      : loop_(loop), network_(network), store_(store), index_(index), working_set_(working_set), detector_(detector) {}

  // Changes `next` as `recover` asks. True once there is nothing left to do. Throws BadInput to refuse.
  bool apply(const Request& request, const ClusterMap& map, Proposal& next);
  // Changes `next`, which follows from `map`. The index must be ready.
  void steer(const ClusterMap& map, Proposal& next, const OpenRuns& runs);
  // Until they are sealed, it cannot tell whether they have been written to since the recovery.
  bool holds_feeds_of(RunId run) const { return inquiry_ && inquiry_->held == run; }

  std::optional<PlanFileName> wanted_from(MachineId machine) const;
  // The machines whose disks have just been seen to have caught up, and that do not know it yet.
  std::set<MachineId> caught_up(const ClusterMap& map) const;
  bool is_taking_in() const { return inquiry_.has_value(); }
  void hear(const PlanOffer& offer);

  // Runs that are on some disk, and that the index lacks although its history is in order.
  const std::set<RunId>& unlisted() const { return unlisted_; }

 private:
  struct Inquiry {
    explicit Inquiry(Time now) : asked_at(now) {}
    PlanFileName name;
    MachineId machine = kNoMachine;
    Time asked_at;
    std::optional<PlanFile> file;
    std::vector<Round> seen_ends;      // By log: how far that disk has records of the tail.
    std::optional<BlobUpload> upload;  // Of its graph, until that is done.
    bool uploaded = false;
    bool is_looking = false;  // Whether etcd still has that.
    RunId held = 0;
    Lifetime life;
  };

  bool all_heard(const ClusterMap& map) const;
  RecordCheck::Verdict check_records(const ClusterMap& map);
  void check_forks(const ClusterMap& map, Proposal& next, const OpenRuns& runs);
  void follow_returned_hosts(const ClusterMap& map, Proposal& next, const OpenRuns& runs);
  void hold_guests(const ClusterMap& map, Proposal& next);
  void note_holdings(const ClusterMap& map, Proposal& next);
  bool is_withdrawn(const Inquiry& inquiry) const;
  void choose(const ClusterMap& map);
  bool needs_graph(const Plan& offered) const;
  void insist_on_graph(Proposal& next);
  std::optional<std::vector<RunId>> open_family(RunId run, const ClusterMap& map);
  void take_in(const ClusterMap& map, Proposal& next, const OpenRuns& runs);
  bool awaits_output_ends(RunId run, const ClusterMap& map) const;
  void note_output_ends(Plan& version, const ClusterRecord& cluster) const;
  bool join_deletions(Plan& tombstone, bool has_living_kin, Phase phase) const;
  bool reconcile(Plan version, RunId run, Proposal& next, const OpenRuns& runs);
  void add_run(Plan plan, Proposal& next) const;
  void add_fork(Plan version, Proposal& next) const;
  static void take_members(const ClusterRecord& then, Proposal& next);

  Loop& loop_;
  Network& network_;
  Store& store_;
  const RunIndex& index_;
  WorkingSet& working_set_;
  const FailureDetector& detector_;
  std::optional<Inquiry> inquiry_;
  std::set<std::pair<RunId, MachineId>>
      passed_over_;  // They did not answer, had no graph to give, or can be judged better later.
  std::map<RunId, ForkCheck> fork_checks_;
  std::set<RunId> unlisted_;
  std::optional<RecordCheck> check_;  // It outlasts a request, since a client that has waited for a while asks anew.
  Time check_wanted_at_{};
  std::optional<std::set<std::string>> graphs_written_;  // While recovering, by their hashes.
};

}  // namespace tidelock
