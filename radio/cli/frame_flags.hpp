// For commands that handle an antenna's frames with no cluster: a correlator's graph file, or else the frames' size.
#pragma once

#include "cli/command.hpp"
#include "linux/graph/load_graph.hpp"
#include "radio/correlator/correlator.hpp"

namespace tidelock::cli {

// Must stay where it is from add_to() until the options are parsed.
struct FrameFlags {
  std::string graph_file;
  std::size_t frame_bytes = 4096;
  Round from = 0;

  void add_to(CLI::App& app) {
    auto* graph = app.add_option("graph", graph_file, "The correlator that the frames are for");
    app.add_option("--frame", frame_bytes, "Or their size")
        ->check(CLI::Range(std::size_t{4}, kMaxFrameBytes))
        ->excludes(graph);
    app.add_option("--from", from, "The first round")->check(is_round());
  }

  Graph load() const { return graph_file.empty() ? Graph() : load_graph(graph_file).graph; }
  std::size_t round_bytes(const Graph& graph) const {
    return graph_file.empty() ? frame_bytes : radio::Correlator::in(graph).feed_bytes();
  }
};

}  // namespace tidelock::cli
