#include <thread>

#include "cli/command.hpp"
#include "graph/frame_ring.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/host/source_environment.hpp"
#include "linux/os/fd.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/recording.hpp"
#include "radio/correlator/sky_model.hpp"
#include "radio/stages/radio.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  std::string graph;
  std::string antenna;
  std::string sky;
  std::uint32_t seed = 0;
  Round from = 0;
  Round until = kForever;
  double rate = 0;
};

// A source need not name them, since its machine may not have the graph's file.
std::pair<Graph, std::string> graph_and_antenna(const Options& options) {
  if (!options.graph.empty()) return {load_graph(options.graph).graph, options.antenna};
  ClientSession session(ClusterLocation{}.resolve());
  const LogId feed = session.await_feed("");
  return {session.graph(kNever), session.view().plan().logs[feed].name};
}

// The stage that `correlator --simulate` would have put in the place of one input in one band.
Setup sky_setup(const Options& options, const Graph& graph, const radio::Correlator& correlator, std::size_t input,
                std::size_t band) {
  const Setup filter = setup_of(graph, correlator.inputs.at(input).filter_bank);
  Setup setup = {filter.params, {}, {filter.input_bytes[0]}};
  setup.params["band"] = static_cast<std::int64_t>(band);
  setup.params["frequency"] = correlator.band_hz(band);
  setup.params["seed"] = options.seed;
  const radio::SkyModel sky = options.sky.empty() ? radio::default_sky(radio::first_centre(correlator.scans))
                                                  : radio::parse_sky(read_file(options.sky), options.sky);
  setup.params["sources"] = radio::to_parameter(sky, correlator.feeds);
  setup.params["pulses"] = sky.pulses;
  setup.params["beam"] = sky.beam_deg;
  setup.params["polarisation"] = setup.get("input") % static_cast<std::int64_t>(correlator.polarisations);
  try {
    radio::sky_type().check(setup);
  } catch (const std::invalid_argument& error) {
    throw BadInput(options.sky + ": " + error.what());
  }
  return setup;
}

// One input, or all of a board's.
class SkyFeed {
 public:
  explicit SkyFeed(const Options& options) {
    auto [graph, name] = graph_and_antenna(options);
    if (radio::is_recording(graph)) graph = radio::instrument_of(graph);
    const auto correlator = radio::Correlator::in(graph);
    radio::insist(!correlator.real, "the simulated sky has complex voltages only; write the graph without --real");
    shape_ = correlator.boards.empty() ? radio::Shape{.first_input = correlator.input_named(name)}
                                       : correlator.board_named(name).shape;
    lane_.emplace(1, correlator.transform.frame_bytes);
    frame_bytes_ = correlator.feed_bytes();
    for (std::size_t lane = 0; lane < shape_.lanes(); ++lane) {
      stages_.push_back(
          radio::sky_type().make(sky_setup(options, graph, correlator, shape_.first_input + lane % shape_.inputs,
                                           shape_.first_band + lane / shape_.inputs)));
    }
  }

  std::size_t frame_bytes() const { return frame_bytes_; }

  void make(Round round, const PortFrame& frame) {
    if (stages_.size() == 1) return stages_[0]->step({round, {}, {&frame, 1}});
    const PortFrame own = {(*lane_)[0].data, frame_bytes_ / stages_.size()};
    for (std::size_t lane = 0; lane < stages_.size(); ++lane) {
      stages_[lane]->step({round, {}, {&own, 1}});
      shape_.insert(own.as<radio::Sample>(), lane, frame.as<radio::Sample>());
    }
  }

 private:
  radio::Shape shape_;
  std::size_t frame_bytes_ = 0;
  std::optional<FrameRing> lane_;
  std::vector<std::unique_ptr<Stage>> stages_;
};

int print_frames(const Options& options) {
  SkyFeed feed(options);
  const std::size_t frame_bytes = feed.frame_bytes();
  const std::size_t batch = radio::divide_up(64 * kKiB, frame_bytes);
  FrameRing memory(1, batch * frame_bytes);
  const auto began = std::chrono::steady_clock::now();
  for (Round round = options.from; round < options.until;) {
    std::size_t bytes = 0;
    for (const Round end = std::min(round + batch, options.until); round < end; ++round, bytes += frame_bytes) {
      feed.make(round, {memory[0].data + bytes, frame_bytes});
    }
    if (options.rate > 0)
      std::this_thread::sleep_until(began + from_seconds(static_cast<double>(round - options.from) / options.rate));
    write_fully(STDOUT_FILENO, {memory[0].data, bytes});
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const bool is_source = SourceEnvironment::of_this_process() != nullptr;
  app.add_option("graph", options->graph, "A correlator's graph file")->required(!is_source);
  app.add_option("antenna", options->antenna, "One of its antennas, or of its boards")->required(!is_source);
  app.add_option("--sky", options->sky, "The sources, as JSON; by default, three near the centre");
  app.add_option("--seed", options->seed, "Of the noise. Give all antennas the same");
  app.add_option("--from", options->from, "The first round")->check(is_round());
  app.add_option("--until", options->until, "Stop before this round")->check(is_round());
  app.add_option("--rate", options->rate, "Rounds a second; by default, as fast as they are read")
      ->check(CLI::PositiveNumber);
  return [options] { return print_frames(*options); };
}

const Command kCommand(Group::radio, "sky", "Print what an antenna would record of a simulated sky, for `feed`",
                       define);

}  // namespace
}  // namespace tidelock::cli
