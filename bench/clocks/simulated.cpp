// Elastic and greedy pacing, compared in the simulator. Prints Markdown tables.
//
//   cmake --build build --target clocks_bench && build/clocks_bench [drift] [contention] [siblings] [steps] [pause]
//   [awkward]
//
// With TRACES=folder it also leaves traces there, for tools/plot_trace.py.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "clocks/clock_trial.hpp"

namespace tidelock::sim {
namespace {

std::vector<std::pair<std::string, ClockSettings>> contenders(double rate = 0) {
  return {{"greedy", {Pacing::greedy, rate}}, {"elastic", {Pacing::elastic, rate}}};
}

void heading(std::string_view columns) {
  fmt::print("\n| {} |\n|", columns);
  for (auto bars = std::ranges::count(columns, '|'); bars >= 0; --bars) fmt::print("---|");
  fmt::print("\n");
}

std::string cells(const Figures& figures) {
  return fmt::format("{:.0f} | {:.1f}% | {:.0f}%", figures.rate, 100 * figures.stalled, 100 * figures.centred);
}

void keep(const ClockTrial& trial, const std::string& name) {
  if (const char* folder = std::getenv("TRACES"))
    std::ofstream(fmt::format("{}/{}.jsonl", folder, name)) << trial.trace();
}

void drift() {
  heading("30 hops | pacing | rounds/s | stalled | centred");
  for (const std::string_view host : {"quiet", "1 wake-up in 200 up to 5 ms late", "2 ms round trip"}) {
    for (const auto& [name, clock] : contenders()) {
      ClockTrial trial({.sketch = Sketch::of_chain(30), .clock = clock, .one_way = host.starts_with('2') ? 1ms : 30us});
      if (host.starts_with('1')) trial.cluster().workload().wake_up = {10us, 40us, 0.005, 5ms};
      trial.run_for(2s);
      fmt::print("| {} | {} | {} |\n", host, name, cells(trial.run_for(3s)));
      keep(trial, fmt::format("{}, {}", host, name));
    }
  }
}

void contention() {
  heading("each node loses its core | pacing | rounds/s | stalled | centred");
  for (const auto& [share, longest] : {std::pair{0.02, 4ms}, {0.1, 4ms}, {0.3, 4ms}, {0.02, 20ms}, {0.1, 20ms}}) {
    for (const auto& [name, clock] : contenders()) {
      ClockTrial trial({.sketch = Sketch::of_chain(30), .clock = clock});
      trial.contend(share, longest);
      trial.run_for(1s);
      fmt::print("| {:.0f}% of the time, up to {} ms | {} | {} |\n", 100 * share, longest.count(), name,
                 cells(trial.run_for(3s)));
    }
  }
}

void siblings() {
  heading("each node is 1.7 times slower half of the time | pacing | rounds/s | stalled | centred");
  for (const auto longest : {5ms, 20ms, 100ms}) {
    for (const auto& [name, clock] : contenders()) {
      ClockTrial trial({.sketch = Sketch::of_chain(30), .clock = clock});
      trial.share_cores(longest);
      trial.run_for(1s);
      fmt::print("| in spells of up to {} ms | {} | {} |\n", longest.count(), name, cells(trial.run_for(3s)));
    }
  }
}

void steps() {
  heading("hops | pacing | settled after a node slows | rounds/s | stalled | centred | after it recovers");
  for (const int hops : {30, 100}) {
    for (const auto& [name, clock] : contenders()) {
      ClockTrial trial({.sketch = Sketch::of_chain(hops), .clock = clock});
      trial.run_for(2s);
      const Duration usual = std::exchange(trial.costs()[hops / 4], 200us);
      const Figures slow = trial.run_for(3s);
      const Duration slowing = trial.settling_time();
      trial.costs()[hops / 4] = usual;
      trial.run_for(3s);
      fmt::print("| {} | {} | {:.2f} s | {} | {:.2f} s |\n", hops, name, to_seconds(slowing), cells(slow),
                 to_seconds(trial.settling_time()));
      keep(trial, fmt::format("{} hops, {}", hops, name));
    }
  }
}

void pause() {
  constexpr double kRate = 4000;
  heading(
      "pacing, at 4,000 rounds/s | ticks a second while frozen | on schedule after | then rounds/s | stalled | "
      "centred");
  for (const auto& [name, clock] : contenders(kRate)) {
    ClockTrial trial({.sketch = Sketch::of_chain(30), .clock = clock});
    trial.run_for(1s);
    trial.cluster().node_process(15)->pause();
    trial.run_for(1s);
    const Figures frozen = trial.run_for(2s);
    trial.cluster().node_process(15)->resume();
    trial.run_for(5s);
    const Duration recovery = trial.settling_time();
    fmt::print("| {} | {:.0f} | {:.2f} s | {} |\n", name, frozen.ticks, to_seconds(recovery), cells(trial.run_for(1s)));
    keep(trial, "pause, " + name);
  }
}

void awkward() {
  heading("graph | greedy's rounds/s | elastic's | stalled | centred | at 2,000 rounds/s | stalled | centred");
  for (auto& [name, setup] : awkward_setups()) {
    auto run = [setup = setup](ClockSettings clock) mutable {
      setup.clock = clock;
      ClockTrial trial(setup);
      trial.run_for(2s);
      return trial.run_for(1s);
    };
    fmt::print("| {} | {:.0f} | {} | {} |\n", name, run({Pacing::greedy}).rate, cells(run({})),
               cells(run({.rate = 2000})));
  }
}

}  // namespace
}  // namespace tidelock::sim

int main(int argc, char** argv) {
  using namespace tidelock::sim;
  spdlog::set_level(spdlog::level::off);
  const std::vector<std::string_view> wanted(argv + 1, argv + argc);
  const std::vector<std::pair<std::string_view, void (*)()>> tables{
      {"drift", drift}, {"contention", contention},      {"siblings", siblings},
      {"steps", steps}, {"pause", tidelock::sim::pause}, {"awkward", awkward}};
  for (const auto& [name, print] : tables) {
    if (wanted.empty() || std::ranges::count(wanted, name) > 0) print();
  }
}
