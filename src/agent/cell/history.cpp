#include "agent/cell/history.hpp"

#include "cluster/cut_load.hpp"

namespace tidelock {
namespace {
constexpr double kLeastS = 2;                         // Between two cuts, and until a failure is noticed.
constexpr double kStateBytesPerS = 50e6;              // Large states are cut less often.
constexpr double kMostUnscheduledBytes = 512 * kMiB;  // The rate is then a high guess.
constexpr double kMostFrames = 1 << 24;
}  // namespace

std::map<LinkId, std::uint32_t> size_histories(const Graph& graph, const CutShape& shape, const Plan& plan,
                                               MachineId self, std::uint64_t budget_bytes) {
  if (!plan.confines_failures()) return {};
  CutLoad load(graph, plan);
  for (NodeId node = 0; node < graph.nodes.size(); ++node) load.add(node);
  const auto state_bytes = static_cast<double>(load.bytes());
  const double margin = plan.expected_rate(graph) * (kLeastS + state_bytes / kStateBytesPerS);
  const Round depth = shape.depth();
  std::map<LinkId, std::uint32_t> frames;
  double bytes = 0;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    if (plan.placement[node] != self) continue;
    for (const LinkId id : graph.nodes[node].links) {
      const LinkSpec& link = graph.links[id];
      if (plan.cell_with(link.to) == plan.cell_with(node)) continue;
      // A cut is whole once it has crossed the rest of the graph, whose links may be full. Deep graphs are cut less
      // often.
      const double wanted = static_cast<double>(std::max(depth, 2 * (depth - shape.offset[link.to]))) + margin;
      frames[id] =
          static_cast<std::uint32_t>(std::min({wanted, static_cast<double>(plan.options.rounds), kMostFrames}));
      bytes += static_cast<double>(frames[id]) * link.frame_bytes;
    }
  }

  const HostId host = plan.machines[self].host;
  const auto agents = host == 0 ? 1 : std::ranges::count(plan.machines, host, &Machine::host);
  double most_bytes = static_cast<double>(budget_bytes) / static_cast<double>(agents);
  if (plan.clock().rate == 0) most_bytes = std::min(most_bytes, kMostUnscheduledBytes);
  if (bytes <= most_bytes) return frames;
  for (auto& [id, count] : frames) count = static_cast<std::uint32_t>(count * (most_bytes / bytes));
  return frames;
}

}  // namespace tidelock
