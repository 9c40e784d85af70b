#include "core/codec.hpp"

#include <gtest/gtest.h>

#include "graph/graph.hpp"

namespace tidelock {
namespace {

Graph sample() {
  Graph graph;
  graph.nodes.resize(1);
  graph.nodes[0].params = {{"gain", 2.0}, {"seed", std::int64_t{7}}, {"taps", std::vector<double>{1, 0.5}}};
  graph.plugins.push_back({"mine.so", "hash", Buffer(std::string("co\0de", 5))});
  return graph;
}

TEST(Codec, AStructComesBackAsItWent) {
  const auto graph = decode<Graph>(encode(sample()));
  EXPECT_EQ(graph.nodes.at(0).params, sample().nodes[0].params);
  EXPECT_EQ(graph.plugins.at(0).code, sample().plugins[0].code);
}

TEST(Codec, EveryTruncationIsMalformed) {
  const Buffer whole = encode(sample());
  for (std::size_t size = 0; size < whole.size(); ++size) EXPECT_THROW(decode<Graph>(whole.slice(0, size)), Malformed);
}

TEST(Codec, AHugeCountIsRefusedBeforeItIsAllocated) {
  EXPECT_THROW(decode<Graph>(Buffer(std::string("\xdd\xff\xff\xff\xff"))), Malformed);
}

TEST(Codec, ListsAndMapsNestSixteenDeepAndNoDeeper) {
  for (const std::string level : {"\x91", "\x81\1"}) {
    std::string text = "\1";
    for (int depth = 0; depth < 16; ++depth) text.insert(0, level);
    EXPECT_NO_THROW(unpack(Buffer(text)));
    EXPECT_THROW(unpack(Buffer(level + text)), Malformed);
  }
}

}  // namespace
}  // namespace tidelock
