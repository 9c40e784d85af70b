#include "agent/cell/cut_taker.hpp"

#include <set>

namespace tidelock {
namespace {
constexpr Round kPeriodsAhead = 3;
constexpr std::size_t kSpareCuts = 6;  // Beyond the pending ones: those in use, and those not yet reported.

// While one cut is pressing, those that are thinned make way for it on the disk too.
bool keeps(const CutDirective& directive, Round cut, bool on_disk) {
  return directive.keeps(cut, on_disk && !(directive.is_pressing && std::ranges::count(directive.thinned, cut) > 0));
}

}  // namespace

void CutTaker::begin(Generation cell, const std::map<NodeId, Assignment>& assignments) {
  for (const auto& [node, assignment] : assignments) {
    nodes_[node] = {cell, assignment.cut, assignment.cut};
    allow(node);
  }
}

void CutTaker::end(Generation cell) {
  std::erase_if(nodes_, [&](const auto& node) { return node.second.cell == cell; });
}

void CutTaker::obey(std::vector<CutDirective> by_part) {
  directives_ = std::move(by_part);
  std::vector<std::set<Round>> pending(directives_.size());
  const auto is_obsolete = [&](const Snapshot& snapshot, bool on_disk) {
    if (snapshot.node >= shape_.part.size()) return true;
    const PartId part = shape_.part[snapshot.node];
    if (!keeps(directives_[part], snapshot.cut, on_disk)) return true;
    if (!on_disk && directives_[part].is_pending(snapshot.cut)) pending[part].insert(snapshot.cut);
    return false;
  };
  checkpoints_.drop(is_obsolete, [&](Round cut) {
    return std::ranges::any_of(directives_, [&](const CutDirective& part) { return keeps(part, cut, true); });
  });
  for (PartId part = 0; part < pending.size(); ++part) {
    if (pending[part].size() >= directives_[part].most_pending + kSpareCuts) directives_[part].period = 0;
  }
  for (const auto& [node, cuts] : nodes_) allow(node);
}

// Where few are kept they are large, and a node saves one at a time.
void CutTaker::allow(NodeId node) const {
  if (directives_.empty()) return;
  const CutDirective& directive = directives_[shape_.part[node]];
  if (directive.take != 0) return supervisor_.allow_cuts(node, directive.take, directive.take);
  const Cuts& cuts = nodes_.at(node);
  const std::optional<Round> round = supervisor_.round_of(node, cuts.cell);
  const Round passed = round ? *round - std::min(*round, shape_.offset[node]) : cuts.start;
  const bool is_saving = round && supervisor_.cut_taken(node) > cuts.arrived;
  const Round ahead = directive.most_pending > kPeriodsAhead ? kPeriodsAhead : is_saving ? 0 : 1;
  supervisor_.allow_cuts(node, directive.period, ahead == 0 ? 0 : passed + ahead * directive.period);
}

Round CutTaker::rewind_point(NodeId node) const {
  return directives_.empty() ? kForever : shape_.round_at(node, directives_[shape_.part[node]].held);
}

void CutTaker::keep(const Snapshot& snapshot) {
  checkpoints_.add(snapshot);
  checkpoints_.verify(snapshot.cut, snapshot.node);
  if (const auto found = nodes_.find(snapshot.node); found != nodes_.end())
    found->second.arrived = std::max(found->second.arrived, snapshot.cut);
}

std::map<PartId, Round> CutTaker::missed() const {
  std::map<PartId, Round> missed;
  for (const auto& [node, cuts] : nodes_) {
    const Round cut = directives_.empty() ? 0 : directives_[shape_.part[node]].take;
    if (cut == 0 || checkpoints_.find(cut, node) != nullptr) continue;
    const bool has_passed = supervisor_.round_of(node, cuts.cell) > shape_.round_at(node, cut);
    if ((has_passed && supervisor_.cut_taken(node) != cut) || checkpoints_.is_spoiled(cut, node))
      missed[shape_.part[node]] = cut;
  }
  return missed;
}

}  // namespace tidelock
