#include "agent/cell/pumps.hpp"

#include <gtest/gtest.h>

#include "cluster/sim_memory.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

TEST(FeedPump, WaitsIdlyAtALostRoundHoweverOftenItWasWoken) {
  Directory directory{.run = 1, .logs = {{.is_feed = true, .frame_bytes = 16}}};
  directory.logs[0].lost.add({0, 1});
  const auto region = std::make_shared<SimRegion>(4 * kKiB);
  const RingPlace ring{.counters_offset = kKiB, .slots_offset = 2 * kKiB, .slots = 2, .frame_bytes = 16};
  World world{1, Weather{}};
  Process& agent = world.add_computer("m0").spawn("agent");
  auto& feed = agent.emplace<FeedPump>(LogAccess{agent.loop(), agent.network(), directory}, 0, region, ring, kForever);
  for (; world.now() < 1s; world.run_for(1ms)) feed.pump();

  world.run_for(2s);
  const std::uint64_t before = world.events();
  world.run_for(1s);
  EXPECT_LT(world.events() - before, 10U);
}

}  // namespace
}  // namespace tidelock::sim
