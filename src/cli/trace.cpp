#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "linux/client_session.hpp"

namespace tidelock::cli {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  ClusterOptions cluster;
  double seconds = 10;
};

Json heading(const Status& status) {
  Json json{{"name", status.name},
            {"scheduled_rate", status.options.clock.rate},
            {"nodes", Json::array()},
            {"links", Json::array()}};
  for (const NodeStatus& node : status.nodes) json["nodes"].push_back(node.name);
  for (const LinkStatus& link : status.links) {
    json["links"].push_back({{"from", link.spec.from}, {"to", link.spec.to}, {"bound", link.spec.bound}});
  }
  return json;
}

Json sample(const Status& status, Duration since_start) {
  Json json{{"time_s", to_seconds(since_start)},
            {"lag_s", status.lag_s()},
            {"rates", Json::array()},
            {"occupancies", Json::array()}};
  std::uint64_t ticks = 0;
  std::uint64_t stalled_ticks = 0;
  for (const NodeStatus& node : status.nodes) {
    json["rates"].push_back(std::lround(node.report.rate));
    ticks += node.report.ticks;
    stalled_ticks += node.report.stalled_ticks;
  }
  for (const LinkStatus& link : status.links) json["occupancies"].push_back(link.occupancy);
  json.update({{"ticks", ticks}, {"stalled_ticks", stalled_ticks}});
  return json;
}

// The coordinator answers once for each round of reports, which sets the pace.
int record(const Options& options) {
  const auto [etcd, key] = options.cluster.resolve();
  EventLoop loop;
  ClientSession session(loop, etcd, key);
  session.await_observation();
  const Status first = session.ask({});
  fmt::print("{}\n", heading(first).dump());
  for (const Time start = loop.now(); loop.now() - start < from_seconds(options.seconds);) {
    const Status status = session.ask({});
    if (status.run != first.run || status.state != RunState::running) break;
    fmt::print("{}\n", sample(status, loop.now() - start).dump());
    if (std::fflush(stdout) != 0) throw Failure("cannot write the trace");
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("--seconds", options->seconds, "For how long (default: 10)")
      ->check(CLI::PositiveNumber.description(""));
  return [options] { return record(*options); };
}

const Command kCommand("trace", "Record every node's rate and link's occupancy, for plot_trace.py", define);

}  // namespace
}  // namespace tidelock::cli
