// An order falls only on the run that it names.
#include "client/control_call.hpp"
#include "small_run.hpp"

namespace tidelock::sim {
namespace {

struct Orders : SmallRun {
  Computer& console = world.add_computer("desk");

  // SimCluster::ask() would fill in the run, as a command does.
  std::string refusal_of(const Request& request) {
    Process& client = console.spawn("order");
    std::optional<Answer> answer;
    auto& view = client.emplace<ClusterView>(client.loop(), client.network(), client.store());
    client.emplace<ControlCall>(view, request, [&](Answer given) { answer = std::move(given); });
    world.run_until([&] { return answer.has_value(); }, world.now() + 10s);
    client.kill();
    return answer.value().refusal;
  }
};

TEST_F(Orders, ThatNameNoRunAreRefusedAndDoNotFallOnTheLatest) {
  start(3);
  const RunId run = cluster.plan().run;
  for (const Verb verb : {Verb::stop, Verb::seal, Verb::pin, Verb::unpin, Verb::open})
    EXPECT_EQ(refusal_of({.verb = verb, .name = "pin", .log = 0, .span = {0, 10}}), "that order names no run");
  EXPECT_EQ(cluster.plan().state, RunState::running);
  ASSERT_TRUE(cluster.ask({Verb::stop, run}, 10s));
  EXPECT_EQ(refusal_of({Verb::remove}), "that order names no run");
  EXPECT_EQ(cluster.ask({Verb::list}, 10s).value().runs.size(), 1U);
}

}  // namespace
}  // namespace tidelock::sim
