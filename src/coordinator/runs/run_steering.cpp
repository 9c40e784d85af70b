#include "coordinator/runs/run_steering.hpp"

#include <fmt/format.h>
#include "cluster/directive.hpp"
#include "cluster/service.hpp"
#include "cluster/speed_trial.hpp"
#include "coordinator/checkpoints/pins.hpp"
#include "coordinator/logs/catch_up.hpp"
#include "coordinator/logs/evidence.hpp"
#include "coordinator/logs/proof.hpp"
#include "coordinator/runs/guests.hpp"
#include "coordinator/runs/reruns.hpp"
#include "coordinator/runs/samples_left.hpp"
#include "coordinator/runs/schedule.hpp"
#include "graph/drawing.hpp"

namespace tidelock {
namespace {

constexpr Duration kFlagCountPeriod = 2s;
constexpr Duration kHolderGrace = 1s;        // Holders that are merely restarting are back by then.
constexpr Duration kWriterGrace = 2s;        // For one that has asked for a feed to be opened, to connect.
constexpr Duration kLastNodesGrace = 300ms;  // For nodes on which the last saved round did not depend.
constexpr Duration kBusyDisk = 100ms;
constexpr Duration kGuestPatience = 2s;
constexpr Duration kStartPatience = 10s;
constexpr Duration kWindUpMemory = 2s;  // Then the submission's client has gone.

// A seal with --accept-loss has left it without the last rounds of an output.
bool is_no_longer_done(const Plan& plan) {
  const auto ends_short = [&](const LogLayout& log) {
    return !log.is_feed && !log.borrowed && log.tail.is_final() && !log.catching_up() &&
           log.tail.first < plan.options.rounds;
  };
  return plan.state == RunState::done && !plan.unproven && std::ranges::any_of(plan.logs, ends_short);
}

// Also for a plan that was stored without the marks, and may have been computing such output again.
void protect_plugins_outputs(Plan& plan, const std::vector<bool>& is_from_plugin) {
  for (LogId id = 0; id < plan.logs.size(); ++id) {
    if (!is_from_plugin[id] || plan.logs[id].borrowed) continue;
    LogLayout& log = plan.logs[id];
    log.is_from_plugin = true;
    log.recompute = {};
    log.owed_end = 0;
    await_abandoned_disks(log);
  }
}

// The agents begin once the map has all the machines that the run waits for.
bool awaits_speed_trials(const Plan& plan, const RunReports& reports) {
  return !machines_to_try(reports.cluster()).empty() && plan.options.is_original() && reports.awaits_speed_trials();
}

// Then its full network is no sickness, and it should lose only what is too much.
bool carries_most_of_its_load(MachineId id, const Demand& demand, const RunReports& reports, const Pace& pace) {
  constexpr double kMost = 0.6;
  if (!reports.speed(id).network_is_full || id >= demand.machines().size() || !pace.is_scheduled()) return false;
  return kMost * pace.scheduled_rate() * demand.whole().capacity(id).wire_ns(demand.whole().load(id)) < 1e9;
}

}  // namespace

RunSteering::RunSteering(Loop& loop, std::shared_ptr<const Graph> graph, Progress progress, LinkCounts links)
    : loop_(loop),
      graph_(std::move(graph)),
      is_from_plugin_(logs_from_plugins(*graph_)),
      expiry_(expiry_of(*graph_, kForever)),
      progress_(std::move(progress)),
      links_(std::move(links)),
      cuts_(loop, graph_),
      recomputation_(loop, graph_),
      senders_(loop, *graph_),
      restarts_(loop, graph_, progress_, links_, cuts_, stretches_, shortages_, pace_),
      trimmer_(*graph_, progress_, cuts_),
      demand_(*graph_) {}

void RunSteering::steer(Plan& plan, const RunReports& reports, const LinkCounts::Heard& links, const Ties& ties,
                        std::optional<Duration> schedule_age) {
  if (plan.options.rerun && !plan.ended()) {
    if (std::string reason = why_rerun_fails(plan, *graph_, cuts_.shape(), ties); !reason.empty()) {
      plan.fail(std::move(reason));
    }
  }
  if (std::exchange(rest_is_for_, plan.options.clock) != plan.options.clock)
    rest_ = Rest(*graph_, cuts_.shape(), rest_is_for_);
  lack_of_room_ = ties.lack_of_room;
  if (plan.unproven) confirm_guesses(plan, reports);
  if (plan.unproven && !ties.closes_feeds && is_end_proven(plan, *graph_, reports)) plan.unproven = false;
  if (plan.state == RunState::starting && !plan.unproven && reports.alive() >= plan.options.machines &&
      reports.workers() >= 2 && lack_of_room_.empty() && !awaits_speed_trials(plan, reports))
    start(plan, reports);
  if (!plan.has_started()) return;
  protect_plugins_outputs(plan, is_from_plugin_);
  if (plan.options.rerun && !plan.ended()) borrow_earlier_input(plan, *graph_, cuts_.shape());
  progress_.update(plan, *graph_, cuts_.shape(), reports);
  if (plan.options.guest) follow_host(plan, *graph_, cuts_.shape(), reports, ties, progress_);
  if (std::string reason = why_rate_is_too_low(plan.options.clock.rate, progress_.front());
      !reason.empty() && !plan.ended()) {
    plan.fail(std::move(reason));
  }
  if (has_outlasted_its_graph(plan)) plan.fail(expiry_->warning);
  links_.update(plan, reports, links);
  weigh_evidence(plan, *graph_, cuts_.shape(), reports, ties.read_by_guests, progress_);
  recall_saved(plan, reports, progress_);
  stretches_.update(plan, *graph_, reports);
  follow_lenders(plan, *graph_, ties);
  cuts_.set_has_input(has_input(plan, ties));
  cuts_.set_mends(recomputation_.mends(plan));
  cuts_.update(plan, reports, progress_, stretches_.shelves(), ties.cuts,
               ties.stretches != nullptr ? ties.stretches->shelves() : std::vector<Shelf>{});
  listeners_.steer(plan, *graph_, reports, progress_, loop_.now());
  if (is_stopping(plan) && listeners_.have_finished(plan, reports)) plan.enter(once_stopped(plan.state));
  plan.sample_holders = sample_holders_now(plan, reports, progress_);
  if (!plan.options.rerun) watch_pace(plan, reports, ties);  // A re-run is held back on purpose.
  if (reports.workers() < 2) return;                         // Nothing can be saved on one machine.

  if (plan.options.guest && ties.host != nullptr)
    past_forced_ends_ = outputs_past_forced_ends(plan, *graph_, *ties.host);
  // An end that was guessed is no ceiling on what was read before.
  follow_catch_up(plan, *graph_, rest_, reports, progress_, schedule_age,
                  past_forced_ends_.empty() ? ties.host : nullptr);
  shortages_.update(plan, reports, loop_.now());
  if (plan.computes() && !shortages_.hopeless().empty()) {
    if (plan.failed()) recomputation_.note_failed_replay();
    plan.fail(shortages_.hopeless());
  }
  const std::pair before(plan.state, plan.orders);
  if (plan.computes()) heed_reports(plan, reports);
  if (has_failed(before.first) && before.second != plan.orders) recomputation_.note_failed_replay();
  if (plan.computes() && progress_.difference) plan.findings.add(*progress_.difference);
  if (is_no_longer_done(plan)) {
    plan.enter(plan.is_told_to_stop() ? RunState::stopped : RunState::running);
    plan.halt();
  }
  if (plan.state == RunState::running && !plan.unproven && finished(plan)) {
    plan.enter(RunState::done);
    note_compared(plan, progress_);
  }
  if (plan.state == RunState::running && plan.computes() && senders_.is_time_to_draw(plan, reports))
    draw_feeds(plan, reports);
  const bool is_balanced = plan.state == RunState::running && !plan.halted && !plan.unproven;
  if (is_balanced && balancer_.placement(plan) != nullptr) move_nodes(plan, *balancer_.placement(plan));
  const Generation generation = plan.generation;
  if (plan.computes()) restarts_.rewind_if_needed(plan, reports);
  if (plan.generation != generation) note_compared(plan, progress_);
  if (!plan.unproven || may_be_mended(plan, *graph_, reports))
    recomputation_.steer(plan, reports, {*graph_, progress_, cuts_, rest_, schedule_age});
  if (plan.options.rerun || plan.options.guest) fail_without_a_start(plan, reports, ties);
  out_of_room_since_ = ties.is_out_of_room ? std::optional(out_of_room_since_.value_or(loop_.now())) : std::nullopt;
  // What is left when it has ended stays put, to be exported. The plan is spared a change for the checkpoints alone.
  const auto gives_up_input = [&] {
    return stays_out_of_room(reports) ||
           (ties.is_out_of_room && !why_it_cannot_resume(plan, *graph_, progress_, cuts_).empty());
  };
  const bool trims = plan.state == RunState::failed_but_logging ? gives_up_input() : !plan.ended();
  const bool has_trimmed =
      trims && !plan.unproven && ties.may_trim &&
      trimmer_.trim(plan, reports, {ties.held, ties.needed_by_guests, ties.is_out_of_room}, loop_.now());
  if (plan.ended() || plan.unproven ? reports.all_in() : has_trimmed) plan.retained = cuts_.retained();
  for (LogId id = 0; id < plan.logs.size(); ++id) {
    LogLayout& log = plan.logs[id];
    if (log.borrowed || log.pinned.empty()) continue;
    log.trim(0, ties.held);
    if (!log.is_feed && !log.lost.empty())
      log.pinned.remove(log.lost.within(lead_ins(plan, cuts_.shape().offset[graph_->log(id).node])));
  }
  if (stretches_.ready() && !plan.pins.empty()) steer_pins(plan, kept(plan), stretches_.safe(), reports.none_missing());
  for (auto& [name, pin] : plan.pins) {
    if (stretches_.ready() && reports.none_missing())
      pin.unrecorded = stretches_.complete().missing(stretches_within(pin, plan));
  }
  if (!plan.computes() && plan.generation > 0 && reports.all_current()) {
    plan.peaks.raise_to(links_.peaks);
    plan.processes = progress_.processes;
    plan.note_furthest(progress_.furthest);
  }
  note_flagged(plan);
  LogSteering logs(plan, *graph_, reports, progress_, loop_.unix_time());
  const bool lacks_evidence = awaits_guests(plan, reports, ties);
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    give_up_forced(plan.logs[log], log);
    if (lacks_evidence && plan.logs[log].tail.state != TailState::open && needs_evidence(plan, plan.logs[log]))
      continue;
    const bool is_closed = ties.closes_logs || (plan.unproven && plan.logs[log].owed_end == 0) ||
                           (ties.closes_feeds && graph_->is_feed(log));
    logs.steer(log, !is_closed && is_wanted(plan, reports, log), remedy_for(plan, reports, log));
  }
  for (const LogId feed : ties.stale_feeds) logs.renew(feed);
  for (const auto& [log, shift] : balancer_.shifts()) {
    if (is_balanced && plan.logs[log].tail.epoch == shift.epoch) logs.replace(log, shift.leaving);
  }
  pressing_repairs_ = logs.pressing_repairs();
}

// The plan is on the disks, so these counts outlast etcd. A dead antenna adds to them in every round, hence the pause.
void RunSteering::note_flagged(Plan& plan) {
  if (plan.flagged != flagged_in_plan_) {
    flagged_in_plan_ = plan.flagged;
    note_flagged_at_ = loop_.now() + kFlagCountPeriod;
  }
  for (LogId log = 0; log < progress_.logs.size() && (!plan.under_way() || loop_.now() >= note_flagged_at_); ++log) {
    const Progress::Mark& mark = progress_.logs[log];
    plan.note_flagged(log, {mark.flagged, mark.epoch, mark.flagged_before});
  }
}

// A guest must not hold a recording up, so its evidence may come only a little later than the run's own.
bool RunSteering::awaits_guests(const Plan& plan, const RunReports& reports, const Ties& ties) {
  if (!ties.awaits_guests) return awaits_guests_since_.reset(), false;
  if (!awaits_guests_since_ && all_evidence_is_in(plan, reports)) awaits_guests_since_ = loop_.now();
  return awaits_guests_since_ && loop_.now() - *awaits_guests_since_ < kGuestPatience;
}

bool RunSteering::stays_out_of_room(const RunReports& reports) const {
  if (!out_of_room_since_) return false;
  bool has_absentees = false;
  for (MachineId id = 0; id < reports.cluster().machines.size(); ++id)
    has_absentees |= is_in_service(reports.cluster(), id) && !(reports.settled(id) && reports.takes_work(id));
  return loop_.now() - *out_of_room_since_ >= (has_absentees ? kRoomPatienceWithAbsentees : kRoomPatience);
}

// All that it could make from here on is flags.
bool RunSteering::has_outlasted_its_graph(const Plan& plan) const {
  if (!expiry_ || plan.state != RunState::running || !plan.options.is_original()) return false;
  for (LogId log = graph_->feeds.size(); log < plan.logs.size(); ++log) {
    if (progress_.committed(log) < expiry_->round) return false;
  }
  return !graph_->outputs.empty() && plan.options.rounds > expiry_->round;
}

bool RunSteering::has_input(const Plan& plan, const Ties& ties) const {
  if (plan.options.rerun) return can_borrow(plan, *graph_, cuts_.shape(), ties);
  return !plan.options.guest || !plan.ended() ||
         (ties.host != nullptr && why_input_is_in_doubt(plan, *ties.host).empty());
}

// A run that borrows its input waits for machines that are away, but not for a checkpoint that no disk has.
std::string RunSteering::why_it_has_no_start(const Plan& plan, const RunReports& reports, const Ties& ties) const {
  bool has_start = true;
  for (PartId part = 0; part < cuts_.shape().parts; ++part) has_start &= cuts_.usable(part).has_value();
  if (has_start || plan.ended() || !(plan.halted || cuts_.wants_rewind())) return {};
  if (plan.options.guest)
    return reports.all_in() ? why_guest_fell_out(plan, *graph_, cuts_, progress_, reports.none_missing()) : "";
  if (ties.stretches == nullptr || !ties.stretches->ready() || !reports.none_missing()) return {};
  return fmt::format("no disk has the checkpoint at round {} any more; try again from an earlier one",
                     plan.options.rerun->cut());
}

void RunSteering::fail_without_a_start(Plan& plan, const RunReports& reports, const Ties& ties) {
  std::string reason = why_it_has_no_start(plan, reports, ties);
  if (reason.empty()) return startless_since_.reset();
  if (!startless_since_) startless_since_ = loop_.now();
  if (loop_.now() - *startless_since_ >= (plan.options.guest ? kHolderGrace : kStartPatience))
    plan.fail(std::move(reason));
}

KeptCheckpoints RunSteering::kept(const Plan& plan) const {
  KeptCheckpoints kept{plan.stride, cuts_.shape().depth(), stretches_.complete(), plan.blank_cut(), cuts_.first(plan)};
  if (!kept.first.empty()) kept.first_outputs = first_output_round(*graph_, cuts_.shape(), kept.first);
  return kept;
}

Round RunSteering::fallback_for(Rounds span, const Plan& plan, bool none_missing) const {
  const CutShape& shape = cuts_.shape();
  if (span.first <= shape.depth()) return kForever;
  const Round latest = span.first - shape.depth();
  const auto has_input = [&](PartId part, Round cut) {
    for (LogId log = 0; graph_->is_feed(log); ++log) {
      if (shape.part[graph_->log(log).node] == part && !plan.logs[log].keeps({cut, span.first})) return false;
    }
    return cut > 0;
  };
  const Round record = latest / plan.stride * plan.stride;
  bool may_turn_up = !none_missing;
  Round first = kForever;
  const std::vector<std::vector<Round>> retained = cuts_.retained();
  for (PartId part = 0; part < shape.parts; ++part) {
    may_turn_up &= has_input(part, record);
    const auto next = std::ranges::upper_bound(retained[part], latest);
    if (next != retained[part].begin() && has_input(part, *std::prev(next))) first = std::min(first, *std::prev(next));
  }
  return may_turn_up ? std::min(first, record) : first;
}

RoundSet RunSteering::stretches_within(const Pin& pin, const Plan& plan) const {
  if (!pin.cut) return {};
  // Later records may still be on their way to a disk, and a rewind would make them again.
  Round end = kept(plan).after(pin.span.end);
  for (PartId part = 0; part < cuts_.shape().parts; ++part) end = std::min(end, cuts_.safe(part));
  return plan.stretches_wanted().within(Rounds{*pin.cut / plan.stride + 1, end / plan.stride + 1});
}

void RunSteering::watch_pace(const Plan& plan, const RunReports& reports, const Ties& ties) {
  if (pace_.scheduled_rate() != plan.options.clock.rate) pace_ = Pace(plan.options.clock.rate);
  bool started = plan.state == RunState::running && !plan.halted;
  Round last = kForever;
  for (const NodeReport& node : progress_.nodes) {
    started &= node.generation == plan.generation;
    last = std::min(last, node.round);
  }
  pace_.note(loop_.now(), started && last < plan.options.rounds ? std::optional(last) : std::nullopt,
             plan.report_period());
  // To set a machine aside for a guest would cost its host a rewind.
  if (plan.state != RunState::running || plan.options.guest) return accusations_.clear();
  const Time now = loop_.now();
  if (demand_.update(plan, reports, pace_, now)) {
    if (!ties.is_heaviest) balancer_ = {};
    if (ties.is_heaviest) balancer_.decide(plan, reports, demand_, senders_, restarts_.hosts(plan, reports), now);
  }
  accusations_ = suspects_.update(plan, reports, pace_, now);
  std::erase_if(accusations_, [&](const Accusation& each) {
    if (carries_most_of_its_load(each.machine, demand_, reports, pace_)) return true;
    if (!demand_.explains_waits(now)) return false;
    // Shards that are late for want of a network do not wait for the disk.
    const bool has_idle_disk = each.symptom == Symptom::disk && reports.longest_stall(each.machine) < kBusyDisk;
    return each.symptom == Symptom::network || has_idle_disk || reports.speed(each.machine).network_is_full;
  });
}

bool RunSteering::is_winding_up(const Plan& plan) const {
  return wind_up_ && wind_up_->schedule == plan.submitted_in && loop_.now() - wind_up_->asked_at < kWindUpMemory;
}

bool RunSteering::wind_up_schedule(const Plan& plan, const Plan& next) {
  if (!is_winding_up(next)) wind_up_ = {next.submitted_in, loop_.now()};
  wind_up_->asked_at = loop_.now();
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    if (needs_its_schedule(plan, *graph_, log) || needs_its_schedule(next, *graph_, log))
      return loop_.now() - wind_up_->since > kWindUpPatience;
  }
  return true;
}

bool RunSteering::is_wanted(const Plan& plan, const RunReports& reports, LogId log) const {
  if (plan.logs[log].borrowed || (is_winding_up(plan) && rests_on_schedule(plan, *graph_, log))) return false;
  if (awaits_abandoned(plan, log)) return false;
  if (plan.expects_more(log)) return true;
  if (!graph_->is_feed(log)) return plan.logs[log].owed_end > 0;
  if (asked_at_.contains(log) && loop_.now() - asked_at_.at(log) < kWriterGrace) return true;
  const Tail& tail = plan.logs[log].tail;
  const Holding* head = reports.holding(tail.head(), log);
  return tail.state == TailState::open && (head == nullptr || head->has_writers);
}

void RunSteering::give_up_forced(LogLayout& layout, LogId log) {
  // An order that has been carried out must not also cover the rounds that a disk may yet bring back.
  for (const auto& [epoch, end] : layout.epoch_ends) {
    if (!layout.is_feed && std::ranges::count(layout.abandoned, epoch, &Abandoned::epoch) == 0)
      forced_.erase({log, epoch});
  }
  const auto is_forced = [&](const Abandoned& tail) { return forced_.contains({log, tail.epoch}); };
  for (const Abandoned& tail : layout.abandoned) {
    if (is_forced(tail) && tail.is_recovered) note_given_up(layout, tail.epoch, progress_.committed(log));
  }
  std::erase_if(layout.abandoned, is_forced);
}

Remedy RunSteering::remedy_for(const Plan& plan, const RunReports& reports, LogId log) {
  const Tail& tail = plan.logs[log].tail;
  if (forced_.contains({log, tail.epoch})) return Remedy::accept_loss;
  if (tail.state == TailState::open || tail.is_final()) return closed_since_.erase(log), Remedy::wait;
  const Time closed_since = closed_since_.try_emplace(log, loop_.now()).first->second;
  if (loop_.now() - closed_since < kHolderGrace) return Remedy::wait;
  if (graph_->is_feed(log) || plan.unproven) return Remedy::spare;
  const bool complete = progress_.committed(log) >= plan.most_rounds;
  if (plan.logs[log].is_from_plugin) return complete && !tail.recovered ? Remedy::catch_up : Remedy::spare;
  // After a recovery, the outputs of every run that has ended may be in doubt, and only those disks can settle it.
  // With no ceiling the disks are worth waiting for, unless every machine is back and still cannot show the end.
  const auto is_up = [&](MachineId id) { return plan.machines[id].up; };
  const bool need_not_wait =
      is_fed(*graph_, log) || plan.options.clock.rate > 0 || std::ranges::all_of(tail.ensemble.machines(), is_up);
  const bool would_run = !plan.ended() || (!tail.recovered && recomputation_.may_replay(plan) && need_not_wait);
  // A tail that is abandoned ends with what can be read of it, which may be more than is known to have been saved.
  const auto end_of = [&](LogId output) {
    const Tail& other = plan.logs[output].tail;
    const Round known = progress_.committed(output);
    if (!other.is_being_sealed()) return known;
    return Survey(plan, reports, output, other.as_segment(), {}).coverage.readable().reach(known);
  };
  const PartId part = cuts_.shape().part[graph_->log(log).node];
  const bool can_replay = would_run && (cuts_.usable(part) || cuts_.would_be_usable(part, plan, end_of));
  return can_replay || complete ? Remedy::catch_up : Remedy::spare;
}

void RunSteering::start(Plan& plan, const RunReports& reports) {
  const Rerun rerun = plan.options.rerun.value_or(Rerun{});
  const auto placement = restarts_.choose_homes({.seat = rerun.seat, .seats = rerun.seats}, plan, reports);
  if (!placement) return;
  plan.placement = plan.home = *placement;
  plan.stride = std::min(plan.options.stride, kLongestStride);
  if (plan.stride == 0) plan.stride = choose_stride(*graph_, plan.options.clock.rate, plan.options.retain);
  LogSteering(plan, *graph_, reports, progress_, loop_.unix_time()).create_all();
  plan.enter(RunState::running);
  retain_first_checkpoint(plan, cuts_.shape());
  if (plan.options.rerun) borrow_logs(plan, *graph_, cuts_.shape());
  if (plan.options.guest) share_feeds(plan, *graph_, cuts_.shape());
  for (LogId log = 0; log < plan.logs.size() && plan.options.from > 0; ++log)
    plan.logs[log].trimmed = plan.logs[log].tail.first = plan.options.from;
  if (!plan.options.replay) return;

  // As far as the logs are concerned, the rounds before a replay's checkpoint have been trimmed.
  const CutShape& shape = cuts_.shape();
  std::vector<Round> cuts = plan.options.replay->cuts;
  cuts.resize(shape.parts);
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const NodeId node = graph_->log(log).node;
    const Round from = graph_->is_feed(log) ? 0 : plan.options.first_round();
    plan.logs[log].trimmed = plan.logs[log].tail.first = std::max(from, shape.round_at(node, cuts[shape.part[node]]));
  }
}

// Nodes go to their new homes as they would after a repair, and the heads of their logs follow them.
void RunSteering::rebalance(std::uint64_t request, Plan& plan, const RunReports& reports) {
  const auto homes = restarts_.choose_homes({request}, plan, reports);
  if (!homes) return;
  plan.home = place_inputs(*graph_, restarts_.hosts(plan, reports), *homes, senders_.inputs(plan, reports, *homes));
  plan.displaced.clear();
  plan.rebalance = request;
}

void RunSteering::draw_feeds(Plan& plan, const RunReports& reports) const {
  const Senders::Inputs inputs = senders_.inputs(plan, reports, plan.placement);
  const std::vector<MachineId> drawn = place_inputs(*graph_, restarts_.hosts(plan, reports), plan.placement, inputs);
  for (const auto& [node, machine] : inputs) plan.home[node] = drawn[node];
  move_nodes(plan, drawn);
}

// Nodes and heads move at once, so that the feeds and the graph stop at the same time.
void RunSteering::move_nodes(Plan& plan, std::span<const MachineId> placement) const {
  for (NodeId node = 0; node < placement.size(); ++node) {
    if (placement[node] == plan.placement[node]) continue;
    plan.home[node] = placement[node];
    plan.displaced.erase(node);
    plan.end_cell(plan.cell_with(node));
  }
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    Tail& tail = plan.logs[log].tail;
    const NodeId node = graph_->log(log).node;
    if (tail.state == TailState::open && placement[node] != plan.placement[node]) tail.state = TailState::sealing;
  }
}

void RunSteering::heed_reports(Plan& plan, const RunReports& reports) const {
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.latest(id);
    // Until it has seen that the run has failed, it tells of that same failure.
    if (report == nullptr || (plan.failed() && reports.current(id) == nullptr)) continue;
    if (report->broken == plan.generation) plan.end_cells(id, report->sound_cells);
    if (!report->failure.empty() && report->submission == plan.submission)
      plan.fail(report->failure, report->failure_cause);
  }
}

bool RunSteering::finished(const Plan& plan) {
  if (plan.is_audit()) return has_verdict(plan, progress_);
  const Round end = plan.options.rounds;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    // Its nodes stop at `end`. Later rounds, of an earlier submission, are computed again once it has ended.
    if (plan.logs[log].recompute.overlaps({0, end})) return false;
    if (!plan.logs[log].is_feed && progress_.committed(log) < end) return saved_at_.reset(), false;
  }
  bool have_all_ended = true;
  for (NodeId node = 0; node < progress_.furthest.size(); ++node)
    have_all_ended &= progress_.furthest[node] >= std::min(end, plan.end_of(node));
  if (have_all_ended) return true;
  if (!saved_at_) saved_at_ = loop_.now();
  return !graph_->outputs.empty() && loop_.now() - *saved_at_ > kLastNodesGrace;
}

}  // namespace tidelock
