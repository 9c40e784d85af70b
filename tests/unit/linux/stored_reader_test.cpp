#include "linux/disk/stored_reader.hpp"

#include "../log/records.hpp"
#include "cluster/plan_file.hpp"
#include "core/checked_file.hpp"
#include "log/file_name.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

using testing::HasSubstr;

// A cluster with one output, that was stopped before its last round.
class StoredReading : public testing::Test {
 protected:
  static constexpr Epoch kEpoch = 2;

  StoredReading() {
    plan.run = 1;
    plan.machines = {{.name = "m0"}, {.name = "m1"}, {.name = "m2"}};
    plan.logs = {{.name = "out", .frame_bytes = 4, .tail = {.epoch = kEpoch, .ensemble = {{{0}, {1}}}}}};
    for (const Machine& machine : plan.machines) create_directories(folder.path / machine.name / run_folder(plan.run));
  }

  // No record says that any round from 10 on was saved.
  Buffer records(Round end) const {
    return Buffer::join(Buffers{make_records(format, {0, 10}), make_records(format, {10, end}, 10)});
  }
  Buffer damaged(const Buffer& sound, Round round) const {
    return with_bit_flipped(sound, 8 * round * format.record_bytes());
  }
  void store(const std::string& machine, const Buffer& bytes) const {
    folder.put(machine + "/" + LogFileName{0, kEpoch, 0}.path(plan.run), bytes.text());
  }
  // Says where it ended.
  Round read(Rounds rounds = {0, kForever}) {
    folder.put("m2/" + PlanFileName::of({}, plan).path(),
               Buffer::join(encode_plan_file({.machines = plan.machines}, plan)).text());
    StoredReader reader(folder.path, "out", false, rounds);
    while (const auto frames = reader.next()) rounds.first = frames->end();
    return rounds.first;
  }
  std::string failure() {
    return error_of<Failure>([&] { read(); });
  }

  const RecordFormat format{1, 0, kEpoch, 4};
  ScratchFolder folder;
  Plan plan;
};

TEST_F(StoredReading, EndsWhereTheSavedRoundsEnd) {
  EXPECT_EQ(read(), 0U);
  store("m0", records(20));
  store("m1", records(20));
  EXPECT_EQ(read(), 20U);
}

// The other may be a snapshot from before they were acknowledged.
TEST_F(StoredReading, GivesRoundsThatOnlyOneDiskHasAsARestartWould) {
  store("m0", make_records(format, {0, 10}));
  EXPECT_EQ(read(), 10U);
  store("m0", records(20));
  store("m1", records(15));
  EXPECT_EQ(read(), 20U);
}

TEST_F(StoredReading, LeavesOutRoundsThatWereTornOnBoth) {
  const Buffer zeros(std::string(5 * format.record_bytes(), '\0'));
  for (const char* machine : {"m0", "m1"}) store(machine, Buffer::join(Buffers{records(15), zeros}));
  EXPECT_EQ(read(), 15U);
}

TEST_F(StoredReading, GivesTheLastRoundsThoughOneMachineIsGone) {
  store("m0", make_records(format, {0, 10}));
  remove_all(folder.path / "m1");
  EXPECT_EQ(read(), 10U);
  store("m0", records(20));
  EXPECT_EQ(read(), 20U);
}

TEST_F(StoredReading, TakesNoWordFromAMachineThatHasStartedAgainOnAnEmptyDisk) {
  store("m0", make_records(format, {0, 10}));
  ++plan.machines[1].disk;
  EXPECT_EQ(read(), 10U);
  store("m0", {});
  ++plan.machines[0].disk;
  EXPECT_THAT(failure(), HasSubstr("may have had more rounds"));
}

TEST_F(StoredReading, GivesTheLastRoundsThoughEachCopyHasItsOwnDamage) {
  store("m0", damaged(records(20), 12));
  store("m1", damaged(records(18), 17));
  EXPECT_EQ(read(), 20U);
}

TEST_F(StoredReading, NamesALastRoundThatIsDamagedInBothCopies) {
  for (const char* machine : {"m0", "m1"}) store(machine, damaged(records(20), 19));
  EXPECT_THAT(failure(), HasSubstr("lost every copy of rounds 19"));
}

TEST_F(StoredReading, DoesNotGuessTheEndIfBothMachinesAreGone) {
  for (const char* machine : {"m0", "m1"}) remove_all(folder.path / machine);
  EXPECT_THAT(failure(), HasSubstr("may have had more rounds"));
  EXPECT_EQ(read({0, 0}), 0U);
}

TEST_F(StoredReading, DoesNotPassOffTheEndOfAnOutputThatWasCatchingUpAsItsTrueEnd) {
  plan.logs[0].abandoned = {{.epoch = 1, .ensemble = plan.logs[0].tail.ensemble, .ceiling = 100}};
  EXPECT_THAT(failure(), HasSubstr("still catching up"));
  EXPECT_EQ(read({0, 0}), 0U);
}

TEST_F(StoredReading, StopsAndSaysSoWhereAFailoverThatNoPlanFileKnowsOfTookOver) {
  for (const char* machine : {"m0", "m1"}) store(machine, records(20));
  const Buffer later = make_records({1, 0, kEpoch + 1, 4}, {15, 30}, 15);
  for (const std::string machine : {"m1", "m2"}) {
    folder.put(machine + "/" + LogFileName{0, kEpoch + 1, 15}.path(plan.run), later.text());
  }
  EXPECT_THAT(failure(), HasSubstr("from round 15 on"));
  EXPECT_EQ(read({0, 15}), 15U);
}

}  // namespace
}  // namespace tidelock
