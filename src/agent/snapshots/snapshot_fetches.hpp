// The requests for snapshots that one machine has under way. Whoever wants some says so again and again, so a request
// that fails is simply forgotten. The same machines are asked for every cut, so their connections are kept, and
// each is asked for only a few things at once.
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
    waiting_.assign(orders.begin(), orders.end());
    // One that may never be answered in full must not hold up the rest.
    std::stable_partition(waiting_.begin(), waiting_.end(),
                          [&](const auto& order) { return !came_short_.contains(key_of(order)); });
    start_some();
  }

 private:
  using Key = std::tuple<Round, MachineId, bool>;
  static Key key_of(const SnapshotOrder& order) { return {order.cut, order.source, order.lent}; }

  struct Idle {
    ConnectionPtr connection;
    Time since{};
  };
  static constexpr Duration kLongestIdle = 120s;  // Longer than the time between two records.

  static constexpr int kMostOfOneSource = 2;

  void start_some() {
    for (SnapshotOrder& order : std::exchange(waiting_, {})) {
      // A machine that the plan lacks has only just joined.
      if (order.nodes.empty() || order.source >= plan_.machines.size() || requests_.contains(key_of(order))) continue;
      const auto has_same_source = [&](const auto& request) { return std::get<1>(request.first) == order.source; };
      const bool must_wait = std::ranges::count_if(requests_, has_same_source) >= kMostOfOneSource;
      must_wait ? waiting_.push_back(std::move(order)) : start(order);
    }
  }

  void start(const SnapshotOrder& order) {
    const Incarnation source = plan_.machines[order.source].incarnation;
    const auto idle = idle_.extract(source);
    const auto done = [this, order, source](std::optional<std::vector<Snapshot>> snapshots) {
      keep(source, requests_.at(key_of(order)).release());
      requests_.erase(key_of(order));
      if (snapshots && snapshots->size() < order.nodes.size()) came_short_.insert(key_of(order));
      if (snapshots) start_some();
      done_(order, std::move(snapshots));
    };
    requests_.try_emplace(key_of(order), loop_, network_, plan_.machines[order.source],
                          order.lent && plan_.options.rerun && plan_.options.rerun->borrows_record(order.cut)
                              ? plan_.options.rerun->source
                              : plan_.run,
                          order.cut, order.nodes, done, came_short_.contains(key_of(order)),
                          idle ? std::move(idle.mapped().connection) : nullptr);
  }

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
  std::vector<SnapshotOrder> waiting_;
  std::set<Key> came_short_;
  std::multimap<Incarnation, Idle> idle_;
};

}  // namespace tidelock
