#include "linux/cluster/last_status.hpp"

#include <fmt/format.h>

#include "core/checked_file.hpp"
#include "linux/cluster/saved_observation.hpp"
#include "linux/disk/folder.hpp"
#include "linux/disk/stored_log.hpp"

namespace tidelock {
namespace {

std::string status_path(RunId run) { return fmt::format("status/{:016x}", run); }

Status status_from_folders(const std::string& dir, const Plan& plan) {
  Status status{plan.name, plan.run, plan.state, plan.failure, plan.options, {}, plan.generation, plan.has_started()};
  for (const Machine& machine : plan.machines) status.machines.emplace_back(MachineStatus{machine}).machine.up = false;
  if (!plan.has_started()) return status;
  const auto observation = stored_observation(dir, {.run = plan.run});
  const Graph& graph = observation->graph();
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    status.nodes.push_back({graph.nodes[node].name, plan.placement.at(node)});
  }
  for (LinkId id = 0; id < graph.links.size(); ++id) status.links.push_back({.spec = graph.links[id], .id = id});
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const LogLayout& layout = plan.logs[log];
    status.logs.push_back({layout.name, layout.is_feed, graph.log(log).node, StoredLog(dir, plan, log).end(),
                           layout.trimmed, true, layout.tail.ensemble.machines()});
    status.logs.back().pinned = layout.pinned;
  }
  status.pins = plan.pins;
  return status;
}

}  // namespace

void save_last_status(const std::string& dir, const Status& status) {
  Folder(dir).replace(status_path(status.run), encode_file(status));
}

Status load_last_status(const ClusterLocation& cluster) {
  const Plan plan = stored_plan(cluster.dir, cluster.run);
  auto saved = decode_file<Status>(Folder(cluster.dir).read(status_path(plan.run), 0, 64 * kMiB));
  const bool saw_it_end = saved && saved->state == plan.state && saved->generation == plan.generation;
  if (plan.ended() && !saw_it_end) return status_from_folders(cluster.dir, plan);
  if (!saved) throw Failure("the cluster in " + cluster.dir + " is not running; `tidelock run` resumes it");
  return std::move(*saved);
}

}  // namespace tidelock
