#include "link/relay.hpp"

#include <gtest/gtest.h>

#include "cluster/sim_memory.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

TEST(Relay, HasWorkToShareOnlyWhileItsLinksHoldMegabytes) {
  World world{1, Weather{}};
  Process& agent = world.add_computer("m0").spawn("agent");
  auto& relay = agent.emplace<Relay>(agent.loop(), agent.network());
  const auto start = [&](RunId run, std::size_t links) {
    relay.start({.run = run,
                 .region = std::make_shared<SimRegion>(4096),
                 .crossings = std::vector<Crossing>(links, {.ring = {.slots = 64, .frame_bytes = 4096}})});
  };
  start(1, 6);
  EXPECT_FALSE(relay.has_work_to_share());
  start(2, 60);
  EXPECT_TRUE(relay.has_work_to_share());
  relay.start({.run = 2});
  EXPECT_FALSE(relay.has_work_to_share());
}

}  // namespace
}  // namespace tidelock::sim
