#include "coordinator/merge.hpp"
#include <set>

namespace tidelock {
namespace {
constexpr Incarnation kRestarted = 0;  // No process has it.

void fence(Tail& tail) {
  if (tail.recovered == Recovered::no)
    tail.recovered = tail.state == TailState::open ? Recovered::open : Recovered::fenced;
  if (tail.state != TailState::idle) tail.state = TailState::sealing;
  for (Member& member : tail.ensemble.members) {
    if (tail.writers.size() < tail.ensemble.members.size()) tail.writers.push_back(member.incarnation);
    member.incarnation = kRestarted;
  }
  tail.copy = {};
}

void unite(std::vector<Holder>& holders, const std::vector<Holder>& more) {
  for (const Holder& holder : more) {
    if (std::ranges::count(holders, holder) == 0) holders.push_back(holder);
  }
}

void merge(LogLayout& log, LogLayout other) {
  if (log.tail.recovered == Recovered::no) return;  // It has gone on since the recovery.
  // An idle tail has the number of the epoch that will follow it.
  const auto age = [](const Tail& tail) { return std::pair(tail.epoch, tail.state != TailState::idle); };
  if (age(other.tail) > age(log.tail)) std::swap(log, other);
  if (age(other.tail) == age(log.tail)) {
    log.tail.recovered = std::max(log.tail.recovered, other.tail.recovered);
    unite(log.tail.helpers, other.tail.helpers);
    log.tail.spared_end = std::max(log.tail.spared_end, other.tail.spared_end);
  }
  log.trim(other.trimmed, other.kept({0, kForever}));
  // Which of the two lists is the later cannot be told. Repair soon finds who really has the rounds.
  for (Segment& segment : log.sealed) {
    if (const Segment* same = other.find_segment(segment.epoch)) unite(segment.holders, same->holders);
  }
}

}  // namespace

void fence(Plan& plan, Sequence recovered_at) {
  plan.fenced_at = recovered_at;
  plan.merged.clear();
  plan.halted = true;
  for (LogLayout& log : plan.logs) fence(log.tail);
}

Plan renumbered(const PlanFile& file, ClusterRecord& cluster) {
  std::vector<MachineId> ids;
  for (Machine machine : file.cluster.machines) {
    machine.up = false;
    if (cluster.find_machine(machine.name) == kNoMachine) cluster.machines.push_back(machine);
    ids.push_back(cluster.find_machine(machine.name));
  }
  const auto renumber = [&](std::vector<MachineId>& list) {
    for (MachineId& id : list) id = ids[id];
  };
  const auto renumber_each = [&](auto& list) {
    for (auto& each : list) each.machine = ids[each.machine];
  };
  Plan plan = file.plan;
  plan.machines = cluster.machines;
  renumber(plan.placement);
  renumber(plan.home);
  for (LogLayout& log : plan.logs) {
    for (Segment& segment : log.sealed) renumber_each(segment.holders);
    for (Abandoned& old : log.abandoned) renumber_each(old.ensemble.members);
    renumber_each(log.tail.ensemble.members);
    renumber_each(log.tail.helpers);
  }
  return plan;
}

void merge(Plan& plan, const Plan& other) {
  TL_ASSERT(plan.run == other.run && plan.fenced_at == other.fenced_at);
  if (plan.state == RunState::deleted || other.state == RunState::deleted) return void(plan = plan.tombstone());
  if (other.orders > plan.orders) {
    std::tie(plan.state, plan.orders, plan.failure) = std::tie(other.state, other.orders, other.failure);
    plan.halted = true;
  }
  // Apart from the state, since a stop that was given to a restored etcd carries the options of long ago.
  if (other.submitted_at > plan.submitted_at) {
    std::tie(plan.submission, plan.submitted_at, plan.options, plan.origin_unix_ns) =
        std::tie(other.submission, other.submitted_at, other.options, other.origin_unix_ns);
    plan.halted = true;
  }
  plan.most_rounds = std::max(plan.most_rounds, other.most_rounds);
  if (other.pinned_at > plan.pinned_at) std::tie(plan.pins, plan.pinned_at) = std::tie(other.pins, other.pinned_at);
  plan.findings.add(other.findings);
  if (other.has_started() && (!plan.has_started() || other.generation > plan.generation)) {
    std::tie(plan.generation, plan.placement, plan.home) = std::tie(other.generation, other.placement, other.home);
    std::tie(plan.cuts, plan.stride) = std::tie(other.cuts, other.stride);
    plan.halted = true;
  }
  plan.processes.resize(std::max(plan.processes.size(), other.processes.size()));
  for (NodeId node = 0; node < other.processes.size(); ++node)
    plan.processes[node] = std::max(plan.processes[node], other.processes[node]);
  for (const auto& [link, peak] : other.peaks) plan.peaks[link] = std::max(plan.peaks[link], peak);
  if (plan.has_started() && plan.state == RunState::starting) plan.state = RunState::running;
  plan.retained.resize(std::max(plan.retained.size(), other.retained.size()));
  for (std::size_t part = 0; part < other.retained.size(); ++part) {
    std::set<Round> cuts(plan.retained[part].begin(), plan.retained[part].end());
    cuts.insert(other.retained[part].begin(), other.retained[part].end());
    plan.retained[part].assign(cuts.begin(), cuts.end());
  }
  if (plan.logs.empty()) plan.logs = other.logs;
  for (LogId log = 0; log < std::min(plan.logs.size(), other.logs.size()); ++log)
    merge(plan.logs[log], other.logs[log]);
}

}  // namespace tidelock
