// Credits: in one ring, and between the two rings that a trunk joins.
#include <gtest/gtest.h>

#include <cstring>
#include <deque>

#include "cluster/sim_memory.hpp"
#include "core/sample_coder.hpp"
#include "link/trunk.hpp"
#include "support/samples.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr std::uint32_t kBound = 5;
constexpr Round kStart = 1003;

// A connection whose messages stay put until the test hands them over.
struct Wire final : Connection {
  explicit Wire(std::deque<Message>& sent) : sent(sent) {}
  void send(std::uint8_t type, Buffer head, Buffers body) override {
    sent.push_back({type, std::move(head), Buffer::copy_of(Buffer::join(body).view())});
  }
  std::size_t queued_bytes() const override { return 0; }
  bool may_write() const override { return true; }
  std::deque<Message>& sent;
};

// One machine's ring for the link. Each frame starts with the low byte of its round.
struct Side {
  Side(Loop& loop, BellId writer, BellId reader, std::uint32_t lead = 0, std::uint32_t history = 0,
       Round start = kStart, std::uint32_t frame_bytes = 4)
      : ring(*region, {1024, 2048, kBound + history, frame_bytes, writer, reader, reason_for_ring(0),
                       reason_for_ring(1), 0, false, history}),
        trunk(loop, region, &gauge) {
    ring.start_at(start);
    trunk.add({0, {}, ring.place(), lead, start});
    trunk.on_gathering = [this] { wants_beat = true; };
    connect();
  }
  void connect() {
    sent.clear();
    auto connection = std::make_unique<Wire>(sent);
    wire = connection.get();
    trunk.attach(std::move(connection));
  }
  void deliver_to(const Side& other) {
    trunk.flush();
    for (const Message& message : std::exchange(sent, {})) other.wire->on_message(message);
  }
  Round room() const { return ring.room_end() - ring.written(); }
  void write(Round count) {
    for (Round frame = ring.written(); frame < ring.written() + count; ++frame) *ring.slot(frame) = std::byte(frame);
    ring.publish_written(ring.written() + count);
  }
  void read(Round count) {
    for (Round frame = ring.read(); frame < ring.read() + count; ++frame)
      ASSERT_EQ(*ring.slot(frame), std::byte(frame));
    ring.publish_read(ring.read() + count);
  }

  std::shared_ptr<SimRegion> region = std::make_shared<SimRegion>(1 * kMiB);
  Ring ring;
  std::deque<Message> sent;
  TrunkGauge gauge;
  Trunk trunk;
  Wire* wire = nullptr;
  bool wants_beat = false;
};

struct Credits : testing::Test {
  World world{1, Weather{}};
  Loop& loop = world.add_computer("a").spawn("relay").loop();
  Side near{loop, kFirstNodeBell, kRelayBell};
  Side far{loop, kRelayBell, kFirstNodeBell};

  Credits() { far.deliver_to(near); }
  // Until the reader has read all frames before `end`, or no more come.
  static void exchange(Side& writer, Side& reader, Round end) {
    for (int turn = 0; turn < 100; ++turn) {
      reader.deliver_to(writer);
      writer.write(std::min(writer.room(), end - writer.ring.written()));
      writer.deliver_to(reader);
      reader.read(reader.ring.occupancy());
    }
  }
};

TEST_F(Credits, ARingHasRoomForItsBoundAndRemembersItsPeak) {
  near.write(kBound);
  EXPECT_EQ(near.room(), 0U);
  near.read(2);
  near.write(1);
  EXPECT_EQ(near.room(), 1U);
  EXPECT_EQ(near.ring.occupancy(), kBound - 1);
  EXPECT_EQ(near.ring.peak(), kBound);
}

TEST_F(Credits, SamplesCrossInFewerBytesAndAnyOthersAsTheyAre) {
  constexpr std::uint32_t kFrameBytes = 1024;
  constexpr Round kRounds = 400;
  const auto share_sent = [&](const std::string& samples) {
    Side writer(loop, kFirstNodeBell, kRelayBell, 0, 0, 0, kFrameBytes);
    Side reader(loop, kRelayBell, kFirstNodeBell, 0, 0, 0, kFrameBytes);
    std::string got;
    double sent = 0;
    for (Round round = 0; round < kRounds; round += 4) {
      reader.deliver_to(writer);
      for (Round i = round; i < round + 4; ++i)
        std::memcpy(writer.ring.slot(i), &samples[i * kFrameBytes], kFrameBytes);
      writer.ring.publish_written(round + 4);
      writer.trunk.flush();
      for (const Message& message : writer.sent) sent += static_cast<double>(message.body.size());
      writer.deliver_to(reader);
      for (Round i = round; i < reader.ring.written(); ++i)
        got.append(reinterpret_cast<const char*>(reader.ring.slot(i)), kFrameBytes);
      reader.ring.publish_read(reader.ring.written());
    }
    EXPECT_TRUE(got == samples);
    return sent / static_cast<double>(samples.size());
  };
  EXPECT_EQ(share_sent(widened_samples(kRounds * kFrameBytes, 8)), 1);
  EXPECT_LE(share_sent(uneven_samples(kRounds, kFrameBytes)), 1);
  EXPECT_LE(share_sent(noise_samples(kRounds * kFrameBytes, 16)), SampleCoder::best().is_plain() ? 1 : 0.78);
}

TEST_F(Credits, PackedFramesAreTakenInTheLongestMessages) {
  constexpr std::uint32_t kFrameBytes = 64 * kKiB;
  Side writer(loop, kFirstNodeBell, kRelayBell, 0, 0, 0, kFrameBytes);
  Side reader(loop, kRelayBell, kFirstNodeBell, 0, 0, 0, kFrameBytes);
  writer.trunk.set_timing({.period_factor = 4});
  reader.deliver_to(writer);
  writer.write(kBound);
  writer.trunk.flush();
  writer.deliver_to(reader);
  EXPECT_EQ(reader.ring.written(), kBound);
}

TEST_F(Credits, WritingBeyondTheBoundIsCaught) { EXPECT_THROW(near.write(kBound + 1), BrokenInvariant); }

TEST_F(Credits, ASleeperIsWokenOnceAndOnlyByWhatItWaitsFor) {
  int wakes = 0;
  near.region->listen(kFirstNodeBell, [&] { ++wakes; });
  near.region->bell(kFirstNodeBell).waiting_for = kClock;
  near.ring.notify_writer();
  EXPECT_EQ(wakes, 0);
  near.region->bell(kFirstNodeBell).waiting_for = near.ring.place().room_reason;
  near.ring.notify_writer();
  near.ring.notify_writer();
  EXPECT_EQ(wakes, 1);
}

TEST_F(Credits, AFrameTakesUpRoomUntilItIsReadAtTheFarEnd) {
  near.write(kBound);
  near.deliver_to(far);
  far.deliver_to(near);
  EXPECT_EQ(near.room(), 0U);
  far.read(2);
  far.deliver_to(near);
  EXPECT_EQ(near.room(), 2U);
}

TEST_F(Credits, FramesArriveOnceAndInOrderThroughLostConnections) {
  Random& random = world.random();
  for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
    switch (random.below(5)) {
      case 0: near.write(random.between(0, near.room())); break;
      case 1: far.read(random.between(0, far.ring.occupancy())); break;
      case 2: near.deliver_to(far); break;
      case 3: far.deliver_to(near); break;
      default:
        for (Side* side : {&near, &far}) side->trunk.flush(), side->connect();
    }
    ASSERT_LE(near.ring.written() - far.ring.read(), kBound);
  }
  EXPECT_GT(far.ring.read(), kStart + 1000);
}

TEST_F(Credits, ACreditThatWasLostWithItsConnectionIsSentAgain) {
  near.write(kBound);
  near.deliver_to(far);
  far.read(kBound);
  far.trunk.flush();
  near.connect();
  far.connect();
  far.deliver_to(near);
  EXPECT_EQ(near.room(), kBound);
}

TEST_F(Credits, ATrunkGathersUpToAQuarterOfTheLeadOrUntilItsBeat) {
  Side side(loop, kFirstNodeBell, kRelayBell, 12);
  far.connect();
  far.deliver_to(side);
  side.region->listen(kRelayBell, [&] { side.trunk.flush_if_enough(); });
  const auto messages_after_writing = [&] {
    side.region->bell(kRelayBell).waiting_for = side.ring.place().frames_reason;
    side.write(1);
    side.ring.notify_reader();
    return std::exchange(side.sent, {}).size();
  };
  const auto messages_after_beats = [&] {
    while (std::exchange(side.wants_beat, false)) side.trunk.beat();
    return std::exchange(side.sent, {}).size();
  };
  side.sent.clear();
  EXPECT_EQ(messages_after_beats(), 0U);
  EXPECT_EQ(messages_after_writing(), 1U) << "after a quiet spell";
  EXPECT_EQ(messages_after_writing(), 0U);
  EXPECT_EQ(messages_after_writing(), 0U);
  EXPECT_EQ(messages_after_writing(), 1U);
  EXPECT_EQ(messages_after_writing(), 0U);
  EXPECT_EQ(messages_after_beats(), 1U);
}

TEST_F(Credits, AReaderThatStartsAgainIsServedAsFarBackAsTheHistoryGoes) {
  for (const Round back : {20, 21}) {
    Side writer(loop, kFirstNodeBell, kRelayBell, 0, 20);
    Side first(loop, kRelayBell, kFirstNodeBell);
    exchange(writer, first, kStart + 60);
    writer.write(kBound);
    Side second(loop, kRelayBell, kFirstNodeBell, 0, 0, kStart + 60 - back);
    writer.connect();
    exchange(writer, second, kStart + 90);
    EXPECT_EQ(second.ring.read(), back == 20 ? kStart + 90 : kStart + 60 - back);
    EXPECT_EQ(writer.gauge.lacks_history, back == 21);
    EXPECT_EQ(writer.ring.peak(), kBound);
  }
}

TEST_F(Credits, AWriterThatStartsAgainSendsOnlyWhatItsReaderLacks) {
  exchange(near, far, kStart + 40);
  near.write(2);
  near.deliver_to(far);
  Side second(loop, kFirstNodeBell, kRelayBell);
  far.connect();
  far.deliver_to(second);
  second.write(second.room());
  second.trunk.flush();
  std::size_t bytes = 0;
  for (const Message& message : second.sent) bytes += message.body.size();
  EXPECT_EQ(bytes, 4 * (kBound - 2));
  exchange(second, far, kStart + 70);
  EXPECT_EQ(far.ring.read(), kStart + 70);
}

TEST_F(Credits, FramesBeyondTheCreditAreRefused) {
  near.write(kBound);
  near.deliver_to(far);
  Side(loop, kRelayBell, kFirstNodeBell, 0, 0, kStart + 1).deliver_to(near);
  near.write(1);
  EXPECT_THROW(near.deliver_to(far), Malformed);
  far.read(kBound);
}

TEST_F(Credits, CreditForFramesThatWereNeverSentIsRefused) {
  far.write(1);
  far.read(1);
  EXPECT_THROW(far.deliver_to(near), Malformed);
  EXPECT_EQ(near.room(), kBound);
}

TEST_F(Credits, AThousandThinLinksGatherMoreBytesEachThanTheirEntriesTake) {
  constexpr std::uint64_t kRoom = 8 * kKiB;
  std::deque<Message> frames;
  std::deque<Message> credits;
  std::deque<Trunk> trunks;
  std::vector<Ring> rings;
  const auto join = [&](std::deque<Message>& sent, BellId writer, BellId reader) {
    const auto region = std::make_shared<SimRegion>(1001 * kRoom);
    Trunk& trunk = trunks.emplace_back(loop, region);
    trunk.on_gathering = [] {};
    rings.clear();
    for (LinkId link = 1; link <= 1000; ++link) {
      const RingPlace place{link * kRoom, link * kRoom + 1024, 256, 16, writer, reader};
      trunk.add({link, {}, rings.emplace_back(*region, place).place(), 128, 0});
    }
    auto wire = std::make_unique<Wire>(sent);
    Wire* const attached = wire.get();
    trunk.attach(std::move(wire));
    return attached;
  };
  join(credits, kRelayBell, kFirstNodeBell);
  join(frames, kFirstNodeBell, kRelayBell)->on_message(credits.front());
  frames.clear();
  Round written = 0;
  while (frames.empty() && ++written < 256) {
    for (Ring& ring : rings) ring.publish_written(written);
    trunks.back().flush_if_enough();
  }
  EXPECT_EQ(written, 16U);
}

}  // namespace
}  // namespace tidelock::sim
