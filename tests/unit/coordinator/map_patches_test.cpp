#include "coordinator/map_patches.hpp"

#include <gtest/gtest.h>

#include <random>

#include "cluster/cluster_map.hpp"
#include "core/codec.hpp"

namespace tidelock {
namespace {

Plan large_plan() {
  std::mt19937_64 random;
  Plan plan;
  for (int id = 0; id < 600; ++id) plan.machines.push_back({"m" + std::to_string(id), "host:7000", random(), random()});
  for (MachineId id = 0; id < 513; ++id)
    plan.logs.push_back({.tail = {.ensemble = {{plan.member(id), plan.member(id + 1)}}}});
  return plan;
}

Buffer encode_with_machines(const Plan& plan) { return encode_map({{.machines = plan.machines}, {{1, plan}}}); }

TEST(MapPatches, AFailureAmongHundredsOfMachinesCostsEachOfThemAFewBytes) {
  Plan plan = large_plan();
  const Buffer before = encode_with_machines(plan);
  MapPatches patches({{1}, before});
  plan.machines[7].up = !plan.machines[7].up;
  plan.logs[300].sealed.push_back({0, {0, 123'456}, {{7}, {8}}});
  patches.follow({{5}, encode_with_machines(plan)});

  const auto [base, patch] = patches.from(1);
  EXPECT_EQ(base.sequence, 1);
  EXPECT_LT(patch.size(), before.size() / 100);
  EXPECT_EQ(apply_patch(before, patch, kMiB).text(), encode_with_machines(plan).text());
}

TEST(MapPatches, AnAgentThatHasMissedAMapGetsAllOfTheNext) {
  MapPatches patches({{1}, Buffer("one")});
  patches.follow({{2}, Buffer("two")});
  patches.follow({{3}, Buffer("three")});
  const auto [base, patch] = patches.from(1);
  EXPECT_EQ(base.sequence, 0);
  EXPECT_EQ(apply_patch({}, patch, kMiB).text(), "three");
}

TEST(MapPatches, APatchIsRefusedIfItIsForOtherBytesOrGivesTooMuch) {
  Plan plan = large_plan();
  const Buffer before = encode_with_machines(plan);
  const Buffer patch = make_patch(before, encode_with_machines(plan));
  plan.machines[7].up = !plan.machines[7].up;
  EXPECT_THROW(apply_patch(encode_with_machines(plan), patch, kMiB), Malformed);
  EXPECT_THROW(apply_patch(before, patch, before.size() - 1), Malformed);
  EXPECT_THROW(apply_patch(before, Buffer("noise"), kMiB), Malformed);
}

}  // namespace
}  // namespace tidelock
