#include "coordinator/logs/log_steering.hpp"

#include "coordinator/logs/catch_up.hpp"
#include "coordinator/logs/evidence.hpp"

namespace tidelock {
namespace {
bool gives_up_waiting(Remedy remedy) { return remedy == Remedy::catch_up || remedy == Remedy::accept_loss; }

void end_tail(LogLayout& layout, Round end) {
  if (end <= layout.tail.first) return;
  layout.sealed.emplace_back(layout.tail.as_segment()).rounds.end = end;
  layout.last_written = layout.tail.opened;
}

// A process that has had a role in the tail may still have writes on their way, and the others may be fetching.
void note_disks_heard(EpochEnd& end, const Tail& tail, std::span<const Testimony> members) {
  end.heard_end = std::max({end.round, tail.copy.end, tail.spared_end, tail.seen_end});
  for (std::size_t i = 0; i < members.size(); ++i) {
    const Testimony& member = members[i];
    if (member.holding == nullptr) continue;
    end.heard_end =
        std::max(end.heard_end, member.holding->find(tail.epoch, tail.ensemble.code.shard_of(i))->files_end);
    // Also if it has a new disk: the old one may return, and have more than all that were heard.
    if (!member.same_process && !member.outlived_etcd) end.heard |= 1U << i;
  }
}

void note_guess(EpochEnd& end, const Plan& plan, const RunReports& reports, LogId log) {
  const Tail& tail = plan.logs[log].tail;
  for (const Member& member : tail.ensemble.members) end.guessed_from[member.disk] = end.round;
  for (const Holder& holder : tail.as_segment().holders) {
    Round& known = end.guessed_from.try_emplace(plan.machines[holder.machine].disk, end.round).first->second;
    if (reports.copy_on(holder, log, tail.epoch) == nullptr) continue;
    const bool may_be_writing = std::ranges::count(tail.ensemble.members, plan.member(holder.machine)) > 0;
    const Round files_end = reports.holding(holder.machine, log)->find(tail.epoch, holder.shard)->files_end;
    known = may_be_writing ? kForever : std::max({known, files_end, tail.copy.end, tail.spared_end, tail.seen_end});
  }
}

}  // namespace

LogSteering::LogSteering(Plan& plan, const Graph& graph, const RunReports& reports, const Progress& progress,
                         Duration unix_time)
    : plan_(plan),
      graph_(graph),
      reports_(reports),
      progress_(progress),
      ensembles_(plan, graph, reports),
      segments_(plan, reports, ensembles_),
      evidence_is_in_(all_evidence_is_in(plan, reports)),
      now_us_(std::max(unix_time, 0ns) / 1us) {}

void LogSteering::create_all() {
  // A run from before a recovery may have been started already, on disks that have not been heard.
  const bool may_have_begun =
      reports_.may_hide_epochs() && !plan_.options.rerun && reports_.cluster().history.has_lost_term(plan_.first_term);
  const std::vector<bool> is_from_plugin = logs_from_plugins(graph_);
  for (LogId log = 0; log < graph_.log_count(); ++log) {
    const LogSpec& spec = graph_.log(log);
    LogLayout layout{.name = spec.name, .is_feed = graph_.is_feed(log), .frame_bytes = spec.frame_bytes};
    layout.is_from_plugin = is_from_plugin[log];
    layout.tail = {.state = TailState::idle};
    layout.tail.recovered = may_have_begun && !layout.is_feed;
    plan_.logs.push_back(std::move(layout));
  }
  for (const LogId log : heaviest_logs_first(graph_, reports_.workers()))
    plan_.logs[log].tail.ensemble = ensembles_.choose(plan_.logs[log], beside(log));
}

void LogSteering::steer(LogId log, bool wanted, Remedy remedy) {
  LogLayout& layout = plan_.logs[log];
  std::erase_if(layout.sealed, [&](const Segment& segment) { return layout.kept(segment.rounds).empty(); });
  for (RoundSet* rounds : {&layout.lost, &layout.suspect, &layout.recompute})
    *rounds = rounds->within(layout.kept({0, kForever}));
  if (!layout.is_feed) take_back(log);
  for (Segment& segment : layout.sealed) segments_.steer(log, segment);

  if (layout.tail.state == TailState::idle) return wake(log, wanted, remedy);
  layout.tail.state == TailState::open ? watch(log, wanted) : seal(log, wanted, remedy);
}

void LogSteering::renew(LogId log) {
  const LogLayout& layout = plan_.logs[log];
  if (layout.tail.state == TailState::open && !layout.tail.successor && ensembles_.can_open(layout) &&
      !reports_.calling_roll())
    name_successor(log, kNoMachine);
}

void LogSteering::replace(LogId log, std::span<const MachineId> leaving) {
  Tail& tail = plan_.logs[log].tail;
  if (tail.state != TailState::open || tail.successor || !ensembles_.can_open(plan_.logs[log])) return;
  Ensemble ensemble = ensembles_.choose(plan_.logs[log], tail.head(), leaving);
  const auto stays = [&](MachineId id) { return ensemble.includes(id); };
  if (ensemble.head() == tail.ensemble.head() && !std::ranges::all_of(leaving, stays))
    tail.successor = Successor{epoch_numbered(number_of(tail.epoch) + 1), std::move(ensemble)};
}

void LogSteering::take_back(LogId log) {
  take_back_given_up(plan_, reports_, progress_, log);
  std::optional<Segment>& returned = plan_.logs[log].returned;
  if (!returned || !reports_.all_current()) return;
  const Survey survey(plan_, reports_, log, *returned, returned->rounds);
  std::ranges::copy(segments_.recruit(log, *returned, survey), std::back_inserter(returned->holders));
}

void LogSteering::watch(LogId log, bool wanted) {
  Tail& tail = plan_.logs[log].tail;
  const Holding* head = reports_.holding(tail.head(), log);
  // A node that is about to be placed afresh is not worth following.
  const MachineId node = (plan_.halted && !plan_.ended()) || !plan_.expects_more(log) ? tail.head() : beside(log);
  // The head may not have seen the latest plan, but what it says of a quorum's progress is no less true for that.
  std::optional<Holding> word;
  const Holding* last = head != nullptr ? head : reports_.lenient().holding(tail.head(), log);
  if (head == nullptr && last != nullptr) word = {.committed = last->committed, .overdue_end = last->overdue_end};
  if (!wanted || ensembles_.needs_seal(plan_.logs[log], node, word ? &*word : head)) {
    tail.state = TailState::sealing;
    return;
  }
  if (tail.successor && head != nullptr && head->successor_first)
    return switch_to_successor(log, *head->successor_first);
  const MachineId laggard = head != nullptr ? head->laggard : kNoMachine;
  if (!tail.successor && (laggard != kNoMachine || ensembles_.wants_successor(plan_.logs[log])) &&
      !reports_.calling_roll())
    return name_successor(log, laggard);
  Rounds only_on_disks{tail.first, kForever};  // Later rounds cannot have been lost.
  for (const Member& member : tail.ensemble.members) {
    const Holding* holding = reports_.holding(member.machine, log);
    if (holding == nullptr) return;
    only_on_disks.end = std::min({only_on_disks.end, holding->synced_end, holding->in_memory_from});
  }
  if (has_no_damage(log, only_on_disks)) return;
  const Survey survey(plan_, reports_, log, tail.as_segment(), only_on_disks);
  if (plan_.logs[log].is_feed) return segments_.note_losses(log, only_on_disks, survey);
  // Only a sealed segment's rounds are computed again.
  const RoundSet kept = plan_.logs[log].kept(only_on_disks);
  if (survey.all_answered && !survey.coverage.readable().covers(kept)) tail.state = TailState::sealing;
}

// Nearly always so, and far quicker to tell than by a survey.
bool LogSteering::has_no_damage(LogId log, Rounds rounds) const {
  const LogLayout& layout = plan_.logs[log];
  if (!layout.lost.empty() || !layout.suspect.empty()) return false;
  const RoundSet kept = layout.kept(rounds);
  for (std::size_t member = 0; member < layout.tail.ensemble.members.size(); ++member) {
    const RoundSet* copy = reports_.copy_on(layout.tail.ensemble.holder(member), log, layout.tail.epoch);
    if (copy == nullptr || !copy->covers(kept)) return false;
  }
  return true;
}

void LogSteering::name_successor(LogId log, MachineId laggard) {
  Tail& tail = plan_.logs[log].tail;
  if (laggard == tail.head()) laggard = kNoMachine;  // It stays, and its disk begins the successor with no backlog.
  Ensemble ensemble = ensembles_.choose(plan_.logs[log], tail.head(), {&laggard, 1});
  if (ensemble.head() != tail.ensemble.head() || ensemble.includes(laggard))
    return void(tail.state = TailState::sealing);
  tail.successor = Successor{epoch_numbered(number_of(tail.epoch) + 1), std::move(ensemble)};
}

// The head has committed all before `first` in the tail, and commits nothing from there on that the successor lacks.
void LogSteering::switch_to_successor(LogId log, Round first) {
  Tail& tail = plan_.logs[log].tail;
  end_tail(plan_.logs[log], first);
  tail = {.epoch = tail.successor->epoch,
          .first = first,
          .ensemble = tail.successor->ensemble,
          .opened = this_moment(log),
          .predecessor = tail.epoch};
}

// The version that was fed last keeps the name. So within one history the epochs' times never go back, whatever the
// clocks do. An epoch that seemed empty counts, since a disk may have some of it.
EpochStart LogSteering::this_moment(LogId log) const {
  std::uint64_t last = plan_.logs[log].last_written.value_or(EpochStart{}).at;
  for (const LogLayout& each : plan_.logs) last = std::max(last, each.tail.opened.at);
  return {plan_.stamp_at(reports_.cluster().history.next()), std::max({now_us_, plan_.orders, last + 1})};
}

// The first coordinator's epochs are simply counted.
Epoch LogSteering::epoch_numbered(std::uint32_t number) const {
  const std::uint64_t opener = reports_.cluster().history.now().term ^ plan_.first_term;
  return make_epoch(std::max(number, plan_.least_epoch_number), static_cast<std::uint32_t>(opener));
}

void LogSteering::wake(LogId log, bool wanted, Remedy remedy) {
  LogLayout& layout = plan_.logs[log];
  if (layout.tail.recovered) {
    const bool hidden = !reports_.may_hide_end_of(layout.tail).empty();
    if (hidden && !gives_up_waiting(remedy)) return;
    begin_next_epoch(log, layout.tail.first, hidden && remedy == Remedy::catch_up);
  }
  if (!wanted || reports_.calling_roll()) return;  // Until all have called, the cluster seems smaller than it is.
  if (!ensembles_.can_open(layout)) return;
  layout.tail.ensemble = ensembles_.choose(layout, beside(log));
  layout.tail.epoch = epoch_numbered(number_of(layout.tail.epoch));
  layout.tail.opened = this_moment(log);
  layout.tail.state = TailState::open;
}

// Nothing until all that are up have fenced the tail.
std::optional<std::vector<Testimony>> LogSteering::hear_members(LogId log) const {
  const Tail& tail = plan_.logs[log].tail;
  std::vector<Testimony> members;
  for (const Member& then : tail.ensemble.members) {
    const Member now = plan_.member(then.machine);
    const Holding* holding = reports_.holding(then.machine, log);
    const bool has_fenced = holding != nullptr && holding->fenced &&
                            reports_.copy_on(tail.ensemble.holder(members.size()), log, tail.epoch) != nullptr;
    // A head that is left knows the end by itself.
    const bool is_needed = members.empty() || members[0].holding == nullptr || !members[0].same_process;
    if (!has_fenced && plan_.machines[then.machine].up && is_needed) return std::nullopt;
    const bool outlived_etcd = has_fenced && !holding->has_gone_on && members.size() < tail.writers.size() &&
                               tail.writers[members.size()] == now.incarnation;
    members.push_back({has_fenced ? holding : nullptr, now.incarnation == then.incarnation, now.disk == then.disk,
                       outlived_etcd, reports_.cluster().standing(then.machine) == Standing::forgotten});
  }
  return members;
}

// Whether too many members lack a round that is known to be committed.
bool LogSteering::has_an_old_disk(LogId log, std::span<const Testimony> members) const {
  const LogLayout& layout = plan_.logs[log];
  const Tail& tail = layout.tail;
  const Round committed = progress_.committed(log);
  if (plan_.can_vouch(tail.ensemble) || committed <= std::max(tail.first, layout.trimmed)) return false;
  const std::size_t lacking = std::ranges::count_if(members, [&](const Testimony& member) {
    if (member.holding == nullptr) return false;
    RoundSet written = *member.holding->copy_of(tail.epoch, kWhole);
    written.add(member.holding->decayed);
    // Not by its end, which the seal's own copying moves.
    return !written.covers({std::max(tail.first, layout.trimmed), committed});
  });
  return lacking >= tail.ensemble.code.veto();
}

void LogSteering::seal(LogId log, bool wanted, Remedy remedy) {
  LogLayout& layout = plan_.logs[log];
  Tail& tail = layout.tail;
  if (layout.returned && !reports_.all_current()) return;  // Or it would reopen before those rounds could be added.
  const auto members = hear_members(log);
  if (!members || segments_.awaited(tail.helpers) ||
      (layout.is_irreplaceable() && !plan_.can_vouch(tail.ensemble) && !evidence_is_in_))
    return;

  // A disk that only undoes an earlier guess must not hold the feed up.
  if (tail.loss_is_accepted && remedy == Remedy::spare) remedy = Remedy::accept_loss;

  const RoundSet readable = Survey(plan_, reports_, log, tail.as_segment(), {}).coverage.readable();
  std::optional<Rounds> last = choose_end(layout, *members, readable, progress_.committed(log), Trust::none);
  // Where one disk is seen to be old another may be too, and an output need not take that chance.
  const bool doubts_disks =
      !layout.is_irreplaceable() && remedy != Remedy::spare && has_an_old_disk(log, *members) && is_fed(graph_, log);
  const bool proven = last && reports_.may_hide_end_of(tail).empty() && !doubts_disks;
  // The rounds that a seal takes in count as acknowledged from then on.
  const bool lacks_machines = last && !last->empty() && !ensembles_.can_open(layout);
  if ((!proven || lacks_machines) && !gives_up_waiting(remedy)) {
    tail.state = TailState::sealing;
    if (remedy == Remedy::spare) keep_spare(log);
    return;
  }
  const bool is_guessed = !last;
  if (is_guessed) last = choose_end(layout, *members, readable, progress_.committed(log), Trust::operator_);
  if (!last->empty() && !spread(log, *last, remedy)) return;

  end_tail(layout, last->end);
  // Only processes that kept running know the end for certain. Disks may be old.
  if (layout.is_feed && (is_guessed || !plan_.can_vouch(tail.ensemble)))
    layout.epoch_ends[tail.epoch] = {last->end, tail.recovered, false, tail.recovered};
  if (layout.is_feed && !is_guessed && !plan_.can_vouch(tail.ensemble))
    note_disks_heard(layout.epoch_ends.at(tail.epoch), tail, *members);
  if (layout.is_feed && is_guessed) note_guess(layout.epoch_ends.at(tail.epoch), plan_, reports_, log);
  if (!layout.is_feed && proven) {
    EpochEnd end{last->end};
    note_disks_heard(end, tail, *members);
    if (std::ranges::none_of(*members, [](const Testimony& each) { return each.same_process || each.outlived_etcd; }))
      note_word_of_disks(layout, tail.epoch, tail.ensemble.code, end);
  }
  if (!layout.is_feed && !proven && remedy == Remedy::accept_loss && tail.recovered) {
    note_given_up(layout, tail.epoch, last->end);
    if (tail.successor) note_given_up(layout, tail.successor->epoch, last->end);
  }
  // The absent disk may have the successor as its tail. That acknowledged nothing alone, and so ends here too.
  const bool has_heard_enough = tail.recovered && reports_.cluster().disks_missing_since(plan_.served.sequence) < 2;
  if (layout.is_feed && tail.successor && has_heard_enough)
    layout.epoch_ends[tail.successor->epoch] = {last->end, true, false, true};
  // Only after `recover` does a guess bar the run, until every disk has been heard.
  const bool needs_proof = plan_.forked_from != 0 || plan_.served.sequence < reports_.cluster().history.recovered_at;
  layout.end_is_guessed = layout.is_feed && is_guessed && tail.recovered && needs_proof;
  begin_next_epoch(log, last->end, !proven && remedy == Remedy::catch_up, doubts_disks);
  if (!layout.is_feed) take_back(log);
  wake(log, wanted, remedy);
}

// Says whether these rounds of the tail are on enough machines to be acknowledged, and otherwise has them fetched.
bool LogSteering::spread(LogId log, Rounds rounds, Remedy remedy) {
  Tail& tail = plan_.logs[log].tail;
  const Code code = tail.ensemble.code;
  const std::size_t least = remedy == Remedy::accept_loss ? 2 : ensembles_.least_machines(plan_.logs[log]);
  const std::size_t roomy = ensembles_.roomy();
  Survey survey(plan_, reports_, log, tail.as_segment(), rounds);
  // Whole copies do where too few disks have room for enough shards.
  if (!survey.wants_wholes && survey.complete.size() < code.w && least > 2 && least <= roomy && roomy < code.w)
    survey = Survey(plan_, reports_, log, tail.as_segment(), rounds, true);
  const std::size_t k = survey.wants_wholes ? 1 : code.k;
  // As many as the head would have waited for, since etcd may lose this seal and the members be heard again.
  std::size_t spares = code.w - code.k;  // Or a whole rack, which may have more while others are away.
  for (const Holder& holder : survey.complete)
    spares = std::max(spares, reports_.racks().beside(holder.machine, survey.complete, &Holder::machine));
  const std::size_t enough = std::max(k + least - 1, std::min({roomy, k + spares, survey.most}));
  // A recovery must be able to find them, so a helper counts once its own disk says that it is one. So does a
  // member of a former successor, which may have synced them before its disk said that this is the tail.
  const std::size_t complete = std::ranges::count_if(survey.complete, [&](const Holder& holder) {
    return (tail.ensemble.includes(holder.machine) && !tail.predecessor) ||
           reports_.holding(holder.machine, log)->fence_saved || reports_.short_of_disk(holder.machine);
  });
  const bool needs_one_rack =
      reports_.racks().can_lose_one() && !survey.outlasts_a_rack() && remedy != Remedy::accept_loss;
  if (complete >= enough && !needs_one_rack && !reports_.calling_roll()) return true;
  // What has been fetched may yet reach a disk, and must not pass for rounds that the seal did not know of.
  if (rounds.end < tail.copy.end) tail.spared_end = std::max(tail.spared_end, tail.copy.end);
  // They fetch only what the plan lists, so that must include all that is waited for.
  if (tail.state != TailState::copying || tail.copy.end != rounds.end || rounds.first < tail.copy.first)
    tail.copy = rounds;
  tail.state = TailState::copying;
  if (!reports_.calling_roll())
    std::ranges::copy(segments_.recruit(log, tail.as_segment(), survey), std::back_inserter(tail.helpers));
  return false;
}

// A tail may stay closed for days, and what it has must not be left without redundancy meanwhile.
void LogSteering::keep_spare(LogId log) {
  Tail& tail = plan_.logs[log].tail;
  const Survey survey(plan_, reports_, log, tail.as_segment(), {tail.first, tail.spared_end});
  tail.spared_end = std::max(tail.spared_end, survey.coverage.readable().end());
  if (plan_.logs[log].kept({tail.first, tail.spared_end}).empty() || reports_.calling_roll()) return;
  std::ranges::copy(segments_.recruit(log, tail.as_segment(), survey), std::back_inserter(tail.helpers));
}

// With `abandoning`, the old tail may have saved more, which must be made again.
void LogSteering::begin_next_epoch(LogId log, Round first, bool abandoning, bool doubts_disks) {
  LogLayout& layout = plan_.logs[log];
  Tail& tail = layout.tail;
  if (abandoning) {
    const bool hidden = !reports_.may_hide_end_of(tail).empty();
    Abandoned& old =
        layout.abandoned.emplace_back(Abandoned{tail.epoch, tail.ensemble, hidden ? kForever : plan_.most_rounds});
    old.was_idle = tail.state == TailState::idle;
    old.is_recovered = tail.recovered;
    old.was_hidden = hidden;
    old.opened_in = tail.recovered ? 0 : tail.opened.in.sequence;
    // Its members cannot say what they have forgotten.
    for (Member& member : old.ensemble.members) member.disk = doubts_disks ? 0 : member.disk;
  }
  // After a recovery it leaps past every epoch that an absent machine may hold.
  const Epoch last = tail.successor ? tail.successor->epoch : tail.epoch;
  const Epoch epoch = make_epoch(std::max(number_of(last) + 1, plan_.least_epoch_number));
  tail = {.epoch = epoch,
          .first = first,
          .ensemble = tail.ensemble,
          .state = TailState::idle,
          .opened = {.at = tail.opened.at}};
}

}  // namespace tidelock
