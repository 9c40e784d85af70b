// Orders mean times and frequencies, whatever the channels and the integration of the graph that obeys them.
#include <gmock/gmock.h>

#include <cmath>
#include <iterator>
#include <random>
#include <sstream>

#include "graph/graph_file.hpp"
#include "graph/reference_run.hpp"
#include "radio/correlator/earlier_orders.hpp"
#include "radio/correlator/gains.hpp"
#include "radio/correlator/integrations.hpp"
#include "radio/correlator/order.hpp"
#include "radio/correlator/redesign.hpp"
#include "radio/stages/bandpass.hpp"

namespace tidelock::radio {
namespace {

using testing::ElementsAre;
using Typed = std::map<Round, std::string>;  // By the round of the control feed that carries each.
using Logged = std::map<Round, ControlFrame>;

// A round lasts 1 ms.
Design design_of(std::size_t channels, Round integration, const std::string& schedule, Round scan_step = 1) {
  Design design = {.layout = spiral_layout(2, 50),
                   .channels = channels,
                   .frame_bytes = 256,
                   .integration = integration,
                   .scan_step = scan_step,
                   .spare_delay = 2,
                   .control = true};
  design.observation.bandwidth_hz = 128e3;
  static const std::vector<double> ephemeris = (complete(design, 1), design.observation.ephemeris);
  design.observation.ephemeris = ephemeris;
  design.scans = parse_schedule(schedule, "schedule", design.clock());
  return design;
}

Graph graph_of(const Design& design) { return parse_graph(write_graph(design), "graph", built_in_stages()); }

Graph replayed(const Graph& night, const Design& design) {
  Graph graph = graph_of(design);
  pass_on_orders(night, 0, {}, graph);
  return graph;
}

Graph recorrelated(const Graph& night, std::size_t channels, Round integration) {
  Design design = design_in(night);
  design.channels = channels;
  design.integration = integration;
  return replayed(night, design);
}

Logged log_orders(const Graph& graph, const Typed& typed) {
  Logged logged;
  for (const auto& [round, line] : typed) {
    std::istringstream stream(line);
    const std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
    logged[round] = Order::parse(words, Correlator::in(graph), {}).frames.at(0);
  }
  return logged;
}

// Those that begin in the first 0.6 s.
std::vector<Integration> correlate(const Graph& graph, const Logged& orders) {
  ReferenceRun run(graph, built_in_stages(), [&](LogId feed, Round round, std::span<std::byte> frame) {
    std::minstd_rand random(3 * round + feed);
    for (std::byte& part : frame) part = static_cast<std::byte>(feed == 0 ? 0 : random() % 41 - 20);
    if (feed == 0 && orders.contains(round)) std::ranges::copy(orders.at(round), frame.begin());
  });
  const auto correlator = Correlator::in(graph);
  Integrations integrations(correlator);
  std::vector<Integration> all;
  while (all.size() * correlator.integration_rounds < 600) {
    run.step();
    if (const Integration* integration = integrations.add(run.output(0))) all.push_back(*integration);
  }
  return all;
}

bool is_same(const Integration& a, const Integration& b) {
  return a.scan == b.scan &&
         std::ranges::equal(std::as_bytes(std::span(a.visibilities)), std::as_bytes(std::span(b.visibilities)));
}

// The same for any number of channels, from `coarse` up.
Typed random_orders(std::uint32_t seed, std::size_t coarse, std::size_t channels, bool with_late_scans = false) {
  std::mt19937 random(seed);
  const auto foot_of = [&](std::size_t channel) {
    return channel == 0 ? 0 : channel == coarse ? channels : channel * channels / coarse - channels / coarse / 2;
  };
  Typed typed;
  for (Round round = random() % 50; round < 600; round += 1 + random() % 90) {
    const Round due = random() % 4 == 0 ? 0 : (round / 50 + random() % 6) * 50;
    const std::string time = due == 0 ? "now" : fmt::format("+0.{:03}", due);
    const std::size_t first = random() % coarse;
    const std::size_t end = std::min(coarse, first + 1 + random() % 3);
    const std::array lines = {
        fmt::format("scan {} f{} {} -40", time, round, round / 2), fmt::format("scan {} idle", time),
        fmt::format("cancel {}", time),
        fmt::format("correct ant1 channels={}-{} gain={} phase=30", foot_of(first), foot_of(end) - 1, random() % 3)};
    const std::string& line = lines.at(random() % lines.size());
    if (with_late_scans || due >= round || !line.starts_with("scan")) typed[round] = line;
  }
  return typed;
}

constexpr const char* kPlan = "+0 a 10 -30\n+0.15 idle\n+0.3 b 20 -30\n+0.45 c 30 -30\n";

TEST(SecondCorrelation, IsWhatThatGraphWouldHaveGivenOnTheNight) {
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    std::mt19937 random(~seed);
    const std::size_t coarse = std::size_t{8} << random() % 2;
    const std::size_t fine = coarse << random() % 3;
    const Graph night = graph_of(design_of(coarse, 8 + 8 * (random() % 16), kPlan));
    const Design wanted = design_of(fine, 8 + 8 * (random() % 16), kPlan);
    const auto right = correlate(graph_of(wanted), log_orders(graph_of(wanted), random_orders(seed, coarse, fine)));
    const Logged orders = log_orders(night, random_orders(seed, coarse, coarse));
    const Graph between = replayed(night, design_of(32, 104, kPlan));
    for (const Graph& second : {recorrelated(night, fine, wanted.integration), replayed(night, wanted),
                                recorrelated(between, fine, wanted.integration), replayed(between, wanted)})
      EXPECT_TRUE(std::ranges::equal(correlate(second, orders), right, is_same)) << seed;
  }
}

TEST(SecondCorrelation, OfARunThatRoundedItsTimesHasThatRunsFieldsAndNothingElse) {
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    std::mt19937 random(~seed);
    const Round before = 8 + 8 * (random() % 16);
    const Round length = 8 + 8 * (random() % 16);
    const Graph night = graph_of(design_of(8, before, kPlan, 0));
    Typed typed = random_orders(seed, 8, 8, true);
    std::erase_if(typed, [](const auto& order) { return order.second.starts_with("correct"); });
    const auto live = correlate(night, log_orders(night, typed));
    const auto again = correlate(recorrelated(night, 8, length), log_orders(night, typed));
    for (Round first = length; first + length <= 600; first += length) {
      const Scan& scan = live[first / before].scan;
      std::size_t spectra = 0;
      for (Round round = first; round < first + length && scan.intent != Intent::idle; ++round)
        spectra += live[round / before].scan.field == scan.field ? kSpectraPerRound : 0;
      EXPECT_EQ(field_name(again[first / length].scan), field_name(scan)) << seed;
      EXPECT_EQ(again[first / length].at(4, 0, 1).weight, spectra) << seed;
    }
  }
}

TEST(SecondCorrelation, TakesAScanForNowAtTheRoundThatWasConfirmed) {
  const Graph night = graph_of(design_of(8, 200, "+0 a 10 -30"));
  const Logged orders = log_orders(night, {{210, "scan now b 20 -30"}});
  EXPECT_EQ(correlate(night, orders)[1].at(4, 0, 1).weight, 200 * kSpectraPerRound);
  const auto again = correlate(recorrelated(night, 8, 96), orders);
  EXPECT_EQ(field_name(again[4].scan), "a");
  EXPECT_EQ(again[4].at(4, 0, 1).weight, (400 - 384) * kSpectraPerRound);
  EXPECT_EQ(field_name(again[5].scan), "b");
}

TEST(SecondCorrelation, IsRefusedAPlanThatWasRoundedPastTheRunsTimes) {
  const Graph night = graph_of(design_of(8, 40, kPlan));
  EXPECT_THROW(replayed(night, design_of(8, 96, kPlan, 0)), BadInput);
}

TEST(SecondCorrelation, WithWiderChannelsMasksThoseThatHearAMaskedOneAndKeepsItsOwnMasksNarrow) {
  const Graph night = graph_of(design_of(128, 64, "+0 a 10 -30"));
  const Logged orders =
      log_orders(night, {{0, "correct all channels=26 gain=0"}, {1, "correct all channels=127 gain=0"}});
  Design wide = design_of(16, 64, "+0 a 10 -30");
  wide.gains = parse_gains("all 9 0", "gains", wide.input_names(), 16);
  const auto masked = [&](const Graph& graph) {
    const Integration last = correlate(graph, orders).back();
    std::vector<std::size_t> channels;
    for (std::size_t channel = 0; channel < 16; ++channel) {
      if (last.at(channel, 0, 1).weight == 0) channels.push_back(channel);
    }
    return channels;
  };
  EXPECT_THAT(masked(recorrelated(night, 16, 64)), ElementsAre(0, 3, 4, 15));
  EXPECT_THAT(masked(replayed(night, wide)), ElementsAre(0, 3, 4, 9, 15));
}

TEST(SecondCorrelation, GivesAWideChannelTheMeanPowerOfItsGains) {
  std::vector<Phasor> narrow(32, {0, 1});
  narrow[16] = {0, 0.25};
  std::vector<Phasor> wide(4);
  overlay(narrow, {.in_band = 4, .taps = 4}, wide);
  EXPECT_THAT(wide[1], testing::FieldsAre(0, 1));
  EXPECT_THAT(wide[2], testing::FieldsAre(0, testing::DoubleEq(std::sqrt((7 + 1 / 16.0) / 8))));
}

TEST(Corrections, ADelayKeepsTheRateWhichThenCountsFromIt) {
  const Logged orders = log_orders(graph_of(design_of(8, 8, kPlan)), {{1, "correct ant0 from=2 delay=1e-9 rate=1e-12"},
                                                                      {5, "correct ant0 delay=2e-9"},
                                                                      {9, "correct ant0 delay=0 rate=0"}});
  Calibration calibration(0, 8);
  std::vector<std::tuple<Round, double, double>> seen;
  for (Round round = 0; round < 12; ++round) {
    if (orders.contains(round)) calibration.receive(std::bit_cast<Correction>(orders.at(round)));
    const Correction& now = calibration.at(round);
    if (round % 4 == 3) seen.emplace_back(now.from, now.delay_s, now.delay_rate);
  }
  EXPECT_EQ(seen, (decltype(seen){{2, 1e-9, 1e-12}, {5, 2e-9, 1e-12}, {0, 0, 0}}));
}

TEST(Corrections, ReachTheirAntennaInAGraphThatKeptOnlySome) {
  Design design = design_of(8, 8, kPlan);
  design.layout = spiral_layout(3, 50);
  design = design_in(graph_of(design));
  keep_antennas(design, {"ant1", "ant2"});
  const Graph graph = graph_of(design);
  const Integration integration = correlate(graph, log_orders(graph, {{0, "correct ant2 gain=0"}}))[1];
  EXPECT_EQ(integration.at(4, 0, 0).weight, 128U);
  EXPECT_EQ(integration.at(4, 1, 1).weight, 0U);
}

}  // namespace
}  // namespace tidelock::radio
