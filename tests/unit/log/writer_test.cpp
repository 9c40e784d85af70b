#include "log/writer.hpp"

#include <gtest/gtest.h>

#include "core/wire.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr std::uint32_t kFrameBytes = 4096;

// A writer, and a head that notes how many frames each message has and never answers.
struct Writer : testing::Test {
  Writer() {
    head.network().serve(Lane::log, [this](ConnectionPtr accepted) {
      connection = &head.own(std::move(accepted));
      connection->on_message = [this](const Message& message) {
        EXPECT_EQ(expect<Append>(message).first, received);
        received += batches.emplace_back(message.body.size() / kFrameBytes);
      };
    });
    writer.on_acked = [](const Acked&) {};
    world.run_for(1s);
    batches.clear();
  }
  void push(Round count) { writer.push(Buffer(std::string(count * kFrameBytes, 'x'))); }

  World world{1, Weather{}};
  Process& head = world.add_computer("m0").spawn("agent");
  Process& client = world.add_computer("m1").spawn("client");
  Directory directory{.run = 1,
                      .machines = {{.address = head.address(), .up = true}},
                      .logs = {{.frame_bytes = kFrameBytes, .tail = {.ensemble = {{{.machine = 0}, {.machine = 0}}}}}}};
  LogWriter& writer =
      client.emplace<LogWriter>(LogAccess{client.loop(), client.network(), directory}, 0, 0, kLogWindowBytes);
  Connection* connection = nullptr;
  Round received = 0;
  std::vector<Round> batches;
};

TEST_F(Writer, SendsALoneFrameAtOnceAndGathersThoseCloseBehindIt) {
  for (int i = 0; i < 5; ++i) push(1);
  world.run_for(1s);
  EXPECT_EQ(batches, (std::vector<Round>{1, 4}));
}

TEST_F(Writer, NeverGathersMoreThanOneMessageHolds) {
  for (const Round count : {1, 100, 256, 100, 100, 100, 100, 49, 3}) push(count);
  world.run_for(1s);
  EXPECT_EQ(batches, (std::vector<Round>{1, 356, 400, 52}));
}

TEST_F(Writer, CutsAFeedsBatchesAtMultiplesOfThePeriodWheneverItBegan) {
  directory.logs[0].is_feed = true;
  world.run_for(21'500us - client.loop().unix_time() % 16ms);
  for (int i = 0; i < 40; ++i) push(1), world.run_for(1ms);
  world.run_for(1s);
  EXPECT_EQ(batches, (std::vector<Round>{1, 10, 16, 13}));
}

TEST_F(Writer, FeedsTakeTurnsOnlyWhereEachMachineHasAPartOfHundreds) {
  directory.logs[0].is_feed = true;
  directory.logs.resize(256, directory.logs[0]);
  const auto batches_in_a_trickle = [&] {
    for (int i = 0; i < 40; ++i) push(1), world.run_for(1ms);
    world.run_for(1s);
    return std::exchange(batches, {});
  };
  EXPECT_EQ(batches_in_a_trickle(), (std::vector<Round>{1, 39}));
  directory.machines.resize(8);
  EXPECT_GE(batches_in_a_trickle().size(), 3U);
}

TEST_F(Writer, GathersLargePushesWhileAFeedsHeadHasEnoughToDo) {
  directory.logs[0].is_feed = true;
  push(256);
  world.run_for(100ms);
  send(*connection, Acked{256});
  world.run_for(100ms);
  for (int i = 0; i < 12; ++i) push(256);
  world.run_for(1s);
  EXPECT_EQ(batches, (std::vector<Round>{256, 256, 256, 7 * 256, 3 * 256}));
}

TEST_F(Writer, OnItsHeadsMachineSendsABatchInPartsOfWholeFrames) {
  auto& near = head.emplace<LogWriter>(LogAccess{head.loop(), head.network(), directory, 0}, 0, 0, kLogWindowBytes);
  world.run_for(100ms);
  batches.clear();
  const Buffer frames(std::string(60 * kFrameBytes, 'x'));
  const auto part = [&](double count) { return frames.slice(0, static_cast<std::size_t>(count * kFrameBytes)); };
  near.push_parts({part(20), part(1), part(10.5), part(9.5), part(2)});
  world.run_for(1s);
  EXPECT_EQ(batches, (std::vector<Round>{20, 21, 2}));
}

TEST_F(Writer, KeepsMostOfAFeedsBacklogUntilItsHeadHasCommittedANewRound) {
  directory.logs[0].is_feed = true;
  directory.machines[0].up = false;
  directory.logs[0].tail.epoch = 1;
  directory.logs[0].tail.first = 256;
  world.run_for(100ms);
  for (int i = 0; i < 20; ++i) push(256);
  directory.machines[0].up = true;
  world.run_for(100ms);
  EXPECT_EQ(received, 6 * 256U);
  send(*connection, Acked{256});
  world.run_for(100ms);
  EXPECT_EQ(received, 7 * 256U);
  send(*connection, Acked{257});
  world.run_for(100ms);
  EXPECT_EQ(received, 20 * 256U);
}

}  // namespace
}  // namespace tidelock::sim
