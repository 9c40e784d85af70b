// Finds the head whose network holds a log back, where there may be no other head to compare it with.
//
// Its frames wait for their quorum long after its own disk has them, no member's disk, cores or network explain that,
// and the log loses time. All the machines' networks may be that slow, so a move that does not help is not repeated.
#pragma once

#include "coordinator/facts/run_reports.hpp"
#include "coordinator/feeds/lost_time.hpp"

namespace tidelock {

class SlowHeads {
 public:
  // `rate` is what each log should make. Gives kNoMachine unless exactly one head is slow.
  MachineId update(const Plan& plan, const RunReports& reports, double rate, Time now);

 private:
  // A lap lasts until all that the head had synced at its start is committed.
  struct Lap {
    Duration took{};
    Duration excuse{};  // The longest that a member's disk or agent stood meanwhile.
  };
  struct Log {
    MachineId head = kNoMachine;
    Round committed = 0;
    Time advanced_at{};
    Round lap_end = 0;
    Time lap_began{};
    Lap lap;
    Lap last_lap;
    LostTime lost;

    void follow(const Holding& holding, const Tail& tail, const RunReports& reports, double rate, Time now);
    bool waits() const;
    bool waits_for_the_network() const;
  };

  std::vector<Log> logs_;
  MachineId blamed_ = kNoMachine;
  Time troubled_at_ = -kNever;  // When frames last waited long at any head.
};

}  // namespace tidelock
