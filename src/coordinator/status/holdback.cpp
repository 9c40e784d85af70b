#include "coordinator/status/holdback.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {

constexpr int kStaleReports = 4;  // How old the figures may be by the time they are shown.
constexpr double kBusy = 0.7;     // Capacities lean high, so a node at its limit shows well under 1.

// Looks at the part of the graph that is furthest behind.
class Inquiry {
 public:
  Inquiry(const Graph& graph, const CutShape& shape, const Status& status, const LinkCounts& links,
          Duration report_period)
      : graph_(graph), status_(status), links_(links), stale_s_(kStaleReports * to_seconds(report_period)) {
    const std::vector<bool> on_purpose = behind_on_purpose();
    const auto place = [&](NodeId node) {
      return std::tuple(on_purpose[node], report(node).round, report(node).hold == Hold::barrier);
    };
    for (NodeId node = 0; node < graph.nodes.size(); ++node) last_ = place(node) < place(last_) ? node : last_;
    for (NodeId node = 0; node < graph.nodes.size(); ++node) {
      if (shape.part[node] == shape.part[last_]) nodes_.push_back(node);
    }
  }

  std::optional<Holdback> conclude() const {
    if (report(last_).round >= status_.options.rounds) return {};
    if (auto found = absent_node()) return found;
    const auto gives_way = [&](NodeId node) { return report(node).hold == Hold::ceiling; };
    if (std::ranges::any_of(nodes_, gives_way))
      return Holdback{"run", status_.name, "gives way to live runs, or waits to be compared"};
    if (on_schedule()) return {};
    if (auto found = slow_output()) return found;
    if (auto found = late_feed()) return found;
    if (report(last_).rate == 0) return standstill();
    const NodeId busiest = std::ranges::max(nodes_, {}, [&](NodeId node) { return load(node); });
    if (load(busiest) < kBusy) {
      if (auto found = slow_delivery()) return found;
      if (auto found = tight_loop()) return found;
    }
    return blame(busiest, fmt::format("is the slowest, busy {:.0f}% of the time at {:.0f} rounds/s",
                                      100 * std::min(1.0, load(busiest)), report(busiest).rate));
  }

 private:
  const NodeReport& report(NodeId node) const { return status_.nodes[node].report; }
  double load(NodeId node) const { return report(node).capacity > 0 ? report(node).rate / report(node).capacity : 0; }
  bool crosses(const LinkSpec& link) const {
    return status_.nodes[link.from].machine != status_.nodes[link.to].machine;
  }

  Holdback blame(NodeId node, std::string reason) const { return {"node", graph_.nodes[node].name, std::move(reason)}; }
  Holdback blame(const LinkSpec& link, std::string reason) const {
    return {"link", graph_.nodes[link.from].name + " -> " + graph_.nodes[link.to].name, std::move(reason)};
  }

  // A node's hold and its `held_by` are read a moment apart, so they may not fit.
  const LinkSpec* awaited_link(NodeId node) const {
    const NodeReport& seen = report(node);
    const auto& links = seen.hold == Hold::input ? graph_.nodes[node].inputs : graph_.nodes[node].links;
    const bool waits = (seen.hold == Hold::input || seen.hold == Hold::port) && seen.held_by < links.size();
    return waits ? &graph_.links[links[seen.held_by]] : nullptr;
  }

  // The sources of a branch, while they wait for its outlet, and the nodes that wait for them.
  std::vector<bool> behind_on_purpose() const {
    std::vector<bool> found(graph_.nodes.size());
    for (const NodeId node : depth_first_order(graph_)) {
      const LinkSpec* link = report(node).hold == Hold::input ? awaited_link(node) : nullptr;
      found[node] = report(node).hold == Hold::outlet || (link != nullptr && found[link->from]);
    }
    return found;
  }

  bool on_schedule(double but_for_s = 0) const {
    const double rate = status_.options.clock.rate;
    return rate > 0 && static_cast<double>(status_.scheduled) <=
                           static_cast<double>(report(last_).round + 1) + rate * (stale_s_ + but_for_s);
  }

  std::optional<Holdback> absent_node() const {
    for (NodeId node = 0; node < graph_.nodes.size(); ++node) {
      if (report(node).frozen) return blame(node, "is frozen");
      if (report(node).pid == 0) return blame(node, "has no process");
    }
    return {};
  }

  std::optional<Holdback> slow_output() const {
    for (const NodeId node : nodes_) {
      const NodeSpec& spec = graph_.nodes[node];
      const std::size_t output = report(node).held_by - spec.links.size();
      if (report(node).hold != Hold::port || output >= spec.outputs.size()) continue;
      return Holdback{"output", graph_.outputs[spec.outputs[output]].name, "is not being saved fast enough"};
    }
    return {};
  }

  // Of the feeds that have no backlog, the one that has sent least.
  std::optional<Holdback> late_feed() const {
    // Clocks that follow the feeds leave frames waiting on purpose.
    const double waits_s = stale_s_ + (on_schedule(status_.feed_lag_s) ? status_.feed_lag_s : 0);
    const LogStatus* latest = nullptr;
    for (const LogStatus& log : status_.logs) {
      if (!log.is_feed || !std::ranges::binary_search(nodes_, log.node) || log.committed >= status_.options.rounds)
        continue;
      const NodeReport& reader = report(log.node);
      if (static_cast<double>(log.committed) > static_cast<double>(reader.round) + reader.rate * waits_s) continue;
      if (latest == nullptr || log.committed < latest->committed) latest = &log;
    }
    if (latest == nullptr) return {};
    return Holdback{"feed", latest->name, fmt::format("has no acknowledged round {} yet", latest->committed)};
  }

  // The node with the lowest round can always step, unless something that was sent to it has not come.
  Holdback standstill() const {
    const LinkSpec* link = awaited_link(last_);
    if (link != nullptr && crosses(*link)) return blame(*link, "is not getting through");
    for (const LogStatus& log : status_.logs) {
      if (log.is_feed && log.node == last_ && report(last_).hold == Hold::input) {
        return {"feed", log.name, "cannot be read from its log"};
      }
    }
    return blame(last_, fmt::format("is not moving from round {}", report(last_).round));
  }

  // A reader that waits for a link which its writer sees as well filled is waiting for the wire, or for a core.
  std::optional<Holdback> slow_delivery() const {
    std::vector<const LinkSpec*> slow;
    for (const NodeId node : nodes_) {
      const LinkSpec* link = report(node).hold == Hold::input ? awaited_link(node) : nullptr;
      if (link != nullptr && 2 * links_.occupancy(graph_, link - graph_.links.data()) >= link->bound)
        slow.push_back(link);
    }
    if (slow.empty()) return {};
    const auto local = std::ranges::count_if(slow, [&](const LinkSpec* link) { return !crosses(*link); });
    const bool short_of_cores = 2 * local > std::ssize(slow);
    const LinkSpec& link = **std::ranges::find(slow, !short_of_cores, [&](auto* each) { return crosses(*each); });
    if (!short_of_cores) return blame(link, "is slow to cross; a larger bound or more bandwidth would help");
    return Holdback{"machine", status_.machines[status_.nodes[link.to].machine].machine.name,
                    "has nodes waiting for a core"};
  }

  // Nodes that wait for each other in a ring.
  std::optional<Holdback> tight_loop() const {
    std::vector<bool> seen(graph_.nodes.size());
    const LinkSpec* link = awaited_link(last_);
    for (NodeId node = last_; link != nullptr; link = awaited_link(node)) {
      if (seen[node]) return blame(*link, "is on a cycle with too little delay or room; see `tidelock check`");
      seen[node] = true;
      node = report(node).hold == Hold::input ? link->from : link->to;
    }
    return {};
  }

  const Graph& graph_;
  const Status& status_;
  const LinkCounts& links_;
  double stale_s_;
  NodeId last_ = 0;            // With the lowest round.
  std::vector<NodeId> nodes_;  // Its part.
};

}  // namespace

std::optional<Holdback> find_holdback(const Graph& graph, const CutShape& shape, const Status& status,
                                      const LinkCounts& links, Duration report_period) {
  if (status.state != RunState::running) return {};
  return Inquiry(graph, shape, status, links, report_period).conclude();
}

}  // namespace tidelock
