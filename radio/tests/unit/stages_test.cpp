#include <gmock/gmock.h>

#include <cmath>
#include <complex>

#include "radio/stages/control.hpp"
#include "radio/stages/geometry.hpp"
#include "radio/stages/integrator.hpp"
#include "radio/stages/phasor.hpp"
#include "rig.hpp"

namespace tidelock::radio {
namespace {

using testing::Each;
using testing::FieldsAre;

TEST(Phasor, AgreesWithLibm) {
  for (int step = -3000; step < 3000; ++step) {
    const double turns = step / 997.0;
    const long double angle = 2 * 3.14159265358979323846L * turns;
    EXPECT_NEAR(phasor(turns).re, static_cast<double>(std::cos(angle)), 1e-15);
    EXPECT_NEAR(phasor(turns).im, static_cast<double>(std::sin(angle)), 1e-15);
  }
}

TEST(Integrator, SumsFullScaleSamplesFarBeyondThirtyTwoBits) {
  constexpr std::uint32_t kBatches = 4096;
  constexpr std::uint32_t kSpectra = kBatches * kBatchSpectra;
  Integrator integrator(3);
  integrator.series(0).fill({127, 127});
  integrator.series(1).fill({-127, -127});
  integrator.series(2).fill({-127, 127});
  std::array<Visibility, 6> sums;
  std::array<std::uint32_t, 3> saturated;
  for (int integration = 0; integration < 2; ++integration) {
    for (std::uint32_t batch = 0; batch < kBatches; ++batch) integrator.add_batch();
    integrator.finish(sums, saturated);
    const float power = 2.0F * 127 * 127 * kSpectra;
    EXPECT_THAT(sums[baseline_index(0, 0)], FieldsAre(power, 0, kSpectra));
    EXPECT_THAT(sums[baseline_index(0, 1)], FieldsAre(-power, 0, kSpectra));
    EXPECT_THAT(sums[baseline_index(0, 2)], FieldsAre(0, power, kSpectra));
  }
}

TEST(Integrator, CountsOnlySpectraInWhichBothInputsAreGood) {
  Integrator integrator(3);
  for (std::size_t input = 0; input < 3; ++input) integrator.series(input).fill({1, 0});
  std::fill_n(&integrator.series(0)[0], 10, kFlagged);
  std::fill_n(&integrator.series(2)[6], 20, kSaturated);
  integrator.add_batch();
  std::array<Visibility, 6> sums;
  std::array<std::uint32_t, 3> saturated;
  integrator.finish(sums, saturated);
  EXPECT_THAT(saturated, testing::ElementsAre(0, 0, 20));
  EXPECT_THAT(sums, testing::ElementsAre(FieldsAre(118, 0, 118), FieldsAre(118, 0, 118), FieldsAre(128, 0, 128),
                                         FieldsAre(102, 0, 102), FieldsAre(108, 0, 108), FieldsAre(108, 0, 108)));
}

// At the array's origin there is no geometric delay, so a steady voltage comes out steady in the middle channel.
class SteadyFilterBank : public testing::Test {
 protected:
  static constexpr Round kLag = 3;

  SteadyFilterBank() { std::ranges::fill(rig_.input<Sample>(), Sample{4, 0}); }

  Cell middle_channel_in(Round round) {
    while (rig_.round <= round + kLag) {
      rig_.step();
      rig_.input<Correction>(1)[0] = {};
    }
    return rig_.port<Cell>()[8];
  }
  void send(Correction correction) {
    correction.tag = Correction::kTag;
    rig_.input<Correction>(1)[0] = correction;
  }

  Rig rig_{filter_bank_type(),
           {antenna_params({{"position", std::vector{0.0, 0.0, 0.0}}, {"lag", std::int64_t{kLag}}, {"max_delay", 32}}),
            {512, sizeof(Correction)},
            {512}}};
};

TEST_F(SteadyFilterBank, FlagsWhatCameBeforeTheStart) {
  const Cell first = middle_channel_in(0);
  EXPECT_THAT(std::span(first).first(5), Each(kFlagged));  // 32 samples held back, and 3 taps to fill.
  EXPECT_NE(first[5], kFlagged);
}

TEST_F(SteadyFilterBank, FlagsEverySpectrumThatAFlaggedSampleTouches) {
  middle_channel_in(1);
  rig_.input<Sample>()[17] = kFlagged;
  const Cell cell = middle_channel_in(2);
  for (std::size_t spectrum = 0; spectrum < cell.size(); ++spectrum) {
    EXPECT_EQ(cell[spectrum] == kFlagged, spectrum >= 3 && spectrum < 7) << spectrum;
  }
}

TEST_F(SteadyFilterBank, AppliesCorrectionsFromTheirOwnRoundsWhateverTheirOrder) {
  const Sample plain = middle_channel_in(1)[0];
  send({.fields = Correction::kGain, .from = 20, .gain = 0});
  middle_channel_in(2);
  send({.fields = Correction::kPhase, .from = 10, .phase_deg = 90});
  EXPECT_THAT(middle_channel_in(9), Each(plain));
  EXPECT_THAT(middle_channel_in(10), Each(Sample{0, plain.re}));
  EXPECT_THAT(middle_channel_in(19), Each(Sample{0, plain.re}));
  EXPECT_THAT(middle_channel_in(20), Each(kFlagged));
  send({.input = Correction::kAllInputs, .fields = Correction::kGain, .from = 0, .gain = 1});
  EXPECT_THAT(middle_channel_in(21), Each(Sample{0, plain.re}));
}

TEST_F(SteadyFilterBank, IgnoresCorrectionsThatAreNonsenseOrAnothers) {
  const Sample plain = middle_channel_in(1)[0];
  send({.fields = Correction::kGain, .gain = std::nan("")});
  middle_channel_in(2);
  send({.input = 1, .fields = Correction::kGain, .gain = 2});
  EXPECT_THAT(middle_channel_in(3), Each(plain));
}

TEST_F(SteadyFilterBank, FlagsAnInputThatItCannotDelayEnough) {
  middle_channel_in(1);
  send({.fields = Correction::kDelay, .delay_s = 33 / 40.96e6});
  EXPECT_THAT(middle_channel_in(2), Each(kFlagged));
}

TEST_F(SteadyFilterBank, MarksAValueThatDoesNotFitInsteadOfClippingIt) {
  const Sample plain = middle_channel_in(1)[0];
  send({.fields = Correction::kGain, .gain = 120.0 / plain.re});
  EXPECT_THAT(middle_channel_in(2), Each(testing::Truly(is_good)));
  send({.fields = Correction::kGain, .gain = 135.0 / plain.re});
  EXPECT_THAT(middle_channel_in(3), Each(kSaturated));
}

TEST_F(SteadyFilterBank, MarksARoundInWhichTheDigitiserClippedMoreThanNowAndThen) {
  middle_channel_in(1);
  rig_.input<Sample>()[100] = {127, -127};
  EXPECT_THAT(middle_channel_in(2), Each(testing::Truly(is_good)));
  std::fill_n(&rig_.input<Sample>()[100], 6, Sample{127, -128});
  EXPECT_THAT(middle_channel_in(3), Each(kSaturated));
}

TEST_F(SteadyFilterBank, MultipliesAChannelsGainWithTheInputsAndFlagsAChannelWhoseGainIsZero) {
  const Sample plain = middle_channel_in(1)[0];
  send({.fields = Correction::kPhase, .phase_deg = 90});
  middle_channel_in(2);
  send({.fields = Correction::kChannels, .phase_deg = 90, .first_channel = 8, .last_channel = 8});
  middle_channel_in(3);
  send({.fields = Correction::kChannels, .gain = 0, .first_channel = 9, .last_channel = UINT64_MAX});
  EXPECT_THAT(middle_channel_in(4), Each(Sample{static_cast<std::int8_t>(-plain.re), 0}));
  EXPECT_THAT(rig_.port<Cell>()[15], Each(kFlagged));
}

TEST_F(SteadyFilterBank, FlagsWhatComesAfterTheEphemeris) {
  middle_channel_in(1);
  rig_.round = static_cast<Round>(kEphemerisStepSeconds * 40.96e6 / 256) - 10;
  EXPECT_THAT(middle_channel_in(rig_.round + 2), Each(testing::Truly(is_good)));
  EXPECT_THAT(middle_channel_in(rig_.round + 10), Each(kFlagged));
}

// The band begins at 0 Hz, so a tone in channel 8 makes 8 cycles from one spectrum to the next.
TEST(FilterBank, TurnsEachSpectrumAtTheRateOfItsOwnChannel) {
  for (const bool real : {false, true}) {
    const Params params = {{"position", std::vector{0.0, 0.0, 0.0}},
                           {"lag", 0},
                           {"max_delay", 32},
                           {"real", real},
                           {"frequency", real ? 0.0 : 20.48e6}};
    Rig rig(filter_bank_type(), {antenna_params(params), {512, sizeof(Correction)}, {512}});
    for (std::size_t n = 0; n < 256; ++n) rig.input<Sample>()[n].re = real && n % 2 == 1 ? -20 : 20;
    rig.input<Correction>(1)[0] = {.tag = Correction::kTag, .fields = Correction::kDelay, .delay_rate = 1e-3};
    while (rig.round < 4) rig.step();
    const Cell cell = rig.port<Cell>()[8];
    const auto value = [&](std::size_t spectrum) { return std::complex<double>(cell[spectrum].re, cell[spectrum].im); };
    EXPECT_NEAR(std::arg(value(15) / value(0)), 2 * kPi * 15 * 8 * 1e-3, 0.02) << real;
  }
}

TEST(Schedule, AnOperatorsScansJoinThePlannedOnesOrCancelThem) {
  Schedule schedule(
      {{{"schedule", "8 target a 1 0\n24 target b 2 0\n40 target c 3 0\n48 target d 4 0"}, {"integration", 8}}});
  const auto add = [](Round from, double ra) {
    return ScheduleChange{ScheduleChange::kTag, ScheduleChange::kAdd, {from, {ra, 0}, 0, Intent::target}};
  };
  const std::map<Round, ScheduleChange> changes = {{3, add(24, 20)},
                                                   {9, add(0, 10)},
                                                   {10, add(32, std::nan(""))},
                                                   {30, {ScheduleChange::kTag, ScheduleChange::kCancel, {.from = 41}}}};
  std::vector<std::pair<std::uint32_t, double>> seen;
  for (Round round = 0; round < 56; ++round) {
    if (changes.contains(round)) schedule.receive(changes.at(round), round);
    const Scan& scan = schedule.at(round);
    if (round % 8 == 7) seen.emplace_back(scan.number, scan.centre.ra_deg);
  }
  EXPECT_EQ(seen, (decltype(seen){{0, 0}, {1, 1}, {2, 10}, {3, 20}, {3, 20}, {4, 3}, {4, 3}}));
}

TEST(Stages, RefuseFramesOfTheWrongShape) {
  const Params engine = {{"channels", 2}, {"integration", 8}, {"lag", 0}};
  EXPECT_NO_THROW(Rig(correlate_type(), {engine, {256}, {36}}));
  EXPECT_THROW(Rig(correlate_type(), {engine, {256}, {24}}), std::invalid_argument);
  EXPECT_THROW(Rig(correlate_type(), {engine, {96}, {36}}), std::invalid_argument);
  EXPECT_THROW(Rig(corner_turn_type(), {{{"channels", 2}}, {64, 64}, {64}}), std::invalid_argument);
  EXPECT_THROW(Rig(filter_bank_type(), {antenna_params({{"lag", 0}}), {4000}, {4000}}), std::invalid_argument);
  EXPECT_THROW(Rig(gather_type(), {{}, {12, 12}, {12}}), std::invalid_argument);
}

}  // namespace
}  // namespace tidelock::radio
