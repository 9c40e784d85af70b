// With a retention, room is freed only as the graph reads its input and saves outputs and checkpoints. A feed that
// filled the disks with rounds that the graph has yet to read would stop that for good. So each may go only as far
// ahead of the graph as leaves room for those. A limit stands while nobody coordinates, since nothing is trimmed then.
#pragma once

#include "coordinator/runs/run_steering.hpp"

namespace tidelock {

// What runs with a retention have to do with one machine's disk.
struct RoomClaim {
  double needed_bytes = 0;  // Before trimming frees as much as they write.
  double spare_bytes = 0;   // Of input that is ahead of the graph, which will be freed with no more being sent.
};
using RoomClaims = std::vector<RoomClaim>;  // By machine.

RoomClaims claims_of(const Plan& plan, const RunSteering& run);
void add_claims(RoomClaims& total, const RoomClaims& more, double times = 1);

// The disks whose room other runs need, and which a guest therefore treats as full; `before` is the last answer. There
// are none unless it has enough others to go on with.
MachineSet disks_to_go_round(const Plan& plan, const RunReports& reports, RoomClaims of_others,
                             const MachineSet& before);

// By open feed: the round before which its head must stop for now. Also without a retention, which may yet be given.
// A guest's outputs have one too.
std::map<LogId, Round> feed_limits(const Plan& plan, const RunSteering& run, const RunReports& reports,
                                   RoomClaims of_others);

// Until the first feed stops for want of room, if the graph reads nothing. With no schedule, it goes by the graph's
// rate.
std::optional<double> seconds_of_room(const Plan& plan, const RunSteering& run, const RunReports& reports);

}  // namespace tidelock
