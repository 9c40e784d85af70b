#include "radio/correlator/design.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "graph/determinism.hpp"
#include "graph/graph_file.hpp"
#include "radio/correlator/integrations.hpp"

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
  EXPECT_THAT(integration->visibilities, testing::Each(testing::Field(&Visibility::weight, 256U)));
  return std::string(Buffer::copy_of(std::as_bytes(std::span(integration->visibilities))).text());
}

TEST(Design, GivesAGraphThatCanRunForAnyNumberOfInputs) {
  for (const std::size_t inputs : {2, 3, 15, 16, 17, 33, 100, 129, 256, 300, 511, 512}) {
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

TEST(Design, ACornerTurnInTwoStepsGivesWhatOneStepGives) {
  Design design = small_design(70);
  design.channels = design.engines = 256;
  ASSERT_THAT(write_graph(design), testing::HasSubstr("band3"));
  const std::string in_two_steps = second_integration(design);
  design.engines = 2;
  EXPECT_TRUE(second_integration(design) == in_two_steps);
}

TEST(Design, EveryStageSurvivesBeingSavedAndRestored) {
  Design design = small_design(5);
  design.simulated.reset();
  design.control = true;
  for (const Graph& graph : {graph_of(design), graph_of(small_design(5))}) {
    std::vector<NodeId> nodes(graph.nodes.size());
    std::iota(nodes.begin(), nodes.end(), 0);
    EXPECT_FALSE(try_in_graph(graph, built_in_stages(), synthetic_feeds(graph, 1), nodes, 3000).divergence);
  }
}

TEST(Layout, AFaultyLineIsNamed) {
  EXPECT_EQ(parse_layout("# east north up\n\nhill 1 2.5 -3  # far\n", "f")[0].position, (Vector{1, 2.5, -3}));
  EXPECT_THAT([] { parse_layout("a 1 2 3\nb 1 2\n", "f"); },
              testing::ThrowsMessage<BadInput>(testing::StartsWith("f:2:")));
}

}  // namespace
}  // namespace tidelock::radio
