// Receivers that no plan lists: the head pulls from them, and alone decides what is flagged.
#include "agent/sources/feed_streams.hpp"
#include "client/volunteer.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct Volunteers : SmallRun {
  static constexpr Round kPacketBytes = 8;  // Half a round.
  static constexpr Duration kPacketTime = 10ms;

  // A host of its own, with one receiver.
  struct Station {
    explicit Station(Computer& host) : computer(host), streams(host) {
      streams.on_lost = streams.on_deleted = [](const std::string&, const ByteSet&) {};
    }
    Computer& computer;
    SimStreams streams;
    ByteSet missed;
    Process* process = nullptr;
    FeedStreams* feed = nullptr;
    Volunteer* volunteer = nullptr;
  };

  std::deque<Station> stations;
  Round sent = 0;
  bool is_sending = false;
  Lifetime life;

  void begin(std::size_t count) {
    start(5, {.clock = {.rate = 50}});
    for (std::size_t i = 0; i < count; ++i) {
      start_receiver(stations.emplace_back(world.add_computer(fmt::format("station{}", i))));
    }
    tick();
    world.run_for(1s);
    is_sending = true;
    world.run_for(3s);
  }
  void start_receiver(Station& station) {
    Process& process = *(station.process = &station.computer.spawn("receive"));
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
    world.run_until([&] { return !view.plan().logs.empty(); }, world.now() + 1s);
    station.streams.serve(process);
    station.feed = &process.emplace<FeedStreams>(view.access(), station.streams, kFeed);
    station.feed->listen({.command = "listen dish", .frame_bytes = kFrameBytes}, kForever, true);
    const VolunteerId id = &station == &stations.front() ? 1 : 2;
    station.volunteer =
        &process.emplace<Volunteer>(view, kFeed, id, true, std::bind_front(&FeedStreams::answer, station.feed));
  }
  void tick() {
    world.after(kPacketTime, life.guard([this] { tick(); }));
    const ByteSpan packet{sent, sent + (is_sending ? kPacketBytes : 0)};
    sent = packet.end;
    for (Station& station : stations) {
      station.streams.tick();
      if (!packet.empty() && !station.missed.overlaps(packet)) station.streams.deliver("dish", packet);
    }
  }
  ByteSpan packets(Round first, Round end) const { return {sent + first * kPacketBytes, sent + end * kPacketBytes}; }
  Duration lag() { return kPacketTime * ((sent - status().logs[kFeed].committed * kFrameBytes) / kPacketBytes); }
  std::vector<ByteSpan> flagged() {
    const std::string log = read(kFeed);
    ByteSet flags;
    for (Round at = 0; at < log.size(); ++at) {
      if (std::byte(log[at]) == SimStreams::sample_at(at)) continue;
      EXPECT_EQ(log[at], '\x80') << at;
      flags.add({at, at + 1});
    }
    return flags.runs();
  }
};

TEST_F(Volunteers, OnlyWhatBothMissedIsFlagged) {
  begin(2);
  stations[0].missed.add(packets(10, 15));
  stations[1].missed.add(packets(14, 21));
  const ByteSpan both = packets(14, 15);
  world.run_for(1s);
  EXPECT_LT(lag(), 300ms);
  EXPECT_EQ(flagged(), std::vector{both});
}

TEST_F(Volunteers, ANewHeadAwaitsOneThatItHasNeverHeardFrom) {
  begin(2);
  stations[1].process->kill();  // Its ring is not lost, and here its receiver even goes on.
  stations[0].missed.add(packets(10, 15));
  member(kFeed, 0).computer().cut_power();
  world.run_for(7s);
  EXPECT_GT(lag(), 6s);
  start_receiver(stations[1]);
  world.run_for(2s);
  EXPECT_LT(lag(), 300ms);
  EXPECT_THAT(flagged(), testing::IsEmpty());
}

TEST_F(Volunteers, OneThatStaysAwayIsAwaitedOnceAndKeepsWhatItAloneHeard) {
  begin(2);
  stations[1].process->kill();
  const std::vector gaps{packets(10, 12), packets(1200, 1202)};
  for (const ByteSpan gap : gaps) stations[0].missed.add(gap);
  world.run_for(13s);
  EXPECT_LT(lag(), 300ms);
  EXPECT_EQ(flagged(), gaps);
  start_receiver(stations[1]);
  world.run_for(5s);
  EXPECT_EQ(stations[1].feed->report().kept, rounds_of({gaps[0].first, gaps[1].end}, kFrameBytes));
}

TEST_F(Volunteers, OneThatHasTakenLeaveIsNotAwaited) {
  begin(2);
  stations[1].feed->stop_listening();
  ASSERT_TRUE(world.run_until([&] { return stations[1].volunteer->has_taken_leave(); }, world.now() + 1s));
  stations[1].process->kill();
  const ByteSpan gap = packets(10, 12);
  stations[0].missed.add(gap);
  world.run_for(1s);
  EXPECT_LT(lag(), 300ms);
  EXPECT_EQ(flagged(), std::vector{gap});
}

// Bug: 4109
TEST_F(Volunteers, WhatACaptureHadOfferedWhenItStoodStillIsNotFlagged) {
  begin(1);  // A receiver that hears nothing more keeps the collector at work.
  is_sending = false;
  world.run_for(1s);
  Process& process = world.add_computer("capture").spawn("receive");
  auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
  ASSERT_TRUE(world.run_until([&] { return !view.plan().logs.empty(); }, world.now() + 1s));
  bool was_asked = false;
  process.emplace<Volunteer>(view, kFeed, 3, false, [&](const Pull& pull, const AnswerPull& done) {
    was_asked |= !pull.wanted.empty();
    const ByteSpan offer = packets(0, 100);
    if (!was_asked) done({.streams = {{0, Reception::hearing, ByteSet().missing(offer), offer.end}}}, {});
  });
  world.run_for(15s);
  ASSERT_TRUE(was_asked);
  EXPECT_THAT(flagged(), testing::IsEmpty());
}

TEST_F(Volunteers, StatusShowsWhetherTheHeadHasAny) {
  begin(1);
  ASSERT_EQ(status().logs[kFeed].receivers.size(), 1);
  EXPECT_EQ(status().logs[kFeed].receivers[0].report.reception, Reception::hearing);
  stations[0].process->kill();
  world.run_for(9s);
  EXPECT_EQ(status().logs[kFeed].receivers.size(), 1);
  world.run_for(2s);
  EXPECT_THAT(status().logs[kFeed].receivers, testing::IsEmpty());
}

}  // namespace
}  // namespace tidelock::sim
