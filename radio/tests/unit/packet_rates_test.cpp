// What a receiver makes of frame numbers that do not fit the sample rate, and of samples that do not fit their coding.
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
  static constexpr Position kBytes = 320;

  void start(bool live) {
    receiver.emplace(ReceiverOptions{kBytes, 0, {.bytes_per_s = 100 * kBytes, .hold = hold}, {.station = 0}, live},
                     std::make_unique<VdifDepacketiser>(vdif, live));
  }
  void send(std::int64_t second, Position from, Position to, Duration period = 10ms) {
    VdifHeader header = VdifHeader::at(k2020 + second);
    header.format.parts = 1;
    for (Position frame = from; frame < to; ++frame) {
      const Buffer packet = make_vdif_packet(header, kFar, frame * kBytes, values);
      std::vector<std::byte> bytes(packet.view().begin(), packet.view().end());
      if (states_rate) VdifExtension::state_rate(bytes, 100 * kBytes);
      receiver->take({bytes, now += period});
    }
  }
  void seconds(std::int64_t from, std::int64_t to, Position frames = 100) {
    for (std::int64_t second = from; second < to; ++second) send(second, 0, frames, Duration(1s) / frames);
  }
  void wait(Duration time) {
    receiver->quarantine().advance(now);
    receiver->quarantine().advance(now += time);
    receiver->sequencer().advance(now);
  }
  std::uint64_t taken() { return receiver->tally().taken; }
  std::uint64_t taken_in_the_end(bool live = true) {
    if (live) wait(1min);
    if (!live) receiver->quarantine().finish(), receiver->sequencer().finish();
    return taken();
  }

  VdifOptions vdif{.sample_rate = 100 * kBytes, .start = k2020};
  std::vector<std::byte> values = std::vector<std::byte>(kBytes);
  bool states_rate = false;
  Duration hold = 1min;
  Time now = 1h;
  std::optional<Receiver> receiver;
};

TEST_F(PacketRates, NoneOfAnotherRateIsTakenAtAnyPaceWhereverTheCaptureEnds) {
  for (const Position rate : {2, 50, 90, 97, 99, 101, 103, 108, 200}) {
    for (const Position rest : {Position{1}, rate / 2, rate}) {
      start(false);
      EXPECT_THROW((seconds(0, 1, rate), send(1, 0, rest), receiver->quarantine().finish()), BadInput);
      EXPECT_EQ(taken(), 0) << rate << " " << rest;
    }
    for (const Duration period : {0us, 5000us, 10000us}) {
      start(true);
      for (std::int64_t second = 0; second < 30; ++second) send(second, 0, rate, period);
      EXPECT_EQ(taken_in_the_end(), 0) << rate;
      EXPECT_THAT(receiver->tally().complaint, testing::HasSubstr("32000"));
    }
  }
}

TEST_F(PacketRates, NorIfItsLastFramesAreOvertaken) {
  for (const Position late : {1, 10, 45}) {
    start(true);
    for (std::int64_t second = 0; second < 12; ++second)
      send(second, 0, late), send(second - 1, 100, second > 0 ? 101 : 0), send(second, late, 100);
    send(11, 100, 101);
    EXPECT_EQ(taken_in_the_end(), 0) << late;
  }
}

TEST_F(PacketRates, AFewFramesTooManyInOneSecondCostNoOthers) {
  for (const bool live : {true, false}) {
    start(live), seconds(0, 1, 103), seconds(1, 3), seconds(3, 4, 103), seconds(4, 5);
    EXPECT_EQ(taken_in_the_end(live), 500);
  }
}

TEST_F(PacketRates, NorDoesAPulseThatIsVeryLateEvenInTheFirstSecond) {
  for (const bool live : {true, false}) {
    for (const Position late : {30, 100}) {
      start(live), send(0, 0, 100 + late), send(1, late, 100), seconds(2, 9);
      EXPECT_EQ(taken_in_the_end(live), 900 - late);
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
      EXPECT_EQ(taken_in_the_end(live), 580) << first;
    }
  }
}

TEST_F(PacketRates, NoneIsTakenOfARateThatHasChangedAndAllOnceItIsRightAgain) {
  for (const Position rate : {25, 50, 80, 97, 101, 103, 200}) {
    start(true), seconds(0, 2), seconds(2, 14, rate);
    EXPECT_EQ(taken(), 200) << rate;
    seconds(14, 18);
    EXPECT_EQ(taken_in_the_end(), 600) << rate;
  }
}

TEST_F(PacketRates, ASecondWaitsNoLongerThanForTheStartOfTheNextOrForASilence) {
  start(true), seconds(0, 1), send(1, 0, 50);
  EXPECT_EQ(taken(), 100);
  wait(kOutage + 1ms);
  EXPECT_EQ(taken(), 150);
}

TEST_F(PacketRates, ASecondFitsAShorterHoldButTheBacklogStaysBounded) {
  hold = 200ms;
  start(true), seconds(0, 20);
  EXPECT_EQ(taken(), 100);
  start(true);
  for (std::int64_t second = 0; second < 20; ++second)
    seconds(second, second + 1), receiver->backlog().forget_before(receiver->backlog().ready());
  EXPECT_EQ(taken_in_the_end(), 2000);
}

TEST_F(PacketRates, NoneWaitsIfItsHeaderStatesTheRateUnlessTheNumbersContradictThat) {
  states_rate = true;
  start(true), send(0, 0, 40);
  EXPECT_EQ(taken(), 40);
  send(0, 40, 97), seconds(1, 20, 97), send(20, 0, 10);
  EXPECT_EQ(taken(), 20 * 97 + 10);
  start(true), seconds(0, 4, 50);
  const std::uint64_t before = taken();
  seconds(4, 20, 50);
  EXPECT_EQ(taken_in_the_end(), before);
  start(false);
  EXPECT_THROW(seconds(0, 4, 50), BadInput);
  EXPECT_EQ(taken(), 0);
}

TEST_F(PacketRates, SecondsThatHaveOnlyLostTheirEndsAreTaken) {
  for (const bool live : {true, false}) {
    start(live);
    std::int64_t second = 0;
    for (const Position sent : {99, 100, 50, 100, 50, 70, 93, 93, 100, 99, 99, 99, 99, 99, 100, 98, 10})
      send(second++, 0, sent), now += (100 - sent) * 10ms;
    EXPECT_EQ(taken_in_the_end(live), 1458);
  }
}

TEST_F(PacketRates, SoAreThoseBeforeAnOutageAndALinkThatFlaps) {
  start(true), seconds(0, 2), send(2, 0, 40), now += 900ms, send(3, 30, 60);
  EXPECT_EQ(taken_in_the_end(), 270);
}

TEST_F(PacketRates, ALatePacketFindsItsPlaceThoughItWaitsWithTheNextSecond) {
  start(true), send(0, 0, 98), send(0, 99, 100), send(1, 0, 1), send(0, 98, 99);
  for (Position frame = 1; frame < 100; ++frame) send(1, frame, frame + 1), wait(0s);
  EXPECT_EQ(taken_in_the_end(), 200);
}

TEST_F(PacketRates, SecondsThatAllLackTheirEndsAreTakenAtAnyPaceOnTheUsersWord) {
  vdif.trusts_rate = true;
  for (const Position sent : {50, 60, 90, 95, 97}) {
    for (const Duration period : {0us, 10us, 5000us, 10000us, 12000us}) {
      for (const bool live : {true, false}) {
        start(live);
        for (std::int64_t second = 0; second < 8; ++second) {
          send(second, 0, sent, period);
          if (live) now += std::max<Duration>(1s - sent * period, 0s);
        }
        EXPECT_EQ(taken_in_the_end(live), 8 * sent) << period.count() << " " << live;
      }
    }
  }
}

TEST_F(PacketRates, LossRepeatsAndDisorderHideNoWrongRateAndDisproveNoRightOne) {
  std::mt19937 random;
  for (int trial = 0; trial < 50; ++trial) {
    for (const Position rate : {50, 97, 100, 103, 200}) {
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
      EXPECT_EQ(taken_in_the_end(), rate == 100 ? sent.size() : 0) << rate << " " << trial;
    }
  }
}

TEST_F(PacketRates, AnHourThatLosesOnePacketInTenLosesNoOthers) {
  std::mt19937 random;
  std::uint64_t sent = 0;
  start(true);
  for (Position number = 0; number < 360'000; ++number) {
    now += 10ms;
    if (random() % 10 != 0) ++sent, send(number / 100, number % 100, number % 100 + 1, 0s);
    receiver->backlog().forget_before(receiver->backlog().ready());
  }
  EXPECT_EQ(taken_in_the_end(), sent);
}

TEST_F(PacketRates, NoneInTheWrongCodingIsTaken) {
  states_rate = true;
  std::mt19937 random;
  std::normal_distribution noise(0.0, 20.0);
  for (std::byte& value : values) value = static_cast<std::byte>(std::lround(noise(random)) | 1) ^ std::byte{0x80};
  start(true), seconds(0, 2);
  EXPECT_EQ(taken_in_the_end(), 0);
  EXPECT_THAT(receiver->tally().complaint, testing::HasSubstr("give --twos-complement"));
  start(false);
  EXPECT_THROW(seconds(0, 2), BadInput);
  vdif.choice.twos_complement = true;
  start(true), seconds(0, 2);
  EXPECT_EQ(taken(), 200);
}

}  // namespace
}  // namespace tidelock::radio
