#include <list>

#include "cli/command.hpp"
#include "client/synthetic_feed.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/host/source_environment.hpp"

namespace tidelock::cli {
namespace {

// The source of every feed, under --synthetic.
int synthesize() {
  const SourceEnvironment* self = SourceEnvironment::of_this_process();
  ClientSession session(ClusterLocation{}.resolve());
  session.await_observation();
  const Plan& plan = session.view().plan();
  if (!plan.options.synthetic) throw BadInput("the run was not submitted with --synthetic");

  const FeedSource noise = synthetic_feeds(session.graph(kNever), *plan.options.synthetic);
  std::list<SyntheticFeed> feeds;
  for (const std::string& feed : self->job.feeds) feeds.emplace_back(session.view(), plan.find_log(feed, true), noise);
  session.run_until([&] { return std::ranges::all_of(feeds, &SyntheticFeed::finished); });
  return 0;
}

const Command kCommand(Group::hidden, "synthesize", "", [](CLI::App&) { return Action(synthesize); });

}  // namespace
}  // namespace tidelock::cli
