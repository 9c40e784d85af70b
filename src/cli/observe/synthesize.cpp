#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <list>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/feed_attendant.hpp"
#include "client/synthetic_feed.hpp"
#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::vector<LogId> feeds;
};

int attend(ClientSession& session) {
  const Graph graph = session.graph(kNever);
  if (std::ranges::none_of(FeedAttendant::all(), [&](const auto attend) { return attend(session, graph); })) {
    spdlog::error("this program has no attendant for graph '{}', so its attended feeds need a client", graph.name);
  }
  return 0;
}

// The client process that an agent starts for --synthetic, or for an attended feed.
int synthesize(const Options& options) {
  prctl(PR_SET_NAME, "tidelock");
  ClientSession session(options.cluster.resolve());
  session.await_observation();
  const Plan& plan = session.view().plan();
  if (!plan.options.synthetic) return attend(session);

  const FeedSource source = synthetic_feeds(session.graph(kNever), *plan.options.synthetic);
  std::list<SyntheticFeed> feeds;
  for (const LogId log : options.feeds) feeds.emplace_back(session.view(), log, source);
  session.run_until([&] { return std::ranges::all_of(feeds, &SyntheticFeed::finished); });
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("--run-id", options->cluster.run.run)->required();
  app.add_option("feeds", options->feeds)->required();
  return [options] { return synthesize(*options); };
}

const Command kCommand(Group::hidden, "synthesize", "", define);

}  // namespace
}  // namespace tidelock::cli
