#include "hunt/scenario.hpp"

#include <fmt/format.h>

#include "graph/graph_file.hpp"
#include "hunt/random_graph.hpp"

namespace tidelock::sim {
namespace {

void crowd(Scenario& scenario, Random& random) {
  scenario.cores = static_cast<std::uint32_t>(random.between(1, 4));
  scenario.cores_are = random.chance(0.8) ? Cores::each_machines_own : Cores::shared_by_all;
  ClockSettings& clock = scenario.options.clock;
  if (clock.pacing == Pacing::barrier) clock.pacing = Pacing::greedy;  // A barrier has no use for the scheduler.
}

}  // namespace

Scenario Scenario::draw(Random& random, const Catalog& catalog, bool crowded, bool has_samples) {
  static constexpr Pacing kPacings[] = {Pacing::elastic, Pacing::greedy, Pacing::barrier};
  Scenario scenario;
  RunOptions& options = scenario.options;
  const bool large_frames = random.chance(0.01);
  const std::uint64_t most_frame_bytes = large_frames ? (crowded ? 64 : 256) * kKiB : has_samples ? 4 * kKiB : 128;
  options.machines = static_cast<std::uint32_t>(random.chance(0.15) ? 2 : random.between(3, 7));
  if (!crowded && random.chance(0.02)) options.machines = static_cast<std::uint32_t>(random.between(10, 12));
  if (has_samples) options.machines = std::max<std::uint32_t>(options.machines, Code::kLeastCoded);
  scenario.has_samples = has_samples;
  options.rounds = large_frames ? random.between(10, 30) : random.between(60, 500);
  const auto draw_graph = crowded ? draw_crowded_graph : draw_small_graph;
  const auto is_packed = [](const LogSpec& feed) { return feed.frame_bytes >= kKiB / 2; };
  do {
    scenario.graph = parse_graph(draw_graph(random, options.machines, most_frame_bytes), "hunt.toml", catalog);
  } while (has_samples && std::ranges::none_of(scenario.graph.feeds, is_packed));
  // It is as deterministic as the others, but the cluster must not count on that.
  scenario.graph.nodes[options.rounds / 3 % scenario.graph.nodes.size()].from_plugin = options.rounds % 3 == 0;
  scenario.storm = random.between(2s, 9s);
  scenario.erasure = random.chance(0.08);
  scenario.lasting = !scenario.erasure && options.machines >= 3 && random.chance(0.1);
  scenario.rivals = !scenario.erasure && random.chance(0.4);
  if (!scenario.erasure && random.chance(0.35)) options.retain = random.any_scale(1, 64) - 1;

  // Either the schedule or one slow node spreads the rounds over the storm.
  const Duration round_period = scenario.storm / options.rounds;
  options.clock = {random.pick(kPacings), random.chance(0.6) ? 1 / to_seconds(round_period) : 0};
  if (options.rounds % 2 == 1) options.clock.latency_ms = static_cast<std::uint32_t>(options.rounds * 37 % 700);
  for (std::size_t i = 0; i < scenario.graph.nodes.size(); ++i) {
    scenario.round_cost.push_back(random.any_scale(1us, round_period / 4));
  }
  if (options.clock.rate == 0) random.pick(scenario.round_cost) = round_period / 2;

  if (crowded) crowd(scenario, random);

  const std::size_t record_bytes = most_frame_bytes / 2;
  scenario.tuning.file_bytes = record_bytes * random.any_scale(8, 1024);
  scenario.tuning.write_bytes = record_bytes * random.any_scale(1, 64);
  if (random.chance(0.5)) scenario.tuning.backlog_bytes = record_bytes * random.any_scale(8, 256);
  if (random.chance(0.5)) scenario.tuning.memory_bytes = record_bytes * random.any_scale(1, 256);
  scenario.tuning.scrub_pause = random.between(40ms, 100ms) * (large_frames ? 4 : 1);
  // Only by their own word, which is what the coordinator goes by.
  const double share_large = random.chance(0.15) ? 0.5 : 0;
  for (NodeSpec& node : scenario.graph.nodes) node.state_bytes += random.chance(share_large) ? 40 * kMiB : 0;
  return scenario;
}

void Scenario::add_racks(Random& random) {
  racks.resize(random.chance(0.05) ? 2 : random.chance(0.5) ? 3 : random.between(4, 6));
  const std::size_t most = random.chance(0.5) ? 2 * racks.size() : 13;
  options.machines = std::max<std::uint32_t>(options.machines, random.between(racks.size(), most));
  const bool is_even = random.chance(0.5);
  for (std::size_t i = 0; i < options.machines; ++i)
    racks[is_even ? i * racks.size() / options.machines : i < racks.size() ? i : random.below(racks.size())] |= 1U << i;
  for (const Machines rack : std::span(racks).subspan(1))
    unnamed |= std::has_single_bit(rack) && random.chance(0.5) ? rack : 0;
  lasting = !erasure && racks.size() >= 3 && random.chance(0.3);
}

std::string Scenario::rack_name(std::size_t machine) const {
  const auto rack = std::ranges::find_if(racks, [&](Machines each) { return ((each & ~unnamed) >> machine & 1) != 0; });
  return rack == racks.end() ? "" : fmt::format("r{}", rack - racks.begin());
}

std::string Scenario::describe() const {
  std::string in_racks = racks.empty() ? "" : ", in racks";
  for (std::size_t i = 0; i < options.machines && !racks.empty(); ++i)
    in_racks += rack_name(i).empty() ? " -" : " " + rack_name(i);
  return fmt::format(
      "{}{} machines of {} cores{}, {} rounds, pacing {}, rate {:.0f}, retain {}, faults for {:.1f} s{}{}{}{}",
      graph.text, options.machines, cores, cores_are == Cores::shared_by_all ? " in all" : "", options.rounds,
      static_cast<int>(options.clock.pacing), options.clock.rate,
      options.retain == kForever ? "all" : std::to_string(options.retain), to_seconds(storm),
      rivals ? ", rival clients" : "", erasure ? ", every copy destroyed" : "", lasting ? ", one lasts" : "", in_racks);
}

}  // namespace tidelock::sim
