#include <gmock/gmock.h>

#include "coordinator/run_steering.hpp"

namespace tidelock {
namespace {

using testing::HasSubstr;

// A plan in which submission 1 of graph "a" is running.
struct ApplyRequest : testing::Test {
  Plan plan;

  ApplyRequest() {
    plan.machines = {{.name = "m0"}, {.name = "m1"}};
    plan.standings[1] = Standing::drained;
    apply_request(submit(1, "a"), plan);
    plan.state = RunState::running;
    plan.halted = false;
    plan.origin_unix_ns = 5;
    plan.placement = {0};
    plan.logs.resize(1);
  }
  static Request submit(std::uint64_t id, const char* graph, const RunOptions& options = {}, bool same_run = false) {
    return {.verb = Verb::submit, .submission = id, .graph = {graph}, .options = options, .same_run_only = same_run};
  }
  std::string refusal(const Request& request) {
    const Plan before = plan;
    std::string why = apply_request(request, plan);
    EXPECT_TRUE(plan == before);
    return why;
  }
};

TEST_F(ApplyRequest, ARepeatedSubmissionDoesNotRestartARunThatHasEndedSince) {
  plan.state = RunState::done;
  EXPECT_EQ(refusal(submit(1, "a")), "");
}

TEST_F(ApplyRequest, SubmittingTheRunningGraphAgainDoesNotDisturbIt) {
  EXPECT_EQ(apply_request(submit(2, "a", {.retain = 9}), plan), "");
  EXPECT_EQ(std::tuple(plan.run, plan.submission, plan.options.retain), std::tuple(1U, 2U, 9U));
  EXPECT_FALSE(plan.halted);
}

TEST_F(ApplyRequest, ANewLengthOrRateTakesANewGenerationAndSchedule) {
  apply_request(submit(2, "a", {.rounds = 500}), plan);
  EXPECT_EQ(plan.run, 1U);
  EXPECT_TRUE(plan.halted);
  EXPECT_EQ(plan.origin_unix_ns, 0);
}

TEST_F(ApplyRequest, ARunningObservationIsNeverReplaced) {
  EXPECT_THAT(refusal(submit(2, "b")), HasSubstr("is running another graph"));
  EXPECT_THAT(refusal(submit(2, "a", {.synthetic = 3})), HasSubstr("with other feeds"));
}

TEST_F(ApplyRequest, AStoppedObservationIsResumedWithItsLogs) {
  apply_request({.verb = Verb::stop}, plan);
  EXPECT_EQ(plan.state, RunState::stopped);
  apply_request(submit(2, "a"), plan);
  EXPECT_EQ(std::tuple(plan.run, plan.state, plan.logs.size()), std::tuple(1U, RunState::running, 1U));
}

TEST_F(ApplyRequest, AnObservationAfterAFinishedOneKeepsOnlyTheMachines) {
  plan.state = RunState::done;
  apply_request(submit(2, "a"), plan);
  EXPECT_EQ(std::tuple(plan.run, plan.state, plan.logs.size()), std::tuple(2U, RunState::starting, 0U));
  EXPECT_EQ(plan.machines.size(), 2U);
  EXPECT_EQ(plan.standing(1), Standing::drained);
}

TEST_F(ApplyRequest, AFolderKeepsItsObservationEvenOnceThatHasEnded) {
  plan.state = RunState::failed;
  plan.failure = "a stage crashed";
  EXPECT_THAT(refusal(submit(2, "b", {}, true)), HasSubstr("choose another --dir"));
  apply_request(submit(3, "a", {}, true), plan);
  EXPECT_EQ(std::tuple(plan.run, plan.state, plan.failure), std::tuple(1U, RunState::running, ""));
}

TEST_F(ApplyRequest, StoppingHidesNeitherAFailureNorThatNothingRan) {
  plan.state = RunState::failed;
  EXPECT_EQ(refusal({.verb = Verb::stop}), "");
  plan = {};
  EXPECT_EQ(refusal({.verb = Verb::stop}), "");
}

}  // namespace
}  // namespace tidelock
