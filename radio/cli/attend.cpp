// The attendant, which is the source of a correlator's control feed.
#include <spdlog/spdlog.h>

#include "cli/command.hpp"
#include "linux/host/source_environment.hpp"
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
  std::string told;
  const auto observe = [&](radio::Progress progress) {
    attendant->observe(std::move(progress));
    if (const std::string note = attendant->note(); std::exchange(told, note) != note)
      tell_agent(std::string(kSourceNotes) + note);
  };
  ClusterFeeds feeds(session, correlator, observe, [&] { attendant->advance(); });
  attendant.emplace(correlator, feeds.opener(), [](const std::string& line) { spdlog::warn("{}", line); });
  const Plan& plan = session.view().plan();
  if (const auto note = plan.source_notes.find(plan.find_log(correlator.control, true));
      note != plan.source_notes.end())
    attendant->take_note(note->second);
  session.run_until([] { return false; });
  return 0;
}

const Command kCommand(Group::hidden, "attend", "", [](CLI::App&) { return Action(attend); });

}  // namespace
}  // namespace tidelock::cli
