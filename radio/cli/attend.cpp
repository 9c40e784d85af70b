// The attendant, which is the source of a correlator's control feed.
#include "cli/command.hpp"
#include "radio/cli/cluster_feeds.hpp"
#include "radio/correlator/attendant.hpp"

namespace tidelock::cli {
namespace {

int attend() {
  ClientSession session(ClusterLocation{}.resolve());
  session.await_observation();
  const Graph graph = session.graph(kNever);
  if (!radio::Correlator::is_in(graph) || radio::Correlator::in(graph).control.empty())
    throw BadInput("only a correlator's control feed can be attended; give this one a source instead");
  const auto correlator = radio::Correlator::in(graph);
  std::optional<radio::Attendant> attendant;
  const auto observe = [&](const radio::Progress& progress) { attendant->observe(progress); };
  ClusterFeeds feeds(session, correlator, observe, [&] { attendant->advance(); });
  attendant.emplace(correlator, feeds.opener());
  session.run_until([] { return false; });
  return 0;
}

const Command kCommand(Group::hidden, "attend", "", [](CLI::App&) { return Action(attend); });

}  // namespace
}  // namespace tidelock::cli
