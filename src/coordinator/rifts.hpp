// Pairs of machines that both reach the coordinator, but not each other. One of each pair is set aside and treated as
// down, so the usual failover routes round the rift. It is taken back when its peer can reach it again.
#pragma once

#include <set>

#include "cluster/report.hpp"

namespace tidelock {

class Rifts {
 public:
  // `reports` are by machine, and null for those that are silent. It leaves at least two machines.
  void update(const Plan& plan, const std::vector<const Report*>& reports, Time now);
  // Each machine that is set aside, with one that it is cut off from.
  const std::map<MachineId, MachineId>& set_aside() const { return set_aside_; }

 private:
  using Rift = std::pair<MachineId, MachineId>;
  std::set<MachineId> gather(const std::vector<const Report*>& reports, Time now);  // Gives those complained of.

  std::map<Rift, Time> since_;
  std::map<MachineId, MachineId> set_aside_;
};

}  // namespace tidelock
