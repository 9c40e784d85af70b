// A recording that fits its disks never stands, whoever else wants their room.
#include "client/guest_planner.hpp"
#include "node/audit.hpp"
#include "support/small_disks.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Bug: 1211
TEST_F(SmallDisks, AGuestsRecordsLeaveTheRecordingItsRoom) {
  add("abc", 24);
  const RunId sky = record("sky", {.rounds = 10 * kPerMiB, .clock = {.rate = 32}});
  RunOptions guest{.clock = {.rate = 32}, .stride = 8};
  world.run_for(1s);
  guest.guest = plan_guest(graph(256), cluster.plan(), graph());
  submit("guest", guest, 256);
  EXPECT_TRUE(ends(sky));
}

// Bug: 1213
TEST_F(SmallDisks, TheRepairOfAnOldRunWaitsForRoomThatTheRecordingDoesNotNeed) {
  add("aabbcc", 24);
  const RunId old = record("old", {.rounds = 12 * kPerMiB, .clock = {.rate = 256}});
  ASSERT_TRUE(ends(old));
  const RunId live = record("live", {.rounds = 10 * kPerMiB, .clock = {.rate = 32}});
  world.run_for(2s);
  switch_off({4, 5});
  world.run_for(5s);
  EXPECT_THAT(status_of(old).problems, Contains(HasSubstr("a repair waits for room")));
  EXPECT_TRUE(ends(live));

  for (std::size_t machine = 0; machine < 4; ++machine) drive(machine).set_size(64 * kMiB);
  EXPECT_TRUE(world.run_until([&] { return drive(0).used_bytes() > 24 * kMiB || drive(1).used_bytes() > 24 * kMiB; },
                              world.now() + 120s));
}

// Bug: 1213
TEST_F(SmallDisks, ARepairThatNoLongerFitsGivesItsRoomBack) {
  add("aabbcc", 64);
  const RunId old = record("old", {.rounds = 24 * kPerMiB, .clock = {.rate = 256}});
  ASSERT_TRUE(ends(old));
  const RunId live = record("live", {.rounds = 16 * kPerMiB, .clock = {.rate = 32}});
  switch_off({4, 5});
  ASSERT_TRUE(world.run_until([&] { return most_bytes_of(old) > 16 * kMiB; }, world.now() + 20s));
  for (std::size_t machine = 0; machine < 4; ++machine) drive(machine).set_size(30 * kMiB);
  EXPECT_TRUE(ends(live));
  EXPECT_LT(most_bytes_of(old), 9 * kMiB);
  chosen = {"old"};
  EXPECT_TRUE(read(kFeed, {0, kForever}) == std::string(24 * kPerMiB * kFrameBytes, 'x'));
}

// Bug: 1214
TEST_F(SmallDisks, AFeedThatIsAheadLeavesRoomInASecondRack) {
  add("aaaaabbcc", 24);
  const RunId run = submit("sky", {.rounds = 90 * kPerMiB, .clock = {.rate = 128}, .retain = 512});
  send("sky", 90 * kPerMiB);
  EXPECT_TRUE(ends(run));
}

// Bug: 1341
TEST_F(SmallDisks, AFailedRunLeavesTheRoomThatAnotherNeeds) {
  add("abc", 24);
  const RunId sky = record("sky", {.rounds = 16 * kPerMiB, .clock = {.rate = 32}});
  world.run_for(1s);
  const RunId other = record("other", {.clock = {.rate = 128}});
  cluster.workload().on_turn = [](NodeId, const Assignment& assignment, Round round) {
    if (assignment.end == kForever && round > 10) throw Nondeterminism("it is broken");
  };
  world.run_for(10s);
  ASSERT_EQ(status_of(other).state, RunState::failed_but_logging);
  EXPECT_THAT(status_of(other).problems, Contains(HasSubstr("is kept for the runs that record")));
  EXPECT_TRUE(ends(sky));
}

// Bug: 1341
TEST_F(SmallDisks, SoDoesARunWithNoEnd) {
  add("abc", 24);
  const RunId sky = record("sky", {.rounds = 12 * kPerMiB, .clock = {.rate = 32}});
  record("endless", {.clock = {.rate = 256}});
  EXPECT_TRUE(ends(sky));
}

TEST_F(SmallDisks, ACheckpointHasRoomThoughAnotherProgramFillsThem) {
  add("abc", 128);
  const RunId run = submit("sky", {.rounds = 60 * kPerMiB, .clock = {.rate = 128}, .retain = 64}, 256);
  send("sky", 60 * kPerMiB);
  ASSERT_TRUE(world.run_until([&] { return drive(0).used_bytes() > 24 * kMiB; }, world.now() + 60s));
  for (std::size_t machine = 0; machine < 3; ++machine)
    drive(machine).set_size(128 * kMiB - drive(machine).free_bytes());
  EXPECT_TRUE(ends(run));
}

// Bug: 1215
TEST_F(SmallDisks, RoomIsKeptForALargeStateIfTheRetentionNeedsLittle) {
  add("abc", 600);
  const RunId run = submit("sky", {.retain = 64});
  world.run_for(1s);
  CheckpointRoom room({}, LogTuning{}.file_bytes);
  room.follow(cluster.map().runs.at(run), graph(40'000), 0, 600 * kMiB);
  const RoomRequest request = room.request(0, 0);
  EXPECT_GT(request.bytes, 300 * kMiB);
  EXPECT_LT(request.bytes + request.leaving_bytes, 600 * kMiB);
}

}  // namespace
}  // namespace tidelock::sim
