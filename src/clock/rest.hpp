// Where a graph rests while it keeps to its schedule.
//
// If every node is in the same round, each link holds its delay, and a frame spends that long there. But only a link's
// bound has to be deep, for its writer to go on through a stumble. So for a lower latency a node's rounds come due
// earlier than its writers', by its **lead**, and the links between them hold less. No frame changes its round.
#pragma once

#include "clock/settings.hpp"
#include "graph/cut.hpp"

namespace tidelock {

class Rest {
 public:
  Rest(const Graph& graph, const CutShape& shape, const ClockSettings& clock);

  // By how many rounds the node runs ahead of the schedule. A source has none.
  Round lead(NodeId node) const { return leads_[node]; }
  std::uint32_t frames_in(const LinkSpec& link) const {
    return static_cast<std::uint32_t>(leads_[link.from] + link.delay - leads_[link.to]);
  }
  // The least of any output's node, or without outputs 0.
  Round lead_of_outputs(const Graph& graph) const;
  // The latest round that must have come due, for the nodes to have reached these.
  Round due_by(const std::vector<Round>& rounds) const;

 private:
  std::vector<Round> leads_;
};

// For ClockSettings: what is asked for, but no more than the graph has when each link holds its delay. That is also the
// default. A run with no schedule is given that of the graph's own rate, for its batches. Throws BadInput.
std::uint32_t choose_latency_ms(const Graph& graph, double rate, std::optional<double> asked_s);

}  // namespace tidelock
