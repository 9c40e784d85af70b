// What an agent tells a node.
#pragma once

#include "clock/settings.hpp"
#include "graph/graph.hpp"
#include "graph/stretch.hpp"
#include "link/relay_job.hpp"

namespace tidelock {

// Once, when the node's process starts.
struct NodeSetup {
  NodeId id = 0;
  NodeSpec spec;
  std::vector<std::size_t> input_bytes;
  std::vector<std::size_t> port_bytes;
  std::vector<Plugin> plugins;
  Round cut_offset = 0;
  // Code that came from outside this project has every replay checked against the first run, and so do its readers,
  // in case its own record is lost with its machine.
  bool audited = false;
  std::vector<std::string> writers;  // Those of its inputs that come from plugins.
  Round stride = kLongestStride;
  bool yields = false;           // It belongs to a re-run, and should get the processor after the nodes of live runs.
  std::vector<Plugin> built_in;  // As the graph has it, unless the node's program has the same code.
  TL_FIELDS(id, spec, input_bytes, port_bytes, plugins, cut_offset, audited, writers, stride, yields, built_in)

  Stretches stretches() const { return {stride, cut_offset}; }
};

// An input or a port.
struct RingEnd {
  RingPlace ring;
  bool is_link = false;        // Otherwise a feed or an output, which the agent moves to or from its log.
  std::uint32_t delay = 0;     // How far ahead of its own round the writer writes.
  std::uint32_t held = 0;      // For a port, how many frames the link holds at a cut.
  std::uint32_t rest = delay;  // How many it holds on schedule.
  TL_FIELDS(ring, is_link, delay, held, rest)
};

// For a node in a branch (agent/cell/crowding.hpp): the ring by which frames leave the branch.
struct Outlet {
  RingPlace ring;
  bool holds_back = false;  // The node is a source, and may write only what will find room there,
  Round lag = 0;            // this many rounds later.
  TL_FIELDS(ring, holds_back, lag)
};

// For each generation, with its region and the node's snapshot at the cut.
struct Assignment {
  Generation generation = 0;
  Round cut = 0;
  Round end = kForever;
  ClockSettings clock;
  BellId bell = 0;
  std::vector<RingEnd> inputs;
  std::vector<RingEnd> ports;
  double nodes_per_core = 0;
  std::optional<Outlet> outlet;
  bool blank = false;  // There is no snapshot, though the cut is not 0: the stage starts new, and its links with zeros.
  Round replays_to = 0;    // Its neighbours have gone on, so until this round it runs as fast as it can.
  Round stage_starts = 0;  // Until this round it writes zeros; see graph/late_start.hpp.
  Round lead = 0;          // See clock/rest.hpp.
  TL_FIELDS(generation, cut, end, clock, bell, inputs, ports, nodes_per_core, outlet, blank, replays_to, stage_starts,
            lead)

  // The nodes that the scheduler keeps on one core with this one.
  Bells branch() const {
    if (!outlet) return {bell, bell + 1};
    return {outlet->ring.writer - outlet->ring.branch_bells, outlet->ring.writer + 1};
  }
};

}  // namespace tidelock
