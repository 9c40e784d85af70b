#include "log/replica.hpp"

#include <gtest/gtest.h>

#include "hunt/narrator.hpp"
#include "records.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr ReplicaPlace kPlace{.run = 1, .log = 2, .epoch = 3, .frame_bytes = 56};
constexpr std::size_t kRecordBytes = 64;

// A replica with ten records to a file and four to a write, in a process that can be started again.
struct Holder {
  explicit Holder(std::uint64_t seed = 1) : world(seed, Weather{.sector_bytes = 16}) { start(); }
  ~Holder() { computer.kill_all(); }

  void start() {
    computer.power_on();
    process = &computer.spawn("agent");
    FileSizes found;
    for (const FileInfo& file : process->disk().list(LogFileName::folder(kPlace.run))) {
      found[LogFileName::parse(file.name).value().first] = file.size;
    }
    const LogTuning tuning{.file_bytes = 10 * kRecordBytes, .write_bytes = 4 * kRecordBytes};
    replica = &process->emplace<Replica>(process->loop(), process->disk(), tuning, kPlace, found, [] {});
    world.run_for(1s);
  }
  void power_cycle() {
    computer.cut_power();
    start();
  }
  Buffer records(Rounds rounds) const { return make_records(replica->format(), rounds); }
  void begin_storing(Rounds rounds) const { replica->store(rounds.first, records(rounds)); }
  void store(Rounds rounds) {
    begin_storing(rounds);
    world.run_for(1s);
  }
  // As far as it will give them.
  Buffer read(Rounds rounds) {
    Buffers parts;
    do {
      replica->read(rounds, [&](const Buffer& given) { parts.push_back(given); });
      world.run_for(1s);
      rounds.first += replica->format().count(parts.back());
    } while (!parts.back().empty());
    return Buffer::join(parts);
  }
  void damage(Round file, Round round) {
    drive.flip_bit(LogFileName{kPlace.log, kPlace.epoch, file}.path(kPlace.run), 8 * kRecordBytes * (round - file));
  }
  std::string durable() const { return replica->durable().to_string(); }
  void expect_all_that_it_claims() {
    for (const RoundSet claimed = replica->durable(); const Rounds run : claimed.runs()) {
      EXPECT_EQ(read(run), records(run)) << claimed.to_string();
    }
  }

  World world;
  Narrator narrator{world, false};
  Computer& computer = world.add_computer("m0");
  Drive& drive = computer.drive();
  Process* process = nullptr;
  Replica* replica = nullptr;
};

TEST(Replica, FindsItsRecordsAgainAfterARestartButDoesNotVouchForTheirEnd) {
  Holder holder;
  holder.replica->store(5, make_records(holder.replica->format(), {5, 30}, 4));
  holder.world.run_for(1s);
  EXPECT_EQ(holder.replica->synced_end(), 30U);
  holder.power_cycle();
  EXPECT_EQ(holder.durable(), "5 to 29");
  EXPECT_EQ(holder.replica->commit_mark(), 4U);
  EXPECT_EQ(holder.replica->synced_end(), 0U);
}

TEST(Replica, ClaimsNothingThatWentIntoADeletedFileWhileItWasBeingMeasured) {
  Holder holder;
  holder.store({0, 3});
  const KeptFile file = holder.replica->kept_files(0, 1).at(0);
  holder.store({3, 5});
  holder.begin_storing({5, 7});
  holder.world.run_until([&] { return holder.replica->queued_bytes() == 0; }, holder.world.now() + 1s);
  holder.replica->note_size(file, 0);
  EXPECT_TRUE(holder.replica->durable().empty());

  holder.world.run_for(1s);  // The last write was on its way to the same file.
  holder.drive.plant(file.expected.name, "");
  holder.store({0, 5});
  holder.store({7, 9});
  holder.replica->check_written_files();
  holder.world.run_for(1s);
  EXPECT_FALSE(holder.replica->durable().overlaps({5, 7}));
}

TEST(Replica, APowerCutKeepsWhatWasSyncedAndNoTornRecord) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Holder holder(seed);
    holder.begin_storing({0, 35});
    holder.world.run_for(holder.world.random().between(0us, 4ms));
    const Round synced = holder.replica->synced_end();
    holder.power_cycle();
    EXPECT_GE(holder.replica->durable().reach(0), synced);
    EXPECT_TRUE(holder.replica->decayed().empty()) << seed;
    holder.expect_all_that_it_claims();
  }
}

TEST(Replica, ClaimsOnlySoundRecordsHoweverOftenItsMendingIsCutShort) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Holder holder(seed);
    holder.store({25, 32});
    while (!holder.replica->durable().covers({0, 60})) {
      for (const RoundSet gaps = holder.replica->durable().missing({0, 60}); const Rounds gap : gaps.runs()) {
        holder.begin_storing(gap);
      }
      holder.world.run_for(holder.world.random().between(0us, 2ms));
      holder.power_cycle();
      holder.expect_all_that_it_claims();
    }
  }
}

TEST(Replica, TakesRecordsInAnyOrderAndAnyNumberOfTimesThroughPowerCuts) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Holder holder(seed);
    Random& random = holder.world.random();
    for (int step = 0; step < 12; ++step) {
      const Round first = random.below(45);
      holder.begin_storing({first, first + random.between(1, 15)});
      holder.world.run_for(random.between(0us, 2ms));
      if (!random.chance(0.3)) continue;
      const RoundSet synced = holder.replica->durable();
      holder.power_cycle();
      const RoundSet claimed = holder.replica->durable();  // Before any reading, which would correct it.
      for (const Rounds run : synced.runs()) ASSERT_EQ(holder.read(run), holder.records(run));
      for (Round round = 0; round < 60; ++round) {
        const Rounds one{round, round + 1};
        ASSERT_EQ(holder.read(one), claimed.covers(one) ? holder.records(one) : Buffer());
      }
    }
    holder.store({0, 60});
    holder.power_cycle();
    EXPECT_EQ(holder.read({0, 60}), holder.records({0, 60}));
    EXPECT_EQ(holder.drive.used_bytes() / kRecordBytes, 60U);  // A file that was torn may be a byte too long.
  }
}

TEST(Replica, StillFindsATearThatLaterRecordsHaveFollowed) {
  for (const Round end : {5, 10}) {  // Part of a file, and a full one.
    Holder holder;
    holder.store({0, end});
    holder.damage(0, end - 2);
    holder.power_cycle();
    holder.store({end, 25});
    holder.power_cycle();
    EXPECT_EQ(holder.replica->durable().missing({0, 25}).to_string(), std::to_string(end - 2));
  }
}

TEST(Replica, ForgetsADamagedRecordOnReadingItAndTakesItAgain) {
  Holder holder;
  holder.store({0, 25});
  holder.damage(10, 13);
  EXPECT_EQ(holder.read({0, 25}), holder.records({0, 13}));
  EXPECT_EQ(holder.durable(), "0 to 12, 14 to 24");
  holder.store({13, 14});
  EXPECT_EQ(holder.read({0, 25}), holder.records({0, 25}));
  EXPECT_TRUE(holder.replica->decayed().empty());
}

TEST(Replica, FindsTheWholeOfADamagedStretchOnMeetingItsFirstRecord) {
  Holder holder;
  holder.store({0, 50});
  for (Round round = 7; round < 24; ++round) holder.damage(round / 10 * 10, round);
  holder.damage(40, 45);  // Beyond a sound file, and so left to the scrub.
  EXPECT_TRUE(holder.read({7, 8}).empty());
  EXPECT_EQ(holder.replica->durable().missing({0, 50}).to_string(), "7 to 23");
}

TEST(Replica, TellsALastRecordThatDecayedFromOneThatWasTorn) {
  Holder holder;
  holder.store({0, 7});
  holder.damage(0, 6);
  holder.power_cycle();
  EXPECT_EQ(holder.durable(), "0 to 5");
  EXPECT_EQ(holder.replica->decayed().to_string(), "6");
}

TEST(Replica, ClaimsNothingOfAFileThatIsNotWhatItsNameSays) {
  Holder holder;
  holder.store({0, 7});
  holder.computer.kill_all();
  const auto path = [](Round first) { return LogFileName{kPlace.log, kPlace.epoch, first}.path(kPlace.run); };
  auto files = holder.drive.snapshot();
  files[path(1000)] = files.at(path(0));
  holder.drive.restore(files);
  holder.start();
  EXPECT_EQ(holder.durable(), "0 to 6");
}

TEST(Replica, ClaimsNothingOfAFileThatWouldEndBeyondTheLastRound) {
  Holder holder;
  holder.store({0, 7});
  holder.computer.kill_all();
  const auto path = [](Round first) { return LogFileName{kPlace.log, kPlace.epoch, first}.path(kPlace.run); };
  auto files = holder.drive.snapshot();
  files[path(kForever - 1)] = files.at(path(0));
  holder.drive.restore(files);
  holder.start();
  EXPECT_EQ(holder.durable(), "0 to 6");
}

TEST(Replica, TrimsOnlyFilesThatHoldNothingLater) {
  Holder holder;
  holder.store({0, 35});
  holder.replica->trim(29);
  EXPECT_EQ(holder.durable(), "20 to 34");
  EXPECT_EQ(holder.drive.paths().size(), 2U);
  holder.replica->trim(30);
  EXPECT_EQ(holder.durable(), "30 to 34");
}

TEST(Replica, GoesOnAfterItsOnlyFileWasTrimmed) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {  // A power cut brings the file back in some.
    Holder holder(seed);
    holder.store({0, 5});
    holder.replica->trim(5);
    holder.store({5, 17});
    holder.power_cycle();
    EXPECT_EQ(holder.read({5, 17}), holder.records({5, 17}));
  }
}

TEST(Replica, CountsNothingWhileTheDiskIsFullAndGoesOnOnceThereIsRoom) {
  Holder holder;
  holder.drive.set_capacity(5 * kRecordBytes);
  holder.store({0, 12});
  EXPECT_TRUE(holder.replica->disk_full());
  EXPECT_EQ(holder.durable(), "0 to 3");
  holder.drive.set_capacity(Drive::kAmpleBytes);
  holder.world.run_for(1s);
  EXPECT_FALSE(holder.replica->disk_full());
  EXPECT_EQ(holder.read({0, 12}), holder.records({0, 12}));
}

TEST(Replica, IsTrimmedThoughAWriteToAnOldFileIsWaitingForRoom) {
  Holder holder;
  holder.store({0, 4});
  holder.store({10, 30});
  holder.drive.set_capacity(24 * kRecordBytes);
  holder.store({4, 8});
  ASSERT_TRUE(holder.replica->disk_full());
  for (int tick = 0; tick < 20; ++tick) {
    holder.replica->trim(20);
    holder.world.run_for(70ms);
  }
  EXPECT_FALSE(holder.replica->disk_full());
  EXPECT_EQ(holder.durable(), "20 to 29");
  holder.power_cycle();
  EXPECT_EQ(holder.read({20, 30}), holder.records({20, 30}));
}

TEST(Replica, AFailedSyncStopsTheProcessInsteadOfBeingTriedAgain) {
  Holder holder;
  std::string failure;
  holder.process->on_failure = [&](const std::string& message) { failure = message; };
  holder.drive.fail_next_syncs(1);
  holder.store({0, 2});
  EXPECT_TRUE(failure.starts_with("cannot write or sync")) << failure;
}

}  // namespace
}  // namespace tidelock::sim
