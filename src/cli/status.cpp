#include <fmt/format.h>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cli/last_status.hpp"
#include "linux/client_session.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  bool json = false;
};

Status fetch(const ClusterOptions& cluster) {
  const auto [etcd, key] = cluster.resolve();
  if (cluster.is_stopped()) return load_last_status(cluster.dir);
  EventLoop loop;
  return ClientSession(loop, etcd, key).ask({});
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_flag("--json", options->json, "Print everything, as JSON");
  return [options] {
    const Status status = fetch(options->cluster);
    fmt::print("{}", options->json ? to_json(status) + "\n" : to_text(status));
    return 0;
  };
}

const Command kCommand("status", "Show the cluster as it is now", define);

}  // namespace
}  // namespace tidelock::cli
