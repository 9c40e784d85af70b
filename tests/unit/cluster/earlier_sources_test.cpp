// Plans that were stored before there was a list of receivers.
#include <gtest/gtest.h>

#include "cluster/records.hpp"

namespace tidelock {
namespace {

using List = std::map<MachineId, Listing>;

// Its head is machine 1.
Plan stored(RunState state) {
  Plan plan{{7, state}};
  plan.options.sources = {{0, {"tidelock receive --listen x", true, SourceKind::receiver}}, {1, {"cat x", true}}};
  plan.logs.resize(2, {.is_feed = true});
  for (LogLayout& log : plan.logs) log.tail.ensemble = {{{1}, {0}}, Code::choose(true, 2)};
  plan.earlier = {.second = {{0, 2}, {1, 2}}, .third = {{0, 3}}, .former = {{0, {2, 4}}}};
  Records records;
  const RecordHash digest = to_records(plan, records);
  return from_records(plan.run, digest, records).value();
}

TEST(EarlierSources, AreAllListed) {
  const Plan plan = stored(RunState::running);
  const List list{{1, Listing::listening}, {2, Listing::listening}, {3, Listing::listening}, {4, Listing::closing}};
  EXPECT_EQ(plan.listed, (std::map<LogId, List>{{0, list}}));
  EXPECT_EQ(plan.earlier, EarlierSources{});
}

TEST(EarlierSources, OfAStoppedRunAreListedForTheirSpools) {
  const List list{{1, Listing::closing}, {2, Listing::closing}, {3, Listing::closing}, {4, Listing::closing}};
  EXPECT_EQ(stored(RunState::stopped).listed.at(0), list);
  EXPECT_TRUE(stored(RunState::done).listed.empty());
}

}  // namespace
}  // namespace tidelock
