#include "linux/os/core_times.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace tidelock {
namespace {

namespace fs = std::filesystem;

struct CoreTimesTest : testing::Test {
  const fs::path root = fs::path(testing::TempDir()) / ("core_times_" + std::to_string(getpid()));

  CoreTimesTest() {
    write("proc/stat",
          "cpu  900 900 900 900 900 900 900 900 0 0\n"
          "cpu0 100 0 50 999 999 10 40 300 0 0\n"
          "cpu1 700 0 0 999 0 0 0 700 0 0\n"
          "cpu10 100 0 0 999 0 0 0 100 0 0\n"
          "intr 1 2 3\n");
  }
  ~CoreTimesTest() override { fs::remove_all(root); }
  void write(const std::string& path, const std::string& text) const {
    fs::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  }
};

TEST_F(CoreTimesTest, CountsOnlyTheCoresThatItMayUse) {
  const CoreTimes times = core_times_of({0, 10}, root);
  EXPECT_EQ(times.cores, 2);
  EXPECT_EQ(times.quota, 2);
  EXPECT_DOUBLE_EQ(times.busy_s, 3);
  EXPECT_DOUBLE_EQ(times.stolen_s, 4);
}

TEST_F(CoreTimesTest, TakesTheLeastQuotaOfItsGroups) {
  write("proc/self/cgroup", "0::/slice/agent\n");
  write("sys/fs/cgroup/slice/agent/cpu.max", "max 100000\n");
  write("sys/fs/cgroup/slice/cpu.max", "150000 100000\n");
  write("sys/fs/cgroup/slice/cpu.stat", "usage_usec 7000000\nuser_usec 1\n");
  const CoreTimes times = core_times_of({0, 1, 10}, root);
  EXPECT_EQ(times.cores, 3);
  EXPECT_EQ(times.quota, 1.5);
  EXPECT_EQ(times.busy_s, 7);
}

TEST_F(CoreTimesTest, ReadsTheOlderControlGroupsToo) {
  write("proc/self/cgroup", "5:cpuset:/other\n3:cpu,cpuacct:/job\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  write("sys/fs/cgroup/cpu/job/cpu.cfs_quota_us", "50000\n");
  write("sys/fs/cgroup/cpu/job/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(core_times_of({0, 1}, root).quota, 0.5);
}

}  // namespace
}  // namespace tidelock
