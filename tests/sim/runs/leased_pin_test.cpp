// The pin of an export that wants all that a run still has.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using LeasedPins = SmallRun;

TEST_F(LeasedPins, FromRound0BeginWhereverTrimmingHasGotTo) {
  start(3, {.clock = {.rate = 500}, .synthetic = 1, .retain = 200});
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).trimmed > 0; }, world.now() + 20s));
  const Request request{
      .verb = Verb::pin, .run = cluster.plan().run, .name = "export", .span = {0, kForever}, .leased = true};
  ASSERT_TRUE(cluster.ask(request, 5s));
  const Rounds span = cluster.plan().pins.at("export").span;
  EXPECT_GT(span.first, 0U);
  world.run_for(5s);
  EXPECT_TRUE(cluster.ask(request, 5s));
  EXPECT_EQ(cluster.plan().pins.at("export").span, span);
  EXPECT_TRUE(log(kFeed).keeps({span.first, span.first + 1}));
}

// Bug: 4214
TEST_F(LeasedPins, ThatATrimHasOvertakenAreRefusedForThat) {
  start(3, {.clock = {.rate = 500}, .synthetic = 1, .retain = 200});
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).trimmed > 10; }, world.now() + 20s));
  const Request request{
      .verb = Verb::pin, .run = cluster.plan().run, .name = "export", .span = {0, 10}, .leased = true};
  EXPECT_THAT([&] { cluster.ask(request, 5s); }, testing::ThrowsMessage<BadInput>(testing::HasSubstr("were trimmed")));
}

}  // namespace
}  // namespace tidelock::sim
