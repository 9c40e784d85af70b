#include "checkpoint/stretch_store.hpp"

#include <gtest/gtest.h>

#include "hunt/narrator.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

TEST(StretchStore, FindsRecordsAgainThatCouldNotBeReadAtFirst) {
  World world{1, Weather{}};
  const Narrator narrator{world, false};
  Computer& computer = world.add_computer("m0");
  Process& agent = computer.spawn("agent");
  const std::vector<std::uint32_t> fingerprints(100);
  const Snapshot record = make_record(1, 0, begin_record({0, 100}, fingerprints));
  StretchStore(agent.loop(), agent.disk(), 1, [] {}).add({record});
  world.run_for(1s);

  computer.drive().fail_reads(".rec");
  const auto& store = agent.emplace<StretchStore>(agent.loop(), agent.disk(), RunId{1}, [] {});
  world.run_for(1s);
  ASSERT_TRUE(store.loaded());
  EXPECT_FALSE(store.has(stretch_of(record.cut), record.node));
  computer.drive().fail_reads(std::nullopt);
  world.run_for(5s);
  EXPECT_TRUE(store.has(stretch_of(record.cut), record.node));
  computer.kill_all();
}

}  // namespace
}  // namespace tidelock::sim
