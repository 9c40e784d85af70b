#include "coordinator/checkpoints/stretch_keeper.hpp"

#include "graph/cut.hpp"
#include "log/coverage.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kMendedAtOnce = 8;  // Of one node's records.

// Notes, by machine, the records of the rounds that it holds of that output's tail.
void add_holders(std::map<MachineId, RoundSet>& holders, const Tail& tail, Stretches stretches) {
  if (tail.state == TailState::idle) return;
  for (const Holder& holder : tail.as_segment().holders)
    holders[holder.machine].add({stretches.containing(tail.first), kEndOfRecords});
}

}  // namespace

void StretchKeeper::update(const Plan& plan, const Graph& graph, const RunReports& reports) {
  Stock stock{.keepers = Keepers(reports),
              .placement = plan.placement,
              .wanted = plan.stretches_wanted(),
              .enough = copies_wanted(plan, reports),
              .all_in = reports.all_in() && !reports.calling_roll()};
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (reports.latest(id) == nullptr) continue;
    for (const StoredStretches& stored : reports.latest(id)->stretches) stock.shelves.push_back({stored, id});
    if (reports.is_leaving(id)) stock.leaving.insert(id);
  }
  if (offsets_.empty()) offsets_ = cut_shape(graph).offset;
  for (LogId log = graph.feeds.size(); log < plan.logs.size(); ++log) {
    const NodeId node = graph.log(log).node;
    add_holders(stock.output_holders[node], plan.logs[log].tail, {plan.stride, offsets_[node]});
  }
  if (stock == stock_) return;
  stock_ = std::move(stock);

  std::vector<std::vector<const Shelf*>> by_node(plan.placement.size());
  for (const Shelf& shelf : stock_.shelves) {
    for (const NodeId node : shelf.nodes) by_node.at(node).push_back(&shelf);
  }
  complete_ = safe_ = stock_.wanted.within(Rounds{1, kUnfinished});
  found_.resize(by_node.size());
  exposed_.resize(by_node.size());
  orders_.clear();
  for (NodeId node = 0; node < by_node.size(); ++node) assess(node, by_node[node]);
}

void StretchKeeper::assess(NodeId node, const std::vector<const Shelf*>& shelves) {
  RoundSet& anywhere = found_[node] = {};
  std::map<RackId, Coverage> by_rack;
  for (const Shelf* shelf : shelves) {
    anywhere.add(shelf->stretches);
    if (stock_.leaving.contains(shelf->machine)) continue;
    by_rack.try_emplace(stock_.keepers.racks().of(shelf->machine), Code{}).first->second.add(kWhole, shelf->stretches);
  }
  Coverage lasting{Code{}};
  for (const auto& [rack, copies] : by_rack) {
    for (std::size_t count = 1; count <= Keepers::most_in_a_rack(stock_.enough); ++count)
      lasting.add(kWhole, copies.with_copies(count));
  }
  const RoundSet enough = lasting.with_copies(stock_.enough);
  complete_ = complete_.within(anywhere);
  safe_ = safe_.within(enough);
  const RoundSet& exposed = exposed_[node] = enough.missing(anywhere.within(stock_.wanted));
  if (!stock_.all_in) return;
  // The oldest first: if the run is being trimmed, those are the ones that are pinned.
  StretchId id = exposed.next(0);
  for (std::size_t i = 0; i < kMendedAtOnce && id != kForever; ++i, id = exposed.next(id + 1)) order(id, node, shelves);
}

// One more machine is to fetch it.
void StretchKeeper::order(StretchId id, NodeId node, const std::vector<const Shelf*>& shelves) {
  std::set<MachineId> holders;
  for (const Shelf* shelf : shelves) {
    if (shelf->stretches.covers({id, id + 1})) holders.insert(shelf->machine);
  }
  // Not the same one for all, or one holder would serve every repair.
  const MachineId source = *std::next(holders.begin(), std::ptrdiff_t(id % holders.size()));
  std::vector<MachineId> staying;
  std::ranges::set_difference(holders, stock_.leaving, std::back_inserter(staying));
  const auto keeper_but = [&](std::span<const MachineId> others) {
    return stock_.keepers.next(stock_.placement[node], staying, others, stock_.enough, Keepers::Disk::roomy);
  };
  std::vector<MachineId> with_output;
  if (const auto found = stock_.output_holders.find(node); found != stock_.output_holders.end()) {
    for (const auto& [machine, ids] : found->second) {
      if (ids.covers({id, id + 1})) with_output.push_back(machine);
    }
  }
  MachineId keeper = keeper_but(with_output);
  if (keeper == kNoMachine) keeper = keeper_but({});
  if (keeper != kNoMachine) orders_[{keeper, id, source}].push_back(node);
}

bool StretchKeeper::has_records(NodeId node, Rounds stretches) const {
  return found_.at(node).covers(stock_.wanted.within(stretches));
}

std::vector<Shelf> StretchKeeper::shelves_of(const std::vector<NodeId>& nodes) const {
  std::vector<Shelf> found;
  for (const Shelf& shelf : stock_.shelves) {
    Shelf part{{{}, shelf.stretches.within(stock_.wanted)}, shelf.machine};
    std::ranges::set_intersection(shelf.nodes, nodes, std::back_inserter(part.nodes));
    if (!part.nodes.empty() && !part.stretches.empty()) found.push_back(std::move(part));
  }
  return found;
}

Whereabouts StretchKeeper::whereabouts(const RoundSet& stretches) const {
  Whereabouts seen{.enough = safe_.covers(stretches)};
  for (const Shelf& shelf : stock_.shelves) {
    const RoundSet held = shelf.stretches.within(stretches);
    const auto is_exposed = [&](NodeId node) { return !held.within(exposed_[node]).empty(); };
    if (stock_.leaving.contains(shelf.machine) ? std::ranges::any_of(shelf.nodes, is_exposed) : !held.empty())
      seen.holders.add(shelf.machine);
  }
  return seen;
}

std::vector<SnapshotOrder> StretchKeeper::orders(MachineId machine) const {
  std::vector<SnapshotOrder> orders;
  for (auto order = orders_.lower_bound({machine, 0, 0}); order != orders_.end(); ++order) {
    const auto [keeper, id, source] = order->first;
    if (keeper != machine) break;
    orders.push_back({record_key(id), source, order->second});
  }
  return orders;
}

}  // namespace tidelock
