// What a seed decides before anything runs. The graphs are small and the bounds tight, since bugs need edges, not size.
#pragma once

#include "cluster/plan.hpp"
#include "graph/catalog.hpp"
#include "world/random.hpp"

namespace tidelock::sim {

struct Scenario {
  Graph graph;
  RunOptions options;
  LogTuning tuning;
  Duration storm{};                  // How long faults go on. The run takes about as long.
  std::vector<Duration> round_cost;  // By node.
  bool rivals = false;               // Clients compete for the feeds, with different bytes.
  bool erasure = false;              // Every copy of some rounds is destroyed.
  bool lasting = false;              // One fault does not end until the run has. The others are mild.

  static Scenario draw(Random& random, const Catalog& catalog);
  std::string describe() const;
};

}  // namespace tidelock::sim
