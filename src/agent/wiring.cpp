#include "agent/wiring.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kPageBytes = 4 * kKiB;

// The agent's loop does other work too, so the rings that it serves are deep enough to ride that out.
std::uint32_t log_slots(std::uint32_t frame_bytes, bool is_feed) {
  const std::size_t frames = is_feed ? 256 : 1024;
  return static_cast<std::uint32_t>(std::clamp<std::size_t>(frames * kPageBytes / frame_bytes, 2, frames));
}

// Counters first and all together, then the frames.
std::size_t lay_out(const std::vector<RingPlace*>& rings, std::size_t offset) {
  for (RingPlace* ring : rings) ring->counters_offset = std::exchange(offset, offset + sizeof(RingCounters));
  for (RingPlace* ring : rings) {
    if (ring->stride() >= kPageBytes) offset = (offset + kPageBytes - 1) / kPageBytes * kPageBytes;
    ring->slots_offset = std::exchange(offset, offset + ring->slots * ring->stride());
  }
  return offset;
}

void add_barrier_peers(const Plan& plan, RelayJob& relay) {
  relay.barrier_root = std::ranges::min(plan.placement);
  for (const MachineId machine : plan.placement) {
    if (machine != relay.self && (machine == relay.barrier_root || relay.self == relay.barrier_root)) {
      relay.peers[machine] = plan.machines[machine].address;
    }
  }
}

}  // namespace

Wiring::Wiring(const Graph& graph, const CutShape& shape, const Plan& plan, MachineId self)
    : relay{.run = plan.run, .generation = plan.generation, .self = self} {
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    if (plan.placement[node] != self) continue;
    nodes[node] = {plan.generation, plan.cuts[shape.part[node]], plan.options.rounds, plan.options.clock,
                   kFirstNodeBell + relay.node_count++};
  }
  const auto bell = [&](NodeId node) { return nodes.contains(node) ? nodes[node].bell : kRelayBell; };
  const auto start = [&](NodeId node) { return shape.round_at(node, plan.cuts[shape.part[node]]); };

  // A link starts empty. Its writer puts back the frames that it held at the cut, which at cut 0 are zeros.
  std::vector<RingPlace*> rings;
  for (LinkId id = 0; id < graph.links.size(); ++id) {
    const LinkSpec& link = graph.links[id];
    if (!nodes.contains(link.from) && !nodes.contains(link.to)) continue;
    links[id] = {{0, 0, link.bound, link.frame_bytes, bell(link.from), bell(link.to)}, start(link.to), start(link.to)};
    rings.push_back(&links[id].ring);
  }
  for (LogId id = 0; id < graph.log_count(); ++id) {
    const LogSpec& log = graph.log(id);
    if (!nodes.contains(log.node)) continue;
    RingPlace ring{0, 0, log_slots(log.frame_bytes, graph.is_feed(id)), log.frame_bytes, kAgentBell, kAgentBell};
    (graph.is_feed(id) ? ring.reader : ring.writer) = bell(log.node);
    logs[id] = {ring, start(log.node), start(log.node)};
    rings.push_back(&logs[id].ring);
  }
  region_bytes = lay_out(rings, Region::offset_of(kFirstNodeBell + relay.node_count));

  for (const auto& [id, placed] : logs) {
    if (graph.is_feed(id)) nodes[graph.log(id).node].inputs.push_back({placed.ring});
  }
  for (auto& [node, assignment] : nodes) {
    const NodeSpec& spec = graph.nodes[node];
    assignment.nodes_per_core = static_cast<double>(nodes.size()) / plan.machines[self].cores;
    for (const LinkId id : spec.inputs) assignment.inputs.push_back({links[id].ring, true, graph.links[id].delay});
    for (const LinkId id : spec.links) {
      assignment.ports.push_back({links[id].ring, true, graph.links[id].delay, shape.frames_held(graph.links[id])});
    }
    for (const std::uint32_t output : spec.outputs)
      assignment.ports.push_back({logs[graph.log_of_output(output)].ring});
  }
  for (const auto& [id, placed] : links) {
    const LinkSpec& link = graph.links[id];
    const MachineId peer = plan.placement[nodes.contains(link.from) ? link.to : link.from];
    if (peer == self) continue;
    relay.crossings.push_back({id, peer, placed.ring});
    relay.peers[peer] = plan.machines[peer].address;
  }
  if (plan.options.clock.pacing == Pacing::barrier && !nodes.empty()) add_barrier_peers(plan, relay);
}

}  // namespace tidelock
