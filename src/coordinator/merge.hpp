// How a recovery puts one plan together from the versions that etcd and the disks have.
//
// The order in which they come does not matter, and nor does taking one twice: a deletion wins, the later order wins,
// and for each log the later epoch wins. No end is taken from a plan on trust. Every tail that was open is sealed as
// after any failure, with its members counted as restarted, unless it takes their memories to show the end.
#pragma once

#include "cluster/plan_file.hpp"

namespace tidelock {

// Closes the plan's tails and halts its nodes, for the recovery at that sequence.
void fence(Plan& plan, Sequence recovered_at);

// The file's plan with its machines numbered as in `cluster`, to which those that it lacks are added.
Plan renumbered(const PlanFile& file, ClusterRecord& cluster);

// Both must have been fenced.
void merge(Plan& plan, const Plan& other);

}  // namespace tidelock
