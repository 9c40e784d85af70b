// Carries out the coordinator's orders to have snapshots in this machine's memory, or on its disk.
#pragma once

#include "checkpoint/exchange.hpp"
#include "cluster/report.hpp"

namespace tidelock {

class SnapshotReplicator {
 public:
  SnapshotReplicator(Loop& loop, Network& network, const Plan& plan, MachineId self, CheckpointStore& checkpoints,
                     Task on_arrival)
      : loop_(loop),
        network_(network),
        plan_(plan),
        self_(self),
        checkpoints_(checkpoints),
        on_arrival_(std::move(on_arrival)) {}

  // Orders are repeated until they are met, so one that fails is simply forgotten.
  void obey(const std::vector<SnapshotOrder>& orders) {
    std::erase_if(requests_, [&](const auto& request) {
      return std::ranges::none_of(orders, [&](const SnapshotOrder& order) {
        return Key{order.cut, order.source} == request.first;
      });
    });
    const bool may_write = !checkpoints_.disk_full() || loop_.now() >= retry_disk_at_;
    if (may_write) retry_disk_at_ = loop_.now() + kFullDiskRetry;
    const bool nodes_wait = std::ranges::any_of(orders, std::bind_front(&SnapshotReplicator::is_for_restoring, this));
    for (const SnapshotOrder& order : orders) {
      std::vector<NodeId> missing = order.nodes;
      std::erase_if(missing, [&](NodeId node) { return checkpoints_.find(order.cut, node) != nullptr; });
      if (!missing.empty() && (!nodes_wait || is_for_restoring(order))) fetch({order.cut, order.source}, missing);
      if (order.on_disk && may_write) checkpoints_.persist(order.cut, order.nodes);
    }
  }

 private:
  using Key = std::pair<Round, MachineId>;

  // Such a fetch has the network to itself.
  bool is_for_restoring(const SnapshotOrder& order) const {
    return !plan_.halted && std::ranges::count(plan_.cuts, order.cut) > 0 &&
           std::ranges::any_of(order.nodes, [&](NodeId node) {
             return node < plan_.placement.size() && plan_.placement[node] == self_ &&
                    checkpoints_.find(order.cut, node) == nullptr;
           });
  }

  void fetch(Key key, const std::vector<NodeId>& nodes) {
    if (key.second >= plan_.machines.size()) return;  // It has only just joined.
    const auto done = [this, key](const std::optional<std::vector<Snapshot>>& snapshots) {
      requests_.erase(key);
      if (!snapshots) return;
      for (const Snapshot& snapshot : *snapshots) checkpoints_.add(snapshot);
      on_arrival_();
    };
    requests_.try_emplace(key, loop_, network_, plan_.machines[key.second].address, plan_.run, key.first, nodes, done);
  }

  Loop& loop_;
  Network& network_;
  const Plan& plan_;
  MachineId self_;
  CheckpointStore& checkpoints_;
  Task on_arrival_;
  std::map<Key, SnapshotRequest> requests_;
  Time retry_disk_at_{};
};

}  // namespace tidelock
