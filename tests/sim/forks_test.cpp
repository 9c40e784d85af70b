// Two groups of machines each go on from one snapshot of etcd, and then meet.
#include <gmock/gmock.h>

#include "graph/reference_run.hpp"
#include "small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

struct Histories : SmallRun {
  static constexpr Round kCommon = 300;
  using Group = std::vector<std::string>;

  Graph graph = parse_graph(kGraph, "pair.toml", cluster.workload().catalog);
  RunOptions options{.clock = {Pacing::greedy}, .stride = 100};
  std::map<std::string, Round> saved;  // By input, where that is not all of it.

  static std::string frames(Rounds rounds, char voice) {
    std::string bytes;
    for (Round round = rounds.first; round < rounds.end; ++round) bytes += fmt::format("{}{:15}", voice, round);
    return bytes;
  }

  // What the graph makes of that input, for as many rounds.
  std::string output_for(const std::string& input) {
    ReferenceRun reference(graph, cluster.workload().catalog, [&](LogId, Round round, std::span<std::byte> to) {
      std::memcpy(to.data(), input.data() + round * kFrameBytes, kFrameBytes);
    });
    std::string bytes;
    while (bytes.size() < input.size()) {
      reference.step();
      bytes.append(reinterpret_cast<const char*>(reference.output(0).data()), kFrameBytes);
    }
    return bytes;
  }

  void leave_on(const Group& group) {
    for (SimMachine& each : cluster.machines()) {
      std::ranges::count(group, each.computer().name()) > 0 ? each.start() : each.computer().cut_power();
    }
    world.run_for(4s);
  }

  void restart_with(const Etcd::Image& etcd, const Group& group) {
    cut_all_power();
    cluster.restore_etcd(etcd);
    leave_on(group);
  }

  Group all() {
    Group names;
    for (SimMachine& each : cluster.machines()) names.push_back(each.computer().name());
    return names;
  }

  void resume(const std::string& name = "pair") {
    ASSERT_TRUE(cluster.submit(graph, options, 20s, name));
    world.run_for(1s);
  }

  // Leaves a run that has been stopped after kCommon rounds.
  Etcd::Image begin(std::uint32_t machines) {
    start(machines, options);
    EXPECT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
    world.run_for(1s);
    EXPECT_TRUE(cluster.ask({Verb::stop, cluster.plan().run}, 10s));
    world.run_for(1s);
    return world.etcd().snapshot();
  }

  // Gives all of the input that the run then has.
  std::string go_on(Round end, char voice) {
    resume();
    EXPECT_TRUE(end == kCommon || feed({kCommon, end}, frames({kCommon, end}, voice)));
    world.run_for(2s);
    saved[frames({0, kCommon}, 'c') + frames({kCommon, end}, voice)] = status().logs[kOutput].committed;
    return frames({0, kCommon}, 'c') + frames({kCommon, end}, voice);
  }

  std::vector<std::string> names() {
    std::vector<std::string> found;
    const Status listing = cluster.ask({Verb::list}, 10s).value();
    for (const RunSummary& run : listing.runs) found.push_back(run.name);
    std::ranges::sort(found);
    return found;
  }

  void expect_whole(const std::string& input) {
    const auto expect_same = [&](const std::string& got, const std::string& wanted) {
      const std::size_t same = std::ranges::mismatch(got, wanted).in1 - got.begin();
      EXPECT_TRUE(got == wanted) << chosen.name << " differs from round " << same / kFrameBytes << " of "
                                 << wanted.size() / kFrameBytes << ": "
                                 << testing::PrintToString(got.substr(same, 150));
    };
    expect_same(read(kFeed), input);
    const std::string output = read(kOutput).substr(0, input.size());
    const std::size_t least = saved.contains(input) ? saved.at(input) * kFrameBytes : input.size();
    expect_same(output, output_for(input).substr(0, std::max(least, output.size())));
  }

  // With every node and every checkpoint put to use.
  void expect_to_go_on(std::string input) {
    resume(chosen.name.empty() ? "pair" : chosen.name);
    for (int step = 0; step < 12; ++step) {
      const Rounds more{input.size() / kFrameBytes, input.size() / kFrameBytes + 50};
      ASSERT_TRUE(feed(more, frames(more, 'z'))) << chosen.name;
      input += frames(more, 'z');
      world.run_for(300ms);
      if (Process* node = cluster.node_process(kMixer)) node->kill();
      world.run_for(300ms);
    }
    world.run_for(10s);
    expect_whole(input);
  }
};

// A seed decides the size of the cluster, who goes on with what, and in which order they come back.
struct AnyTwoHistories : Histories, testing::WithParamInterface<int> {};

TEST_P(AnyTwoHistories, LoseNoAcknowledgedRoundAndGiveNoWrongOne) {
  Random random(GetParam());
  const auto machines = static_cast<std::uint32_t>(random.between(4, 7));
  const Etcd::Image snapshot = begin(machines);
  Group one = all();
  for (std::size_t i = 0; i < one.size(); ++i) std::swap(one[i], one[random.between(i, one.size() - 1)]);
  const Group other(one.begin() + static_cast<std::ptrdiff_t>(random.between(2, machines - 2)), one.end());
  one.resize(machines - other.size());
  const auto draw_end = [&] { return kCommon + (random.chance(0.3) ? 0 : random.between(1, 500)); };

  leave_on(one);
  const std::string first = go_on(draw_end(), 'a');
  if (random.chance(0.5)) leave_on({one.begin() + (one.size() > 2 ? 1 : 0), one.end()});
  const Etcd::Image later = world.etcd().snapshot();
  restart_with(snapshot, other);
  const std::string second = go_on(draw_end(), 'b');

  const Etcd::Image etcds[] = {{}, snapshot, later, world.etcd().snapshot()};
  Group early = all();
  if (random.chance(0.6)) early = random.chance(0.5) ? one : other;
  restart_with(random.pick(etcds), early);
  if (cluster.map().phase == Phase::suspended) recover(early.size());
  leave_on(all());
  if (cluster.map().phase == Phase::suspended) recover(machines);
  world.run_for(15s);

  std::multiset<std::string> expected{first, second};
  if (first.starts_with(second) || second.starts_with(first)) expected = {std::max(first, second)};
  const std::vector<std::string> versions = names();
  std::map<std::string, std::string> inputs;
  std::multiset<std::string> found;
  for (const std::string& name : versions) {
    chosen = {name};
    found.insert(inputs[name] = read(kFeed));
  }
  ASSERT_TRUE(found == expected) << testing::PrintToString(versions) << inputs.begin()->second.size() << " "
                                 << first.size() << " " << second.size();
  for (const std::string& name : versions) {
    chosen = {name};
    expect_whole(inputs[name]);
  }
  if (versions.size() > 1) {
    EXPECT_THAT(status().problems, Contains(HasSubstr("the disks disagree on the input of run pair")));
    EXPECT_EQ(status().name, "pair");
    const std::string doomed = random.pick(versions);
    chosen = {doomed};
    const RunId run = client().second.plan().run;
    ASSERT_TRUE(cluster.ask({Verb::stop, run}, 10s));
    ASSERT_TRUE(cluster.ask({Verb::remove, run}, 30s));
  }
  chosen = {names().at(0)};
  expect_to_go_on(inputs[chosen.name]);
  EXPECT_THAT(status().problems, IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(Seeds, AnyTwoHistories, testing::Range(1, 41));

// The two that recover it have seen none of what the three acknowledged.
struct TwoStaleDisks : Histories {
  const Group present{"m3", "m4"};
  std::string acknowledged;

  void SetUp() override {
    begin(5);
    leave_on({"m0", "m1", "m2"});
    acknowledged = go_on(800, 'a');
    restart_with({}, present);
    recover(2);
  }

  void expect_no_input() {
    EXPECT_THROW(cluster.submit(graph, options), BadInput);
    EXPECT_FALSE(feed({kCommon, 400}, frames({kCommon, 400}, 'b')));
    EXPECT_THAT(status().cannot_go_on, HasSubstr("tidelock submit --like pair --name"));
  }
};

TEST_F(TwoStaleDisks, TakeNoInputUntilAllButOneOfTheOthersAreBack) {
  expect_no_input();
  leave_on({"m0", "m3", "m4"});
  expect_no_input();
  leave_on({"m0", "m1", "m3", "m4"});
  expect_to_go_on(acknowledged);
}

TEST_F(TwoStaleDisks, ProveNothingByForgettingTheOthersNotEvenToTheNextRecovery) {
  for (const char* name : {"m0", "m1", "m2"})
    ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = Standing::forgotten}, 10s));
  world.run_for(3s);
  expect_no_input();
  EXPECT_EQ(read(kFeed), frames({0, kCommon}, 'c'));
  restart_with({}, present);
  recover(2);
  expect_no_input();

  leave_on(all());
  expect_whole(acknowledged);
  expect_to_go_on(acknowledged);
}

TEST_F(Histories, AGuessedEndProvesNothingAndGivesWayToTheDisksThatComeBack) {
  start(5, options);
  const std::string acknowledged = frames({0, 800}, 'a');
  for (const char* name : {"m3", "m4"})
    ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = Standing::drained}, 10s));
  world.run_for(2s);
  ASSERT_TRUE(feed({0, 800}, acknowledged));
  restart_with({}, {"m3", "m4"});
  recover(2);
  ASSERT_TRUE(
      cluster.ask({.verb = Verb::seal, .run = cluster.plan().run, .log = kFeed, .epoch = log(kFeed).tail.epoch}, 10s));
  world.run_for(3s);
  ASSERT_TRUE(log(kFeed).tail.is_final());
  ASSERT_LT(log(kFeed).tail.first, 800);
  EXPECT_FALSE(feed({log(kFeed).tail.first, 800}, frames({log(kFeed).tail.first, 800}, 'b')));

  leave_on(all());
  EXPECT_EQ(read(kFeed), acknowledged);
  EXPECT_THAT(names(), testing::ElementsAre("pair"));
  expect_to_go_on(acknowledged);
}

// No recovery is involved. The machines come back with checkpoints of input that has been given up and filled anew.
TEST_F(Histories, CheckpointsOfRoundsThatWereGivenUpAreNeverUsed) {
  start(5, options);
  for (const char* name : {"m3", "m4"})
    ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = Standing::drained}, 10s));
  world.run_for(2s);
  cluster.machine("m3").computer().cut_power();
  cluster.machine("m4").computer().cut_power();
  world.run_for(2s);
  const auto antenna = client();
  world.etcd().set_up(false);  // So that no count is left behind.
  ASSERT_TRUE(feed(antenna, {0, 800}, frames({0, 800}, 'a')));
  world.run_for(3s);
  cut_all_power();
  world.etcd().set_up(true);
  leave_on({"m3", "m4"});
  ASSERT_TRUE(
      cluster.ask({.verb = Verb::seal, .run = cluster.plan().run, .log = kFeed, .epoch = log(kFeed).tail.epoch}, 10s));
  world.run_for(3s);
  const std::string filled = frames({0, 250}, 'b');
  ASSERT_TRUE(feed({0, 250}, filled));
  leave_on(all());
  expect_to_go_on(filled);
}

TEST_F(Histories, APinOutranksAHistoryThatNeverKnewOfIt) {
  options.retain = 400;
  const Etcd::Image snapshot = begin(5);
  leave_on({"m0", "m1", "m2"});
  ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .run = cluster.plan().run, .name = "burst", .span = {150, 250}}, 10s));
  restart_with(snapshot, {"m3", "m4"});
  for (const char* name : {"one", "two", "three"}) {  // Its changes outnumber the other's.
    ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .run = cluster.plan().run, .name = name, .span = {260, 270}}, 10s));
    ASSERT_TRUE(cluster.ask({.verb = Verb::unpin, .run = cluster.plan().run, .name = name}, 10s));
    leave_on({"m3"});
    leave_on({"m3", "m4"});
  }
  leave_on(all());
  recover(5);
  EXPECT_THAT(status().pins, testing::ElementsAre(testing::Key("burst")));
}

}  // namespace
}  // namespace tidelock::sim
