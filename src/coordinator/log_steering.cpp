#include "coordinator/log_steering.hpp"

#include "coordinator/evidence.hpp"
#include "coordinator/seal.hpp"

namespace tidelock {

LogSteering::LogSteering(Plan& plan, const Graph& graph, const FailureDetector& detector, const Progress& progress)
    : plan_(plan),
      graph_(graph),
      detector_(detector),
      progress_(progress),
      load_(plan.machines.size()),
      evidence_is_in_(all_evidence_is_in(plan, detector)) {
  for (const LogLayout& log : plan.logs) {
    for (const Holder& holder : log.tail.pair) load_[holder.machine] += log.frame_bytes;
  }
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    roomy_ += detector.takes_work(id) && !detector.short_of_disk(id) ? 1 : 0;
  }
}

void LogSteering::open_all(const std::vector<MachineId>& backups) {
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
                          .tail = {.pair = {plan_.holder(head), plan_.holder(backup)}}});
  }
}

// The best live machine that is not taken, or kNoMachine.
MachineId LogSteering::pick(const std::vector<MachineId>& taken, const std::vector<MachineId>& preferred) {
  const auto cost = [&](MachineId id) {
    return std::tuple(detector_.short_of_disk(id), std::ranges::find(preferred, id) - preferred.begin(), load_[id]);
  };
  MachineId best = kNoMachine;
  for (MachineId id = 0; id < plan_.machines.size(); ++id) {
    if (!detector_.takes_work(id) || std::ranges::count(taken, id) > 0) continue;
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
  return plan_.is_present(holder) && !detector_.is_leaving(holder.machine) &&
         !(detector_.short_of_disk(holder.machine) && roomy_ >= 2);
}

// Whether any of them is up, and has yet to say what it makes of the present plan.
bool LogSteering::awaited(const std::vector<MachineId>& machines) const {
  return std::ranges::any_of(machines, [&](MachineId id) { return plan_.machines[id].up && !detector_.current(id); });
}

void LogSteering::steer(LogId log, Remedy remedy) {
  LogLayout& layout = plan_.logs[log];
  std::erase_if(layout.sealed, [&](const Segment& segment) { return segment.rounds.end <= layout.trimmed; });
  layout.lost.remove({0, layout.trimmed});
  layout.suspect.remove({0, layout.trimmed});
  for (Segment& segment : layout.sealed) steer_segment(log, segment);

  Tail& tail = layout.tail;
  if (tail.state != TailState::open) return seal(log, remedy);
  if (!serves(tail.pair[0]) || !serves(tail.pair[1])) {
    tail.state = TailState::sealing;
    return;
  }
  Round only_on_disks = kForever;  // Later rounds cannot have been lost.
  for (const Holder& holder : tail.pair) {
    const Holding* holding = detector_.holding(holder.machine, log);
    if (holding == nullptr) return;
    only_on_disks = std::min({only_on_disks, holding->synced_end, holding->in_memory_from});
  }
  note_losses(log, {tail.epoch, {tail.first, only_on_disks}, tail.holders()});
}

void LogSteering::seal(LogId log, Remedy remedy) {
  LogLayout& layout = plan_.logs[log];
  Tail& tail = layout.tail;
  if (awaited(tail.holders()) || (layout.is_feed && !plan_.can_vouch(tail.pair) && !evidence_is_in_)) return;

  std::array<TailHolder, 2> holders_now;
  for (std::size_t i = 0; i < 2; ++i) {
    const Holder& then = tail.pair[i];
    const Holder now = plan_.holder(then.machine);
    const Holding* holding = detector_.holding(then.machine, log);
    if (plan_.machines[then.machine].up && (holding == nullptr || !holding->fenced)) return;  // Still reading its disk.
    if (holding != nullptr && holding->copy_of(tail.epoch) == nullptr) return;
    holders_now[i] = {holding, now.incarnation == then.incarnation, now.disk == then.disk};
  }
  const auto copy = choose_end(layout, holders_now, progress_.committed(log), remedy != Remedy::wait);
  if (!copy) {
    tail.state = TailState::sealing;
    return;
  }
  if (tail.state != TailState::copying || !serves(tail.next[0]) || !serves(tail.next[1])) tail.next = pick_pair(log);
  // The next pair fetches only what the plan lists, so that must include all that is waited for below.
  if (tail.state != TailState::copying || tail.copy.end != copy->end || copy->first < tail.copy.first)
    tail.copy = *copy;
  tail.state = TailState::copying;
  const auto has_copy = [&](const Holder& holder) {
    const RoundSet* rounds = detector_.copy_on(holder.machine, log, tail.epoch);
    return copy->empty() || (rounds != nullptr && rounds->covers(*copy));
  };
  if (!std::ranges::all_of(tail.next, has_copy)) return;

  // Listing a next pair that has none of it would make a replay wait for copies that cannot come.
  std::vector holders{tail.pair[0].machine, tail.pair[1].machine};
  if (plan_.any_up(holders)) holders = tail.holders();
  if (copy->end > tail.first) layout.sealed.push_back({tail.epoch, {tail.first, copy->end}, holders});
  if (remedy == Remedy::catch_up && !choose_end(layout, holders_now, progress_.committed(log), false)) {
    layout.abandoned.push_back({tail.epoch, tail.pair, plan_.options.rounds});
  }
  tail = {.epoch = tail.epoch + 1, .first = copy->end, .pair = tail.next};
}

void LogSteering::steer_segment(LogId log, Segment& segment) {
  if (awaited(segment.holders)) return;
  const Rounds kept = segment.rounds.within({plan_.logs[log].trimmed, kForever});
  std::vector<MachineId> whole;
  RoundSet anywhere;
  std::size_t able = 0;
  for (const MachineId machine : segment.holders) {
    const RoundSet* rounds = detector_.copy_on(machine, log, segment.epoch);
    if (rounds != nullptr) anywhere.add(*rounds);
    if (detector_.is_leaving(machine)) continue;
    const bool is_whole = rounds != nullptr && rounds->covers(kept);
    if (is_whole) whole.push_back(machine);
    able += is_whole || (plan_.machines[machine].up && !detector_.short_of_disk(machine)) ? 1 : 0;
  }
  if (!anywhere.covers(kept) && recall_holder(log, segment, anywhere.missing(kept))) return;
  note_losses(log, segment);
  if (whole.size() >= 2) {
    // Only now is a holder that is down forgotten: until here, it may have had the only sound copy of some round.
    segment.holders = {whole[0], whole[1]};
  } else if (able < 2 && plan_.any_up(segment.holders)) {
    const MachineId extra = pick(segment.holders, plan_.logs[log].tail.holders());
    if (extra != kNoMachine && !detector_.short_of_disk(extra)) segment.holders.push_back(extra);
  }
}

// Lists a former holder again, if it has kept some of the rounds that are wanted.
bool LogSteering::recall_holder(LogId log, Segment& segment, const RoundSet& wanted) const {
  for (MachineId id = 0; id < plan_.machines.size(); ++id) {
    const RoundSet* copy = detector_.copy_on(id, log, segment.epoch);
    const auto helps = [&](Rounds run) { return copy->next(run.first) < run.end; };
    if (copy == nullptr || std::ranges::none_of(wanted.runs(), helps)) continue;
    segment.holders.push_back(id);
    return true;
  }
  return false;
}

void LogSteering::note_losses(LogId log, const Segment& segment) {
  LogLayout& layout = plan_.logs[log];
  RoundSet anywhere;
  bool all_answered = true;
  for (const MachineId machine : segment.holders) {
    const RoundSet* rounds = detector_.copy_on(machine, log, segment.epoch);
    all_answered &= rounds != nullptr;
    if (rounds != nullptr) anywhere.add(*rounds);
  }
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
