// Orders that are inherited never replace, in silence, what the new graph was told to have. Bug 2970.
#include <gmock/gmock.h>

#include "graph/graph_file.hpp"
#include "radio/correlator/earlier_orders.hpp"
#include "radio/correlator/first_orders.hpp"
#include "radio/stages/radio.hpp"

namespace tidelock::radio {
namespace {

// As `correlator --control --orders` writes it.
Graph graph_with(const std::string& orders) {
  Design design = {
      .layout = spiral_layout(2, 50), .channels = 8, .frame_bytes = 256, .spare_delay = 2, .control = true};
  design.observation.bandwidth_hz = 128e3;
  static const std::vector<double> kEphemeris = (complete(design, 1), design.observation.ephemeris);
  design.observation.ephemeris = kEphemeris;
  obey_from_the_start(
      "orders", [&](const std::string&) { return orders; }, Lasting::until_replaced, design);
  return parse_graph(write_graph(design), "graph", built_in_stages());
}

// The old run's operator has set that field of ant0.
std::string refusal(const std::string& before, std::uint16_t field, const std::string& now) {
  const Correction order = {.tag = Correction::kTag, .fields = field, .gain = 3, .phase_deg = 30, .delay_s = 1e-6};
  try {
    EXPECT_FALSE(
        inherit_orders(graph_with(before), {{5, std::bit_cast<ControlFrame>(order)}}, 100, graph_with(now)).empty());
    return "";
  } catch (const BadInput& error) {
    return error.what();
  }
}

TEST(InheritedOrders, AreRefusedWhereTheGraphResetsTheirValue) {
  const auto names_it = testing::HasSubstr("new gain, phase or delay for ant0");
  for (const char* before : {"", "correct ant0 gain=2 phase=7 delay=2e-6\n"}) {
    EXPECT_THAT(refusal(before, Correction::kGain, "correct ant0 gain=1\n"), names_it);
    EXPECT_THAT(refusal(before, Correction::kPhase, "correct all phase=0\n"), names_it);
    EXPECT_THAT(refusal(before, Correction::kDelay, "correct ant0 delay=0\n"), names_it);
    EXPECT_THAT(refusal(before, Correction::kChannels, "correct ant0 channels=0-7 gain=1\n"), names_it);
  }
}

TEST(InheritedOrders, GoOnWhereTheGraphSaysNothingNewOfTheirValue) {
  EXPECT_EQ(refusal("correct ant0 phase=7\n", Correction::kPhase, ""), "");
  EXPECT_EQ(refusal("correct ant0 phase=0\n", Correction::kPhase, "correct ant0 phase=0\n"), "");
  EXPECT_EQ(refusal("", Correction::kPhase, "correct ant0 gain=2\ncorrect ant1 phase=0\n"), "");
}

// Bug: 3003
TEST(InheritedOrders, AreRefusedWhereTheGraphLacksWhatTheOldOneBeganWith) {
  for (const std::string value : {"gain=0.5", "phase=90", "delay=2e-6", "channels=1-2 gain=0"}) {
    const Graph old = graph_with("correct ant1 " + value + "\n");
    EXPECT_THAT([&] { inherit_orders(old, {}, 100, graph_with("")); },
                testing::ThrowsMessage<BadInput>(testing::HasSubstr("for ant1, and the graph has none")));
    EXPECT_TRUE(inherit_orders(old, {}, 100, old).empty());
    const Graph reset = graph_with("correct all gain=1 phase=0 delay=0\ncorrect all channels=0-7 gain=1\n");
    EXPECT_TRUE(inherit_orders(old, {}, 100, reset).empty());
  }
  EXPECT_THAT(refusal("correct ant0 gain=2 phase=7\n", Correction::kPhase, ""), testing::HasSubstr("a gain for ant0"));
}

// Bug: 3003
TEST(InheritedOrders, GoOnWhereTheGraphIsWrittenWithTheFileThatTheOldRunWasSubmittedWith) {
  const std::string file = "correct ant0 gain=2 phase=90 delay=1e-7\ncorrect ant0 channels=1-2 gain=0.3 phase=10\n";
  const auto read = [&](const std::string&) { return file; };
  const Graph old = parse_graph(obey_from_the_start("orders", read, Lasting::until_replaced, graph_with("")), "graph",
                                built_in_stages());
  for (const std::uint16_t field : {Correction::kGain, Correction::kPhase, Correction::kDelay, Correction::kChannels}) {
    const Correction order = {.tag = Correction::kTag, .fields = field, .gain = 3, .phase_deg = 30, .delay_s = 1e-6};
    EXPECT_FALSE(inherit_orders(old, {{5, std::bit_cast<ControlFrame>(order)}}, 100, graph_with(file)).empty());
  }
}

}  // namespace
}  // namespace tidelock::radio
