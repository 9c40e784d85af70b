#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {
namespace {

int stop(const ClusterOptions& cluster) {
  ClientSession session(cluster.resolve());
  if (cluster.is_stopped()) return 0;
  session.ask({Verb::stop});
  if (!cluster.dir.empty()) session.run_until([&] { return cluster.is_stopped(); }, ClientSession::kPatience);
  return 0;
}

Action define(CLI::App& app) {
  const auto cluster = std::make_shared<ClusterOptions>();
  cluster->add_to(app);
  app.footer(
      "A cluster that `run` started ends with its observation. Other agents stay, so that what was saved can be read.\n"
      "Submitting the same graph again resumes it.");
  return [cluster] { return stop(*cluster); };
}

const Command kCommand(Group::observe, "stop", "End the observation", define);

}  // namespace
}  // namespace tidelock::cli
