// What grows with a graph may be larger than any one write to etcd.
#include "cluster/paged_value.hpp"
#include "cluster/records.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct LargeValues : SmallRun {
  Process& process = console.spawn("writer");

  static Buffer large(char letter) { return Buffer(std::string(3 * Store::kMaxValueBytes, letter)); }
  Stored get(PagedValue& key) {
    std::optional<Stored> found;
    key.get([&](std::optional<Stored> stored) { found = std::move(stored); });
    world.run_for(1s);
    return found.value();
  }
  PutResult put(PagedValue& key, const Buffer& value, Revision expected) {
    PutResult result = PutResult::unknown;
    key.put(value, expected, [&](PutResult given, Revision) { result = given; });
    world.run_for(1s);
    return result;
  }
};

TEST_F(LargeValues, OfTwoWritersOneWinsWholeAndReadersNeverSeeAMixture) {
  PagedValue one(process.store(), "k");
  PagedValue other(process.store(), "k");
  PagedValue reader(process.store(), "k");
  ASSERT_EQ(put(one, large('a'), kAbsent), PutResult::ok);
  const Revision revision = get(other).revision;
  std::vector<PutResult> results;
  const auto note = [&](PutResult result, Revision) { results.push_back(result); };
  one.put(large('b'), revision, note);
  other.put(large('c'), revision, note);
  const auto check = [](const std::optional<Stored>& stored) {
    const char letter = stored.value().value.text().at(0);
    EXPECT_TRUE(stored.value().value == large(letter));
  };
  for (int reads = 0; reads < 10; ++reads, world.run_for(1ms)) reader.get(check);
  world.run_for(1s);
  EXPECT_THAT(results, testing::UnorderedElementsAre(PutResult::ok, PutResult::conflict));
  EXPECT_TRUE(get(reader).value == large('b') || get(reader).value == large('c'));
}

TEST_F(LargeValues, OneThatHasLostAPageIsEmptyAndCanBeWrittenAgain) {
  PagedValue key(process.store(), "k");
  ASSERT_EQ(put(key, large('a'), kAbsent), PutResult::ok);
  world.etcd().put("other", {}, kAnyRevision, {{Change::Kind::remove, "k/1/2"}});
  const Stored damaged = get(key);
  EXPECT_TRUE(damaged.value.empty());
  ASSERT_EQ(put(key, large('b'), damaged.revision), PutResult::ok);
  EXPECT_TRUE(get(key).value == large('b'));
}

TEST_F(LargeValues, APlanWithMillionsOfPeaksLiesInSmallRecords) {
  Plan plan;
  plan.run = 1;
  plan.peaks.raise(0, ByPort(2'000'000, 2048));
  Records records;
  const RecordHash digest = to_records(plan, records);
  for (const auto& [key, value] : records) ASSERT_LE(value.size(), Store::kMaxValueBytes / 4) << key;
  EXPECT_TRUE(from_records(plan.run, digest, records) == plan);
}

TEST_F(LargeValues, ARunWithAHugeOptionGoesOnUnderTheNextCoordinator) {
  std::string command;
  while (command.size() < 2 * Store::kMaxValueBytes) command += std::to_string(command.size());
  start(3, {.synthetic = 1, .sources = {{kFeed, {command}}}});
  const Round before = status().progress();
  machine(0).computer().cut_power();
  world.run_for(5s);
  EXPECT_GT(status().progress(), before);
  EXPECT_TRUE(cluster.plan().options.sources.at(kFeed).command == command);
}

}  // namespace
}  // namespace tidelock::sim
