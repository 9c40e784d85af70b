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

TEST_F(Standbys, AreNotMissedOfASourceThatCanNeverBeWarm) {
  start_on("abc", true);
  EXPECT_THAT(status().problems, testing::Not(Contains(HasSubstr("standby"))));
}

}  // namespace
}  // namespace tidelock::sim
