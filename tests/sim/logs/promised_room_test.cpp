// Room is promised at submission, and what --retain keeps can be made again.
#include "client/control_call.hpp"
#include "node/audit.hpp"
#include "support/small_disks.hpp"

namespace tidelock::sim {
namespace {

using testing::HasSubstr;

struct PromisedRoom : SmallDisks {
  // A first submission uploads the graph, and is kept so that the graph stays in etcd.
  std::string refusal_of(const std::string& name, RunOptions options) {
    if (cluster.map().latest == 0) {
      EXPECT_TRUE(ends(record("first", {.rounds = 1})));
    }
    options.sources = graph().sources;
    const Plan& plan = cluster.plan();
    const Request order{Verb::submit, 0, world.random().next() | 1, name, plan.graph, plan.meaning, options};
    const auto [process, view] = client();
    std::optional<Answer> answer;
    process.emplace<ControlCall>(view, order, [&](Answer given) { answer = std::move(given); });
    world.run_until([&] { return answer.has_value(); }, world.now() + 20s);
    process.kill();
    return answer.value().refusal + answer.value().failure;
  }
  static RunOptions retaining(Round mib) { return {.clock = {.rate = 64}, .retain = mib * kPerMiB}; }
  void expect_to_keep_up(RunId run) {
    const Status status = status_of(run);
    EXPECT_GT(status.logs[kFeed].committed + 2 * kPerMiB, status.scheduled) << to_text(status);
    EXPECT_GT(status.logs[kFeed].trimmed, 0U);
  }
  void break_the_stage() {
    cluster.workload().on_turn = [](NodeId, const Assignment&, Round round) {
      if (round > 10) throw Nondeterminism("it is broken");
    };
  }
};

TEST_F(PromisedRoom, ARetentionThatTheDisksCannotHoldIsRefused) {
  add("abc", 32);
  EXPECT_THAT(refusal_of("sky", retaining(32)), HasSubstr("run sky does not fit the disks"));
  EXPECT_EQ(refusal_of("sky", retaining(16)), "");
}

// Bug: 1602
TEST_F(PromisedRoom, ARetentionMustFitAsWholeCopiesAndThenOutlastsTheLossOfOneOfFive) {
  add("abcde", 48);
  EXPECT_THAT(refusal_of("sky", retaining(48)), HasSubstr("on the 4 machines that a failure would leave"));
  const RunId sky = record("sky", retaining(24));
  world.run_for(2s);
  switch_off({4});
  world.run_for(100s);
  expect_to_keep_up(sky);
}

TEST_F(PromisedRoom, WhatPackingHasSavedIsKeptForSamplesThatDoNotShrink) {
  add("abcde", 192);
  cluster.workload().run_source = [](const SourceJob&, SimSource& source) {
    source.print([] { return Buffer(std::string(kFrame, '\x80')); });
  };
  const RunId sky = record("sky", retaining(160));
  world.run_for(165s);
  ASSERT_LT(most_bytes_of(sky), 16 * kMiB);
  const RunId scan = submit("scan", {});
  send("scan", 400 * kPerMiB);
  world.run_for(30s);
  // Each disk is to have half of the retention, and of one more file of 64 MiB.
  for (std::size_t machine = 0; machine < 5; ++machine) {
    std::uint64_t others_bytes = 0;
    for (const std::string& path : drive(machine).paths(run_folder(scan)))
      others_bytes += drive(machine).visible(path)->size();
    EXPECT_LE(others_bytes, (192 - (160 + 64) / 2) * kMiB) << machine;
  }
  expect_to_keep_up(sky);
}

TEST_F(PromisedRoom, AmongRacksItMustFitWithoutOne) {
  add("aaabbbccc", 32);
  EXPECT_THAT(refusal_of("sky", retaining(48)), HasSubstr("on the 6 machines"));
  EXPECT_EQ(refusal_of("sky", retaining(24)), "");
}

TEST_F(PromisedRoom, OneSmallDiskBarsNoRun) {
  add("abc", 64);
  drive(1).set_size(8 * kMiB);
  EXPECT_EQ(refusal_of("sky", retaining(32)), "");
}

// Bug: 1600
TEST_F(PromisedRoom, ALaterRecordingIsRefusedTheRoomOfAnEarlier) {
  add("abc", 48);
  const RunId sky = record("sky", retaining(24));
  EXPECT_THAT(refusal_of("scan", {.rounds = 24 * kPerMiB}), HasSubstr("together with run sky"));
  EXPECT_THAT(refusal_of("scan", retaining(24)), HasSubstr("together with run sky"));
  EXPECT_EQ(refusal_of("scan", {.rounds = 8 * kPerMiB}), "");
  world.run_for(50s);
  expect_to_keep_up(sky);
}

// Bug: 2202
TEST_F(PromisedRoom, ARecordingIsNotLengthenedIntoTheRoomOfALater) {
  add("abc", 48);
  const RunId scan = record("scan", {.rounds = 4 * kPerMiB, .clock = {.rate = 8}});
  const RunId sky = record("sky", retaining(24));
  EXPECT_THAT(refusal_of("scan", {.rounds = 24 * kPerMiB}), HasSubstr("together with run sky"));
  EXPECT_TRUE(ends(scan));
  world.run_for(20s);
  expect_to_keep_up(sky);
}

TEST_F(PromisedRoom, WhatARunHasCountsTowardsALongerRetention) {
  add("abc", 48);
  const RunId sky = record("sky", retaining(24));
  world.run_for(40s);
  expect_to_keep_up(sky);
  EXPECT_EQ(refusal_of("sky", retaining(28)), "");
  EXPECT_THAT(refusal_of("sky", retaining(48)), HasSubstr("does not fit"));
}

TEST_F(PromisedRoom, ARunThatWaitsForItsMachinesIsJudgedWhenTheyCome) {
  add("ab", 32);
  RunOptions options = retaining(32);
  options.machines = 3;
  const RunId sky = cluster.submit(graph(), options, 60s, "sky").value().run;
  add("c", 32);
  world.run_for(5s);
  EXPECT_EQ(status_of(sky).state, RunState::starting);
  EXPECT_THAT(status_of(sky).problems, testing::Contains(HasSubstr("does not fit")));
  submit("sky", retaining(8));
  world.run_for(2s);
  EXPECT_EQ(status_of(sky).state, RunState::running);
}

TEST_F(PromisedRoom, AFailedRunKeepsAllWhileThereIsRoomAndThenObeysItsRetention) {
  add("abc", 64);
  break_the_stage();
  const RunId sky = record("sky", retaining(4));
  world.run_for(10s);
  ASSERT_EQ(status_of(sky).state, RunState::failed_but_logging);
  EXPECT_EQ(status_of(sky).logs[kFeed].trimmed, 0U);
  for (int look = 0; look < 4; ++look) {
    world.run_for(look == 0 ? 70s : 20s);
    expect_to_keep_up(sky);
  }
  EXPECT_THAT(status_of(sky).problems, testing::IsEmpty());
  EXPECT_THAT(refusal_of("sky", retaining(4)), HasSubstr("its disks filled after it had failed"));
}

// Bug: 3005
TEST_F(PromisedRoom, AFailedRunKeepsAllThoughItsDisksAreFullForAMoment) {
  add("abc", 256);
  break_the_stage();
  const RunId sky = record("sky", retaining(4));
  world.run_for(20s);
  for (std::size_t machine = 0; machine < 3; ++machine) drive(machine).set_size(24 * kMiB);
  world.run_for(3s);
  for (std::size_t machine = 0; machine < 3; ++machine) drive(machine).set_size(256 * kMiB);
  world.run_for(15s);
  EXPECT_EQ(status_of(sky).logs[kFeed].trimmed, 0U);
  EXPECT_EQ(refusal_of("sky", retaining(4)), "");
}

// Bug: 4002
TEST_F(PromisedRoom, AFailedRunKeepsAllThoughOneDiskSlowlyRunsOutOfRoom) {
  add("abcd", 1024);
  cluster.workload().on_turn = [](NodeId, const Assignment&, Round round) {
    if (round > 500) throw Nondeterminism("it is broken");  // The other run never gets so far, and so claims room.
  };
  record("other", {.rounds = 1 << 20, .clock = {.rate = 1}, .retain = 8});
  const RunId sky = record("sky", {.clock = {.rate = 256}, .retain = 16 * kPerMiB});
  world.run_for(5s);
  ASSERT_EQ(status_of(sky).state, RunState::failed_but_logging);
  const MachineId member = cluster.plan().logs[kFeed].tail.ensemble.members.back().machine;
  drive(member).set_size(drive(member).used_bytes() + 240 * kMiB);
  const auto has_gone_round = [&] { return !cluster.plan().logs[kFeed].tail.ensemble.includes(member); };
  const Time began = world.now();
  ASSERT_TRUE(world.run_until(has_gone_round, began + 90s));
  ASSERT_GT(world.now() - began, 15s);
  world.run_for(30s);
  EXPECT_EQ(status_of(sky).logs[kFeed].trimmed, 0U);
}

// Bug: 5301
TEST_F(PromisedRoom, ANarrowFeedBesideAWideOneIsNoLackOfRoom) {
  add("abc", 512);
  break_the_stage();
  const Graph both = parse_graph(fmt::format(R"(
node = [{{ name = "dish", stage = "input", frame = {}, source = "{{from}}" }},
        {{ name = "orders", stage = "input", frame = 64, source = "{{from}}" }},
        {{ name = "sum", stage = "mix", params = {{ seed = 2 }} }}]
link = [{{ from = "dish", to = "sum", frame = {} }}, {{ from = "orders", to = "sum", frame = 64 }}]
output = [{{ name = "out", from = "sum", frame = 256 }}])",
                                             kFrame, kFrame),
                                 "g.toml", cluster.workload().catalog);
  RunOptions options = retaining(4);
  options.machines = 3;
  options.sources = both.sources;
  const RunId sky = cluster.submit(both, options, 60s, "sky").value().run;
  world.run_for(25s);
  const Status status = status_of(sky);
  ASSERT_EQ(status.state, RunState::failed_but_logging);
  EXPECT_EQ(status.logs[kFeed].trimmed, 0U);
}

// The parameter is whether the machine returns.
struct OneFullAndOneAway : PromisedRoom, testing::WithParamInterface<bool> {};

// Bug: 3005
TEST_P(OneFullAndOneAway, AFailedRunWaitsForTheMachineButNotForEver) {
  add("abc", 256);
  break_the_stage();
  const RunId sky = record("sky", {.clock = {.rate = 4}, .retain = 8});
  world.run_for(20s);
  switch_off({2});
  drive(1).set_size(4 * kMiB);
  world.run_for(60s);
  EXPECT_EQ(status_of(sky).logs[kFeed].trimmed, 0U);
  if (GetParam()) cluster.machines()[2].start();
  world.run_for(GetParam() ? 60s : 560s);
  EXPECT_EQ(status_of(sky).logs[kFeed].trimmed == 0, GetParam()) << to_text(status_of(sky));
  if (GetParam()) return;

  // It can no longer be resumed, so there is nothing to wait for when the disk fills again.
  drive(1).set_size(256 * kMiB);
  world.run_for(30s);
  const Round trimmed = status_of(sky).logs[kFeed].trimmed;
  drive(1).set_size(4 * kMiB);
  world.run_for(20s);
  EXPECT_GT(status_of(sky).logs[kFeed].trimmed, trimmed);
}
INSTANTIATE_TEST_SUITE_P(Returns, OneFullAndOneAway, testing::Bool());

// The parameter is the time in ms from when the disks fill until the order is given.
struct ResumedAsItsDisksFill : PromisedRoom, testing::WithParamInterface<int> {};

// Bug: 2682
TEST_P(ResumedAsItsDisksFill, AFailedRunGoesOnOrIsRefused) {
  add("abc", 64);
  break_the_stage();
  const RunId sky = record("sky", retaining(4));
  world.run_for(10s);
  cluster.workload().on_turn = nullptr;
  const auto set_capacity = [&](std::uint64_t bytes) {
    for (SimMachine& each : cluster.machines()) each.computer().drive().set_capacity(bytes);
  };
  set_capacity(0);
  world.after(1s, [&] { set_capacity(Drive::kAmpleBytes); });
  world.run_for(GetParam() * 1ms);
  if (const std::string refusal = refusal_of("sky", retaining(4)); !refusal.empty()) {
    EXPECT_THAT(refusal, HasSubstr("its disks filled"));
  }
  world.run_for(10s);
  const Status status = status_of(sky);
  EXPECT_TRUE(has_failed(status.state) || status.logs[kOutput].committed > 1000) << to_text(status);
}
INSTANTIATE_TEST_SUITE_P(Offsets, ResumedAsItsDisksFill, testing::Range(0, 60, 8));

struct RetainedOutput : SmallRun, testing::WithParamInterface<Round> {
  void erase_output() {
    const RunId run = cluster.plan().run;
    cut_all_power();
    for (SimMachine& each : cluster.machines()) {
      Drive::Image image = each.computer().drive().snapshot();
      ASSERT_EQ(image.erase(LogFileName{kOutput, 0, 0}.path(run)), 1U);
      each.computer().drive().restore(image);
    }
    start_all();
    world.run_for(20s);
  }
};

// Bug: 1644, 1909
TEST_P(RetainedOutput, OfAStoppedRunIsMadeAgainToItsFirstRound) {
  start(3, {.retain = 1000, .stride = 256});
  trickle({0, GetParam()});
  world.run_for(5s);
  ASSERT_TRUE(cluster.ask({Verb::stop, cluster.plan().run}, 5s));
  world.run_for(3s);
  ASSERT_GT(log(kFeed).trimmed, GetParam() - 2000);
  const std::string saved = read(kOutput);
  erase_output();
  EXPECT_TRUE(read(kOutput) == saved) << to_text(status());
}

// Bug: 1909
TEST_P(RetainedOutput, WithAStrideBeyondTheRetentionIsMadeAgainToItsFirstRound) {
  start(3, {.retain = 3000, .stride = 100'000});
  trickle({0, 4 * GetParam()});
  world.run_for(5s);
  ASSERT_TRUE(cluster.ask({Verb::stop, cluster.plan().run}, 5s));
  world.run_for(3s);
  ASSERT_GT(log(kFeed).trimmed, 4 * GetParam() - 5000);
  const std::string saved = read(kOutput);
  erase_output();
  EXPECT_TRUE(read(kOutput) == saved) << to_text(status());
  EXPECT_THAT(status().problems, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Trimming, RetainedOutput, testing::Values(3000, 3100, 3300));

}  // namespace
}  // namespace tidelock::sim
