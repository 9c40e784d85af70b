// With a retention, room is freed only as the graph reads its input and saves outputs and checkpoints. A feed that
// filled the disks with rounds that the graph has yet to read would stop that for good. So each may go only as far
// ahead of the graph as leaves room for those. A limit stands while nobody coordinates, since nothing is trimmed then.
#pragma once

#include "coordinator/runs/room_account.hpp"

namespace tidelock {

struct FeedLimits {
  // By open log: the round before which its head must stop for now. Also without a retention, which may yet be given.
  std::map<LogId, Round> ends;
  std::set<LogId> for_others;  // These stop there for the sake of other runs, which is an output's only reason.
  // Until the first feed stops for want of room, if the graph reads nothing. With no schedule, it goes by the graph's
  // rate.
  std::optional<double> seconds_of_room;
  bool are_near = false;  // Some feed will stop for want of room, on any members, before a trim could free any.
};

FeedLimits feed_limits(const Plan& plan, const RunSteering& run, const RunReports& reports, const RoomAccount& account);

}  // namespace tidelock
