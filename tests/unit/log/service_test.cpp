// Log services and a writer, each with a directory of its own, so that any of them can be behind the others.
#include "log/service.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "core/run_router.hpp"
#include "log/file_name.hpp"
#include "log/range_reader.hpp"
#include "log/writer.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr std::uint32_t kFrameBytes = 16;
constexpr MachineId kMachines = 4;
constexpr Round kBatch = 100;

Ensemble pair_of(MachineId head, MachineId backup) { return {{{head, head + 1}, {backup, backup + 1}}}; }

struct LogServices : testing::Test {
  LogServices() {
    for (MachineId id = 0; id < kMachines; ++id) {
      agents[id] = &world.add_computer("m" + std::to_string(id)).spawn("agent");
      latest.machines.push_back({.address = agents[id]->address(), .incarnation = id + 1, .up = true});
    }
    for (MachineId id = 0; id < kMachines; ++id) {
      Process& agent = *agents[id];
      known[id] = latest;
      services[id] = &agent.emplace<LogService>(
          LogHost{{agent.loop(), agent.network(), known[id], id}, agent.disk(), id + 1, {}, [] {}});
      services[id]->note_saved(known[id], true);
      agent.emplace<RunRouter>(agent.network(), Lane::log, id + 1,
                               [this, id](RunId, ConnectionPtr connection, const Message& first) {
                                 services[id]->adopt(std::move(connection), first);
                               });
    }
    writers_view = latest;
    writer = &client.emplace<LogWriter>(LogAccess{client.loop(), client.network(), writers_view}, 0, 0, kMiB);
    writer->on_acked = [](const Acked&) {};
    writer->on_refused = [](const Refused& refused) { ADD_FAILURE() << "refused at round " << refused.round; };
  }

  bool feed() {
    writer->push(Buffer(std::string(kBatch * kFrameBytes, 'x')));
    return world.run_until([&] { return writer->settled(); }, world.now() + 20s);
  }
  void fail_over_to(MachineId head, MachineId backup) {
    Tail& tail = latest.logs[0].tail;
    latest.logs[0].sealed.push_back({tail.epoch, {tail.first, writer->acked()}, tail.ensemble.holders()});
    tail = {.epoch = tail.epoch + 1, .first = writer->acked(), .ensemble = pair_of(head, backup)};
  }
  void tell(std::initializer_list<MachineId> machines) {
    for (const MachineId id : machines) {
      known[id] = latest;
      services[id]->note_saved(known[id], true);
    }
  }

  Directory latest{.run = 1,
                   .logs = {{.is_feed = true, .frame_bytes = kFrameBytes, .tail = {.ensemble = pair_of(0, 1)}}}};
  std::array<Directory, kMachines> known;
  Directory writers_view;
  World world{1, Weather{}};
  Process& client = world.add_computer("console").spawn("client");
  std::array<Process*, kMachines> agents{};
  std::array<LogService*, kMachines> services{};
  LogWriter* writer = nullptr;
};

TEST_F(LogServices, AHeadThatIsTwoPlansBehindDoesNotCallLaterRoundsLost) {
  ASSERT_TRUE(feed());
  fail_over_to(1, 2);
  tell({1, 2});
  writers_view = latest;
  ASSERT_TRUE(feed() && feed());
  fail_over_to(0, 2);
  tell({1, 2});
  writers_view = latest;
  world.run_for(1s);
  tell({0});
  EXPECT_TRUE(feed());
}

TEST_F(LogServices, ADeposedHeadDoesNotCallLostWhatItsSuccessorTookByWayOfTheBackup) {
  ASSERT_TRUE(feed());
  world.fabric().cut(client.computer(), agents[0]->computer());
  fail_over_to(2, 3);
  tell({1, 2, 3});
  ASSERT_TRUE(feed() && feed());

  world.fabric().heal_all();
  agents[1]->kill();
  world.run_for(10s);
  writers_view = latest;
  EXPECT_TRUE(feed());
}

TEST_F(LogServices, SegmentsThatCannotBeFetchedDoNotKeepTheRepairerFromTheRest) {
  constexpr Epoch kOutOfReach = 8;
  for (Epoch epoch = 0; epoch <= kOutOfReach; ++epoch) {
    ASSERT_TRUE(feed());
    fail_over_to(epoch + 1 == kOutOfReach ? 2 : 0, 1);
    tell({0, 1, 2});
    writers_view = latest;
  }
  for (const MachineId id : {0, 1}) world.fabric().cut(agents[3]->computer(), agents[id]->computer());
  for (Segment& segment : latest.logs[0].sealed) segment.holders.push_back({3});
  tell({3});
  world.run_for(2min);
  EXPECT_EQ(services[3]->holdings().at(0).copy_of(kOutOfReach, kWhole)->end(), writer->acked());
}

// A recovery may make an epoch the tail again that another version of the run had abandoned.
TEST_F(LogServices, ATailIsCopiedThoughItsEpochIsAlsoListedAsAbandoned) {
  ASSERT_TRUE(feed());
  LogLayout& log = latest.logs[0];
  log.abandoned.push_back({log.tail.epoch, pair_of(0, 2)});
  log.tail.helpers = {{2}};
  log.tail.state = TailState::copying;
  log.tail.copy = {0, kBatch};
  tell({0, 1, 2});
  world.run_for(5s);
  EXPECT_EQ(services[2]->holdings().at(0).copy_of(log.tail.epoch, kWhole)->end(), kBatch);
}

// Bug: 2590
TEST_F(LogServices, ACopyIsReleasedOnlyUnderALayoutThatACoordinatorCouldHaveWritten) {
  ASSERT_TRUE(feed());
  fail_over_to(1, 2);
  LogLayout& log = latest.logs[0];
  const auto outlasts_release = [&] {
    tell({0});
    world.run_for(1s);
    services[0]->release(0, {0, kWhole});
    world.run_for(1s);
    return !services[0]->files().empty();
  };

  log.sealed[0].holders = {{1}};
  EXPECT_TRUE(outlasts_release()) << "the segment has only one other holder";
  log.sealed[0].holders = {{1}, {2}};
  log.tail.epoch = 0;
  EXPECT_TRUE(outlasts_release()) << "the segment's epoch is also the tail's";
  log.tail.epoch = 1;
  EXPECT_FALSE(outlasts_release());
}

// Two segments, each of several batches.
struct LongLog : LogServices {
  static constexpr Round kPush = 50'000;
  static constexpr Round kRounds = 14 * kPush;

  void SetUp() override {
    for (Round first = 0; first < kRounds; first += kPush) {
      std::vector<Round> words(2 * kPush);
      std::iota(words.begin(), words.end(), 2 * first);
      writer->push(Buffer::copy_of(std::as_bytes(std::span(words))));
      ASSERT_TRUE(world.run_until([&] { return writer->settled(); }, world.now() + 20s));
      if (writer->acked() != kRounds / 2) continue;
      fail_over_to(1, 2);
      tell({0, 1, 2});
      writers_view = latest;
    }
    reader.note_committed(kRounds);
  }

  // False if it is given no frames.
  bool read_on(Round end = kRounds) {
    std::optional<Frames> frames;
    reader.read({next, end}, [&](const Frames& given) { frames = given; });
    EXPECT_TRUE(world.run_until([&] { return frames.has_value(); }, world.now() + 60s));
    const Frames given = frames.value();
    EXPECT_LE(given.end(), end);
    for (; next < given.end(); ++next) {
      const std::array<Round, 2> words{2 * next, 2 * next + 1};
      if (!std::ranges::equal(given.at(next), std::as_bytes(std::span(words)))) return ADD_FAILURE() << next, false;
    }
    return !given.records.empty();
  }

  RangeReader& reader = client.emplace<RangeReader>(LogAccess{client.loop(), client.network(), writers_view}, 0);
  Round next = 0;
};

TEST_F(LongLog, IsReadAheadAndInOrderThoughAHolderFails) {
  ASSERT_TRUE(read_on());
  world.run_for(1s);
  const Time began = world.now();
  ASSERT_TRUE(read_on(next + 5) && read_on() && read_on() && read_on());
  EXPECT_LT(world.now() - began, 1ms);
  agents[1]->computer().cut_power();
  while (next < kRounds) ASSERT_TRUE(read_on());
}

// Nothing here scrubs.
TEST_F(LongLog, IsMendedWhereAReaderHasMetDamage) {
  const std::string path = LogFileName{0, 0, 0}.path(latest.run);
  Drive& drive = agents[1]->computer().drive();  // It is asked first.
  const std::string sound(drive.durable(path).value());
  drive.flip_bit(path, 8000);
  world.run_for(5s);
  ASSERT_FALSE(drive.durable(path) == sound);
  while (next < kRounds) ASSERT_TRUE(read_on());
  world.run_for(5s);
  EXPECT_TRUE(drive.durable(path) == sound);
}

TEST_F(LongLog, IsReadUpToALostRoundAndOnOnceThatIsBack) {
  constexpr Round kLost = 100'000;
  writers_view.logs[0].lost.add({kLost, kLost + 1});
  while (next < kLost) ASSERT_TRUE(read_on());
  EXPECT_FALSE(read_on());
  EXPECT_EQ(next, kLost);
  writers_view.logs[0].lost = {};
  while (next < kRounds) ASSERT_TRUE(read_on());
}

TEST_F(LongLog, IsReadUpToTheEndOfAPin) {
  constexpr Rounds kPinned{0, 60'000};
  RoundSet held;
  held.add(kPinned);
  writers_view.logs[0].trim(300'000, held);
  while (next < kPinned.end) ASSERT_TRUE(read_on());
  EXPECT_FALSE(read_on());
  EXPECT_EQ(next, kPinned.end);
}

// With one batch an answer, a pump whose loop is slow would fall further behind for ever.
TEST_F(LogServices, AReaderBesideTheHeadGetsItsBacklogInOneAnswer) {
  constexpr Round kPush = 80 * kKiB / kFrameBytes;
  fail_over_to(0, 1);
  latest.logs[0].tail.ensemble = {{{0, 1}, {1, 2}, {2, 3}, {3, 4}}};
  latest.logs[0].tail.ensemble.code = {.k = 2, .w = 4, .n = 4};  // Only a coded log's batches stay in memory.
  tell({0, 1, 2, 3});
  writers_view = latest;
  for (int batch = 0; batch < 8; ++batch) {
    writer->push(Buffer(std::string(kPush * kFrameBytes, 'x')));
    ASSERT_TRUE(world.run_until([&] { return writer->settled(); }, world.now() + 20s));
  }
  Round end = 0;
  agents[0]
      ->emplace<LogReader>(LogAccess{agents[0]->loop(), agents[0]->network(), known[0], 0}, 0)
      .read({0, kForever}, [&](const Frames& frames) { end = frames.end(); });
  world.run_for(1s);
  EXPECT_EQ(end, 8 * kPush);
}

// A feed's head is on the first machine, and its node on the second.
struct NodeAwayFromItsHead : LogServices {
  static constexpr Round kPush = 40'000;
  static constexpr Round kRounds = 16 * kPush;

  void SetUp() override {
    fail_over_to(0, 1);
    latest.logs[0].tail.ensemble = {{{0, 1}, {1, 2}, {2, 3}, {3, 4}}};
    latest.logs[0].tail.ensemble.code = {.k = 2, .w = 4, .n = 4};
    tell({0, 1, 2, 3});
    writers_view = latest;
    while (writer->acked() < kRounds) {
      writer->push(Buffer(std::string(kPush * kFrameBytes, 'x')));
      ASSERT_TRUE(world.run_until([&] { return writer->settled(); }, world.now() + 20s));
    }
    reader.note_committed(kRounds);
  }

  bool catches_up_within(Duration time) {
    const Time deadline = world.now() + time;
    for (Round next = 0; next < kRounds;) {
      reader.read({next, kForever}, [&](const Frames& frames) { next = frames.end(); });
      if (!world.run_until([&] { return !reader.busy(); }, deadline)) return false;
    }
    return true;
  }

  RangeReader& reader =
      agents[1]->emplace<RangeReader>(LogAccess{agents[1]->loop(), agents[1]->network(), known[1], 1, true}, 0);
};

// Bug: 3100
TEST_F(NodeAwayFromItsHead, CatchesUpThoughTheHeadsNetworkIsFull) {
  agents[0]->computer().sickness.path_bytes_per_second[agents[1]->computer().index()] = kMiB;
  EXPECT_TRUE(catches_up_within(5s));  // The backlog is 12 MiB.
}

TEST_F(NodeAwayFromItsHead, CatchesUpFromTheHeadIfTooFewShardsCanBeHad) {
  for (const MachineId id : {1, 2, 3}) known[1].logs[0].tail.ensemble.members[id].machine = 3;
  known[1].machines[3].up = false;
  EXPECT_TRUE(catches_up_within(5s));
}

}  // namespace
}  // namespace tidelock::sim
