// A small run whose machines are switched on and off in groups, with any snapshot of etcd.
#pragma once

#include "graph/reference_run.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {

struct Histories : SmallRun {
  static constexpr Round kCommon = 300;
  using Group = std::vector<std::string>;

  Graph graph = parse_graph(kGraph, "pair.toml", cluster.workload().catalog);
  RunOptions options{.clock = {Pacing::greedy}, .stride = 100};
  std::map<std::string, Round> saved;  // By input, where that is not all of it.

  static std::string frames(Rounds rounds, char voice) {
    std::string bytes;
    for (Round round = rounds.first; round < rounds.end; ++round) bytes += fmt::format("{}{:15}", voice, round);
    return bytes;
  }

  // What the graph makes of that input, for as many rounds.
  std::string output_for(const std::string& input) {
    ReferenceRun reference(graph, cluster.workload().catalog, [&](LogId, Round round, std::span<std::byte> to) {
      std::memcpy(to.data(), input.data() + round * kFrameBytes, kFrameBytes);
    });
    std::string bytes;
    while (bytes.size() < input.size()) {
      reference.step();
      bytes.append(reinterpret_cast<const char*>(reference.output(0).data()), kFrameBytes);
    }
    return bytes;
  }

  void leave_on(const Group& group) {
    for (SimMachine& each : cluster.machines()) {
      std::ranges::count(group, each.computer().name()) > 0 ? each.start() : each.computer().cut_power();
    }
    world.run_for(4s);
  }

  void restart_with(const Etcd::Image& etcd, const Group& group) {
    cut_all_power();
    cluster.restore_etcd(etcd);
    leave_on(group);
  }

  Group all() {
    Group names;
    for (SimMachine& each : cluster.machines()) names.push_back(each.computer().name());
    return names;
  }

  void resume(const std::string& name = "pair") {
    ASSERT_TRUE(cluster.submit(graph, options, 20s, name));
    world.run_for(1s);
  }

  // Leaves a run that has been stopped after kCommon rounds.
  Etcd::Image begin(std::uint32_t machines) {
    start(machines, options);
    EXPECT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
    world.run_for(1s);
    EXPECT_TRUE(cluster.ask({Verb::stop, cluster.plan().run}, 10s));
    world.run_for(1s);
    return world.etcd().snapshot();
  }

  // Gives all of the input that the run then has.
  std::string go_on(Round end, char voice) {
    resume();
    EXPECT_TRUE(end == kCommon || feed({kCommon, end}, frames({kCommon, end}, voice)));
    world.run_for(2s);
    saved[frames({0, kCommon}, 'c') + frames({kCommon, end}, voice)] = status().logs[kOutput].committed;
    return frames({0, kCommon}, 'c') + frames({kCommon, end}, voice);
  }

  std::vector<std::string> names() {
    std::vector<std::string> found;
    const Status listing = cluster.ask({Verb::list}, 10s).value();
    for (const RunSummary& run : listing.runs) found.push_back(run.name);
    std::ranges::sort(found);
    return found;
  }

  RunId id_of(const std::string& name) {
    const Status listing = cluster.ask({Verb::list}, 10s).value();
    const auto run = std::ranges::find(listing.runs, name, &RunSummary::name);
    return run == listing.runs.end() ? 0 : run->run;
  }

  void order(Verb verb, const std::string& name) { ASSERT_TRUE(cluster.ask({verb, id_of(name)}, 30s)); }

  void set_standing(const Group& group, Standing standing) {
    for (const std::string& name : group)
      ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = standing}, 10s));
    world.run_for(3s);
  }

  void accept_loss() {
    ASSERT_TRUE(cluster.ask(
        {.verb = Verb::seal, .run = cluster.plan().run, .log = kFeed, .epoch = log(kFeed).tail.epoch}, 10s));
    world.run_for(3s);
  }

  std::string input_of(const std::string& name) {
    chosen = {name};
    return read(kFeed, {0, kForever});
  }

  void expect_whole(const std::string& input) {
    const auto expect_same = [&](const std::string& got, const std::string& wanted) {
      const std::size_t same = std::ranges::mismatch(got, wanted).in1 - got.begin();
      EXPECT_TRUE(got == wanted) << chosen.name << " differs from round " << same / kFrameBytes << " of "
                                 << wanted.size() / kFrameBytes << ": "
                                 << testing::PrintToString(got.substr(same, 150));
    };
    expect_same(read(kFeed), input);
    const std::string output = read(kOutput).substr(0, input.size());
    const std::size_t least = saved.contains(input) ? saved.at(input) * kFrameBytes : input.size();
    expect_same(output, output_for(input).substr(0, std::max(least, output.size())));
  }

  // With every node and every checkpoint put to use.
  void expect_to_go_on(std::string input) {
    resume(chosen.name.empty() ? "pair" : chosen.name);
    for (int step = 0; step < 12; ++step) {
      const Rounds more{input.size() / kFrameBytes, input.size() / kFrameBytes + 50};
      ASSERT_TRUE(feed(more, frames(more, 'z'))) << chosen.name;
      input += frames(more, 'z');
      world.run_for(300ms);
      if (Process* node = cluster.node_process(kMixer)) node->kill();
      world.run_for(300ms);
    }
    world.run_for(10s);
    expect_whole(input);
  }
};

}  // namespace tidelock::sim
