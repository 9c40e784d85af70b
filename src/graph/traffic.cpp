#include "graph/traffic.hpp"

#include "core/code.hpp"
#include "graph/load.hpp"

namespace tidelock {

Traffic traffic_of(const Graph& graph, std::span<const MachineId> placement, std::size_t machines) {
  Traffic traffic = {.machines = std::vector<MachineTraffic>(machines)};
  const std::vector<Load> loads = loads_apart(graph);
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    traffic.machines[placement[node]].nodes.push_back(node);
    traffic.machines[placement[node]].work_ns += loads[node].work_ns;
  }
  for (const LinkSpec& link : graph.links) {
    const MachineId from = placement[link.from];
    const MachineId to = placement[link.to];
    if (from == to) continue;
    traffic.machines[from].bytes_out += link.frame_bytes;
    traffic.machines[to].bytes_in += link.frame_bytes;
    traffic.link_bytes[{from, to}] += link.frame_bytes;
  }
  double copied_bytes = 0;
  for (LogId id = 0; id < graph.log_count(); ++id) {
    const LogSpec& log = graph.log(id);
    MachineTraffic& head = traffic.machines[placement[log.node]];
    (graph.is_feed(id) ? head.bytes_in : head.bytes_out) += log.frame_bytes;
    const Code code = Code::choose(graph.is_feed(id), std::max<std::size_t>(machines, 2));
    const double sent = (code.n - 1) * code.shard_bytes(code.shard_of(0), log.frame_bytes);
    head.bytes_out += sent;
    copied_bytes += sent;
  }
  for (MachineTraffic& machine : traffic.machines) machine.bytes_in += copied_bytes / static_cast<double>(machines);
  return traffic;
}

}  // namespace tidelock
