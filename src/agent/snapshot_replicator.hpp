// Carries out the coordinator's orders to have snapshots, and records of stretches, on this machine's disk.
#pragma once

#include "agent/snapshot_fetches.hpp"

namespace tidelock {

class SnapshotReplicator {
 public:
  SnapshotReplicator(Loop& loop, Network& network, const Plan& plan, CheckpointStore& checkpoints,
                     StretchStore& stretches, Task on_arrival)
      : loop_(loop),
        checkpoints_(checkpoints),
        stretches_(stretches),
        on_arrival_(std::move(on_arrival)),
        fetches_(loop, network, plan, std::bind_front(&SnapshotReplicator::take, this)) {}

  void obey(const RunDirective& directive) {
    const bool may_write = !checkpoints_.disk_full() || loop_.now() >= retry_disk_at_;
    if (may_write) retry_disk_at_ = loop_.now() + kFullDiskRetry;
    std::vector<SnapshotOrder> missing;
    for (const SnapshotOrder& order : directive.orders) {
      std::erase_if(missing.emplace_back(order).nodes,
                    [&](NodeId node) { return checkpoints_.find(order.cut, node) != nullptr; });
      if (may_write) checkpoints_.persist(order.cut, order.nodes);
    }
    for (const SnapshotOrder& order : directive.record_orders) {
      std::erase_if(missing.emplace_back(order).nodes,
                    [&](NodeId node) { return stretches_.has(stretch_of(order.cut), node); });
    }
    fetches_.want(missing);
  }

 private:
  void take(const SnapshotOrder& order, std::optional<std::vector<Snapshot>> snapshots) {
    if (!snapshots) return;
    std::erase_if(*snapshots, [&](const Snapshot& snapshot) { return snapshot.cut != order.cut; });
    if (is_record_key(order.cut)) return stretches_.add(std::move(*snapshots));
    for (const Snapshot& snapshot : *snapshots) checkpoints_.add(snapshot);
    checkpoints_.persist(order.cut, order.nodes);
    on_arrival_();
  }

  Loop& loop_;
  CheckpointStore& checkpoints_;
  StretchStore& stretches_;
  Task on_arrival_;
  SnapshotFetches fetches_;
  Time retry_disk_at_{};
};

}  // namespace tidelock
