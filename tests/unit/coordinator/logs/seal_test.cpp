#include "coordinator/logs/seal.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace tidelock {
namespace {

// A tail that opened at round 100, mirrored on two machines unless a test says otherwise.
struct ChooseEnd : testing::Test {
  LogLayout log{.tail = {.epoch = 4, .first = 100, .ensemble = {{{0}, {1}}}}};
  const Tail& tail = log.tail;
  const Testimony absent{};
  std::deque<Holding> holdings;

  Testimony restarted(std::initializer_list<Rounds> sound, Round mark = 0, Rounds decayed = {}) {
    Holding& holding = holdings.emplace_back(Holding{.copies = {{tail.epoch}}, .committed = mark, .fenced = true});
    for (const Rounds run : sound) holding.copies[0].rounds.add(run);
    holding.decayed.add(decayed);
    return {&holding, false, true};
  }
  Testimony running(Round synced_end) {
    restarted({{tail.first, synced_end}});
    holdings.back().synced_end = synced_end;
    return {&holdings.back(), true, true};
  }
  Testimony emptied() { return {restarted({}).holding, false, false}; }

  // "first..end" of what must be copied. The head comes first.
  std::string choose_among(std::vector<Testimony> members, Round committed = 0, bool forced = false) {
    const Code code = log.tail.ensemble.code;
    Coverage coverage(code);
    for (std::size_t i = 0; i < members.size(); ++i) {
      if (members[i].holding == nullptr) continue;
      Holding& holding = holdings.emplace_back(*members[i].holding);
      coverage.add(holding.copies[0].shard = code.shard_of(i), holding.copies[0].rounds);
      members[i].holding = &holding;
    }
    const auto copy = choose_end(log, members, coverage.readable(), committed, forced ? Trust::operator_ : Trust::none);
    return copy ? std::to_string(copy->first) + ".." + std::to_string(copy->end) : "wait";
  }
  // Unless one of the two is still running, it must not matter which was the head.
  std::string choose(const Testimony& one, const Testimony& other, Round committed = 0, bool forced = false) {
    const std::string chosen = choose_among({other, one}, committed, forced);
    if (!one.same_process) {
      EXPECT_EQ(chosen, choose_among({one, other}, committed, forced));
    }
    return chosen;
  }
};

TEST_F(ChooseEnd, ARunningHeadKnowsTheEndAndNothingIsCopied) {
  const Testimony head = running(150);
  holdings.back().committed = 140;
  EXPECT_EQ(choose_among({head, running(140)}), "140..140");
  EXPECT_EQ(choose_among({head, absent}), "140..140");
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
  EXPECT_EQ(choose(restarted({{100, 150}}), restarted({{100, 110}})), "100..150");
  EXPECT_EQ(choose(restarted({{100, 150}}), emptied()), "100..150");
  EXPECT_EQ(choose(running(150), restarted({{100, 110}})), "100..150");
}

TEST_F(ChooseEnd, WhatARunningHolderNeverSyncedWasNeverAcknowledged) {
  EXPECT_EQ(choose(running(140), restarted({{100, 150}})), "100..140");
}

TEST_F(ChooseEnd, TwoCopiesFillEachOthersGaps) {
  EXPECT_EQ(choose(restarted({{100, 120}, {125, 150}}), restarted({{100, 130}})), "100..150");
}

TEST_F(ChooseEnd, ATearInBothCopiesEndsTheLogWhateverLiesBeyondIt) {
  EXPECT_EQ(choose(restarted({{100, 140}, {142, 150}}), restarted({{100, 140}, {141, 150}})), "100..140");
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
  const Testimony holed = restarted({{100, 145}, {146, 150}}, 0, {145, 146});
  EXPECT_EQ(choose(holed, holed), "146..150");
}

TEST_F(ChooseEnd, ADecayedRoundThatTheOtherDiskNeverHadWasNeverAcknowledged) {
  EXPECT_EQ(choose(restarted({{100, 147}}, 0, {147, 150}), restarted({{100, 147}})), "100..147");
}

TEST_F(ChooseEnd, AnEmptiedDiskCannotDenyThatADecayedRoundWasAcknowledged) {
  EXPECT_EQ(choose(restarted({{100, 147}}, 0, {147, 150}), emptied()), "150..150");
}

TEST_F(ChooseEnd, ADiskWithANewLabelAndADecayedRoundIsOneFault) {
  const Testimony relabelled{restarted({{100, 147}}, 0, {147, 150}).holding, false, false};
  EXPECT_EQ(choose(relabelled, restarted({{100, 147}})), "100..147");
}

TEST_F(ChooseEnd, ARoundThatDecayedOnOneDiskIsCopiedFromTheOther) {
  EXPECT_EQ(choose(restarted({{100, 147}}, 0, {147, 150}), restarted({{100, 150}})), "100..150");
}

TEST_F(ChooseEnd, AForcedEndKeepsAllThatIsThereAndAllThatIsKnownToBeCommitted) {
  EXPECT_EQ(choose(restarted({{100, 150}}, 145), absent, 0, true), "145..150");
  EXPECT_EQ(choose(absent, absent, 130, true), "130..130");
  EXPECT_EQ(choose(emptied(), emptied(), 0, true), "100..100");
}

TEST_F(ChooseEnd, OfThreeMirrorsOneThatLagsCannotDenyARound) {
  log.tail.ensemble.code = {1, 2, 3};
  EXPECT_EQ(choose_among({absent, running(150), running(110)}), "100..150");
  EXPECT_EQ(choose_among({absent, absent, running(110)}), "wait");
  EXPECT_EQ(choose_among({emptied(), restarted({{100, 150}}), running(110)}), "100..150");
}

struct ChooseCodedEnd : ChooseEnd {
  ChooseCodedEnd() { log.tail.ensemble.code = {2, 4, 5}; }
};

TEST_F(ChooseCodedEnd, AnyTwoMayBeGoneAndTheHeadAmongThem) {
  EXPECT_EQ(choose_among({absent, absent, running(150), running(140), running(110)}), "100..140");
  EXPECT_EQ(choose_among({emptied(), emptied(), restarted({{100, 150}}), restarted({{100, 140}}), running(110)}),
            "100..140");
}

TEST_F(ChooseCodedEnd, OneMachineNeedNotComeBackFromAPowerCut) {
  const Testimony full = restarted({{100, 150}});
  EXPECT_EQ(choose_among({absent, full, full, full, restarted({{100, 110}})}), "100..150");
}

TEST_F(ChooseCodedEnd, ALastBatchOnOneOfFourIsDroppedOnlyIfItNeededEveryMember) {
  const Testimony behind = restarted({{100, 110}});
  const Testimony ahead = restarted({{100, 150}});
  EXPECT_EQ(choose_among({absent, ahead, behind, behind, behind}), "100..110");
  log.tail.recovered = true;
  EXPECT_EQ(choose_among({absent, ahead, behind, behind, behind}), "wait");
  log.tail.recovered = false;
  holdings[1].witnessed = 150;
  EXPECT_EQ(choose_among({absent, ahead, behind, behind, behind}), "wait");
  EXPECT_EQ(choose_among({{.is_forgotten = true}, ahead, behind, behind, behind}), "100..110");
}

TEST_F(ChooseEnd, OfFourWholeCopiesTwoOldOnesAndALaggardShowNothing) {
  log.tail.ensemble.code = {1, 3, 4};
  const Testimony behind = restarted({{100, 110}});
  EXPECT_EQ(choose_among({absent, behind, behind, behind}), "wait");
  EXPECT_EQ(choose_among({{.is_forgotten = true}, behind, behind, behind}), "100..110");
}

TEST_F(ChooseCodedEnd, TwoOldDisksAndALaggardDoNotShortenTheLog) {
  const Testimony old = restarted({{100, 105}});
  EXPECT_EQ(choose_among({old, old, running(110), running(150), running(150)}), "100..150");
}

TEST_F(ChooseCodedEnd, ARoundThatMayHaveBeenAcknowledgedAndCannotBeReadIsWaitedFor) {
  const Testimony ahead = running(150);
  holdings.back().witnessed = 150;  // Or it would have needed every member.
  EXPECT_EQ(choose_among({absent, absent, absent, ahead, running(140)}), "wait");
}

TEST_F(ChooseCodedEnd, OneThatNoMarkCoversIsDeniedByOneMemberThatHasKeptRunning) {
  EXPECT_EQ(choose_among({absent, absent, absent, running(150), running(140)}), "100..140");
  EXPECT_EQ(choose_among({absent, absent, absent, running(150), restarted({{100, 140}})}), "wait");
  EXPECT_EQ(choose_among({absent, absent, absent, restarted({{100, 150}}), running(140)}), "wait");
}

TEST_F(ChooseCodedEnd, ThreeNewDisksDoNotShowThatRoundsWhichCannotBeReadWereAcknowledged) {
  const std::vector<Testimony> members{emptied(), emptied(), emptied(), running(150), running(110)};
  EXPECT_EQ(choose_among(members), "wait");
  EXPECT_EQ(choose_among(members, 0, true), "100..110");
  EXPECT_EQ(choose_among(members, 150), "150..150");  // Known to be committed, and so lost.
  EXPECT_EQ(choose_among({emptied(), emptied(), emptied(), running(150), running(150)}), "100..150");
}

TEST_F(ChooseEnd, MarksThatCannotBeReadAreDoneWithoutIfEnoughOthersCanBe) {
  log.tail.ensemble.code = {3, 5, 6};
  const Testimony ahead = restarted({{100, 150}});
  const Testimony behind = restarted({{100, 110}});
  const Testimony damaged = restarted({{100, 110}});
  holdings.back().witnessed = kForever;
  EXPECT_EQ(choose_among({ahead, damaged, behind, absent, ahead, behind}), "100..110");
  EXPECT_EQ(choose_among({ahead, damaged, damaged, absent, ahead, behind}), "wait");
}

}  // namespace
}  // namespace tidelock
