#include <gmock/gmock.h>

#include "world/world.hpp"

namespace tidelock::sim {
namespace {

using testing::ElementsAre;

struct End {
  ConnectionPtr connection;
  std::vector<int> received;
  int closes = 0;

  void adopt(ConnectionPtr adopted) {
    connection = std::move(adopted);
    connection->on_message = [this](const Message& message) { received.push_back(message.type); };
    connection->on_close = [this](const std::string&) { ++closes; };
  }
  void send(std::uint8_t type, std::size_t size = 1) { connection->send(type, {}, {Buffer(std::string(size, 'x'))}); }
};

struct Pair {
  explicit Pair(std::uint64_t seed = 1) : world(seed, Weather{}) {
    server.network().serve(Lane::log, [this](ConnectionPtr accepted) { far.adopt(std::move(accepted)); });
    near.adopt(client.network().dial(b.address(), Lane::log));
    world.run_for(10ms);
  }

  World world;
  Computer& a = world.add_computer("a");
  Computer& b = world.add_computer("b");
  Process& client = a.spawn("client");
  Process& server = b.spawn("server");
  End near, far;
};

struct SimNetwork : testing::Test, Pair {};

TEST_F(SimNetwork, MessagesArriveInOrderDespiteJitterAndSpikes) {
  world.weather().network.spike_chance = 0.2;
  for (int i = 0; i < 200; ++i) near.send(i);
  world.run_for(1s);
  EXPECT_EQ(far.received.size(), 200);
  EXPECT_TRUE(std::ranges::is_sorted(far.received));
}

TEST_F(SimNetwork, AQueueGetsAllOfASlowCardOnceTheOthersAreDone) {
  std::array<End, 10> brief, accepted;
  std::size_t count = 0;
  server.network().serve(Lane::frames,
                         [&](ConnectionPtr connection) { accepted[count++].adopt(std::move(connection)); });
  for (End& end : brief) end.adopt(client.network().dial(b.address(), Lane::frames));
  world.run_for(10ms);
  a.sickness.card_bytes_per_second = 100'000;
  for (End& end : brief) end.send(1, 1000);
  for (int i = 0; i < 100; ++i) near.send(1, 1000);
  world.run_for(1050ms);
  EXPECT_LT(far.received.size(), 100);
  world.run_for(150ms);
  EXPECT_EQ(far.received.size(), 100);
}

TEST_F(SimNetwork, ADialIsRefusedUnlessALiveProcessServesTheLane) {
  End wrong_lane, nowhere, dead;
  wrong_lane.adopt(client.network().dial(b.address(), Lane::frames));
  nowhere.adopt(client.network().dial("nowhere:1", Lane::log));
  world.run_for(10ms);
  server.kill();
  dead.adopt(client.network().dial(b.address(), Lane::log));
  world.run_for(10ms);
  for (const End* end : {&wrong_lane, &nowhere, &dead, &near}) EXPECT_EQ(end->closes, 1);
}

TEST_F(SimNetwork, APowerCutIsSilentUntilTheComputerIsBack) {
  b.cut_power();
  near.send(1, kMiB);
  world.run_for(1h);
  EXPECT_EQ(near.closes, 0);
  EXPECT_GT(near.connection->queued_bytes(), 0);
  b.power_on();
  world.run_for(1s);
  EXPECT_EQ(near.closes, 1);
}

TEST_F(SimNetwork, AShortOneWayPartitionOnlyDelaysThatWay) {
  world.fabric().cut_one_way(a, b);
  near.send(1);
  far.send(2);
  world.run_for(500ms);
  EXPECT_THAT(far.received, ElementsAre());
  EXPECT_THAT(near.received, ElementsAre(2));
  world.fabric().heal_all();
  world.run_for(1h);
  EXPECT_THAT(far.received, ElementsAre(1));
  EXPECT_EQ(near.closes + far.closes, 0);
}

TEST(SimPartition, ALongOneClosesOneEndOrBothAndHealingClosesTheRest) {
  std::set<int> closed_ends;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Pair pair(seed);
    pair.world.fabric().cut(pair.a, pair.b);
    pair.near.send(1);
    pair.world.run_for(1min);
    closed_ends.insert(pair.near.closes + pair.far.closes);
    pair.world.fabric().heal_all();
    pair.world.run_for(1s);
    EXPECT_EQ(pair.near.closes, 1);
    EXPECT_EQ(pair.far.closes, 1);
  }
  EXPECT_THAT(closed_ends, ElementsAre(1, 2));
}

TEST_F(SimNetwork, BytesQueueBehindASlowWireAndAPausedReader) {
  world.weather().bytes_per_second = kMiB;
  for (int i = 0; i < 8; ++i) near.send(i, kMiB / 8);
  world.run_for(510ms);
  EXPECT_EQ(far.received.size(), 4);
  server.pause();
  world.run_for(1h);
  EXPECT_EQ(near.connection->queued_bytes(), kMiB / 2 - world.weather().socket_buffer_bytes);
  server.resume();
  world.run_for(1ms);
  EXPECT_EQ(near.connection->queued_bytes(), 0);
}

TEST_F(SimNetwork, AMalformedMessageClosesBothEndsAndNothingFollows) {
  int seen = 0;
  world.fabric().on_delivery = [&](const Process&, const Process&, Lane, const Message&) { ++seen; };
  far.connection->on_message = [](const Message&) { throw Malformed("nonsense"); };
  near.send(1);
  near.send(2);
  world.run_for(1s);
  EXPECT_EQ(seen, 1);
  EXPECT_EQ(near.closes, 1);
  EXPECT_EQ(far.closes, 1);
}

TEST_F(SimNetwork, AConnectionMayBeDestroyedInsideItsCallback) {
  far.connection->on_message = [this](const Message&) { far.connection.reset(); };
  near.send(1);
  near.send(2);
  world.run_for(1s);
  EXPECT_EQ(near.closes, 1);
  EXPECT_EQ(far.closes, 0);
}

}  // namespace
}  // namespace tidelock::sim
