#include <gmock/gmock.h>

#include "cluster/sim_memory.hpp"
#include "link/loans.hpp"
#include "link/scheduler.hpp"

namespace tidelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Two cores, and branches of ten bells each.
struct SchedulerTest : testing::Test {
  static constexpr BellId kBells = 200;
  sim::SimRegion region{64 * kKiB};
  std::vector<std::pair<BellId, Scheduler::Core>> resumed;

  SchedulerTest() {
    region.header().scheduler = {Region::offset_of(kBells), 0, 2, kBells};
    for (BellId bell = 10; bell < kBells; ++bell) {
      region.bell(bell).seat.branch_begin = bell / 10 * 10;
      region.bell(bell).seat.branch_end = bell / 10 * 10 + 10;
    }
  }
  Scheduler scheduler() {
    return {region, [this](BellId node, Scheduler::Core core) { resumed.emplace_back(node, core); }};
  }
  auto after_making_ready(std::initializer_list<BellId> nodes, Scheduler::Core core) {
    for (const BellId node : nodes) scheduler().make_ready(node, core);
    scheduler().staff_an_idle_core();
    return std::exchange(resumed, {});
  }
  auto after_turn_of(BellId node, Scheduler::Core core) {
    scheduler().hand_over(node, core);
    return std::exchange(resumed, {});
  }
};

TEST_F(SchedulerTest, KeepsABranchOnOneCoreAndRunsItInOrder) {
  EXPECT_THAT(after_making_ready({65, 62, 63}, 1), ElementsAre(Pair(62, 1)));
  EXPECT_THAT(after_making_ready({60}, 1), IsEmpty());
  EXPECT_THAT(after_turn_of(62, 1), ElementsAre(Pair(63, 1)));
  EXPECT_THAT(after_turn_of(63, 1), ElementsAre(Pair(65, 1)));
  EXPECT_THAT(after_turn_of(65, 1), ElementsAre(Pair(60, 1)));
  EXPECT_THAT(after_turn_of(60, 1), IsEmpty());
}

TEST_F(SchedulerTest, AnIdleCoreTakesAWholeBranchFromABusyOne) {
  EXPECT_THAT(after_making_ready({10, 11, 120, 129}, 0), ElementsAre(Pair(10, 0)));
  EXPECT_THAT(after_making_ready({}, 0), ElementsAre(Pair(120, 1)));
  EXPECT_THAT(after_turn_of(10, 0), ElementsAre(Pair(11, 0)));
  EXPECT_THAT(after_turn_of(11, 0), IsEmpty());
  EXPECT_THAT(after_turn_of(120, 1), ElementsAre(Pair(129, 1)));
}

TEST_F(SchedulerTest, TakesACoreBackFromANodeThatNeverEndsItsTurn) {
  after_making_ready({10, 11, 12}, 0);
  scheduler().reclaim_stuck_cores();
  EXPECT_THAT(resumed, IsEmpty());
  scheduler().reclaim_stuck_cores();
  EXPECT_THAT(std::exchange(resumed, {}), ElementsAre(Pair(11, 0)));
  EXPECT_THAT(after_turn_of(10, 0), IsEmpty());  // It has thawed, and has no core to give.
}

// A node's process, which notes what it asks of the operating system.
struct SeatedNode final : sim::HeapMemory<RegionView> {
  struct Frozen {};

  SeatedNode(const sim::HeapMemory<RegionView>& memory, BellId bell) : HeapMemory(memory) {
    enter(bell, {bell, bell + 1}, static_cast<int>(bell));
  }
  using HeapMemory::HeapMemory;
  void rouse(BellId id) override { roused.push_back(id); }
  void pin(int pid, std::uint32_t /*machine_core*/) override {
    if (freezes_in_pin) throw Frozen{};
    pinned.push_back(pid);
  }

  bool freezes_in_pin = false;
  std::vector<BellId> roused;
  std::vector<int> pinned;
};

// One core. The first node has it, and the second is waiting for it.
struct HandingOver : testing::Test {
  static constexpr BellId kFirst = 2, kSecond = 3, kBells = 4;
  SeatedNode agent{4 * kKiB};
  std::optional<SeatedNode> first, second;

  HandingOver() {
    agent.header().scheduler = {Region::offset_of(kBells), 0, 1, kBells};
    first.emplace(agent, kFirst);
    second.emplace(agent, kSecond);
    for (const BellId node : {kFirst, kSecond}) {
      agent.bell(node).waiting_for = kClock;
      agent.notify(node, kClock);
    }
    EXPECT_FALSE(first->must_wait());
    EXPECT_TRUE(second->must_wait());
    agent.roused.clear();
  }
};

TEST_F(HandingOver, PinsTheNextNodeAndRousesIt) {
  first->give_up_core();
  EXPECT_THAT(first->pinned, ElementsAre(kSecond));
  EXPECT_THAT(first->roused, ElementsAre(kSecond));
  EXPECT_FALSE(second->must_wait());
}

TEST_F(HandingOver, IsFinishedByTheAgentIfTheNodeFreezesHalfWay) {
  first->freezes_in_pin = true;
  EXPECT_THROW(first->give_up_core(), SeatedNode::Frozen);
  agent.tend();
  EXPECT_THAT(agent.roused, ElementsAre(kSecond));
  EXPECT_FALSE(second->must_wait());
}

TEST_F(HandingOver, PinsNobodyAfterARewind) {
  agent.supersede(kBells);
  first->give_up_core();
  EXPECT_THAT(first->pinned, IsEmpty());
}

// Each end of a link has its own view of the ring, as processes do.
struct BorrowingLink {
  BorrowingLink(Region& region, std::size_t index) : loans(region), writer(region, place(index)), reader(writer) {}
  static RingPlace place(std::size_t index) {
    return {.counters_offset = kKiB + index * sizeof(RingCounters),
            .slots_offset = 8 * kKiB + index * 4 * kCacheLine,
            .slots = 4,
            .frame_bytes = 4,
            .borrows = true};
  }

  void write(std::initializer_list<int> frames) {
    Round next = writer.written();
    loans.borrow(writer, next + frames.size(), 0);
    for (const int frame : frames) *writer.slot(next++) = static_cast<std::byte>(frame);
    writer.publish_written(next);
  }
  std::vector<int> read(std::size_t count) {
    loans.follow(reader);
    std::vector<int> frames;
    while (frames.size() < count) frames.push_back(static_cast<int>(*reader.slot(reader.read() + frames.size())));
    reader.publish_read(reader.read() + count);
    loans.give_back_if_drained(reader);
    return frames;
  }

  Loans loans;
  Ring writer;
  Ring reader;
};

struct LoansTest : testing::Test {
  sim::SimRegion region{64 * kKiB};
  LoansTest() { region.header().loans = {512, 32 * kKiB, 4 * kCacheLine}; }
};

TEST_F(LoansTest, ABufferGoesToTheNextLinkOnlyOnceItIsDrained) {
  BorrowingLink first(region, 0), second(region, 1), third(region, 2);
  first.write({1, 2, 3});
  const std::byte* buffer = first.writer.slot(0);
  EXPECT_THAT(first.read(2), ElementsAre(1, 2));
  second.write({7, 8, 9});
  first.write({4, 5});
  EXPECT_THAT(first.read(3), ElementsAre(3, 4, 5));
  third.write({6});
  EXPECT_EQ(third.writer.slot(0), buffer);
  EXPECT_THAT(second.read(3), ElementsAre(7, 8, 9));
}

TEST_F(LoansTest, AReaderDoesNotGiveBackABufferThatIsBeingWritten) {
  BorrowingLink first(region, 0), second(region, 1);
  first.write({1});
  first.loans.borrow(first.writer, 2, 0);
  *first.writer.slot(1) = std::byte{2};
  EXPECT_THAT(first.read(1), ElementsAre(1));
  second.write({8, 9});
  first.writer.publish_written(2);
  EXPECT_THAT(first.read(1), ElementsAre(2));
}

TEST_F(LoansTest, LinksUseTheirOwnSlotsWhenEveryBufferIsLent) {
  std::vector<BorrowingLink> links;
  for (int i = 0; i < 20; ++i) links.emplace_back(region, i).write({i});
  EXPECT_THAT(links[0].read(1), ElementsAre(0));
  links[19].write({50});  // A buffer is free now, but the link is not empty.
  EXPECT_THAT(links[19].read(2), ElementsAre(19, 50));
  for (int i = 1; i < 19; ++i) EXPECT_THAT(links[i].read(1), ElementsAre(i));
}

}  // namespace
}  // namespace tidelock
