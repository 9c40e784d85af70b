#include "graph/fingerprint.hpp"

#include <gtest/gtest.h>

#include <random>

#include "core/checksum.hpp"

namespace tidelock {
namespace {

TEST(Fingerprint, IsTheChecksumOfARoundsFramesHoweverTheRoundsAreGrouped) {
  constexpr std::size_t kRounds = 12;
  std::mt19937 random(1);
  std::vector<std::vector<std::byte>> rings;
  std::vector<PortFrame> ports;
  for (const std::size_t size : {4, 8, 12, 64, 252, 256, 1020, 1024, 4096, 20, 3}) {
    std::ranges::generate(rings.emplace_back(size * kRounds), [&] { return static_cast<std::byte>(random()); });
    ports.push_back({rings.back().data(), size});
  }
  for (std::size_t first = 0; first < kRounds; ++first) {
    std::vector<std::uint32_t> sums(kRounds - first);
    fingerprint<std::byte>(ports, first, sums);
    for (std::size_t round = first; round < kRounds; ++round) {
      std::vector<std::byte> all;
      for (const PortFrame& port : ports) all.insert(all.end(), port.later(round).data, port.later(round + 1).data);
      EXPECT_EQ(sums[round - first], checksum(all)) << "round " << round << ", from " << first;
    }
  }
}

}  // namespace
}  // namespace tidelock
