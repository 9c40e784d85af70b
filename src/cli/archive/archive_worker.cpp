#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "linux/archive/worker.hpp"

namespace tidelock::cli {
namespace {

Action define(CLI::App& app) {
  const auto cluster = std::make_shared<ClusterOptions>();
  cluster->add_to(app);
  return [cluster] {
    work_on_archive(*cluster);
    return 1;
  };
}

const Command kCommand(Group::hidden, "archive-worker", "", define);

}  // namespace
}  // namespace tidelock::cli
