#include "coordinator/runs/run_requests.hpp"

#include <gmock/gmock.h>

namespace tidelock {
namespace {

using testing::HasSubstr;

// A cluster in which submission 1 of graph "a" is running, as run "dusk".
struct RunRequests : testing::Test {
  RunRequests() {
    submit(request(1, "a"), 0, map, {});
    plan().state = RunState::running;
    plan().halted = false;
    plan().origin_unix_ns = 5;
    plan().placement = {0};
    plan().logs.resize(1);
  }

  Plan& plan() { return map.runs.at(1); }
  static Request request(std::uint64_t id, const char* graph, const RunOptions& options = {},
                         const char* name = "dusk") {
    return {.verb = Verb::submit, .submission = id, .name = name, .meaning = graph, .options = options};
  }
  std::string refusal(const Request& asked) {
    const ClusterMap before = map;
    std::string why = submit(asked, 1, map, {});
    EXPECT_TRUE(map == before);
    return why;
  }

  ClusterMap map;
};

TEST_F(RunRequests, ARepeatedSubmissionDoesNotRestartARunThatHasEndedSince) {
  plan().state = RunState::done;
  EXPECT_EQ(refusal(request(1, "a")), "");
}

TEST_F(RunRequests, SubmittingTheRunningGraphAgainDoesNotDisturbIt) {
  EXPECT_EQ(submit(request(2, "a", {.retain = 9}), 1, map, {}), "");
  EXPECT_EQ(std::tuple(map.runs.size(), plan().submission, plan().options.retain), std::tuple(1U, 2U, 9U));
  EXPECT_FALSE(plan().halted);
}

TEST_F(RunRequests, ANewLengthOrRateTakesANewGenerationAndSchedule) {
  submit(request(2, "a", {.rounds = 500}), 1, map, {});
  EXPECT_TRUE(plan().halted);
  EXPECT_EQ(plan().origin_unix_ns, 0);
}

TEST_F(RunRequests, ARunIsNeverReplacedWhateverItsState) {
  for (const RunState state : {RunState::running, RunState::stopped, RunState::done, RunState::failed}) {
    plan().state = state;
    EXPECT_THAT(refusal(request(2, "b")), HasSubstr("of another graph"));
    EXPECT_THAT(refusal(request(2, "a", {.synthetic = 3})), HasSubstr("with other feeds"));
  }
}

TEST_F(RunRequests, ARunThatHasEndedInAnyWayIsResumedWithItsLogs) {
  for (std::uint64_t id = 2; const RunState state : {RunState::stopped, RunState::done, RunState::failed}) {
    plan().state = state;
    plan().failure = "a stage crashed";
    EXPECT_EQ(submit(request(id++, "a"), 1, map, {}), "");
    EXPECT_EQ(std::tuple(map.runs.size(), plan().state, plan().logs.size(), plan().failure),
              std::tuple(1U, RunState::running, 1U, ""));
  }
}

TEST_F(RunRequests, AnotherNameIsAnotherRunAndLeavesTheFirstAlone) {
  const Plan before = plan();
  EXPECT_EQ(submit(request(2, "a", {}, "dawn"), 0, map, {}), "");
  EXPECT_TRUE(plan() == before);
  EXPECT_EQ(std::tuple(map.latest, map.runs.at(2).state), std::tuple(2U, RunState::starting));
}

TEST_F(RunRequests, StoppingDoesNotHideAFailure) {
  plan().state = RunState::failed;
  stop(plan(), map, {});
  EXPECT_EQ(plan().state, RunState::failed);
}

TEST_F(RunRequests, OnlyARunThatHasEndedIsDeletedAndItsIdIsNotUsedAgain) {
  EXPECT_THAT(remove(plan(), map, {}), HasSubstr("under way"));
  stop(plan(), map, {});
  EXPECT_EQ(remove(plan(), map, {}), "");
  EXPECT_THAT(submit(request(1, "a"), 0, map, {}), HasSubstr("deleted"));
  EXPECT_EQ(plan().state, RunState::deleted);
}

}  // namespace
}  // namespace tidelock
