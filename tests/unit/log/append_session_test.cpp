#include <gtest/gtest.h>

#include "core/run_router.hpp"
#include "core/wire.hpp"
#include "log/service.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr std::uint32_t kFrameBytes = 16;
constexpr Round kFed = 100;

// A feed on two machines, and writers that note every refusal, even one that should not have come.
struct Resending : testing::Test {
  Resending() {
    for (Process* holder : {&head, &backup}) {
      const auto id = static_cast<MachineId>(services.size());
      services.push_back(&holder->emplace<LogService>(LogHost{{holder->loop(), holder->network(), directory, id},
                                                              holder->disk(),
                                                              directory.machines[id].incarnation,
                                                              {},
                                                              [] {}}));
      services[id]->note_saved(directory, true);
      holder->emplace<RunRouter>(holder->network(), Lane::log, directory.machines[id].incarnation,
                                 [this, id](RunId, ConnectionPtr connection, const Message& first) {
                                   services[id]->adopt(std::move(connection), first);
                                 });
    }
    feed('x');
  }

  void feed(char byte, Round first = 0) {
    Connection& connection = client.own(client.network().dial(head.address(), Lane::log));
    connection.on_message = [this](const Message& message) {
      if (message.type == Refused::kType) refusals.push_back(expect<Refused>(message).reason);
    };
    send(connection, Append{.run = directory.run, .first = first, .to = 1},
         {Buffer(std::string(kFed * kFrameBytes, byte))});
    world.run_for(100ms);
  }

  Directory directory{
      .run = 1,
      .machines = {{.address = "m0:1", .incarnation = 1, .up = true},
                   {.address = "m1:1", .incarnation = 2, .up = true}},
      .logs = {{.is_feed = true, .frame_bytes = kFrameBytes, .tail = {.ensemble = {{{0, 1}, {1, 2}}}}}}};
  World world{1, Weather{}};
  Process& head = world.add_computer("m0").spawn("agent");
  Process& backup = world.add_computer("m1").spawn("agent");
  Process& client = world.add_computer("console").spawn("client");
  std::vector<LogService*> services;
  std::vector<Refusal> refusals;
};

TEST_F(Resending, OtherBytesAreRefused) {
  feed('y');
  EXPECT_EQ(refusals, std::vector{Refusal::conflict});
}

TEST_F(Resending, ABatchInSeveralMessagesMayBeginWithKnownRoundsAndIsLoggedWhole) {
  Connection& connection = client.own(client.network().dial(head.address(), Lane::log));
  std::vector<Round> acked;
  connection.on_message = [&](const Message& message) { acked.push_back(expect<Acked>(message).end); };
  for (const Round first : {kFed / 2, 3 * kFed / 2, 5 * kFed / 2}) {
    send(connection, Append{.run = directory.run, .first = first, .to = 1, .has_more = first < 2 * kFed},
         {Buffer(std::string(kFed * kFrameBytes, 'x'))});
  }
  world.run_for(200ms);
  std::erase_if(acked, [](Round end) { return end <= kFed; });
  EXPECT_EQ(std::set(acked.begin(), acked.end()), std::set<Round>{7 * kFed / 2});
  feed('x', 2 * kFed);
  EXPECT_TRUE(refusals.empty());
}

TEST_F(Resending, AGapIsRefusedOnlyByAHeadThatAQuorumStillFollows) {
  world.fabric().cut(head.computer(), backup.computer());
  feed('x', kFed + 1);
  world.run_for(1s);
  EXPECT_TRUE(refusals.empty());
  world.fabric().heal_all();
  world.run_for(10s);
  EXPECT_EQ(refusals, std::vector{Refusal::gap});
}

TEST_F(Resending, RoundsThatAreTrimmedWhileTheyAreBeingReadAreNotComparedAfterAll) {
  head.computer().drive().hang(Drive::Hang::everything);
  feed('y');
  ASSERT_TRUE(refusals.empty());

  directory.logs[0].trimmed = kFed / 2;
  for (LogService* service : services) service->note_saved(directory, true);
  head.computer().drive().hang(Drive::Hang::nothing);
  world.run_for(1s);
  EXPECT_EQ(refusals, std::vector{Refusal::trimmed});
}

}  // namespace
}  // namespace tidelock::sim
