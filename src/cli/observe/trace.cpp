#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cluster/by_stage.hpp"
#include "cluster/trace.hpp"
#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  double seconds = 10;
  std::optional<double> every;
};

constexpr double kLinksPerSecond = 50'000;  // So that a trace does not keep the coordinator from its work.

// The coordinator waits for fresh reports before it answers, which sets the pace: 20 samples a second at most.
int record(const Options& options) {
  ClientSession session(options.cluster.resolve());
  session.await_observation();
  const Status first = session.run_status();
  if (first.state >= RunState::done) throw Failure("run " + first.name + " has ended, so there is nothing to trace");
  fmt::print("{}\n", trace_heading(first));
  const double pause = options.every.value_or(has_many_links(first) ? first.link_count / kLinksPerSecond : 0);
  for (const Time start = session.loop().now(); session.loop().now() - start < from_seconds(options.seconds);) {
    const Status status = session.ask({});
    if (status.run != first.run || status.state != RunState::running) break;
    fmt::print("{}\n", trace_sample(status, session.loop().now() - start));
    if (std::fflush(stdout) != 0) throw Failure("cannot write the trace");
    if (pause > 0) session.run_for(from_seconds(std::min(pause, options.seconds)));
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("--seconds", options->seconds, "For how long (default: 10)")
      ->check(CLI::PositiveNumber.description(""));
  app.add_option("--every", options->every, "Seconds between samples (default: none, or more for many links)")
      ->check(CLI::NonNegativeNumber.description(""));
  return [options] { return record(*options); };
}

const Command kCommand(Group::observe, "trace", "Record every node's rate and link's occupancy, for plot_trace.py",
                       define);

}  // namespace
}  // namespace tidelock::cli
