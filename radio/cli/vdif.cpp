#include "cli/command.hpp"
#include "linux/graph/load_graph.hpp"
#include "radio/cli/vdif_flags.hpp"
#include "radio/cli/vdif_input.hpp"
#include "radio/correlator/correlator.hpp"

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

FeedFormat::Open define_feed(CLI::App& app) {
  const auto flags = std::make_shared<VdifFlags>();
  auto* chosen = app.add_flag("--vdif")->description("Standard input is VDIF, whose time stamps decide the rounds");
  for (CLI::Option* option : flags->add_to(app)) option->needs(chosen);
  return [flags, chosen](const auto& graph, Round from, std::size_t frame_bytes) -> std::unique_ptr<Decoder> {
    return *chosen ? std::make_unique<VdifPipe>(flags->resolve(graph(), from, frame_bytes)) : nullptr;
  };
}

const FeedFormat kFeedFormat(define_feed);

}  // namespace
}  // namespace tidelock::cli
