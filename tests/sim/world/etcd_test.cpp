#include <gmock/gmock.h>

#include "world/world.hpp"

namespace tidelock::sim {
namespace {

using testing::ElementsAre;

struct SimEtcd : testing::Test {
  std::optional<Stored> get(Revision known) {
    std::optional<std::optional<Stored>> answer;
    process.store().get("key", known, [&](std::optional<Stored> stored) { answer.emplace(std::move(stored)); });
    world.run_for(1min);
    return answer.value();
  }

  World world{1, Weather{}};
  Process& process = world.add_computer("a").spawn("agent");
};

TEST_F(SimEtcd, OneOfManySwapsFromTheSameRevisionWins) {
  std::vector<std::string> winners;
  for (const std::string value : {"a", "b", "c"}) {
    process.store().put("key", Buffer(value), kAbsent, [&, value](PutResult result, Revision) {
      if (result == PutResult::ok) winners.push_back(value);
    });
  }
  world.run_for(1s);
  const Stored stored = get(kAbsent).value();
  EXPECT_THAT(winners, ElementsAre(stored.value.text()));
  EXPECT_TRUE(get(stored.revision).value().value.empty());
}

TEST_F(SimEtcd, AnOutageOrACutGivesNoAnswer) {
  world.etcd().set_up(false);
  EXPECT_FALSE(get(kAbsent));
  world.etcd().set_up(true);
  world.etcd().set_reachable(process.computer(), false);
  EXPECT_FALSE(get(kAbsent));
  world.etcd().heal_all();
  EXPECT_TRUE(get(kAbsent));
}

TEST_F(SimEtcd, AnUnansweredWriteHappenedHappensLaterOrNever) {
  world.weather().etcd_silence_chance = 1;
  std::set<std::string> fates;
  for (int i = 0; i < 100; ++i) {
    const std::string key = std::to_string(i);
    const auto written = [&] { return world.etcd().peek(key).revision != kAbsent; };
    std::optional<bool> written_when_told;
    process.store().put(key, Buffer("x"), kAbsent, [&](PutResult result, Revision) {
      EXPECT_EQ(result, PutResult::unknown);
      written_when_told = written();
    });
    world.run_for(1min);
    fates.insert(written_when_told.value() ? "before" : written() ? "later" : "never");
  }
  EXPECT_THAT(fates, ElementsAre("before", "later", "never"));
}

}  // namespace
}  // namespace tidelock::sim
