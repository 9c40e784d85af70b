// Pairs of machines that both reach the coordinator, but not each other. One of each pair is set aside and treated as
// down, so the usual failover routes round the partition. It is taken back when its peer can reach it again.
// If only one side could keep the logs open, that one stays.
//
// More than two may have too much of a log or a checkpoint for the rest to do without them. So once they have lost
// their work, those are up again, but `beyond`: as if drained, and reached through the coordinator's machine.
#pragma once

#include <set>

#include "coordinator/health/roll.hpp"

namespace tidelock {

class Partitions {
 public:
  // It leaves at least two machines.
  void update(const ClusterMap& map, Roll& roll, Time now);
  // It reaches all its peers, and one cannot reach it. It may have had to stay in service.
  bool seems_deaf(MachineId id) const { return deaf_.contains(id); }
  const std::vector<MachineId>& beyond() const { return beyond_; }
  bool is_beyond(MachineId id) const { return std::ranges::binary_search(beyond_, id); }

 private:
  using Partition = std::pair<MachineId, MachineId>;
  void gather(const ClusterRecord& cluster, const Roll& roll, Time now);
  void favour_a_fit_side(std::vector<MachineId>& order, const ClusterMap& map, const Roll& roll, Time now) const;
  void exclude(const std::map<MachineId, MachineId>& set_aside, Roll& roll, Time now);

  std::map<Partition, Time> since_;
  std::set<MachineId> deaf_;
  std::map<MachineId, Time> aside_since_;
  std::vector<MachineId> beyond_;  // In order.
};

}  // namespace tidelock
