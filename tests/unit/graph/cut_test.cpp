#include "graph/cut.hpp"

#include <gmock/gmock.h>

#include "graphs.hpp"

namespace tidelock {
namespace {

using testing::ElementsAre;

TEST(Cut, EveryLinkHoldsBetweenNothingAndItsBound) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    const Graph graph = graphs::random(seed);
    const CutShape shape = cut_shape(graph);
    for (const LinkSpec& link : graph.links) {
      const Round written = shape.round_at(link.from, 1000) + link.delay, read = shape.round_at(link.to, 1000);
      ASSERT_TRUE(read <= written && written <= read + link.bound) << "seed " << seed;
      ASSERT_EQ(shape.frames_held(link), written - read);
      ASSERT_EQ(shape.part[link.from], shape.part[link.to]);
    }
  }
}

TEST(Cut, AChainHoldsNoFrames) { EXPECT_THAT(cut_shape(graphs::chain(3)).offset, ElementsAre(0, 32, 64, 96)); }

TEST(Cut, TheObservatoryHoldsUnderATwentiethOfItsFrames) {
  const Graph graph = graphs::observatory(512, "noise");
  const CutShape shape = cut_shape(graph);
  std::size_t held = 0;
  for (const LinkSpec& link : graph.links) held += shape.frames_held(link);
  EXPECT_LE(held, 1088U);  // Of 29,280.
}

TEST(Cut, APartWithNoSourceStopsAtItsFirstNode) {
  graphs::Builder builder;
  builder.node("noise");
  const NodeId a = builder.node(), b = builder.node();
  builder.link(a, b, 3, 10);
  builder.link(b, a, 4, 10);
  const CutShape shape = cut_shape(builder.graph());
  EXPECT_EQ(shape.parts, 2);
  EXPECT_THAT(shape.part, ElementsAre(0, 1, 1));
  EXPECT_THAT(shape.offset, ElementsAre(0, 0, 3));
}

}  // namespace
}  // namespace tidelock
