#include "radio/correlator/design.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "graph/cut.hpp"
#include "graph/determinism.hpp"
#include "graph/graph_file.hpp"
#include "graph/placement.hpp"
#include "graph/slow_nodes.hpp"
#include "radio/correlator/integrations.hpp"
#include "radio/correlator/layout_file.hpp"

namespace tidelock::radio {
namespace {

Design small_design(std::size_t inputs) {
  Design design = {
      .layout = spiral_layout(inputs, 300), .channels = 8, .integration = 16, .spare_delay = 0, .delay = 2, .bound = 4};
  complete(design);
  design.simulated = default_sky(design.scans[0].centre);
  return design;
}

Graph graph_of(const Design& design) { return parse_graph(write_graph(design), "graph", built_in_stages()); }

// Integration 1, by a reader that joins the output in the middle of integration 0.
std::string second_integration(const Design& design) {
  const Graph graph = graph_of(design);
  const Correlator correlator = Correlator::in(graph);
  ReferenceRun run(graph, built_in_stages());
  while (run.round() <= correlator.first_slice(0)) run.step();
  Integrations integrations(correlator);
  const Integration* integration = nullptr;
  while (integration == nullptr) {
    run.step();
    integration = integrations.add(run.output(0));
  }
  EXPECT_EQ(integration->index, 1U);
  EXPECT_THAT(integration->visibilities,
              testing::Each(testing::Field(&Visibility::weight,
                                           design.integration * kSpectraPerRound / design.transform().cell_rounds())));
  return std::string(Buffer::copy_of(std::as_bytes(std::span(integration->visibilities))).text());
}

TEST(Design, GivesAGraphThatCanRunForAnyNumberOfInputs) {
  for (const std::size_t inputs : {2, 3, 15, 16, 17, 33, 100, 129, 300}) {
    const Correlator correlator = Correlator::in(graph_of({.layout = spiral_layout(inputs, 500), .control = true}));
    EXPECT_EQ(correlator.inputs.size(), inputs);
    EXPECT_EQ(correlator.control, "control");
  }
}

TEST(Design, VisibilitiesDependOnNeitherTheLinksDelaysNorTheEngines) {
  Design design = small_design(19);
  design.engines = 1;
  const std::string expected = second_integration(design);
  design.engines = 4;
  design.delay = 13;
  design.bound = 14;
  EXPECT_TRUE(second_integration(design) == expected);
}

TEST(Design, LinksThatAreSizedByLatencyGiveTheSameVisibilities) {
  Design design = small_design(5);
  design.integration = 64;
  const std::string expected = second_integration(design);
  design.delay = design.bound = 0;
  design.latency_s = 501 * design.round_seconds();
  for (const std::size_t engines : {3, 16}) {
    design.engines = engines;
    EXPECT_TRUE(second_integration(design) == expected) << engines;
  }
}

TEST(Design, ItsLatencyIsAsAskedOrAtMostThreeSecondsAndNearlyHalfOfItHidesAnyStumble) {
  for (const auto& [inputs, channels, latency_s] :
       {std::tuple(16U, 128U, std::optional<double>()), {64, 128, {}}, {64, 16, 2}, {8, 1024, 10}}) {
    const Graph graph = graph_of({.layout = spiral_layout(inputs, 500),
                                  .channels = channels,
                                  .machines = inputs * 7 / 6,
                                  .control = true,
                                  .latency_s = latency_s});
    const double rounds = latency_s.value_or(3) * graph.rate;
    EXPECT_NEAR(cut_shape(graph).depth(), rounds - 1, 1);
    std::vector<Round> hidden = rounds_hidden(graph);
    EXPECT_EQ(std::erase(hidden, 0), graph.outputs.size());
    EXPECT_GT(std::ranges::min(hidden), 0.45 * rounds);
  }
}

TEST(Design, ByDefaultItsLinksFitTheMachinesAndALatencyThatCannotBeHadIsRefused) {
  Design design{.layout = spiral_layout(64, 500), .machines = 4};
  std::size_t bytes = 0;
  const Graph graph = graph_of(design);
  for (const LinkSpec& link : graph.links) bytes += std::size_t{link.bound} * link.frame_bytes;
  EXPECT_LT(bytes / design.machines, 1500 * kMiB);
  for (const double latency_s : {0.0, -1.0, 1e-4, 1e6, std::nan("")}) {
    design.latency_s = latency_s;
    EXPECT_THROW(write_graph(design), BadInput) << latency_s;
  }
}

TEST(Design, EnginesThatDivideChannelsUnevenlyOrDivideTimeGiveTheSameVisibilities) {
  Design design = small_design(5);
  design.integration = 64;
  const std::string expected = second_integration(design);
  for (const std::size_t engines : {3, 16, 32, 64}) {
    design.engines = engines;
    EXPECT_TRUE(second_integration(design) == expected) << engines;
  }
  design.engines = 128;
  EXPECT_THROW(write_graph(design), BadInput);
}

// These sums are past 2^24, where floats round, and the integration ends in the middle of a batch.
TEST(Design, EnginesThatDivideTimeRoundOnlyOnce) {
  Design design = small_design(2);
  design.integration = 20008;
  const std::string expected = second_integration(design);
  for (const std::size_t engines : {16, 64}) {
    design.engines = engines;
    EXPECT_TRUE(second_integration(design) == expected) << engines;
  }
}

TEST(Design, ATransformThatSpansRoundsGivesTheBitsOfOneOnLargerFrames) {
  Design design = small_design(5);
  design.simulated->sources.clear();  // A source's phase is worked out round by round.
  design.channels = 64;
  design.integration = 24;
  const std::string expected = second_integration(design);
  design.frame_bytes = 256;
  design.integration *= 8;
  for (const std::size_t engines : {1, 3, 8, 32}) {
    design.engines = engines;
    EXPECT_TRUE(second_integration(design) == expected) << engines;
  }
}

TEST(Design, EveryNodeKeepsTheRateOnTheProcessorsThatItIsWrittenFor) {
  const auto warning = [](const Graph& graph, Processor processor) {
    return warn_of_slow_nodes(graph, built_in_stages(), graph.rate, [&](NodeId) { return processor; }).value_or("");
  };
  for (const std::size_t channels : {128, 4096}) {
    Design design = {.layout = spiral_layout(100, 500), .channels = channels, .frame_bytes = 4096};
    EXPECT_EQ(warning(graph_of(design), Processor::avx512), "");
    EXPECT_THAT(warning(graph_of(design), Processor::avx2), testing::ContainsRegex("'engine0' expects.* on avx2"));
    design.processor = Processor::avx2;
    EXPECT_EQ(warning(graph_of(design), Processor::avx2), "");
  }
}

TEST(Design, ASpectrumCrossesTheNetworkOnceAndNoMachineCarriesMuchMoreThanTheMean) {
  for (const auto& [inputs, count, channels] : {std::tuple(8U, 3U, 128U),
                                                {16, 16, 128},
                                                {24, 16, 128},
                                                {64, 64, 128},
                                                {100, 37, 128},
                                                {64, 75, 16},
                                                {512, 600, 128}}) {
    const Graph graph = graph_of({.layout = spiral_layout(inputs, 500), .channels = channels, .machines = count});
    std::vector<Candidate> machines;
    for (std::size_t index = 0; index < count; ++index) machines.push_back({std::to_string(index), 4, true});
    const std::vector<MachineId> where = place(graph, machines, {});
    Account account(graph, machines);
    account.add_nodes(where);
    account.add_ensembles(where);
    double on_links = 0, total = 0, most = 0;
    for (const LinkSpec& link : graph.links) on_links += where[link.from] != where[link.to] ? link.frame_bytes : 0;
    for (const MachineId id : account.usable()) {
      total += account.load(id).wire_bytes();
      most = std::max(most, account.load(id).wire_bytes());
    }
    double results = 0;  // From two slices of time, in 64 bits, and then their sum.
    for (const LogSpec& output : graph.outputs) results += output.frame_bytes;
    EXPECT_LE(on_links, inputs * channels * sizeof(Cell) + 5 * results) << inputs << " on " << count;
    EXPECT_LE(most, 1.5 * total / count) << inputs << " on " << count;
  }
}

TEST(Design, EveryStageSurvivesBeingSavedAndRestoredAndAnyGroupingOfRounds) {
  Design design = small_design(5);
  design.simulated.reset();
  design.control = true;
  Design sliced = small_design(2);
  sliced.engines = 16;
  Design spanning = sliced;
  spanning.channels = 32;
  spanning.frame_bytes = 256;
  Design zoomed = small_design(2);
  zoomed.frame_bytes = 256;
  zoomed.zoom = {150e6, 152e6};
  for (const Graph& graph :
       {graph_of(design), graph_of(small_design(5)), graph_of(sliced), graph_of(spanning), graph_of(zoomed)}) {
    std::vector<NodeId> nodes(graph.nodes.size());
    std::iota(nodes.begin(), nodes.end(), 0);
    EXPECT_FALSE(try_in_graph(graph, built_in_stages(), synthetic_feeds(graph, 1), nodes, 3000).divergence);
  }
}

TEST(Layout, AFaultyLineIsNamed) {
  EXPECT_EQ(parse_layout("# name east_m north_m up_m\n\nhill 1 2.5 -3  # far\n", "f").antennas[0].position,
            (Vector{1, 2.5, -3}));
  EXPECT_THAT([] { parse_layout("a 1 2 3\nb 1 2\n", "f"); },
              testing::ThrowsMessage<BadInput>(testing::StartsWith("f:2:")));
}

}  // namespace
}  // namespace tidelock::radio
