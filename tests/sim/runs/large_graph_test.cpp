// A graph with far more links than nodes, as a corner turn has.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct LargeGraph : SmallRun {
  static constexpr std::size_t kSide = 96;

  Graph corner_turn(std::size_t side) {
    std::string text = "name = 'turn'\ndefaults = { frame = 4, delay = 2, bound = 4 }\n";
    for (std::size_t i = 0; i < side; ++i) {
      text += fmt::format("[[node]]\nname = 'in{}'\nstage = 'noise'\nparams.seed = {}\n", i, i);
      text += fmt::format("[[node]]\nname = 'sum{}'\nstage = 'mix'\nparams.seed = {}\n", i, i);
      for (std::size_t j = 0; j < side; ++j) text += fmt::format("[[link]]\nfrom = 'in{}'\nto = 'sum{}'\n", i, j);
    }
    return parse_graph(text + "[[output]]\nname = 'out'\nfrom = 'sum0'\n", "turn.toml", cluster.workload().catalog);
  }
  void SetUp() override {
    for (int added = 0; added < 4; ++added, world.run_for(100ms)) cluster.add_machines(1);
    ASSERT_TRUE(cluster.submit(corner_turn(kSide), {.clock = {.rate = 10}, .machines = 4}));
    world.run_for(2s);
  }
};

TEST_F(LargeGraph, HasEveryLinkInItsStatusUnlessFewerAreAskedFor) {
  const Status all = status();
  ASSERT_EQ(all.links.size(), kSide * kSide);
  for (const LinkStatus& link : all.links) ASSERT_GE(link.peak, 2U);
  EXPECT_TRUE(cluster.ask({.links_of = kNoLinks}, 10s).value().links.empty());

  const auto is_on_m1 = [&](const LinkStatus& link) { return all.nodes[link.spec.from].machine == 1; };
  const std::vector<LinkStatus> some = cluster.ask({.links_of = "m1"}, 10s).value().links;
  EXPECT_EQ(std::ssize(some), std::ranges::count_if(all.links, is_on_m1));
  for (const LinkStatus& link : some) ASSERT_TRUE(is_on_m1(all.links.at(link.id)));
}

TEST_F(LargeGraph, LeavesItsLinksOutOfWhatGoesToEtcdAgainAndAgain) {
  EXPECT_LT(world.etcd().peek(progress_key(cluster.plan().run)).value.size(), kSide * kSide / 4);
  const auto revision = [&] { return world.etcd().peek(peaks_key(cluster.plan().run)).revision; };
  int quiet = 0;
  Status before = status();
  for (int i = 0; i < 10; ++i) {
    const Revision written = revision();
    const Status after = status();
    if (std::ranges::equal(before.links, after.links, {}, &LinkStatus::peak, &LinkStatus::peak)) {
      EXPECT_EQ(revision(), written);
      ++quiet;
    }
    before = after;
  }
  EXPECT_GE(quiet, 5);
  EXPECT_LT(cluster.plan().graph.size, 8 * kSide * kSide);
}

TEST_F(LargeGraph, GoesOnWithoutAMachineAndKeepsThePeaksThatItCounted) {
  const Status before = status();
  machine(2).computer().cut_power();
  world.run_for(4s);
  EXPECT_EQ(std::ranges::count(cluster.plan().placement, 2), 0);
  EXPECT_GT(status().progress(), before.progress() + 20);
  ASSERT_TRUE(cluster.ask({Verb::stop}, 10s));
  world.run_for(1s);
  for (const NodeId writer : {NodeId{0}, static_cast<NodeId>(2 * kSide - 2)})
    EXPECT_EQ(cluster.plan().peaks.by_writer.at(writer).size(), kSide);
  const Status after = status();
  for (const LinkStatus& link : before.links) ASSERT_GE(after.links.at(link.id).peak, link.peak);
}

}  // namespace
}  // namespace tidelock::sim
