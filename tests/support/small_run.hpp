// One feed, one mixer and one output, on a cluster of a test's choosing.
#pragma once

#include <gmock/gmock.h>

#include "client/feed_client.hpp"
#include "client/read_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"
#include "log/file_name.hpp"

namespace tidelock::sim {

struct SmallRun : testing::Test {
  static constexpr LogId kFeed = 0;
  static constexpr LogId kOutput = 1;
  static constexpr NodeId kMixer = 1;
  static constexpr Round kDelay = 32;
  static constexpr std::size_t kFrameBytes = 16;
  static constexpr const char* kGraph = R"(
name = "pair"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "input", machine = "m1" },
        { name = "sum", stage = "mix", params = { seed = 2 }, machine = "m2" }]
link = [{ from = "dish", to = "sum" }]
output = [{ name = "out", from = "sum" }]
)";

  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Computer& console = world.add_computer("clients");
  RunChoice chosen;  // By its clients.

  // m0 coordinates.
  void start(std::uint32_t machines, RunOptions options = {}) {
    for (std::uint32_t added = 0; added < machines; ++added, world.run_for(100ms)) cluster.add_machines(1);
    options.machines = machines;
    ASSERT_TRUE(cluster.submit(parse_graph(kGraph, "pair.toml", cluster.workload().catalog), options));
    world.run_for(500ms);
  }
  const LogLayout& log(LogId id) const { return cluster.plan().logs[id]; }
  Status status() { return cluster.status().value(); }
  SimMachine& machine(MachineId id) { return cluster.machine(cluster.plan().machines[id].name); }
  SimMachine& member(LogId id, std::size_t place) { return machine(log(id).tail.ensemble.members[place].machine); }

  std::pair<Process&, ClusterView&> client() {
    Process& process = console.spawn("client");
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store(), chosen);
    world.run_until([&] { return !view.plan().logs.empty(); }, world.now() + 1s);
    return {process, view};
  }
  // Says whether they were acknowledged.
  bool feed(Rounds rounds) {
    std::string frames;
    for (Round round = rounds.first; round < rounds.end; ++round) frames += fmt::format("{:16}", round);
    return feed(rounds, std::move(frames));
  }
  bool feed(Rounds rounds, std::string frames) { return feed(client(), rounds, std::move(frames)); }
  bool feed(std::pair<Process&, ClusterView&> from, Rounds rounds, std::string frames) {
    const auto [process, view] = from;
    auto& feeder = process.emplace<FeedClient>(view, kFeed, rounds.first, kMiB);
    feeder.on_acked = [](const Acked&) {};
    feeder.on_refused = [](const Refused&) {};
    feeder.push(Buffer(std::move(frames)));
    const bool acknowledged = world.run_until([&] { return feeder.settled(); }, world.now() + 5s);
    process.kill();
    return acknowledged;
  }
  // A little at a time, so that there are checkpoints.
  void trickle(Rounds rounds) {
    for (Round round = rounds.first; round < rounds.end; round += 100, world.run_for(100ms))
      ASSERT_TRUE(feed({round, round + 100}));
    world.run_for(1s);
  }
  // What a plain `read` prints, and then why it failed or that it had not ended.
  std::string read(LogId id) { return read(id, {log(id).trimmed, kForever}); }
  std::string read(LogId id, Rounds rounds) {
    const auto [process, view] = client();
    std::string bytes;
    std::optional<std::string> end;
    process.on_failure = [&](const std::string& message) { end = message; };
    auto& reader = process.emplace<ReadClient>(view, id, rounds, false);
    std::function<void(std::optional<Frames>)> take = [&](const std::optional<Frames>& frames) {
      if (!frames) return void(end.emplace());
      for (Round round = frames->first; round < frames->end(); ++round)
        bytes.append(reinterpret_cast<const char*>(frames->at(round).data()), kFrameBytes);
      reader.next(take);
    };
    reader.next(take);
    world.run_until([&] { return end.has_value(); }, world.now() + 20s);
    process.kill();
    return bytes + end.value_or("no end");
  }

  void cut_all_power() {
    for (SimMachine& each : cluster.machines()) each.computer().cut_power();
  }
  void start_all() {
    for (SimMachine& each : cluster.machines()) each.start();
  }
  void lose_etcd(const Etcd::Image& snapshot = {}) {
    cluster.restore_etcd(snapshot);
    world.run_for(2s);
  }
  void recover(std::uint32_t machines) {
    ASSERT_TRUE(cluster.ask({.verb = Verb::recover, .options = {.machines = machines}}, 20s));
    world.run_for(5s);
  }
};

}  // namespace tidelock::sim
