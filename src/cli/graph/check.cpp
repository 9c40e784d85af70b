#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "cli/command.hpp"
#include "cli/common/processor_flag.hpp"
#include "cli/graph/slack.hpp"
#include "cli/graph/traffic.hpp"
#include "clock/ticks.hpp"
#include "cluster/rack_loss.hpp"
#include "graph/best_rate.hpp"
#include "graph/placement.hpp"
#include "graph/skew.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  std::string graph;
  ProcessorFlag processor;
  double round_trip_ms = 0.2;
  double hiccup_ms = 10;
  std::uint32_t machines = 0;
  std::uint32_t cores = 4;
  std::vector<std::uint32_t> network_mbit_s;
  std::vector<std::uint32_t> racks;  // How many there are, or the size of each.
};

std::string in_units(double bytes) {
  constexpr std::array kUnits{"bytes", "kB", "MB", "GB", "TB", "PB"};
  std::size_t unit = 0;
  for (; bytes >= 999.5 && unit + 1 < kUnits.size(); ++unit) bytes /= 1000;
  return fmt::format("{:.3g} {}", bytes, kUnits[unit]);
}

bool is_up(MachineId) { return true; }

void print_resources(const Graph& graph, const Racks& racks) {
  const std::size_t machines = racks.machines();
  const Seats seats(racks, is_up);
  double link_bytes = 0, state_bytes = 0, logged_bytes = 0;
  for (const LinkSpec& link : graph.links) link_bytes += static_cast<double>(link.bound) * link.frame_bytes;
  for (const NodeSpec& node : graph.nodes) state_bytes += static_cast<double>(node.state_bytes);
  const std::vector<bool> is_from_plugin = logs_from_plugins(graph);
  for (LogId log = 0; log < graph.log_count(); ++log) {
    const Code code = seats.code(graph.is_feed(log), is_from_plugin[log], machines);
    logged_bytes += static_cast<double>(graph.log(log).frame_bytes) * code.n / code.k;
  }
  fmt::print("memory  {} in links and {} of state, before checkpoints\n", in_units(link_bytes), in_units(state_bytes));
  fmt::print("disk    {} a round for feeds and outputs, with their redundancy on {} machines", in_units(logged_bytes),
             machines);
  if (graph.rate > 0) fmt::print(": {} an hour", in_units(logged_bytes * graph.rate * 3600));
  fmt::print("\nracks   {}", rack_loss(racks, machines, is_up).to_text());
  const Code code = seats.code(true, machines);
  if (racks.declared() == 0) fmt::print("; see --racks");
  if (racks.can_lose_one() && !graph.feeds.empty())
    fmt::print("; a feed has {} {}, at most {} in a rack", code.n, code.is_mirror() ? "copies" : "shards",
               code.losses());
  fmt::print("\n");
}

// By machine; nothing if none is declared.
std::vector<std::string> rack_names(const Options& options) {
  const std::vector<std::uint32_t>& racks = options.racks;
  const std::uint64_t sum = std::accumulate(racks.begin(), racks.end(), std::uint64_t{0});
  if (sum > options.machines || (racks.size() > 1 && sum < options.machines))
    throw BadInput("give --machines, and as --racks either how many racks they fill, or sizes that add up to them");
  std::vector<std::string> names;
  for (std::size_t i = 0; racks.size() == 1 && i < options.machines; ++i)
    names.push_back(std::to_string(i * sum / options.machines));
  for (std::size_t rack = 0; names.size() < sum; ++rack) names.insert(names.end(), racks[rack], std::to_string(rack));
  return names;
}

using Placement = std::vector<MachineId>;  // Empty without a number of machines.

std::vector<Candidate> machines_of(const Options& options) {
  const std::vector<std::uint32_t>& speeds = options.network_mbit_s;
  if (speeds.size() > options.machines || (speeds.size() > 1 && speeds.size() < options.machines))
    throw BadInput("give --machines, and one --network-mbit for all of them or one for each");
  const std::vector<std::string> racks = rack_names(options);
  std::vector<Candidate> machines;
  for (std::uint32_t i = 0; i < options.machines; ++i) {
    machines.push_back({fmt::format("m{}", i), options.cores, true});
    if (!speeds.empty()) machines.back().bandwidth.network_mbit_s = speeds[i % speeds.size()];
    if (!racks.empty()) machines.back().rack = racks[i];
  }
  return machines;
}

// By link. Without a placement, every link is taken to cross the network.
std::vector<Duration> round_trips(const Graph& graph, const Placement& where, const Options& options) {
  constexpr Duration kInsideMachine = 20us;  // Two wake-ups.
  std::vector<Duration> trips(graph.links.size(), from_seconds(options.round_trip_ms / 1000));
  for (LinkId id = 0; id < trips.size(); ++id) {
    const LinkSpec& link = graph.links[id];
    if (!where.empty() && where[link.from] == where[link.to]) trips[id] = std::min(trips[id], kInsideMachine);
    if (link.from == link.to) trips[id] = 0s;
  }
  return trips;
}

// Frames go along "->", and credit along "<-".
std::string describe(const Graph& graph, const RateLimit& limit) {
  constexpr std::size_t kEnds = 4;  // How much of each end of a long cycle to show.
  std::string path;
  for (std::size_t i = 0; i < limit.cycle.size(); ++i) {
    const auto [id, for_room] = limit.cycle[i];
    const std::string& writer = graph.nodes[graph.links[id].from].name;
    const std::string& reader = graph.nodes[graph.links[id].to].name;
    if (i == 0) path = for_room ? reader : writer;
    if (i < kEnds || i + kEnds >= limit.cycle.size()) {
      path += for_room ? " <- " + writer : " -> " + reader;
    } else if (i == kEnds) {
      path += " ...";
    }
  }
  return fmt::format("{} ({} rounds in {:.3g} ms)", path, limit.rounds, limit.seconds * 1000);
}

void print_rate(const Graph& graph, const Placement& where, const Options& options) {
  if (graph.links.empty()) return;
  const std::vector<Duration> trips = round_trips(graph, where, options);
  const RateLimit limit = best_rate(graph, trips);
  fmt::print("rate    delays and bounds allow {:.0f} rounds/s at a round trip of {} ms\n", limit.rate(),
             options.round_trip_ms);
  fmt::print("        limited by {}\n", describe(graph, limit));
  if (limit.rate() >= graph.rate) return;
  if (const auto bound = bound_for_rate(graph, trips, graph.rate)) {
    fmt::print(stderr, "warning: the bounds do not allow {} rounds/s; raise every bound to at least {}\n", graph.rate,
               *bound);
    return;
  }
  const RateLimit loop = best_rate(graph, trips, kMaxBound);
  fmt::print(
      stderr,
      "warning: no bound allows {} rounds/s around {}; put these nodes on one machine, or raise the loop's total "
      "delay to {}, which changes the output\n",
      graph.rate, describe(graph, loop), std::ceil(loop.seconds * graph.rate));
}

// Two of the relay's beats: the least that a trunk waits to fill a message with thin links' frames. A link that is too
// short for that forces more messages, and those are what limit a corner turn.
Duration gathering_time(const Graph& graph, const Placement& where) {
  std::map<MachineId, std::set<MachineId>> peers;
  std::size_t most = 0;
  for (const LinkSpec& link : graph.links) {
    if (where.empty() || where[link.from] == where[link.to] || link.frame_bytes >= 4 * kKiB) continue;
    peers[where[link.from]].insert(where[link.to]);
    peers[where[link.to]].insert(where[link.from]);
    most = std::max({most, peers[where[link.from]].size(), peers[where[link.to]].size()});
  }
  return std::min<Duration>(2ms * most, 40ms);
}

// Links that are alike keep every path's delays in step, so one bound is named for all.
void print_clocks(const Graph& graph, const Placement& where, const Options& options) {
  if (graph.links.empty() || graph.rate == 0) return;
  std::vector<double> nodes(options.machines);
  for (const MachineId machine : where) ++nodes[machine];
  const double frames = bound_to_steer(
      graph.rate, std::ranges::max(round_trips(graph, where, options)) + gathering_time(graph, where),
      from_seconds(options.hiccup_ms / 1000), where.empty() ? 1 : std::ranges::max(nodes) / options.cores);
  const auto bound = std::bit_ceil(static_cast<std::uint32_t>(std::min<double>(std::ceil(frames), kMaxBound)));
  fmt::print("clocks  to keep links centred at {:g} rounds/s through hiccups of {:g} ms, use bound {} and delay {}\n",
             graph.rate, options.hiccup_ms, bound, bound / 2);
  // On schedule a link holds its delay.
  const auto lacking = std::ranges::count_if(
      graph.links, [&](const LinkSpec& link) { return 2 * std::min(link.delay, link.bound - link.delay) < frames; });
  if (lacking == 0) return fmt::print("        every link has enough\n");
  fmt::print(
      "        {} of {} links have less; a new delay changes the output, and each hop adds {:.3g} ms of latency\n",
      lacking, graph.links.size(), 500.0 * bound / graph.rate);
}

void warn_of_skews(const Graph& graph) {
  constexpr std::size_t kShown = 3;
  const std::vector<Skew> skews = find_skews(graph);
  for (const Skew& skew : std::span(skews).first(std::min(kShown, skews.size()))) {
    fmt::print(stderr, "warning: {}; {}\n", describe(graph, skew), remedy_for(graph, skew));
  }
  if (skews.size() > kShown) fmt::print(stderr, "warning: likewise at {} more nodes\n", skews.size() - kShown);
}

int check(const Options& options) {
  const std::vector<Candidate> machines = machines_of(options);
  const auto [graph, catalog] = load_graph(options.graph);
  fmt::print("{} can run\ngraph   nodes {}, links {}, feeds {}, outputs {}\n", options.graph, graph.nodes.size(),
             graph.links.size(), graph.feeds.size(), graph.outputs.size());
  for (const Plugin& plugin : graph.plugins) fmt::print("plugin  {}, SHA-256 {}\n", plugin.name, plugin.sha256);
  const std::vector<Candidate> fewest(machines.empty() ? Code::kMirrors : 2);
  print_resources(graph, racks_of(machines.size() < 2 ? fewest : machines));
  const Placement where = machines.empty() ? Placement{} : place(graph, machines, {});
  if (!where.empty()) print_traffic(graph, machines, where);
  print_rate(graph, where, options);
  print_clocks(graph, where, options);
  print_slack(graph, where);
  options.processor.warn(graph, catalog, graph.rate);
  warn_of_skews(graph);
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("graph", options->graph, "The graph file")->required();
  options->processor.add_to(app);
  const auto add_time = [&](const char* name, double& ms, const char* help) {
    app.add_option(name, ms, help)
        ->transform(CLI::AsNumberWithUnit(std::map<std::string, double>{{"us", 1e-3}, {"ms", 1}, {"s", 1e3}}))
        ->check(CLI::Range(0.0, 1e6))
        ->capture_default_str();
  };
  add_time("--round-trip", options->round_trip_ms, "Between machines: in ms, or with a unit, as in 200us");
  add_time("--hiccup", options->hiccup_ms, "How long a machine or its network often stands still, likewise");
  app.add_option("--machines", options->machines, "Place the graph on this many; otherwise every link crosses machines")
      ->check(CLI::Range(1, 100'000));
  app.add_option("--racks", options->racks, "That they stand in: how many, or the size of each, as in 8,8,4")
      ->delimiter(',')
      ->check(CLI::Range(1, 100'000));
  app.add_option("--cores", options->cores, "That each of them has")->capture_default_str()->check(CLI::Range(1, 4096));
  app.add_option("--network-mbit", options->network_mbit_s, "That their agents declare: one figure, or one for each")
      ->delimiter(',');
  return [options] { return check(*options); };
}

const Command kCommand(Group::graph, "check", "Say whether a graph can run, and how fast", define);

}  // namespace
}  // namespace tidelock::cli
