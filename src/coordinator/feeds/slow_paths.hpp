// Finds the feeds that fall behind on the way from their senders to their quorums, and says which machine is at fault.
//
// Such a feed looks like a late antenna, but for the time that its frames take. So a feed is charged with the time that
// it loses while that is long, and is credited with what it makes up. A sender that is merely late, or that fills its
// path by going faster than the schedule, is charged nothing.
#pragma once

#include <set>

#include "coordinator/facts/run_reports.hpp"
#include "coordinator/feeds/lost_time.hpp"

namespace tidelock {

// Its commits wait for room, or for members that are away, which says nothing of its head's network.
bool is_kept_waiting(const Tail& tail, const RunReports& reports);

// Those that have been set aside, and whose feeds still queue on their way. They are not to be given work yet.
std::vector<MachineId> senders_catching_up(const Plan& plan, const RunReports& reports);

class SlowPaths {
 public:
  // `rate` is what each feed should make. Gives nobody unless most feeds keep up.
  std::set<MachineId> update(const Plan& plan, const RunReports& reports, double rate, Time now);

 private:
  struct Feed {
    MachineId head = kNoMachine;
    Round committed = 0;
    Time committed_at{};
    Time advanced_at = -kNever;
    LostTime lost;
    Time blamed_head_at = -kNever;
    Time moved_at = -kNever;  // Away from a head that it had blamed. It is renewed for as long as that has not helped.

    void charge(const Holding& holding, bool is_slow, double rate, Time now);
    MachineId blame(MachineId sender, const RunReports& reports, double usual_trip_us, Time now);
  };

  std::vector<Feed> feeds_;
};

}  // namespace tidelock
