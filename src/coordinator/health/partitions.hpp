// Pairs of machines that both reach the coordinator, but not each other. One of each pair is set aside and treated as
// down, so the usual failover routes round the partition. It is taken back when its peer can reach it again.
#pragma once

#include <set>

#include "cluster/report.hpp"

namespace tidelock {

class Partitions {
 public:
  // `reports` are by machine, and null for those that are silent. It leaves at least two machines.
  void update(const ClusterMap& map, const std::vector<const Report*>& reports, Time now);
  // Each machine that is set aside, with one that it is cut off from.
  const std::map<MachineId, MachineId>& set_aside() const { return set_aside_; }
  // It reaches all its peers, and one cannot reach it. It may have had to stay in service.
  bool seems_deaf(MachineId id) const { return deaf_.contains(id); }

 private:
  using Partition = std::pair<MachineId, MachineId>;
  void gather(const ClusterRecord& cluster, const std::vector<const Report*>& reports, Time now);

  std::map<Partition, Time> since_;
  std::set<MachineId> deaf_;
  std::map<MachineId, MachineId> set_aside_;
};

}  // namespace tidelock
