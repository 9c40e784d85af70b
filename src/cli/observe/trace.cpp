#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cluster/trace.hpp"
#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  double seconds = 10;
};

// The coordinator waits for fresh reports before it answers, which sets the pace: 20 samples a second at most.
int record(const Options& options) {
  ClientSession session(options.cluster.resolve());
  session.await_observation();
  const Status first = session.run_status();
  if (first.state >= RunState::done) throw Failure("run " + first.name + " has ended, so there is nothing to trace");
  fmt::print("{}\n", trace_heading(first));
  for (const Time start = session.loop().now(); session.loop().now() - start < from_seconds(options.seconds);) {
    const Status status = session.ask({});
    if (status.run != first.run || status.state != RunState::running) break;
    fmt::print("{}\n", trace_sample(status, session.loop().now() - start));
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

const Command kCommand(Group::observe, "trace", "Record every node's rate and link's occupancy, for plot_trace.py",
                       define);

}  // namespace
}  // namespace tidelock::cli
