// Runs seeds of the simulator, side by side, and names those that break a promise.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>

#include "cli/command_line.hpp"
#include "confined/trial.hpp"
#include "core/codec.hpp"
#include "guests/split_trial.hpp"
#include "guests/trial.hpp"
#include "operators/trial.hpp"
#include "upgrades/trial.hpp"

namespace tidelock::sim {
namespace {

struct Options {
  std::uint64_t seed = 1;
  std::uint64_t seeds = 1;
  unsigned jobs = 1;
  std::uint64_t most_failures = 20;
  bool only_crowded = false;
  bool operators = false;
  bool shifts = false;
  bool analysts = false;
  bool sources = false;
  bool racks = false;
  bool samples = false;
  bool guests = false;
  bool split = false;
  bool confined = false;
  bool upgrades = false;
  bool verbose = false;
};

// Workers are processes, so that one that crashes can be blamed on its seed. They share this.
struct Board {
  static constexpr unsigned kMostJobs = 256;
  struct Worker {
    std::uint64_t seed;
    std::size_t tally_bytes;
    std::array<char, 4096> tally;
  };
  std::atomic<std::uint64_t> started;
  std::atomic<std::uint64_t> passed;
  std::atomic<std::uint64_t> failed;
  std::atomic<std::uint64_t> traces;  // Their sum. A change that only saves time leaves it as it was.
  std::array<Worker, kMostJobs> workers;
};

// Every eighth seed runs a second time, on crowded machines.
Verdict try_seed(std::uint64_t seed, const Options& options, Tally& tally) {
  if (options.samples) return run_samples_trial(seed, tally, options.verbose);
  if (options.racks) return run_racks_trial(seed, options.sources, tally, options.verbose);
  if (options.split) return run_split_trial(seed, tally, options.verbose);
  if (options.guests) return run_guests_trial(seed, tally, options.verbose);
  if (options.upgrades) return run_upgrades_trial(seed, tally, options.verbose);
  if (options.confined) return run_confined_trial(seed, tally, options.verbose);
  if (options.sources) return run_sources_trial(seed, tally, options.verbose);
  if (options.analysts) return run_analysts_trial(seed, tally, options.verbose);
  if (options.operators) return run_operators_trial(seed, options.shifts, tally, options.verbose);
  Verdict roomy;
  if (!options.only_crowded) {
    roomy = run_trial(seed, false, tally, options.verbose);
    if (!roomy.violation.empty() || seed % 8 != 0) return roomy;
  }
  const auto [violation, trace] = run_trial(seed, true, tally, options.verbose);
  return {violation.empty() ? "" : "when crowded, " + violation, roomy.trace + trace};
}

void work(const Options& options, Board& board, Board::Worker& self) {
  Tally tally;
  for (std::uint64_t next = 0; board.failed < options.most_failures && (next = board.started++) < options.seeds;) {
    self.seed = options.seed + next;
    const auto [violation, trace] = try_seed(self.seed, options, tally);
    board.traces += trace;
    ++(violation.empty() ? board.passed : board.failed);
    if (!violation.empty()) fmt::print("seed {}: {}\n", self.seed, violation);
    std::fflush(stdout);
  }
  self.tally_bytes = encode(tally).text().copy(self.tally.data(), self.tally.size());
}

int hunt(const Options& options) {
  void* memory = mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  Board& board = *new (memory) Board();
  std::vector<pid_t> pids;
  for (unsigned job = 0; job < options.jobs; ++job) {
    if (options.jobs > 1 && pids.emplace_back(fork()) != 0) continue;
    work(options, board, board.workers[job]);
    if (options.jobs > 1) return 0;
  }
  Tally tally;
  for (unsigned job = 0; job < options.jobs; ++job) {
    const Board::Worker& worker = board.workers[job];
    if (int status = 0; job < pids.size() && (waitpid(pids[job], &status, 0) < 0 || status != 0)) {
      fmt::print("seed {}: the simulator crashed\n", worker.seed);
      ++board.failed;
      continue;
    }
    for (const auto& [what, count] : decode<Tally>(Buffer(std::string(worker.tally.data(), worker.tally_bytes)))) {
      tally[what] += count;
    }
  }
  for (const auto& [what, count] : tally) fmt::print("{:>14} {}\n", count, what);
  fmt::print("trace {:016x}\n", board.traces.load());
  fmt::print("{} seeds passed, {} failed\n", board.passed.load(), board.failed.load());
  return board.failed == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tidelock::sim

int main(int argc, char** argv) {
  tidelock::sim::Options options;
  CLI::App app("Runs Tidelock on simulated machines under random faults, and checks its promises");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "The first seed");
  app.add_option("--seeds", options.seeds, "How many to run");
  app.add_option("--jobs", options.jobs, "How many at a time")->check(CLI::Range(1U, tidelock::sim::Board::kMostJobs));
  app.add_option("--most-failures", options.most_failures, "Stop after this many");
  app.add_flag("--crowded", options.only_crowded, "Run every seed on crowded machines, and only so");
  app.add_flag("--operators", options.operators, "Run many runs, with operators' commands and the loss of etcd");
  app.add_flag("--shifts", options.shifts,
               "With --operators: also recover from two machines that were away, without the rest");
  app.add_flag("--analysts", options.analysts, "As --operators, with pins, audits and replays too");
  app.add_flag("--sources", options.sources, "Have the cluster start sources, and senders draw heads");
  app.add_flag("--racks", options.racks, "Put the machines of every seed in racks, which fail as a whole");
  app.add_flag("--samples", options.samples, "Feed five machines or more with samples, which their logs pack");
  app.add_flag("--guests", options.guests, "Run a recording, and guests that follow its feeds");
  app.add_flag("--split", options.split, "Give a recording and its guests two histories, which then meet");
  app.add_flag("--confined", options.confined, "Strike a wide graph in fair weather; no sound node may go back");
  app.add_flag("--upgrades", options.upgrades, "Pause for an upgrade, and switch to the next runs, under a fault");
  app.add_flag("--verbose", options.verbose, "Show every fault, plan and log line, with simulated times");
  CLI11_PARSE(app, argc, argv);
  return tidelock::sim::hunt(options);
}
