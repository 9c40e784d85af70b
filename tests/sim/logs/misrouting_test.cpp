// An address leads to another agent than the one that has it in the map.
#include "checkpoint/exchange.hpp"
#include "core/wire.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

struct Misrouting : SmallRun {
  Misrouting() { start(5); }

  // Whether the agent answers at all.
  template <class M>
  bool answers(const Address& address, Lane lane, const M& message) {
    Process& process = console.spawn("client");
    Connection& connection = process.own(process.network().dial(address, lane));
    bool answered = false;
    connection.on_message = [&](const Message&) { answered = true; };
    send(connection, message);
    world.run_for(2s);
    process.kill();
    return answered;
  }
};

TEST_F(Misrouting, OneMemberDoesNotAnswerForTheOthers) {
  const Address head = member(kFeed, 0).computer().address();
  const Address only = member(kFeed, 1).computer().address();
  world.fabric().route = [&](const Address& to, Lane lane) { return lane == Lane::log && to != head ? only : to; };
  EXPECT_FALSE(feed({0, 1000}));
  world.fabric().route = nullptr;
  ASSERT_TRUE(feed({0, 1000}));
  const std::string acknowledged = read(kFeed);
  member(kFeed, 1).computer().cut_power();
  member(kFeed, 0).computer().cut_power();
  world.run_for(5s);
  EXPECT_EQ(read(kFeed), acknowledged);
}

TEST_F(Misrouting, AMachineWhoseAddressLeadsToAnotherIsSetAside) {
  const Address wrong = cluster.machine("m4").computer().address();
  const Address other = cluster.machine("m3").computer().address();
  world.fabric().route = [&](const Address& to, Lane) { return to == wrong ? other : to; };
  world.run_for(10s);
  EXPECT_THAT(status().problems, Contains(HasSubstr("machine m4 is set aside")));
  EXPECT_TRUE(feed({0, 1000}));
}

// A copy of the cluster has the same key, runs and names, and only its agents are others.
TEST_F(Misrouting, AnAgentAnswersOnlyWhatIsMeantForIt) {
  ASSERT_TRUE(feed({0, 1000}));
  const RunId run = cluster.plan().run;
  const Machine head = cluster.plan().machines[log(kFeed).tail.head()];
  const Machine coordinator = cluster.map().coordinator;
  for (const Incarnation error : {2, 0}) {
    const Incarnation to = head.incarnation + error;
    EXPECT_EQ(answers(head.address, Lane::log, Append{.run = run, .first = 1000, .to = to}), error == 0);
    EXPECT_EQ(answers(head.address, Lane::log, Fetch{.run = run, .to = to}), error == 0);
    EXPECT_EQ(answers(head.address, Lane::checkpoint, WantSnapshots{.run = run, .to = to}), error == 0);
    const Request stop{.verb = Verb::stop,
                       .run = run,
                       .to = coordinator.incarnation + error,
                       .ticket = {cluster.map().history.now(), 1}};
    EXPECT_EQ(answers(coordinator.address, Lane::control, stop), error == 0);
    EXPECT_EQ(cluster.plan().ended(), error == 0);
  }
}

}  // namespace
}  // namespace tidelock::sim
