#include "coordinator/log_steering.hpp"

#include "coordinator/evidence.hpp"
#include "coordinator/seal.hpp"

namespace tidelock {

namespace {
bool gives_up_waiting(Remedy remedy) { return remedy == Remedy::catch_up || remedy == Remedy::accept_loss; }
}  // namespace

std::vector<Release> releases_for(MachineId machine, const Plan& plan, const RunReports& reports) {
  std::vector<Release> releases;
  if (reports.current(machine) == nullptr || !plan.has_started()) return releases;
  for (const Holding& holding : reports.current(machine)->holdings) {
    const LogLayout& log = plan.logs[holding.log];
    for (const EpochCopy& copy : holding.copies) {
      const Segment* segment = log.find_segment(copy.epoch);
      if (segment == nullptr || std::ranges::count(segment->holders, machine) > 0) continue;
      const auto is_whole = [&](MachineId holder) {
        const RoundSet* rounds = reports.copy_on(holder, holding.log, copy.epoch);
        return rounds != nullptr && rounds->covers(segment->rounds.within({log.trimmed, kForever}));
      };
      if (std::ranges::count_if(segment->holders, is_whole) >= 2) releases.push_back({holding.log, copy.epoch});
    }
  }
  return releases;
}

LogSteering::LogSteering(Plan& plan, const Graph& graph, const RunReports& reports, const Progress& progress)
    : plan_(plan),
      graph_(graph),
      reports_(reports),
      progress_(progress),
      load_(plan.machines.size()),
      evidence_is_in_(all_evidence_is_in(plan, reports)) {
  for (const LogLayout& log : plan.logs) {
    for (const Holder& holder : log.tail.pair) load_[holder.machine] += log.frame_bytes;
  }
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    roomy_ += reports.takes_work(id) && !reports.short_of_disk(id) ? 1 : 0;
  }
}

void LogSteering::create_all(const std::vector<MachineId>& backups) {
  for (LogId log = 0; log < graph_.log_count(); ++log) {
    load_[plan_.placement[graph_.log(log).node]] += graph_.log(log).frame_bytes;
  }
  for (LogId log = 0; log < graph_.log_count(); ++log) {
    const LogSpec& spec = graph_.log(log);
    const MachineId head = plan_.placement[spec.node];
    const MachineId backup = pick({head}, {backups[log]});
    load_[backup] += spec.frame_bytes;
    plan_.logs.push_back({.name = spec.name,
                          .is_feed = graph_.is_feed(log),
                          .frame_bytes = spec.frame_bytes,
                          .tail = {.pair = {plan_.holder(head), plan_.holder(backup)}, .state = TailState::idle}});
    // It may have started once before, on machines that a recovery has not heard.
    if (plan_.submitted_at < plan_.fenced_at) plan_.logs.back().tail.recovered = Recovered::fenced;
  }
}

// The best live machine that is not taken, or kNoMachine.
MachineId LogSteering::pick(const std::vector<MachineId>& taken, const std::vector<MachineId>& preferred) {
  const auto cost = [&](MachineId id) {
    return std::tuple(reports_.short_of_disk(id), std::ranges::find(preferred, id) - preferred.begin(), load_[id]);
  };
  MachineId best = kNoMachine;
  for (MachineId id = 0; id < plan_.machines.size(); ++id) {
    if (!reports_.takes_work(id) || std::ranges::count(taken, id) > 0) continue;
    if (best == kNoMachine || cost(id) < cost(best)) best = id;
  }
  return best;
}

// The old pair has the old rounds already, and a head beside its node saves a trip across the network.
Pair LogSteering::pick_pair(LogId log) {
  const Tail& tail = plan_.logs[log].tail;
  const bool by_choice = serves(tail.pair[0]) && serves(tail.pair[1]);
  const MachineId beside = (by_choice ? plan_.home : plan_.placement)[graph_.log(log).node];
  std::vector preferred{tail.pair[0].machine, tail.pair[1].machine};
  preferred.insert(by_choice ? preferred.begin() : preferred.end(), beside);
  const MachineId first = pick({}, preferred);
  const MachineId second = pick({first}, preferred);
  for (const MachineId id : {first, second}) {
    if (std::ranges::count(tail.pair, id, &Holder::machine) == 0) load_[id] += plan_.logs[log].frame_bytes;
  }
  return second == beside ? Pair{plan_.holder(second), plan_.holder(first)}
                          : Pair{plan_.holder(first), plan_.holder(second)};
}

bool LogSteering::serves(const Holder& holder) const {
  return plan_.is_present(holder) && !reports_.is_leaving(holder.machine) &&
         !(reports_.short_of_disk(holder.machine) && roomy_ >= 2);
}

// Whether any of them is up, and has yet to say what it makes of the present plan.
bool LogSteering::awaited(const std::vector<MachineId>& machines) const {
  return std::ranges::any_of(machines, [&](MachineId id) { return plan_.machines[id].up && !reports_.current(id); });
}

void LogSteering::steer(LogId log, bool wanted, Remedy remedy) {
  LogLayout& layout = plan_.logs[log];
  std::erase_if(layout.sealed, [&](const Segment& segment) { return segment.rounds.end <= layout.trimmed; });
  layout.lost.remove({0, layout.trimmed});
  layout.suspect.remove({0, layout.trimmed});
  for (Segment& segment : layout.sealed) steer_segment(log, segment);

  Tail& tail = layout.tail;
  if (tail.state == TailState::idle) return wake(log, wanted, remedy);
  if (tail.state != TailState::open) return seal(log, wanted, remedy);
  if (!wanted || !serves(tail.pair[0]) || !serves(tail.pair[1])) {
    tail.state = TailState::sealing;
    return;
  }
  Round only_on_disks = kForever;  // Later rounds cannot have been lost.
  for (const Holder& holder : tail.pair) {
    const Holding* holding = reports_.holding(holder.machine, log);
    if (holding == nullptr) return;
    only_on_disks = std::min({only_on_disks, holding->synced_end, holding->in_memory_from});
  }
  note_losses(log, {tail.epoch, {tail.first, only_on_disks}, tail.holders()},
              reports_.rounds_on(tail.holders(), log, tail.epoch));
}

void LogSteering::wake(LogId log, bool wanted, Remedy remedy) {
  Tail& tail = plan_.logs[log].tail;
  if (tail.recovered != Recovered::no) {
    const bool hidden = !reports_.may_hide_end_of(tail).empty();
    if (hidden && !gives_up_waiting(remedy)) return;
    begin_next_epoch(log, tail.first, tail.pair, hidden && remedy == Remedy::catch_up);
  }
  if (!wanted) return;
  if (!serves(tail.pair[0]) || !serves(tail.pair[1])) tail.pair = pick_pair(log);
  tail.state = TailState::open;
}

void LogSteering::seal(LogId log, bool wanted, Remedy remedy) {
  LogLayout& layout = plan_.logs[log];
  Tail& tail = layout.tail;
  if (awaited(tail.holders()) || (layout.is_feed && !plan_.can_vouch(tail.pair) && !evidence_is_in_)) return;
  std::array<TailHolder, 2> pair;
  bool fence_saved = false;
  bool fence_being_saved = false;
  for (std::size_t i = 0; i < 2; ++i) {
    const Holder& then = tail.pair[i];
    const Holder now = plan_.holder(then.machine);
    const Holding* holding = reports_.holding(then.machine, log);
    if (plan_.machines[then.machine].up && (holding == nullptr || !holding->fenced)) return;  // Still reading its disk.
    if (holding != nullptr && holding->copy_of(tail.epoch) == nullptr) return;
    pair[i] = {holding, now.incarnation == then.incarnation, now.disk == then.disk};
    fence_saved |= holding != nullptr && holding->fence_saved;
    fence_being_saved |= holding != nullptr && !reports_.short_of_disk(then.machine);
  }
  if (fence_being_saved && !fence_saved) return;  // A recovery counts on it; see Recovered::open.

  Round committed = progress_.committed(log);
  const bool hidden = !reports_.may_hide_end_of(tail).empty();
  const bool proven = !hidden && choose_end(layout, pair, committed, false);
  if (!proven && !gives_up_waiting(remedy)) {
    tail.state = TailState::sealing;
    if (remedy == Remedy::spare) keep_spare(log);
    return;
  }
  if (!proven) committed = reports_.rounds_on(tail.spares, log, tail.epoch).reach(committed);
  const Rounds copy = choose_end(layout, pair, committed, !proven).value();

  if (tail.state != TailState::copying || !serves(tail.next[0]) || !serves(tail.next[1])) tail.next = pick_pair(log);
  // The next pair fetches only what the plan lists, so that must include all that is waited for below.
  if (tail.state != TailState::copying || tail.copy.end != copy.end || copy.first < tail.copy.first) tail.copy = copy;
  tail.state = TailState::copying;
  const auto has_copy = [&](const Holder& holder) {
    const RoundSet* rounds = reports_.copy_on(holder.machine, log, tail.epoch);
    return copy.empty() || (rounds != nullptr && rounds->covers(copy));
  };
  if (!std::ranges::all_of(tail.next, has_copy)) return;

  // Listing a next pair that has none of it would make a replay wait for copies that cannot come.
  std::vector holders = tail.members();
  holders.insert(holders.end(), tail.spares.begin(), tail.spares.end());
  if (plan_.any_up(holders)) holders = tail.holders();
  if (copy.end > tail.first) layout.sealed.push_back({tail.epoch, {tail.first, copy.end}, holders});
  begin_next_epoch(log, copy.end, tail.next, !proven && remedy == Remedy::catch_up);
  wake(log, wanted, remedy);
}

// With `abandoning`, the old tail may have saved more, which must be made again.
void LogSteering::begin_next_epoch(LogId log, Round first, const Pair& pair, bool abandoning) {
  LogLayout& layout = plan_.logs[log];
  Tail& tail = layout.tail;
  if (abandoning) {
    Abandoned& old = layout.abandoned.emplace_back(Abandoned{tail.epoch, tail.pair, plan_.most_rounds});
    // Its pair cannot say how far some later pair has got.
    if (!reports_.may_hide_end_of(tail).empty()) old.pair[0].disk = old.pair[1].disk = 0;
  }
  // After a recovery it leaps past every epoch that an absent machine may hold.
  const Epoch epoch = std::max(tail.epoch + 1, tail.recovered == Recovered::no ? 0 : plan_.fenced_at);
  tail = {.epoch = epoch, .first = first, .pair = pair, .state = TailState::idle};
}

// A tail may stay closed for days, and what it has must not depend on one disk meanwhile.
void LogSteering::keep_spare(LogId log) {
  Tail& tail = plan_.logs[log].tail;
  tail.spared_end = std::max(tail.spared_end, reports_.rounds_on(tail.holders(), log, tail.epoch).end());
  const Rounds kept = Rounds{tail.first, tail.spared_end}.within({plan_.logs[log].trimmed, kForever});
  const Rounds known = kept.within({0, progress_.committed(log)});
  const auto is_whole = [&](MachineId id) {
    const RoundSet* rounds = reports_.copy_on(id, log, tail.epoch);
    return reports_.takes_work(id) && rounds != nullptr && rounds->covers(known);
  };
  const auto is_able = [&](MachineId id) { return reports_.takes_work(id) && !reports_.short_of_disk(id); };
  const auto copies = std::ranges::count_if(tail.members(), is_whole) + std::ranges::count_if(tail.spares, is_able);
  if (kept.empty() || copies >= 2 || !plan_.any_up(tail.holders())) return;
  const MachineId spare = pick(tail.holders(), {});
  if (spare != kNoMachine && is_able(spare)) tail.spares.push_back(spare);
}

void LogSteering::steer_segment(LogId log, Segment& segment) {
  if (awaited(segment.holders)) return;
  const Rounds kept = segment.rounds.within({plan_.logs[log].trimmed, kForever});
  std::vector<MachineId> whole;
  const RoundSet anywhere = reports_.rounds_on(segment.holders, log, segment.epoch);
  std::size_t able = 0;
  for (const MachineId machine : segment.holders) {
    const RoundSet* rounds = reports_.copy_on(machine, log, segment.epoch);
    if (reports_.is_leaving(machine)) continue;
    const bool is_whole = rounds != nullptr && rounds->covers(kept);
    if (is_whole) whole.push_back(machine);
    able += is_whole || (plan_.machines[machine].up && !reports_.short_of_disk(machine)) ? 1 : 0;
  }
  if (!anywhere.covers(kept) && recall_holder(log, segment, anywhere.missing(kept))) return;
  note_losses(log, segment, anywhere);
  if (whole.size() >= 2) {
    // Only now is a holder that is down forgotten: until here, it may have had the only sound copy of some round.
    segment.holders = {whole[0], whole[1]};
  } else if (able < 2 && plan_.any_up(segment.holders)) {
    const MachineId extra = pick(segment.holders, plan_.logs[log].tail.members());
    if (extra != kNoMachine && !reports_.short_of_disk(extra)) segment.holders.push_back(extra);
  }
}

// Lists a former holder again, if it has kept some of the rounds that are wanted.
bool LogSteering::recall_holder(LogId log, Segment& segment, const RoundSet& wanted) const {
  for (MachineId id = 0; id < plan_.machines.size(); ++id) {
    const RoundSet* copy = reports_.copy_on(id, log, segment.epoch);
    const auto helps = [&](Rounds run) { return copy->overlaps(run); };
    if (copy == nullptr || std::ranges::none_of(wanted.runs(), helps)) continue;
    segment.holders.push_back(id);
    return true;
  }
  return false;
}

void LogSteering::note_losses(LogId log, const Segment& segment, const RoundSet& anywhere) {
  LogLayout& layout = plan_.logs[log];
  const bool all_answered = std::ranges::all_of(
      segment.holders, [&](MachineId id) { return reports_.copy_on(id, log, segment.epoch) != nullptr; });
  const Rounds kept = segment.rounds.within({layout.trimmed, kForever});
  // Reports are from different moments: one holder may have been mended just before the other was damaged.
  const RoundSet missing = all_answered ? anywhere.missing(kept) : RoundSet{};
  for (const Rounds run : missing.runs()) {
    for (const Rounds suspect : layout.suspect.runs()) layout.lost.add(run.within(suspect));
  }
  if (!layout.suspect.empty()) layout.suspect.remove(kept);
  for (const Rounds run : missing.runs()) layout.suspect.add(layout.lost.missing(run));
  if (layout.lost.empty()) return;
  for (const Rounds found : anywhere.runs()) layout.lost.remove(found.within(kept));
}

}  // namespace tidelock
