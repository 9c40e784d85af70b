#include <sys/eventfd.h>

#include <csignal>

#include "linux/os/thread.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

TEST(EventLoop, TimersFireInOrderAndNeverEarly) {
  EventLoop loop;
  std::string order;
  const Time start = loop.now();
  loop.after(kNever, [&] { order += "never"; });
  loop.after(300us, [&] { order += 'a'; });
  loop.after(300us, [&] { order += 'b'; });
  loop.after(3ms, [&] { loop.stop(); });
  loop.run();
  EXPECT_EQ(order, "ab");
  EXPECT_GE(loop.now() - start, 3ms);
}

TEST(EventLoop, NoPostFromAnotherThreadIsLostOrReordered) {
  constexpr int kPosts = 20'000;
  EventLoop loop;
  int next = 0;
  const auto thread = start_thread("poster", [&] {
    for (int i = 0; i < kPosts; ++i) loop.post([&, i] { EXPECT_EQ(next++, i); });
    loop.stop();
  });
  loop.run();
  EXPECT_EQ(next, kPosts);
}

TEST(EventLoop, ATaskThatPostsItselfDoesNotStarveTimers) {
  EventLoop loop;
  const Task again = [&] { loop.post(again); };
  again();
  loop.after(1ms, [&] { loop.stop(); });
  loop.run();
}

TEST(EventLoop, AnExceptionLeavesRunAndLosesNoOtherTask) {
  EventLoop loop;
  loop.post([] { throw Failure("out"); });
  loop.stop();
  EXPECT_THROW(loop.run(), Failure);
  loop.run();
}

TEST(EventLoop, AWatchDestroyedInThisTurnHearsNothingMore) {
  EventLoop loop;
  const std::array fds{Fd(eventfd(1, 0)), Fd(eventfd(1, 0))};
  std::vector<Watch> watches;
  int calls = 0;
  for (const Fd& fd : fds) {
    watches.push_back(loop.watch(fd.get(), EPOLLIN, [&](std::uint32_t) {
      watches.clear();
      ++calls;
    }));
  }
  loop.stop();
  loop.run();
  EXPECT_EQ(calls, 1);
}

TEST(EventLoop, ASignalBecomesATask) {
  EventLoop loop;
  loop.on_signal(SIGUSR1, [&] { loop.stop(); });
  raise(SIGUSR1);
  loop.run();
}

TEST(EventLoop, AShortChainOfTasksWaitsForOnlyOneLongTurn) {
  EventLoop loop;
  int turns = 0;
  const Ticker slow(loop, 0ms, [&] {
    std::this_thread::sleep_for(11ms);
    if (++turns == 1) loop.post([&] { loop.post([&] { loop.stop(); }); });
  });
  loop.run();
  EXPECT_EQ(turns, 1);
}

}  // namespace
}  // namespace tidelock
