#include "cluster/reconcile.hpp"

#include <gtest/gtest.h>

#include "cluster/versions.hpp"
#include "coordinator/recovery/fork_check.hpp"
#include "world/world.hpp"

namespace tidelock {
namespace {

// The last change of one log's plan, made in that term, has opened its tail.
Plan version_with(LogLayout log, std::uint64_t term) {
  Plan plan;
  plan.version = {10, term};
  plan.placement = {0};
  plan.seen.go_on_to(plan.stamp());
  log.tail.opened.in = plan.stamp();
  plan.logs = {std::move(log)};
  return plan;
}

TEST(Reconcile, AnOutputThatWasTrimmedBeyondTheOtherHistorysEndStaysTrimmed) {
  Plan plan = version_with({.sealed = {{0, {0, 40}}}, .tail = {.epoch = make_epoch(1, 1), .first = 40}}, 1);
  fence(plan, 20);
  absorb(plan, version_with({.trimmed = 120, .tail = {.epoch = make_epoch(1, 2), .first = 10}}, 2), 21);
  EXPECT_EQ(plan.logs[0].trimmed, 120);
  EXPECT_TRUE(plan.logs[0].catching_up());
}

// The later version has sealed the epoch at 51. The disks have a few more of its records, which were never saved.
TEST(Reconcile, ATrimStandsThoughTheLogIsTakenFromAVersionInWhichItsEpochIsStillOpen) {
  const Epoch epoch = make_epoch(1);
  for (const bool is_feed : {false, true}) {
    for (const Round trimmed : {35, 51}) {
      if (is_feed && trimmed == 51) continue;  // Nothing then says whose rounds those were.
      Plan later = version_with({.is_feed = is_feed,
                                 .trimmed = trimmed,
                                 .tail = {.epoch = make_epoch(2), .first = 51, .state = TailState::idle}},
                                1);
      if (trimmed < 51) later.logs[0].sealed = {{epoch, {17, 51}}};
      Plan snapshot = version_with(
          {.is_feed = is_feed, .trimmed = 1, .sealed = {{0, {0, 17}}}, .tail = {epoch, 17, {}, TailState::open}}, 2);
      snapshot.logs[0].tail.seen_end = 55;
      fence(later, 20);
      fence(snapshot, 20);
      Plan plan = is_feed ? snapshot : later;
      absorb(plan, is_feed ? later : snapshot, 21);
      EXPECT_EQ(plan.logs[0].tail.epoch, epoch);
      EXPECT_EQ(plan.logs[0].trimmed, trimmed) << is_feed;
    }
  }
}

// Only the members of a tail know that it was written to, and this version comes from a bystander.
TEST(Reconcile, NoOutputIsTakenFromAVersionThatMayHaveHadOtherInput) {
  const auto history = [](std::uint32_t term, Round fed, Round saved) {
    const Tail tail{.epoch = make_epoch(1, term), .first = 5, .ensemble = {.members = {{0}, {1}}}, .seen_end = fed};
    Plan plan = version_with({.is_feed = true, .sealed = {{0, {0, 5}}}, .tail = tail}, term);
    const Tail output{.epoch = make_epoch(2, term), .first = saved};
    plan.logs.push_back(version_with({.sealed = {{make_epoch(1, term), {0, saved}}}, .tail = output}, term).logs[0]);
    return plan;
  };
  Plan plan = history(1, 60, 40);
  const Plan other = history(2, 0, 100);
  fence(plan, 20);
  ASSERT_EQ(relation_of(other, plan), Relation::behind);
  for (const bool members_are_up : {false, true}) {
    Plan merged = plan;
    merged.machines = {{.up = members_are_up}, {.up = members_are_up}};
    absorb(merged, other, 21);
    EXPECT_EQ(merged.logs[1].sealed.at(0).epoch, make_epoch(1, members_are_up ? 2 : 1));
  }
}

// The plan's output has a sealed segment and an open tail, and it has trimmed input that the other has not.
TEST(Reconcile, TheLongerOutputIsTakenThoughTheOtherHistoryHasTrimmedMoreInput) {
  const auto history = [](std::uint32_t term, Round input_trimmed, Round saved) {
    Plan plan = version_with({.is_feed = true,
                              .trimmed = input_trimmed,
                              .sealed = {{0, {0, 900}}},
                              .tail = {.first = 900, .state = TailState::idle}},
                             term);
    const Tail output{
        .epoch = make_epoch(2, term), .first = 50, .ensemble = {.members = {{0}, {1}}}, .seen_end = saved};
    plan.logs.push_back(version_with({.sealed = {{0, {0, 50}}}, .tail = output}, term).logs[0]);
    plan.machines = {{.up = true}, {.up = true}};
    return plan;
  };
  for (const Round saved : {150, 800}) {
    Plan plan = history(1, 100, 200);
    fence(plan, 20);
    absorb(plan, history(2, 60, saved), 21);
    EXPECT_EQ(plan.logs[1].tail.epoch, make_epoch(2, saved > 200 ? 2 : 1));
  }
}

// The third knew of the second, and neither of them knew of the first.
TEST(Reconcile, TheLongestOfRivalRetentionsStandsInWhateverOrderTheyMeet) {
  const auto resumed = [](Plan plan, Position at, Round retain) {
    plan.version = at;
    plan.seen.go_on_to(plan.stamp());
    plan.submitted_at = plan.orders = at.sequence;
    plan.options.retain = retain;
    plan.retentions = {{plan.stamp(), retain}};
    return plan;
  };
  const Plan second = resumed({}, {20, 2}, 100);
  const std::array versions{resumed({}, {10, 1}, 5000), second, resumed(second, {30, 2}, 50)};
  std::array order{0, 1, 2};
  do {
    Plan plan = versions.at(order[0]);
    for (const int next : {order[1], order[2]}) absorb(plan, versions.at(next), 40);
    EXPECT_EQ(plan.options.retain, 5000U);
  } while (std::ranges::next_permutation(order).found);
}

TEST(Reconcile, DeletingAForkCostsNoCheckpointsOfEpochsThatTheRunHasTrimmedAway) {
  const Plan fork =
      version_with({.is_feed = true, .sealed = {{0, {0, 5}}}, .tail = {.epoch = make_epoch(1, 2), .first = 5}}, 2);
  const Plan followed =
      version_with({.is_feed = true, .sealed = {{0, {0, 5}}}, .tail = {.epoch = make_epoch(1, 1), .first = 5}}, 1);
  Plan plan = followed;
  plan.logs[0].trimmed = 10;
  plan.logs[0].sealed.clear();
  overrule(plan, fork);
  EXPECT_EQ(common_input(followed, plan), std::vector{kForever});
  EXPECT_LE(common_input(fork, plan)[0], 5);
}

TEST(Reconcile, AForkIsNotKeptForOutputThatTheRunHasTrimmed) {
  const Plan fork = version_with({.sealed = {{0, {0, 50}}}, .tail = {.first = 50, .state = TailState::idle}}, 2);
  const Plan run = version_with({.trimmed = 80, .tail = {.epoch = make_epoch(1, 1), .first = 60}}, 1);
  Progress progress;
  progress.logs.emplace_back().committed = 90;
  sim::World world{1, sim::Weather{}};
  sim::Process& process = world.add_computer("m0").spawn("agent");
  ForkCheck check(process.loop(), process.network());
  check.is_redundant(fork, run, progress);
  EXPECT_TRUE(check.is_redundant(fork, run, progress));
}

TEST(Reconcile, AVersionThatHasTrimmedMoreGivesWayToOneThatMustKeepThoseRounds) {
  const auto history = [](std::uint32_t term, Round saved, Round retain) {
    const Tail tail{.epoch = make_epoch(2, term), .first = saved, .state = TailState::idle};
    Plan plan =
        version_with({.trimmed = saved - retain, .sealed = {{make_epoch(1, term), {0, saved}}}, .tail = tail}, term);
    plan.retentions = {{plan.stamp(), retain}};
    plan.trimmed_under = retain;
    return plan;
  };
  Plan plan = history(1, 110, 50);
  const Plan version = history(2, 120, 10);
  fence(plan, 20);
  ASSERT_TRUE(have_same_input(version, plan));
  const std::optional<Plan> merged = joined(plan, version, Relation::behind, 21);
  ASSERT_TRUE(merged);
  EXPECT_LE(merged->logs[0].trimmed, 70);
  EXPECT_EQ(merged->logs[0].least_sure_end(), 120);
}

// The fork has the first 100 rounds of the run's first epoch, and the run has trimmed all of that.
struct ATrimmedRun : testing::Test {
  static constexpr Epoch kShared = make_epoch(1);
  Plan run = version_with({.is_feed = true, .trimmed = 400, .tail = {.epoch = make_epoch(2, 1), .first = 100}}, 1);
  Plan fork = version_with({.is_feed = true,
                            .sealed = {{kShared, {0, 100}}},
                            .tail = {.epoch = make_epoch(2), .first = 100, .state = TailState::idle},
                            .last_written = EpochStart{run.stamp()}},
                           2);

  bool is_fork_redundant() {
    sim::World world{1, sim::Weather{}};
    sim::Process& process = world.add_computer("m0").spawn("agent");
    ForkCheck check(process.loop(), process.network());
    Progress progress;
    progress.logs = {{.committed = 500}};
    check.is_redundant(fork, run, progress);
    return check.is_redundant(fork, run, progress);
  }
};

TEST_F(ATrimmedRun, NeedsNoForkThatHasOnlyItsOwnOldInput) { EXPECT_TRUE(is_fork_redundant()); }

TEST_F(ATrimmedRun, DoesNotStandInForRoundsBeyondWhereItEndedTheirEpoch) {
  run.logs[0].epoch_ends[kShared] = {.round = 60};
  EXPECT_TRUE(has_input_beyond(fork, run));
  EXPECT_FALSE(is_fork_redundant());
}

TEST(Reconcile, APlanStillCoversItselfAfterThousandsOfChangesOfCoordinator) {
  Plan plan = version_with({.is_feed = true, .trimmed = 100, .tail = {.epoch = make_epoch(1)}}, 1);
  for (std::uint64_t term = 2; term < 3000; ++term) {
    plan.version = {10 + term, term};
    note_own_version(plan);
  }
  EXPECT_FALSE(has_input_beyond(plan, plan));
  EXPECT_TRUE(covers(plan, plan));
  EXPECT_LT(plan.seen.last.size(), 1100);
}

TEST(Reconcile, AGuessCastsNoDoubtOnAnEpochThatEndedBeforeIt) {
  const Plan past = version_with({.is_feed = true, .tail = {.epoch = make_epoch(1)}}, 1);
  Plan plan = version_with({.is_feed = true,
                            .trimmed = 400,
                            .sealed = {{make_epoch(2), {100, 500}}},
                            .tail = {.epoch = make_epoch(3), .first = 500, .state = TailState::idle},
                            .epoch_ends = {{make_epoch(1), {100, true}}, {make_epoch(2), {500, true}}},
                            .end_is_guessed = true},
                           2);
  plan.seen.add(past.seen);
  fence(plan, 20);
  EXPECT_EQ(relation_of(past, plan), Relation::behind);
}

// The later version trimmed under a short retention, and was then given a longer one.
TEST(Reconcile, ATrimIsNotUndoneByARetentionThatWasAskedForInFullKnowledgeOfIt) {
  const Tail idle{.epoch = make_epoch(1), .first = 80, .state = TailState::idle};
  Plan later = version_with({.trimmed = 10, .sealed = {{0, {0, 80}}}, .tail = idle}, 1);
  later.trimmed_under = 30;
  later.retentions = {{later.stamp(), 500}};
  Plan snapshot = version_with({.tail = {.seen_end = 83}}, 2);
  snapshot.trimmed_under = 30;
  fence(later, 20);
  fence(snapshot, 20);
  absorb(later, snapshot, 21);
  ASSERT_EQ(later.logs[0].tail.epoch, 0);
  EXPECT_EQ(later.logs[0].trimmed, 10);
}

TEST(Reconcile, ARunGetsEachPinOfItsForkAsFarAsItHasNotTrimmedIt) {
  Plan plan = version_with({.trimmed = 500, .tail = {.first = 400}}, 1);
  Plan fork = version_with({.sealed = {{0, {0, 700}}}, .tail = {.epoch = make_epoch(1), .first = 700}}, 2);
  const std::map<std::string, Rounds> asked{
      {"trimmed", {100, 200}}, {"cut", {450, 900}}, {"past", {550, 600}}, {"now", {650, 900}}, {"later", {800, 900}}};
  for (const auto& [name, span] : asked)
    fork.pins[name] = {.span = span, .held = {span.first - 100, span.end}, .made = fork.stamp()};
  for (int offer = 0; offer < 2; ++offer, plan.logs[0].trim(520, {})) {
    absorb_orders_of_fork(plan, fork);
    std::map<std::string, Rounds> spans;
    for (const auto& [name, pin] : plan.pins) spans[name] = pin.span;
    std::map<std::string, Rounds> expected = asked;
    expected.erase("trimmed");
    expected.at("cut").first = 500;
    EXPECT_EQ(spans, expected);
  }
}

TEST(Reconcile, ARunObeysAStopThatItsForkGotWhenItHadEnded) {
  for (const RunState ended : {RunState::done, RunState::failed}) {
    for (const std::uint64_t stopped_at : {5, 20}) {
      Plan plan = version_with({.tail = {.first = 400}}, 1);
      Plan fork = version_with({.sealed = {{0, {0, 700}}}, .tail = {.epoch = make_epoch(1), .first = 700}}, 2);
      plan.state = RunState::running;
      plan.submitted_at = plan.orders = fork.submitted_at = 10;
      std::tie(fork.state, fork.stopped_at, fork.orders) = std::tuple(ended, stopped_at, 20);
      absorb_orders_of_fork(plan, fork);
      EXPECT_EQ(plan.state, stopped_at > fork.submitted_at ? RunState::stopped : RunState::running);
    }
  }
}

}  // namespace
}  // namespace tidelock
