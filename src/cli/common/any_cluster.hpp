// For commands that need agents, and must also work on a folder whose cluster is not running.
#pragma once

#include "cli/common/cluster_options.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/cluster/local_cluster.hpp"
#include "linux/disk/stored_plans.hpp"

namespace tidelock::cli {

// If it has to start the cluster, that lasts as long as this does.
class AnyCluster {
 public:
  struct Start {
    std::uint32_t machines_if_new = 0;  // With this, a folder that has no cluster yet gets one.
    std::uint32_t least_machines = 2;
    RunId stopping = 0;  // This run is stopped before any agent can go on with it.
  };

  explicit AnyCluster(const ClusterLocation& location) : AnyCluster(location, Start{}) {}
  AnyCluster(const ClusterLocation& location, const Start& start) : run_(location.run) {
    const std::filesystem::path dir = location.dir;
    const bool is_new = start.machines_if_new > 0 && !dir.empty() && LocalCluster::is_unused(dir);
    if (!is_new) location.resolve();
    if (location.is_stopped()) {
      // A folder that is missing is a machine that is down.
      std::set<std::size_t> machines = LocalCluster::machines_in(dir);
      for (std::size_t i = 0; machines.size() < (is_new ? start.machines_if_new : start.least_machines); ++i)
        machines.insert(i);
      machines_ = static_cast<std::uint32_t>(machines.size());
      has_live_sources_ = !is_new && std::ranges::any_of(stored_plans(dir), [](const Plan& plan) {
        return plan.under_way() && !plan.options.sources.empty();
      });
      // A run that was interrupted goes on at full speed, and would trim the very rounds that the command is about.
      local_.emplace(loop_,
                     LocalCluster::Options{
                         .dir = dir, .machines = 0, .hold_agents = true, .others = machines, .hold_trims = true});
      local_->on_ready = [this] { loop_.stop(); };
      loop_.run();
    }
    session_.emplace(location.resolve(), &loop_);
    if (local_ && start.stopping != 0) session_->apply_before_agents({Verb::stop, start.stopping});
    if (local_) local_->start_agents();
  }

  ClientSession& session() { return *session_; }
  // For a command that takes long, once it holds the rounds that it needs. Otherwise the disks could fill.
  // But sources flag all the time since the interruption, which would push what was recorded out of its retention.
  void let_trim() {
    if (local_ && !has_live_sources_) local_->let_trim();
  }
  bool was_stopped() const { return local_.has_value(); }

  // For a command about one run. If the cluster had to be started, that waits for every machine, and for a recovery if
  // the folder's etcd needs one.
  ClientSession& ready_session() {
    if (!was_stopped()) return *session_;
    session_->recover(machines_, 300s);
    session_->view().choose(run_);
    return *session_;
  }

 private:
  RunChoice run_;
  EventLoop loop_;
  std::uint32_t machines_ = 0;
  bool has_live_sources_ = false;
  std::optional<LocalCluster> local_;
  std::optional<ClientSession> session_;
};

}  // namespace tidelock::cli
