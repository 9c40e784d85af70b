#include "cli/command.hpp"
#include "cli/radio/vdif_flags.hpp"
#include "cli/radio/vdif_input.hpp"
#include "linux/graph/load_graph.hpp"
#include "radio/correlator.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  VdifFlags vdif;
  std::string graph;
  Round from = 0;
  std::size_t frame_bytes = 4096;
};

int print_frames(const Options& options) {
  const Graph graph = options.graph.empty() ? Graph() : load_graph(options.graph).graph;
  const std::size_t frame_bytes =
      options.graph.empty() ? options.frame_bytes : radio::Correlator::in(graph).channels * sizeof(radio::Cell);
  convert_standard_input(options.vdif.resolve(graph, options.from, frame_bytes), STDOUT_FILENO);
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  auto* graph = app.add_option("graph", options->graph, "The correlator that the frames are for");
  app.add_option("--frame", options->frame_bytes, "Or their size")
      ->check(CLI::Range(std::size_t{4}, kMaxFrameBytes))
      ->excludes(graph);
  app.add_option("--from", options->from, "The first round")->check(is_round());
  options->vdif.add_to(app);
  return [options] { return print_frames(*options); };
}

const Command kCommand(Group::radio, "vdif", "Print the frames that `feed --vdif` would send for standard input",
                       define);

}  // namespace
}  // namespace tidelock::cli
