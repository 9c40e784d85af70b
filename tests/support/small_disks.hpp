// Recordings on machines whose disks they can fill.
#pragma once

#include "cluster/sim_source.hpp"
#include "support/samples.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {

struct SmallDisks : SmallRun {
  static constexpr std::size_t kFrame = 16 * kKiB;
  static constexpr Round kPerMiB = kMiB / kFrame;

  static Buffer unpackable_frame() {
    static const Buffer kOnly(std::string(kFrameBytes, 'x') + widened_samples(kFrame - kFrameBytes, 8));
    return kOnly;
  }

  void add(std::string_view racks, std::uint64_t mib) {
    cluster.workload().run_source = [](const SourceJob&, SimSource& source) {
      source.print([] { return unpackable_frame(); });
    };
    for (const char rack : racks) {
      cluster.add_machines(1, {.cores = 4, .log_tuning = {.file_bytes = kMiB, .write_bytes = kMiB}, .rack = {rack}});
      drive(cluster.machines().size() - 1).set_size(mib * kMiB);
      world.run_for(100ms);
    }
  }
  Drive& drive(std::size_t machine) { return cluster.machines()[machine].computer().drive(); }
  Graph graph(std::size_t pages = 1) {
    return parse_graph(fmt::format(R"(
defaults = {{ frame = {} }}
node = [{{ name = "dish", stage = "input", source = "{{from}}" }},
        {{ name = "sum", stage = "mix", params = {{ seed = 2, pages = {} }} }}]
link = [{{ from = "dish", to = "sum" }}]
output = [{{ name = "out", from = "sum", frame = 256 }}])",
                                   kFrame, pages),
                       "g.toml", cluster.workload().catalog);
  }
  RunId submit(const std::string& name, RunOptions options, std::size_t pages = 1) {
    options.machines = std::ranges::count_if(cluster.machines(), &SimMachine::running);
    return cluster.submit(graph(pages), options, 60s, name).value().run;
  }
  RunId record(const std::string& name, RunOptions options, std::size_t pages = 1) {
    options.sources = graph().sources;
    return submit(name, options, pages);
  }
  // As fast as it is taken.
  void send(const std::string& name, Round rounds) {
    chosen = {name};
    const auto [process, view] = client();
    auto& feeder = process.emplace<FeedClient>(view, kFeed, 0, kMiB);
    feeder.on_acked = [](const Acked&) {};
    process.emplace<Ticker>(process.loop(), 10ms, [&feeder, rounds]() mutable {
      for (; rounds > 0 && feeder.room() > 0; --rounds) feeder.push(unpackable_frame());
    });
  }
  Status status_of(RunId run) { return cluster.ask({.run = run}, 10s).value(); }
  testing::AssertionResult ends(RunId run) {
    for (int second = 0; second < 90 && status_of(run).state != RunState::done; ++second) world.run_for(1s);
    if (status_of(run).state == RunState::done) return testing::AssertionSuccess();
    return testing::AssertionFailure() << to_text(status_of(run));
  }
  void switch_off(std::initializer_list<std::size_t> machines) {
    for (const std::size_t machine : machines) cluster.machines()[machine].computer().cut_power();
  }
  std::uint64_t most_bytes_of(RunId run) {
    std::uint64_t most = 0;
    for (std::size_t machine = 0; machine < cluster.machines().size(); ++machine) {
      std::uint64_t bytes = 0;
      for (const std::string& path : drive(machine).paths(run_folder(run)))
        bytes += drive(machine).visible(path)->size();
      most = std::max(most, bytes);
    }
    return most;
  }
};

}  // namespace tidelock::sim
