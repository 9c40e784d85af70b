// A machine that was set aside is taken back as soon as its absence costs more than it can gain.
#include <gtest/gtest.h>

#include "coordinator/health/stragglers.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

struct NeededStraggler : testing::Test {
  static constexpr MachineId kSlow = 1;

  World world{1, Weather{}};
  ClusterMap map;
  std::array<Report, 3> reports;
  Stragglers stragglers{world.add_computer("m0").spawn("agent").loop(), map};

  void SetUp() override {
    for (Report& report : reports) {
      report.machine.name = std::to_string(map.machines.size());
      report.machine.cores = 1;
      report.machine.up = true;
      map.machines.push_back(report.machine);
    }
    map.runs[1].state = RunState::running;
    stragglers.accuse({kSlow, Symptom::network});
    ASSERT_TRUE(is_set_aside_among(3));
    ASSERT_TRUE(is_set_aside_among(3));
  }
  bool is_set_aside_among(std::size_t heard) {
    std::vector<const Report*> latest(reports.size());
    for (std::size_t id = 0; id < heard; ++id) latest[id] = &reports.at(id);
    Roll roll(latest);
    stragglers.update(map, roll, false);
    return map.percent_kept(kSlow) == 0;
  }
};

// That coordinator would give way to one on the other side of a cut, which would do the same.
TEST_F(NeededStraggler, IsTakenBackAtOnceByACoordinatorThatHearsNobodyElse) { EXPECT_FALSE(is_set_aside_among(2)); }

TEST_F(NeededStraggler, IsTakenBackForItsCopiesOnceNoRunIsUnderWay) {
  map.runs[1].state = RunState::done;
  EXPECT_FALSE(is_set_aside_among(3));
}

}  // namespace
}  // namespace tidelock::sim
