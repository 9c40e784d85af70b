// Whether an open run may be closed, and what the index is then to say of it.
#pragma once

#include "coordinator/runs/open_run.hpp"

namespace tidelock {

struct Checkup {
  bool sound = false;  // Every machine has reported, and there is nothing to mend, move or delete.
  bool in_use = false;
  bool scrubbed = false;
  std::uint64_t progress = 0;  // Changes while it is being mended.
  std::uint64_t bytes = 0;
  MachineSet holders;
  std::size_t workers = 0;  // See breadth().
};

// How widely a run can be spread over so many machines, and the racks that are up. It is checked again when this grows.
std::size_t breadth(const ClusterRecord& cluster, std::size_t workers);

// In both, `run` is null if it is not being steered.
Checkup examine(const Plan& plan, const ClusterRecord& cluster, const RunReports& reports, const OpenRun* run);
// What its logs take on all disks together.
std::uint64_t bytes_of(const Plan& plan, const OpenRun* run);

}  // namespace tidelock
