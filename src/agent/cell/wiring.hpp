// Lays out the region of one cell: a ring for every link, feed and output that touches its nodes.
#pragma once

#include "clock/rest.hpp"
#include "cluster/plan.hpp"
#include "graph/cut.hpp"
#include "node/assignment.hpp"

namespace tidelock {

struct Wiring {
  struct Placed {
    RingPlace ring;
    Round read = 0;    // Where both its counters start,
    Round unread = 0;  // unless a reader that has gone on may still have so many of the earlier frames.
  };

  // Of the cell that begins on `self` in the plan's generation.
  Wiring(const Graph& graph, const CutShape& shape, const Plan& plan, MachineId self,
         std::uint64_t history_budget_bytes = 0);
  // Leads the links to where their other ends are now.
  void find_peers(const Graph& graph, const Plan& plan);
  // Writes the header and the counters of a new region.
  void prepare(Region& region) const;

  Rest rest;
  std::size_t region_bytes = 0;
  Round ceiling = kForever;
  SchedulerPlace scheduler;
  LoanPlace loans;
  std::map<LinkId, Placed> links;
  std::map<LogId, Placed> logs;
  std::map<NodeId, Assignment> nodes;
  RelayJob relay;  // All but its region.
};

}  // namespace tidelock
