#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {
namespace {

int stop(const ClusterOptions& cluster) {
  ClientSession session(cluster.resolve());
  if (cluster.is_stopped()) return 0;
  const Status status = session.ask({Verb::stop});
  const bool others_go_on =
      std::ranges::any_of(status.runs, [](const RunSummary& run) { return run.state < RunState::done; });
  if (!cluster.dir.empty() && !others_go_on)
    session.run_until([&] { return cluster.is_stopped(); }, ClientSession::kPatience);
  return 0;
}

Action define(CLI::App& app) {
  const auto cluster = std::make_shared<ClusterOptions>();
  cluster->add_to(app);
  app.footer(
      "A cluster that `run` started ends with its observation. Other agents stay, so that what was saved can be read.\n"
      "Submitting the same graph under its name resumes it.");
  return [cluster] { return stop(*cluster); };
}

const Command kCommand(Group::observe, "stop", "End a run, and keep what it has saved", define);

}  // namespace
}  // namespace tidelock::cli
