// How soon a coordinator is replaced when a graph waits for its machine, and that a sound one is not.
#include <gmock/gmock.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr const char* kPair = R"(
name = "pair"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "noise", params = { seed = 1 }, machine = "m0" },
        { name = "sum", stage = "mix", params = { seed = 2 }, machine = "m4" }]
link = [{ from = "dish", to = "sum" }]
output = [{ name = "out", from = "sum" }]
)";

// No link leaves the coordinator's machine.
constexpr const char* kApart = R"(
name = "apart"
defaults = { frame = 16 }
node = [{ name = "near", stage = "noise", params = { seed = 1 }, machine = "m0" },
        { name = "far", stage = "noise", params = { seed = 2 }, machine = "m4" }]
output = [{ name = "one", from = "near" }, { name = "other", from = "far" }]
)";

// m0 coordinates. m1 is next in turn, and has no trunk to it.
struct Site {
  explicit Site(int moment, const char* graph = kPair) : world(moment, Weather{}) {
    for (int machine = 0; machine < 6; ++machine, world.run_for(100ms)) cluster.add_machines(1);
    if (graph != nullptr) submit(graph);
    world.run_for(3s + moment * 5ms);
  }
  void submit(const char* text) {
    const Graph graph = parse_graph(text, "pair.toml", cluster.workload().catalog);
    EXPECT_TRUE(cluster.submit(graph, {.clock = {.rate = 1000}, .machines = 6}));
  }
  void cut_off_until_it_times_out(std::size_t index) {
    world.weather().longest_connection_timeout = 1s;
    world.fabric().isolate(computer(index));
    world.run_for(3s);
  }
  Computer& computer(std::size_t index) { return cluster.machines()[index].computer(); }
  std::int64_t ms_to_rewind() {
    const Time began = world.now();
    world.run_until([&] { return cluster.plan().generation > 1; }, began + 10s);
    return (world.now() - began) / 1ms;
  }

  World world;
  Narrator narrator{world, false};
  SimCluster cluster{world};
};

constexpr int kMoments = 9;  // They span the time between two pulses.

std::vector<std::int64_t> ms_to_rewind_after(void (Computer::*fault)()) {
  std::vector<std::int64_t> times;
  for (int moment = 0; moment < kMoments; ++moment) {
    Site site(moment);
    (site.computer(0).*fault)();
    times.push_back(site.ms_to_rewind());
  }
  return times;
}

TEST(Takeover, AKilledCoordinatorsPulseIsNotWatchedForLongerThanItHasBeenMissing) {
  EXPECT_THAT(ms_to_rewind_after(&Computer::kill_all), testing::Each(testing::Lt(110)));
}

TEST(Takeover, AWatcherOfTheCoordinatorsMachineDoesNotWaitForThoseThatCannotTell) {
  EXPECT_THAT(ms_to_rewind_after(&Computer::cut_power), testing::Each(testing::Lt(220)));
}

TEST(Takeover, AMachineThatIsCutOffFromASoundCoordinatorDoesNotDeposeIt) {
  for (int moment = 0; moment < kMoments; ++moment) {
    Site site(moment);
    const std::uint64_t term = site.cluster.map().history.now().term;
    site.world.fabric().cut(site.computer(0), site.computer(4));
    site.world.run_for(1s);
    EXPECT_EQ(site.cluster.map().history.now().term, term);
  }
}

// Bug 1520.
TEST(Takeover, NorIfTheCoordinatorsNodesAreLinkedToNoOthers) {
  Site site(0, kApart);
  const std::uint64_t term = site.cluster.map().history.now().term;
  site.cut_off_until_it_times_out(1);
  EXPECT_EQ(site.cluster.map().history.now().term, term);
  EXPECT_EQ(site.cluster.plan().generation, 1U);
}

TEST(Takeover, NorAsTheCoordinatorIsGivenItsFirstNodes) {
  for (int moment = 0; moment < 20; moment += 2) {  // They span the time between two slow pulses.
    Site site(moment, nullptr);
    site.cluster.add_machines(1);
    const std::uint64_t term = site.cluster.map().history.now().term;
    site.cut_off_until_it_times_out(1);
    site.submit(kPair);
    site.world.run_for(500ms);
    EXPECT_EQ(site.cluster.map().history.now().term, term);
    EXPECT_EQ(site.cluster.plan().generation, 1U);
  }
}

TEST(Takeover, NorDoesOneWhoseConnectionsAreResetAndRefused) {
  for (int moment = 0; moment < kMoments; ++moment) {
    Site site(moment);
    const std::uint64_t term = site.cluster.map().history.now().term;
    site.world.fabric().route = [](const Address& address, Lane lane) {
      return lane == Lane::control ? "nowhere:1" : address;
    };
    bool was_reset = false;
    site.world.fabric().on_delivery = [&](const Process&, const Process& to, Lane lane, const Message&) {
      if (lane != Lane::control || &to.computer() != &site.computer(1)) return;
      was_reset = true;
      well_formed(false, "a reset");
    };
    site.world.run_for(1s);
    EXPECT_TRUE(was_reset);
    EXPECT_EQ(site.cluster.map().history.now().term, term);
  }
}

}  // namespace
}  // namespace tidelock::sim
