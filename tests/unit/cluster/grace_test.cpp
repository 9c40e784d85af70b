#include "cluster/grace.hpp"

#include <gtest/gtest.h>

namespace tidelock {
namespace {

TEST(Grace, IsGivenForHundredsOfLogsOnlyWhereFewMachinesHoldThem) {
  ClusterMap map;
  map.runs[1].state = RunState::running;
  map.runs[1].logs.resize(512);
  map.machines.resize(8);
  EXPECT_EQ(grace_for_logs(map), 576ms);
  map.machines.resize(40);
  EXPECT_EQ(grace_for_logs(map), 0ms);
}

}  // namespace
}  // namespace tidelock
