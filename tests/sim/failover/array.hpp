// A corner turn whose links hold two seconds, with a feed and an engine on each machine.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim::deep {

inline constexpr double kRate = 1000;
inline constexpr Round kDelay = 2048;

inline std::string corner_turn(std::uint32_t width, int frame_bytes) {
  std::string text = fmt::format("name = 'turn'\ndefaults = {{ frame = {}, delay = {}, bound = {} }}\n", frame_bytes,
                                 kDelay, 2 * kDelay);
  constexpr const char* kMix = "stage = 'mix'\nparams.seed = 1";
  text += fmt::format("[[node]]\nname = 'sum'\nmachine = 'm1'\n{}\n", kMix);
  for (std::uint32_t i = 0; i < width; ++i) {
    text += fmt::format("[[node]]\nname = 'feed{0}'\nmachine = 'm{0}'\nstage = 'input'\n", i);
    text += fmt::format("[[node]]\nname = 'engine{0}'\nmachine = 'm{0}'\n{1}\n", i, kMix);
    text += fmt::format("[[link]]\nfrom = 'engine{}'\nto = 'sum'\n", i);
    for (std::uint32_t j = 0; j < width; ++j) text += fmt::format("[[link]]\nfrom = 'feed{}'\nto = 'engine{}'\n", i, j);
  }
  return text + "[[output]]\nname = 'out'\nfrom = 'sum'\n";
}

// m0 starts first, and so coordinates. m1 has the output.
struct Array {
  explicit Array(std::uint32_t width, RunOptions options = {.clock = {.rate = kRate}}, const LogTuning& tuning = {},
                 int frame_bytes = 4)
      : graph(parse_graph(corner_turn(width, frame_bytes), "turn.toml", cluster.workload().catalog)) {
    cluster.workload().round_cost = [](NodeId) { return 400us; };
    cluster.workload().on_turn = [this](NodeId node, const Assignment& assignment, Round round) {
      if (assignment.generation > 1) went_back.insert(graph.nodes[node].name);
      if (node != 0 || round <= made) return;
      made = round;
      longest_gap = std::max(longest_gap, world.now() - std::exchange(made_at, world.now()));
    };
    world.fabric().on_delivery = [this](const Process&, const Process&, Lane lane, const Message& message) {
      ++messages[lane];
      if (lane == Lane::log && message.type == Fetch::kType && decode<Fetch>(message.head).shard != kWhole)
        ++shards_fetched;
    };
    cluster.add_machines(1, {.cores = 4, .log_tuning = tuning});
    world.run_for(100ms);
    cluster.add_machines(width - 1, {.cores = 4, .log_tuning = tuning});
    options.synthetic = 1;
    options.machines = width;
    EXPECT_TRUE(cluster.submit(graph, options));
    run_for(3s);
    longest_gap = {};
  }
  Computer& computer(std::size_t index) { return cluster.machines()[index].computer(); }
  void run_for(Duration time) {
    messages.clear();
    world.run_for(time);
  }
  Duration time_to_rewind() {
    const Time began = world.now();
    world.run_until([&] { return cluster.plan().generation > 1; }, began + 10s);
    return world.now() - began;
  }
  double share_centred() {
    const std::vector<LinkStatus> links = cluster.status().value().links;
    const auto is_centred = [](const LinkStatus& link) {
      return link.occupancy >= kDelay / 2 && link.occupancy <= 3 * kDelay / 2;
    };
    return static_cast<double>(std::ranges::count_if(links, is_centred)) / static_cast<double>(links.size());
  }
  double share_stalled_over(Duration time) {
    double ticks = 0;
    double stalled = 0;
    for (const double sign : {-1, 1}) {
      if (sign > 0) run_for(time);
      const Status status = cluster.status().value();
      for (const NodeStatus& node : status.nodes) {
        ticks += sign * static_cast<double>(node.report.ticks);
        stalled += sign * static_cast<double>(node.report.stalled_ticks);
      }
    }
    return stalled / ticks;
  }

  std::map<Lane, int> messages;  // In the last run_for().
  std::set<std::string> went_back;
  int shards_fetched = 0;
  Round made = 0;
  Time made_at{};
  Duration longest_gap{};
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Graph graph;
};

}  // namespace tidelock::sim::deep
