#include "client/guest_planner.hpp"

#include <fmt/format.h>

#include "cluster/status.hpp"
#include "graph/late_start.hpp"

namespace tidelock {

Guest plan_guest(const Graph& graph, const Plan& host, const Graph& hosts_graph) {
  Guest guest{.host = host.run,
              .host_name = host.name,
              .lead = longest_lead(graph) + idle_lead(graph, cut_shape(graph)),
              .start = start_time_of(hosts_graph),
              .rate = hosts_graph.rate,
              .stage_lead = longest_lead(graph)};
  std::vector<std::string> offered;
  for (const LogLayout& theirs : host.logs) {
    if (!theirs.is_feed) break;
    offered.push_back(theirs.name);
    const auto feed = std::ranges::find(graph.feeds, theirs.name, &LogSpec::name);
    if (feed == graph.feeds.end() || graph.nodes[feed->node].is_attended()) continue;
    if (theirs.borrowed) {
      throw BadInput(fmt::format("run {} only borrows {}; follow run {} instead", host.name, theirs.title(),
                                 host.options.guest ? host.options.guest->host_name : host.options.rerun->source_name));
    }
    if (feed->frame_bytes != theirs.frame_bytes) {
      throw BadInput(fmt::format("{} of run {} has frames of {} bytes, and the graph takes it for {}", theirs.title(),
                                 host.name, theirs.frame_bytes, feed->frame_bytes));
    }
    guest.feeds.push_back(theirs.name);
  }
  if (offered.empty()) throw BadInput(fmt::format("run {} has no feeds", host.name));
  if (guest.feeds.empty()) {
    throw BadInput(fmt::format("no input node of the graph has the name of a feed of run {}, which has {}", host.name,
                               first_few(offered)));
  }
  const std::optional<std::int64_t> start = start_time_of(graph);
  if (start && guest.start && (start != guest.start || graph.rate != guest.rate)) {
    throw BadInput(fmt::format("run {} has start = {} and rate = {}, and the graph {} and {}; give it the run's",
                               host.name, *guest.start, guest.rate, *start, graph.rate));
  }
  std::ranges::sort(guest.feeds);
  return guest;
}

}  // namespace tidelock
