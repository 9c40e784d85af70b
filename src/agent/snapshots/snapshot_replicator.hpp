// Carries out the coordinator's orders to have snapshots, and records of stretches, on this machine.
#pragma once

#include "agent/snapshots/checkpoint_room.hpp"
#include "agent/snapshots/snapshot_fetches.hpp"
#include "cluster/directive.hpp"

namespace tidelock {

class SnapshotReplicator {
 public:
  SnapshotReplicator(Loop& loop, Network& network, const Plan& plan, MachineId self, CheckpointStore& checkpoints,
                     StretchStore& stretches, const CheckpointRoom& room, Task on_arrival)
      : loop_(loop),
        plan_(plan),
        self_(self),
        checkpoints_(checkpoints),
        stretches_(stretches),
        room_(room),
        on_arrival_(std::move(on_arrival)),
        fetches_(loop, network, plan, std::bind_front(&SnapshotReplicator::take, this)) {}

  void obey(const RunDirective& directive) {
    const bool may_write = !checkpoints_.disk_full() || loop_.now() >= retry_disk_at_;
    if (may_write) retry_disk_at_ = loop_.now() + kFullDiskRetry;
    std::vector<SnapshotOrder> missing;
    for (const SnapshotOrder& order : directive.orders) {
      std::erase_if(missing.emplace_back(order).nodes,
                    [&](NodeId node) { return checkpoints_.find(order.cut, node) != nullptr; });
      if (order.on_disk && may_write) checkpoints_.persist(order.cut, order.nodes, room_.is_for(order));
    }
    for (const SnapshotOrder& order : directive.record_orders) {
      if (!stretches_.has_room()) break;
      std::erase_if(missing.emplace_back(order).nodes,
                    [&](NodeId node) { return stretches_.has(stretch_of(order.cut), node); });
    }
    // What a node waits for has the network to itself.
    const auto can_wait = [&](const SnapshotOrder& order) { return !holds_up_a_node(order); };
    if (!std::ranges::all_of(missing, can_wait)) std::erase_if(missing, can_wait);
    fetches_.want(missing);
  }

 private:
  bool holds_up_a_node(const SnapshotOrder& order) const {
    const auto is_here = [&](NodeId node) { return node < plan_.placement.size() && plan_.placement[node] == self_; };
    return plan_.computes() && !plan_.halted && std::ranges::count(plan_.cuts, order.cut) > 0 &&
           std::ranges::any_of(order.nodes, is_here);
  }

  void take(const SnapshotOrder& order, std::optional<std::vector<Snapshot>> snapshots) {
    if (!snapshots) return;
    std::erase_if(*snapshots, [&](const Snapshot& snapshot) { return snapshot.cut != order.cut; });
    if (is_record_key(order.cut)) return stretches_.add(std::move(*snapshots));
    for (const Snapshot& snapshot : *snapshots) checkpoints_.add(snapshot);
    if (order.on_disk) checkpoints_.persist(order.cut, order.nodes, room_.is_for(order));
    on_arrival_();
  }

  Loop& loop_;
  const Plan& plan_;
  MachineId self_;
  CheckpointStore& checkpoints_;
  StretchStore& stretches_;
  const CheckpointRoom& room_;
  Task on_arrival_;
  SnapshotFetches fetches_;
  Time retry_disk_at_{};
};

}  // namespace tidelock
