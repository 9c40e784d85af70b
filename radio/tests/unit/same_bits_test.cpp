// Every kernel must give the digests below. If one changes, old observations audit only with the code that they carry.
// clang_test.py builds this same file with another compiler.
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cstdlib>

#include "radio/stages/correction.hpp"
#include "radio/stages/kernels/kernels.hpp"
#include "rig.hpp"

namespace tidelock::radio {
namespace {

// Fowler-Noll-Vo, of a stage's frames and of its state, since a checkpoint may be restored on another kind of CPU.
class Digest : public State {
 public:
  void bytes(std::span<std::byte> memory) override {
    for (const std::byte byte : memory) value = (value ^ std::to_integer<std::uint64_t>(byte)) * 0x100000001B3;
  }
  void step(Rig& rig) {
    rig.step();
    bytes(rig.port<std::byte>());
  }
  std::uint64_t value = 0xCBF29CE484222325;
};

class SameBits : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    const auto usable = usable_kernels();
    if (std::ranges::find(usable, GetParam(), &Kernels::name) == usable.end()) GTEST_SKIP() << "not on this CPU";
    setenv("TIDELOCK_KERNELS", GetParam(), 1);
    ASSERT_EQ(chosen_kernels().name, GetParam());
  }
  void TearDown() override { unsetenv("TIDELOCK_KERNELS"); }

  std::mt19937 random_;
  Digest digest_;
};

TEST_P(SameBits, FromTheSky) {
  const std::vector<double> sources = {100, -45, 0.3, 0.1, 0.2, -0.1, 101, -44, 40, 0, 0, 0, 280, 45, 0.1, -0.1, 0, 0};
  Rig rig(sky_type(), {antenna_params({{"sources", sources}, {"seed", 7}, {"polarisation", 1}}), {}, {4096}});
  for (const Round first : {Round{0}, (Round{1} << 21) - 4, Round{1} << 33}) {
    for (rig.round = first; rig.round < first + 8;) digest_.step(rig);
  }
  EXPECT_EQ(digest_.value, 0x80DDD31FBD5B50AFU);
}

TEST_P(SameBits, FromTheMomentsOfAnySample) {
  std::vector<Cell> cells(2 << 16);
  for (std::size_t bits = 0; bits < cells.size() / 2; ++bits) {
    cells[2 * bits].fill(std::bit_cast<Sample>(static_cast<std::uint16_t>(bits)));
    for (Sample& value : cells[2 * bits + 1])
      value = random_() % 4 == 0 ? kFlagged : std::bit_cast<Sample>(static_cast<std::uint16_t>(random_()));
  }
  std::vector<Moments> moments(cells.size());
  chosen_kernels().take_moments(cells, moments.data());
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    Moments plain;
    for (const Sample value : cells[cell]) {
      if (value == kFlagged) continue;
      const std::uint32_t power = value.re * value.re + value.im * value.im;
      plain = {plain.count + 1, plain.sum + power, plain.squares + std::uint64_t{power} * power};
    }
    const Moments& taken = moments[cell];
    ASSERT_EQ(std::tie(taken.count, taken.sum, taken.squares), std::tie(plain.count, plain.sum, plain.squares)) << cell;
  }
}

TEST_P(SameBits, FromTheFilterBank) {
  for (const auto& [channels, taps, real] :
       {std::tuple(128U, 4, false), {4U, 16, false}, {1024U, 1, true}, {64U, 7, true}}) {
    const std::size_t bytes = channels * sizeof(Cell);
    Rig rig(filter_bank_type(), {antenna_params({{"lag", 2}, {"taps", taps}, {"real", real}, {"max_delay", 100}}),
                                 {bytes, sizeof(Correction)},
                                 {bytes}});
    while (rig.round < 24) {
      randomise(rig.input<Sample>(), random_, rig.round % 2 == 0 ? 120 : 20);
      if (rig.round == 9) rig.input<Sample>()[5] = kFlagged;
      if (rig.round == 5) rig.input<Correction>(1)[0] = {Correction::kTag, 0, 7, 12, 2.5, 33, 3.1e-7, 1e-5};
      if (rig.round == 6) rig.input<Correction>(1)[0] = {Correction::kTag, 0, 8, 14, 0.3, -70, 0, 0, 1, 2};
      digest_.step(rig);
    }
    rig.stage().state(digest_);
  }
  EXPECT_EQ(digest_.value, 0x570E8EDC70D43667U);
}

TEST_P(SameBits, FromCrossMultiplication) {
  for (const std::size_t inputs : {2, 8, 17, 41, 512}) {
    const std::size_t slice = slice_bytes(1, inputs, 16);
    Rig rig(correlate_type(), {{{"channels", 1}, {"integration", 16}, {"lag", 3}}, {inputs * sizeof(Cell)}, {slice}});
    while (rig.round < 45) {
      const std::span<Sample> samples = rig.input<Sample>();
      randomise(samples, random_, 127);
      samples[random_() % samples.size()] = kFlagged;
      samples[random_() % samples.size()].im = -128;
      digest_.step(rig);
    }
    rig.stage().state(digest_);
  }
  EXPECT_EQ(digest_.value, 0x73B21EBC808A1409U);
}

TEST_P(SameBits, FromEveryNumberOfFewInputs) {
  for (std::size_t inputs = 1; inputs <= kFewInputs + 1; ++inputs) {
    const auto digest_with = [&](const char* kernels) {
      setenv("TIDELOCK_KERNELS", kernels, 1);
      const std::size_t slice = slice_bytes(1, inputs, 24);
      Rig rig(correlate_type(), {{{"channels", 1}, {"integration", 24}, {"lag", 0}}, {inputs * sizeof(Cell)}, {slice}});
      Digest digest;
      for (std::mt19937 random; rig.round < 67; digest.step(rig)) randomise(rig.input<Sample>(), random, 127);
      rig.stage().state(digest);
      return digest.value;
    };
    EXPECT_EQ(digest_with(GetParam()), digest_with("scalar")) << inputs;
  }
}

// Weak samples take a shorter way, unless a strong one is among the batches that are multiplied together.
TEST_P(SameBits, FromWeakSamplesOverThinLinks) {
  for (const std::size_t inputs : {5, 24, 64, 72, 121}) {
    Rig rig(correlate_type(),
            {{{"channels", 2}, {"time_slices", 2}, {"integration", 80}, {"lag", 3}},
             std::vector<std::size_t>(inputs, sizeof(Cell)),
             {slice_bytes(2, inputs, 80)}},
            7);
    while (rig.round < 250) {
      for (std::size_t input = 0; input < inputs; ++input) randomise(rig.input<Sample>(input), random_, 63);
      if (rig.round == 21) rig.input<Sample>(inputs - 1)[0] = {64, 64};
      if (rig.round == 84) rig.input<Sample>(1)[0] = {-64, 64};
      digest_.step(rig);
    }
    rig.stage().state(digest_);
  }
  EXPECT_EQ(digest_.value, 0xA129F16737479306U);
}

TEST_P(SameBits, FromTransformsOfEverySize) {
  for (std::size_t bytes = 4 * sizeof(Cell); bytes <= 4096 * sizeof(Cell); bytes *= 2) {
    Rig rig(filter_bank_type(), {antenna_params({{"lag", 0}, {"max_delay", 100}}), {bytes}, {bytes}}, 5);
    randomise(rig.input<Sample>(), random_, 30);
    digest_.step(rig);
  }
  EXPECT_EQ(digest_.value, 0xFDE04DE044F8314FU);
}

TEST_P(SameBits, FromBeams) {
  for (const std::int64_t slices : {1, 2, 8}) {
    const Params params = {{"directions", std::vector{100.1, -45.0}},
                           {"positions", std::vector{9.0, 80.0, 0.0, -300.0, 7.0, 1.0}},
                           {"polarisations", 2},
                           {"channels", 3},
                           {"first_channel", 5},
                           {"band_channels", 128},
                           {"held_back", 0},
                           {"average", 2},
                           {"time_slices", slices},
                           {"lag", 0}};
    Rig rig(tied_beam_type(), {antenna_params(params), {12 * sizeof(Cell) / slices}, {24 * sizeof(float) / slices}});
    while (rig.round < 20) {
      randomise(rig.input<Sample>(), random_, 127);
      rig.input<Sample>()[rig.round] = rig.round % 2 == 0 ? kFlagged : kSaturated;
      rig.step();
      // A saturated value turns the sign of its power, and of no other.
      const std::size_t spectra = kSpectraPerRound / slices;
      const std::size_t at = rig.round - 1;
      if (at % 2 != 0) rig.port<float>()[(at / (4 * spectra) * spectra + at % spectra) / 2] *= -1;
      digest_.bytes(rig.port<std::byte>());
    }
  }
  EXPECT_EQ(digest_.value, 0x411C17663F8F715CU);
}

INSTANTIATE_TEST_SUITE_P(Kernels, SameBits, testing::Values("scalar", "avx2", "avx512"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace tidelock::radio
