// A run's plan as each machine keeps it beside the logs. With the graph, it is all that it takes to read the folders
// without a cluster, or to rebuild etcd.
#pragma once

#include "cluster/cluster_map.hpp"

namespace tidelock {

inline std::string graph_path(RunId run) { return run_folder(run) + "/graph"; }

// One listing tells an agent what it has seen of every run. A name alone can suspend the cluster, or delete a
// run's files, so it has a checksum of its own.
struct PlanFileName {
  static constexpr const char* kFolder = "plans";

  RunId run = 0;
  Position version;
  bool deleted = false;  // It is a tombstone, and is kept for ever.
  ClusterId cluster = 0;
  bool is_established = false;
  TL_FIELDS(run, version, deleted, cluster, is_established)
  auto operator<=>(const PlanFileName&) const = default;

  static PlanFileName of(const ClusterRecord& cluster, const Plan& plan) {
    // A machine that is alone can confirm nothing, and may be a blank one that has met an etcd that was emptied.
    const ClusterId owner = cluster.machines.size() >= 2 ? cluster.id : 0;
    return {plan.run, plan.version, plan.state == RunState::deleted, owner, cluster.is_established};
  }
  static std::optional<PlanFileName> parse(const std::string& name);
  std::string path() const;
};

struct PlanFile {
  ClusterRecord cluster;  // When the file was written.
  Plan plan;
  bool is_of_earlier_format = false;
  std::string machine;  // Whose folder it was written to, if that was noted.
};

Buffers encode_plan_file(const ClusterRecord& cluster, const Plan& plan, DiskId disk = 0);
// Nothing if it is damaged. Throws Failure if it is of another format.
std::optional<PlanFile> decode_plan_file(const Buffer& bytes);

}  // namespace tidelock
