// The crew, on real threads, sockets and files. These are also what shows a race to ThreadSanitizer.
#include <future>

#include "agent/cell/pumps.hpp"
#include "cluster/sim_memory.hpp"
#include "core/run_router.hpp"
#include "linux/disk/file_disk.hpp"
#include "linux/network/listener.hpp"
#include "linux/os/cores.hpp"
#include "linux/os/crew.hpp"
#include "log/service.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

TEST(Crew, IsNeededFromTwoThirdsOfACoreUntilTheLoadHasFallenWellBelow) {
  EXPECT_FALSE(Crew::is_needed_at(0.6, false));
  EXPECT_TRUE(Crew::is_needed_at(0.7, false));
  EXPECT_TRUE(Crew::is_needed_at(0.6, true));
  EXPECT_FALSE(Crew::is_needed_at(0.5, true));
}

TEST(Crew, IsNotNeededByALoopThatWaits) {
  EventLoop loop;
  std::this_thread::sleep_for(500ms);
  EXPECT_FALSE(loop.would_share(kMiB));
}

TEST(Crew, RunsJobsSideBySideAndBringsTheirResultsToTheLoop) {
  if (usable_cores() < 2) GTEST_SKIP() << "it has a thread for each core";
  EventLoop loop;
  std::promise<void> second_has_ended;
  std::vector<int> results;
  const auto note = [&, own = std::this_thread::get_id()](int result) {
    EXPECT_EQ(std::this_thread::get_id(), own);
    results.push_back(result);
    if (result == 2) second_has_ended.set_value();
  };
  loop.share([&] { return second_has_ended.get_future().wait_for(60s), 1; }, note);
  loop.share([] { return 2; }, note);
  ASSERT_TRUE(run_until(loop, [&] { return results.size() == 2; }));
  EXPECT_THAT(results, testing::ElementsAre(2, 1));
}

TEST(Crew, AJobIsDoneEvenIfNoThreadCanBeStarted) {
  pthread_attr_t usual;
  pthread_attr_t absurd;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&absurd);
  pthread_attr_setstacksize(&absurd, std::size_t{1} << 50);
  pthread_setattr_default_np(&absurd);
  EventLoop loop;
  std::thread::id worker;
  EXPECT_NO_THROW(loop.share([] { return std::this_thread::get_id(); }, [&](std::thread::id id) { worker = id; }));
  pthread_setattr_default_np(&usual);
  pthread_attr_destroy(&usual);
  pthread_attr_destroy(&absurd);
  EXPECT_TRUE(run_until(loop, [&] { return worker == std::this_thread::get_id(); }));
}

constexpr std::uint32_t kFrameBytes = 4096;
constexpr Round kRounds = 6000;
constexpr Code kCode{.k = 2, .w = 4, .n = 5};

Buffer frames_of(Rounds rounds) {
  Buffers frames;
  for (Round round = rounds.first; round < rounds.end; ++round) frames.push_back(patterned(kFrameBytes, round));
  return Buffer::join(frames);
}

struct LogMachine {
  LogMachine(EventLoop& loop, const ClusterKey& key, Directory& directory)
      : disk(loop, folder.path), network(loop, key), listener(loop, key, "127.0.0.1:0") {
    for (const Lane lane : {Lane::log, Lane::shared_log}) listener.route(lane, network);
    const Address address = "127.0.0.1:" + std::to_string(listener.port());
    network.set_own_address(address);
    const auto id = static_cast<MachineId>(directory.machines.size());
    directory.machines.push_back({.address = address, .incarnation = id + 1, .up = true});
    directory.logs[0].tail.ensemble.members.push_back({id, id + 1});
  }
  void serve(const LogAccess& access) {
    service.emplace(LogHost{access, disk, access.self + 1U, {}, [] {}});
    service->note_saved(access.directory, true);
    router.emplace(network, Lane::log, access.self + 1, [this](RunId, ConnectionPtr connection, const Message& first) {
      service->adopt(std::move(connection), first);
    });
  }

  ScratchFolder folder;
  FileDisk disk;
  TcpNetwork network;
  Listener listener;
  std::optional<LogService> service;
  std::optional<RunRouter> router;
};

// By the share of jobs that go to the crew.
struct CrewWithALog : testing::TestWithParam<unsigned> {
  CrewWithALog() {
    loop.shares_when = [this] { return loop.random() % 100 < GetParam(); };
    while (machines.size() < kCode.n) machines.emplace_back(loop, key, directory);
    for (MachineId id = 0; id < kCode.n; ++id) machines[id].serve(access(id));
  }
  LogAccess access(MachineId id) { return {loop, machines[id].network, directory, id}; }

  // Takes the node's part, and checks every frame.
  void pump_on(MachineId id, const Task& meanwhile) {
    const auto region = std::make_shared<sim::SimRegion>(2 * kMiB);
    const RingPlace place{.counters_offset = kKiB, .slots_offset = 4 * kKiB, .slots = 300, .frame_bytes = kFrameBytes};
    Ring ring(*region, place);
    FeedPump pump(access(id), 0, region, place, kRounds, committed);
    ASSERT_TRUE(run_until(loop, [&] {
      meanwhile();
      for (Round round = ring.read(); round < ring.written(); ring.publish_read(++round))
        EXPECT_TRUE(Buffer(nullptr, {ring.slot(round), kFrameBytes}) == patterned(kFrameBytes, round)) << round;
      pump.pump();
      return ring.read() == kRounds;
    }));
  }

  EventLoop loop;
  ClusterKey key = ClusterKey::parse(new_key_file());
  Directory directory{.run = 1,
                      .logs = {{.is_feed = true, .frame_bytes = kFrameBytes, .tail = {.ensemble = {.code = kCode}}}}};
  std::deque<LogMachine> machines;
  Round committed = 0;
};
INSTANTIATE_TEST_SUITE_P(Percent, CrewWithALog, testing::Values(50, 100));

TEST_P(CrewWithALog, AFeedReachesItsRingFromTheHeadAndThenFromShards) {
  TcpNetwork outside(loop, key);
  LogWriter writer({loop, outside, directory}, 0, 0, 4 * kMiB);
  writer.on_acked = [](const Acked&) {};
  writer.on_refused = [](const Refused& refused) { ADD_FAILURE() << "refused at round " << refused.round; };
  pump_on(0, [&] {
    while (writer.end() < kRounds && writer.room() > 0) {
      const Round count = 1 + loop.random() % std::min(writer.room(), kRounds - writer.end());
      writer.push(frames_of({writer.end(), writer.end() + count}));
    }
  });

  committed = kRounds;
  directory.machines[0].up = false;
  pump_on(1, [] {});
}

}  // namespace
}  // namespace tidelock
