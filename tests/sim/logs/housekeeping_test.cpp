// What keeps a long run with many failures within its means: room in the plan, trimming, and mending.
#include <gmock/gmock.h>

#include "client/feed_client.hpp"
#include "client/read_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "core/codec.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"
#include "log/file_name.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr const char* kGraph = R"(
name = "dish"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "input", machine = "m1" }]
output = [{ name = "out", from = "dish" }]
)";
constexpr LogId kFeed = 0;

struct Housekeeping : testing::Test {
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Graph graph = parse_graph(kGraph, "dish.toml", cluster.workload().catalog);
  FeedClient* feeder = nullptr;
  Acked acked;

  ClusterView& view_for(Process& process) {
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
    world.run_for(100ms);
    // As every command does, since a run that is still waiting for its machines has no logs.
    EXPECT_TRUE(world.run_until([&] { return view.plan().has_started(); }, world.now() + 1s));
    return view;
  }
  void start(AgentConfig config, Round retain = kForever) {
    cluster.add_machines(1, config);  // It starts first, and so coordinates.
    world.run_for(100ms);
    cluster.add_machines(3, config);
    ASSERT_TRUE(cluster.submit(graph, {.retain = retain, .machines = 4}));
    Process& process = world.add_computer("antenna").spawn("feed");
    feeder = &process.emplace<FeedClient>(view_for(process), kFeed, 0, kMiB);
    feeder->on_acked = [this](const Acked& latest) { acked = latest; };
  }
  bool feed(Round frames) {
    feeder->push(Buffer(std::string(16 * frames, 'x')));
    return world.run_until([&] { return feeder->settled(); }, world.now() + 5s);
  }
  const LogLayout& layout() const { return cluster.plan().logs[kFeed]; }
  SimMachine& holder(std::size_t position) {
    const MachineId id = layout().tail.ensemble.members[position].machine;
    return cluster.machine(cluster.plan().machines[id].name);
  }
  static void restart(SimMachine& machine) {
    machine.computer().cut_power();
    machine.start();
  }
};

TEST_F(Housekeeping, TrimmingGoesOnThoughNoCoordinatorLastsForTwoSeconds) {
  start({.cores = 4}, 100);
  for (int failure = 0; failure < 10; ++failure) {
    restart(cluster.machine(cluster.map().coordinator.name));
    for (const Time until = world.now() + 1900ms; world.now() < until; world.run_for(50ms)) {
      feeder->push(Buffer(std::string(std::size_t{16} * 10, 'x')));
    }
  }
  EXPECT_GT(layout().trimmed, acked.end * 3 / 4);
}

TEST_F(Housekeeping, RoundsThatAreDamagedOnAllDisksAreMendedFromTheHeadsMemory) {
  start({.cores = 4});
  // A head keeps its latest rounds only while somebody with a read-only key is reading.
  Process& process = world.add_computer("astronomer").spawn("read");
  process.may_write = false;
  auto& reader = process.emplace<ReadClient>(view_for(process), kFeed, Rounds{0, kForever}, true);
  const std::function<void(std::optional<Frames>)> read_on = [&](const std::optional<Frames>&) {
    reader.next(read_on);
  };
  reader.next(read_on);
  world.run_for(100ms);
  ASSERT_TRUE(feed(100));

  const std::string path = LogFileName{kFeed, layout().tail.epoch, 0}.path(cluster.plan().run);
  const std::string sound(holder(0).computer().drive().durable(path).value());
  for (const std::size_t position : {0, 1, 2}) holder(position).computer().drive().flip_bit(path, 4 * sound.size());
  world.weather().disk.least = 100ms;  // So that mending takes longer than deciding.
  cluster.on_new_plan = [&](const Plan&) { EXPECT_TRUE(layout().lost.empty()); };
  world.run_for(5s);
  for (const std::size_t position : {0, 1, 2}) EXPECT_TRUE(holder(position).computer().drive().durable(path) == sound);
  EXPECT_TRUE(layout().lost.empty());
}

TEST_F(Housekeeping, AMachineThatWasReplacedComesBackWithTheLastSoundCopy) {
  start({.cores = 4});
  ASSERT_TRUE(feed(100));
  world.run_for(100ms);  // The head's own disk may be the last of the three.
  SimMachine& away = holder(0);
  const std::string path = LogFileName{kFeed, layout().tail.epoch, 0}.path(cluster.plan().run);
  const std::string sound(away.computer().drive().durable(path).value());
  away.computer().cut_power();
  world.run_for(5s);
  for (SimMachine& machine : cluster.machines()) {
    Drive& drive = machine.computer().drive();
    if (&machine != &away && drive.durable(path)) drive.flip_bit(path, 4 * sound.size());
  }
  world.run_for(5s);
  ASSERT_FALSE(layout().lost.empty());

  away.start();
  world.run_for(5s);
  EXPECT_TRUE(layout().lost.empty());
  const auto has_it = [&](const SimMachine& machine) { return machine.computer().drive().durable(path) == sound; };
  EXPECT_EQ(std::ranges::count_if(cluster.machines(), has_it), 3);
}

TEST_F(Housekeeping, AnAgentRefusesAnotherMachinesFolderAndDeletesNothingInIt) {
  start({.cores = 4});
  ASSERT_TRUE(feed(100));
  SimMachine& owner = holder(0);
  const Drive::Image folder = owner.computer().drive().snapshot();
  SimMachine& stranger =
      cluster.machines().emplace_back(world.add_computer("m9"), cluster.workload(), AgentConfig{.name = "m9"});
  std::string complaint;
  stranger.on_failure = [&](const std::string& message) { complaint = message; };
  stranger.computer().drive().restore(folder);
  stranger.start();
  world.run_for(5s);
  EXPECT_THAT(complaint, HasSubstr("belongs to machine " + owner.computer().name()));
  EXPECT_TRUE(stranger.computer().drive().snapshot() == folder);
}

TEST_F(Housekeeping, TheScrubReadsNoFasterWhenFramesAreLarge) {
  std::string text = kGraph;
  graph = parse_graph(text.replace(text.find("16"), 2, "4194304, delay = 1, bound = 2"), "large.toml",
                      cluster.workload().catalog);
  start({.cores = 4});
  ASSERT_TRUE(feed(4 * kMiB / 16));
  world.run_for(1s);
  const Drive& drive = holder(1).computer().drive();
  const std::uint64_t before = drive.bytes_asked_for();
  world.run_for(5s);
  EXPECT_GT(drive.bytes_asked_for() - before, 20 * kMiB);
  EXPECT_LT(drive.bytes_asked_for() - before, 55 * kMiB);
}

TEST_F(Housekeeping, TheScrubDoesNotPileReadsOnADiskThatHangs) {
  start({.cores = 4});
  ASSERT_TRUE(feed(100));
  world.run_for(1s);
  Drive& drive = holder(1).computer().drive();
  drive.hang(Drive::Hang::everything);
  world.run_for(2200ms);  // The logs' scrub and the checkpoints' each get one read in.
  const std::uint64_t before = drive.bytes_asked_for();
  world.run_for(3s);
  EXPECT_EQ(drive.bytes_asked_for(), before);
}

}  // namespace
}  // namespace tidelock::sim
