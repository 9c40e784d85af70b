// Packed frames: in their shards, and in the files of a replica.
#include <gtest/gtest.h>

#include <bit>

#include "hunt/narrator.hpp"
#include "log/erasure_coder.hpp"
#include "log/replica.hpp"
#include "support/samples.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr Code kWide{7, 9, 10};
constexpr std::uint32_t kSampleFrameBytes = 4096;

struct PackedFeed {
  explicit PackedFeed(const std::string& samples, Code code = kWide, std::uint32_t frame_bytes = kSampleFrameBytes)
      : coder(1, 2, 3, frame_bytes, code),
        whole(coder.make(0, {Buffer(std::string(samples))}, 0).whole),
        shards(coder.encode(whole)) {}

  double share_stored() const {
    std::size_t bytes = 0;
    for (const Frames& shard : shards)
      bytes += shard.format.narrow(shard.records, shard.format.least_slot(shard.records)).size();
    return static_cast<double>(bytes) / static_cast<double>(whole.end() * whole.format.frame_bytes());
  }

  ErasureCoder coder;
  Frames whole;
  std::vector<Frames> shards;
};

TEST(Packing, AnyKShardsGiveTheFramesAndEveryOtherShardHoweverThatIsMade) {
  for (const std::uint32_t frame_bytes : {512, 1000, 4096, 9000}) {
    for (const Code code : {Code{2, 4, 5}, kWide}) {
      const PackedFeed feed(uneven_samples(60, frame_bytes, frame_bytes), code, frame_bytes);
      for (unsigned chosen = 0; chosen < 1U << code.n; ++chosen) {
        if (std::popcount(chosen) != code.k) continue;
        std::map<Shard, Frames> given;
        for (Shard shard = 1; shard <= code.n; ++shard) {
          if ((chosen >> (shard - 1) & 1) != 0) given.emplace(shard, feed.shards[shard - 1]);
        }
        const Frames decoded = feed.coder.decode(given);
        ASSERT_EQ(decoded.end(), 60);
        for (Round round = 0; round < 60; ++round)
          ASSERT_TRUE(std::ranges::equal(decoded.at(round), feed.whole.at(round))) << round;
        const auto lacking = static_cast<Shard>(std::countr_one(chosen) + 1);
        ASSERT_TRUE(feed.coder.decode(given, lacking).records == feed.shards[lacking - 1].records);
        ASSERT_TRUE(feed.coder.encode(decoded, lacking).records == feed.shards[lacking - 1].records);
      }
    }
  }
}

TEST(Packing, ShardsTakeWhatTheSamplesAreWorth) {
  constexpr std::size_t kBytes = 200 * kSampleFrameBytes;
  EXPECT_LT(PackedFeed(noise_samples(kBytes, 16)).share_stored(), 1.16);
  EXPECT_LT(PackedFeed(widened_samples(kBytes, 2)).share_stored(), 0.4);
  EXPECT_LT(PackedFeed(std::string(kBytes, '\x80')).share_stored(), 0.04);
  EXPECT_EQ(PackedFeed(widened_samples(kBytes, 8)).share_stored(), 10.0 * 596 / kSampleFrameBytes);
}

TEST(Packing, AHeadsShardsAreNarrowAndSoundThoughTheSignalRisesWithinABatch) {
  const ErasureCoder coder(1, 0, 0, kSampleFrameBytes, kWide);
  Buffers parts;
  std::size_t slot = 0;
  for (const int rms : {2, 8, 4, 16, 100, 8}) {
    parts.emplace_back(noise_samples(45 * kSampleFrameBytes, rms));
    const auto [whole, shards] = coder.make(7, parts, 3);
    ASSERT_TRUE(whole.records == whole.format.make(7, Buffer::join(parts).view(), 3, true));
    slot = 0;
    std::map<Shard, Frames> given;
    for (Shard shard = 1; shard <= kWide.n; ++shard) {
      const RecordFormat& full = coder.format(shard);
      const Buffer records = shards[shard - 1].format.convert(shards[shard - 1].records, full);
      ASSERT_EQ(full.count(full.sound_prefix(7, records)), 45 * parts.size()) << rms;
      slot = std::max<std::size_t>(slot, full.least_slot(records));
      if (shard > kWide.n - kWide.k) given.emplace(shard, Frames{7, full, records});
    }
    EXPECT_EQ(shards[0].format.frame_bytes(), slot) << rms;
    const Frames decoded = coder.decode(given);
    ASSERT_EQ(decoded.end(), whole.end());
    for (Round round = 7; round < whole.end(); ++round)
      ASSERT_TRUE(std::ranges::equal(decoded.at(round), whole.at(round)));
  }
}

TEST(Packing, AWholeCopyThatAnEarlierReleaseWroteStillMakesItsOwnShards) {
  const PackedFeed feed(noise_samples(kSampleFrameBytes, 16));
  const RecordFormat& format = feed.coder.format(kWhole);
  const Frames shard = feed.coder.encode({0, format, format.make(0, feed.whole.at(0), 0)}, 1);
  EXPECT_TRUE(std::ranges::equal(shard.at(0), feed.whole.at(0).first(588)));
}

TEST(Packing, SoundShardsThatUnpackToAnotherFrameGiveNothingOfIt) {
  const PackedFeed feed(noise_samples(3 * kSampleFrameBytes, 16));
  std::map<Shard, Frames> given;
  for (Shard shard = 1; shard <= kWide.k; ++shard) given.emplace(shard, feed.shards[shard - 1]);
  Frames& second = given.at(2);
  second.records = Buffer::build(second.records.size(), [&](std::span<std::byte> to) {
    copy_bytes(second.records.view(), to.data());
    to[second.format.record_bytes() + 9] ^= std::byte{1};
    second.format.finish(to.data(), {0, 3});
  });
  EXPECT_EQ(feed.coder.decode(given).end(), 1);
}

// A parity shard, with 40 records to a file and 4 to a write.
struct PackedHolder {
  static constexpr ReplicaPlace kPlace{1, 2, 3, kSampleFrameBytes, 9, kWide.k};

  PackedHolder(const PackedFeed& feed, std::uint64_t seed) : shard(feed.shards[8]), world(seed, Weather{}) { start(); }
  ~PackedHolder() { computer.kill_all(); }

  void start() {
    computer.power_on();
    Process& process = computer.spawn("agent");
    FileSizes found;
    for (const FileInfo& file : process.disk().list(LogFileName::folder(kPlace.run))) {
      const LogFileName name = LogFileName::parse(file.name).value();
      found[name.first] = {file.size, name.slot, name.after};
    }
    const LogTuning tuning{.file_bytes = 40 * 7 * 596, .write_bytes = 4 * 596};
    replica = &process.emplace<Replica>(process.loop(), process.disk(), tuning, kPlace, found, [] {});
    world.run_for(2s);
  }
  Buffer records(Rounds rounds) const { return shard.format.slice(shard.records, rounds.first, rounds.count()); }
  void store(Rounds rounds) const {
    for (Round round = rounds.first; round < rounds.end; round += 3)
      replica->store(round, records(rounds.within({round, round + 3})));
  }
  void store_what_it_lacks() const {
    for (const RoundSet lacking = replica->durable().missing({0, shard.end()}); const Rounds run : lacking.runs())
      store(run);
  }
  bool has_all_that_it_claims() {
    for (const RoundSet claimed = replica->durable(); Rounds run : claimed.runs()) {
      while (!run.empty()) {
        Buffer given;
        replica->read(run, [&](const Buffer& read) { given = read; });
        world.run_for(1s);
        const Round count = shard.format.count(given);
        if (count == 0 || given != records({run.first, run.first + count})) return false;
        run.first += count;
      }
    }
    return true;
  }
  std::vector<std::string> paths() { return computer.drive().paths(LogFileName::folder(kPlace.run)); }

  Frames shard;
  World world;
  Narrator narrator{world, false};
  Computer& computer = world.add_computer("m0");
  Replica* replica = nullptr;
};

TEST(Packing, ALoudFrameBeginsAFileAndTheSlotThenShrinksAgain) {
  const PackedFeed feed(std::string(9 * kSampleFrameBytes, '\x80') + widened_samples(kSampleFrameBytes, 8) +
                        std::string(100 * kSampleFrameBytes, '\x80'));
  PackedHolder holder(feed, 1);
  holder.store_what_it_lacks();
  holder.world.run_for(5s);
  std::set<std::string> names;
  for (const std::string& path : holder.paths()) names.insert(path.substr(path.rfind('/') + 1));
  EXPECT_EQ(names,
            (std::set<std::string>{"2-3-0.9of7.s8.log", "2-3-9.9of7.a9.log", "2-3-49.9of7.log", "2-3-89.9of7.s8.log"}));
  EXPECT_EQ(holder.replica->durable().to_string(), "0 to 109");
  EXPECT_TRUE(holder.has_all_that_it_claims());
}

TEST(Packing, PowerCutsLoseNothingSyncedAndLeaveNothingClaimedThatIsTorn) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    const PackedFeed feed(uneven_samples(150, kSampleFrameBytes, seed));
    PackedHolder holder(feed, seed);
    for (int cut = 0; cut < 12; ++cut) {
      // A file that is made again must not be trusted on the word of the one after it.
      if (const auto paths = holder.paths(); cut % 4 == 3 && !paths.empty()) {
        holder.computer.cut_power();
        holder.computer.drive().plant(holder.world.random().pick(paths), "");
        holder.start();
      }
      holder.store_what_it_lacks();
      const Round goal = holder.replica->durable().count() + holder.world.random().below(40);
      holder.world.run_until([&] { return holder.replica->durable().count() >= goal; }, holder.world.now() + 1s);
      holder.world.run_for(holder.world.random().between(0us, 2000us));
      const RoundSet synced = holder.replica->durable();
      holder.computer.cut_power();
      holder.start();
      ASSERT_TRUE(holder.replica->durable().covers(synced)) << seed;
      ASSERT_TRUE(holder.has_all_that_it_claims()) << seed;
    }
    holder.store_what_it_lacks();
    holder.world.run_for(10s);
    ASSERT_EQ(holder.replica->durable().to_string(), "0 to 149") << seed;
  }
}

TEST(Packing, AWholeCopyOfAPackedEpochHasFullSlots) {
  const PackedFeed feed(std::string(kSampleFrameBytes, '\x80'));
  FileMap files({1, 2, 3, kSampleFrameBytes, kWhole, kWide.k}, feed.whole.format, {}, {});
  EXPECT_EQ(files.slot_of(files.make_room_for({}, feed.whole)), kFullSlot);
}

TEST(Packing, AnyBitThatFlipsInAFileIsFoundAndMendedInPlace) {
  const PackedFeed feed(std::string(2 * kSampleFrameBytes, '\x80'));
  for (std::size_t bit = 0; bit < 8 * 16; ++bit) {
    PackedHolder holder(feed, 1);
    holder.store_what_it_lacks();
    holder.world.run_for(1s);
    holder.computer.drive().flip_bit(holder.paths().at(0), bit);
    holder.replica->scrub({0, 2}, [] {});
    holder.world.run_for(1s);
    ASSERT_EQ(holder.replica->durable().to_string(), "1") << bit;
    holder.store_what_it_lacks();
    holder.world.run_for(1s);
    ASSERT_TRUE(holder.replica->durable().count() == 2 && holder.paths().size() == 1 &&
                holder.has_all_that_it_claims());
  }
}

}  // namespace
}  // namespace tidelock::sim
