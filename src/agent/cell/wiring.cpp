#include "agent/cell/wiring.hpp"

#include "agent/cell/crowding.hpp"
#include "agent/cell/history.hpp"
#include "agent/cell/watchers.hpp"
#include "clock/periods.hpp"
#include "graph/late_start.hpp"
#include "link/loans.hpp"
#include "link/scheduler.hpp"

namespace tidelock {
namespace {

// When a run that has failed makes lost output again, the node that crashed stops short of that round.
Round end_of(const Plan& plan, NodeId node) {
  const FailureCause& cause = plan.failure_cause;
  const bool has_crashed = plan.failed() && cause.kind == FailureCause::Kind::crash && cause.node == node;
  return std::min(plan.end_of(node), has_crashed ? cause.round : kForever);
}

constexpr std::size_t kPageBytes = 4 * kKiB;

std::size_t page_aligned(std::size_t offset) { return (offset + kPageBytes - 1) / kPageBytes * kPageBytes; }
std::size_t lines_of(const RingPlace& ring) { return (ring.bytes() + kCacheLine - 1) / kCacheLine; }

// The agent's loop does other work too, so the rings that it serves are deep enough to ride that out. A node has only
// the slack of its shortest ring, so they are also as deep as its links, as far as the memory of one link goes.
std::uint32_t log_slots(const Graph& graph, LogId id) {
  const LogSpec& log = graph.log(id);
  const NodeSpec& node = graph.nodes[log.node];
  const std::size_t frames = graph.is_feed(id) ? 256 : 1024;
  std::size_t slots = std::clamp<std::size_t>(frames * kPageBytes / log.frame_bytes, 2, frames);
  for (const LinkId link_id : graph.is_feed(id) ? node.links : node.inputs) {
    const LinkSpec& link = graph.links[link_id];
    slots = std::max(slots, std::size_t{link.bound} * std::min(link.frame_bytes, log.frame_bytes) / log.frame_bytes);
  }
  return static_cast<std::uint32_t>(slots);
}

// A link starts empty. Its writer puts back the frames that it held at the cut, which at cut 0 are zeros.
void add_rings(const Graph& graph, const CutShape& shape, const Plan& plan, Wiring& wiring) {
  const auto is_here = [&](NodeId node) { return wiring.nodes.contains(node); };
  const auto bell = [&](NodeId node) { return is_here(node) ? wiring.nodes[node].bell : kRelayBell; };
  const auto start = [&](NodeId node) { return shape.round_at(node, plan.cuts[shape.part[node]]); };
  for (LinkId id = 0; id < graph.links.size(); ++id) {
    const LinkSpec& link = graph.links[id];
    if (!is_here(link.from) && !is_here(link.to)) continue;
    wiring.links[id] = {{0, 0, link.bound, link.frame_bytes, bell(link.from), bell(link.to)}, start(link.to)};
    const PartId part = shape.part[link.to];
    if (plan.starts_anew(link.to) || part >= plan.passed.size()) continue;
    const Round passed = std::min(start(link.to), shape.round_at(link.to, plan.passed[part]));
    wiring.links[id].unread = std::min<Round>(start(link.to) - passed, link.bound - shape.frames_held(link));
  }
  for (LogId id = 0; id < graph.log_count(); ++id) {
    const LogSpec& log = graph.log(id);
    if (!is_here(log.node)) continue;
    RingPlace ring{0, 0, log_slots(graph, id), log.frame_bytes, kAgentBell, kAgentBell};
    (graph.is_feed(id) ? ring.reader : ring.writer) = bell(log.node);
    if (graph.is_feed(id)) ring.frames_reason = reason_for_ring(0);
    if (graph.is_feed(id)) ring.room_reason = kRoomForInput;
    wiring.logs[id] = {ring, start(log.node)};
  }
}

// After the bells come the scheduler's state, the loans' ledger, all the rings' counters, their slots, and the loans'
// buffers.
void lay_out_region(const Crowding& crowding, Wiring& wiring) {
  const BellId bells = kFirstNodeBell + wiring.relay.node_count;
  wiring.scheduler = {Region::offset_of(bells), crowding.first_core, crowding.cores, bells};
  wiring.loans.ledger_offset = wiring.scheduler.offset + Scheduler::bytes(wiring.scheduler);
  std::size_t offset = wiring.loans.ledger_offset + Loans::ledger_bytes(crowding.cores);

  std::vector<RingPlace*> rings;
  for (auto& [id, placed] : wiring.links) rings.push_back(&placed.ring);
  for (auto& [id, placed] : wiring.logs) rings.push_back(&placed.ring);
  for (RingPlace* ring : rings) ring->counters_offset = std::exchange(offset, offset + sizeof(RingCounters));
  for (RingPlace* ring : rings) {
    if (ring->frame_bytes >= kPageBytes) offset = page_aligned(offset);
    ring->slots_offset = offset;
    // An odd number of cache lines, or one round's frames in many thin rings would all fall in one set of the cache.
    offset += (lines_of(*ring) | (ring->frame_bytes < kPageBytes ? 1 : 0)) * kCacheLine;
  }
  wiring.loans.buffers_offset = page_aligned(offset);
}

void name_reasons(const Graph& graph, NodeId node, Wiring& wiring) {
  const NodeSpec& spec = graph.nodes[node];
  std::size_t next = 1;  // The first is for a feed.
  for (const LinkId id : spec.inputs) wiring.links[id].ring.frames_reason = reason_for_ring(next++);
  for (const LinkId id : spec.links) wiring.links[id].ring.room_reason = reason_for_ring(next++);
  for (const std::uint32_t output : spec.outputs)
    wiring.logs[graph.log_of_output(output)].ring.room_reason = reason_for_ring(next++);
}

// A link that holds frames at a cut does not borrow: its writer may have to save them after they have been read.
void let_borrow(RingPlace& ring, std::uint32_t frames_held, LoanPlace& loans) {
  const std::size_t bytes = lines_of(ring) * kCacheLine;
  ring.borrows = frames_held == 0 && bytes <= kMostLoanBytes;
  if (ring.borrows) loans.buffer_bytes = std::max(loans.buffer_bytes, bytes);
}

// Makes the branch run on demand, and lets the links inside it borrow.
void wire_branch(const Graph& graph, const CutShape& shape, const Plan& plan, const Branch& branch, Wiring& wiring) {
  const NodeSpec& root = graph.nodes[branch.root];
  RingPlace& outlet =
      (root.links.empty() ? wiring.logs[graph.log_of_output(root.outputs[0])] : wiring.links[root.links[0]]).ring;
  BellId first = outlet.writer;
  for (const auto& [node, lag] : branch.lags) first = std::min(first, wiring.nodes[node].bell);
  outlet.branch_bells = outlet.writer - first;

  for (const auto& [node, lag] : branch.lags) {
    // In a re-run the outlet's reader may end first, and would then hold a source back for good.
    const bool is_let_through = root.links.empty() || end_of(plan, node) <= end_of(plan, graph.links[root.links[0]].to);
    wiring.nodes[node].outlet = {outlet, graph.nodes[node].inputs.empty() && is_let_through, lag};
    wiring.nodes[node].clock.pacing = Pacing::greedy;  // The clock of the outlet's reader paces the whole branch.
    for (const LinkId id : graph.nodes[node].inputs) {
      let_borrow(wiring.links[id].ring, shape.frames_held(graph.links[id]), wiring.loans);
    }
  }
}

// In the order in which a stage sees them: a feed before the links in, and outputs after the links out.
void give_rings_to_nodes(const Graph& graph, const CutShape& shape, Wiring& wiring) {
  for (const auto& [id, placed] : wiring.logs) {
    if (graph.is_feed(id)) wiring.nodes[graph.log(id).node].inputs.push_back({placed.ring});
  }
  for (auto& [node, assignment] : wiring.nodes) {
    const NodeSpec& spec = graph.nodes[node];
    for (const LinkId id : spec.inputs) {
      const LinkSpec& link = graph.links[id];
      assignment.inputs.push_back({wiring.links[id].ring, true, link.delay, 0, wiring.rest.frames_in(link)});
    }
    for (const LinkId id : spec.links) {
      const LinkSpec& link = graph.links[id];
      assignment.ports.push_back(
          {wiring.links[id].ring, true, link.delay, shape.frames_held(link), wiring.rest.frames_in(link)});
    }
    for (const std::uint32_t output : spec.outputs) {
      assignment.ports.push_back({wiring.logs[graph.log_of_output(output)].ring});
    }
  }
}

void give_rings_to_relay(const Graph& graph, const Plan& plan, Wiring& wiring) {
  for (const auto& [id, placed] : wiring.links) {
    const LinkSpec& link = graph.links[id];
    const CellId peer = plan.cell_with(wiring.nodes.contains(link.from) ? link.to : link.from);
    if (peer == wiring.relay.cell()) continue;
    const bool is_outbound = wiring.nodes.contains(link.from);
    const std::uint32_t lead = is_outbound ? link.delay : link.bound - link.delay;
    const std::uint32_t spare = is_outbound ? wiring.rest.frames_in(link) : link.bound - wiring.rest.frames_in(link);
    wiring.relay.crossings.push_back(
        {id, peer, placed.ring, plan.clock().pacing == Pacing::barrier ? 0 : lead, placed.read, spare});
    wiring.relay.cells.insert(peer);
  }
}

void add_barrier_peers(const Plan& plan, RelayJob& relay) {
  relay.barrier_root = std::ranges::min(plan.placement);
  for (const MachineId machine : plan.placement) {
    if (machine != relay.self && (machine == relay.barrier_root || relay.self == relay.barrier_root)) {
      relay.cells.insert({machine, relay.generation});
    }
  }
}

}  // namespace

Wiring::Wiring(const Graph& graph, const CutShape& shape, const Plan& plan, MachineId self,
               std::uint64_t history_budget_bytes)
    : rest(graph, shape, plan.clock()),
      relay{.run = plan.run,
            .era = plan.fenced_at,
            .generation = plan.generation,
            .self = self,
            .incarnation = plan.machines[self].incarnation} {
  if (plan.options.rerun) ceiling = 0;  // Until the coordinator says how far it may go.
  const Crowding crowding(graph, plan, self);
  const std::vector<Round> starts = stage_starts(graph, plan.options.begins());
  for (const NodeId node : depth_first_order(graph)) {  // The order in which the scheduler wants the bells.
    if (plan.cell_with(node) != relay.cell()) continue;
    nodes[node] = {plan.generation, plan.cuts[shape.part[node]], end_of(plan, node), plan.clock(),
                   kFirstNodeBell + relay.node_count++};
    nodes[node].nodes_per_core = crowding.nodes_per_core;
    nodes[node].blank = nodes[node].cut == plan.blank_cut();
    nodes[node].stage_starts = starts[node];
    nodes[node].lead = rest.lead(node);
    if (node < plan.furthest.size() && plan.has_kept_cells()) nodes[node].replays_to = plan.furthest[node];
  }
  add_rings(graph, shape, plan, *this);
  for (const auto& [link, frames] : size_histories(graph, shape, plan, self, history_budget_bytes)) {
    if (!nodes.contains(graph.links[link].from)) continue;
    links.at(link).ring.history = frames;
    links.at(link).ring.slots += frames;
  }
  for (const auto& [node, assignment] : nodes) name_reasons(graph, node, *this);
  lay_out_region(crowding, *this);
  for (const Branch& branch : crowding.branches) wire_branch(graph, shape, plan, branch, *this);
  region_bytes = loans.buffers_offset + loans.buffer_bytes * Loans::kBuffersPerCore * scheduler.cores;

  // The rings are final, and can be copied to those who use them.
  give_rings_to_nodes(graph, shape, *this);
  find_peers(graph, plan);
}

void Wiring::find_peers(const Graph& graph, const Plan& plan) {
  const MachineId self = relay.self;
  relay.crossings.clear();
  relay.peers.clear();
  relay.cells.clear();
  give_rings_to_relay(graph, plan, *this);
  if (plan.clock().pacing == Pacing::barrier && !nodes.empty()) add_barrier_peers(plan, relay);
  for (const CellId peer : relay.cells) relay.peers[peer.machine] = plan.machines[peer.machine];
  relay.rounds_per_s = plan.expected_rate(graph);
  relay.period_factor = period_factor(plan.clock());
  relay.watchers = choose_watchers(self, plan.machines[self].rack, relay.peers);
  relay.watch_period = std::max(kKeepAlivePeriod, plan.patience_with(self) / 8);
}

void Wiring::prepare(Region& region) const {
  region.header().scheduler = scheduler;
  region.header().loans = loans;
  region.header().schedule_origin_ns = kNever.count();
  region.header().ceiling = ceiling;
  for (const auto* rings : {&links, &logs}) {
    for (const auto& [id, placed] : *rings) {
      Ring ring(region, placed.ring);
      ring.start_at(placed.read);
      ring.publish_read(placed.read - placed.unread);
    }
  }
}

}  // namespace tidelock
