#include "cluster/invariants.hpp"

#include <set>

namespace tidelock {
namespace {

// The segments have every round that is kept, up to the tail, in rising epochs.
void check_chain(const LogLayout& log) {
  for (std::size_t i = 0; i < log.sealed.size(); ++i) {
    const Segment& segment = log.sealed[i];
    const bool last = i + 1 == log.sealed.size();
    TL_ASSERT(!segment.rounds.empty() && segment.holders.size() >= 2);
    const Rounds gap{segment.rounds.end, last ? log.tail.first : log.sealed[i + 1].rounds.first};
    TL_ASSERT(gap.first <= gap.end && log.kept(gap).empty());
    TL_ASSERT(segment.epoch < (last ? log.tail.epoch : log.sealed[i + 1].epoch));
  }
  TL_ASSERT(log.borrowed ||
            log.kept({0, log.sealed.empty() ? log.tail.first : log.sealed.front().rounds.first}).empty());
  TL_ASSERT(log.pinned.end() <= log.trimmed && (!log.borrowed || log.tail.state == TailState::idle));
  const std::vector<MachineId> members = log.tail.ensemble.machines();
  TL_ASSERT(members.size() >= 2 && std::set(members.begin(), members.end()).size() == log.tail.ensemble.code.n);
  TL_ASSERT(log.is_feed || log.tail.ensemble.code.is_mirror());
  TL_ASSERT(!log.is_feed || log.abandoned.empty());
  TL_ASSERT(!log.is_irreplaceable() || log.recompute.empty());
  if (const auto& next = log.tail.successor)
    TL_ASSERT(next->epoch > log.tail.epoch && next->ensemble.head().machine == log.tail.head());
  TL_ASSERT(log.recompute.end() <= log.tail.first);
}

void check_sequel(const LogLayout& before, const LogLayout& after) {
  if (before.borrowed && after.borrowed) return;  // It has no rounds of its own.
  TL_ASSERT(after.trimmed >= before.trimmed && after.tail.epoch >= before.tail.epoch);
  TL_ASSERT(after.tail.first >= before.tail.first);
  TL_ASSERT(before.kept({0, kForever}).covers(after.pinned));
  // An epoch is opened once, for one ensemble.
  if (after.tail.epoch == before.tail.epoch && before.tail.state != TailState::idle) {
    TL_ASSERT(after.tail.first == before.tail.first && after.tail.ensemble.holders() == before.tail.ensemble.holders());
    TL_ASSERT(after.tail.state != TailState::idle);
    Tail same = before.tail;
    if (!same.successor) same.successor = after.tail.successor;
    TL_ASSERT(after.tail.state != TailState::open || after.tail == same);
  }
  // A sealed segment stays as it is until it has been trimmed.
  for (const Segment& segment : before.sealed) {
    if (after.kept(segment.rounds).empty()) continue;
    const Segment* now = after.find_segment(segment.epoch);
    TL_ASSERT(now != nullptr && now->rounds.first == segment.rounds.first && now->code == segment.code);
    const bool may_grow = !before.is_feed && before.epoch_ends.contains(segment.epoch);  // See take_back_given_up.
    TL_ASSERT(now->rounds.end == segment.rounds.end || (may_grow && now->rounds.end > segment.rounds.end));
  }
}

void check_sequel(const Plan& before, const Plan& after) {
  if (after.state == RunState::deleted) return;
  TL_ASSERT(before.state != RunState::deleted && after.graph == before.graph);
  TL_ASSERT(after.generation >= before.generation && after.orders >= before.orders);
  TL_ASSERT(before.logs.empty() || after.logs.size() == before.logs.size());
  if (after.fenced_at != before.fenced_at) return;  // A version from the disks may have taken its place.
  for (LogId log = 0; log < before.logs.size(); ++log) {
    if (before.logs[log] != after.logs[log]) check_sequel(before.logs[log], after.logs[log]);
  }
}

}  // namespace

void check_sequel(const ClusterMap& before, const ClusterMap& after) {
  TL_ASSERT(after.machines.size() >= before.machines.size());
  for (MachineId id = 0; id < before.machines.size(); ++id)
    TL_ASSERT(after.machines[id].name == before.machines[id].name);
  std::set<std::string> names;
  for (const auto& [run, plan] : after.runs) {
    TL_ASSERT(run != 0 && plan.run == run);
    TL_ASSERT(plan.state == RunState::deleted || names.insert(plan.name).second);
    std::ranges::for_each(plan.logs, check_chain);
    if (const Plan* earlier = before.find(run)) check_sequel(*earlier, plan);
  }
  // A role belongs to a process, and is lost with its share of the run.
  for (const auto& [run, plan] : before.runs) TL_ASSERT(after.runs.contains(run) || plan.is_at_rest());
}

}  // namespace tidelock
