// An output whose two machines go away, in a cluster that has others to spare.
#include <gmock/gmock.h>

#include "client/feed_client.hpp"
#include "client/read_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"
#include "log/file_name.hpp"

namespace tidelock::sim {
namespace {

constexpr Round kDelay = 32;
constexpr const char* kGraph = R"(
name = "pair"
defaults = {{ frame = 16 }}
node = [{{ name = "dish", {}, machine = "m1" }},
        {{ name = "sum", stage = "mix", params = {{ seed = 2 }}, machine = "m2" }}]
link = [{{ from = "dish", to = "sum" }}]
output = [{{ name = "out", from = "sum" }}]
)";
constexpr const char* kFed = "stage = 'input'";
constexpr const char* kUnfed = "stage = 'noise', params = { seed = 1 }";

struct CatchUp : testing::Test {
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Computer& console = world.add_computer("clients");
  std::vector<Member> old_members;

  // Without a schedule, the nodes' own speed sets the pace.
  void start(const char* source, double rate = 1000, Round rounds = kForever) {
    if (rate == 0) cluster.workload().round_cost = [](NodeId) { return 500us; };
    cluster.add_machines(7);
    const std::string text = fmt::format(kGraph, source);
    ASSERT_TRUE(cluster.submit(parse_graph(text, "pair.toml", cluster.workload().catalog),
                               {.rounds = rounds, .clock = {.rate = rate}, .machines = 7}));
    world.run_for(500ms);
    old_members = output().tail.ensemble.members;
  }
  const LogLayout& output() const { return cluster.plan().logs.back(); }
  Round saved() { return cluster.status().value().logs.back().committed; }
  SimMachine& holder(std::size_t index) {
    const std::string& name = cluster.plan().machines[old_members[index].machine].name;
    return *std::ranges::find(cluster.machines(), name, [](SimMachine& each) { return each.computer().name(); });
  }
  void lose_all() {
    for (std::size_t index = 0; index < old_members.size(); ++index) holder(index).computer().cut_power();
  }
  std::pair<Process&, ClusterView&> client() {
    Process& process = console.spawn("client");
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
    world.run_until([&] { return !view.plan().logs.empty(); }, world.now() + 1s);
    return {process, view};
  }
  void feed(Rounds rounds) {
    const auto [process, view] = client();
    auto& feeder = process.emplace<FeedClient>(view, 0, rounds.first, kMiB);
    feeder.on_acked = [](const Acked&) {};
    feeder.push(Buffer(std::string(rounds.count() * 16, 'x')));
  }
  // Whether a read that does not follow takes `round` for the end, or beyond it.
  bool read_ends_at(Round round) {
    const auto [process, view] = client();
    bool ended = false;
    process.on_failure = [](const std::string&) {};
    process.emplace<ReadClient>(view, cluster.plan().logs.size() - 1, Rounds{round, kForever}, false)
        .next([&](const std::optional<Frames>& frames) { ended = !frames; });
    world.run_for(5s);
    process.kill();
    return ended;
  }
};

TEST_F(CatchUp, AnOutputWhoseMachinesAreGoneIsMadeAgainAsFarAsItsInputGoes) {
  start(kFed);
  feed({0, 2000});
  world.run_for(1s);
  lose_all();
  world.run_for(5s);
  EXPECT_EQ(saved(), 2000 + kDelay);
  EXPECT_TRUE(read_ends_at(2000 + kDelay));
  EXPECT_TRUE(cluster.status()->logs.back().no_copy.empty());
}

TEST_F(CatchUp, APlainReadWaitsForAsLongAsTheOutputGetsNearerToItsCeiling) {
  constexpr Round kLast = 60'000;  // Half a minute's work.
  start(kUnfed, 0, kLast);
  lose_all();
  ASSERT_TRUE(world.run_until([&] { return output().least_sure_end() == kLast; }, world.now() + 10s));

  const auto [process, view] = client();
  std::optional<std::string> failure;
  bool has_ended = false;
  process.on_failure = [&](const std::string& message) { failure = message; };
  auto& reader = process.emplace<ReadClient>(view, 0, Rounds{0, kForever}, false);
  const std::function<void(std::optional<Frames>)> take = [&](const std::optional<Frames>& frames) {
    has_ended = !frames;
    if (frames) reader.next(take);
  };
  reader.next(take);
  world.run_until([&] { return has_ended || failure; }, world.now() + 60s);
  ASSERT_EQ(failure, std::nullopt);
  EXPECT_TRUE(has_ended);
  EXPECT_EQ(reader.position(), kLast);
  process.kill();
}

// No timer may set the pace. Bug: 758
TEST_F(CatchUp, AnUnpacedRunCatchesUpAt50000RoundsASecond) {
  constexpr Round kLast = 100'000;
  bool is_fast = false;
  start(kUnfed, 0, kLast);
  cluster.workload().round_cost = [&](NodeId) { return is_fast ? 1us : 500us; };
  lose_all();
  ASSERT_TRUE(world.run_until([&] { return output().least_sure_end() == kLast; }, world.now() + 10s));
  ASSERT_LT(saved(), kLast / 10);
  is_fast = true;
  world.run_for(1800ms);
  EXPECT_EQ(saved(), kLast);
}

TEST_F(CatchUp, ARestartedHolderHandsOnWhatItHasWithoutItsPartner) {
  start(kFed);
  feed({0, 2000});
  world.run_for(1s);
  lose_all();
  holder(1).start();
  world.run_for(5s);
  EXPECT_EQ(saved(), 2000 + kDelay);
  EXPECT_TRUE(cluster.status()->logs.back().no_copy.empty());
}

TEST_F(CatchUp, ARoundThatHasDecayedOnTheOnlyFollowerThatHadItIsMadeAgainWithoutTheHead) {
  start(kUnfed);
  world.fabric().cut(holder(0).computer(), holder(2).computer());
  holder(0).computer().drive().hang(Drive::Hang::writes);
  world.run_for(50ms);
  holder(0).computer().cut_power();
  world.run_for(10ms);
  Drive& drive = holder(1).computer().drive();
  for (const auto& [path, bytes] : drive.snapshot()) {
    if (LogFileName::parse(path.substr(path.rfind('/') + 1))) drive.flip_bit(path, 8 * bytes.size() - 1);
  }
  ASSERT_TRUE(world.run_until([&] { return !output().sealed.empty(); }, world.now() + 10s));
  const Round decayed = output().tail.first;
  EXPECT_GT(output().least_sure_end(), decayed);
  world.run_for(10s);
  EXPECT_GT(saved(), decayed + 9000);
  EXPECT_FALSE(output().catching_up());
  EXPECT_TRUE(output().lost.empty());
}

TEST_F(CatchUp, NoReadEndsWhileTheReplayIsShortOfWhatMayHaveBeenSaved) {
  start(kFed);
  feed({0, 2000});
  world.run_for(1s);
  lose_all();
  cluster.workload().round_cost = [](NodeId) { return 1min; };
  world.run_for(3s);
  ASSERT_EQ(output().tail.state, TailState::open);
  EXPECT_EQ(output().least_sure_end(), 2000 + kDelay);
  EXPECT_FALSE(read_ends_at(1999));
}

TEST_F(CatchUp, WithoutFeedsOrAScheduleTheRunGoesOnButOnlyTheOldMembersCanShowThatItHasCaughtUp) {
  start(kUnfed, 0);
  lose_all();
  world.run_for(5s);
  EXPECT_GT(saved(), 5000U);
  EXPECT_FALSE(read_ends_at(1'000'000));
  for (const std::size_t index : {0, 1, 2}) holder(index).start();
  world.run_for(2s);
  EXPECT_TRUE(read_ends_at(1'000'000));
  EXPECT_THAT(cluster.status()->problems, testing::IsEmpty());
}

TEST_F(CatchUp, WithoutFeedsTheScheduleShowsWhenItHasCaughtUp) {
  start(kUnfed);
  world.run_for(3s);
  const Round shown = saved();
  lose_all();
  ASSERT_TRUE(world.run_until([&] { return output().least_sure_end() > 0 && output().least_sure_end() < kForever; },
                              world.now() + 10s));
  EXPECT_GT(output().least_sure_end(), shown + 1000);
  world.run_for(10s);
  EXPECT_TRUE(read_ends_at(1'000'000));
}

// The head's file has records that a power cut tore. They are no sign of a disk that knows more than the deletion did.
TEST_F(CatchUp, ATornEndOfAnAbandonedTailDoesNotBringADeletedRunBack) {
  start(kUnfed, 0);
  const RunId run = cluster.plan().run;
  lose_all();
  Drive& drive = holder(0).computer().drive();
  Drive::Image torn = drive.snapshot();
  for (auto& [path, bytes] : torn) bytes.append(path.ends_with(".log") ? 200 : 0, '\0');
  drive.restore(torn);
  world.run_for(5s);
  for (const std::size_t index : {0, 1, 2}) holder(index).start();
  world.run_for(5s);
  ASSERT_TRUE(cluster.ask({Verb::stop, run}, 10s) && cluster.ask({Verb::remove, run}, 10s));
  holder(0).computer().cut_power();
  drive.restore(torn);
  holder(0).start();
  world.run_for(10s);
  EXPECT_THAT(cluster.ask({Verb::list}, 10s).value().runs, testing::IsEmpty());
}

// The output's machines have every node too, and lose their way to the others and to etcd.
struct CutOff : CatchUp {
  void SetUp() override {
    cluster.add_machines(1, {.cores = 0});
    world.run_for(100ms);
    cluster.add_machines(6);
    std::string text = fmt::format(kGraph, kUnfed);
    text.replace(text.find("m1"), 2, "m2");
    ASSERT_TRUE(cluster.submit(parse_graph(text, "pair.toml", cluster.workload().catalog),
                               {.clock = {.rate = 100}, .machines = 6}));
    world.run_for(1s);
    old_members = output().tail.ensemble.members;
    const std::set<const Computer*> island{&holder(0).computer(), &holder(1).computer(), &holder(2).computer()};
    for (const Computer* inside : island) {
      world.etcd().set_reachable(*inside, false);
      for (const Computer& other : world.computers()) {
        if (!island.contains(&other)) world.fabric().cut(*inside, other);
      }
    }
    world.run_for(15s);
    ASSERT_TRUE(cluster.ask({Verb::stop, cluster.plan().run}, 10s));
    world.run_for(5s);
  }
};

TEST_F(CutOff, NoReadEndsUntilTheyAreBackAndThenItHasAllThatTheySaved) {
  const Round here = saved();
  EXPECT_FALSE(read_ends_at(1'000'000));
  world.fabric().heal_all();
  world.etcd().heal_all();
  world.run_for(30s);
  EXPECT_GT(saved(), here + 500);
  EXPECT_TRUE(read_ends_at(1'000'000));
}

TEST_F(CutOff, TheScheduleCountsOnceTheyAreForgotten) {
  for (const std::size_t index : {0, 1, 2}) {
    const std::string& name = holder(index).computer().name();
    ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = Standing::forgotten}, 10s));
  }
  world.run_for(10s);
  EXPECT_TRUE(read_ends_at(1'000'000));
}

struct NewSchedule : CatchUp {
  bool submit(const char* source, ClockSettings clock) {
    const Graph graph = parse_graph(fmt::format(fmt::runtime(kGraph), source), "pair.toml", cluster.workload().catalog);
    return static_cast<bool>(cluster.submit(graph, {.clock = clock}, 20s));
  }
};

TEST_F(NewSchedule, LeavesTheOldOneToBoundATailWhoseMachinesHaveJustGone) {
  start(kUnfed);
  world.run_for(3s);
  lose_all();
  ASSERT_TRUE(submit(kUnfed, {.rate = 1500}));
  world.run_for(30s);
  EXPECT_TRUE(read_ends_at(1'000'000));
}

TEST_F(NewSchedule, DoesSoThoughTheRunWasStoppedInBetween) {
  start(kUnfed);
  world.run_for(3s);
  lose_all();
  ASSERT_TRUE(cluster.ask({Verb::stop, cluster.plan().run}, 10s));
  ASSERT_TRUE(submit(kUnfed, {.rate = 1000}));
  world.run_for(30s);
  EXPECT_TRUE(read_ends_at(1'000'000));
}

TEST_F(NewSchedule, IsNotHeldUpForEverByATailThatGetsNoCeiling) {
  start(kUnfed);
  for (SimMachine& each : cluster.machines()) each.computer().cut_power();
  for (SimMachine& each : cluster.machines()) {
    if (&each != &holder(0) && &each != &holder(1)) each.start();
  }
  world.run_for(10s);
  ASSERT_TRUE(submit(kUnfed, {.rate = 1500}));
  const Round before = saved();
  world.run_for(20s);
  EXPECT_GT(saved(), before);
}

TEST_F(CatchUp, AScheduleThatNoAgentHasCarriedOnShowsNothing) {
  start(kUnfed);
  for (SimMachine& each : cluster.machines()) each.computer().cut_power();
  for (SimMachine& each : cluster.machines()) {
    if (&each != &holder(0) && &each != &holder(1)) each.start();
  }
  world.run_for(20s);
  EXPECT_EQ(output().least_sure_end(), kForever);
}

TEST_F(CatchUp, TheOperatorCanVouchThatItHasCaughtUp) {
  start(kUnfed, 0);
  lose_all();
  world.run_for(5s);
  ASSERT_TRUE(output().catching_up());
  cluster.ask({.verb = Verb::seal, .log = 0, .epoch = output().abandoned[0].epoch}, 1s);
  world.run_for(1s);
  EXPECT_TRUE(read_ends_at(1'000'000));
}

TEST_F(CatchUp, AFollowerOfARunThatWasStoppedMeanwhileEndsOnlyWhenTheOperatorVouches) {
  start(kUnfed, 0);
  lose_all();
  world.run_for(5s);
  cluster.ask({.verb = Verb::stop}, 1s);
  const auto [process, view] = client();
  bool ended = false;
  process.emplace<ReadClient>(view, 0, Rounds{1'000'000, kForever}, true)
      .next([&](const std::optional<Frames>& frames) { ended = !frames; });
  world.run_for(20s);
  EXPECT_FALSE(ended);
  cluster.ask({.verb = Verb::seal, .log = 0, .epoch = output().abandoned.at(0).epoch}, 1s);
  world.run_for(3s);
  EXPECT_TRUE(ended);
}

TEST_F(CatchUp, AFeedWhoseDisksComeBackEmptyStaysClosedAndSaysWhatIsMissing) {
  start(kFed);
  feed({0, 2000});
  world.run_for(2s);
  old_members = cluster.plan().logs[0].tail.ensemble.members;
  old_members.pop_back();  // One that remembers is not enough.
  lose_all();
  for (std::size_t index = 0; index < old_members.size(); ++index) {
    holder(index).computer().drive().wipe();
    holder(index).start();
  }
  world.run_for(20s);
  const LogStatus log = cluster.status().value().logs[0];
  EXPECT_FALSE(log.open);
  EXPECT_TRUE(log.no_copy.covers({0, 2000}));

  cluster.ask({.verb = Verb::seal, .log = 0}, 1s);
  world.run_for(5s);
  EXPECT_EQ(cluster.plan().logs[0].tail.state, TailState::open);
  EXPECT_TRUE(cluster.plan().logs[0].lost.covers({0, 2000}));
}

TEST_F(CatchUp, ClientsThatAreCutOffFromTheHeadsGoThroughTheBackups) {
  start(kFed);
  for (const LogLayout& log : cluster.plan().logs) {
    const std::string& head = cluster.plan().machines[log.tail.ensemble.members[0].machine].name;
    world.fabric().cut(console, cluster.machine(head).computer());
  }
  feed({0, 2000});
  world.run_for(8s);
  EXPECT_EQ(saved(), 2000 + kDelay);

  const auto [process, view] = client();
  auto& reader = process.emplace<ReadClient>(view, 1, Rounds{2000, kForever}, true);
  Round read = 0;
  reader.next([&](const std::optional<Frames>& frames) { read = frames.value().end(); });
  world.run_for(10s);
  EXPECT_EQ(read, 2000 + kDelay);
  EXPECT_EQ(cluster.plan().generation, 1U);
}

TEST_F(CatchUp, AFollowerThatIsCutOffFromTheHeadAndTheCoordinatorReadsFromTheBackup) {
  cluster.add_machines(1, {.cores = 0});  // It coordinates, and holds no log.
  world.run_for(100ms);
  start(kUnfed);
  world.fabric().cut(console, cluster.machines()[0].computer());
  world.fabric().cut(console, holder(0).computer());
  const auto [process, view] = client();
  bool given = false;
  process.emplace<ReadClient>(view, 0, Rounds{0, kForever}, true).next([&](const std::optional<Frames>& frames) {
    given = frames.has_value();
  });
  world.run_for(15s);
  EXPECT_TRUE(given);
}

TEST_F(CatchUp, HoldersThatMerelyRestartAreWaitedFor) {
  start(kUnfed);
  cluster.on_new_plan = [this](const Plan&) { EXPECT_FALSE(output().catching_up()); };
  lose_all();
  holder(0).start();
  holder(2).start();
  world.run_for(800ms);
  holder(1).start();
  world.run_for(2s);
  EXPECT_EQ(number_of(output().tail.epoch), 1U);
}

}  // namespace
}  // namespace tidelock::sim
