#include "core/round_set.hpp"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace tidelock {
namespace {

RoundSet set_of(std::initializer_list<Rounds> runs) {
  RoundSet set;
  for (const Rounds run : runs) set.add(run);
  return set;
}

TEST(RoundSet, RunsThatTouchBecomeOne) { EXPECT_EQ(set_of({{0, 3}, {7, 9}, {3, 7}}), set_of({{0, 9}})); }

TEST(RoundSet, ARangeThatEndsBeforeItBeginsChangesNothing) {
  RoundSet set = set_of({{0, 10}, {30, 20}});
  set.remove({7, 3});
  EXPECT_EQ(set, set_of({{0, 10}}));
  EXPECT_TRUE(set.covers({30, 20}));
  EXPECT_TRUE(set.missing({30, 20}).empty());
}

TEST(RoundSet, IsPrintedWithBothEndsIncluded) { EXPECT_EQ(set_of({{12, 13}, {3, 10}}).to_string(), "3 to 9, 12"); }

TEST(RoundSet, AgreesWithASetOfSingleRoundsThroughAnyChanges) {
  constexpr Round kRounds = 40;
  std::mt19937 random(1);
  RoundSet set;
  std::bitset<kRounds + 1> model;
  for (int change = 0; change < 2000; ++change) {
    const Round first = random() % kRounds;
    const Rounds rounds{first, std::min(kRounds, first + random() % 8)};
    const bool add = random() % 2 == 0;
    add ? set.add(rounds) : set.remove(rounds);
    for (Round round = rounds.first; round < rounds.end; ++round) model[round] = add;

    const RoundSet gaps = set.missing({0, kRounds});
    Round reach = kRounds;
    Round next = kForever;
    for (Round round = kRounds; round-- > 0;) {
      (model[round] ? next : reach) = round;
      ASSERT_EQ(set.reach(round), reach);
      ASSERT_EQ(set.next(round), next);
      ASSERT_NE(gaps.covers({round, round + 1}), model[round]);
    }
  }
}

}  // namespace
}  // namespace tidelock
