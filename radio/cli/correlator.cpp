#include <fmt/format.h>

#include "cli/command.hpp"
#include "graph/graph_file.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/os/fd.hpp"
#include "radio/cli/utc.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/design.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  radio::Design design;
  std::size_t inputs = 0;
  double radius_m = 500;
  std::string layout;
  std::vector<double> site;
  std::vector<double> centre;
  std::string start;
  bool simulate = false;
  std::string sky;
};

radio::Design design_of(const Options& options) {
  radio::Design design = options.design;
  if (options.layout.empty() && options.inputs == 0) throw BadInput("give --inputs N, or --layout FILE");
  design.layout = options.layout.empty() ? radio::spiral_layout(options.inputs, options.radius_m)
                                         : radio::parse_layout(read_file(options.layout), options.layout);
  radio::Observation& observation = design.observation;
  if (!options.start.empty()) observation.start = parse_utc(options.start);
  if (!options.site.empty()) {
    observation.latitude_deg = options.site[0];
    observation.longitude_deg = options.site[1];
  }
  observation.centre =
      options.centre.empty() ? observation.zenith() : radio::Direction{options.centre[0], options.centre[1]};
  if (options.simulate) {
    design.simulated = options.sky.empty() ? radio::default_sky(observation.centre)
                                           : radio::parse_sky(read_file(options.sky), options.sky);
  }
  return design;
}

int print_graph(const Options& options) {
  const std::string text = radio::write_graph(design_of(options));
  const Graph graph = parse_graph(text, "the graph", built_in_stages());
  const auto correlator = radio::Correlator::in(graph);
  write_fully(STDOUT_FILENO, std::as_bytes(std::span(text)));
  fmt::print(stderr, "{} nodes, {} links, {:g} rounds/s; K integrations take {} + {} K rounds\n", graph.nodes.size(),
             graph.links.size(), graph.rate, correlator.first_slice(0), correlator.integration_rounds);
  return 0;
}

void define_array(CLI::App& app, Options& options) {
  radio::Observation& observation = options.design.observation;
  auto* inputs = app.add_option("--inputs", options.inputs, "How many antennas, on a spiral")
                     ->check(CLI::Range(std::size_t{2}, radio::kMaxInputs));
  app.add_option("--radius", options.radius_m, "Of the spiral, in metres")->capture_default_str()->needs(inputs);
  app.add_option("--layout", options.layout, "Or a file with a line for each: name, metres east, north, up")
      ->excludes(inputs);
  app.add_option("--site", options.site, "In degrees; by default, in the Murchison")
      ->delimiter(',')
      ->expected(2)
      ->type_name("LAT,LON");
  app.add_option("--centre", options.centre, "Of the field, in degrees; by default, overhead")
      ->delimiter(',')
      ->expected(2)
      ->type_name("RA,DEC");
  app.add_option("--start", options.start, "When round 0 is sampled, in UTC; by default, 2027-01-01T00:00:00");
  app.add_option("--frequency", observation.frequency_hz, "In Hz: the band's middle, or with --real its foot")
      ->capture_default_str();
  app.add_option("--bandwidth", observation.bandwidth_hz, "In Hz")->capture_default_str();
  app.add_flag("--real", options.design.real, "The antennas sample real voltages, at twice the bandwidth");
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  radio::Design& design = options->design;
  define_array(app, *options);
  app.add_option("--channels", design.channels, "A power of two. An antenna's frame is 32 bytes for each")
      ->capture_default_str();
  app.add_option("--taps", design.taps, "Of the polyphase filter")->capture_default_str();
  app.add_option("--integration", design.integration, "In rounds, a multiple of 8")->capture_default_str();
  app.add_option("--engines", design.engines, "How many nodes cross-multiply; by default, enough for real time");
  app.add_option("--spare-delay", design.spare_delay, "The most that corrections may delay by, in samples")
      ->capture_default_str();
  app.add_flag("--control", design.control, "Add a control feed for corrections, which `operate` must keep going");
  auto* simulate = app.add_flag("--simulate", options->simulate, "Make the antennas sky stages, not logged feeds");
  app.add_option("--sky", options->sky, "The sources, as JSON; by default, three near the centre")->needs(simulate);
  app.add_option("--seed", design.seed, "Of the simulated noise")->needs(simulate);
  app.add_option("--delay", design.delay, "Of every link")->capture_default_str();
  app.add_option("--bound", design.bound, "Of every link")->capture_default_str();
  return [options] { return print_graph(*options); };
}

const Command kCommand(Group::radio, "correlator", "Print the graph file of a radio correlator", define);

}  // namespace
}  // namespace tidelock::cli
