// Recovery runs rounds again and trusts them to give the same bytes. This tests whether a graph's stages deserve that.
#pragma once

#include <set>

#include "graph/reference_run.hpp"

namespace tidelock {

struct Divergence {
  enum class Cause {
    unwritten,     // A port's leftovers showed through.
    unrepeatable,  // Two copies of the stage, given the same inputs, disagreed.
    lost_state,    // A copy that was saved and restored disagreed.
    grouping,      // A copy that took several rounds in a step disagreed.
  };
  Cause cause = Cause::unrepeatable;
  NodeId node = 0;
  Round round = 0;
  std::size_t port = 0;
  std::size_t byte = 0;
};

struct StageVerdict {
  std::optional<Divergence> divergence;
  std::set<NodeId> constant;  // Nodes that kept writing the same bytes, and so have proved nothing.
};

// Runs the graph with two shadows of each of `nodes`: one that starts with it, and one that is restored from it now
// and then. They get its inputs, and ports that hold the opposite of every bit that it wrote. A stage that takes
// several rounds in a step has a third, which takes them in groups of many sizes.
StageVerdict try_in_graph(const Graph& graph, const Catalog& catalog, const FeedSource& feeds,
                          std::span<const NodeId> nodes, Round rounds);

// The same for one node alone, with noise on every input. What the graph makes of made-up feeds may leave it idle.
StageVerdict try_on_noise(const Graph& graph, const Catalog& catalog, NodeId node, std::uint32_t seed, Round rounds);

}  // namespace tidelock
