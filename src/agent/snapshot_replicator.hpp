// Carries out the coordinator's orders to have snapshots on this machine's disk.
#pragma once

#include <set>

#include "checkpoint/exchange.hpp"
#include "cluster/report.hpp"

namespace tidelock {

class SnapshotReplicator {
 public:
  SnapshotReplicator(Loop& loop, Network& network, const Plan& plan, CheckpointStore& checkpoints, Task on_arrival)
      : loop_(loop), network_(network), plan_(plan), checkpoints_(checkpoints), on_arrival_(std::move(on_arrival)) {}

  // Orders are repeated until they are met, so one that fails is simply forgotten.
  void obey(const std::vector<SnapshotOrder>& orders) {
    const auto is_over = [&](Key key) {
      return std::ranges::none_of(orders, [&](const SnapshotOrder& order) {
        return Key{order.cut, order.source} == key;
      });
    };
    std::erase_if(requests_, [&](const auto& request) { return is_over(request.first); });
    std::erase_if(came_short_, is_over);
    const bool may_write = !checkpoints_.disk_full() || loop_.now() >= retry_disk_at_;
    if (may_write) retry_disk_at_ = loop_.now() + kFullDiskRetry;
    for (const SnapshotOrder& order : orders) {
      std::vector<NodeId> missing = order.nodes;
      std::erase_if(missing, [&](NodeId node) { return checkpoints_.find(order.cut, node) != nullptr; });
      if (!missing.empty()) fetch({order.cut, order.source}, missing);
      if (may_write) checkpoints_.persist(order.cut, order.nodes);
    }
  }

 private:
  using Key = std::pair<Round, MachineId>;

  void fetch(Key key, const std::vector<NodeId>& nodes) {
    if (key.second >= plan_.machines.size()) return;  // It has only just joined.
    const auto done = [this, key, nodes](const std::optional<std::vector<Snapshot>>& snapshots) {
      requests_.erase(key);
      if (!snapshots) return;
      if (snapshots->size() < nodes.size()) came_short_.insert(key);
      for (const Snapshot& snapshot : *snapshots) checkpoints_.add(snapshot);
      checkpoints_.persist(key.first, nodes);
      on_arrival_();
    };
    requests_.try_emplace(key, loop_, network_, plan_.machines[key.second].address, plan_.run, key.first, nodes, done,
                          came_short_.contains(key));
  }

  Loop& loop_;
  Network& network_;
  const Plan& plan_;
  CheckpointStore& checkpoints_;
  Task on_arrival_;
  std::map<Key, SnapshotRequest> requests_;
  std::set<Key> came_short_;
  Time retry_disk_at_{};
};

}  // namespace tidelock
