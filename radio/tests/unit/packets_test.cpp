#include <gmock/gmock.h>

#include <random>

#include "radio/packets/link_layer.hpp"
#include "radio/packets/meerkat.hpp"
#include "radio/packets/receiver.hpp"
#include "radio/packets/vdif_packets.hpp"

namespace tidelock::radio {
namespace {

using testing::ElementsAre;

constexpr int kFlag = -128;
constexpr std::int64_t k2020 = 1577836800;

std::vector<int> values_in(const Buffer& bytes, std::size_t step = 1) {
  std::vector<int> values;
  for (std::size_t i = 0; i < bytes.size(); i += step) values.push_back(static_cast<std::int8_t>(bytes.data()[i]));
  return values;
}

IpAddress host(std::uint8_t last) {
  return IpAddress::of(std::array{std::byte{10}, std::byte{}, std::byte{}, std::byte{last}});
}

auto refusal(const std::string& text) { return testing::ThrowsMessage<BadInput>(testing::HasSubstr(text)); }

// A packet is a round, and there is one each millisecond. Packet `n` holds the value n % 100.
struct Packets : testing::Test {
  static constexpr Position kBytes = 256;

  void start(Round from = 0, const Declaration& stream = {.station = 0}, bool live = true) {
    const VdifOptions vdif{
        .choice = {.trusts_coding = true}, .sample_rate = 1000 * kBytes, .start = k2020, .trusts_rate = true};
    const SequencerOptions sequence{.bytes_per_s = 1000 * kBytes};
    receiver.emplace(ReceiverOptions{kBytes, first = from, sequence, stream, live, awaits_a_rival},
                     std::make_unique<VdifDepacketiser>(vdif));
    if (live) wait(0ms);
  }
  void SetUp() override { start(); }

  void send(Position number, std::optional<int> value = {}, std::uint32_t station = 0) {
    VdifHeader header = VdifHeader::at(k2020);
    header.format.parts = 1;
    header.format.station = station;
    const std::vector values(kBytes, static_cast<std::byte>(value.value_or(number % 100)));
    receiver->take({make_vdif_packet(header, 1000 * kBytes, number * kBytes, values).view(), now, sender, address});
  }
  void stream(Position from, Position to) {
    for (Position number = from; number < to; ++number) wait(1ms), send(number);
  }
  void wait(Duration time) { receiver->sequencer().advance(now += time); }
  void start_capture(const Declaration& stream = {}) { start(0, stream, false); }
  void capture(Position from, Position to) {
    for (Position number = from; number < to; ++number) send(number);
  }

  std::vector<int> rounds() { return values_in(receiver->backlog().frames(first, ready() - first), kBytes); }
  Round ready() { return receiver->backlog().ready(); }
  const Tally& tally() { return receiver->tally(); }
  // The rounds that are flagged. All others must be right.
  std::vector<Round> flagged() {
    std::vector<Round> found;
    for (Round round = first; const int value : rounds()) {
      if (value == kFlag) found.push_back(round);
      EXPECT_THAT(value, testing::AnyOf(kFlag, round % 100)) << round;
      ++round;
    }
    return found;
  }

  Round first = 0;
  bool awaits_a_rival = false;
  Time now = 1h;
  IpAddress sender = host(1);
  UdpAddress address = {host(100), 7148};
  std::optional<Receiver> receiver;
};

TEST_F(Packets, LateOnesFindTheirPlaceAndRepeatsAreDropped) {
  for (const int number : {1, 3, 3, 0, 1, 2}) wait(10ms), send(number);
  EXPECT_THAT(rounds(), ElementsAre(0, 1, 2));  // The true one may be yet to come.
  wait(50ms);
  EXPECT_THAT(rounds(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(tally(), (Tally{.taken = 4, .stale = 2}));
}

TEST_F(Packets, AMissingOneIsFlaggedAndCountedOnlyAfterAWaitAndThenStaysSo) {
  send(0), send(2), wait(49ms);
  EXPECT_EQ(ready(), 1);
  wait(1ms), send(1);
  EXPECT_THAT(rounds(), ElementsAre(0, kFlag, 2));
  EXPECT_EQ(tally(), (Tally{.taken = 2, .missing = 1, .stale = 1}));
}

TEST_F(Packets, WaitsForManyLossesDoNotAddUp) {
  for (Position number = 0; number < 5000; number += 2) wait(2ms), send(number);
  EXPECT_GE(ready(), 4940);
}

TEST_F(Packets, SilenceAloneFlagsNothingAndAnOutageIsFlaggedWhenTheStreamIsBack) {
  stream(0, 10), wait(10min);
  EXPECT_EQ(ready(), 10);
  stream(600'010, 600'100);
  EXPECT_EQ(ready(), 600'100);
  EXPECT_EQ(tally(), (Tally{.taken = 100, .missing = 600'000}));
  EXPECT_EQ(receiver->backlog().bytes(), 100 * kBytes);
}

TEST_F(Packets, OnesFromTheFutureCostNothingAndNeverReachTheFeed) {
  for (Position number = 0; number < 3000; ++number) {
    stream(number, number + 1);
    for (const Position ahead : {200, 1000, 9000, 1'000'000'000}) send(number + ahead, 111);
  }
  EXPECT_EQ(ready(), 3000);
  EXPECT_THAT(flagged(), ElementsAre());
}

TEST_F(Packets, NorDoTheyWhileTheStreamPauses) {
  stream(0, 100);
  for (Position number = 5000; number < 5100; ++number) send(number, 111);
  send(400, 111);
  wait(1s), stream(100, 6000);
  EXPECT_EQ(ready(), 6000);
  EXPECT_THAT(flagged(), ElementsAre());
  EXPECT_EQ(tally().early, 101);
}

TEST_F(Packets, ALoneOneInAnOutageDoesNotHoldUpTheStreamThatFollows) {
  stream(0, 10), wait(1s), send(1010), wait(1s), stream(2010, 2100);
  EXPECT_EQ(ready(), 2100);
}

TEST_F(Packets, ALateStartIsFlaggedUpToALimit) {
  stream(100'000, 100'100);
  EXPECT_EQ(ready(), 0);
  EXPECT_THAT(tally().complaint, testing::HasSubstr("--max-gap"));
  start(90'000), stream(100'000, 100'100);
  EXPECT_EQ(flagged().size(), 10'000);
}

TEST_F(Packets, RoundsThatAreLoggedAlreadyArePassedOver) {
  start(5), stream(0, 7);
  EXPECT_THAT(rounds(), ElementsAre(5, 6));
  EXPECT_EQ(tally().before, 5);
}

TEST_F(Packets, OfTwoStationsTheDeclaredIsTakenThoughTheOtherIsFirstInTheNextRound) {
  for (const Position from : {0, 100}) {
    start(100);
    for (Position number = from; number < 3000; ++number) wait(1ms), send(number, 111, 7), send(number);
    EXPECT_EQ(ready(), 3000) << from;
    EXPECT_THAT(flagged(), ElementsAre());
  }
}

TEST_F(Packets, AStationWhoseClockIsFarBehindDoesNotHoldUpAStartInTheNextRound) {
  start(50'000);
  for (Position number = 49'900; number < 51'000; ++number) wait(1ms), send(number - 40'000, 111, 7), send(number);
  EXPECT_EQ(ready(), 51'000);
  EXPECT_THAT(flagged(), ElementsAre());
}

TEST_F(Packets, AnotherStationIsNotMixedInEvenIfTheFirstIsSilent) {
  send(0), send(1, 111, 7), send(1), wait(1h), send(2, 111, 7), send(2);
  EXPECT_THAT(rounds(), ElementsAre(0, 1, 2));
  EXPECT_EQ(tally().foreign, 2);
}

TEST_F(Packets, NorIfItCameWhileTheFirstPacketsWereWaiting) {
  send(1), send(2, 111, 7), send(3), wait(1s);
  EXPECT_THAT(rounds(), ElementsAre(kFlag, 1, kFlag, 3));
}

TEST_F(Packets, StampsThatHaveJumpedAheadOfUtcAreNotBelievedHoweverLongTheyLast) {
  receiver->sequencer().set_origin(now);
  stream(0, 100);
  for (Position number = 100; number < 1'000'000; ++number) wait(1ms), send(number + 500, 111);
  stream(1'000'000, 1'000'600);
  first = 1'000'000;
  EXPECT_THAT(flagged(), ElementsAre());
  EXPECT_EQ(tally().taken, 700);
  EXPECT_EQ(tally().early, 999'900);
}

TEST_F(Packets, ALossInABurstThatWasHeldUpIsNoJump) {
  stream(0, 100), wait(2s), send(100), send(101), send(2099), stream(2100, 2200);
  EXPECT_EQ(ready(), 2200);
  EXPECT_EQ(tally().early, 0);
}

TEST_F(Packets, NorIsTheEndOfAQueueThatHasStoodForMinutes) {
  stream(0, 100), wait(600ms), stream(100, 100'000);
  receiver->backlog().forget_before(first = 100'000), stream(100'600, 100'700);
  EXPECT_EQ(ready(), 100'700);
}

TEST_F(Packets, NorAreStampsThatHaveComeToAgreeWithUtc) {
  receiver->sequencer().set_origin(now - 30s);
  stream(0, 100), stream(30'100, 30'200);
  EXPECT_EQ(ready(), 30'200);
}

TEST_F(Packets, NorIsAGapInACaptureWhoseTimesAreAllTheSame) {
  start_capture();
  for (Position number = 0; number < 3000; ++number) number < 1000 || number >= 2000 ? send(number) : void();
  receiver->sequencer().finish();
  EXPECT_EQ(ready(), 3000);
  EXPECT_EQ(tally().taken, 2000);
}

TEST_F(Packets, TwoWithOneStampAndOtherSamplesAreBothLeftOut) {
  send(0), send(2, 111), send(2), send(1), send(3);
  EXPECT_THAT(rounds(), ElementsAre(0, 1, kFlag, 3));
}

TEST_F(Packets, TheWallClockVouchesForALateStartAndForNoLaterJump) {
  receiver->sequencer().expect(0, now - 1000s);
  stream(100'000, 100'100);
  EXPECT_EQ(ready(), 0);
  stream(1'000'000, 1'000'100), stream(1'005'000, 1'005'100);
  EXPECT_EQ(ready(), 1'000'100);
}

TEST_F(Packets, OfTwoStationsThatAreBothSendingAlreadyOnlyTheDeclaredIsTaken) {
  start(10);
  for (Position number = 100; number < 2000; ++number) wait(1ms), send(number, 111, 7), send(number);
  for (Position number = 2000; number < 5000; ++number) wait(1ms), send(number, 111, 7);
  EXPECT_EQ(tally().taken, 1900);
  EXPECT_EQ(flagged().size(), 90);
  EXPECT_THAT(tally().complaint, testing::HasSubstr("--station"));
}

TEST_F(Packets, AStrayOfAnotherStationDoesNotBecomeTheStream) {
  start(10), send(99, 111, 7), stream(100, 300);
  EXPECT_EQ(tally().taken, 200);
  EXPECT_EQ(flagged().size(), 90);
}

TEST_F(Packets, OneMarkedInvalidGivesWayToATrueOne) {
  send(0), send(2, kFlag), send(2), send(1);
  EXPECT_THAT(rounds(), ElementsAre(0, 1, 2));
}

TEST_F(Packets, TheWallClockSaysHowOftenStampsHaveWrappedInAnOutage) {
  constexpr Position kWrap = 1'000'000;
  receiver->sequencer().expect(0, now - 2700s);
  for (Position number = 2'700'000; number < 2'700'010; ++number) {
    const Buffer values = Buffer::copy_of(std::array<std::byte, kBytes>{});
    receiver->sequencer().add({(number - 3 * kWrap) * kBytes, kBytes, values, {}, 0, kWrap * kBytes}, now += 1ms);
  }
  wait(1s);
  EXPECT_EQ(ready(), 2'700'010);
}

TEST_F(Packets, OnesMarkedInvalidAreFlaggedAtOnce) {
  send(0), send(1, kFlag);
  EXPECT_THAT(rounds(), ElementsAre(0, kFlag));
  EXPECT_EQ(tally().invalid, 1);
}

TEST_F(Packets, TenSecondsAreHeldAndWhatDoesNotFitIsFlaggedAndCounted) {
  stream(0, 10'002);
  EXPECT_THAT(flagged(), ElementsAre(10'000, 10'001));
  EXPECT_EQ(tally().overflowed, 2);
  receiver->backlog().forget_before(first = 10'000), stream(10'002, 10'003);
  EXPECT_THAT(rounds(), ElementsAre(kFlag, kFlag, 2));
}

TEST_F(Packets, UnderRandomLossDelayAndRepeatsJustTheLostAreFlagged) {
  std::mt19937 random;
  std::multimap<Time, Position> arrivals;
  std::vector<Round> lost;
  for (Position number = 0; number < 9000; ++number) {
    const auto copies = number < 8999 ? random() % 8 : 1;
    if (copies == 0) lost.push_back(number);
    for (std::size_t i = 0; i < copies; i += 4) arrivals.emplace(now + number * 1ms + random() % 45'000 * 1us, number);
  }
  for (const auto& [time, number] : arrivals) now = time, send(number);
  wait(50ms);
  EXPECT_EQ(ready(), 9000);
  EXPECT_EQ(flagged(), lost);
  EXPECT_EQ(tally().missing, lost.size());
}

TEST_F(Packets, AJumpThatLastsIsBelievedAndNoneOfItIsLost) {
  stream(0, 100), stream(2100, 6000);
  EXPECT_EQ(ready(), 100);
  stream(6000, 8000);
  EXPECT_EQ(flagged().size(), 2000);
  EXPECT_EQ(tally(), (Tally{.taken = 6000, .missing = 2000}));
}

TEST_F(Packets, SoIsOneAfterWhichTheStreamEndsOnceTheClockHasGotThere) {
  stream(0, 100), stream(20'000, 20'100), wait(19s);
  EXPECT_EQ(ready(), 100);
  wait(2s);
  EXPECT_EQ(tally(), (Tally{.taken = 200, .missing = 19'900}));
}

TEST_F(Packets, AJumpFromWhichTheStreamComesBackCostsOnlyItsOwnPackets) {
  stream(0, 100);
  for (Position number = 100; number < 3100; ++number) wait(1ms), send(number + 2000, 111);
  stream(3100, 9000);
  EXPECT_EQ(flagged().size(), 3000);
  EXPECT_EQ(tally().early, 3000);
}

TEST_F(Packets, LateOnesOfAJumpOnTrialCostNoOthers) {
  for (const bool live : {true, false}) {
    const auto give = [&](Position from, Position to) { live ? stream(from, to) : capture(from, to); };
    for (const Position late : {1, 10, 100}) {
      for (const auto& [lost, end] : {std::pair{0, 8000}, {1, 8000}, {0, 1700}}) {
        start(0, {.station = 0}, live), give(0, 100), give(700, 1000 - lost), give(1000 + late, 1700);
        give(1000, 1000 + late), give(1700, end);
        live ? wait(10s) : receiver->sequencer().finish();
        EXPECT_EQ(tally().taken, end - 600 - late - lost) << live << " " << late << " " << lost << " " << end;
        EXPECT_EQ(receiver->sequencer().out_of_order().count(), live ? 0 : late);
      }
    }
  }
}

TEST_F(Packets, AStationMayBeHeardByTwoPathsButNotWithOtherSamples) {
  const auto both = [&](Position from, Position to, std::optional<int> other) {
    for (Position number = from; number < to; ++number)
      wait(1ms), sender = host(1), send(number), sender = host(2), send(number, other);
  };
  both(0, 100, {}), stream(100, 200);
  EXPECT_EQ(tally().taken, 200);
  both(200, 1000, 111);
  EXPECT_LE(tally().taken, 204);
  EXPECT_THAT(tally().complaint, testing::HasSubstr("--sender"));
  stream(1000, 1200);
  EXPECT_EQ(ready(), 1200);
  EXPECT_LT(flagged().size(), 900);
}

TEST_F(Packets, WhatCameInTimeByTheFasterOfTwoPathsIsKeptWhateverTheSlowerLoses) {
  for (const Position skew : {40, 70, 100, 200, 400, 900}) {
    for (const Position fast_from : {0, 1200}) {
      start();
      const auto is_fast = [&](Position n) { return n >= fast_from && (n < 1000 || (n > 1100 + skew && n % 20 != 0)); };
      for (Position number = 0; number < 6000 + skew; ++number) {
        wait(1ms);
        if (number < 6000 && is_fast(number)) send(number);
        if (number >= skew && (number < 1000 + skew || (number - skew) % 37 != 0)) send(number - skew);
      }
      wait(1s);
      EXPECT_EQ(ready(), 6000);
      EXPECT_EQ(std::ranges::count_if(flagged(), is_fast), 0) << skew << " " << fast_from;
    }
  }
}

TEST_F(Packets, TheFasterPathIsTakenThoughTheSlowerFailsJustWhereThatReturns) {
  for (const Position skew : {100, 400, 900}) {
    start();
    for (Position number = 0; number < 9000; ++number) {
      wait(1ms);
      if (number < 1000 || number >= 2000) send(number);
      if (number >= skew && number - skew < 2000) send(number - skew);
    }
    EXPECT_EQ(tally().taken, 9000) << skew;
  }
}

TEST_F(Packets, ALoneRivalTakesBackTheOneThatCameFirst) {
  send(0), send(1, 111), send(2), send(1), send(3);
  EXPECT_THAT(rounds(), ElementsAre(0, kFlag, 2, 3));
}

TEST_F(Packets, OfTwoStreamsFromOneSenderNeitherIsTakenHoweverTheyTakeTurns) {
  for (const Position burst : {1, 10, 60, 300}) {
    std::mt19937 random;
    start();
    for (Position from = 0; from < 6000; from += burst) {
      wait(burst * 1ms);
      for (const auto turn = random(); const std::size_t which : {turn, turn + 1}) {
        for (Position number = from; number < from + burst; ++number) send(number, 1 + which % 2);
      }
    }
    wait(1s);
    EXPECT_EQ(std::ranges::count(rounds(), 1) * std::ranges::count(rounds(), 2), 0) << burst;
    EXPECT_LE(tally().taken, burst);
    EXPECT_THAT(tally().complaint, testing::HasSubstr("two streams"));
  }
}

TEST_F(Packets, NorIsTheOneThatLeadsWhenTheReceiverStarts) {
  awaits_a_rival = true;
  for (const Position lead : {1, 10, 100, 400}) {
    start();
    for (Position number = 0; number < 3000; ++number) {
      wait(1ms), send(number, 1);
      if (number >= lead) send(number - lead, 2);
    }
    EXPECT_EQ(tally().taken, 0) << lead;
  }
  start(), stream(0, 502);
  EXPECT_EQ(ready(), 502);
}

TEST_F(Packets, AHostThatIsNotNamedIsLeftOutBesideTheStreamAndInItsSilence) {
  start(0, {{host(1)}, 0}), stream(0, 1000);
  for (Position number = 1000; number < 3000; ++number) {
    wait(1ms), sender = host(2), send(number, 111), sender = host(1);
    if (number < 2000) send(number);
  }
  EXPECT_THAT(tally().complaint, testing::HasSubstr("--sender 10.0.0.2"));
  stream(3000, 4000);
  EXPECT_EQ(ready(), 4000);
  EXPECT_EQ(flagged().size(), 1000);
}

TEST_F(Packets, UnlessItIsNamed) {
  for (const Declaration& declared : {Declaration{{host(1), host(2)}}, Declaration{{IpAddress()}, 0}}) {
    sender = host(1), start(0, declared), stream(0, 1000), sender = host(2), stream(1000, 2000);
    EXPECT_EQ(tally().taken, 2000);
  }
  for (const Position lead : {-20, 0, 20}) {
    sender = host(1), start(0, {{host(1), host(2)}, 0}), stream(0, 1000);
    for (Position number = 1000; number < 3000; ++number) {
      wait(1ms), sender = host(2), send(number + lead), sender = host(1);
      if (number < 1100) send(number);
    }
    EXPECT_EQ(tally().taken, 3000 + lead) << lead;
  }
}

TEST_F(Packets, AHostWhoseClockIsWrongDoesNotBarTheAntennaByComingFirst) {
  for (const Position first_stamp : {0, 900'000}) {
    start(10'000), sender = host(2), stream(first_stamp, first_stamp + 2000), sender = host(1), stream(12'000, 13'000);
    EXPECT_EQ(tally().taken, 1000) << first_stamp;
  }
}

TEST_F(Packets, AStepBackCostsNoneThatFollowItWhetherTheStreamGoesOnOrEnds) {
  for (const Position step : {30, 100, 1000, 2000}) {
    for (const Position end : {3010, 6000}) {
      start(), stream(0, 3000);
      for (Position number = 3000 - step; number < 3000; ++number) wait(1ms), send(number, 111);
      stream(3000, end);
      receiver->quarantine().advance(now), wait(4s), receiver->quarantine().advance(now);
      first = 3000;
      EXPECT_EQ(ready(), end) << step;
      EXPECT_THAT(flagged(), ElementsAre()) << step;
    }
  }
}

TEST_F(Packets, UnreadableOnesOfACaptureCountWhereItsStreamLacksSamples) {
  const auto junk = [&](int count, IpAddress from) {
    while (count-- > 0) receiver->take({{}, now, from, address});
  };
  start_capture(), capture(0, 10), junk(9, sender), capture(10, 20), junk(9, host(2)), capture(25, 30);
  junk(1, sender), capture(31, 40), send(41), send(40), junk(9, sender), capture(42, 50);
  EXPECT_EQ(receiver->omissions().first(), std::nullopt);
  receiver->omissions().note_cut({{}, now, sender, address});
  EXPECT_EQ(receiver->omissions().first(), 50 * kBytes);
  capture(50, 60), junk(4, sender), capture(64, 70);
  EXPECT_EQ(receiver->omissions().first(), 60 * kBytes);
}

TEST_F(Packets, ACutOneThatHasItsHeaderCountsJustIfItsStreamLacksItWhicheverWayItWent) {
  const auto cut = [&](Position number, std::uint32_t station, std::uint32_t thread) {
    VdifHeader header = VdifHeader::at(k2020);
    header.format.parts = 1, header.format.station = station, header.thread = thread;
    const Buffer packet = make_vdif_packet(header, 1000 * kBytes, number * kBytes, std::vector<std::byte>(kBytes));
    receiver->omissions().note_cut({packet.view().first(100), now, host(2), {host(101), 7149}}, packet.size());
  };
  for (const Declaration& declared : {Declaration{}, Declaration{.station = 0}}) {
    start_capture(declared), capture(0, 10), cut(9, 0, 0), cut(10, 7, 0), cut(10, 0, 1);
    EXPECT_EQ(receiver->omissions().first(), std::nullopt);
    cut(15, 0, 0), capture(10, 15), capture(16, 20);
    EXPECT_EQ(receiver->omissions().first(), 15 * kBytes);
  }
}

TEST_F(Packets, OneWithNoHeaderCountsIfItWentAnyDeclaredWay) {
  start_capture({.senders = {sender, host(2)}, .addresses = {address, {host(101), 7148}}}), capture(0, 10);
  receiver->omissions().note_cut({{}, now, host(3), address});
  receiver->omissions().note_cut({{}, now, sender, {host(102), 7148}});
  EXPECT_EQ(receiver->omissions().first(), std::nullopt);
  receiver->omissions().note_cut({{}, now, host(2), {host(101), 7148}});
  EXPECT_EQ(receiver->omissions().first(), 10 * kBytes);
}

TEST_F(Packets, OfTwoStreamsNoneIsTakenBecauseItsRivalWasLost) {
  for (Position number = 0; number < 5000; ++number) {
    wait(1ms);
    if (number % 100 != 50) send(number, 1);
    if (number % 100 != 70) send(number, 2);
  }
  receiver->quarantine().advance(now), wait(4s), receiver->quarantine().advance(now);
  EXPECT_EQ(tally().taken, 0);
}

TEST_F(Packets, ThoseThatWaitForARivalKeepFlagsOffAndUseUpNoHold) {
  stream(0, 9000);
  for (Position number = 8000; number < 9000; ++number) wait(1ms), send(number, 111);
  stream(9000, 9010), receiver->quarantine().advance(now);
  EXPECT_TRUE(receiver->quarantine().awaits_judgement());
  stream(9010, 10'500), receiver->quarantine().advance(now);
  EXPECT_TRUE(receiver->quarantine().awaits_judgement());
  EXPECT_EQ(ready(), 9000);
  stream(10'500, 11'500);
  EXPECT_EQ(ready(), 11'500);
  EXPECT_EQ(tally().overflowed, 0);
}

TEST_F(Packets, ACaptureOfTwoStreamsFromOneSenderIsRefused) {
  start_capture();
  const auto both = [&] {
    for (Position number = 0; number < 100; ++number) send(number), send(number, 111);
  };
  EXPECT_THAT(both, refusal("two streams"));
  EXPECT_EQ(tally().taken, 0);
}

TEST_F(Packets, OtherSendersAndAddressesThanTheDeclaredAreCounted) {
  start(0, {.senders = {host(1), host(2)}, .addresses = {{host(100), 7148}, {host(101), 7148}}});
  sender = host(3), send(0, 111), sender = host(2), send(0);
  address.port = 7149, send(1, 111), address = {host(102), 7148}, send(1, 111), address.host = host(101), send(1);
  EXPECT_THAT(rounds(), ElementsAre(0, 1));
  EXPECT_EQ(tally(), (Tally{.taken = 2, .foreign = 3, .complaint = "it is sent --to 10.0.0.102:7148"}));
}

TEST_F(Packets, ACaptureIsRefusedAtASecondStreamThatItsDeclarationLeavesOpen) {
  start_capture(), send(0);
  EXPECT_THAT([&] { send(1, 111, 7); }, refusal("--station 7 --sender 10.0.0.1 --to 10.0.0.100:7148 (1 packet)"));
  start_capture(), send(0), sender = host(2);
  EXPECT_THAT([&] { send(1); }, refusal("--sender 10.0.0.2"));
  start_capture({.station = 0}), send(0), sender = host(3);
  EXPECT_THAT([&] { send(1); }, refusal("--sender 10.0.0.3"));
  start_capture({{host(2), host(3)}, 0}), send(0), sender = host(2), send(1), address.port = 7149;
  EXPECT_THAT([&] { send(2); }, refusal("10.0.0.100:7149"));
  EXPECT_EQ(ready(), 2);
}

TEST_F(Packets, TheLastOfASourcesCaptureIsLeftUnfinishedIfItFollowsAGap) {
  start_capture(), capture(0, 50), send(75), receiver->sequencer().finish();
  EXPECT_EQ(ready(), 50);
  EXPECT_EQ(receiver->sequencer().unfinished_end(), 76 * kBytes);
  start_capture(), capture(0, 50), capture(75, 77), receiver->sequencer().finish();
  EXPECT_EQ(ready(), 77);
}

TEST_F(Packets, WhateverItsTimesACaptureLosesOnlyWhatItLacksAmidOutagesStraysAndDisorder) {
  for (std::uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    start_capture();
    std::size_t sent = 0;
    Position next = 0;
    while (next < 30'000) {
      if (random() % 8 == 0) next += random() % (random() % 4 == 0 ? 3000 : 100);
      std::vector<Position> numbers(8 + random() % 20);
      for (Position& number : numbers) number = next++;
      std::ranges::shuffle(numbers, random);
      now = Time(random() % 100 * 1s);
      for (const Position number : numbers) send(number), ++sent;
      if (random() % 8 == 0) send(numbers.front());
      if (random() % 64 == 0) send(next + 1000 + random() % 100'000, 111);
    }
    receiver->sequencer().finish();
    EXPECT_EQ(ready(), next) << seed;
    EXPECT_EQ(flagged().size(), next - sent) << seed;
  }
}

TEST_F(Packets, ACaptureThatGoesOnBeyondTheLongestGapIsRefusedUnlessItWasSilentForThatLong) {
  start_capture(), capture(0, 100), capture(70'000, 70'100);
  EXPECT_THAT([&] { receiver->sequencer().finish(); }, refusal("raise --max-gap"));
  EXPECT_EQ(ready(), 100);
  start_capture(), capture(0, 100), now += 70s, capture(70'000, 70'100), receiver->sequencer().finish();
  EXPECT_EQ(tally(), (Tally{.taken = 200, .missing = 69'900}));
}

struct Spead : testing::Test {
  // -512, 511, 2, 6, and then -2, -6, 509, -1.
  static constexpr std::string_view kSamples = "\x80\x1F\xF0\x08\x06\xFF\xBF\xA7\xF7\xFF";

  static std::string word(std::uint64_t value) {
    std::string bytes;
    for (int shift = 56; shift >= 0; shift -= 8) bytes += static_cast<char>(value >> shift);
    return bytes;
  }
  // As spead2 sends them, only the first packet of a heap has its items.
  static Buffer packet(std::uint64_t offset = 0, std::uint64_t length = 10, std::uint64_t stamp = 16) {
    std::string bytes = word(0x5304020600000000 | (offset == 0 ? 7 : 4)) + word(0x8001000000000007) +
                        word(0x800200000000000A) + word(0x8003000000000000 | offset) +
                        word(0x8004000000000000 | length);
    if (offset == 0) bytes += word(0x9600000000000000 | stamp) + word(0xB101000000000004) + word(0x3300000000000000);
    return Buffer(bytes + std::string(kSamples.substr(offset, length)));
  }
  std::optional<Samples> take(const Buffer& bytes, Time arrival = {}) {
    return format.take({bytes.view(), arrival}, tally);
  }

  MeerkatDepacketiser format{{.first_sample = 0}};
  Tally tally;
};

TEST_F(Spead, SamplesAreRoundedToEvenAndWhatSaturatesIsFlaggedAndCounted) {
  const Samples samples = take(packet()).value();
  EXPECT_EQ(samples.position, 16);
  EXPECT_THAT(values_in(samples.values), ElementsAre(kFlag, kFlag, 0, 2, 0, -2, 127, 0));
  EXPECT_EQ(tally, (Tally{.saturated = 2}));
}

TEST_F(Spead, ALongHeapGivesWhatItsGroupsGiveAloneForEveryCodeAndShift) {
  std::vector<std::byte> packed;
  for (std::uint64_t code = 0; code < 1024; ++code) {
    for (int place = 0; place < 5; ++place) {  // Beside zeros, so that no other's flag hides it.
      for (int shift = 32; shift >= 0; shift -= 8)
        packed.push_back(static_cast<std::byte>(code << 10 * place >> shift));
    }
  }
  const auto values_of = [&](ByteView groups) {
    const std::array<SpeadItem, 3> items = {{{0x1600, true, 0}, {0x3101, true, 0}, {0x3300, false, 0}}};
    return take(make_spead_packet(1, items, groups)).value().values;
  };
  for (std::uint32_t shift = 0; shift <= 4; ++shift) {
    format = MeerkatDepacketiser({.first_sample = 0, .shift = shift});
    Buffers alone;
    for (std::size_t at = 0; at < packed.size(); at += 5) alone.push_back(values_of(std::span(packed).subspan(at, 5)));
    EXPECT_TRUE(values_of(packed) == Buffer::join(alone)) << shift;
  }
}

TEST_F(Spead, WideSamplesKeepEveryBit) {
  format = MeerkatDepacketiser({.first_sample = 0, .wide = true});
  const Samples samples = take(packet()).value();
  EXPECT_EQ(samples.position, 32);
  EXPECT_THAT(values_in(samples.values), ElementsAre(0, -2, -1, 1, 2, 0, 6, 0, -2, -1, -6, -1, -3, 1, -1, -1));
}

TEST_F(Spead, AHeapIsJoinedInAnyOrderDespiteRepeatsAndOverlaps) {
  for (const Buffer& part : {packet(7, 3), packet(7, 3), packet(0, 3), packet(2, 2), packet(5, 3)})
    EXPECT_FALSE(take(part));
  EXPECT_EQ(take(packet(3, 4)).value().values, take(packet()).value().values);
  EXPECT_EQ(tally.stale, 3);
}

TEST_F(Spead, AnOldPartIsNotJoinedToANewHeapOfTheSameNumber) {
  EXPECT_FALSE(take(packet(5, 5), 0s));
  EXPECT_FALSE(take(packet(0, 5), 2s));
  EXPECT_TRUE(take(packet(5, 5), 2s));
}

TEST_F(Spead, TimeStampsMayWrap) {
  format = MeerkatDepacketiser({.first_sample = kSpeadValueMask - 7});
  EXPECT_EQ(take(packet()).value().position, 24);
}

TEST_F(Spead, AndAreFollowedThroughEveryWrap) {
  format.note_position(Position{3} << 48);
  EXPECT_EQ(take(packet()).value().position, (Position{3} << 48) + 16);
}

TEST_F(Spead, WhatTheDigitiserClippedIsFlaggedUnderEveryShift) {
  format = MeerkatDepacketiser({.first_sample = 0, .shift = 4});
  EXPECT_THAT(values_in(take(packet()).value().values), ElementsAre(kFlag, kFlag, 0, 0, 0, 0, 32, 0));
}

TEST_F(Spead, OneCutShortOrOfTheOtherPolarisationIsCounted) {
  const Buffer whole = packet();
  for (std::size_t size = 0; size < whole.size(); ++size) EXPECT_FALSE(take(whole.slice(0, size)));
  EXPECT_EQ(tally.malformed, whole.size());
  format = MeerkatDepacketiser({.polarisation = 1});
  EXPECT_FALSE(take(whole));
  EXPECT_EQ(tally.complaint, "it is of --polarisation 0");
}

TEST(CapturedPackets, TheDatagramIsFoundUnderEachKindOfHeader) {
  using namespace std::string_literals;
  const std::string udp = "\0\1\x1B\xEC\0\x0A\0\0hi and padding"s;
  const std::string ipv4 = "\x46\0\0\0\0\0\x40\0\0\x11"s + std::string(14, 1) + udp;
  const std::string ipv6 = "\x60\0\0\0\0\0\x11"s + std::string(33, 1) + udp;
  Tally tally;
  for (const auto& [layer, bytes] : {std::pair{LinkLayer::ethernet, std::string(12, 0) + "\x08\0"s + ipv4},
                                     {LinkLayer::ethernet, std::string(12, 0) + "\x81\0\0\5\x86\xDD"s + ipv6},
                                     {LinkLayer::cooked, std::string(14, 0) + "\x08\0"s + ipv4},
                                     {LinkLayer::cooked_2, "\x08\0"s + std::string(18, 0) + ipv4},
                                     {LinkLayer::none, ipv6}}) {
    const Buffer packet(bytes);
    const Datagram datagram = datagram_in(layer, packet.view(), tally).value();
    EXPECT_EQ(Buffer::copy_of(datagram.payload).text(), "hi");
    EXPECT_EQ(datagram.destination.port, 7148);
    EXPECT_FALSE(datagram_in(layer, packet.view().first(bytes.size() - 13), tally));
  }
  EXPECT_EQ(tally.malformed, 5);
}

}  // namespace
}  // namespace tidelock::radio
