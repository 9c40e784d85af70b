#include "agent/folder/carry_over.hpp"

#include <gtest/gtest.h>

#include "checkpoint/stretch_store.hpp"
#include "cluster/workload.hpp"
#include "graph/graph_file.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr const char* kGraph = R"(
defaults = { frame = 4 }
node = [{ name = "dish", stage = "input" }]
output = [{ name = "out", from = "dish" }]
)";

Plan history(std::uint32_t opener) {
  Plan plan{{.run = 1, .logs = {{.is_feed = true, .tail = {.epoch = make_epoch(0, opener)}}}}};
  plan.version = {5, opener};
  plan.stride = 100;
  return plan;
}

TEST(CarryOver, DropsARecordOfTheOtherHistoryThatWasStillBeingWritten) {
  World world(1, Weather{});
  const Graph graph = parse_graph(kGraph, "feed.toml", Workload().catalog);
  Computer& computer = world.add_computer("m0");
  Process& agent = computer.spawn("agent");
  computer.drive().hang(Drive::Hang::writes);
  const std::vector<std::uint32_t> fingerprints(100);
  StretchStore(agent.loop(), agent.disk(), 1, [] {}).add({make_record(1, 0, begin_record({0, 100}, fingerprints))});

  bool is_done = false;
  agent.emplace<CarryOver>(agent.loop(), agent.disk(), history(1), history(2), history(2), graph,
                           [&] { is_done = true; });
  world.run_for(1s);
  computer.drive().hang(Drive::Hang::nothing);
  world.run_for(1s);
  EXPECT_TRUE(is_done);
  EXPECT_TRUE(agent.disk().list(StretchStore::folder(1)).empty());
}

}  // namespace
}  // namespace tidelock::sim
