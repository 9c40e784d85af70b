// What all the simulated machines of a cluster share: the stages, how long their rounds take, and who is watching.
#pragma once

#include "checkpoint/snapshot.hpp"
#include "graph/catalog.hpp"
#include "graph/reference_run.hpp"
#include "node/assignment.hpp"
#include "node/host.hpp"
#include "world/weather.hpp"

namespace tidelock::sim {

class Process;
class SimSource;

struct Workload {
  Catalog catalog = built_in_stages();
  // Asked at every turn, so a node's speed can change over time.
  std::function<Duration(NodeId)> round_cost = [](NodeId) { return 10us; };
  Latency wake_up{5us, 10us};  // From a bell or a timer to the sleeper's next instruction.
  Latency process_start{1ms, 2ms};
  std::uint64_t history_budget_bytes = 4 * kMiB;
  FeedSource synthetic;  // What is sent under --synthetic.
  // Plays the command of any other source.
  std::function<void(const SourceJob&, SimSource&)> run_source;

  // An input node has read this frame of its feed.
  std::function<void(NodeId, Round, ByteView frame)> on_input;
  // A node is about to hand this to its agent, which keeps the same memory.
  std::function<void(Snapshot&)> on_snapshot;
  // The node has run all rounds below `round` in the cell of that assignment.
  std::function<void(NodeId, const Assignment&, Round round)> on_turn;
};

}  // namespace tidelock::sim
