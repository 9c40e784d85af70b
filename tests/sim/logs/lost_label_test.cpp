// A folder that has lost its label still belongs to one machine. Bug 1300.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using FoldersWithoutLabels = Histories;

TEST_F(FoldersWithoutLabels, AreRefusedByOtherMachinesAndTakenByTheirOwn) {
  begin(3);
  cut_all_power();
  std::vector<Drive::Image> folders;
  for (SimMachine& each : cluster.machines()) folders.emplace_back(each.computer().drive().snapshot()).erase("label");
  const auto mount = [&](std::size_t shift) {
    cut_all_power();
    for (std::size_t i = 0; i < 3; ++i) cluster.machines()[i].computer().drive().restore(folders[(i + shift) % 3]);
    leave_on(all());
  };
  std::vector<std::string> refusals;
  for (SimMachine& each : cluster.machines())
    each.on_failure = [&](const std::string& message) { refusals.push_back(message); };

  mount(1);
  EXPECT_THAT(refusals, testing::Contains(testing::HasSubstr("belongs to machine m1, not m0")));
  EXPECT_EQ(refusals.size(), 3U);
  EXPECT_FALSE(cluster.machine("m0").computer().drive().durable("label"));
  mount(0);
  EXPECT_EQ(refusals.size(), 3U);
  EXPECT_EQ(input_of("pair"), frames({0, kCommon}, 'c'));
}

}  // namespace
}  // namespace tidelock::sim
