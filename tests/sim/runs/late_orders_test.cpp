// An order that is held up on its way never undoes one that was given after it. Bug 1201.
#include "client/control_call.hpp"
#include "core/wire.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct LateOrders : SmallRun {
  RunId run = 0;
  std::optional<Answer> answer;

  LateOrders() {
    start(4);
    run = cluster.plan().run;
  }

  Request submission(Round retain) {
    const Plan& plan = cluster.plan();
    return {Verb::submit, 0, world.random().next() | 1, plan.name, plan.graph, plan.meaning, {.retain = retain}};
  }
  Request pin(Verb verb, const char* name = "burst") const {
    return {.verb = verb, .run = run, .name = name, .span = {0, 10}};
  }
  static Request standing(Standing wish) { return {.verb = Verb::set_standing, .machine = "m3", .standing = wish}; }
  void give(const Request& order) { ASSERT_TRUE(cluster.ask(order, 20s)); }

  Process& begin(const Request& order) {
    const auto [process, view] = client();
    process.emplace<ControlCall>(view, order, [this](Answer given) { answer = std::move(given); });
    return process;
  }
  // Takes the order off the wire, as its command has sent it.
  std::pair<Process&, Request> intercept(const Request& order) {
    std::optional<Request> sent;
    Process& command = begin(order);
    world.fabric().tamper = [&](Lane lane, const Message& message) {
      if (lane != Lane::control || message.type != Request::kType || expect<Request>(message).verb != order.verb)
        return;
      sent = expect<Request>(message);
      throw Malformed("held up");
    };
    world.run_until([&] { return sent.has_value(); }, world.now() + 5s);
    world.fabric().tamper = nullptr;
    return {command, sent.value()};
  }
  Request interrupt(const Request& order) {
    const auto [command, sent] = intercept(order);
    command.kill();
    return sent;
  }
  void deliver(const Request& sent) {
    Process& wire = console.spawn("wire");
    send(wire.own(wire.network().dial(cluster.map().coordinator.address, Lane::control)), sent);
    world.run_for(3s);
  }
};

TEST_F(LateOrders, ASubmissionDoesNotBringItsRetentionBack) {
  const Request late = interrupt(submission(500));
  give(submission(kForever));
  deliver(late);
  EXPECT_EQ(cluster.plan().options.retain, kForever);
}

TEST_F(LateOrders, ASubmissionDoesNotResumeARunThatWasStoppedSince) {
  const Request late = interrupt(submission(kForever));
  give({Verb::stop, run});
  deliver(late);
  EXPECT_EQ(status().state, RunState::stopped);
}

TEST_F(LateOrders, AStopDoesNotEndARunThatWasSubmittedSince) {
  const Request late = interrupt({Verb::stop, run});
  give(submission(kForever));
  deliver(late);
  EXPECT_EQ(status().state, RunState::running);
}

TEST_F(LateOrders, ADeletionThatWouldHaveBeenRefusedDoesNotFollowTheStop) {
  const Request late = interrupt({Verb::remove, run});
  give({Verb::stop, run});
  deliver(late);
  EXPECT_EQ(cluster.ask({Verb::list}, 10s).value().runs.size(), 1U);
}

TEST_F(LateOrders, AnUnpinSparesAPinThatWasGivenAgain) {
  give(pin(Verb::pin));
  const Request late = interrupt(pin(Verb::unpin));
  give(pin(Verb::pin));
  deliver(late);
  EXPECT_TRUE(status().pins.contains("burst"));
}

TEST_F(LateOrders, APinDoesNotReturnOnceItHasBeenLetGo) {
  const Request late = interrupt(pin(Verb::pin));
  give(pin(Verb::pin));
  give(pin(Verb::unpin));
  deliver(late);
  EXPECT_TRUE(status().pins.empty());
}

TEST_F(LateOrders, ADrainSparesAMachineThatWasPutInServiceSince) {
  const Request late = interrupt(standing(Standing::drained));
  give(standing(Standing::in_service));
  deliver(late);
  EXPECT_TRUE(cluster.map().standings.empty());
}

TEST_F(LateOrders, OneThatUndoesNothingIsCarriedOut) {
  const Request late = interrupt(pin(Verb::pin));
  give(pin(Verb::pin, "flare"));
  give(submission(kForever));
  deliver(late);
  EXPECT_EQ(status().pins.size(), 2U);
}

// The map still shows the pin when it is given again.
TEST_F(LateOrders, AnUnpinOnItsWayToEtcdSparesAPinThatWasGivenAgain) {
  give(pin(Verb::pin));
  const Request late = interrupt(pin(Verb::unpin));
  const Request again = interrupt(pin(Verb::pin));
  const Latency usual = std::exchange(world.weather().etcd, {200ms});
  world.after(5ms, [&] {
    world.weather().etcd = usual;
    Process& wire = console.spawn("wire");
    send(wire.own(wire.network().dial(cluster.map().coordinator.address, Lane::control)), again);
  });
  deliver(late);
  EXPECT_TRUE(status().pins.contains("burst"));
}

struct PausedOrders : LateOrders, testing::WithParamInterface<bool> {};

TEST_P(PausedOrders, ACommandThatWakesIsToldThatItWasOvertaken) {
  Process& command = intercept(submission(500)).first;
  command.pause();
  if (GetParam()) cluster.machine("m0").computer().cut_power();
  give(submission(kForever));
  command.resume();
  ASSERT_TRUE(world.run_until([&] { return answer.has_value(); }, world.now() + 20s));
  EXPECT_THAT(answer->failure, testing::HasSubstr("a later order has overtaken this one"));
  EXPECT_EQ(cluster.plan().options.retain, kForever);
}

INSTANTIATE_TEST_SUITE_P(WithAnotherCoordinator, PausedOrders, testing::Bool());

// The coordinator that took the later order is gone by the time the command wakes.
struct OrdersThatOutliveTheirCoordinator : LateOrders {
  Process* command = nullptr;

  void hold(const Request& order) {
    command = &intercept(order).first;
    command->pause();
  }
  void replace_coordinator() {
    SimMachine& machine = cluster.machine(cluster.map().coordinator.name);
    machine.computer().cut_power();
    world.run_for(5s);
    machine.start();
    world.run_for(5s);
  }
  // Why it failed.
  std::string wake() {
    command->resume();
    world.run_until([&] { return answer.has_value(); }, world.now() + 20s);
    return answer.value().refusal + answer.value().failure;
  }
  void expect_overtaken() { EXPECT_THAT(wake(), testing::HasSubstr("a later order has overtaken this one")); }
};

TEST_F(OrdersThatOutliveTheirCoordinator, BringNoRetentionBack) {
  hold(submission(500));
  give(submission(kForever));
  replace_coordinator();
  expect_overtaken();
  EXPECT_EQ(cluster.plan().options.retain, kForever);
}

TEST_F(OrdersThatOutliveTheirCoordinator, SpareAPinThatTheNextWasGivenAgain) {
  give(pin(Verb::pin));
  hold(pin(Verb::unpin));
  replace_coordinator();
  give(pin(Verb::pin));
  replace_coordinator();
  expect_overtaken();
  EXPECT_TRUE(status().pins.contains("burst"));
}

TEST_F(OrdersThatOutliveTheirCoordinator, UndoNoneThatHasBeenForgotten) {
  hold(submission(500));
  give(submission(kForever));
  for (int count = 0; count < 70; ++count) give(pin(Verb::unpin, std::to_string(count).c_str()));
  replace_coordinator();
  expect_overtaken();
  EXPECT_EQ(cluster.plan().options.retain, kForever);
}

TEST_F(OrdersThatOutliveTheirCoordinator, UndoNoneThatEtcdHasLost) {
  hold(submission(500));
  give(submission(kForever));
  cut_all_power();
  lose_etcd();
  start_all();
  recover(4);
  expect_overtaken();
  EXPECT_EQ(cluster.plan().options.retain, kForever);
}

TEST_F(OrdersThatOutliveTheirCoordinator, UndoNoneThatFoundNothingToDoAndThatEtcdHasLost) {
  give(pin(Verb::pin));
  hold(pin(Verb::unpin));
  world.run_for(3s);
  give(pin(Verb::pin));
  cut_all_power();
  lose_etcd();
  start_all();
  recover(4);
  expect_overtaken();
  EXPECT_TRUE(status().pins.contains("burst"));
}

TEST_F(OrdersThatOutliveTheirCoordinator, DrainNoMachineThatWasPutInServiceBeforeEtcdWasLost) {
  hold(standing(Standing::drained));
  world.run_for(3s);
  give(standing(Standing::in_service));
  cut_all_power();
  lose_etcd();
  start_all();
  recover(4);
  expect_overtaken();
  EXPECT_TRUE(cluster.map().standings.empty());
}

TEST_F(OrdersThatOutliveTheirCoordinator, AreCarriedOutIfTheyUndoOnlyEarlierOnes) {
  give(pin(Verb::pin));
  hold(pin(Verb::unpin));
  give(pin(Verb::pin, "flare"));
  replace_coordinator();
  EXPECT_EQ(wake(), "");
  EXPECT_FALSE(status().pins.contains("burst"));
}

}  // namespace
}  // namespace tidelock::sim
