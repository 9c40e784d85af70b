#include "cli/graph/slack.hpp"

#include <fmt/format.h>

#include <cmath>

#include "graph/cut.hpp"

namespace tidelock::cli {
namespace {

// To any output. Behind a cycle there is no longest, and the shortest stands in for it.
Round longest_path(const Graph& graph) {
  std::vector<Round> delays = cut_shape(graph).offset;
  std::vector<std::size_t> awaited;
  std::vector<NodeId> ready;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    if (awaited.emplace_back(graph.nodes[node].inputs.size()) == 0) ready.push_back(node);
  }
  for (std::size_t next = 0; next < ready.size(); ++next) {
    for (const LinkId id : graph.nodes[ready[next]].links) {
      const LinkSpec& link = graph.links[id];
      delays[link.to] = std::max(delays[link.to], delays[link.from] + link.delay);
      if (--awaited[link.to] == 0) ready.push_back(link.to);
    }
  }
  Round longest = 0;
  for (const LogSpec& output : graph.outputs) longest = std::max(longest, delays[output.node]);
  return longest;
}

}  // namespace

void print_slack(const Graph& graph, const std::vector<MachineId>& where) {
  std::vector<Round> hidden = rounds_hidden(graph);
  std::erase_if(hidden, [](Round rounds) { return rounds == 0 || rounds == kForever; });
  if (hidden.empty() || graph.rate == 0) return;
  fmt::print("slack   links hide a stumble of up to {:.3g} s, of any node but an output's, for {:.3g} s of latency\n",
             static_cast<double>(std::ranges::min(hidden)) / graph.rate,
             static_cast<double>(longest_path(graph)) / graph.rate);
  if (where.empty()) return;
  std::vector<double> bytes(std::ranges::max(where) + 1);
  for (const LinkSpec& link : graph.links) {
    const double ring_bytes = static_cast<double>(link.bound) * link.frame_bytes;
    bytes[where[link.from]] += ring_bytes;
    if (where[link.to] != where[link.from]) bytes[where[link.to]] += ring_bytes;
  }
  fmt::print("        they take {:.0f} MB on the fullest machine\n", std::ceil(std::ranges::max(bytes) / 1e6));
}

}  // namespace tidelock::cli
