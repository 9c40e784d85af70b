// Finds the feeds that fall behind on the way from their senders to their heads, and says which end is at fault.
//
// To its head such a feed looks like a late antenna, but for the round trip. So a feed is charged with the time that it
// loses while that is long, and is credited with what it makes up. A sender that is merely late, or that fills its path
// by going faster than the schedule, is charged nothing.
#pragma once

#include <set>

#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

// Those that have been set aside, and whose feeds still queue on their way. They are not to be given work yet.
std::vector<MachineId> senders_catching_up(const Plan& plan, const RunReports& reports);

class SlowPaths {
 public:
  // `rate` is what each feed should make. Gives nobody if most feeds are slow.
  std::set<MachineId> update(const Plan& plan, const RunReports& reports, double rate, Time now);

 private:
  struct Feed {
    MachineId head = kNoMachine;
    Round committed = 0;
    Time committed_at{};
    Duration lost{};
    Time blamed_head_at = -kNever;
    Time moved_at = -kNever;  // Away from a head that it had blamed. It is renewed for as long as that has not helped.

    void charge(const Holding& holding, double rate, Time now);
    MachineId blame(MachineId sender, const RunReports& reports, double usual_trip_us, Time now);
  };

  std::vector<Feed> feeds_;
};

}  // namespace tidelock
