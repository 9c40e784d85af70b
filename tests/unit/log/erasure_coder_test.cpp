#include "log/erasure_coder.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "log/coverage.hpp"

namespace tidelock {
namespace {

constexpr Round kFirst = 1000;
constexpr Round kCount = 3;

Frames noise(const ErasureCoder& coder, Round count = kCount) {
  const RecordFormat& format = coder.format(kWhole);
  std::mt19937 random;
  std::vector<std::byte> frames(count * format.frame_bytes());
  std::ranges::generate(frames, [&] { return static_cast<std::byte>(random()); });
  return {kFirst, format, format.make(kFirst, frames, kFirst - 7)};
}

TEST(ErasureCoder, AnyKShardsGiveBackTheVeryRecordsAtEveryWidthAndAwkwardSize) {
  for (std::size_t machines = 5; machines <= Code::kWidest; ++machines) {
    for (const std::uint32_t frame_bytes : {4, 8, 28, 100, 4096, 4100}) {
      const Code code = Code::choose(true, machines);
      const ErasureCoder coder(1, 2, 3, frame_bytes, code);
      const Frames whole = noise(coder);
      const std::vector<Frames> shards = coder.encode(whole);
      for (unsigned chosen = 0; chosen < 1U << code.n; ++chosen) {
        if (std::popcount(chosen) != code.k) continue;
        std::map<Shard, Frames> given;
        for (std::size_t i = 0; i < code.n; ++i) {
          if (chosen >> i & 1) given.emplace(code.shard_of(i), shards[i]);
        }
        ASSERT_EQ(coder.decode(given).records.text(), whole.records.text()) << machines << " " << frame_bytes;
      }
    }
  }
}

TEST(ErasureCoder, ALongBatchComesBackWholeOrAsAnyShard) {
  const Code code = Code::choose(true, Code::kWidest);
  const ErasureCoder coder(1, 2, 3, 4096, code);
  const Frames whole = noise(coder, 109);
  const std::vector<Frames> shards = coder.encode(whole);
  for (unsigned chosen = 0; chosen < 1U << code.n; ++chosen) {
    if (std::popcount(chosen) != code.k) continue;
    std::map<Shard, Frames> given;
    for (std::size_t i = 0; i < code.n; ++i) {
      if (chosen >> i & 1) given.emplace(code.shard_of(i), shards[i]);
    }
    for (Shard wanted = kWhole; wanted <= code.n; ++wanted)
      ASSERT_TRUE(coder.decode(given, wanted).records == (wanted == kWhole ? whole : shards[wanted - 1]).records)
          << chosen;
  }
}

TEST(ErasureCoder, AShardIsSoundOnlyAsItself) {
  const ErasureCoder coder(1, 2, 3, 4096, Code::choose(true, 10));
  const std::vector<Frames> shards = coder.encode(noise(coder));
  for (Shard made = 1; made <= shards.size(); ++made) {
    for (Shard taken = 1; taken <= shards.size(); ++taken)
      EXPECT_EQ(coder.format(taken).is_sound(kFirst, shards[made - 1].records, 0), made == taken);
  }
}

TEST(Coverage, CountsAShardOnceHoweverManyHaveIt) {
  const auto up_to = [](Round end) {
    RoundSet rounds;
    rounds.add({0, end});
    return rounds;
  };
  Coverage coverage({2, 4, 5});
  coverage.add(1, up_to(30));
  coverage.add(1, up_to(30));
  EXPECT_TRUE(coverage.readable().empty());
  coverage.add(4, up_to(20));
  coverage.add(5, up_to(10));
  EXPECT_EQ(coverage.readable(), up_to(20));
  EXPECT_EQ(coverage.with_copies(2), up_to(10));
  coverage.add(kWhole, up_to(40));
  EXPECT_EQ(coverage.readable(), up_to(40));
  EXPECT_EQ(coverage.with_copies(2), up_to(10));  // The whole copy may share a machine with a shard.
}

}  // namespace
}  // namespace tidelock
