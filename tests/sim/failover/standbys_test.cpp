// Where the standbys of several feeds run, and what status says of a feed that has none.
#include "cluster/sim_source.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

struct Standbys : SmallRun {
  // A letter for each machine's rack. Each machine is the head of one feed.
  void start_on(std::string_view racks, bool prints = false) {
    std::string text = "name = 'array'\n";
    RunOptions options{.machines = static_cast<std::uint32_t>(racks.size())};
    for (LogId feed = 0; feed < racks.size(); ++feed, world.run_for(100ms)) {
      AgentConfig config{.cores = 4};
      config.rack = racks[feed];
      cluster.add_machines(1, config);
      text += fmt::format("[[node]]\nname = 'in{0}'\nstage = 'input'\nmachine = 'm{0}'\n", feed);
      text += fmt::format("[[output]]\nname = 'out{0}'\nfrom = 'in{0}'\n", feed);
      options.sources[feed] = {"listen {from}", true};
    }
    cluster.workload().run_source = [prints](const SourceJob&, SimSource& source) {
      if (prints) source.print([left = 3]() mutable { return Buffer(std::string(left-- > 0 ? 4096 : 0, 'x')); });
    };
    ASSERT_TRUE(cluster.submit(parse_graph(text, "array.toml", cluster.workload().catalog), options));
    world.run_for(40s);
  }
  std::vector<int> streams() const {
    std::vector<int> counts(cluster.plan().machines.size());
    for (const auto& [feed, standby] : cluster.plan().standbys) ++counts[standby], ++counts[log(feed).tail.head()];
    return counts;
  }
  void restart(std::initializer_list<MachineId> ids, const Task& meanwhile) {
    for (const MachineId id : ids) machine(id).computer().cut_power();
    world.run_for(10s);
    meanwhile();
    start_all();
    world.run_for(120s);
  }
};

TEST_F(Standbys, AreSpreadAgainWhenMachinesComeBack) {
  start_on("aaaaaa");
  EXPECT_THAT(streams(), Each(2));
  restart({3, 4, 5}, [&] { EXPECT_THAT(streams(), Contains(testing::Ge(4))); });
  EXPECT_THAT(streams(), Each(2));
}

TEST_F(Standbys, LeaveTheirHeadsRackAsSoonAsAnotherIsUp) {
  const std::string racks = "aaaabbcc";
  start_on(racks);
  restart({4, 5, 6, 7}, [&] { EXPECT_THAT(status().problems, Contains(HasSubstr("has no warm standby"))); });
  ASSERT_EQ(cluster.plan().standbys.size(), racks.size());
  for (const auto& [feed, standby] : cluster.plan().standbys) EXPECT_NE(racks[standby], racks[log(feed).tail.head()]);
  EXPECT_THAT(status().problems, IsEmpty());
}

// The feed's node has gone home, where the standby is still cold. Its head is also the coordinator.
TEST_F(Standbys, AWarmReserveIsKeptThoughANewCoordinatorHasYetToHearIt) {
  Warmth of_new_sources = Warmth::warm;
  std::map<std::string, std::weak_ptr<void>> wanted;  // By machine.
  cluster.workload().run_source = [&](const SourceJob& job, SimSource& source) {
    source.say(of_new_sources);
    wanted[job.machine] = source.escape();
  };
  for (int added = 0; added < 4; ++added, world.run_for(100ms)) cluster.add_machines(1);
  RunOptions options{.machines = 4};
  options.sources[kFeed] = {"listen {from}", true};
  const char* text = R"(
name = "one"
node = [{ name = "dish", stage = "input", machine = "m3" }]
output = [{ name = "out", from = "dish" }])";
  ASSERT_TRUE(cluster.submit(parse_graph(text, "one.toml", cluster.workload().catalog), options));
  world.run_for(20s);
  const MachineId home = cluster.plan().find_machine("m3");
  machine(home).computer().cut_power();
  world.run_for(20s);
  of_new_sources = Warmth::cold;
  start_all();
  ASSERT_TRUE(world.run_until([&] { return cluster.plan().standby_of(kFeed) == home; }, world.now() + 60s));
  world.run_for(500ms);
  const MachineId reserve = cluster.plan().reserve_of(kFeed);
  ASSERT_NE(reserve, kNoMachine);
  ASSERT_EQ(member(kFeed, 0).computer().name(), cluster.map().coordinator.name);
  Computer& late = machine(reserve).computer();
  const std::weak_ptr<void> warm_receiver = wanted.at(late.name());

  late.pause_all();
  member(kFeed, 0).computer().kill_all();
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).tail.is_being_sealed(); }, world.now() + 5s));
  world.run_for(100ms);
  ASSERT_TRUE(cluster.plan().machines[reserve].up);
  late.resume_all();
  world.run_for(3s);
  EXPECT_FALSE(warm_receiver.expired());
  EXPECT_EQ(log(kFeed).tail.head(), reserve);
}

TEST_F(Standbys, OneListensWhileTheFeedWaitsAndThenGetsTheHead) {
  std::map<std::string, std::weak_ptr<void>> wanted;  // By machine.
  cluster.workload().run_source = [&](const SourceJob& job, SimSource& source) {
    source.say(job.machine == "m4" ? Warmth::cold : Warmth::warm);
    wanted[job.machine] = source.escape();
  };
  for (int added = 0; added < 5; ++added, world.run_for(100ms)) cluster.add_machines(1);
  RunOptions options{.machines = 5};
  options.sources[kFeed] = {"receive --listen"};
  const char* text = R"(
name = "one"
node = [{ name = "dish", stage = "input", machine = "m4" }]
output = [{ name = "out", from = "dish" }])";
  ASSERT_TRUE(cluster.submit(parse_graph(text, "one.toml", cluster.workload().catalog), options));
  world.run_for(20s);
  for (const char* name : {"m2", "m3", "m4"}) machine(cluster.plan().find_machine(name)).computer().cut_power();
  world.run_for(5s);
  ASSERT_NE(cluster.plan().standby_of(kFeed), kNoMachine);
  const std::string listener = cluster.plan().machines[cluster.plan().standby_of(kFeed)].name;
  const std::weak_ptr<void> receiver = wanted.at(listener);
  world.run_for(100s);
  ASSERT_NE(log(kFeed).tail.state, TailState::open);

  start_all();
  const auto leads = [&] {
    return log(kFeed).tail.state == TailState::open && cluster.plan().machines[log(kFeed).tail.head()].name == listener;
  };
  EXPECT_TRUE(world.run_until(leads, world.now() + 10s));
  EXPECT_FALSE(receiver.expired());
}

TEST_F(Standbys, AreNotMissedOfASourceThatCanNeverBeWarm) {
  start_on("abc", true);
  EXPECT_THAT(status().problems, testing::Not(Contains(HasSubstr("standby"))));
}

}  // namespace
}  // namespace tidelock::sim
