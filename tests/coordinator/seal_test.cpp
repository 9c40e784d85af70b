#include "coordinator/seal.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace tidelock {
namespace {

// A tail that opened at round 100.
struct ChooseEnd : testing::Test {
  LogLayout log{.tail = {.epoch = 4, .first = 100}};
  const Tail& tail = log.tail;
  const TailHolder absent{};
  std::deque<Holding> holdings;

  TailHolder restarted(std::initializer_list<Rounds> sound, Round mark = 0, Rounds decayed = {}) {
    Holding& holding = holdings.emplace_back(Holding{.copies = {{tail.epoch}}, .committed = mark, .fenced = true});
    for (const Rounds run : sound) holding.copies[0].rounds.add(run);
    holding.decayed.add(decayed);
    return {&holding, false, true};
  }
  TailHolder running(Round synced_end) {
    restarted({{tail.first, synced_end}});
    holdings.back().synced_end = synced_end;
    return {&holdings.back(), true, true};
  }
  TailHolder emptied() { return {restarted({}).holding, false, false}; }

  // "first..end" of what must be copied, which must not depend on which of the two was the head.
  std::string choose(const TailHolder& one, const TailHolder& other, Round committed = 0, bool forced = false) const {
    const auto copy = choose_end(log, {one, other}, committed, forced);
    EXPECT_EQ(copy, choose_end(log, {other, one}, committed, forced));
    return copy ? std::to_string(copy->first) + ".." + std::to_string(copy->end) : "wait";
  }
};

TEST_F(ChooseEnd, TwoRunningHoldersEndWhereBothHadSyncedAndCopyNothing) {
  EXPECT_EQ(choose(running(150), running(140)), "140..140");
}

TEST_F(ChooseEnd, OneRunningHolderIsEnoughButWhatIsNotKnownToBeCommittedIsCopied) {
  EXPECT_EQ(choose(running(150), absent), "100..150");
  EXPECT_EQ(choose(running(150), absent, 130), "130..150");
}

TEST_F(ChooseEnd, ARestartedHolderWaitsForItsPartner) {
  EXPECT_EQ(choose(restarted({{100, 150}}), absent), "wait");
  EXPECT_EQ(choose(absent, absent), "wait");
}

TEST_F(ChooseEnd, TwoNewDisksShowNothing) { EXPECT_EQ(choose(emptied(), emptied()), "wait"); }

TEST_F(ChooseEnd, AnOldOrEmptyDiskDoesNotShortenTheLog) {
  EXPECT_EQ(choose(restarted({{100, 150}}), restarted({{100, 110}})), "110..150");
  EXPECT_EQ(choose(restarted({{100, 150}}), emptied()), "100..150");
  EXPECT_EQ(choose(running(150), restarted({{100, 110}})), "110..150");
}

TEST_F(ChooseEnd, WhatARunningHolderNeverSyncedWasNeverAcknowledged) {
  EXPECT_EQ(choose(running(140), restarted({{100, 150}})), "140..140");
}

TEST_F(ChooseEnd, TwoCopiesFillEachOthersGaps) {
  EXPECT_EQ(choose(restarted({{100, 120}, {125, 150}}), restarted({{100, 130}})), "120..150");
}

TEST_F(ChooseEnd, ATearInBothCopiesEndsTheLogWhateverLiesBeyondIt) {
  EXPECT_EQ(choose(restarted({{100, 140}, {142, 150}}), restarted({{100, 140}, {141, 150}})), "140..140");
}

TEST_F(ChooseEnd, AGapBelowACommitMarkIsDamageAndDoesNotEndTheLog) {
  EXPECT_EQ(choose(restarted({{100, 120}, {121, 150}}, 145), restarted({{100, 120}})), "145..150");
  EXPECT_EQ(choose(restarted({{100, 120}, {129, 130}}), restarted({{100, 120}}), 130), "130..130");
}

TEST_F(ChooseEnd, TwoDisksThatStopShortOfACommittedRoundAreOldAndShowNothing) {
  EXPECT_EQ(choose(restarted({{100, 129}}), restarted({{100, 120}}), 130), "wait");
  EXPECT_EQ(choose(restarted({{100, 129}}), emptied(), 130), "wait");
  EXPECT_EQ(choose(restarted({{100, 129}}), restarted({{100, 120}}), 130, true), "130..130");
}

TEST_F(ChooseEnd, RoundsThatWereTrimmedOrAreKnownToBeLostDoNotMakeDisksLookOld) {
  log.trimmed = 130;
  EXPECT_EQ(choose(restarted({}), restarted({}), 130), "130..130");
  log.lost.add({135, 140});
  EXPECT_EQ(choose(restarted({{130, 135}}), restarted({{130, 135}}), 140), "140..140");
}

TEST_F(ChooseEnd, LastRoundsThatDecayedOnBothDisksStayInTheLog) {
  EXPECT_EQ(choose(restarted({{100, 147}}, 0, {147, 150}), restarted({{100, 147}}, 0, {147, 150})), "150..150");
}

TEST_F(ChooseEnd, SoundRoundsBeyondADecayedOneAreKept) {
  const TailHolder holed = restarted({{100, 145}, {146, 150}}, 0, {145, 146});
  EXPECT_EQ(choose(holed, holed), "150..150");
}

TEST_F(ChooseEnd, ADecayedRoundThatTheOtherDiskNeverHadWasNeverAcknowledged) {
  EXPECT_EQ(choose(restarted({{100, 147}}, 0, {147, 150}), restarted({{100, 147}})), "147..147");
}

TEST_F(ChooseEnd, AnEmptiedDiskCannotDenyThatADecayedRoundWasAcknowledged) {
  EXPECT_EQ(choose(restarted({{100, 147}}, 0, {147, 150}), emptied()), "150..150");
}

TEST_F(ChooseEnd, ARoundThatDecayedOnOneDiskIsCopiedFromTheOther) {
  EXPECT_EQ(choose(restarted({{100, 147}}, 0, {147, 150}), restarted({{100, 150}})), "147..150");
}

TEST_F(ChooseEnd, AForcedEndKeepsAllThatIsThereAndAllThatIsKnownToBeCommitted) {
  EXPECT_EQ(choose(restarted({{100, 150}}, 145), absent, 0, true), "145..150");
  EXPECT_EQ(choose(absent, absent, 130, true), "130..130");
  EXPECT_EQ(choose(emptied(), emptied(), 0, true), "100..100");
}

}  // namespace
}  // namespace tidelock
