// Knows where the records of a run's stretches are, and gets each onto as many disks as any checkpoint. As with those,
// what the machines report having is the truth.
#pragma once

#include <set>

#include "cluster/directive.hpp"
#include "coordinator/checkpoints/keepers.hpp"

namespace tidelock {

class StretchKeeper {
 public:
  void update(const Plan& plan, const Graph& graph, const RunReports& reports);

  // Whether every machine that is up has been counted.
  bool ready() const { return stock_.all_in; }
  // The stretches whose ends every node has a record of: on any machine that is up, and on enough disks.
  const RoundSet& complete() const { return complete_; }
  const RoundSet& safe() const { return safe_; }
  const std::vector<Shelf>& shelves() const { return stock_.shelves; }
  bool has_records(NodeId node, Rounds stretches) const;  // Of those that are wanted, on any machine that is up.
  std::vector<Shelf> shelves_of(const std::vector<NodeId>& nodes) const;

  // Whether some record has too few copies, and there is room for another.
  bool is_mending() const { return !orders_.empty(); }
  Whereabouts whereabouts(const RoundSet& stretches) const;  // Of all nodes' records of them.
  std::vector<SnapshotOrder> orders(MachineId machine) const;

 private:
  // All that the rest follows from. It changes far less often than reports come.
  struct Stock {
    std::vector<Shelf> shelves;
    std::set<MachineId> leaving;
    Keepers keepers;
    std::vector<MachineId> placement;
    RoundSet wanted;
    std::size_t enough = 0;
    bool all_in = false;
    // Of the nodes that have outputs. By machine, the records that are needed just when it is gone.
    std::map<NodeId, std::map<MachineId, RoundSet>> output_holders;
    bool operator==(const Stock&) const = default;
  };
  void assess(NodeId node, const std::vector<const Shelf*>& shelves);
  void order(StretchId id, NodeId node, const std::vector<const Shelf*>& shelves);

  Stock stock_;
  std::vector<Round> offsets_;  // By node.
  RoundSet complete_;
  RoundSet safe_;
  std::vector<RoundSet> found_;    // By node: the records that there are,
  std::vector<RoundSet> exposed_;  // and those of them that are on too few disks.
  std::map<std::tuple<MachineId, StretchId, MachineId>, std::vector<NodeId>> orders_;  // By keeper, stretch and source.
};

}  // namespace tidelock
