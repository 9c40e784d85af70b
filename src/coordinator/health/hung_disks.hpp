// Machines that still report, but whose disk has stopped answering. Such a one is set aside and treated as down, so the
// usual failover routes round it. It is taken back as soon as its disk answers, so one that is merely slow is not lost.
//
// A hung disk and an overloaded one look alike, and fewer machines would only make overload worse. But disks hang one
// at a time and are overloaded together, so a disk is given seconds if it is slow alone, and a minute in company.
#pragma once

#include "coordinator/health/roll.hpp"

namespace tidelock {

class HungDisks {
 public:
  static constexpr Duration kLeastPatience = 5s;

  // It leaves at least two machines that take work.
  void update(const ClusterRecord& cluster, Roll& roll, Time now);

 private:
  struct Record {
    Time slow_until{};                   // Some time after it was last seen to be, since a slow disk has quick moments.
    Duration patience = kLeastPatience;  // Doubles whenever the disk answers after all, so that it cannot come and go.
    Time taken_back_at{};
    bool is_hung = false;
  };

  std::vector<Record> records_;  // By machine.
};

}  // namespace tidelock
