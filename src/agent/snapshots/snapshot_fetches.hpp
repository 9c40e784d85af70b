// The requests for snapshots that one machine has under way. Whoever wants some says so again and again, so a request
// that fails is simply forgotten. The same machines are asked for every cut, so their connections are kept.
#pragma once

#include "checkpoint/exchange.hpp"
#include "cluster/directive.hpp"
#include "cluster/report.hpp"

namespace tidelock {

class SnapshotFetches {
 public:
  using Done = std::function<void(const SnapshotOrder&, std::optional<std::vector<Snapshot>>)>;
  SnapshotFetches(Loop& loop, Network& network, const Plan& plan, Done done)
      : loop_(loop), network_(network), plan_(plan), done_(std::move(done)) {}

  // Gives up on all but these.
  void want(const std::vector<SnapshotOrder>& orders) {
    std::erase_if(requests_,
                  [&](const auto& request) { return std::ranges::count(orders, request.first, key_of) == 0; });
    std::erase_if(came_short_, [&](const Key& key) { return std::ranges::count(orders, key, key_of) == 0; });
    std::erase_if(idle_, [&](const auto& idle) { return loop_.now() - idle.second.since > kLongestIdle; });
    for (const SnapshotOrder& order : orders) {
      // A machine that the plan lacks has only just joined.
      if (order.nodes.empty() || order.source >= plan_.machines.size() || requests_.contains(key_of(order))) continue;
      const Incarnation source = plan_.machines[order.source].incarnation;
      const auto idle = idle_.extract(source);
      const auto done = [this, order, source](std::optional<std::vector<Snapshot>> snapshots) {
        keep(source, requests_.at(key_of(order)).release());
        requests_.erase(key_of(order));
        if (snapshots && snapshots->size() < order.nodes.size()) came_short_.insert(key_of(order));
        done_(order, std::move(snapshots));
      };
      requests_.try_emplace(key_of(order), loop_, network_, plan_.machines[order.source],
                            order.lent && plan_.options.rerun ? plan_.options.rerun->source : plan_.run, order.cut,
                            order.nodes, done, came_short_.contains(key_of(order)),
                            idle ? std::move(idle.mapped().connection) : nullptr);
    }
  }

 private:
  using Key = std::tuple<Round, MachineId, bool>;
  static Key key_of(const SnapshotOrder& order) { return {order.cut, order.source, order.lent}; }

  struct Idle {
    ConnectionPtr connection;
    Time since{};
  };
  static constexpr Duration kLongestIdle = 120s;  // Longer than the time between two records.

  void keep(Incarnation source, ConnectionPtr connection) {
    if (!connection) return;
    const auto idle = idle_.emplace(source, Idle{std::move(connection), loop_.now()});
    idle->second.connection->on_close = [this, idle](const std::string&) { idle_.erase(idle); };
  }

  Loop& loop_;
  Network& network_;
  const Plan& plan_;
  Done done_;
  std::map<Key, SnapshotRequest> requests_;
  std::set<Key> came_short_;
  std::multimap<Incarnation, Idle> idle_;
};

}  // namespace tidelock
