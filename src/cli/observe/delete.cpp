#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/any_cluster.hpp"
#include "linux/disk/stored_plans.hpp"

namespace tidelock::cli {
namespace {

int remove(const ClusterOptions& location, bool gives_up_samples) {
  AnyCluster cluster(location);
  ClientSession& session = cluster.ready_session();
  session.ask({.verb = Verb::remove, .gives_up_samples = gives_up_samples}, 300s);
  // These agents end with this command, so it sees them finish.
  const auto has_files = [&](const std::filesystem::path& machine) {
    return exists(machine / run_folder(session.view().choice().run));
  };
  if (cluster.was_stopped())
    session.run_until([&] { return std::ranges::none_of(entries_of(location.dir), has_files); }, 300s);
  return 0;
}

Action define(CLI::App& app) {
  const auto cluster = std::make_shared<ClusterOptions>();
  cluster->add_to(app);
  app.get_option("--run")->required()->description("Which run");
  app.get_option("--run")->check([](const std::string& name) { return name.empty() ? "it needs a name" : ""; });
  const auto gives_up = std::make_shared<bool>();
  app.add_flag("--give-up-samples", *gives_up, "Also those that receivers have, and that were never logged");
  app.footer("It returns once the disks have the order. A machine that is away deletes its share when it is back.");
  return [cluster, gives_up] { return remove(*cluster, *gives_up); };
}

const Command kCommand(Group::observe, "delete", "Give up a run that has ended, and free its room", define);

}  // namespace
}  // namespace tidelock::cli
