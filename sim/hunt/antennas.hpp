// Plays the commands that a scenario's feeds name. Each start but a recording's has bytes of its own, and every
// frame says which round it was made for. A feed that has a receiver gets packets instead; see sim/cluster/sky.hpp.
#pragma once

#include "cluster/sim_cluster.hpp"
#include "cluster/sim_source.hpp"
#include "cluster/sky.hpp"
#include "hunt/referee.hpp"
#include "hunt/scenario.hpp"
#include "hunt/tally.hpp"

namespace tidelock::sim {

class Antennas {
 public:
  // Gives some of its feeds a source. The others keep their clients, whose machines draw their heads.
  static void add_sources(Scenario& scenario, Random& random);

  Antennas(SimCluster& cluster, const Scenario& scenario, Referee& referee, Tally& tally);
  void count_flags();

 private:
  void judge_frame(LogId feed, Round round, ByteView frame);
  void add_antenna(const LogSpec& feed);
  void strike_now_and_then();
  void run(const SourceJob& job, SimSource& source);
  void generate(SimSource& source, LogId feed, Round first, std::uint32_t maker);
  void send(Process& process, ClusterView& view, LogId feed, Round first, const std::weak_ptr<void>& wanted);
  Buffer frames(LogId feed, Rounds rounds, std::uint32_t maker) const;

  SimCluster& cluster_;
  const Scenario& scenario_;
  Tally& tally_;
  Random& random_;
  std::optional<Sky> sky_;
  std::vector<std::string> names_;  // Of its antennas.
  std::map<const SimMachine*, Time> deaf_until_;
  std::uint32_t starts_ = 0;
};

}  // namespace tidelock::sim
