// A replay through a graph that is written for it. So it reads the run's own logs, gives way to live runs, and can be
// audited.
#include "cli/archive/rerun_on_cluster.hpp"
#include "cli/command.hpp"
#include "core/checksum.hpp"
#include "linux/cluster/described_run.hpp"
#include "linux/os/fd.hpp"
#include "radio/cli/product_flags.hpp"
#include "radio/correlator/first_orders.hpp"
#include "radio/correlator/recording.hpp"
#include "radio/correlator/redesign.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string name;
  SpanOptions span;
  ProductFlags products;
  std::vector<std::string> antennas;
  std::vector<std::string> centres;
  std::string orders;
  bool no_orders = false;
  std::size_t outputs = 1;
};

radio::Design design_for(const Options& options, const DescribedRun& run) {
  radio::Design design = radio::design_in(run.graph);
  if (!options.antennas.empty()) radio::keep_antennas(design, options.antennas);
  design.control &= !options.no_orders;
  std::set<HostId> hosts;
  for (const Machine& machine : run.plan.machines) {
    if (machine.up && machine.cores > 0) hosts.insert(machine.host);
  }
  design.machines = hosts.size() > 1 ? hosts.size() : 0;
  design.outputs = options.outputs;
  options.products.apply(design);
  if (!options.orders.empty()) {
    // A solution counts the channels of the visibilities that it was made from. A recording has none.
    const std::size_t channels =
        radio::is_recording(run.graph) ? 0 : radio::Correlator::in(run.graph).transform.channels;
    const std::size_t delay = design.layout_delay();
    radio::obey_from_the_start(
        options.orders, [](const std::string& path) { return read_file(path); }, radio::Lasting::throughout, design,
        channels);
    design.spare_delay += delay - std::min(delay, design.layout_delay());  // The run's orders may need its whole ring.
  }
  // Nobody waits for a replay's rounds one by one, and what is in its links when the input ends is lost.
  constexpr double kLatencyRounds = 4096;
  if (design.machines != 0) design.latency_s = kLatencyRounds * design.round_seconds();
  return design;
}

// Its field has a name of its own, so that it replaces the scans that were ordered even if it is the planned one.
radio::Scan scan_at(const std::string& centre, std::size_t number, const radio::Observation& observation) {
  const std::size_t comma = centre.find(',');
  radio::insist(comma != std::string::npos, fmt::format("'{}' is no centre; write RA,DEC", centre));
  return radio::make_scan(0, fmt::format("new_centre{}", number),
                          radio::parse_direction(centre.substr(0, comma), centre.substr(comma + 1)),
                          radio::Intent::target, observation);
}

void name_short_scans(const radio::Design& design, Round end) {
  for (std::size_t i = 1; i < design.scans.size(); ++i) {
    const radio::Scan& scan = design.scans[i - 1];
    const Round next = design.scans[i].from;
    if (scan.intent == radio::Intent::idle || next <= design.begins || scan.from >= end) continue;
    if (radio::divide_up(scan.from, design.integration) < radio::divide_up(next, design.integration)) continue;
    fmt::print(stderr, "no integration begins in the scan of '{}' that was planned for round {}, so it is left out\n",
               radio::field_name(scan), scan.from);
  }
}

int recorrelate(const Options& options) {
  ClusterRerun rerun = {.cluster = options.cluster, .to_end_of_input = true, .drops_orders = options.no_orders};
  const DescribedRun run = DescribedRun::at(rerun.cluster);
  radio::Design design = design_for(options, run);
  const auto [from, to] = options.span.resolve(run.plan, run.graph);
  design.begins = from.value_or(0);
  radio::insist(!to || design.begins < *to, "no integration begins in that span; give a --to that is after --from");
  if (options.centres.empty()) name_short_scans(design, to.value_or(kForever));

  std::vector<ClusterRerun> reruns;  // All are written first, so that a bad one starts none.
  for (std::size_t i = 0; i < std::max<std::size_t>(1, options.centres.size()); ++i) {
    if (!options.centres.empty()) design.scans = {scan_at(options.centres[i], i + 1, design.observation)};
    const Graph graph = options.products.write(design, built_in_stages());
    const auto next_integration = [&](Round round) { return radio::divide_up(round, design.integration); };
    radio::insist(!to || !design.beams.empty() || next_integration(from.value_or(0)) < next_integration(*to),
                  fmt::format("no integration begins in that span; one does every {} rounds", design.integration));
    const Rounds rounds = radio::rounds_of_products(graph, {from.value_or(0), to.value_or(kForever)});
    rerun.span = {from ? std::to_string(rounds.first) : "", to ? std::to_string(rounds.end) : ""};
    rerun.name = options.name;
    if (rerun.name.empty()) {
      const std::string request = graph.text + rerun.span.from + '-' + rerun.span.to;
      rerun.name = fmt::format("{:.40}-{:08x}", run.plan.name, checksum(std::as_bytes(std::span(request))));
    } else if (options.centres.size() > 1) {
      rerun.name += fmt::format("-{}", i + 1);
    }
    rerun.graph = "the new graph";
    rerun.graph_text = graph.text;
    reruns.push_back(rerun);
  }
  if (from || to) {
    fmt::print(stderr,
               "an integration leaves while the next is summed, so that span takes the rounds from {} up to {}\n",
               from ? rerun.span.from : "the first", to ? rerun.span.to : "the last");
  }
  for (const ClusterRerun& each : reruns) {
    replay_on_cluster(each);
    fmt::print("{}\n", each.name);
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("--name", options->name, "The new run; with several centres, NEW-1, NEW-2 and so on")
      ->type_name("NEW");
  options->span.add_to(app);
  options->products.add_to(app);
  app.add_option("--antennas", options->antennas, "Only these")->delimiter(',')->type_name("NAME,NAME");
  app.add_option("--centre", options->centres, "In place of the run's scans. Repeat it for a run at each of several")
      ->type_name("RA,DEC")
      ->allow_extra_args(false);
  app.add_option("--orders", options->orders,
                 "A file of `correct` and `gains`, whose values hold in place of the run's")
      ->type_name("FILE");
  app.add_flag("--no-orders", options->no_orders, "Pass over the scans and corrections that were given to `operate`");
  app.add_option("--outputs", options->outputs, "How many sub-bands to save apart; 0 for as many as the machines need")
      ->capture_default_str();
  app.footer(
      "It makes the integrations that begin in the span, and prints each new run's name. What is not given is as in "
      "the run.");
  return [options] { return recorrelate(*options); };
}

const Command kCommand(Group::radio, "recorrelate", "Correlate a run's logged voltages again, in another way", define);

}  // namespace
}  // namespace tidelock::cli
