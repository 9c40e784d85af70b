#include <gtest/gtest.h>

#include "client/feed_client.hpp"
#include "client/read_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr const char* kFeed = R"(
name = "feed"
defaults = { frame = 4 }
node = [{ name = "dish", stage = "input", machine = "m1" }]
output = [{ name = "out", from = "dish" }]
)";

struct StaleReader : testing::Test {
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};

  std::pair<Process&, ClusterView&> client(const std::string& name) {
    Process& process = world.add_computer(name).spawn(name);
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
    world.run_for(20ms);
    return {process, view};
  }
  static FeedClient& feed(std::pair<Process&, ClusterView&> client, const std::string& frame) {
    auto& feeder = client.first.emplace<FeedClient>(client.second, 0, 0);
    feeder.on_acked = [](const Acked&) {};
    feeder.push(Buffer(frame));
    return feeder;
  }
};

// The random hunt does not reach this order of events.
TEST_F(StaleReader, NeverGetsTheBytesThatADeposedHeadDidNotAcknowledge) {
  cluster.add_machines(1);
  world.run_for(100ms);
  cluster.add_machines(3);
  ASSERT_TRUE(cluster.submit(parse_graph(kFeed, "feed.toml", cluster.workload().catalog), {.machines = 4}));
  world.run_for(1s);
  const auto [reading, view] = client("reader");
  const auto first = client("first");
  Computer& head = cluster.machines()[1].computer();
  for (const SimMachine& other : cluster.machines()) world.fabric().cut(head, other.computer());
  world.etcd().set_reachable(head, false);
  world.etcd().set_reachable(reading.computer(), false);
  feed(first, "lost");
  world.run_for(50ms);
  first.first.kill();
  world.run_for(2s);
  const FeedClient& second = feed(client("second"), "kept");
  ASSERT_TRUE(world.run_until([&] { return second.settled(); }, world.now() + 1s));

  std::string got;
  reading.emplace<ReadClient>(view, 0, Rounds{0, 1}, true).next([&](const std::optional<Frames>& frames) {
    got = Buffer::copy_of(frames->at(0)).text();
  });
  world.run_for(10s);
  world.etcd().heal_all();
  world.run_for(5s);
  EXPECT_EQ(got, "kept");
}

}  // namespace
}  // namespace tidelock::sim
