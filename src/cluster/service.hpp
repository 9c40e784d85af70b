// The machines that a cluster counts on, and the racks that they stand in.
#pragma once

#include "cluster/cluster_map.hpp"
#include "core/racks.hpp"

namespace tidelock {

// Whether it would take work if it were up and well.
inline bool is_in_service(const ClusterRecord& cluster, MachineId id) {
  return cluster.machines[id].cores > 0 && cluster.standing(id) == Standing::in_service;
}

inline Racks racks_of(const ClusterRecord& cluster) {
  std::vector<Racks::Site> sites;
  sites.reserve(cluster.machines.size());
  for (MachineId id = 0; id < cluster.machines.size(); ++id)
    sites.push_back({cluster.machines[id].name, cluster.machines[id].rack, is_in_service(cluster, id)});
  return Racks(sites);
}

}  // namespace tidelock
