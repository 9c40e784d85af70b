#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "linux/cluster/list_runs.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  bool json = false;
};

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_flag("--json", options->json, "Print them as JSON");
  app.footer("Oldest first. The size is that of the logs, with all their copies.");
  return [options] {
    const std::vector<RunSummary> runs = list_runs(options->cluster);
    fmt::print("{}", options->json ? to_json(runs) + "\n" : to_text(runs));
    return 0;
  };
}

const Command kCommand(Group::observe, "runs", "List the cluster's runs, ended or under way", define);

}  // namespace
}  // namespace tidelock::cli
