// One machine of a cluster. It has no will of its own: it makes the machine match the map, and reports how it stands.
#pragma once

#include "agent/folder/closed_runs.hpp"
#include "agent/folder/plan_files.hpp"
#include "agent/meter.hpp"
#include "agent/run_share.hpp"
#include "agent/session/coordinator_session.hpp"
#include "agent/session/detours.hpp"
#include "agent/session/prober.hpp"
#include "agent/session/vigil.hpp"
#include "agent/speed_trials.hpp"
#include "cluster/directive.hpp"
#include "cluster/store_bypass.hpp"
#include "coordinator/coordinator.hpp"
#include "core/run_router.hpp"

namespace tidelock {

struct AgentConfig {
  std::string name;
  Address address;
  std::uint32_t cores = 1;
  int pid = 0;
  LogTuning log_tuning;
  std::string page;            // The URL at which it can be watched.
  std::uint64_t core_set = 0;  // See Machine.
  Bandwidth bandwidth;
  HostId host = 0;
  std::string rack;
  std::string processor;
  std::function<bool()> holds_trims;  // While this says so, it trims nothing as coordinator.
  std::uint8_t wire_version = 0;      // For the cluster's record. With 0, that bars no release.
  bool tries_speed = false;           // See SpeedTrials. The simulator would take long over the bytes.
};

class Agent {
 public:
  Agent(Loop& loop, Network& network, Disk& disk, Store& store, Host& host, AgentConfig config);

  const ClusterMap& map() const { return follower_.map(); }
  Incarnation incarnation() const { return self_.incarnation; }
  const CommitLatencies& latencies() const { return *context_.latencies; }
  bool is_barred() const { return vigil_ && vigil_->is_barred(); }
  bool coordinator_lacks_store() const {
    return (session_ && session_->coordinator_lacks_store()) || (coordinator_ && coordinator_->cannot_write());
  }

 private:
  void keep_vigil(Network& network, Task then);
  void join(DiskId disk);
  void on_new_map(bool afresh);
  void follow_runs();
  void obey(const Directive& directive);
  void scrub();
  void scrub_next_run();
  void keep_room();
  void adjust_throttle();
  RunShare* share_of(RunId run) { return shares_.contains(run) ? &shares_.at(run) : nullptr; }
  Report make_report();
  std::optional<StoreBypass::Way> choose_bypass() const;
  void lend_store(ConnectionPtr connection, const AskBypass& asked);

  Store& own_store_;
  StoreBypass store_;
  BypassServer bypasses_;
  AgentConfig config_;
  Machine self_;
  MapFollower follower_;
  Detours detours_;
  NotingNetwork network_;
  RunShare::Context context_;
  RunGraphs graphs_;
  std::optional<PlanFiles> plans_;  // Once the folder is known to be this machine's.
  Prober prober_;
  std::unique_ptr<Vigil> vigil_;
  std::unique_ptr<CoordinatorSession> session_;
  std::unique_ptr<Coordinator> coordinator_;
  std::map<RunId, RunShare> shares_;
  ClosedRuns closed_;
  RunRouter log_lane_;
  RunRouter checkpoint_lane_;
  RunId scrubbed_last_ = 0;
  bool has_caught_up_ = false;
  std::optional<PlanFileName> offered_;
  Time offer_again_at_{};
  std::uint64_t scrub_turns_ = 0;
  bool scrub_waits_ = false;
  CommitLatencies latencies_then_;  // At the last adjustment.
  Meter meter_;
  SpeedTrials trials_;
  Ticker scrubs_;
  Ticker adjustments_;
  Lifetime life_;
};

}  // namespace tidelock
