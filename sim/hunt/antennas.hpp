// Plays the commands that a scenario's feeds name. Each start but a recording's has bytes of its own, and every
// frame says which round it was made for.
#pragma once

#include "cluster/sim_cluster.hpp"
#include "cluster/sim_source.hpp"
#include "hunt/scenario.hpp"
#include "hunt/tally.hpp"

namespace tidelock::sim {

class Antennas {
 public:
  // Gives some of its feeds a source. The others keep their clients, whose machines draw their heads.
  static void add_sources(Scenario& scenario, Random& random);
  // Of a frame that is in the log of such a feed.
  static void check_frame(Round round, ByteView frame);

  Antennas(SimCluster& cluster, const Scenario& scenario, Tally& tally);

 private:
  void run(const SourceJob& job, SimSource& source);
  void generate(SimSource& source, LogId feed, Round first, std::uint32_t maker);
  void receive(Process& process, ClusterView& view, LogId feed, Round first, const std::weak_ptr<void>& wanted);
  Buffer frames(LogId feed, Rounds rounds, std::uint32_t maker) const;

  SimCluster& cluster_;
  const Scenario& scenario_;
  Tally& tally_;
  Random& random_;
  std::uint32_t starts_ = 0;
};

}  // namespace tidelock::sim
