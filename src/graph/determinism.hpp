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
    process,       // A copy in another process disagreed.
  };
  Cause cause = Cause::unrepeatable;
  NodeId node = 0;
  Round round = 0;
  std::size_t port = 0;
  std::size_t byte = 0;
};

// What a node did in one process, for another to be held to.
struct Transcript {
  std::vector<std::uint32_t> inputs;  // Checksums, by round.
  std::vector<std::uint32_t> ports;
  Round saved_at = 0;
  Buffer state;  // Before that round.
  TL_FIELDS(inputs, ports, saved_at, state)
};
using Transcripts = std::map<NodeId, Transcript>;

struct StageVerdict {
  std::optional<Divergence> divergence;
  std::set<NodeId> constant;  // Nodes that kept writing the same bytes, and so have proved nothing.
  Transcripts transcripts;
};

// Runs the graph with two shadows of each of `nodes`: one that starts with it, and one that is restored from it now
// and then. They get its inputs, and ports that hold the opposite of every bit that it wrote. A stage that takes
// several rounds in a step has a third, which takes them in groups of many sizes. A node that has an `earlier`
// transcript must repeat that, and on the way takes over its state.
StageVerdict try_in_graph(const Graph& graph, const Catalog& catalog, const FeedSource& feeds,
                          std::span<const NodeId> nodes, Round rounds, const Transcripts& earlier = {});

// The same for one node alone, with noise on every input. What the graph makes of made-up feeds may leave it idle.
StageVerdict try_on_noise(const Graph& graph, const Catalog& catalog, NodeId node, std::uint32_t seed, Round rounds,
                          const Transcripts& earlier = {});

}  // namespace tidelock
