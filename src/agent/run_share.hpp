// What one machine holds and runs of one open run.
#pragma once

#include "agent/cell/runner.hpp"
#include "agent/folder/counter_file.hpp"
#include "agent/snapshots/snapshot_replicator.hpp"
#include "agent/sources/receivers.hpp"
#include "agent/sources/sources.hpp"
#include "checkpoint/exchange.hpp"
#include "cluster/directive.hpp"
#include "log/service.hpp"

namespace tidelock {

class RunShare {
 public:
  // What the machine lends to each of its shares. All of it outlives them.
  struct Context {
    Loop& loop;
    Network& network;
    Disk& disk;
    Host& host;
    Incarnation incarnation = 0;
    LogTuning log_tuning;
    std::shared_ptr<CommitLatencies> latencies;
    std::shared_ptr<Throttle> throttle;
    Task on_news;  // The coordinator should hear at once.
    std::shared_ptr<RoleMemories> roles = std::make_shared<RoleMemories>();
  };

  RunShare(const Context& context, Plan plan, MachineId self);

  const Plan& plan() const { return plan_; }
  LogService& logs() { return logs_; }
  Receivers& receivers() { return receivers_; }
  void adopt(ConnectionPtr connection, const Message& first);  // Of the checkpoint lane.

  // `graph` is null until it has been loaded. Throws Malformed if the plan does not follow from the last.
  void follow(const Plan& plan, const ClusterMap& map, std::shared_ptr<const Graph> graph);
  // That version of the plan is on the disk, or would be if there were room.
  void note_saved(const Plan& version, bool durable);
  void obey(const RunDirective& directive, Incarnation coordinator);
  void pump();
  Strain strain();  // Since it was last asked.

  // Nothing until it has looked at what its disk holds.
  std::optional<RunReport> report();
  // If it has a checkpoint beyond these rounds, by node, it stops its nodes and forgets all checkpoints, and reads the
  // folder again with the next plan. The logs go on, since a process must not take up a role in one epoch twice.
  void forget_beyond(const std::vector<Round>& rounds);
  // None is set aside for a run that has to leave room for others.
  RoomRequest room() const {
    if (to_leave_ && to_leave_->by_checkpoints > 0) return {};
    if (!computed_) return room_.request(0, 0);
    return room_.request(computed_->checkpoints.most_bytes_of_a_cut(), computed_->checkpoints.bytes_on_disk());
  }
  bool disk_full() const { return logs_.disk_full() || (computed_ && computed_->checkpoints.disk_full()); }

 private:
  // What nodes have computed, and its exchange with other machines.
  struct Computed {
    explicit Computed(RunShare& share);
    CheckpointStore checkpoints;
    StretchStore stretches;
    SnapshotServer server;
    SnapshotReplicator replicator;
  };

  bool has_checkpoint_beyond(const std::vector<Round>& rounds) const;
  void run_nodes();
  void note_rivals(const ClusterMap& map);
  void follow_lenders(const ClusterMap& map);

  const Context& context_;
  Plan plan_;  // All below refer to it, so it is updated in place.
  Lenders lenders_;
  std::shared_ptr<const Graph> graph_;
  LogAccess access_;
  LogService logs_;
  Sources sources_;
  Receivers receivers_;
  CheckpointRoom room_;
  std::optional<RoomToLeave> to_leave_;  // Nothing until a coordinator has said.
  std::unique_ptr<Computed> computed_;
  std::optional<RoundSet> stretches_wanted_;
  CounterFile counters_;
  std::unique_ptr<Runner> runner_;
  Generation spent_ = 0;  // The last that a former runner began.
  Lifetime life_;
};

}  // namespace tidelock
