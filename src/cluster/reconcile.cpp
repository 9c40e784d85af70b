#include "cluster/reconcile.hpp"

#include <fmt/format.h>

#include <set>

#include "cluster/versions.hpp"

namespace tidelock {
namespace {

constexpr Incarnation kRestarted = 0;          // No process has it.
constexpr std::uint32_t kEpochLeap = 1 << 14;  // More than machines that are absent can have used.
const Versions kNothing;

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

// Only clocks rank two submissions of which neither knew the other, and no round may be deleted on their word. So a
// retention goes only if a version that knew of it has replaced it, and that version has the same input.
void absorb_retention(Plan& plan, const Plan& other, bool has_same_input) {
  std::vector<Retention> standing = plan.retentions;
  std::erase_if(standing, [&](const Retention& each) {
    return has_same_input && other.seen.includes(each.made) && std::ranges::count(other.retentions, each) == 0;
  });
  for (const Retention& each : other.retentions) {
    if (!plan.seen.includes(each.made) && std::ranges::count(standing, each) == 0) standing.push_back(each);
  }
  if (!standing.empty()) plan.retentions = std::move(standing);
  if (!plan.retentions.empty()) plan.options.retain = std::ranges::max(plan.retentions, {}, &Retention::rounds).rounds;
}

// But for its new pins.
void absorb_orders(Plan& plan, const Plan& other, bool has_same_input) {
  const Sequence ended_under = (other.orders > plan.orders ? other : plan).submitted_at;
  if (other.orders > plan.orders) {
    std::tie(plan.state, plan.orders, plan.failure) = std::tie(other.state, other.orders, other.failure);
    plan.failure_cause = other.failure_cause;
    plan.halt();
  }
  // Apart from the state, since a stop that was given to a restored etcd carries the options of long ago.
  if (other.submitted_at > plan.submitted_at) {
    std::tie(plan.submission, plan.submitted_at, plan.options, plan.origin_unix_ns) =
        std::tie(other.submission, other.submitted_at, other.options, other.origin_unix_ns);
    plan.kept_schedule = other.kept_schedule;
    plan.under_way_since = other.under_way_since;
    plan.submitted_in = std::max(plan.submitted_in, other.submitted_in);
    plan.halt();
  }
  plan.stopped_at = std::max(plan.stopped_at, other.stopped_at);
  absorb_retention(plan, other, has_same_input);
  if (plan.state == RunState::done && ended_under < plan.submitted_at) plan.state = RunState::stopped;
  if (plan.has_started() && plan.state == RunState::starting) plan.state = RunState::running;
  plan.most_rounds = std::max(plan.most_rounds, other.most_rounds);

  // A pin goes only if a version that knew of it has let it go.
  std::erase_if(plan.pins, [&](const auto& pin) {
    const auto theirs = other.pins.find(pin.first);
    return other.seen.includes(pin.second.made) &&
           (theirs == other.pins.end() || theirs->second.made != pin.second.made);
  });
}

void absorb_pins(Plan& plan, const Plan& other) {
  for (const auto& [name, pin] : other.pins) {
    if (plan.seen.includes(pin.made)) continue;
    const bool is_taken = plan.pins.contains(name) && plan.pins.at(name).span != pin.span;
    plan.pins.try_emplace(is_taken ? fmt::format("{}-{}", name, pin.made.sequence) : name, pin);
  }
}

// In any history that it has taken in, since the disks may have obeyed that.
Round input_trimmed(const Plan& plan) {
  Round sum = 0;
  for (const LogLayout& log : plan.logs) sum += log.is_feed ? std::max(log.trimmed, log.reprieved.end()) : 0;
  return sum;
}

// Status has shown these, and they never go back.
void absorb_counts(Plan& plan, const Plan& other) {
  plan.findings.add(other.findings);
  plan.is_confirmed |= other.is_confirmed;
  if (other.generation > plan.generation) {
    std::tie(plan.generation, plan.cuts) = std::tie(other.generation, other.cuts);
    plan.halt();
  }
  plan.processes.resize(std::max(plan.processes.size(), other.processes.size()));
  for (NodeId node = 0; node < other.processes.size(); ++node)
    plan.processes[node] = std::max(plan.processes[node], other.processes[node]);
  plan.peaks.raise_to(other.peaks);
  plan.note_furthest(other.furthest);
  for (const auto& [feed, count] : other.flagged) plan.note_flagged(feed, count);
}

void absorb_trim(Plan& plan, const Plan& other, LogId id) {
  LogLayout& log = plan.logs[id];
  const LogLayout& theirs = other.logs[id];
  RoundSet held = theirs.kept({0, kForever});
  for (const auto& [name, pin] : plan.pins) held.add(pin.held);
  const bool same_tail = log.tail.epoch == theirs.tail.epoch && log.tail.state != TailState::idle;
  const Round unwanted = std::min(theirs.trimmed, retained_against(plan, other, id));
  // An output has the same bytes in any epoch. A feed has them only in the same one, which the other may have sealed.
  Round reached = log.is_feed ? log.tail.first : log.written_end();
  if (const Segment* sealed_there = theirs.find_segment(log.tail.epoch); sealed_there != nullptr)
    reached = std::max(reached, std::min(sealed_there->rounds.end, log.written_end()));
  if (same_tail) reached = kForever;
  const Round end = std::min(unwanted, reached);
  if (end > log.trimmed) log.trimmed_under = theirs.trimmed_under;
  log.trim(end, held);
  log.reprieved.add(theirs.reprieved.within({0, reached}));
  log.reprieved.add(theirs.pinned.missing(log.kept({end, std::min(theirs.trimmed, reached)})));
}

// A plan that has gone on keeps its input, since it may have let go of the checkpoint that stood in for that.
void absorb_trims_of_outputs(Plan& plan, const Plan& other) {
  for (LogId id = 0; id < plan.logs.size(); ++id) {
    if (!plan.logs[id].is_feed && other.logs[id].trimmed > plan.logs[id].trimmed) absorb_trim(plan, other, id);
  }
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
    absorb_trim(plan, other, id);
    const bool same_tail = log.tail.epoch == theirs.tail.epoch && log.tail.state != TailState::idle;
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

// Only the members of a tail know how far it was written. If a quorum of them is away, so may all be that know.
bool is_out_of_sight(const Tail& tail, const Plan& plan) {
  const auto is_away = [&](const Member& member) { return !plan.machines.at(member.machine).up; };
  return tail.state != TailState::idle && std::ranges::count_if(tail.ensemble.members, is_away) >= tail.ensemble.code.w;
}

// Then its outputs may come from that input.
bool may_have_had_other_input(const Plan& version, const Plan& plan) {
  return std::ranges::any_of(version.logs, [&](const LogLayout& log) {
    return is_unknown_tail(log, plan) && is_out_of_sight(log.tail, plan);
  });
}

// Both computed an output from the same input, and the checkpoints that are left may need the longer one. While the
// plan's may be longer than is known, a plan that has let more input go keeps its own.
bool has_better_output(const Plan& other, const Plan& plan, LogId log) {
  const LogLayout& ours = plan.logs[log];
  const LogLayout& theirs = other.logs[log];
  const bool is_longer = theirs.written_end() > ours.written_end() &&
                         (theirs.tail.epoch != ours.tail.epoch || ours.tail.state == TailState::idle);
  return (is_longer || is_further(other, plan, log)) &&
         theirs.kept({0, kForever}).covers(held_against(plan, other, log)) &&
         (input_trimmed(other) >= input_trimmed(plan) || !is_out_of_sight(ours.tail, plan));
}

// Whether the members of every epoch that may go beyond this feed's end have shown the other version where it ends.
bool has_shown_end(const LogLayout& theirs, const LogLayout& feed) {
  return !theirs.end_is_guessed && std::ranges::all_of(feed.epoch_ends, [&](const auto& each) {
    const auto& [epoch, end] = each;
    const auto shown = theirs.epoch_ends.find(epoch);
    return !end.is_provisional || end.is_foreign || end.round < feed.tail.first ||
           theirs.find_segment(epoch) != nullptr || (shown != theirs.epoch_ends.end() && !shown->second.is_foreign);
  });
}

// Nobody has shown how far the other's tail got. For a feed, a disk that has any of it will say so. An output is made
// again that far.
void leave_behind(LogLayout& log, const LogLayout& theirs, const Versions& seen, Round most_rounds) {
  const Tail& tail = theirs.tail;
  const bool is_unknown = tail.state != TailState::idle && !seen.includes(tail.opened.in);
  if (log.is_feed) {
    if (is_unknown) log.epoch_ends.try_emplace(tail.epoch, EpochEnd{tail.first, true, true});
    log.tail.loss_is_accepted |= tail.loss_is_accepted && tail.epoch == log.tail.epoch;
    for (const auto& [epoch, end] : theirs.epoch_ends) {
      log.tail.loss_is_accepted |= !end.guessed_from.empty() && epoch == log.tail.epoch && log.has_epoch(epoch);
      if (!log.has_epoch(epoch)) log.epoch_ends.try_emplace(epoch, EpochEnd{end.round, end.is_provisional, true});
    }
    return;
  }
  std::vector<Abandoned> tails = theirs.abandoned;
  if (is_unknown) tails.push_back({tail.epoch, tail.ensemble, most_rounds});
  for (const Abandoned& old : tails) {
    if (std::ranges::count(log.abandoned, old) == 0) log.abandoned.push_back(old);
  }
  if (tail.first > log.tail.first) log.owe(tail.epoch, tail.ensemble, tail.first);
}

}  // namespace

void fence(Plan& plan, Sequence at) {
  if (!plan.unproven) plan.served = plan.stamp();
  plan.unproven = plan.state != RunState::deleted;
  plan.fenced_at = at;
  plan.halt();
  for (LogLayout& log : plan.logs) {
    fence(log.tail);
    log.returned.reset();  // The disk will offer them again.
    log.owed_end = 0;      // Until the feeds have been sealed.
    plan.least_epoch_number = std::max(plan.least_epoch_number, number_of(log.tail.epoch) + kEpochLeap);
  }
}

void note_switch(Plan& plan, const Plan& older, Sequence at) {
  plan.as_host.unexplained_switch = std::max(plan.unexplained_switch(), older.unexplained_switch());
  plan.as_host.rivals.insert(older.as_host.rivals.begin(), older.as_host.rivals.end());
  plan.switched_at = at;
}

Plan renumbered(const PlanFile& file, ClusterRecord& cluster) {
  const bool is_foreign = cluster.is_established && file.cluster.id != cluster.id;
  std::vector<MachineId> ids;
  for (Machine machine : file.cluster.machines) {
    if (cluster.find_machine(machine.name) == kNoMachine) {
      const auto id = static_cast<MachineId>(cluster.machines.size());
      machine.up = false;
      machine.address.clear();  // If the disks are copies, the original may be there.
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
  plan.may_lack_graph = false;
  renumber(plan.placement);
  renumber(plan.home);
  for (const auto& [machine, seconds] : std::exchange(plan.backlog_s, {})) plan.backlog_s[ids[machine]] = seconds;
  const auto renumber_by_feed = [&](auto& lists) {
    for (auto& [feed, list] : lists) {
      for (const auto& [machine, entry] : std::exchange(list, {})) list[ids[machine]] = entry;
    }
  };
  renumber_by_feed(plan.listed);
  renumber_by_feed(plan.sample_holders);
  for (LogLayout& log : plan.logs) {
    for (Segment& segment : log.sealed) renumber_each(segment.holders);
    for (Abandoned& old : log.abandoned) renumber_each(old.ensemble.members);
    renumber_each(log.tail.ensemble.members);
    renumber_each(log.tail.helpers);
    if (log.returned) renumber_each(log.returned->holders);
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

bool extend_feeds(Plan& plan, const Plan& version, Sequence at) {
  if (!plan.unproven || !plan.seen.includes(version.last_served()) || version.logs.size() != plan.logs.size())
    return false;
  Plan extended = plan;
  for (LogId feed = 0; feed < plan.logs.size(); ++feed) {
    if (!has_input_beyond(version, plan, feed)) continue;
    if (!plan.logs[feed].is_feed) return false;
    const auto end = plan.logs[feed].epoch_ends.find(version.logs[feed].tail.epoch);
    if (has_input_beyond(plan, version, feed) || (end != plan.logs[feed].epoch_ends.end() && end->second.is_foreign))
      return false;
    leave_behind(extended.logs[feed] = version.logs[feed], plan.logs[feed], version.seen, plan.most_rounds);
  }
  fence(extended, at);
  absorb_housekeeping(extended, plan);
  plan = std::move(extended);
  return true;
}

void absorb(Plan& plan, Plan other, Sequence at) {
  // It may yet turn out to be a fork, whose retention was never meant for these rounds.
  absorb_orders(plan, other, !has_unknown_tail(other, plan));
  absorb_pins(plan, other);
  if (plan.has_started() && other.logs.size() == plan.logs.size()) {
    absorb_counts(plan, other);
    const bool is_in_doubt = may_have_had_other_input(other, plan);
    // The other follows from the plan, but has sealed its feeds too early, and so perhaps its outputs too.
    const bool was_cut_short = other.seen.includes(plan.last_served()) && has_input_beyond(plan, other);
    for (LogId log = 0; log < plan.logs.size() && !plan.seen.includes(other.last_served()); ++log) {
      if (plan.logs[log].end_is_guessed && has_shown_end(other.logs[log], plan.logs[log]))
        plan.logs[log].end_is_guessed = false;
      const bool takes_theirs =
          plan.unproven && !is_in_doubt && !plan.logs[log].is_feed && has_better_output(other, plan, log);
      if (takes_theirs) {
        absorb_trim(other, plan, log);  // While each trim is still with the orders that it was made under.
        std::swap(plan.logs[log], other.logs[log]);
        fence(plan, at);
      }
      const Versions& seen = !takes_theirs ? plan.seen : was_cut_short ? kNothing : other.seen;
      leave_behind(plan.logs[log], other.logs[log], seen, plan.most_rounds);
      if (plan.options.guest && !plan.logs[log].is_feed && other.logs[log].tail.state != TailState::idle &&
          other.logs[log].tail.epoch != plan.logs[log].tail.epoch)
        plan.as_guest.foreign_tails[log].insert(other.logs[log].tail.epoch);
    }
    if (!plan.seen.includes(other.stamp())) plan.as_host.rivals.merge(other.as_host.rivals);
    plan.unproven ? absorb_housekeeping(plan, other) : absorb_trims_of_outputs(plan, other);
  }
  plan.least_epoch_number = std::max(plan.least_epoch_number, other.least_epoch_number);
  plan.trimmed_under = std::min(plan.trimmed_under, other.trimmed_under);
  plan.seen.add(other.seen);
}

bool stands_in_for(const Plan& merged, const Plan& version, const Plan& other) {
  if (version.logs.size() != other.logs.size()) return true;
  // Without all of its input, output is sure to be made again only by a run that has shown that it can go on.
  const bool may_be_stranded =
      merged.unproven && input_trimmed(merged) > 0 && !other.seen.includes(version.last_served());
  for (LogId id = 0; id < version.logs.size(); ++id) {
    const LogLayout& log = version.logs[id];
    const LogLayout& left = merged.logs[id];
    if (!left.kept({0, kForever}).covers(held_against(version, other, id))) return false;
    if (log.is_feed || !may_be_stranded || log.tail.epoch == left.tail.epoch) continue;
    const bool may_hide_more = !other.seen.includes(log.tail.opened.in) && is_out_of_sight(log.tail, merged);
    if (may_hide_more || log.written_end() > left.written_end()) return false;
  }
  return true;
}

std::optional<Plan> joined(const Plan& plan, const Plan& version, Relation relation, Sequence at) {
  Plan merged = relation == Relation::behind ? plan : version;
  if (relation == Relation::behind) {
    absorb(merged, version, at);
  } else {
    Plan older = plan;
    fence(merged, at);
    fence(older, at);
    std::tie(merged.run, merged.name, merged.forked_from) = std::tie(older.run, older.name, older.forked_from);
    note_switch(merged, older, version.seen.includes(older.served) ? older.switched_at : at);
    absorb(merged, std::move(older), at);
  }
  if (!stands_in_for(merged, version, plan) || !stands_in_for(merged, plan, version)) return std::nullopt;
  return merged;
}

bool have_same_input(const Plan& version, const Plan& plan) {
  const auto ends_alike = [](const LogLayout& one, const LogLayout& other) {
    return !one.is_feed || one.tail.first == other.tail.first;
  };
  return !has_input_beyond(version, plan) && !has_input_beyond(plan, version) &&
         !plan.seen.includes(version.last_served()) && std::ranges::equal(version.logs, plan.logs, ends_alike);
}

void absorb_orders_of_fork(Plan& plan, Plan fork) {
  if (fork.state == RunState::done || fork.failed()) {  // Nobody ordered that.
    std::tie(fork.state, fork.orders) = fork.is_told_to_stop() ? std::pair(RunState::stopped, fork.stopped_at)
                                                               : std::pair(RunState::running, fork.submitted_at);
    fork.failure.clear();
  }
  absorb_orders(plan, fork, false);
  // A pin was given to the run, so it holds whatever the run still has of its span, or will have.
  Round first = 0;
  for (const LogLayout& log : plan.logs) first = std::max(first, log.trimmed);
  const auto is_kept = [&](Rounds rounds) {
    return std::ranges::all_of(plan.logs, [&](const LogLayout& log) { return log.keeps(rounds); });
  };
  for (auto& [name, pin] : fork.pins) {
    const bool is_whole = is_kept(pin.span);
    if (!is_whole) pin.span.first = first;
    const auto is_left = [&, &pin = pin](const LogLayout& log) {
      return log.keeps(log.is_feed ? pin.held : pin.held.within({pin.span.first, kForever}));
    };
    if (!is_whole || !std::ranges::all_of(plan.logs, is_left))
      pin.held.first = std::min(first, pin.span.first), pin.cut.reset();
  }
  std::erase_if(fork.pins, [&](const auto& entry) {
    const Pin& pin = entry.second;
    const auto is_the_same = [&](const auto& own) {
      return own.second.made == pin.made && own.first.starts_with(entry.first);
    };
    return pin.leased || pin.span.empty() || std::ranges::any_of(plan.pins, is_the_same);
  });
  absorb_pins(plan, fork);
}

void owe_outputs_of_fork(Plan& plan, const Plan& fork) {
  if (fork.logs.size() != plan.logs.size() || has_input_beyond(fork, plan)) return;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const LogLayout& theirs = fork.logs[log];
    if (!theirs.is_feed && theirs.written_end() > plan.logs[log].tail.first)
      plan.logs[log].owe(theirs.tail.epoch, theirs.tail.ensemble, theirs.written_end());
  }
}

void absorb_redundant_fork(Plan& plan, const Plan& fork) {
  absorb_retention(plan, fork, true);
  for (LogId feed = 0; feed < plan.logs.size(); ++feed) {
    const LogLayout& shown = fork.logs[feed];
    const auto is_shown = [&](const auto& end) {
      return !end.second.is_provisional || end.second.is_foreign || shown.epoch_ends.contains(end.first) ||
             shown.has_epoch(end.first);
    };
    LogLayout& log = plan.logs[feed];
    if (!shown.end_is_guessed && std::ranges::all_of(log.epoch_ends, is_shown)) log.end_is_guessed = false;
  }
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
      if (!log.epoch_ends.contains(segment.epoch)) continue;
      log.epoch_ends.at(segment.epoch).is_provisional = false;
      log.epoch_ends.at(segment.epoch).heard = 0;
      log.epoch_ends.at(segment.epoch).guessed_from.clear();
    }
  }
  std::erase_if(plan.as_guest.cuts, [&](const InputCut& cut) { return !fork.seen.includes(cut.noted_in); });
  for (auto& [output, epochs] : plan.as_guest.foreign_tails) {
    if (output < fork.logs.size())
      std::erase_if(epochs, [&log = fork.logs[output]](Epoch epoch) { return log.has_epoch(epoch); });
  }
  plan.seen.add(fork.seen);
}

Plan as_fork(Plan version, RunId run) {
  version.forked_from = std::exchange(version.run, run);
  version.submitted_at = 0;  // Or it could pass for the latest run.
  version.stopped_at = 0;
  version.enter(once_stopped(version.state));
  return version;
}

}  // namespace tidelock
