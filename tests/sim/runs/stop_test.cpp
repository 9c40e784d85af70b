// Following an output to the end of a run that is stopped.
#include <gmock/gmock.h>

#include "client/read_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr const char* kGraph = R"(
name = "one"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "noise", params = { seed = 1 }, machine = "m1" }]
output = [{ name = "out", from = "dish" }]
)";

struct Stop : testing::Test {
  Stop() {
    cluster.add_machines(1, {.cores = 0});  // It coordinates, and holds no log.
    world.run_for(100ms);
    cluster.add_machines(3);
    cluster.submit(parse_graph(kGraph, "one.toml", cluster.workload().catalog),
                   {.clock = {.rate = 1000}, .machines = 4});
    Process& client = world.add_computer("reader").spawn("reader");
    auto& view = client.emplace<ClusterView>(client.loop(), client.network(), client.store());
    world.run_for(1s);
    follower = &client.emplace<ReadClient>(view, 0, Rounds{0, kForever}, true);
    follow();
    world.run_for(1s);
  }

  void follow() {
    follower->next([this](const std::optional<Frames>& frames) {
      ended = !frames;
      if (ended) return;
      given = frames->end();
      follow();
    });
  }
  Computer& holder(std::size_t index) {
    const std::string& name = cluster.plan().machines[cluster.plan().logs[0].tail.ensemble.members[index].machine].name;
    return cluster.machine(name).computer();
  }
  // The head has synced rounds that no other machine has, and they may yet be saved.
  void stop_while_frozen(Computer& computer, Duration freeze) {
    Drive& third = holder(2).drive();
    third.hang(Drive::Hang::writes);
    world.after(freeze, [&third] { third.hang(Drive::Hang::nothing); });
    computer.pause_all();
    world.after(freeze, [&computer] { computer.resume_all(); });
    world.run_for(50ms);
    ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 1s));
    world.run_for(10s);
  }
  void expect_followed_to_the_end() {
    EXPECT_TRUE(ended);
    EXPECT_EQ(given, cluster.status().value().logs[0].committed);
  }

  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  ReadClient* follower = nullptr;
  Round given = 0;
  bool ended = false;
};

TEST_F(Stop, AFollowerGetsWhatIsSavedOnceAFrozenBackupHasWoken) {
  const MachineId backup = cluster.plan().logs[0].tail.ensemble.members[1].machine;
  cluster.on_new_plan = [&](const Plan&) { EXPECT_TRUE(cluster.plan().machines[backup].up); };
  stop_while_frozen(holder(1), 400ms);
  expect_followed_to_the_end();
}

TEST_F(Stop, AFollowerGetsWhatIsSavedOnceAFrozenBackupHasBeenReplaced) {
  const MachineId backup = cluster.plan().logs[0].tail.ensemble.members[1].machine;
  bool given_up = false;
  cluster.on_new_plan = [&](const Plan&) { given_up |= !cluster.plan().machines[backup].up; };
  stop_while_frozen(holder(1), 3s);
  EXPECT_TRUE(given_up);
  expect_followed_to_the_end();
}

}  // namespace
}  // namespace tidelock::sim
