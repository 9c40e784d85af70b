#include "agent/cell/cut_taker.hpp"

namespace tidelock {

void CutTaker::obey(std::vector<CutDirective> by_part) {
  cuts_ = std::move(by_part);
  const auto is_obsolete = [&](const Snapshot& snapshot, bool on_disk) {
    return snapshot.node >= shape_.part.size() || !cuts_[shape_.part[snapshot.node]].keeps(snapshot.cut, on_disk);
  };
  checkpoints_.drop(is_obsolete, [&](Round cut) {
    return std::ranges::any_of(cuts_, [&](const CutDirective& part) { return part.keeps(cut, true); });
  });
}

bool CutTaker::has_missed(NodeId node, Round cut) const {
  return checkpoints_.find(cut, node) == nullptr &&
         (supervisor_.missed(node, generation_, cut) || checkpoints_.is_spoiled(cut, node));
}

// A node knows of one cut at a time.
void CutTaker::want_next_cut(NodeId node) {
  if (cuts_.empty()) return;
  const std::vector<Round>& take = cuts_[shape_.part[node]].take;
  const auto next = std::ranges::find_if(
      take, [&](Round cut) { return checkpoints_.find(cut, node) == nullptr && !has_missed(node, cut); });
  supervisor_.want_cut(node, next == take.end() ? 0 : *next);
}

Round CutTaker::rewind_point(NodeId node) const {
  return cuts_.empty() ? kForever : shape_.round_at(node, cuts_[shape_.part[node]].held);
}

void CutTaker::keep(const Snapshot& snapshot) {
  checkpoints_.add(snapshot);
  checkpoints_.verify(snapshot.cut, snapshot.node);
  want_next_cut(snapshot.node);
}

std::vector<Round> CutTaker::missed(PartId part, const std::vector<NodeId>& nodes) const {
  std::vector<Round> missed;
  if (cuts_.empty()) return missed;
  for (const Round cut : cuts_[part].take) {
    if (std::ranges::any_of(nodes, [&](NodeId node) { return has_missed(node, cut); })) missed.push_back(cut);
  }
  return missed;
}

}  // namespace tidelock
