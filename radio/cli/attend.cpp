// The attendant, which the agent that holds a correlator's control feed keeps running.
#include <spdlog/spdlog.h>

#include "cli/common/feed_attendant.hpp"
#include "radio/cli/cluster_feeds.hpp"
#include "radio/correlator/attendant.hpp"

namespace tidelock::cli {
namespace {

bool attend(ClientSession& session, const Graph& graph) {
  if (!radio::Correlator::is_in(graph)) return false;
  const auto correlator = radio::Correlator::in(graph);
  if (correlator.control.empty()) return false;
  std::optional<radio::Attendant> attendant;
  ClusterFeeds feeds(
      session, correlator, [&](radio::Progress progress) { attendant->observe(std::move(progress)); },
      [&] { attendant->advance(); });
  attendant.emplace(correlator, feeds.opener(), [](const std::string& line) { spdlog::warn("{}", line); });
  session.run_until([] { return false; });
  return true;
}

const FeedAttendant kAttendant(attend);

}  // namespace
}  // namespace tidelock::cli
