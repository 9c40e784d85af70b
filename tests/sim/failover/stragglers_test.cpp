// One machine in eight falls sick under a small correlator. Times here are simulated, and so are exact.
#include <gmock/gmock.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kMachines = 8;
constexpr double kRate = 2000;

// Every feed goes to every engine, and the engines to one sum.
std::string corner_turn() {
  std::string text = "name = 'turn'\ndefaults = { frame = 16, delay = 16, bound = 32 }\n";
  const auto node = [&](const std::string& name, const char* stage) {
    text += fmt::format("[[node]]\nname = '{}'\n{}\n", name, stage);
  };
  const auto link = [&](const std::string& from, const std::string& to) {
    text += fmt::format("[[link]]\nfrom = '{}'\nto = '{}'\n", from, to);
  };
  constexpr const char* kMix = "stage = 'mix'\nparams = { seed = 1, work = 20 }";
  node("sum", "stage = 'mix'\nparams = { seed = 1 }");
  for (std::uint32_t i = 0; i < 2 * kMachines; ++i) node(fmt::format("engine{}", i), kMix);
  for (std::uint32_t i = 0; i < 2 * kMachines; ++i) link(fmt::format("engine{}", i), "sum");
  for (std::uint32_t feed = 0; feed < 4; ++feed) {
    node(fmt::format("feed{}", feed), "stage = 'input'");
    for (std::uint32_t i = 0; i < 2 * kMachines; ++i) link(fmt::format("feed{}", feed), fmt::format("engine{}", i));
  }
  return text + "[[output]]\nname = 'out'\nfrom = 'sum'\n";
}

// Whether a sick machine's reports still come. It stays up as long as they come in time.
enum class Heard : std::uint8_t { yes, late, no };

struct Stragglers : testing::Test {
  explicit Stragglers(std::uint64_t seed = 1) : world(seed, Weather{}) {}

  World world;
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Duration heavy_cost = 100us;  // Of one of the engines.
  Round made = 0;
  Time made_at{};
  Duration longest_gap{};

  // m0 starts first, and so coordinates.
  void start() {
    cluster.workload().round_cost = [this](NodeId node) { return node == 5 ? heavy_cost : 100us; };
    cluster.workload().on_turn = [this](NodeId node, const Assignment&, Round round) {
      if (node != 0 || round <= made) return;
      made = round;
      longest_gap = std::max(longest_gap, world.now() - std::exchange(made_at, world.now()));
    };
    const AgentConfig config{.cores = 4, .log_tuning = {.backlog_bytes = 16 * 2000}};
    cluster.add_machines(1, config);
    world.run_for(100ms);
    cluster.add_machines(kMachines - 1, config);
    const Graph graph = parse_graph(corner_turn(), "turn.toml", cluster.workload().catalog);
    ASSERT_TRUE(cluster.submit(graph, {.clock = {.rate = kRate}, .synthetic = 1, .machines = kMachines}));
    world.run_for(3s);
    longest_gap = {};
  }
  Computer& computer(std::size_t index) { return cluster.machines()[index].computer(); }
  MachineId id_of(std::size_t index) { return cluster.map().find_machine(computer(index).name()); }
  Status status() { return cluster.status().value(); }
  double rate_over(Duration time) {
    const Round before = made;
    world.run_for(time);
    return static_cast<double>(made - before) / to_seconds(time);
  }
  void expect_on_schedule() {
    const Status now = status();
    EXPECT_GT(now.progress() + 300, now.scheduled) << to_text(now);
  }
  bool has_work(std::size_t index) {
    const auto is_member = [&](const LogLayout& log) { return log.tail.ensemble.includes(id_of(index)); };
    return std::ranges::count(cluster.plan().placement, id_of(index)) > 0 ||
           std::ranges::any_of(cluster.plan().logs, is_member);
  }
  void expect_full_rate_in_two_seconds_without(const std::vector<std::size_t>& sick, Heard heard = Heard::yes) {
    world.run_for(2s);
    EXPECT_GT(rate_over(500ms), 0.95 * kRate);
    world.run_for(1s);
    expect_on_schedule();
    for (std::size_t index = 0; index < kMachines; ++index) {
      const bool is_sick = std::ranges::count(sick, index) > 0;
      const bool is_up = cluster.map().machines[id_of(index)].up;
      EXPECT_TRUE(is_sick ? heard == Heard::late || is_up == (heard == Heard::yes) : is_up) << index;
      EXPECT_EQ(has_work(index), !is_sick) << index;
    }
    EXPECT_LT(longest_gap, 500ms) << longest_gap / 1ms;
  }
  void stutter(Computer& sick, Duration stands, Duration runs) {
    sick.pause_all();
    world.after(stands, [&sick] { sick.resume_all(); });
    world.after(stands + runs, [=, this, &sick] { stutter(sick, stands, runs); });
  }
};

// Two feeds wait for room. One then goes to a head that has not waited, beside which the other's looks slow.
TEST(StragglersOnFullDisks, AHeadThatHasWaitedForRoomIsNotSetAside) {
  constexpr const char* kGraph = R"(
defaults = { frame = 16 }
node = [{ name = "a", stage = "input", machine = "m0" }, { name = "b", stage = "input", machine = "m2" },
        { name = "sum", stage = "mix", params = { seed = 1 } }]
link = [{ from = "a", to = "sum" }, { from = "b", to = "sum" }]
output = [{ name = "out", from = "sum" }]
)";
  for (Duration stall = 1s; stall < 4s; stall += 250ms) {
    World world(1, Weather{});
    const Narrator narrator(world, false);
    SimCluster cluster(world);
    cluster.add_machines(3);
    const auto set_capacity = [&](std::initializer_list<std::size_t> machines, std::uint64_t bytes, Duration time) {
      for (const std::size_t index : machines) cluster.machines()[index].computer().drive().set_capacity(bytes);
      world.run_for(time);
    };
    const Graph graph = parse_graph(kGraph, "pair.toml", cluster.workload().catalog);
    ASSERT_TRUE(cluster.submit(graph, {.clock = {.rate = 400}, .synthetic = 1, .machines = 3}));
    world.run_for(8s);
    set_capacity({0}, 0, 300ms);
    set_capacity({0}, Drive::kAmpleBytes, 300ms);
    set_capacity({1, 2}, 0, stall);
    set_capacity({1, 2}, Drive::kAmpleBytes, 6s);
    EXPECT_THAT(cluster.map().stragglers, IsEmpty()) << stall / 1ms;
  }
}

struct Fault {
  const char* name;
  void (*inflict)(Stragglers& test, Computer& sick);
  Heard heard = Heard::yes;
};
std::ostream& operator<<(std::ostream& out, const Fault& fault) { return out << fault.name; }

constexpr Fault kFaults[] = {
    {"SlowCard", [](Stragglers&, Computer& sick) { sick.sickness.card_bytes_per_second = 200'000; }, Heard::late},
    {"Loss", [](Stragglers&, Computer& sick) { sick.sickness.loss = 0.02; }, Heard::late},
    {"Delay", [](Stragglers&, Computer& sick) { sick.sickness.delay = 30ms; }},
    {"BusyCores", [](Stragglers&, Computer& sick) { sick.sickness.slowdown = 20; }},
    {"Frozen", [](Stragglers&, Computer& sick) { sick.pause_all(); }, Heard::no},
    {"LongStutter", [](Stragglers& test, Computer& sick) { test.stutter(sick, 200ms, 20ms); }, Heard::no},
    {"ShortStutter", [](Stragglers& test, Computer& sick) { test.stutter(sick, 60ms, 8ms); }},
    {"CutOff", [](Stragglers& test, Computer& sick) { test.world.fabric().isolate(sick); }, Heard::no},
    {"CutOffOneWay",
     [](Stragglers& test, Computer& sick) {
       for (Computer& other : test.world.computers()) {
         if (&other != &sick) test.world.fabric().cut_one_way(other, sick);
       }
     },
     Heard::no},
    {"PowerCut", [](Stragglers&, Computer& sick) { sick.cut_power(); }, Heard::no},
    {"Killed", [](Stragglers&, Computer& sick) { sick.kill_all(); }, Heard::no},
};

struct OneSick : Stragglers, testing::WithParamInterface<std::tuple<Fault, std::size_t>> {};

TEST_P(OneSick, LosesItsWorkAndTheRestGoOnAtTheirFullRate) {
  const auto [fault, sick] = GetParam();
  start();
  fault.inflict(*this, computer(sick));
  expect_full_rate_in_two_seconds_without({sick}, fault.heard);
}

INSTANTIATE_TEST_SUITE_P(Stragglers, OneSick, testing::Combine(testing::ValuesIn(kFaults), testing::Values(0, 3)),
                         [](const auto& info) {
                           return std::get<0>(info.param).name +
                                  std::string(std::get<1>(info.param) == 0 ? "OnTheCoordinator" : "");
                         });

// How these go is much a matter of chance, so one draw shows little.
struct OneSickByChance : Stragglers, testing::WithParamInterface<std::tuple<Fault, std::size_t, std::uint64_t>> {
  OneSickByChance() : Stragglers(std::get<2>(GetParam())) {}
};

TEST_P(OneSickByChance, LosesItsWorkOnOtherDrawsToo) {
  const auto [fault, sick, seed] = GetParam();
  start();
  fault.inflict(*this, computer(sick));
  expect_full_rate_in_two_seconds_without({sick}, fault.heard);
}

Fault fault_named(std::string_view name) { return *std::ranges::find(kFaults, name, &Fault::name); }

INSTANTIATE_TEST_SUITE_P(Stragglers, OneSickByChance,
                         testing::Combine(testing::Values(fault_named("Loss"), fault_named("LongStutter"),
                                                          fault_named("CutOffOneWay")),
                                          testing::Values(0, 3), testing::Range<std::uint64_t>(7, 12)));

struct OneSlowDisk : Stragglers, testing::WithParamInterface<std::size_t> {};

TEST_P(OneSlowDisk, LosesItsLogsAndNoNodeAndTheRestGoOnAtTheirFullRate) {
  start();
  computer(GetParam()).sickness.disk_step = 100ms;
  expect_full_rate_in_two_seconds_without({});
  EXPECT_EQ(cluster.plan().generation, 1U);
  for (const LogLayout& log : cluster.plan().logs)
    EXPECT_TRUE(!log.tail.ensemble.includes(id_of(GetParam())) || log.tail.head() == id_of(GetParam())) << log.name;
}

INSTANTIATE_TEST_SUITE_P(Stragglers, OneSlowDisk, testing::Values(0, 3));

TEST_F(Stragglers, OneThatHearsNothingIsNotTakenBackByANewCoordinator) {
  start();
  fault_named("CutOffOneWay").inflict(*this, computer(3));
  world.run_for(5s);
  cluster.machine(cluster.map().coordinator.name).computer().kill_all();
  EXPECT_FALSE(world.run_until([&] { return cluster.map().machines[id_of(3)].up; }, world.now() + 5s));
}

TEST_F(Stragglers, TwoAtOnceAreBothFound) {
  start();
  computer(2).sickness.delay = 30ms;
  computer(5).sickness.disk_step = 100ms;
  expect_full_rate_in_two_seconds_without({2});
  EXPECT_THAT(status().problems, Contains(HasSubstr("m2 is relieved of its work, as frames were slow")));
  EXPECT_THAT(status().problems,
              Contains(testing::ContainsRegex("m5 is left out of .* logs, as it fell behind in storing")));
}

TEST_F(Stragglers, StuttersThatGrowLongerByDegreesAreNoExcuse) {
  start();
  for (const Duration stall : {80ms, 130ms, 200ms, 300ms}) {
    computer(3).pause_all();
    world.run_for(stall);
    computer(3).resume_all();
    world.run_for(700ms);
  }
  EXPECT_THAT(status().problems, Contains(HasSubstr("m3 is set aside, as it fell silent")));
}

TEST_F(Stragglers, ACoordinatorsOwnStuttersAreNoExcuseForLongerOnes) {
  start();
  for (const Duration stall : {140ms, 220ms, 220ms, 220ms}) {
    computer(0).pause_all();
    world.run_for(stall);
    computer(0).resume_all();
    world.run_for(300ms);
  }
  EXPECT_NE(cluster.map().coordinator.name, "m0");
}

TEST_F(Stragglers, OneThatIsSlowFromTheStartIsFoundToo) {
  world.after(150ms, [this] { computer(3).sickness.delay = 30ms; });
  start();
  world.run_for(2s);
  EXPECT_GT(rate_over(500ms), 0.95 * kRate);
  EXPECT_FALSE(has_work(3));
  EXPECT_TRUE(cluster.map().machines[id_of(3)].up);
}

TEST_F(Stragglers, OneThatIsSlowButHoldsNobodyBackIsLeftAlone) {
  start();
  computer(3).sickness.delay = 4ms;
  computer(3).sickness.slowdown = 3;
  computer(3).sickness.disk_step = 3ms;
  world.run_for(5s);
  expect_on_schedule();
  EXPECT_EQ(cluster.plan().generation, 1U);
}

TEST_F(Stragglers, OneThatIsHalfAsFastAsItMustBeKeepsAShare) {
  start();
  const auto nodes = [&] { return std::ranges::count(cluster.plan().placement, id_of(3)); };
  const auto had = nodes();
  computer(3).sickness.slowdown = 9;
  ASSERT_TRUE(world.run_until([&] { return cluster.plan().generation > 1; }, world.now() + 2s));
  EXPECT_LT(nodes(), had);
  EXPECT_GT(nodes(), 0);
  EXPECT_THAT(status().problems, Contains(HasSubstr("% of its work")));
}

TEST_F(Stragglers, WhenAllAreSlowNobodyIsSetAsideAndStatusSaysSo) {
  start();
  const auto expect_overload = [&](auto sicken) {
    for (std::size_t index = 0; index < kMachines; ++index) sicken(computer(index).sickness);
    world.run_for(5s);
    EXPECT_TRUE(status().overloaded);
    EXPECT_GT(rate_over(1s), 100);
    EXPECT_EQ(cluster.plan().generation, 1U);
    for (std::size_t index = 0; index < kMachines; ++index) computer(index).sickness = {};
  };
  expect_overload([](Sickness& sickness) { sickness.delay = 30ms; });
  expect_overload([](Sickness& sickness) { sickness.slowdown = 20; });
}

TEST_F(Stragglers, AHeavyNodeThatIsTheLimitAnywhereIsNotMoved) {
  heavy_cost = 1ms;
  start();
  world.run_for(5s);
  EXPECT_TRUE(status().overloaded);
  EXPECT_EQ(cluster.plan().generation, 1U);
}

TEST_F(Stragglers, AMachineThatComesBackCostsNoSecondRewind) {
  start();
  computer(3).pause_all();
  world.run_for(2s);
  EXPECT_THAT(status().problems, testing::ElementsAre("machine m3 is down"));
  computer(3).resume_all();
  longest_gap = {};
  world.run_for(8s);
  EXPECT_EQ(cluster.plan().generation, 2U);
  EXPECT_THAT(status().problems, IsEmpty());
  EXPECT_LT(longest_gap, 100ms);
}

}  // namespace
}  // namespace tidelock::sim
