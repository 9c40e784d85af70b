// Real agents on simulated machines, part of the way through a short observation.
#pragma once

#include <spdlog/spdlog.h>

#include "client/read_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "core/checksum.hpp"
#include "draw.hpp"
#include "graph/graph_file.hpp"

namespace tidelock::fuzz {

inline constexpr Round kRounds = 120;

inline const Graph& small_graph() {
  static const Graph kGraph = parse_graph(R"(
    name = "small"
    defaults = { frame = 8, delay = 2, bound = 8 }
    node = [{ name = "dish", stage = "input", machine = "m0" },
            { name = "sum", stage = "mix", params = { seed = 1 }, machine = "m1" }]
    link = [{ from = "dish", to = "sum" }, { from = "sum", to = "sum" }]
    output = [{ name = "out", from = "sum" }]
  )",
                                          "small.toml", built_in_stages());
  return kGraph;
}

inline const std::vector<Buffer>& right_output() {
  static const std::vector<Buffer> kFrames = [] {
    std::vector<Buffer> frames;
    for (ReferenceRun run(small_graph(), built_in_stages(), synthetic_feeds(small_graph(), 1));
         run.round() < kRounds;) {
      run.step();
      frames.push_back(Buffer::copy_of(run.output(0)));
    }
    return frames;
  }();
  return kFrames;
}

// A cluster is slow to set up, so each input has to do much. The fuzzer's bytes are drawn first, from the end, and then
// noise that they seed.
inline std::vector<std::uint8_t> stretch(const std::uint8_t* data, std::size_t size) {
  sim::Random random(checksum(std::as_bytes(std::span(data, size))));
  std::vector<std::uint8_t> bytes(16 * kKiB);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  bytes.insert(bytes.end(), data, data + size);
  return bytes;
}

struct SmallCluster {
  sim::World world{1, sim::Weather{}};
  sim::SimCluster cluster{world};

  // On three machines the feed is mirrored, and on five or more it is coded.
  explicit SmallCluster(std::uint32_t machines) {
    spdlog::set_level(spdlog::level::off);
    cluster.add_machines(machines, {.log_tuning = {.file_bytes = 512, .write_bytes = 128}});
    TL_ASSERT(cluster.submit(small_graph(),
                             {.rounds = kRounds, .clock = {.rate = 200}, .synthetic = 1, .machines = machines}));
    TL_ASSERT(world.run_until([&] { return cluster.plan().generation > 0; }, world.now() + 1s));
  }

  explicit SmallCluster(Draw& draw) : SmallCluster(draw.PickValueInArray({3, 3, 5, 6})) {}

  sim::SimMachine& any_machine(Draw& draw) { return cluster.machines()[draw.below(cluster.machines().size())]; }

  // How many rounds a client gets before the time is up. Each must be right.
  Round read_output(Duration patience) {
    sim::Process& client = world.add_computer("reader").spawn("read");
    auto& view =
        client.emplace<ClusterView>(client.loop(), client.network(), client.store(), RunChoice{small_graph().name});
    TL_ASSERT(world.run_until([&] { return view.plan().run != 0; }, world.now() + patience));
    auto& reader = client.emplace<ReadClient>(view, 1, Rounds{0, kRounds}, true);
    const std::function<void(std::optional<Frames>)> take = [&](const std::optional<Frames>& frames) {
      if (!frames) return;
      for (Round round = frames->first; round < frames->end(); ++round) {
        TL_ASSERT(Buffer::copy_of(frames->at(round)) == right_output()[round]);
      }
      read_ = frames->end();
      reader.next(take);
    };
    reader.next(take);
    world.run_until([&] { return read_ == kRounds; }, world.now() + patience);
    client.kill();
    return read_;
  }

 private:
  Round read_ = 0;
};

}  // namespace tidelock::fuzz
