// The runs of a cluster, whether or not it is running.
#pragma once

#include "linux/cluster/client_session.hpp"
#include "linux/disk/stored_plans.hpp"
#include "log/file_name.hpp"

namespace tidelock {

inline std::vector<RunSummary> list_runs(const ClusterLocation& cluster) {
  const ClusterAccess access = cluster.resolve();
  if (!cluster.is_stopped()) return ClientSession(access).ask({Verb::list}).runs;
  std::vector<RunSummary> runs;
  for (const Plan& plan : stored_plans(cluster.dir)) {
    RunSummary& run = runs.emplace_back(RunSummary{plan.name, plan.run, plan.state, 0, plan.submitted_at});
    for (const auto& machine : entries_of(cluster.dir)) {
      for (const auto& file : entries_of(machine / LogFileName::folder(plan.run))) run.bytes += file_size(file);
    }
  }
  return runs;
}

}  // namespace tidelock
