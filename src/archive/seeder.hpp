// Hands a replay's first checkpoint to the machines that run its nodes, through any failure, until destroyed.
#pragma once

#include <map>

#include "checkpoint/transfer.hpp"
#include "client/cluster_view.hpp"

namespace tidelock::archive {

class Seeder {
 public:
  Seeder(ClusterView& view, std::vector<Snapshot> snapshots)
      : view_(view), snapshots_(std::move(snapshots)), ticker_(view.loop(), 50ms, [this] { keep_giving(); }) {}

 private:
  // It stays open for as long as the agent that took the snapshots lives, and so has them.
  struct Gift {
    Incarnation to = 0;
    ConnectionPtr connection;
    std::optional<BundleSender> sender;
  };

  void keep_giving() {
    view_.hurry();
    const Plan& plan = view_.plan();
    const auto any_up = std::ranges::find(plan.machines, true, &Machine::up);
    if (any_up == plan.machines.end()) return;

    std::map<MachineId, std::vector<Snapshot>> shares;
    for (const Snapshot& snapshot : snapshots_) shares[plan.placement.at(snapshot.node)].push_back(snapshot);
    for (const auto& [id, snapshots] : shares) {
      const Machine& machine = plan.machines[id].up ? plan.machines[id] : *any_up;
      Gift& gift = gifts_[id];
      if (gift.sender && gift.to == machine.incarnation) continue;
      gift.sender.reset();
      gift.to = machine.incarnation;
      gift.connection = view_.network().dial(machine.address, Lane::checkpoint);
      gift.connection->on_message = [](const Message&) { throw Malformed("an answer to a gift"); };
      gift.connection->on_close = [&gift](const std::string&) { gift.sender.reset(); };
      gift.sender.emplace(view_.loop(), *gift.connection, plan.run, snapshots, gift.to);
    }
  }

  ClusterView& view_;
  std::vector<Snapshot> snapshots_;
  std::map<MachineId, Gift> gifts_;
  Ticker ticker_;
};

}  // namespace tidelock::archive
