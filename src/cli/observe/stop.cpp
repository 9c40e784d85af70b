#include "cli/command.hpp"
#include "cli/common/any_cluster.hpp"
#include "cli/common/watch_run.hpp"
#include "linux/cluster/last_status.hpp"
#include "linux/disk/stored_plans.hpp"

namespace tidelock::cli {
namespace {

// A run that was interrupted is still under way, and would go on when the cluster is next started.
void stop_in_folder(const ClusterOptions& location) {
  if (location.run.name.empty() && stored_plans(location.dir).empty()) return;
  const Plan plan = stored_plan(location.dir, location.run);
  if (!plan.under_way()) return;
  AnyCluster cluster(location, {.stopping = plan.run});
  Status status = cluster.ready_session().ask({Verb::stop});
  await_seals(cluster.session(), status);
  save_last_status(location.dir, status);
}

void stop(const ClusterOptions& cluster) {
  const ClusterAccess access = cluster.resolve();
  if (cluster.is_stopped()) return stop_in_folder(cluster);
  ClientSession session(access);
  const Status status = session.ask({Verb::stop});
  if (!cluster.dir.empty() && status.others_under_way().empty())
    session.run_until([&] { return cluster.is_stopped(); }, ClientSession::kPatience);
}

Action define(CLI::App& app) {
  const auto cluster = std::make_shared<ClusterOptions>();
  cluster->add_to(app);
  app.footer(
      "A cluster that `run` started ends with its observation. Other agents stay, so that what was saved can be read.\n"
      "Submitting the same graph under its name resumes it.");
  return [cluster] {
    stop(*cluster);
    return 0;
  };
}

const Command kCommand(Group::observe, "stop", "End a run, and keep what it has saved", define);

}  // namespace
}  // namespace tidelock::cli
