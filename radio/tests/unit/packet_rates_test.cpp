// What a receiver makes of frame numbers that do not fit the sample rate.
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "radio/packets/receiver.hpp"
#include "radio/packets/vdif_packets.hpp"

namespace tidelock::radio {
namespace {

// A packet is a round, and a second should have 100.
struct PacketRates : testing::Test {
  static constexpr std::int64_t k2020 = 1577836800;
  static constexpr Position kBytes = 256;

  void start(bool live) {
    const VdifOptions vdif{.sample_rate = 100 * kBytes, .start = k2020};
    receiver.emplace(ReceiverOptions{kBytes, 0, {.bytes_per_s = 100 * kBytes}, {.station = 0}, live},
                     std::make_unique<VdifDepacketiser>(vdif));
    receiver->quarantine().doubt_the_rate();
  }
  void send(std::int64_t second, Position from, Position to, Duration period = 10ms) {
    VdifHeader header = VdifHeader::at(k2020 + second);
    header.format.parts = 1;
    const std::vector<std::byte> values(kBytes);
    for (Position frame = from; frame < to; ++frame)
      receiver->take({make_vdif_packet(header, kFar, frame * kBytes, values).view(), now += period});
  }
  void seconds(std::int64_t from, std::int64_t to, Position frames = 100) {
    for (std::int64_t second = from; second < to; ++second) send(second, 0, frames, Duration(1s) / frames);
  }
  std::uint64_t taken() { return receiver->tally().taken; }
  std::optional<Position> change() { return receiver->selector().format().change_of_rate(); }

  Time now = 1h;
  std::optional<Receiver> receiver;
};

TEST_F(PacketRates, NoneOfASlightlyHigherRateIsTakenWhereverTheCaptureEnds) {
  for (const Position rate : {101, 103, 108}) {
    for (const Position rest : {Position{0}, Position{50}, Position{95}, rate}) {
      start(false);
      EXPECT_THROW((seconds(0, 1, rate), send(1, 0, rest), receiver->quarantine().finish()), BadInput);
      EXPECT_EQ(taken(), 0) << rate << " " << rest;
    }
    start(true), seconds(0, 6, rate);
    EXPECT_EQ(taken(), 0) << rate;
  }
}

TEST_F(PacketRates, AFewFramesTooManyInOneSecondCostNoOthers) {
  for (const bool live : {true, false}) {
    start(live), seconds(0, 1, 103), seconds(1, 3), seconds(3, 4, 103), seconds(4, 5);
    EXPECT_EQ(taken(), 500);
    EXPECT_EQ(change(), std::nullopt);
  }
}

TEST_F(PacketRates, NorDoesAPulseThatIsVeryLateEvenInTheFirstSecond) {
  for (const bool live : {true, false}) {
    for (const Position late : {30, 100}) {
      start(live), send(0, 0, 100 + late), send(1, late, 100), seconds(2, 9);
      if (!live) receiver->sequencer().finish();
      EXPECT_EQ(taken(), 900 - late);
    }
  }
}

TEST_F(PacketRates, NorDoesABitThatSticksForLongWhereverThatIs) {
  for (const bool live : {true, false}) {
    for (Position first = 0; first < 320; ++first) {
      start(live);
      for (Position number = 0; number < 600; ++number) {
        const Position frame = number % 100 + (number >= first && number < first + 20 ? 65536 : 0);
        send(number / 100, frame, frame + 1);
      }
      EXPECT_EQ(taken(), 580) << first;
    }
  }
}

TEST_F(PacketRates, NoMoreThanTwoSecondsAreTakenOfARateThatHasChangedAndAllOnceItIsRightAgain) {
  for (const Position rate : {25, 50, 80, 103, 200}) {
    start(true), seconds(0, 2), seconds(2, 4, rate);
    const std::uint64_t before = taken();
    seconds(4, 8, rate);
    EXPECT_EQ(taken(), before) << rate;
    seconds(8, 11);
    EXPECT_EQ(taken(), before + 300) << rate;
    EXPECT_EQ(change(), 200 * kBytes) << rate;
  }
}

TEST_F(PacketRates, SecondsThatHaveOnlyLostTheirEndsAreTaken) {
  start(true), seconds(0, 2);
  for (std::int64_t second = 2; second < 8; ++second) send(second, 0, 50), now += 500ms;
  EXPECT_EQ(taken(), 500);
}

TEST_F(PacketRates, SoAreTheyInBurstsOrWithNoTimesIfTheyLackOnlyAFewFramesOrDoSoOnce) {
  start(true), seconds(0, 2);
  for (std::int64_t second = 2; second < 8; ++second) send(second, 0, 50, 1ms), now += 950ms;
  receiver->sequencer().advance(now + 1min);
  EXPECT_EQ(taken(), 500);
  start(false);
  std::int64_t second = 0;
  for (const Position sent : {100, 100, 50, 100, 50, 70, 93, 93, 100}) send(second++, 0, sent, 0s);
  receiver->sequencer().finish();
  EXPECT_EQ(taken(), 756);
}

TEST_F(PacketRates, SoAreTheyFromTheStartIfTheyPauseOrLoseTheLikeElsewhere) {
  for (const Position sent : {60, 97}) {
    start(true);
    for (std::int64_t second = 0; second < 8; ++second) send(second, 0, sent), now += (100 - sent) * 10ms;
    EXPECT_EQ(taken(), 8 * sent);
  }
  start(true);
  for (Position first = 0; first < 800; first += 20) send(first / 100, first % 100, first % 100 + 17, 11ms);
  receiver->sequencer().advance(now + 1min);
  EXPECT_EQ(taken(), 8 * 85);
}

TEST_F(PacketRates, SecondsThatLackUpToATenthAreTakenAtAnyPace) {
  for (const Position sent : {90, 95, 97}) {
    for (const Duration period : {0us, 10us, 5000us, 10000us, 12000us}) {
      for (const bool pauses : {true, false}) {
        start(pauses);
        for (std::int64_t second = 0; second < 8; ++second) {
          send(second, 0, sent, period);
          if (pauses) now += std::max<Duration>(1s - sent * period, 0s);
        }
        pauses ? receiver->sequencer().advance(now + 1min) : receiver->sequencer().finish();
        EXPECT_EQ(taken(), 8 * sent) << period.count() << " " << pauses;
      }
    }
  }
}

TEST_F(PacketRates, SoAreTheyIfADelayHidesThePauseNowAndThen) {
  start(true);
  for (std::int64_t second = 0; second < 8; ++second) {
    const Duration delay = second % 2 * 30ms;
    send(second, 0, 96), send(second, 96, 97, 10ms + delay), now += 30ms - delay;
  }
  EXPECT_EQ(taken(), 8 * 97);
}

TEST_F(PacketRates, NoneOfASlightlyLowerRateIsTakenIfItsFramesFillTheSeconds) {
  for (const Position rate : {90, 95, 97}) {
    start(true), send(0, 40, rate, Duration(1s) / rate), seconds(1, 8, rate);
    EXPECT_EQ(taken(), 0) << rate;
  }
}

TEST_F(PacketRates, LossRepeatsAndDisorderHideNoWrongRateAndDisproveNoRightOne) {
  std::mt19937 random;
  for (int trial = 0; trial < 50; ++trial) {
    for (const Position rate : {50, 100, 200}) {
      start(true);
      std::multimap<Time, Position> arrivals;
      std::set<Position> sent;
      for (Position number = 0; number < 10 * rate; ++number) {
        for (int path = 0; path < 2; ++path) {
          if (random() % 5 == 0) continue;
          arrivals.emplace(now + number * Duration(1s) / rate + random() % 30 * 1ms, number);
          sent.insert(number);
        }
      }
      for (const auto& [time, number] : arrivals) now = time, send(number / rate, number % rate, number % rate + 1, 0s);
      receiver->sequencer().advance(now + 1s);
      EXPECT_EQ(taken(), rate == 100 ? sent.size() : 0) << rate << " " << trial;
    }
  }
}

}  // namespace
}  // namespace tidelock::radio
