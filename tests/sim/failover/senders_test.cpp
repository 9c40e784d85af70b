// Senders that the cluster did not start, and the heads that they draw.
#include <gmock/gmock.h>

#include "client/feed_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

// Each dish has a thick link to a filter of its own, and each filter a thin one to the sum.
struct DrawnHeads : testing::Test {
  static constexpr LogId kFeeds = 6;
  static constexpr MachineId kMachines = 7;

  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Computer& console = world.add_computer("clients");

  void start(RunOptions options = {}, bool on_one_host = false) {
    std::string text = "[[output]]\nname = 'out'\nfrom = 'sum'\nframe = 4\n";
    for (LogId feed = 0; feed < kFeeds; ++feed) {
      text += fmt::format(
          "[[node]]\nname = 'dish{0}'\nstage = 'input'\n[[node]]\nname = 'filter{0}'\nstage = 'mix'\nparams.seed = 1\n"
          "[[link]]\nfrom = 'dish{0}'\nto = 'filter{0}'\n[[link]]\nfrom = 'filter{0}'\nto = 'sum'\nframe = 4\n",
          feed);
    }
    text += "[[node]]\nname = 'sum'\nstage = 'mix'\nparams.seed = 1\n";
    for (HostId host = 1; host <= kMachines; ++host)
      cluster.add_machines(1, {.cores = 4, .host = on_one_host ? 1 : host});
    options.machines = kMachines;
    ASSERT_TRUE(cluster.submit(parse_graph(text, "dishes.toml", cluster.workload().catalog), options));
    world.run_for(1s);
    ASSERT_EQ(plan().generation, 1U);
  }
  const Plan& plan() const { return cluster.plan(); }
  MachineId head(LogId feed) const { return plan().logs[feed].tail.head(); }
  MachineId after(MachineId machine) const { return (machine + 1) % kMachines; }

  Process& send(LogId feed, MachineId from) {
    Process& process = console.spawn("feed");
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
    world.run_until([&] { return !view.plan().logs.empty(); }, world.now() + 1s);
    view.send_as(feed, {.host = plan().machines[from].host});
    auto& client = process.emplace<FeedClient>(view, feed, 0);
    client.on_acked = [](const Acked&) {};
    process.emplace<Ticker>(process.loop(), 200ms, [&client] { client.push(Buffer(std::string(4096, 'x'))); });
    return process;
  }
  std::vector<MachineId> send_each_from_the_next_machine(Duration apart) {
    std::vector<MachineId> senders;
    for (LogId feed = 0; feed < kFeeds; ++feed) senders.push_back(after(head(feed)));
    for (LogId feed = 0; feed < kFeeds; ++feed, world.run_for(apart)) send(feed, senders[feed]);
    world.run_for(12s);
    return senders;
  }
};

TEST_F(DrawnHeads, SendersThatComeOneAfterAnotherDrawHeadsAndFiltersInOneRewind) {
  start();
  const std::vector<MachineId> senders = send_each_from_the_next_machine(2s);
  for (LogId feed = 0; feed < kFeeds; ++feed) {
    EXPECT_EQ(head(feed), senders[feed]);
    EXPECT_EQ(plan().placement[2 * feed], senders[feed]);
    EXPECT_EQ(plan().placement[2 * feed + 1], senders[feed]);
  }
  EXPECT_EQ(plan().generation, 2U);
  EXPECT_GT(cluster.status().value().progress(), 50U);

  ASSERT_TRUE(cluster.ask({.verb = Verb::rebalance, .submission = 1}, 10s));
  for (LogId feed = 0; feed < kFeeds; ++feed) EXPECT_EQ(plan().home[2 * feed], senders[feed]);
}

TEST_F(DrawnHeads, FixedHeadsStay) {
  start({.fixed_heads = true});
  send_each_from_the_next_machine(0s);
  EXPECT_EQ(plan().generation, 1U);
}

TEST_F(DrawnHeads, NothingMovesAmongAgentsOfOneHost) {
  start({}, true);
  for (LogId feed = kFeeds; feed-- > 0; world.run_for(7s)) send(feed, after(head(feed)));
  EXPECT_EQ(plan().generation, 1U);
}

TEST_F(DrawnHeads, ASenderAtTheHeadHoldsItAgainstASecond) {
  start();
  for (LogId feed = 0; feed < kFeeds; ++feed) {
    send(feed, after(head(feed)));
    send(feed, head(feed));
  }
  world.run_for(30s);
  EXPECT_EQ(plan().generation, 1U);
}

TEST_F(DrawnHeads, SeveralSendersElsewhereMoveItOnce) {
  start();
  const std::vector<MachineId> senders{after(after(head(0))), after(after(after(head(0))))};
  for (const MachineId sender : senders) send(0, sender);
  world.run_for(15s);
  for (MachineId sender = 0; sender < kMachines; ++sender) send(0, sender);
  world.run_for(45s);
  EXPECT_THAT(senders, testing::Contains(head(0)));
  EXPECT_EQ(plan().generation, 2U);
}

TEST_F(DrawnHeads, SendersOnOneMachineDoNotPileTheFeedsThere) {
  start();
  const MachineId busy = head(0);
  for (LogId feed = 0; feed < kFeeds; ++feed) send(feed, busy);
  world.run_for(30s);
  EXPECT_EQ(plan().generation, 1U);
}

TEST_F(DrawnHeads, ADrainedMachineDrawsNothing) {
  start();
  const MachineId drained = after(head(0));
  ASSERT_TRUE(cluster.ask(
      {.verb = Verb::set_standing, .machine = plan().machines[drained].name, .standing = Standing::drained}, 10s));
  world.run_for(5s);
  const Generation before = plan().generation;
  send(0, drained);
  world.run_for(30s);
  EXPECT_EQ(plan().generation, before);
}

}  // namespace
}  // namespace tidelock::sim
