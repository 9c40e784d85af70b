// A guest's checkpoint stands in for input that its host has trimmed.
#include "client/guest_planner.hpp"
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

// Bug: 1262
TEST_F(Histories, AGuestsCheckpointOutlastsAsManyLossesAsItsHostsInput) {
  options.retain = 1000;
  start(6, options);
  const RunId host = cluster.plan().run;
  chosen = {"pair"};
  RunOptions as_guest{.clock = options.clock};
  as_guest.guest = plan_guest(graph, cluster.plan(), graph);
  const RunId guest = cluster.submit(graph, as_guest, 60s, "guest").value().run;
  trickle({0, 6000});
  world.run_for(5s);
  const LogLayout& input = cluster.map().runs.at(host).logs[kFeed];
  ASSERT_GT(input.trimmed, 0);

  std::map<NodeId, std::set<std::string>> holders;
  for (SimMachine& each : cluster.machines()) {
    const Drive& drive = each.computer().drive();
    for (const std::string& path : drive.paths(CheckpointStore::folder(guest))) {
      for (const Snapshot& snapshot : open_bundle(guest, Buffer(std::string(drive.durable(path).value_or(""))))) {
        if (snapshot.cut >= input.trimmed) holders[snapshot.node].insert(each.computer().name());
      }
    }
  }
  const Code code = input.tail.ensemble.code;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) EXPECT_GT(std::ssize(holders[node]), code.n - code.k);
}

}  // namespace
}  // namespace tidelock::sim
