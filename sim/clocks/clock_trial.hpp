// An experiment on the clocks: a graph runs on a simulated cluster while its nodes' speeds follow a script, and status
// is sampled as `tidelock trace` does it.
#pragma once

#include "clocks/sketch.hpp"
#include "cluster/sim_cluster.hpp"

namespace tidelock::sim {

// Over a span of time.
struct Figures {
  double rate = 0;     // Of the node that ran the fewest rounds.
  double ticks = 0;    // For each node and second.
  double stalled = 0;  // The share of ticks.
  double centred = 0;  // The share of occupancy samples in the middle half of their bound.
};

class ClockTrial {
 public:
  struct Setup {
    Sketch sketch;
    ClockSettings clock;
    std::uint64_t seed = 1;
    std::uint32_t machines = 3;
    std::uint32_t cores = 32;
    Duration one_way = 30us;
    bool fed = false;  // Its `input` nodes get their frames on schedule, through their logs.
  };

  // Nodes cost between 50 and 100 us a round, spread evenly and shuffled; each turn varies by a further 10%.
  explicit ClockTrial(const Setup& setup);

  SimCluster& cluster() { return cluster_; }
  std::vector<Duration>& costs() { return costs_; }
  const Status& status() const { return samples_.back().second; }

  // Of all calls of run_for().
  const std::string& trace() const { return trace_; }

  // From now on, each node loses its core for this share of the time, for up to `longest` at once.
  void contend(double share, Duration longest);
  // From now on, each node shares its core's hardware threads half of the time, in spells of up to `longest`.
  void share_cores(Duration longest);
  Figures run_for(Duration duration);
  // How long into the last run_for() some node's rate was last more than 5% away from the final one.
  Duration settling_time() const;

 private:
  void flicker(NodeId node, Duration usual, Duration longest);

  World world_;
  SimCluster cluster_{world_};
  std::vector<Duration> costs_;
  std::vector<std::pair<Time, Status>> samples_;
  std::string trace_;
};

// Graphs and networks that a clock was not tuned on, by name.
std::vector<std::pair<std::string, ClockTrial::Setup>> awkward_setups();

}  // namespace tidelock::sim
