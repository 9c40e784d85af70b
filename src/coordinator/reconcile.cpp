#include "coordinator/reconcile.hpp"

#include <fmt/format.h>

#include <set>

#include "cluster/versions.hpp"

namespace tidelock {
namespace {

constexpr Incarnation kRestarted = 0;          // No process has it.
constexpr std::uint32_t kEpochLeap = 1 << 14;  // More than machines that are absent can have used.

void fence(Tail& tail) {
  tail.recovered = true;
  if (tail.state != TailState::idle) tail.state = TailState::sealing;
  for (Member& member : tail.ensemble.members) {
    if (tail.writers.size() < tail.ensemble.members.size()) tail.writers.push_back(member.incarnation);
    member.incarnation = kRestarted;
  }
  tail.copy = {};
}

bool is_unknown_tail(const LogLayout& log, const Plan& to) {
  return log.is_feed && log.tail.state != TailState::idle && !to.seen.includes(log.tail.opened.in);
}

// Whether its tail begins, or has been trimmed, beyond all that is known of the other's, or is a later one that begins
// there.
bool is_further(const Plan& one, const Plan& other, LogId log) {
  const auto is_news = [log](const Plan& of, const Plan& to) {
    return of.logs[log].tail.state != TailState::idle && !to.seen.includes(of.logs[log].tail.opened.in);
  };
  const Tail& tail = one.logs[log].tail;
  const Tail& theirs = other.logs[log].tail;
  const bool has_sealed_theirs = theirs.state != TailState::idle && theirs.epoch != tail.epoch;
  const bool is_later = !is_news(other, one) && (is_news(one, other) || has_sealed_theirs);
  if (tail.epoch != theirs.epoch && one.logs[log].trimmed > other.logs[log].written_end()) return true;
  return tail.first > other.logs[log].written_end() || (tail.first == other.logs[log].written_end() && is_later);
}

void absorb_orders(Plan& plan, const Plan& other) {
  const Sequence ended_under = (other.orders > plan.orders ? other : plan).submitted_at;
  if (other.orders > plan.orders) {
    std::tie(plan.state, plan.orders, plan.failure) = std::tie(other.state, other.orders, other.failure);
    plan.halted = true;
  }
  // Only clocks rank two submissions of which neither knew the other, and no round may be deleted on their word.
  const bool are_rivals = !plan.seen.includes(other.submitted_in) && !other.seen.includes(plan.submitted_in);
  const Round least_retain =
      are_rivals || other.submitted_at == plan.submitted_at ? std::max(plan.options.retain, other.options.retain) : 0;
  // Apart from the state, since a stop that was given to a restored etcd carries the options of long ago.
  if (other.submitted_at > plan.submitted_at) {
    std::tie(plan.submission, plan.submitted_at, plan.options, plan.origin_unix_ns) =
        std::tie(other.submission, other.submitted_at, other.options, other.origin_unix_ns);
    plan.submitted_in = other.submitted_in;
    plan.halted = true;
  }
  plan.options.retain = std::max(plan.options.retain, least_retain);
  if (plan.state == RunState::done && ended_under < plan.submitted_at) plan.state = RunState::stopped;
  if (plan.has_started() && plan.state == RunState::starting) plan.state = RunState::running;
  plan.most_rounds = std::max(plan.most_rounds, other.most_rounds);

  // A pin goes only if a version that knew of it has let it go.
  std::erase_if(plan.pins, [&](const auto& pin) {
    const auto theirs = other.pins.find(pin.first);
    return other.seen.includes(pin.second.made) &&
           (theirs == other.pins.end() || theirs->second.made != pin.second.made);
  });
  for (const auto& [name, pin] : other.pins) {
    if (plan.seen.includes(pin.made)) continue;
    const bool is_taken = plan.pins.contains(name) && plan.pins.at(name).span != pin.span;
    plan.pins.try_emplace(is_taken ? fmt::format("{}-{}", name, pin.made.sequence) : name, pin);
  }
}

Round input_trimmed(const Plan& plan) {
  Round sum = 0;
  for (const LogLayout& log : plan.logs) sum += log.is_feed ? log.trimmed : 0;
  return sum;
}

// Status has shown these, and they never go back.
void absorb_counts(Plan& plan, const Plan& other) {
  plan.findings.add(other.findings);
  plan.is_confirmed |= other.is_confirmed;
  if (other.generation > plan.generation) {
    std::tie(plan.generation, plan.cuts) = std::tie(other.generation, other.cuts);
    plan.halted = true;
  }
  plan.processes.resize(std::max(plan.processes.size(), other.processes.size()));
  for (NodeId node = 0; node < other.processes.size(); ++node)
    plan.processes[node] = std::max(plan.processes[node], other.processes[node]);
  plan.peaks.raise_to(other.peaks);
}

// The other version's machines have acted on it: they have trimmed, kept checkpoints for that, and moved copies.
void absorb_housekeeping(Plan& plan, const Plan& other) {
  const auto unite = [](std::vector<Holder>& holders, const std::vector<Holder>& more) {
    for (const Holder& holder : more) {
      if (std::ranges::count(holders, holder) == 0) holders.push_back(holder);
    }
  };
  for (LogId id = 0; id < plan.logs.size(); ++id) {
    LogLayout& log = plan.logs[id];
    const LogLayout& theirs = other.logs[id];
    RoundSet held = theirs.kept({0, kForever});
    for (const auto& [name, pin] : plan.pins) held.add(pin.held);
    const bool same_tail = log.tail.epoch == theirs.tail.epoch && log.tail.state != TailState::idle;
    log.trim(same_tail ? theirs.trimmed : std::min(theirs.trimmed, log.tail.first), held);
    for (Segment& segment : log.sealed) {
      if (const Segment* same = theirs.find_segment(segment.epoch)) unite(segment.holders, same->holders);
    }
    const Segment* sealed_there = log.tail.state == TailState::idle ? nullptr : theirs.find_segment(log.tail.epoch);
    for (const Holder& holder : sealed_there != nullptr ? sealed_there->holders : std::vector<Holder>{}) {
      if (std::ranges::count(log.tail.as_segment().holders, holder) == 0) log.tail.helpers.push_back(holder);
    }
    if (!same_tail) continue;
    unite(log.tail.helpers, theirs.tail.helpers);
    log.tail.seen_end = std::max(log.tail.seen_end, theirs.written_end());
  }
  plan.retained.resize(std::max(plan.retained.size(), other.retained.size()));
  for (std::size_t part = 0; part < other.retained.size(); ++part) {
    std::set<Round> cuts(plan.retained[part].begin(), plan.retained[part].end());
    cuts.insert(other.retained[part].begin(), other.retained[part].end());
    plan.retained[part].assign(cuts.begin(), cuts.end());
  }
}

// Only the members of a tail know that it was written to. If a quorum of them is away, its outputs may come from it.
bool may_have_had_other_input(const Plan& version, const Plan& plan) {
  const auto is_away = [&](const Member& member) { return !plan.machines.at(member.machine).up; };
  return std::ranges::any_of(version.logs, [&](const LogLayout& log) {
    return is_unknown_tail(log, plan) &&
           std::ranges::count_if(log.tail.ensemble.members, is_away) >= log.tail.ensemble.code.w;
  });
}

// Nobody has shown how far the other's tail got. For a feed, a disk that has any of it will say so. An output is made
// again that far.
void leave_behind(LogLayout& log, const LogLayout& theirs, const Versions& seen, Round most_rounds) {
  const Tail& tail = theirs.tail;
  const bool is_unknown = tail.state != TailState::idle && !seen.includes(tail.opened.in);
  if (log.is_feed) {
    if (is_unknown) log.epoch_ends.try_emplace(tail.epoch, EpochEnd{tail.first, true, true});
    for (const auto& [epoch, end] : theirs.epoch_ends) {
      if (!log.has_epoch(epoch)) log.epoch_ends.try_emplace(epoch, EpochEnd{end.round, end.is_provisional, true});
    }
    return;
  }
  std::vector<Abandoned> tails = theirs.abandoned;
  if (is_unknown) tails.push_back({tail.epoch, tail.ensemble, most_rounds});
  if (tail.first > log.tail.first) {
    Abandoned& sealed = tails.emplace_back(Abandoned{tail.epoch, tail.ensemble, tail.first});
    for (Member& member : sealed.ensemble.members) member.disk = 0;  // They cannot speak for earlier epochs.
  }
  for (const Abandoned& old : tails) {
    if (std::ranges::count(log.abandoned, old) == 0) log.abandoned.push_back(old);
  }
}

}  // namespace

void fence(Plan& plan, Sequence at) {
  if (!plan.unproven) plan.served = plan.stamp();
  plan.unproven = plan.state != RunState::deleted;
  plan.fenced_at = at;
  plan.halted = true;
  for (LogLayout& log : plan.logs) {
    fence(log.tail);
    plan.least_epoch_number = std::max(plan.least_epoch_number, number_of(log.tail.epoch) + kEpochLeap);
  }
}

Plan renumbered(const PlanFile& file, ClusterRecord& cluster) {
  const bool is_foreign = cluster.is_established && file.cluster.id != cluster.id;
  std::vector<MachineId> ids;
  for (Machine machine : file.cluster.machines) {
    if (cluster.find_machine(machine.name) == kNoMachine) {
      const auto id = static_cast<MachineId>(cluster.machines.size());
      machine.up = false;
      cluster.machines.push_back(machine);
      const bool is_gone = is_foreign || file.cluster.standing(ids.size()) == Standing::forgotten;
      is_gone ? void(cluster.standings[id] = Standing::forgotten) : void(cluster.unheard[id] = machine.disk);
    }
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
  for (auto& [feed, machine] : plan.standbys) machine = ids[machine];
  for (LogLayout& log : plan.logs) {
    for (Segment& segment : log.sealed) renumber_each(segment.holders);
    for (Abandoned& old : log.abandoned) renumber_each(old.ensemble.members);
    renumber_each(log.tail.ensemble.members);
    renumber_each(log.tail.helpers);
    if (log.tail.successor) renumber_each(log.tail.successor->ensemble.members);
  }
  return plan;
}

Relation relation_of(const Plan& version, const Plan& plan) {
  const bool has_more = has_input_beyond(version, plan);
  if (has_input_beyond(plan, version)) return has_more ? Relation::forked : Relation::behind;
  if (has_more) return Relation::ahead;
  if (plan.seen.includes(version.last_served()) || version.logs.size() < plan.logs.size()) return Relation::behind;
  for (LogId feed = 0; feed < plan.logs.size() && plan.logs[feed].is_feed; ++feed) {
    if (plan.logs[feed].tail.first > version.logs[feed].tail.first) return Relation::behind;
  }
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    if (is_further(version, plan, log) || version.logs[log].trimmed > plan.logs[log].trimmed) return Relation::ahead;
  }
  return version.seen.includes(plan.last_served()) ? Relation::ahead : Relation::behind;
}

bool has_unknown_tail(const Plan& one, const Plan& other) {
  return std::ranges::any_of(one.logs, [&](const LogLayout& log) { return is_unknown_tail(log, other); });
}

void keep_ended_outputs(Plan& version, const std::vector<Round>& seen_ends, const Plan& plan) {
  if (plan.unproven || !plan.ended() || version.logs.size() != plan.logs.size() || has_input_beyond(version, plan))
    return;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const LogLayout& ours = plan.logs[log];
    const bool has_more = std::max(version.logs[log].written_end(), seen_ends[log]) > ours.tail.first;
    if (!ours.is_feed && ours.tail.is_final() && !has_more) version.logs[log] = ours;
  }
}

void absorb(Plan& plan, Plan other, Sequence at) {
  // It may yet turn out to be a fork, whose retention was never meant for these rounds.
  if (has_unknown_tail(other, plan)) other.options.retain = std::max(other.options.retain, plan.options.retain);
  absorb_orders(plan, other);
  if (plan.has_started() && other.logs.size() == plan.logs.size()) {
    absorb_counts(plan, other);
    const bool is_in_doubt = may_have_had_other_input(other, plan);
    for (LogId log = 0; log < plan.logs.size() && !plan.seen.includes(other.last_served()); ++log) {
      // Both computed an output from the same input, and the checkpoints that are left may need the longer one. An open
      // tail may be longer than is known, so a version that has let more input go keeps its own.
      const bool takes_theirs = plan.unproven && !is_in_doubt && !plan.logs[log].is_feed &&
                                is_further(other, plan, log) && input_trimmed(other) >= input_trimmed(plan);
      if (takes_theirs) std::swap(plan.logs[log], other.logs[log]), fence(plan, at);
      leave_behind(plan.logs[log], other.logs[log], takes_theirs ? other.seen : plan.seen, plan.most_rounds);
    }
    if (plan.unproven) absorb_housekeeping(plan, other);
  }
  plan.least_epoch_number = std::max(plan.least_epoch_number, other.least_epoch_number);
  plan.seen.add(other.seen);
}

void overrule(Plan& plan, const Plan& fork) {
  const std::vector<Round> common = common_epochs_end(fork, plan);
  for (LogId feed = 0; feed < common.size() && feed < fork.logs.size(); ++feed) {
    LogLayout& log = plan.logs[feed];
    std::vector<Segment> chain = fork.logs[feed].sealed;
    chain.push_back(fork.logs[feed].tail.as_segment());
    for (const auto& [epoch, end] : fork.logs[feed].epoch_ends) chain.push_back({epoch});
    for (const Segment& segment : chain) {
      if (!log.has_epoch(segment.epoch)) log.epoch_ends.try_emplace(segment.epoch, EpochEnd{common[feed], false, true});
      if (log.epoch_ends.contains(segment.epoch)) log.epoch_ends.at(segment.epoch).is_provisional = false;
    }
  }
  plan.seen.add(fork.seen);
}

Plan as_fork(Plan version, RunId run) {
  version.forked_from = std::exchange(version.run, run);
  version.submitted_at = 0;  // Or it could pass for the latest run.
  version.enter(version.ended() ? version.state : RunState::stopped);
  return version;
}

}  // namespace tidelock
