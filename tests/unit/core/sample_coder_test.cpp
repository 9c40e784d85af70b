#include "core/sample_coder.hpp"

#include <gtest/gtest.h>

#include "core/checksum.hpp"
#include "support/samples.hpp"

namespace tidelock {
namespace {

ByteView bytes_in(const std::string& text) { return std::as_bytes(std::span(text)); }

std::vector<std::byte> packed_by(const SampleCoder& coder, const std::string& samples) {
  std::vector<std::byte> room(SampleCoder::room_to_pack(samples.size()));
  return {room.begin(), room.begin() + static_cast<std::ptrdiff_t>(coder.pack(bytes_in(samples), room))};
}

std::optional<std::string> unpacked_by(const SampleCoder& coder, const std::vector<std::byte>& packed,
                                       std::size_t size) {
  std::string samples(size, '?');
  return coder.unpack(packed, std::as_writable_bytes(std::span(samples))) ? std::optional(samples) : std::nullopt;
}

double share_of(const std::string& samples) {
  return static_cast<double>(packed_by(SampleCoder::best(), samples).size()) / static_cast<double>(samples.size());
}

std::vector<std::string> all_kinds() {
  std::vector<std::string> kinds;
  for (const std::size_t size : {0, 1, 63, 64, 65, 200, 1024, 4096, 4100, 4160, 20'000}) {
    for (const int rms : {0, 1, 2, 5, 16, 30, 47, 90}) kinds.push_back(noise_samples(size, rms, size));
    for (const int bits : {1, 2, 3, 4, 5, 8}) kinds.push_back(widened_samples(size, bits, size));
    kinds.push_back(uneven_samples(size / 50, 50, size));
    kinds.push_back(uneven_samples(size / 64, 64, size));
    kinds.push_back(std::string(size, '\x80'));
  }
  // All that is looked at to choose the code is quiet, and the rest is loud.
  std::string& deceptive = kinds.emplace_back(widened_samples(8192, 8));
  for (std::size_t at = 0; at < 4096; at += 320) deceptive.replace(at, 64, 64, '\0');
  return kinds;
}

TEST(SampleCoder, EveryFormMakesTheSameBytesAndGivesTheSamplesBack) {
  for (const std::string& samples : all_kinds()) {
    const std::vector<std::byte> packed = packed_by(SampleCoder::usable().back(), samples);
    EXPECT_LE(packed.size(), samples.size() + samples.size() / 4096 + 2);
    for (const SampleCoder& coder : SampleCoder::usable()) {
      ASSERT_TRUE(packed_by(coder, samples) == packed) << coder.name() << " " << samples.size();
      ASSERT_TRUE(unpacked_by(coder, packed, samples.size()) == samples) << coder.name() << " " << samples.size();
    }
  }
}

// A shard that is made from a whole frame must fit those that an earlier release made.
TEST(SampleCoder, TheEncoderNeverChanges) {
  Sha256 all;
  for (const std::string& samples : all_kinds()) all.add(packed_by(SampleCoder::best(), samples));
  EXPECT_EQ(all.so_far(), "86c15f8c7a7033f7a1fb91c04e5411cfab29e9ec1edbc9539e4c95c95b9d7dd2");
}

TEST(SampleCoder, SamplesTakeAboutWhatTheyAreWorth) {
  constexpr std::size_t kSize = 64 * 4096;
  EXPECT_LT(share_of(noise_samples(kSize, 16)), 0.775);
  for (const int bits : {1, 2, 4}) EXPECT_LT(share_of(widened_samples(kSize, bits)), bits / 8.0 + 0.005) << bits;
  EXPECT_LT(share_of(std::string(kSize, '\x80')), 0.001);
  EXPECT_LT(share_of(widened_samples(kSize, 8)), 1.0003);
  EXPECT_LT(share_of(widened_samples(4096, 2).replace(1024, 2048, 2048, '\x80')), 0.13);
}

TEST(SampleCoder, BytesThatAreCutShortAreRefusedAndAllFormsAgreeOnDamagedOnes) {
  std::mt19937 random(1);
  for (const std::string& samples : all_kinds()) {
    const std::vector<std::byte> packed = packed_by(SampleCoder::best(), samples);
    for (int trial = 0; trial < 10 && !packed.empty(); ++trial) {
      const auto kept = static_cast<std::ptrdiff_t>(trial == 0 ? packed.size() - 1 : random() % packed.size());
      std::vector<std::byte> damaged = packed;
      damaged[trial == 0 ? 0 : random() % packed.size()] ^= static_cast<std::byte>(1 << random() % 8);
      for (const SampleCoder& coder : SampleCoder::usable()) {
        ASSERT_FALSE(unpacked_by(coder, {packed.begin(), packed.begin() + kept}, samples.size()));
        ASSERT_TRUE(unpacked_by(coder, damaged, samples.size()) ==
                    unpacked_by(SampleCoder::best(), damaged, samples.size()));
      }
    }
  }
}

}  // namespace
}  // namespace tidelock
