#include "coordinator/runs/run_requests.hpp"

#include <fmt/format.h>
#include "cluster/reconcile.hpp"
#include "cluster/versions.hpp"
#include "coordinator/runs/borrowed_input.hpp"
#include "coordinator/runs/guest_pins.hpp"
#include "coordinator/runs/reruns.hpp"
#include "coordinator/runs/schedule.hpp"

namespace tidelock {
namespace {

std::string why_not_resumed(const Request& request, const Plan& plan) {
  const auto purpose = [](const RunOptions& options) {
    const Rerun rerun = options.rerun.value_or(Rerun{});
    const Guest guest = options.guest.value_or(Guest{});
    return std::tuple(options.synthetic, options.replay, rerun.source, rerun.audit, rerun.span, guest.host, guest.from,
                      guest.feeds);
  };
  const bool same_feeds = purpose(plan.options) == purpose(request.options);
  const auto has_other_code = [](const RunOptions& options) { return options.rerun && options.rerun->other_code; };
  const bool same_graph =
      plan.meaning == request.meaning && has_other_code(plan.options) == has_other_code(request.options);
  Round reached = 0;
  for (const LogLayout& log : plan.logs) reached = std::max(reached, log.is_feed ? 0 : log.tail.first);
  if (same_graph && same_feeds) return why_rate_is_too_low(request.options.clock.rate, reached);
  return fmt::format("there is already a run named {}, of {}; choose another with --name, or delete that one",
                     plan.name, same_graph ? "this graph with other feeds" : "another graph");
}

bool keeps_its_schedule(const Request& request, const Plan& plan) {
  return plan.options.rounds == request.options.rounds && plan.options.clock == request.options.clock &&
         plan.state == RunState::running;
}

}  // namespace

bool begins_a_schedule(const Request& request, const Plan& plan) {
  return request.submission != plan.submission && request.submission != plan.run &&
         !keeps_its_schedule(request, plan) && why_not_resumed(request, plan).empty();
}

bool keeps_its_start(const Plan& plan) {
  const std::optional<Rerun>& rerun = plan.options.rerun;
  return rerun && (!plan.failed() || rerun->blank || rerun->audit);
}

std::string submit(const Request& request, RunId named, ClusterMap& map, Duration unix_time) {
  if (request.submission == 0 || request.name.empty()) return "a submission needs an id and a name";
  if (named == 0) {
    if (map.runs.contains(request.submission)) return "that run has been deleted since it was submitted";
    Plan& fresh = map.runs[request.submission];
    fresh = {{request.submission, RunState::idle, map.machines}, request.name, {}, request.graph, request.meaning};
    fresh.fenced_at = map.history.recovered_at;
    fresh.first_term = request.term;
    const RunOptions& options = request.options;
    if (const Plan* lender = map.find(options.rerun ? options.rerun->feeds : options.guest ? options.guest->host : 0)) {
      fresh.lender_stamp = lender->last_served();
      if (options.rerun) fresh.as_guest.last_ends = last_ends_of(*lender);
    }
    // It may have been carried out before the recovery, on disks that have not been heard.
    fresh.unproven = map.history.has_lost_term(request.term);
    fresh.served.sequence = map.history.recovered_at;
    named = fresh.run;
  } else if (map.runs.at(named).submission == request.submission) {
    return {};
  } else if (named == request.submission) {
    return "a later submission has overtaken this one";
  } else if (std::string refusal = why_not_resumed(request, map.runs.at(named)); !refusal.empty()) {
    return refusal;
  }
  Plan& plan = map.runs.at(named);
  const bool unchanged = keeps_its_schedule(request, plan);
  const auto rounds_kept = [&] { return std::min(plan.options.rounds, plan.options.retain); };
  const Round kept_before = rounds_kept();
  // Its feeds have kept to the schedule, so the graph must catch up with them.
  const bool keeps_its_origin =
      plan.state == RunState::failed_but_logging && plan.options.clock == request.options.clock;
  if (!keeps_its_start(plan)) {
    std::optional<Guest> guest = plan.options.guest;  // It keeps its beginning, whichever release chose that.
    const Round from = plan.has_started() ? plan.options.from : request.options.from;
    plan.options = request.options;
    plan.options.from = from;
    if (guest) plan.options.guest = std::move(guest);
  }
  if (!unchanged) {
    plan.halt();
    if (!keeps_its_origin) plan.origin_unix_ns = 0;
    plan.failure.clear();
    plan.hangs.clear();
    plan.submitted_in = plan.stamp_at(map.history.next());
    // A schedule bounds only those epochs of an output that began under it; see coordinator/logs/catch_up.hpp.
    for (LogLayout& log : plan.logs) {
      if (!log.is_feed && log.tail.state == TailState::open) log.tail.state = TailState::sealing;
    }
  } else if (plan.has_had_one_schedule()) {
    plan.kept_schedule = request.submission;
  }
  const bool goes_on = plan.state != RunState::idle && plan.under_way();
  plan.enter(plan.has_started() ? RunState::running : RunState::starting);
  plan.submission = request.submission;
  if (plan.first_submitted_at == 0) plan.first_submitted_at = plan.submitted_at;
  plan.submitted_at = plan.orders = map.next_order(plan, unix_time);
  if (!goes_on || rounds_kept() > kept_before) plan.under_way_since = plan.submitted_at;
  plan.retentions = {{plan.stamp_at(map.history.next()), plan.options.retain}};
  plan.most_rounds = std::max(plan.most_rounds, request.options.rounds);
  if (plan.options.may_be_latest()) map.latest = plan.run;  // Or the clients of a live run would turn to it.
  return {};
}

// One that has ended is given the order too, since a disk that is away may know of a resumption.
void stop(Plan& plan, ClusterRecord& cluster, Duration unix_time) {
  plan.state = once_stopped(plan.state);
  begin_to_stop(plan, cluster, unix_time);
}

void begin_to_stop(Plan& plan, ClusterRecord& cluster, Duration unix_time) {
  plan.stopped_at = plan.orders = cluster.next_order(plan, unix_time);
}

std::string remove(Plan& plan, ClusterMap& map, Duration unix_time) {
  if (plan.under_way() && !plan.is_audit()) {  // That has nothing to lose.
    return fmt::format("run {0} {1}; end it with `tidelock stop --run {0}` first", plan.name,
                       plan.failed() ? "has failed, but still logs its feeds" : "is under way");
  }
  if (const Plan* other = borrower_of(plan.run, map))
    return fmt::format("run {} is in use by run {}; wait for that, or stop it", plan.name, other->name);
  if (!plan.pins.empty()) {
    return fmt::format("run {0} is pinned; `tidelock unpin --run {0} {1}` lets it go", plan.name,
                       plan.pins.begin()->first);
  }
  bool leaves_a_fork = false;
  for (auto& [run, other] : map.runs) {
    if (run == plan.run || family_of(run) != family_of(plan.run) || !other.has_started()) continue;
    overrule(other, plan);
    leaves_a_fork |= other.forked_from == plan.run;
  }
  const Plan last = std::exchange(plan, plan.tombstone(map.next_order(plan, unix_time)));
  inherit_rivals(plan, last);
  plan.leaves_a_fork = leaves_a_fork;
  for (auto& [run, other] : map.runs)
    release_unpinned_input(plan, other);  // A fork goes with the pins that it inherited.
  return {};
}

}  // namespace tidelock
