#include "checkpoint/checkpoint_store.hpp"

#include <gtest/gtest.h>

#include "hunt/narrator.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

// Bug 1981.
TEST(CheckpointStore, WhatADamagedFileStillHasIsNotReplacedByACopyThatHasRottedInMemory) {
  World world{1, Weather{}};
  const Narrator narrator{world, false};
  Computer& computer = world.add_computer("m0");
  Process& agent = computer.spawn("agent");
  auto& throttle = agent.emplace<Throttle>(agent.loop());
  const auto open = [&]() -> CheckpointStore& {
    return agent.emplace<CheckpointStore>(agent.loop(), agent.disk(), throttle, RunId{1}, [] {});
  };
  std::vector<std::byte> small(100);
  const std::vector<std::byte> large(2 * kMiB);
  CheckpointStore& store = open();
  store.add({8, 0, checksum(small), Buffer(nullptr, small)});
  store.add({8, 1, checksum(large), Buffer(nullptr, large)});
  store.persist(8, {0, 1}, false);
  world.run_for(1s);

  small[0] = std::byte{1};
  const auto file = [&] { return agent.disk().list(CheckpointStore::folder(1)).at(0); };
  computer.drive().flip_bit(CheckpointStore::folder(1) + "/" + file().name, 8 * kMiB);
  world.run_for(2s);
  EXPECT_LT(file().size, kMiB);
  const CheckpointStore& later = open();
  world.run_for(1s);
  EXPECT_NE(later.find(8, NodeId{0}), nullptr);
  computer.kill_all();
}

}  // namespace
}  // namespace tidelock::sim
