#include "coordinator/request_handler.hpp"

#include <fmt/format.h>

#include "cluster/sample_holders.hpp"
#include "coordinator/checkpoints/pins.hpp"
#include "coordinator/logs/catch_up.hpp"
#include "coordinator/logs/proof.hpp"
#include "coordinator/runs/guest_pins.hpp"
#include "coordinator/runs/guests.hpp"
#include "coordinator/runs/reruns.hpp"
#include "coordinator/runs/run_requests.hpp"
#include "coordinator/runs/samples_left.hpp"
#include "coordinator/status/describe.hpp"

namespace tidelock {
namespace {
using Outcome = RequestHandler::Outcome;
using Result = Outcome::Kind;

constexpr Duration kLinger = 5s;  // A run stays open for so long after a question about it, since more tend to follow.
constexpr Duration kForkPatience = 2s;  // Less than a client waits before it asks anew.
constexpr Duration kRoomPatience = 10s;

// A tombstone keeps the ends that rest on the word of disks. A tail that could not be sealed has had none chosen.
// False if some member that is up has yet to give its word.
bool note_unsealed_ends(Plan& plan, const RunReports& reports) {
  bool all_heard = true;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const Tail& tail = plan.logs[log].tail;
    if (tail.state == TailState::idle) continue;
    for (const Holder& holder : tail.ensemble.holders())
      all_heard &= !plan.machines[holder.machine].up || reports.copy_on(holder, log, tail.epoch) != nullptr;
    const EpochEnd word = word_of_disks(plan, reports, log, tail.epoch, tail.ensemble);
    const EpochEnd end{.round = word.heard_end, .heard = word.heard, .heard_end = word.heard_end};
    if (word.heard != 0) plan.logs[log].epoch_ends.try_emplace(tail.epoch, end);
  }
  return all_heard;
}

// An import's stands in for all the input before it, and its cluster may be ended as soon as it has been confirmed.
bool awaits_first_checkpoint(const Plan& plan, const OpenRun* run) {
  if (run == nullptr || run->steering() == nullptr) return true;
  const CutKeeper& keeper = run->steering()->cuts();
  const std::vector<Round> cuts = keeper.first(plan);
  for (PartId part = 0; part < cuts.size(); ++part) {
    if (cuts[part] > 0 && !keeper.whereabouts(part, cuts[part], keeper.enough_disks(part)).enough) return true;
  }
  return false;
}

// A machine is up with another disk than the only one that is missing. That one is given up at its next report.
bool is_about_to_give_up_a_disk(const ClusterMap& map) {
  return map.phase == Phase::normal && map.unheard.size() == 1 && map.has_new_disk(map.unheard.begin()->first);
}

Outcome done_if(bool done) { return {done ? Result::done : Result::pending}; }
Outcome refused_if(std::string refusal) {
  return {refusal.empty() ? Result::pending : Result::refused, std::move(refusal)};
}

const Outcome kAlone{Result::failed, "it has been done, but only one machine knows of that; start another"};
const Outcome kOvertaken{Result::failed, "a later order has overtaken this one, and stands; see `tidelock status`"};
const Outcome kDamaged{Result::failed, "etcd has lost that run's records; `tidelock recover` rebuilds them"};

}  // namespace

// Once done it stays done, or two that contradict each other would take turns until their answers had gone out.
Outcome RequestHandler::apply(const ClusterMap& map, Proposal& next) {
  // The recovery may be over before that status goes out, and it must then be of the run.
  if (request_.verb == Verb::status && map.phase != Phase::normal) return outcome_ = {}, try_once(map, next);
  const Plan* plan = request_.verb == Verb::stop || request_.verb == Verb::submit ? map.find(request_.run) : nullptr;
  if (plan != nullptr && plan->state != RunState::deleted) begin_anew_if_overruled(*plan, map);
  if (outcome_.kind == Result::pending)
    outcome_ = request_.needs_ticket() ? try_in_turn(map, next) : try_once(map, next);
  if (request_.run != 0 && map.phase == Phase::normal) state_.working_set.want(request_.run, kLinger);
  return outcome_.kind == Result::done && has_closed(map) ? Outcome{} : outcome_;
}

// The write that closes a run may be under way when a question comes. The answer then waits until it is open again.
bool RequestHandler::has_closed(const ClusterMap& map) const {
  const IndexEntry* entry = state_.index.find(request_.run);
  return map.phase == Phase::normal && !map.runs.contains(request_.run) && entry != nullptr &&
         entry->state != RunState::deleted && !state_.working_set.damaged().contains(request_.run);
}

// Nothing until that is known. A run that there is not has an empty name.
std::optional<OrderBook::Subject> RequestHandler::subject(const ClusterMap& map) const {
  std::optional<std::string> name = request_.is_an_order_for_a_run() ? name_of(request_.run, map) : "";
  RunId other = 0;
  std::string other_pin;
  if (request_.verb == Verb::submit) {
    name = request_.name;
    if (request_.options.rerun) other = request_.options.rerun->feeds;
    if (request_.options.guest) other = request_.options.guest->host;
  } else if (const Plan* plan = map.find(request_.run); plan != nullptr && !request_.name.empty()) {
    if (plan->options.guest) other = plan->options.guest->host;
    if (const auto pin = plan->pins.find(request_.name); pin != plan->pins.end() && pin->second.owner)
      std::tie(other, other_pin) = std::tie(pin->second.owner->guest, pin->second.owner->pin);
  }
  const std::optional<std::string> other_name = other != 0 ? name_of(other, map) : "";
  if (!name || !other_name) return std::nullopt;
  return OrderBook::Subject{*name, *other_name, other_pin};
}

std::optional<std::string> RequestHandler::name_of(RunId run, const ClusterMap& map) const {
  if (const Plan* plan = map.find(run)) return plan->name;
  if (const IndexEntry* entry = state_.index.find(run)) return entry->name;
  return state_.index.ready() && map.phase != Phase::recovering ? std::optional<std::string>("") : std::nullopt;
}

bool RequestHandler::has_been_carried_out(const ClusterMap& map) const {
  if (carried_out_ || has_recovered_) return true;
  const bool submits = request_.verb == Verb::submit;
  const Plan* plan = map.find(submits ? state_.index.find(request_.name, map) : request_.run);
  if (plan == nullptr) return false;
  if (request_.verb == Verb::remove) return plan->state == RunState::deleted;
  return submits ? plan->submission == request_.submission : plan->orders >= stop_order_;
}

Outcome RequestHandler::try_in_turn(const ClusterMap& map, Proposal& next) {
  OrderBook& book = state_.orders;
  const Position now = map.history.now();
  const std::optional<OrderBook::Subject> names = subject(map);
  if (!names) return {};
  book.enter(request_, *names);
  const bool is_overtaken = book.is_overtaken(request_, map) && !has_been_carried_out(map);
  if (is_overtaken ? book.may_yet_be_written(request_, now) : book.may_yet_be_undone(request_, now)) {
    ++next.last_order;  // Of all the writes that follow from one map only one succeeds, so any change settles that.
    return {};
  }
  if (is_overtaken) return kOvertaken;
  const RunId latest = next.latest;
  Outcome outcome = try_once(map, next);
  if (request_.verb == Verb::submit && next.latest != latest &&
      book.is_submitted_after(name_of(latest, next).value_or(""), request_, map))
    rank_before(latest, map, next);
  if (outcome.kind == Result::pending && !has_been_carried_out(map)) book.note_proposed(request_, now);
  if (outcome.kind == Result::refused || outcome.kind == Result::failed || map.phase != Phase::normal) return outcome;
  if (outcome.kind == Result::pending && static_cast<const ClusterMap&>(next) == map) return outcome;
  if (book.record(request_, map, next)) return outcome;
  // The disks get the cluster's record only with a plan that has changed, and a recovery must find this order there.
  if (Plan* plan = next.find(request_.run); plan != nullptr && plan->state != RunState::deleted && carried_out_) {
    ++plan->idle_orders;
    carried_out_.reset();
  }
  return {};
}

// Commands that name no run go on meaning the one that the operator submitted last, also when that is chosen anew.
void RequestHandler::rank_before(RunId later, const ClusterMap& map, Proposal& next) const {
  Plan& plan = next.runs.at(std::exchange(next.latest, later));
  const Plan* before = map.find(plan.run);
  const std::uint64_t theirs =
      next.find(later) != nullptr ? next.find(later)->submitted_at : state_.index.find(later)->submitted_at;
  const std::uint64_t least = std::max(before != nullptr ? before->orders : 0, map.history.recovered_at) + 1;
  plan.submitted_at = plan.orders = std::max(least, std::min(request_.ticket.number, theirs - 1));
}

Outcome RequestHandler::try_once(const ClusterMap& map, Proposal& next) {
  const Verb verb = request_.verb;
  if (verb == Verb::recover) {
    has_recovered_ |= map.phase == Phase::recovering;
    try {
      const bool is_over = (has_recovered_ && map.phase == Phase::normal) || state_.recovery.apply(request_, map, next);
      return done_if(is_over && !is_about_to_give_up_a_disk(map));
    } catch (const BadInput& refusal) {
      return refused_if(refusal.what());
    }
  }
  if (request_.run == 0 && request_.is_an_order_for_a_run()) return refused_if("that order names no run");
  if (map.phase != Phase::normal) {
    if (verb == Verb::status || verb == Verb::open) return {Result::done};
    return map.phase == Phase::suspended ? Outcome{Result::failed, kNeedsRecovery} : Outcome{};
  }
  if (verb == Verb::submit) return apply_submit(map, next);
  if (verb == Verb::pause) return apply_pause(map, next);
  if (verb == Verb::rebalance) return apply_rebalance(map, next);
  if (request_.run == 0) request_.run = map.latest;
  if (verb == Verb::list) return done_if(state_.index.ready());
  if (verb == Verb::set_standing) return apply_standing(map, next);
  if (request_.run == 0) return {Result::done};
  if (verb == Verb::remove && !state_.index.ready()) return {};
  const Plan* plan = map.find(request_.run);
  if (plan != nullptr) return map.is_in_force(*plan) ? apply_to_run(*plan, map, next) : Outcome{};
  if (state_.working_set.damaged().contains(request_.run)) return kDamaged;
  return refused_if(state_.index.ready() && state_.index.find(request_.run) == nullptr ? "the cluster has no such run"
                                                                                       : "");
}

Outcome RequestHandler::apply_to_run(const Plan& plan, const ClusterMap& map, Proposal& next) {
  if (request_.verb == Verb::remove) {
    if (plan.state == RunState::deleted) return await_disks(plan, map);
    if (const auto held_up = vet_deletion(plan, map)) return *held_up;
    if (const auto held_up = vet_samples(plan, map)) return *held_up;
    Plan& doomed = next.runs.at(plan.run);
    Plan heard = doomed;
    const bool all_heard = note_unsealed_ends(heard, RunReports(state_.detector, map, plan.run));
    if (!all_heard && !plan.under_way() && age() < kForkPatience) return {};
    // A pin that a fork has only inherited stays with its run.
    if (const Plan* origin = map.find(plan.forked_from)) {
      std::erase_if(doomed.pins, [&](const auto& pin) {
        const auto twin = origin->pins.find(pin.first);
        return twin != origin->pins.end() && twin->second.made == pin.second.made &&
               origin->seen.includes(pin.second.made);
      });
    }
    Outcome outcome = refused_if(remove(doomed, next, loop_.unix_time()));
    if (outcome.kind != Result::pending) doomed.pins = heard.pins;
    if (outcome.kind == Result::pending) doomed.erased.ends = heard.tombstone(0).erased.ends;
    if (outcome.kind == Result::pending && next.latest == plan.run) next.latest = state_.index.submitted_last(next);
    return outcome;
  }
  if (plan.state == RunState::deleted) return refused_if("run " + plan.name + " has been deleted");
  if (request_.verb == Verb::stop) {
    if (plan.orders >= stop_order_ || carried_out_) return is_stopping(plan) ? Outcome{} : await_disks(plan, map);
    const OpenRun* open = state_.find(plan.run);
    const bool has_samples_to_log =
        is_logging(plan.state) && !plan.listed.empty() && open != nullptr && open->steering() != nullptr;
    (has_samples_to_log ? begin_to_stop : stop)(next.runs.at(plan.run), next, loop_.unix_time());
    // A recording that has ended, and has a successor, is told from which round on no more samples are wanted.
    if (!plan.under_way())
      next.runs.at(plan.run).options.rounds = std::min(plan.options.rounds, request_.options.rounds);
    stop_order_ = std::min(stop_order_, next.last_order);
    return {};
  }
  if (request_.verb == Verb::confirm) {
    if (!plan.is_confirmed && awaits_first_checkpoint(plan, state_.find(plan.run))) return {};
    next.runs.at(plan.run).is_confirmed = true;
    return plan.is_confirmed ? await_disks(plan, map) : Outcome{};
  }
  OpenRun* run = state_.find(plan.run);
  if (run == nullptr || run->steering() == nullptr) return {};
  if (request_.verb == Verb::pin || request_.verb == Verb::unpin) return apply_to_pins(plan, *run, map, next);
  if (request_.log >= plan.logs.size()) return refused_if("the run has no such log");
  if (request_.verb == Verb::seal && request_.log) run->steering()->force_seal(*request_.log, request_.epoch);
  if (request_.verb == Verb::open && request_.log) run->steering()->open_feed(*request_.log);
  return {Result::done};
}

// A submission that a returning disk has brought is older than this order, whatever number its clock gave it.
void RequestHandler::begin_anew_if_overruled(const Plan& plan, const ClusterMap& map) {
  const auto before = std::exchange(last_submission_, std::pair(plan.submission, plan.submitted_in));
  if (!before || before->first == plan.submission) return;
  if (plan.submitted_in != before->second && plan.submitted_in.term == plan.stamp_at(map.history.now()).term) return;
  if (outcome_.kind == Result::done) outcome_ = {};
  carried_out_.reset();
  stop_order_ = UINT64_MAX;
}

// Nothing if it may go. Machines that are away may have a fork's files only in the folder of the run that it has left.
std::optional<Outcome> RequestHandler::vet_deletion(const Plan& plan, const ClusterMap& map) {
  for (const IndexEntry& entry : state_.index.undeleted(map)) {
    if (entry.run == plan.run || family_of(entry.run) != family_of(plan.run)) continue;
    state_.working_set.need(entry.run);
    const Plan* other = map.find(entry.run);
    if (other != nullptr && other->forked_from != plan.run) continue;
    const RunReports reports(state_.detector, map, entry.run);
    if (other != nullptr && needs_of(*other, map, reports, state_.find(entry.run)).are_met()) continue;
    if (age() < kForkPatience) return Outcome{};
    return refused_if(fmt::format("run {0} may still need its files; see `tidelock status --run {0}`", entry.name));
  }
  return std::nullopt;
}

// Nothing if it may go. Machines that are up are given time to close their receivers, and to compare their samples.
std::optional<Outcome> RequestHandler::vet_samples(const Plan& plan, const ClusterMap& map) {
  const auto is_received = [&](const auto& source) { return plan.has_receiver(source.first); };
  const bool may_have_some = !plan.sample_holders.empty() || std::ranges::any_of(plan.options.sources, is_received);
  if (request_.gives_up_samples || !may_have_some || !plan.has_started() || plan.under_way()) return std::nullopt;
  const OpenRun* run = state_.find(plan.run);
  const RunReports reports(state_.detector, map, plan.run);
  const bool is_counted =
      run != nullptr && run->steering() != nullptr && run->steering()->progress().logs.size() == plan.logs.size();
  Plan heard = plan;
  if (is_counted) heard.sample_holders = sample_holders_now(plan, reports, run->steering()->progress());
  const bool all_heard = is_counted && reports.all_in() && !reports.calling_roll();
  const bool is_settled = all_heard && (heard.sample_holders.empty() || !name_sample_holders(heard).empty());
  if (!is_settled && age() < kRoomPatience) return Outcome{};
  if (all_heard && heard.sample_holders.empty()) return std::nullopt;
  const std::string holders = name_sample_holders(heard, is_settled ? Keeping::surely : Keeping::maybe);
  return refused_if(fmt::format(
      "run {0} may have the only copy of samples that were never logged: {1}; save them with `tidelock read --run {0} "
      "--feed NAME --kept`, and then add --give-up-samples",
      plan.name, holders.empty() ? "not every machine has answered" : holders));
}

Outcome RequestHandler::apply_submit(const ClusterMap& map, Proposal& next) {
  if (!state_.index.ready()) return {};
  const RunId named = state_.index.find(request_.name, next);
  if (named == 0) {
    const bool was_used = state_.index.find(request_.submission) != nullptr;
    if (was_used) return refused_if("that run has been deleted since it was submitted");
    if (const auto held_up = vet_lenders(next, false)) return *held_up;
    look_for_graph();
    if (!has_seen_graph_) return {};
    if (const auto held_up = vet_room(nullptr, next)) return *held_up;
    next.needed_graphs.push_back(request_.graph);
    return refused_if(submit(request_, 0, next, loop_.unix_time()));
  }
  request_.run = named;
  if (state_.working_set.damaged().contains(named)) return kDamaged;
  const Plan* plan = map.find(named);
  if (plan == nullptr || !map.is_in_force(*plan)) return {};
  if (plan->unproven && plan->meaning == request_.meaning) {
    if (is_about_to_give_up_a_disk(map)) return {};
    const OpenRun* run = state_.find(named);
    if (run == nullptr || run->steering() == nullptr) return {};
    if (awaits_disks(*plan, run->steering()->graph(), map))
      return refused_if(
          why_it_cannot_go_on(*plan, run->steering()->graph(), map, state_.index.name_after(plan->name, map)));
  }
  if (plan->submission == request_.submission && named == request_.submission) return {Result::done};
  // It may be a blank machine on an emptied etcd, whose disk no recovery would wait for. It could run nothing anyway.
  if (map.machines.size() < 2) return {};
  // A resumption may lengthen the retention, and a recovery must not go back to trimming.
  if (plan->submission == request_.submission || carried_out_) return await_disks(*plan, map);
  if (request_.keeps_retention) request_.options.retain = plan->options.retain;
  if (keeps_its_start(*plan) && request_.options.rerun) request_.options.rerun->cuts = plan->options.rerun->cuts;
  if (const auto held_up = vet_lenders(next, true)) return *held_up;
  if (const auto held_up = plan->meaning == request_.meaning ? vet_room(plan, next) : std::nullopt) return *held_up;
  if (OpenRun* run = state_.find(named);
      run != nullptr && plan->has_started() && begins_a_schedule(request_, next.runs.at(named))) {
    const auto may_need_it = [](const LogLayout& log) {
      return !log.is_feed && (log.tail.state != TailState::idle || log.catching_up());
    };
    const bool is_ready = run->steering() != nullptr ? run->steering()->wind_up_schedule(*plan, next.runs.at(named))
                                                     : run->age() > RunSteering::kWindUpPatience ||
                                                           std::ranges::none_of(plan->logs, may_need_it);
    if (!is_ready) return {};
  }
  return refused_if(submit(request_, named, next, loop_.unix_time()));
}

// Nothing if it may be submitted. From that very map on, what it needs is held.
std::optional<Outcome> RequestHandler::vet_lenders(const ClusterMap& next, bool is_resumed) {
  const RunOptions& options = request_.options;
  if (!options.rerun && !options.guest) return std::nullopt;
  for (const RunId lender : options.lenders()) {
    state_.working_set.want(lender, kLinger);
    if (state_.working_set.damaged().contains(lender)) return kDamaged;
    if (next.find(lender) != nullptr && next.is_in_force(*next.find(lender))) continue;
    return refused_if(
        next.find(lender) == nullptr && state_.index.find(lender) == nullptr ? "the cluster has no such run" : "");
  }
  const std::string refusal = options.guest
                                  ? why_guest_is_refused(options, next.runs.at(options.guest->host), is_resumed)
                                  : why_rerun_is_refused(*options.rerun, request_.meaning, next);
  return refusal.empty() ? std::nullopt : std::optional(refused_if(refusal));
}

// Nothing if it may be submitted. A run keeps its promise for as long as it asks to keep no more, and one that is
// waiting for its machines is judged when they have come.
std::optional<Outcome> RequestHandler::vet_room(const Plan* plan, const ClusterMap& next) {
  const RunOptions& options = request_.options;
  const RunSteering* steering =
      plan != nullptr && state_.find(plan->run) != nullptr ? state_.find(plan->run)->steering() : nullptr;
  if (plan != nullptr && plan->failed() && plan->has_started() && plan->options.retain != kForever) {
    // The checkpoints have yet to be judged against a trim that is only proposed.
    const bool is_being_trimmed =
        !std::ranges::equal(plan->logs, next.runs.at(plan->run).logs, {}, &LogLayout::trimmed, &LogLayout::trimmed);
    if (steering == nullptr || is_being_trimmed) return Outcome{};
    if (std::string reason = why_it_cannot_resume(*plan, steering->graph(), steering->progress(), steering->cuts());
        !reason.empty())
      return refused_if(std::move(reason));
  }
  const auto kept_by = [](const RunOptions& each) { return std::min(each.rounds, each.retain); };
  if (!asks_for_room(options) || (plan != nullptr && kept_by(options) <= kept_by(plan->options))) return std::nullopt;
  if (plan == nullptr && !graph_) graph_ = std::make_unique<GraphCache>(loop_, state_.store, [this] { on_news(); });
  const Graph* graph = plan == nullptr       ? graph_->get(request_.graph).get()
                       : steering != nullptr ? &steering->graph()
                                             : nullptr;
  if (graph == nullptr || state_.detector.calling_roll()) return Outcome{};
  std::string reason = state_.why_it_has_no_room({request_.name, graph, &options, plan}, next);
  return reason.empty() ? std::nullopt : std::optional(refused_if(std::move(reason)));
}

// It has the run opened. One that is gone for good is not waited for.
bool RequestHandler::awaits_opening(RunId run, const ClusterMap& map) {
  const IndexEntry* entry = state_.index.find(run);
  const Plan* plan = map.find(run);
  if (plan == nullptr && !state_.index.ready()) return true;
  if (plan == nullptr && (entry == nullptr || state_.working_set.damaged().contains(run))) return false;
  if ((plan != nullptr ? plan->state : entry->state) == RunState::deleted) return false;
  state_.working_set.want(run, kLinger);
  return plan == nullptr || !map.is_in_force(*plan);
}

// A guest's pins and its host's change in one write.
Outcome RequestHandler::apply_to_pins(const Plan& plan, OpenRun& run, const ClusterMap& map, Proposal& next) {
  const RunId host = plan.options.guest ? plan.options.guest->host : 0;
  if (host != 0 && awaits_opening(host, map)) return {};
  Outcome outcome = request_.verb == Verb::pin ? apply_pin(plan, run, map, next) : apply_unpin(plan, map, next);
  if (map.find(host) == nullptr) return outcome;
  hold_pinned_input(next.runs.at(plan.run), *run.steering(), next.runs.at(host), map.history.next());
  if (outcome.kind != Result::done) return outcome;
  if (!host_version_) host_version_ = map.runs.at(host).version.sequence;
  const RunReports::Saves saves = RunReports(state_.detector, map, host).saves(*host_version_);
  return done_if(saves.enough() || saves.awaited == 0);
}

Outcome RequestHandler::apply_unpin(const Plan& plan, const ClusterMap& map, Proposal& next) {
  const auto present = plan.pins.find(request_.name);
  if (present == plan.pins.end() || carried_out_) return await_disks(plan, map);
  if (const std::optional<PinOwner>& owner = present->second.owner) {
    if (awaits_opening(owner->guest, map)) return {};
    if (Plan* guest = next.find(owner->guest)) let_input_go(*owner, *guest, plan.run);
  }
  next.runs.at(plan.run).pins.erase(request_.name);
  return {};
}

Outcome RequestHandler::apply_pin(const Plan& plan, OpenRun& run, const ClusterMap& map, Proposal& next) {
  const auto present = plan.pins.find(request_.name);
  if (const std::optional<Rerun>& rerun = plan.options.rerun) {  // Its lender knows nothing of it once it is closed.
    const IndexEntry* lender = state_.index.find(rerun->feeds);
    return refused_if(fmt::format("run {} has no input of its own, and its outputs are never trimmed; pin run {}",
                                  plan.name, lender != nullptr ? lender->name : rerun->source_name));
  }
  run.renew_lease(request_.name);
  const bool is_there =
      present != plan.pins.end() && !present->second.owner &&
      (present->second.span == request_.span.within({0, kForever}) || (present->second.leased && request_.leased));
  if ((is_there && present->second.input != Pin::Input::let_go) || carried_out_) return await_disks(plan, map);
  const bool needs_input = plan.options.guest && !request_.leased && !request_.log;
  if (const Plan* host = needs_input ? next.find(plan.options.guest->host) : nullptr) {
    if (std::string reason = why_input_is_gone(*plan.options.guest, *host, request_.span); !reason.empty())
      return refused_if(std::move(reason));
  }
  if (!plan.has_started()) {
    if (plan.ended()) return refused_if("that run ended before it had started");
    if (is_about_to_give_up_a_disk(map)) return {};
    return refused_if(awaits_disks(plan, run.steering()->graph(), map) ? kCannotStart : "");
  }
  // Until then it is not known which checkpoints there are.
  if (!run.steering()->stretches().ready() || next.runs.at(plan.run).state == RunState::deleted) return {};
  const bool none_missing = RunReports(state_.detector, map, plan.run).none_missing();
  const Round fallback = run.steering()->fallback_for(request_.span, plan, none_missing);
  return refused_if(pin(request_, run.steering()->kept(plan), fallback, map.history.next(), next.runs.at(plan.run)));
}

// Since it was uploaded, the last run that had the same graph may have been deleted, or etcd restored. etcd would then
// refuse every proposal that has the run, so this goes on looking until one has been written.
void RequestHandler::look_for_graph() {
  if (std::exchange(looking_for_graph_, true)) return;
  find_blob(state_.store, request_.graph, life_.guard([this](std::optional<bool> found) {
    looking_for_graph_ = false;
    has_seen_graph_ |= found == true;
    if (found == false) outcome_ = {Result::failed, "the graph has gone from etcd since it was sent; submit it again"};
    on_news();
  }));
}

Outcome RequestHandler::apply_standing(const ClusterMap& map, Proposal& next) {
  const MachineId id = map.find_machine(request_.machine);
  // A machine that is up with another disk stays in service, and what is forgotten is the disk that it had.
  request_.forgets_disk |= request_.standing == Standing::forgotten && map.has_new_disk(id);
  if (request_.forgets_disk) return next.give_up_disk(id), done_if(!map.unheard.contains(id));
  // The disks get the cluster's record only with a plan, so the latest run's carries this order there.
  if (awaits_opening(request_.run, map)) return {};
  Plan* carrier = next.find(request_.run);
  if (carrier != nullptr && carrier->state == RunState::deleted) carrier = nullptr;
  if (!carried_out_ && (id == kNoMachine || map.standing(id) != request_.standing)) {
    std::string refusal = set_standing(request_.machine, request_.standing, next);
    if (refusal.empty() && carrier != nullptr) ++carrier->idle_orders;
    return refused_if(std::move(refusal));
  }
  if (carrier == nullptr) return {Result::done};
  if (!carried_out_) carried_out_ = {map.runs.at(carrier->run).version.sequence, loop_.now()};
  return done_if(RunReports(state_.detector, map, carrier->run).saves(carried_out_->first).awaited == 0);
}

Outcome RequestHandler::apply_rebalance(const ClusterMap& map, Proposal& next) {
  bool any = false;
  bool all = true;
  for (const auto& [run, plan] : map.runs) {
    if (request_.run != 0 && request_.run != run) continue;
    any |= plan.state == RunState::running || plan.rebalance == request_.submission;
    if (plan.state != RunState::running || plan.rebalance == request_.submission) continue;
    all = false;
    const OpenRun* open = state_.find(run);
    if (open == nullptr || next.runs.at(run).state != RunState::running) continue;
    rebalance(request_.submission, next.runs.at(run), RunReports(state_.detector, next, run), *open);
  }
  return any ? done_if(all)
             : refused_if(request_.run != 0 ? "that run is not running"
                                            : "no observation is running; the next one will use every machine");
}

Outcome RequestHandler::apply_pause(const ClusterMap& map, Proposal& next) {
  if (map.paused_at > request_.known) return {Result::done};
  if (next.phase != Phase::normal) return {};
  return refused_if(state_.pause.advance(next, !state_.detector.calling_roll() && !state_.recovery.is_taking_in()));
}

// Or the loss of etcd would undo what the operator has been told is done.
Outcome RequestHandler::await_disks(const Plan& plan, const ClusterMap& map) {
  if (!carried_out_) carried_out_ = {plan.version.sequence, loop_.now()};
  const RunReports::Saves saves = RunReports(state_.detector, map, plan.run).saves(carried_out_->first);
  const Duration waited = loop_.now() - carried_out_->second;
  if (map.machines.size() < 2) return waited < kForkPatience ? Outcome{} : kAlone;  // A recovery may do without it.
  if (saves.done > 0 || saves.awaited > 0 || waited < kRoomPatience) return done_if(saves.enough());
  return {Result::failed, "it has been done, but no disk has room to record that"};
}

}  // namespace tidelock
