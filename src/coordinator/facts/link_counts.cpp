#include "coordinator/facts/link_counts.hpp"

namespace tidelock {
namespace {

const ByPort& counts_of(const std::map<NodeId, ByPort>& counts, NodeId writer) {
  static const ByPort kNone;
  const auto found = counts.find(writer);
  return found == counts.end() ? kNone : found->second;
}

std::uint32_t count_at(const ByPort& counts, std::size_t port) { return port < counts.size() ? counts[port] : 0; }

}  // namespace

void LinkCounts::update(const Plan& plan, const RunReports& reports, const Heard& heard) {
  if (run != plan.run || switched_at != plan.switched_at) *this = {plan.run, plan.switched_at};
  peaks.raise_to(plan.peaks);
  for (MachineId machine = 0; machine < plan.machines.size() && !heard.empty(); ++machine) {
    const auto report = heard.find(plan.machines[machine].name);
    if (report == heard.end() || reports.latest(machine) == nullptr) continue;
    peaks.raise_to(report->second.peaks);
    for (const auto& [writer, counts] : report->second.occupancies) {
      if (plan.placement.at(writer) == machine) occupancies[writer] = counts;
    }
  }
}

bool LinkCounts::raise_to(const LinkCounts& other) {
  return other.run == run && other.switched_at == switched_at && peaks.raise_to(other.peaks);
}

std::uint32_t LinkCounts::occupancy(const Graph& graph, LinkId link) const {
  const NodeId writer = graph.links[link].from;
  const std::vector<LinkId>& links = graph.nodes[writer].links;
  return count_at(counts_of(occupancies, writer), std::ranges::find(links, link) - links.begin());
}

std::vector<LinkStatus> LinkCounts::describe(const Graph& graph, const Plan& plan,
                                             const std::optional<std::string>& machine) const {
  std::vector<LinkStatus> links(machine ? 0 : graph.links.size());
  for (NodeId writer = 0; writer < plan.placement.size(); ++writer) {
    if (machine && plan.machines[plan.placement[writer]].name != machine) continue;
    const ByPort& now = counts_of(occupancies, writer);
    const ByPort& most = counts_of(peaks.by_writer, writer);
    for (std::size_t port = 0; port < graph.nodes[writer].links.size(); ++port) {
      const LinkId id = graph.nodes[writer].links[port];
      (machine ? links.emplace_back() : links[id]) = {graph.links[id], count_at(now, port), count_at(most, port), id};
    }
  }
  return links;
}

}  // namespace tidelock
