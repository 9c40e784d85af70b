// Runs a graph of generated feeds under one choice of design, checks its output, and prints one line of figures.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <random>

#include "cli/command_line.hpp"
#include "graph/graph_file.hpp"
#include "graph/placement.hpp"
#include "launcher.hpp"

using namespace tidelock;
using namespace tidelock::prototype;
using Clock = std::chrono::steady_clock;

static std::string contents(const std::string& path) {
  return (std::stringstream() << std::ifstream(path).rdbuf()).str();
}

// The reference run is slow, so its checksums are kept beside the graph's file.
static std::vector<std::uint32_t> right_checksums(const Graph& graph, const std::string& path, Round rounds) {
  const std::string kept = fmt::format("{}.{}.{}", path, sha256(Buffer(graph.text).view()).substr(0, 8), rounds);
  if (!std::filesystem::exists(kept)) {
    std::string text;
    for (ReferenceRun run(graph, built_in_stages()); run.round() < rounds;) {
      run.step();
      for (std::uint32_t i = 0; i < graph.outputs.size(); ++i) text += fmt::format("{}\n", checksum(run.output(i)));
    }
    std::ofstream(kept) << text;
  }
  std::ifstream file(kept);
  return {std::istream_iterator<std::uint32_t>(file), {}};
}

class Trial {
 public:
  Trial(World& world, Launcher& launcher) : world_(world), launcher_(launcher) {}

  Round checked() const {
    Round least = kForever;
    for (const auto& output : world_.checked) least = std::min<Round>(least, output);
    return least;
  }

  // Returns the longest time in which no output came.
  Duration run_until(auto done) {
    Duration longest{};
    Round seen = checked();
    for (auto seen_at = Clock::now(); !done();) {
      std::this_thread::sleep_for(1ms);
      launcher_.tend();
      longest = std::max(longest, Clock::now() - seen_at);
      if (std::exchange(seen, checked()) != seen) seen_at = Clock::now();
      if (longest > 20s) throw Failure("the graph is stuck");
    }
    return longest;
  }

  std::string rate(Round rounds) {
    const Round first = checked();
    const auto start = Clock::now();
    const double cpu_ns = launcher_.cpu_ns();
    run_until([&] { return checked() == rounds; });
    const auto count = static_cast<double>(rounds - first);
    const double seconds = to_seconds(Clock::now() - start);
    const double cpu_us = (launcher_.cpu_ns() - cpu_ns) / 1e3 / count;
    return fmt::format("{:.0f} rounds/s, {:.0f} us of CPU a round, {:.0f} MB", count / seconds, cpu_us,
                       launcher_.memory_bytes() / 1e6);
  }

  // Every design gets the same victims at the same rounds.
  std::string kills(int count, Round rounds) {
    std::mt19937 draw(1);
    const Round first = rounds / 5, spacing = (rounds - first) / count;
    std::vector<double> gaps_ms;
    Round redone = 0;
    for (int i = 0; i < count; ++i) {
      const Round at = first + i * spacing + draw() % (spacing / 2);
      run_until([&] { return checked() >= at; });
      const auto start = Clock::now();
      const std::vector<Round> reached = launcher_.kill_and_rewind(draw() % world_.nodes.size(), redone);
      const Duration halt = Clock::now() - start;
      // Later nodes go on for a while with the frames that they have, so the gap may come late.
      const Round past = std::min(rounds, std::ranges::max(reached) + world_.cut_every);
      gaps_ms.push_back(1e3 * to_seconds(halt + run_until([&] { return checked() >= past; })));
    }
    run_until([&] { return checked() == rounds; });
    std::ranges::sort(gaps_ms);
    return fmt::format("gaps of {:.0f} ms (median) and {:.0f} (longest), {} node-rounds redone a kill",
                       gaps_ms[gaps_ms.size() / 2], gaps_ms.back(), redone / count);
  }

 private:
  World& world_;
  Launcher& launcher_;
};

int main(int argc, char** argv) try {
  std::string path;
  MachineId machines = 8;
  Round rounds = 40'000;
  int kills = 0;
  Design design;
  World world{.cut_every = 2048};
  CLI::App app("Designs for links and for recovery, side by side. See README.md.");
  app.add_option("graph", path)->required()->check(CLI::ExistingFile);
  app.add_option("--machines", machines, "0 only makes the reference's checksums");
  app.add_option("--rounds", rounds);
  app.add_option("--cut-every", world.cut_every, "rounds");
  auto* const kill_option = app.add_option("--kills", kills);
  app.add_option("--history", design.history, "slots on each link between machines; twice --cut-every serves");
  app.add_flag("--sockets-in-nodes", design.sockets_in_nodes)->excludes(kill_option);
  app.add_flag("--uring", design.uring);
  app.add_flag("--own-cores", design.own_cores);
  CLI11_PARSE(app, argc, argv);

  world.graph = parse_graph(contents(path), path, built_in_stages());
  world.checksums = right_checksums(world.graph, path, rounds);
  if (machines == 0) return 0;
  const Candidate machine{"", std::thread::hardware_concurrency(), true, "here"};
  world.where = place(world.graph, std::vector(machines, machine), {});
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  Launcher launcher(world, machines, design);
  Trial trial(world, launcher);
  trial.run_until([&] { return trial.checked() >= rounds / 5; });  // By then history has touched all its pages.
  const std::string figures = kills == 0 ? trial.rate(rounds) : trial.kills(kills, rounds);
  fmt::print("{}, {} connections, all bytes right\n", figures, launcher.connections());
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
