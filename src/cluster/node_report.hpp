// What an agent reports of its nodes and their links.
#pragma once

#include "cluster/hangs.hpp"
#include "cluster/peaks.hpp"
#include "graph/graph.hpp"
#include "link/relay_job.hpp"
#include "node/control_block.hpp"

namespace tidelock {

struct NodeReport {
  NodeId node = 0;
  int pid = 0;
  std::uint32_t processes = 0;
  Generation generation = 0;
  Round round = 0;
  std::uint64_t ticks = 0;
  std::uint64_t stalled_ticks = 0;
  float rate = 0;      // Rounds per second, just now.
  float capacity = 0;  // What that would be if it never had to wait.
  Hold hold = Hold::none;
  std::uint32_t held_by = 0;
  bool frozen = false;
  std::uint32_t deaths =
      0;  // One after another with no progress, once there are so many that its restarts are delayed.
  Steering steering = Steering::starting;
  std::optional<Hangs> hangs;
  bool kept = false;  // Its cell began before that generation.
  TL_FIELDS(node, pid, processes, generation, round, ticks, stalled_ticks, rate, capacity, hold, held_by, frozen,
            deaths, steering, hangs, kept)
};

// From the writers' machine, which counts a frame until the credit for it has come back.
struct LinkReport {
  std::map<NodeId, ByPort> occupancies;
  Peaks peaks;
  TL_FIELDS(occupancies, peaks)
};

// Links are reported only so often, which bounds what they cost the coordinator however many there are. Up to 1,250 are
// in every report.
inline Duration link_report_period(const Graph& graph) { return 20us * graph.links.size(); }

}  // namespace tidelock
