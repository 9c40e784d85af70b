#include "world/world.hpp"

#include <gmock/gmock.h>

namespace tidelock::sim {
namespace {

using testing::ElementsAre;

struct SimProcess : testing::Test {
  World world{1, Weather{}};
  Computer& computer = world.add_computer("a");
  Process& process = computer.spawn("agent");
  std::vector<int> ran;
};

TEST_F(SimProcess, TasksRunByTimeAndThenInTheOrderGiven) {
  process.after(2ms, [&] { ran.push_back(3); });
  process.post([&] { ran.push_back(1); });
  process.post([&] { ran.push_back(2); });
  process.after(kNever, [&] { ran.push_back(4); });
  EXPECT_FALSE(world.run_until([] { return false; }, 1h));
  EXPECT_THAT(ran, ElementsAre(1, 2, 3));
  EXPECT_EQ(world.now(), 1h);
}

TEST_F(SimProcess, TasksWaitOutAPauseInOrder) {
  for (int i = 1; i <= 3; ++i) process.after(i * 1ms, [&, i] { ran.push_back(i); });
  computer.pause_all();
  world.run_for(1s);
  EXPECT_THAT(ran, ElementsAre());
  process.post([&] { ran.push_back(4); });
  computer.resume_all();
  world.run_for(0s);
  EXPECT_THAT(ran, ElementsAre(1, 2, 3, 4));
}

TEST_F(SimProcess, AKillDropsTasksAndDestroysObjects) {
  const auto token = std::make_shared<int>();
  process.emplace<std::shared_ptr<int>>(token);
  process.post([&] { ran.push_back(1); });
  process.kill();
  EXPECT_EQ(token.use_count(), 1);
  world.run_for(1s);
  EXPECT_THAT(ran, ElementsAre());
}

TEST_F(SimProcess, AProcessThatKillsItselfKeepsItsObjectsUntilTheTaskReturns) {
  const auto token = std::make_shared<int>();
  process.own(token);
  process.post([&] {
    process.kill();
    EXPECT_EQ(token.use_count(), 2);
  });
  world.run_for(1s);
  EXPECT_EQ(token.use_count(), 1);
}

TEST_F(SimProcess, AFailureEndsTheProcessAndABugEndsTheRun) {
  std::string message;
  process.on_failure = [&](const std::string& what) { message = what; };
  process.post([] { throw Failure("no room"); });
  world.run_for(1s);
  EXPECT_FALSE(process.alive());
  EXPECT_EQ(message, "no room");
  computer.spawn("buggy").post([] { TL_ASSERT(false); });
  EXPECT_THROW(world.run_for(1s), BrokenInvariant);
}

TEST_F(SimProcess, ALoopThatLetsNoTimePassIsCaught) {
  Task spin = [&] { process.post(spin); };
  spin();
  EXPECT_THROW(world.run_for(1s), BrokenInvariant);
}

TEST(SimClock, ATimerIsNeverEarlyByADriftingClock) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    World world(seed, Weather{.most_drift_ppm = 10'000});
    Process& process = world.add_computer("a").spawn("agent");
    for (int i = 0; i < 20; ++i) {
      const Duration delay = world.random().any_scale(1ns, 100s);
      const Time due = process.now() + delay;
      process.computer().jump_unix_time(-1h);
      bool fired = false;
      process.after(delay, [&] { fired = true; });
      ASSERT_TRUE(world.run_until([&] { return fired; }, kNever));
      ASSERT_GE(process.now(), due);
      ASSERT_LT(process.now(), due + 1us);
    }
  }
}

// Every computer logs what the previous one sends it and counts it in etcd, while faults come at random.
class Chatter {
 public:
  Chatter(Process& process, const Address& next)
      : ticker_(process, 1ms, [this, &process, next] {
          if (!out_) out_ = process.network().dial(next, Lane::log);
          out_->on_close = [this](const std::string&) { out_.reset(); };
          out_->send(1, Buffer(std::to_string(process.random())), {});
        }) {
    process.network().serve(Lane::log, [this, &process](ConnectionPtr in) {
      in_ = std::move(in);
      in_->on_message = [this, &process](const Message& message) {
        process.disk().write("log", 32 * written_++, {message.head}, [](DiskResult) {});
        process.store().put("last", message.head, kAnyRevision, [](PutResult, Revision) {});
      };
    });
  }

 private:
  ConnectionPtr in_, out_;
  std::uint64_t written_ = 0;
  Ticker ticker_;
};

std::uint64_t trace_of_stormy_run(std::uint64_t seed) {
  World world(seed);
  const auto boot = [](Computer& computer) {
    Process& process = computer.spawn("chatter");
    process.emplace<Chatter>(process, std::to_string((computer.index() + 1) % 3) + ":1");
  };
  for (const char* name : {"0", "1", "2"}) boot(world.add_computer(name));
  for (int i = 0; i < 20; ++i) {
    Computer& victim = world.random().pick(world.computers());
    switch (world.random().below(5)) {
      case 0: victim.cut_power(), victim.power_on(), boot(victim); break;
      case 1: victim.pause_all(); break;
      case 2: world.fabric().isolate(victim); break;
      case 3: world.fabric().reset_random_connection(); break;
      default: victim.resume_all(), world.fabric().heal_all();
    }
    world.run_for(20ms);
  }
  return world.trace();
}

TEST(SimWorld, OneSeedGivesOneRunAndAnotherSeedAnother) {
  std::set<std::uint64_t> traces;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    traces.insert(trace_of_stormy_run(seed));
    traces.insert(trace_of_stormy_run(seed));
    ASSERT_EQ(traces.size(), seed + 1);
  }
}

}  // namespace
}  // namespace tidelock::sim
