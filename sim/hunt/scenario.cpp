#include "hunt/scenario.hpp"

#include <fmt/format.h>

#include "graph/graph_file.hpp"

namespace tidelock::sim {
namespace {

class GraphWriter {
 public:
  GraphWriter(Random& random, std::uint32_t machines, std::uint64_t most_frame_bytes)
      : random_(random), machines_(machines), most_frame_bytes_(most_frame_bytes) {
    const std::uint64_t parts = random.chance(0.8) ? 1 : random.between(2, 3);
    for (std::uint64_t part = 0; part < parts; ++part) add_part(random.between(1, 6 / parts));
  }
  std::string text() const { return text_; }

 private:
  struct Node {
    bool is_source = false;
    std::uint64_t frame_bytes = 0;  // An input node's ports all have one size.
    bool has_port = false;
  };

  std::uint64_t draw_frame_bytes() { return 4 * random_.any_scale(1, most_frame_bytes_ / 4); }

  void add_node(bool is_source) {
    const bool is_feed = is_source && random_.chance(0.75);
    text_ += fmt::format("[[node]]\nname = 'n{}'\n", nodes_.size());
    text_ += is_feed ? "stage = 'input'\n"
                     : fmt::format("stage = '{}'\nparams.seed = {}\n", is_source ? "noise" : "mix", random_.below(99));
    if (random_.chance(0.4)) text_ += fmt::format("machine = 'm{}'\n", random_.below(machines_));
    nodes_.push_back({is_source, is_feed ? draw_frame_bytes() : 0});
  }

  void add_port(std::size_t from) {
    nodes_[from].has_port = true;
    const std::uint64_t bytes = nodes_[from].frame_bytes != 0 ? nodes_[from].frame_bytes : draw_frame_bytes();
    text_ += fmt::format("from = 'n{}'\nframe = {}\n", from, bytes);
  }

  void add_link(std::size_t from, std::size_t to) {
    if (nodes_[to].is_source) return;
    const std::uint64_t delay = random_.any_scale(1, 24);
    text_ += fmt::format("[[link]]\nto = 'n{}'\ndelay = {}\nbound = {}\n", to, delay, delay + random_.any_scale(1, 24));
    add_port(from);
  }

  void add_output(std::size_t from) {
    text_ += fmt::format("[[output]]\nname = 'o{}'\n", outputs_++);
    add_port(from);
  }

  // A chain, then links between any two nodes, which make cycles, self-links and parallel links.
  void add_part(std::uint64_t size) {
    const std::size_t first = nodes_.size();
    const std::size_t last = first + size - 1;
    for (std::size_t id = first; id <= last; ++id) add_node(random_.chance(id == first ? 0.85 : id == last ? 0 : 0.25));
    for (std::size_t id = first; id <= last; ++id) add_link(id == first ? last : id - 1, id);
    for (std::size_t id = first; id < last; ++id) {
      if (!nodes_[id].has_port) add_link(id, last);
    }
    for (std::uint64_t extra = random_.below(size + 1); extra > 0; --extra) {
      const std::size_t from = random_.between(first, last);
      add_link(from, random_.between(first, last));
    }
    add_output(last);
    if (random_.chance(0.3)) add_output(random_.between(first, last));
  }

  Random& random_;
  std::uint32_t machines_;
  std::uint64_t most_frame_bytes_;
  std::string text_ = "name = 'hunt'\n";
  std::vector<Node> nodes_;
  int outputs_ = 0;
};

}  // namespace

Scenario Scenario::draw(Random& random, const Catalog& catalog) {
  static constexpr Pacing kPacings[] = {Pacing::elastic, Pacing::greedy, Pacing::barrier};
  Scenario scenario;
  RunOptions& options = scenario.options;
  const bool large_frames = random.chance(0.01);
  const std::uint64_t most_frame_bytes = large_frames ? 256 * kKiB : 128;
  options.machines = static_cast<std::uint32_t>(random.chance(0.15) ? 2 : random.between(3, 5));
  options.rounds = large_frames ? random.between(10, 30) : random.between(60, 500);
  scenario.graph = parse_graph(GraphWriter(random, options.machines, most_frame_bytes).text(), "hunt.toml", catalog);
  scenario.storm = random.between(2s, 9s);
  scenario.erasure = random.chance(0.08);
  scenario.lasting = !scenario.erasure && options.machines >= 3 && random.chance(0.1);
  scenario.rivals = !scenario.erasure && random.chance(0.4);
  if (!scenario.erasure && random.chance(0.35)) options.retain = random.any_scale(1, 64) - 1;

  // Either the schedule or one slow node spreads the rounds over the storm.
  const Duration round_period = scenario.storm / options.rounds;
  options.clock = {random.pick(kPacings), random.chance(0.6) ? 1 / to_seconds(round_period) : 0};
  for (std::size_t i = 0; i < scenario.graph.nodes.size(); ++i) {
    scenario.round_cost.push_back(random.any_scale(1us, round_period / 4));
  }
  if (options.clock.rate == 0) random.pick(scenario.round_cost) = round_period / 2;

  const std::size_t record_bytes = most_frame_bytes / 2;
  scenario.tuning.file_bytes = record_bytes * random.any_scale(8, 1024);
  scenario.tuning.write_bytes = record_bytes * random.any_scale(1, 64);
  scenario.tuning.scrub_pause = random.between(40ms, 100ms) * (large_frames ? 4 : 1);
  return scenario;
}

std::string Scenario::describe() const {
  return fmt::format("{}{} machines, {} rounds, pacing {}, rate {:.0f}, retain {}, faults for {:.1f} s{}{}{}",
                     graph.text, options.machines, options.rounds, static_cast<int>(options.clock.pacing),
                     options.clock.rate, options.retain == kForever ? "all" : std::to_string(options.retain),
                     to_seconds(storm), rivals ? ", rival clients" : "", erasure ? ", both copies destroyed" : "",
                     lasting ? ", one lasts" : "");
}

}  // namespace tidelock::sim
