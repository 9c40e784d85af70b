// What must come about once the faults have stopped, and the one thing that a person may have to do for it.
#pragma once

#include "hunt/nemesis.hpp"

namespace tidelock::sim {

class Aftermath {
 public:
  Aftermath(SimCluster& cluster, const Scenario& scenario, const Referee& referee, Clients& clients,
            const Nemesis& nemesis, Tally& tally)
      : cluster_(cluster),
        scenario_(scenario),
        referee_(referee),
        clients_(clients),
        nemesis_(nemesis),
        tally_(tally) {}

  // Why the run cannot be called finished and mended yet, or nothing once it can.
  std::string still_awaited() const;
  void act_as_operator();
  void read_back(LogId log);

 private:
  const Plan& plan() const { return cluster_.plan(); }
  bool is_gone(MachineId id) const { return nemesis_.is_gone(plan().machines[id].name); }
  RoundSet in_doubt(const LogLayout& layout, const RoundSet& no_copy) const;

  SimCluster& cluster_;
  const Scenario& scenario_;
  const Referee& referee_;
  Clients& clients_;
  const Nemesis& nemesis_;
  Tally& tally_;
};

}  // namespace tidelock::sim
