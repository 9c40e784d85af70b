// One machine of a cluster. It has no will of its own: it makes the machine match the plan, and reports how it stands.
#pragma once

#include "agent/coordinator_session.hpp"
#include "agent/prober.hpp"
#include "agent/runner.hpp"
#include "agent/snapshot_replicator.hpp"
#include "log/service.hpp"

namespace tidelock {

struct AgentConfig {
  std::string name;
  Address address;
  std::uint32_t cores = 1;
  int pid = 0;
  LogTuning log_tuning;
  std::size_t most_plan_bytes = Store::kMaxValueBytes;  // Tests shrink it.
  std::string page;                                     // The URL at which it can be watched.
  std::uint64_t core_set = 0;                           // See Machine.
};

class Agent final : private PlanHolder {
 public:
  Agent(Loop& loop, Network& network, Disk& disk, Store& store, Host& host, AgentConfig config);

  const Plan& plan() const override { return plan_; }
  Revision revision() const override { return revision_; }
  const CommitLatencies& latencies() const { return *latencies_; }

 private:
  // What the machine holds and runs of one observation.
  struct Share {
    Share(Agent& agent, MachineId self);
    LogAccess access;
    LogService logs;
    CheckpointStore checkpoints;
    SnapshotServer snapshots;
    SnapshotReplicator replicator;
    std::unique_ptr<Runner> runner;  // Once the graph has come.
  };

  const Buffer& encoded_plan() const override { return encoded_; }
  void learn(const Stored& stored) override;
  void check_sequel(const Plan& next);
  void join(DiskId disk);
  void vet_store(RunId run);
  void follow_plan();
  void run_nodes();
  void save_plan();
  Report make_report();

  Loop& loop_;
  Network& network_;
  Disk& disk_;
  Store& store_;
  Host& host_;
  AgentConfig config_;
  Machine self_;
  std::shared_ptr<CommitLatencies> latencies_ = std::make_shared<CommitLatencies>();

  Plan plan_;
  Revision revision_ = kAbsent;
  Buffer encoded_;
  RunId vetted_run_ = 0;
  bool saving_plan_ = false;
  GraphCache graphs_;
  Prober prober_;
  Revision probed_revision_ = kAbsent;
  std::unique_ptr<CoordinatorSession> session_;
  std::unique_ptr<Coordinator> coordinator_;
  std::unique_ptr<Share> share_;
  Lifetime life_;
};

}  // namespace tidelock
