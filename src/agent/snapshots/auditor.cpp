#include "agent/snapshots/auditor.hpp"

namespace tidelock {

Auditor::Auditor(Loop& loop, Network& network, const Plan& plan, MachineId self, Findings& findings, Task on_news)
    : self_(self),
      findings_(findings),
      on_news_(std::move(on_news)),
      fetches_(loop, network, plan, std::bind_front(&Auditor::take, this)) {}

void Auditor::watch(NodeId node, Stretches stretches, Round first) {
  nodes_[node].stretches = stretches;
  nodes_[node].passed.add({0, first});
}

void Auditor::add(const Snapshot& record, bool finished) {
  if (!nodes_.contains(record.node)) return;
  const StretchRecord mine = open_record(record);
  const Watched& node = nodes_.at(record.node);
  if (node.passed.covers(mine.rounds)) return;
  waiting_.try_emplace({node.stretches.containing(mine.rounds.first), record.node}, Waiting{mine, finished});
}

// If the stretch has no record, the source may have ended in it. Each try that fails moves on to another holder.
std::optional<SnapshotOrder> Auditor::locate(Key key, const std::vector<Shelf>& shelves) const {
  const auto [stretch, node] = key;
  StretchId end = kUnfinished + 1;
  for (const Shelf& shelf : shelves) {
    if (std::ranges::binary_search(shelf.nodes, node))
      end = std::max(end, shelf.stretches.within(Rounds{0, kEndOfRecords}).end());
  }
  for (const StretchId id : {stretch, end - 1}) {
    std::vector<MachineId> holders;
    for (const Shelf& shelf : shelves) {
      if (shelf.has(id, node)) holders.insert(shelf.machine == self_ ? holders.begin() : holders.end(), shelf.machine);
    }
    if (!holders.empty())
      return SnapshotOrder{record_key(id), holders[waiting_.at(key).tries % holders.size()], {node}, true};
  }
  return std::nullopt;
}

void Auditor::fetch_originals(const std::vector<Shelf>& shelves) {
  std::vector<SnapshotOrder> orders;
  for (auto entry = waiting_.begin(); entry != waiting_.end();) {
    const std::optional<SnapshotOrder> order = locate(entry->first, shelves);
    if (!order) {
      compare(entry->first, entry->second, std::nullopt);
      entry = waiting_.erase(entry);
      continue;
    }
    entry++->second.asked_for = stretch_of(order->cut);
    const auto same = std::ranges::find_if(
        orders, [&](const SnapshotOrder& other) { return other.cut == order->cut && other.source == order->source; });
    same == orders.end() ? orders.push_back(*order) : same->nodes.push_back(order->nodes[0]);
  }
  fetches_.want(orders);
}

void Auditor::take(const SnapshotOrder& order, const std::optional<std::vector<Snapshot>>& originals) {
  const std::vector<Snapshot> given = originals.value_or(std::vector<Snapshot>{});
  for (auto entry = waiting_.begin(); entry != waiting_.end();) {
    auto& [key, mine] = *entry;
    const auto original = std::ranges::find(given, key.second, &Snapshot::node);
    const bool was_asked = record_key(mine.asked_for) == order.cut && std::ranges::count(order.nodes, key.second) > 0;
    mine.tries += was_asked ? 1 : 0;
    if (!was_asked || original == given.end() || original->cut != order.cut) {
      ++entry;
      continue;
    }
    compare(key, mine, open_record(*original));
    entry = waiting_.erase(entry);
  }
  on_news_();
}

void Auditor::compare(Key key, const Waiting& mine, const std::optional<StretchRecord>& original) {
  const auto [stretch, node] = key;
  const Rounds rounds = mine.record.rounds;
  nodes_.at(node).passed.add(rounds);
  if (!original) return;
  const Rounds both = rounds.within(original->rounds);
  compared_.fingerprints[node].add(both);
  for (Round round = both.first; round < both.end; ++round) {
    if (mine.record.fingerprint(round) != original->fingerprint(round))
      return findings_.add({round, Discrepancy::Kind::frames, node});
  }
  if (!mine.finished || mine.asked_for != stretch) return;
  compared_.states[node].add({stretch, stretch + 1});
  if (mine.record.snapshot != original->snapshot) findings_.add({rounds.end - 1, Discrepancy::Kind::state, node});
}

std::map<NodeId, Round> Auditor::reach() const {
  std::map<NodeId, Round> rounds;
  for (const auto& [id, node] : nodes_) rounds[id] = node.passed.reach(0);
  return rounds;
}

}  // namespace tidelock
