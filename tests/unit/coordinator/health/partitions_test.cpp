#include "coordinator/health/partitions.hpp"

#include <gtest/gtest.h>

#include "cluster/plan.hpp"

namespace tidelock {
namespace {

// Machines 1 and 2 should both hold a segment, and cannot reach each other.
MachineId set_aside_when_only(MachineId has_it) {
  Plan plan;
  std::array<Report, 4> reports;
  for (MachineId id = 0; id < reports.size(); ++id) {
    reports[id].machine =
        plan.machines.emplace_back(Machine{.name = std::to_string(id), .incarnation = id + 1, .up = true});
  }
  plan.logs.push_back({.sealed = {{0, {0, 100}, {{1}, {2}}}}});
  reports[1].unreachable = {reports[2].machine.incarnation};
  reports[2].unreachable = {reports[1].machine.incarnation};
  reports[has_it].runs[plan.run].holdings.push_back({.copies = {{}}});
  reports[has_it].runs[plan.run].holdings[0].copies[0].rounds.add({0, 100});

  const ClusterMap map{{.machines = plan.machines}, {{plan.run, plan}}};
  Partitions partitions;
  Roll roll({&reports[0], &reports[1], &reports[2], &reports[3]});
  for (const Time now : {0s, 2s}) partitions.update(map, roll, now);
  return roll.present() == 3 ? std::ranges::find(roll, nullptr) - roll.begin() : kNoMachine;
}

TEST(Partitions, KeepTheMachineThatHasTheOnlyCopy) {
  EXPECT_EQ(set_aside_when_only(1), 2);
  EXPECT_EQ(set_aside_when_only(2), 1);
}

}  // namespace
}  // namespace tidelock
