// What the drives hold of one run, read from their durable bytes. It believes no plan and no agent.
//
// Of all the operators' checks, only this knows how logs and checkpoints lie on a disk.
#pragma once

#include "cluster/sim_cluster.hpp"
#include "hunt/sighting.hpp"

namespace tidelock::sim {

class Stock {
 public:
  Stock(SimCluster& cluster, RunId run, const Graph& graph);

  // How many drives would have to be lost for it to be gone. An empty `frame` stands for any bytes.
  int copies_of_round(LogId log, Round round, ByteView frame) const;
  Round end_on(Machines drives, LogId log) const;  // They have nothing of it from here on.
  int copies_of_snapshot(Round cut, NodeId node) const;
  std::set<Round> cuts() const;

 private:
  std::map<std::pair<LogId, Round>, std::map<Epoch, Sighting>> rounds_;
  std::map<std::pair<Round, NodeId>, Machines> snapshots_;
};

bool has_tombstone(SimCluster& cluster, RunId run);  // On any drive.

// Gives the drive the graph and the logs that `image` has of the run `original`, as those of the plan's run.
void plant_copy(Drive& drive, const Drive::Image& image, RunId original, const Plan& plan);

}  // namespace tidelock::sim
