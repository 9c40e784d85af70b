#include "coordinator/status/describe.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include "cluster/request.hpp"
#include "coordinator/logs/evidence.hpp"
#include "coordinator/logs/proof.hpp"
#include "coordinator/status/describe_sources.hpp"
#include "coordinator/status/holdback.hpp"
#include "graph/expiry.hpp"

namespace tidelock {
namespace {

constexpr Duration kOverloadAfter = 2s;  // A straggler would have been found by then.

// The outputs alone would show it late, since the links first give up all that they hold.
bool is_far_behind(const Plan& plan, const Status& status) {
  if (status.lag_s() == 0) return false;
  const Round due = std::min(status.scheduled, status.sampled);
  const auto slack = static_cast<Round>(to_seconds(kOverloadAfter) * plan.options.clock.rate);
  for (NodeId node = 0; node < status.nodes.size(); ++node) {
    if (status.nodes[node].report.round + slack < std::min(due, plan.end_of(node))) return true;
  }
  return status.lag_s() > to_seconds(kOverloadAfter);
}

std::string names_of(const Plan& plan, const std::vector<MachineId>& ids) {
  std::vector<std::string> names;
  for (const MachineId id : ids) names.push_back(plan.machines[id].name);
  if (names.size() < 2) return fmt::format("{}", fmt::join(names, ""));
  return fmt::format("{} and {}", fmt::join(std::span(names).first(names.size() - 1), ", "), names.back());
}

std::string why_closed(const Plan& plan, const RunReports& reports, LogId log, const LogCount& count) {
  const Tail& tail = plan.logs[log].tail;
  const std::vector<MachineId> absent = reports.may_hide_end_of(tail);
  const bool is_member = absent.size() == 1 && tail.is_being_sealed() && tail.ensemble.includes(absent[0]);
  if (!absent.empty() && !is_member) {
    return fmt::format(
        "is closed, since the disks of {} may have later rounds, and the recovery has not heard them; bring "
        "them back, or see `tidelock recover --help`",
        names_of(plan, absent));
  }
  const auto is_up = [&](const Holder& holder) { return reports.copy_on(holder, log, tail.epoch) != nullptr; };
  const bool old = std::ranges::all_of(tail.ensemble.holders(), is_up) && !plan.can_vouch(tail.ensemble) &&
                   count.no_copy.end() == count.end && count.end > 0;
  std::vector<MachineId> away = tail.ensemble.machines();
  std::erase_if(away, [&](MachineId id) { return plan.machines[id].up; });
  std::string reason = old ? ", as they have come back with old or empty disks" : "";
  if (!away.empty()) reason = ", and waits for " + names_of(plan, away);
  // Only then does the seal count a forgotten member as one of the losses that it allows for.
  const bool may_forget = !away.empty() && tail.ensemble.code.losses() > 1 && tail.ensemble.code.veto() > 1;
  return fmt::format("is closed until {} can show where it ends{}; {}, see `tidelock seal --help`",
                     names_of(plan, tail.ensemble.machines()), reason,
                     may_forget ? "`tidelock forget` any that stays off; failing that" : "if they never will");
}

// That a lone machine waits for a second is said of the whole run.
bool awaits_machines(const LogLayout& log, const RunReports& reports) {
  const bool is_news = reports.workers() >= 2 || Code::least_machines(log.is_irreplaceable(), reports.in_service()) > 2;
  return is_news && !reports.seats().can_open(log.is_irreplaceable(), reports.in_service()) && !log.borrowed &&
         log.tail.state != TailState::open && !reports.calling_roll();
}

const char* why_a_third_is_needed(const Plan& plan) {
  return std::ranges::any_of(plan.logs, &LogLayout::is_from_plugin)
             ? "the logs wait for a third machine, since among five or more input and a plugin's output must survive "
               "the loss of any two"
             : "the feeds wait for a third machine, since among five or more input must survive the loss of any two";
}

std::string why_logs_wait(const Plan& plan, const RunReports& reports) {
  constexpr std::size_t kMostNamed = 8;
  std::vector<MachineId> away;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (is_in_service(reports.cluster(), id) && !reports.takes_work(id)) away.push_back(id);
  }
  return fmt::format(
      "{}; bring back one of {}, or `tidelock forget` those that are gone for good",
      reports.seats().racks() < std::min<std::size_t>(reports.workers(), 2)
          ? "the logs wait for a second rack, since among three or more they must survive the loss of any one"
          : why_a_third_is_needed(plan),
      away.size() > kMostNamed ? fmt::format("the {} that are down", away.size()) : names_of(plan, away));
}

LogStatus describe_log(const Plan& plan, const RunSteering& run, LogId log, const LogCount& count) {
  const LogLayout& layout = plan.logs[log];
  const Tail& tail = layout.tail;
  LogStatus entry{.name = layout.name,
                  .is_feed = layout.is_feed,
                  .node = run.graph().log(log).node,
                  .committed = run.progress().shown_end(layout, log),
                  .trimmed = layout.trimmed,
                  .open = tail.state == TailState::open || tail.is_final(),
                  .machines = tail.ensemble.machines()};
  if (tail.state == TailState::idle && !layout.sealed.empty()) {
    entry.machines.clear();
    for (const Holder& holder : layout.sealed.back().holders) entry.machines.push_back(holder.machine);
  }
  entry.epoch = run.progress().logs[log].epoch;
  entry.pinned = layout.pinned;
  entry.flagged = run.progress().logs[log].flagged;
  if (plan.options.rerun && layout.is_feed) entry.committed = plan.end_of(entry.node);
  std::tie(entry.no_copy, entry.one_copy, entry.one_copy_segments) =
      std::tie(count.no_copy, count.one_copy, count.one_copy_segments);
  return entry;
}

// No replay crosses rounds that were trimmed, so each pin has a command of its own.
std::string way_to_replace(const Plan& plan, const LogLayout& log) {
  constexpr std::size_t kMostNamed = 4;
  if (!log.is_from_plugin) return {};
  std::vector<std::string> commands;
  const RoundSet kept = log.kept({0, kForever});
  for (const Rounds span : kept.runs()) {
    const RoundSet lost = log.lost.within(span);
    if (lost.empty() || commands.size() == kMostNamed) continue;
    const bool is_being_trimmed = plan.options.retain != kForever && span.end == kForever && lost.next(0) == span.first;
    commands.push_back(fmt::format("`tidelock replay --run {0}{1} --to {2} --name {0}-to-{2}`", plan.name,
                                   is_being_trimmed ? "" : fmt::format(" --from {}", lost.next(0)), lost.end()));
  }
  return fmt::format("; a plugin's output is never made again in place, so make it under a new name with {}",
                     fmt::join(commands, " and "));
}

void list_log_problems(const Plan& plan, const RunReports& reports, const RunSteering& run, LogId log,
                       const LogCount& count, Status& status) {
  const LogLayout& layout = plan.logs[log];
  const auto problem = [&](const std::string& text) { status.add_problem(Topic::logs, layout.title() + " " + text); };
  if (!layout.lost.empty()) {
    problem("has lost every copy of rounds " + layout.lost.to_string() + way_to_replace(plan, layout));
  } else if (!layout.recompute.empty()) {
    problem("has no copy of rounds " + layout.recompute.to_string() + ", and they are being computed again");
  } else if (!count.no_copy.empty()) {
    problem("has no copy of rounds " + count.no_copy.to_string() + " on any machine that is up");
  } else if (!count.one_copy.empty()) {
    problem("has only one copy of rounds " + count.one_copy.to_string());
  } else if (!count.is_full && !count.behind.empty()) {
    problem("lacks its full redundancy, since what is sent to " + names_of(plan, count.behind) +
            " is slow to be stored");
  } else if (!count.is_full) {
    problem("is being brought up to its full redundancy");
  }
  for (const Abandoned& old : layout.abandoned) {
    if (run.awaits_abandoned(plan, log)) {
      problem(fmt::format(
          "is closed until {} bring back what more they may have saved; if they never will, see `tidelock seal --help`",
          names_of(plan, old.ensemble.machines())));
      continue;
    }
    problem(fmt::format("is catching up with what {} may have saved, {}", names_of(plan, old.ensemble.machines()),
                        old.ceiling == kForever ? "which only they can tell; see `tidelock seal --help`"
                                                : fmt::format("at most {} rounds", old.ceiling)));
  }
  if (count.may_have_more)
    problem("may have more rounds than are counted, as the recovery has not heard " +
            names_of(plan, reports.unheard()));
  if (count.is_closed) problem(why_closed(plan, reports, log, count));
}

// By the newest round of any log, since the feeds may be far ahead of the graph.
void describe_expiry(const Plan& plan, const Graph& graph, Status& status) {
  const std::optional<Expiry> expiry = expiry_of(graph, plan.options.rounds);
  if (!expiry || plan.ended()) return;
  status.expiring =
      std::ranges::any_of(status.logs, [&](const LogStatus& log) { return log.committed >= expiry->warn_from; });
  if (status.expiring) status.problems.push_back(expiry->warning);
}

std::string subject_of(const Need& need) {
  switch (need.kind) {
    case Need::Kind::log: return need.name;
    case Need::Kind::samples: return "the samples of " + need.name;
    case Need::Kind::kept_samples: return "the kept samples of " + need.name;
    case Need::Kind::start: return "the checkpoint that it starts from";
    case Need::Kind::checkpoint: return "a checkpoint";
    case Need::Kind::pin_checkpoint: return "the checkpoint of pin " + need.name;
    case Need::Kind::pin_records: return "a record of pin " + need.name;
    case Need::Kind::records: return "a kept checkpoint";
    case Need::Kind::plan: return "the graph and plan";
    case Need::Kind::nodes: return "nodes";
    case Need::Kind::tombstone: return "the deletion";
    case Need::Kind::whole_run: return "the files";
    case Need::Kind::recovery: return "the recovery";
    case Need::Kind::lost_records: return "runs whose records etcd has lost";
    case Need::Kind::unheard: return "whatever the recovery has yet to hear from its disk";
    case Need::Kind::index: return "runs that are still being counted";
  }
  return {};
}

// Of the run that a status is about.
std::string problem_with(const Need& need, const Plan& plan) {
  if (need.kind == Need::Kind::start) {
    return plan.options.rerun ? "no machine that is up has the checkpoint that it starts from"
                              : "no machine that is up has a checkpoint, and the input before it has been trimmed";
  }
  if (need.kind == Need::Kind::plan) return "the run's graph and plan are not on two disks";
  if (need.kind == Need::Kind::whole_run) return "the run's files are still being counted";
  const bool stands_in = need.kind == Need::Kind::checkpoint;
  return fmt::format("{}{} {} on enough disks", subject_of(need), stands_in ? " that stands in for trimmed input" : "",
                     need.finding == Finding::unknown ? "has not been seen" : "is not");
}

std::string problem_with(const Standstill& standstill, const Plan& plan, const Graph& graph) {
  const auto& [of, id, machine_id] = standstill;
  const std::string machine = "machine " + plan.machines[machine_id].name;
  switch (of) {
    case Standstill::Of::log:
      return fmt::format("{} is not moving: too few machines store what {} sends", plan.logs[id].title(), machine);
    case Standstill::Of::slow_log:
      return fmt::format("{} is falling behind: it is slow to reach {}", plan.logs[id].title(), machine);
    case Standstill::Of::graph:
      return fmt::format("the graph is not moving, though it has its input: node {} on {} is furthest behind",
                         graph.nodes[id].name, machine);
    case Standstill::Of::checkpoint:
      return fmt::format("checkpoints are not moving, and trimming waits for them: that of node {} on {} is not saved",
                         graph.nodes[id].name, machine);
    case Standstill::Of::trim: return fmt::format("trimming is not moving: {} has not saved the run's plan", machine);
    case Standstill::Of::trim_order: return fmt::format("trimming is not moving: {} cannot write to etcd", machine);
  }
  return {};
}

// Hundreds of logs may stand alike, and then one line says so.
void describe_standstills(const Plan& plan, const OpenRun& run, Status& status) {
  std::map<Standstill::Of, std::vector<Standstill>> alike;
  for (const Standstill& standstill : run.standstills().lasting()) alike[standstill.of].push_back(standstill);
  for (const auto& [of, all] : alike) {
    status.problems.push_back(problem_with(all.front(), plan, run.steering()->graph()) +
                              (all.size() > 1 ? fmt::format("; likewise {} more", all.size() - 1) : ""));
  }
}

// The schedule begins at the submission, and the input may begin any time later. If the graph does not say when, only
// the furthest feed can.
Round rounds_sampled(const Plan& plan, const RunSteering& run, Duration schedule_age) {
  if (run.graph().feeds.empty() || plan.options.synthetic || !plan.options.is_original()) return kForever;
  Round logged = 0;
  for (LogId feed = 0; run.graph().is_feed(feed); ++feed) logged = std::max(logged, run.progress().committed(feed));
  const std::optional<std::int64_t> start = start_time_of(run.graph());
  if (!start) return logged;
  const double now_s = to_seconds(Duration(plan.origin_unix_ns)) + to_seconds(schedule_age);
  const double rounds = (now_s - static_cast<double>(*start)) * run.graph().rate;
  return std::max(logged, static_cast<Round>(std::clamp(rounds, 0.0, static_cast<double>(kForever))));
}

// Once the graph has ended, no report will make up for the last ones of a machine that died. Its work shows instead.
std::vector<Round> rounds_reached(const Plan& plan, const Graph& graph, const Progress& progress) {
  std::vector<Round> rounds = progress.furthest;
  for (NodeId node = 0; node < std::min(rounds.size(), plan.furthest.size()); ++node)
    rounds[node] = std::max(rounds[node], plan.furthest[node]);
  if (!plan.ended()) return rounds;
  for (LogId log = graph.feeds.size(); log < plan.logs.size(); ++log) {
    Round& round = rounds[graph.log(log).node];
    round = std::max(round, progress.committed(log));
  }
  spread_upstream(graph, rounds);
  return rounds;
}

void describe_nodes(const Plan& plan, const RunReports& reports, const RunSteering& run, Status& status) {
  const Graph& graph = run.graph();
  const Progress& progress = run.progress();
  status.started = !plan.halted;
  const std::vector<Round> reached = rounds_reached(plan, graph, progress);
  std::size_t behind = 0;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    const std::string& name = graph.nodes[node].name;
    NodeReport report = progress.nodes[node];
    status.started &= report.generation == plan.generation;
    report.round = reached[node];
    behind += report.generation != plan.generation ||
              progress.nodes[node].round < std::min(report.round, plan.options.rounds);
    report.processes = progress.processes[node];
    if (reports.latest(plan.placement[node]) == nullptr) report.pid = 0;
    if (report.frozen && !plan.ended()) status.problems.push_back(fmt::format("node {} is frozen", name));
    if (report.deaths > 0 && !plan.ended()) {
      status.problems.push_back(
          fmt::format("node {} has died {} times without getting further, and its restarts are backing "
                      "off; its machine may be short of memory",
                      name, report.deaths));
    }
    status.nodes.push_back({name, plan.placement[node], report, progress.redone[node].count, graph.nodes[node].stage});
  }
  if (behind > 0 && plan.state == RunState::running && plan.has_kept_cells())
    status.problems.push_back(
        fmt::format("the graph is recovering: {} of its nodes are not yet back where they were", behind));
  status.link_count = graph.links.size();
}

}  // namespace

std::string why_it_cannot_go_on(const Plan& plan, const Graph& graph, const ClusterRecord& cluster,
                                const std::string& next_name) {
  std::vector<MachineId> unheard;
  for (const auto& [id, disk] : cluster.unheard) unheard.push_back(id);
  std::string cause = "disks that were given up may have later rounds";
  if (unheard.size() >= 2 || cluster.awaits_lone_disk())
    cause = "the disks of " + names_of(plan, unheard) + " may have later rounds";
  const std::string way_out = cluster.awaits_lone_disk() ? "start it, or `tidelock forget " + names_of(plan, unheard) +
                                                               "` if it is gone for good"
                                                         : "bring them back";
  const bool is_dated = start_time_of(graph).has_value();
  return fmt::format(
      "run {} can be read, but takes no more input, since {}; {}, or go on as a new run with "
      "`tidelock submit {} --name {}`{}",
      plan.name, cause, way_out, is_dated ? "GRAPH.toml" : "--like " + plan.name, next_name,
      is_dated ? ", once the graph has been written again with a new start time" : "");
}

void describe_forks(const std::vector<IndexEntry>& runs, Status& status) {
  std::map<RunId, std::set<std::string>> families;
  for (const IndexEntry& entry : runs) {
    // Two histories may also each have begun a run of one name.
    const auto is_namesake = [&](const IndexEntry& other) { return entry.name == name_beside(other.name, entry.run); };
    const auto namesake =
        entry.name.ends_with(name_beside("", entry.run)) ? std::ranges::find_if(runs, is_namesake) : runs.end();
    families[family_of(namesake != runs.end() ? namesake->run : entry.run)].insert(entry.name);
  }
  for (const auto& [family, names] : families) {
    if (names.size() < 2) continue;
    status.add_problem(
        Topic::forks,
        fmt::format("the disks disagree on the input of run {}, and its versions are kept as the runs {}; read them, "
                    "export what must last, and delete all but one",
                    *names.begin(), fmt::join(names, " and ")));
  }
}

void describe_run(const Plan& plan, const RunReports& reports, const OpenRun& run, const RunNeeds& needs,
                  Status& status) {
  const double due = std::max(0.0, to_seconds(run.schedule_age()) * plan.options.clock.rate);
  status.scheduled = static_cast<Round>(std::min(due, static_cast<double>(plan.options.rounds)));
  if (run.steering() != nullptr) status.output_lead = run.steering()->rest().lead_of_outputs(run.steering()->graph());
  status.feed_lag_s = to_seconds(run.feed_lag());
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.latest(id);
    if (report == nullptr || !report->shortage || std::ranges::count(plan.placement, id) == 0) continue;
    status.problems.push_back(
        fmt::format("machine {} keeps trying to run its nodes: {}", plan.machines[id].name, report->shortage->message));
  }
  const std::size_t wanted = plan.state == RunState::starting ? std::max(plan.options.machines, 2U) : 2;
  if (reports.alive() < wanted)
    status.problems.push_back(fmt::format("waiting for {} machines; {} up", wanted, reports.alive()));
  if (run.steering() != nullptr && !run.steering()->lack_of_room().empty())
    status.problems.push_back("waiting to start, since " + run.steering()->lack_of_room());
  for (const Need& need : needs.needs) {
    if (need.is_a_problem() && need.kind != Need::Kind::log && need.kind != Need::Kind::samples)
      status.problems.push_back(problem_with(need, plan));
  }
  status.has_start_time = run.steering() != nullptr && start_time_of(run.steering()->graph());
  if (run.steering() != nullptr && awaits_disks(plan, run.steering()->graph(), reports.cluster()))
    status.cannot_go_on = why_it_cannot_go_on(plan, run.steering()->graph(), reports.cluster(), status.next_name);
  if (plan.unproven && plan.under_way())
    status.problems.push_back(status.cannot_go_on.empty() ? "the run waits until its feeds are sealed"
                                                          : status.cannot_go_on);
  if (!needs.is_counted) return;

  const RunSteering& steering = *run.steering();
  const CutKeeper& cuts = steering.cuts();
  describe_nodes(plan, reports, steering, status);
  const std::size_t in_service = std::ranges::count_if(status.machines, [](const MachineStatus& each) {
    return each.machine.cores > 0 && each.standing == Standing::in_service;
  });
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    status.logs.push_back(describe_log(plan, steering, log, needs.logs[log]));
    if (!is_complete(plan.logs[log], needs.logs[log])) {
      list_log_problems(plan, reports, steering, log, needs.logs[log], status);
    } else if (reports.workers() == 2 && in_service > 2) {
      status.add_problem(Topic::logs,
                         plan.logs[log].title() + " has two copies of its three, since only two machines are up");
    } else if (reports.seats().racks() == 2 && in_service > 2 && status.logs.back().machines.size() == 2) {
      status.add_problem(Topic::logs,
                         plan.logs[log].title() + " has two copies of its three, since only two racks are up");
    }
    status.logs.back().awaits_graph = plan.logs[log].tail.state == TailState::open && run.limits().ends.contains(log) &&
                                      needs.logs[log].end >= run.limits().ends.at(log);
    if (status.logs.back().awaits_graph)
      status.add_problem(Topic::logs,
                         plan.logs[log].title() +
                             (run.limits().for_others.contains(log)
                                  ? " waits, since the room that is left on its disks is kept for the runs that record"
                                  : " waits for the graph to read it, since its disks are nearly full"));
    status.logs.back().is_silent = run.silences().is_silent(log);
    status.logs.back().trimmed = run.trimmed(plan, log);
    if (plan.expects_more(log) && awaits_machines(plan.logs[log], reports)) status.logs.back().open &= plan.unproven;
  }
  if (std::ranges::any_of(plan.logs, [&](const LogLayout& log) { return awaits_machines(log, reports); }))
    status.add_problem(Topic::logs, why_logs_wait(plan, reports));
  describe_sources(plan, reports, steering, needs, status);
  if (const std::vector<std::string> silent = status.silent_feeds(); !silent.empty()) {
    status.problems.push_back(silent.size() == 1
                                  ? "feed " + silent[0] + " is silent, while others get samples"
                                  : "feeds " + first_few(silent) + " are silent, while others get samples");
  }
  status.sampled = rounds_sampled(plan, steering, run.schedule_age());
  if (plan.state == RunState::failed_but_logging) status.room_s = run.limits().seconds_of_room;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (run.lacks_room_to_repair(id))
      status.problems.push_back("a repair waits for room on machine " + plan.machines[id].name);
  }
  describe_standstills(plan, run, status);
  describe_expiry(plan, steering.graph(), status);
  std::tie(status.kept, status.pins, status.findings) = std::tuple(steering.kept(plan), plan.pins, plan.findings);
  status.audited = kForever;
  for (NodeId node = 0; node < steering.progress().audited.size(); ++node) {
    const Round round = std::max(steering.progress().audited[node], plan.options.rerun->cut());
    if (round < plan.end_of(node)) status.audited = std::min(status.audited, round);
  }
  for (MachineId id = 0; id < plan.machines.size() && !plan.ended(); ++id) {
    if (reports.latest(id) == nullptr || reports.latest(id)->spoiled.empty()) continue;
    status.problems.push_back(
        fmt::format("the last snapshot of node {} was damaged in the memory of machine {}; checkpoints and trimming "
                    "wait for a sound one",
                    steering.graph().nodes[reports.latest(id)->spoiled.front()].name, plan.machines[id].name));
  }
  status.held_back_by = find_holdback(steering.graph(), cuts.shape(), status, steering.links(), plan.report_period());
  const Pace& pace = steering.pace();
  const double missing = steering.demand().missing();  // A feed may be late since its own machine is full.
  // On full networks the nodes go in fits, and so seem on schedule for a moment now and then.
  const bool lacks_capacity = missing > 0 && is_far_behind(plan, status);
  status.overloaded = lacks_capacity || (pace.is_scheduled() && pace.behind_for() > kOverloadAfter && pace.rate() > 0 &&
                                         status.held_back_by && status.held_back_by->kind != "feed");
  if (status.overloaded) status.missing_capacity = missing > 0 ? missing : pace.shortfall();
  status.cuts = cuts.directives();
  status.checkpoint = kForever;
  for (PartId part = 0; part < cuts.shape().parts; ++part)
    status.checkpoint = std::min(status.checkpoint, cuts.safe(part));
}

void describe_shared_feeds(const Plan& guest, const Plan& host, Status& status) {
  for (LogId log = 0; log < status.logs.size(); ++log) {
    const std::optional<LogId> theirs = guest.logs[log].borrowed ? host.find_same_log(guest.logs[log]) : std::nullopt;
    if (theirs) status.logs[log].machines = host.logs[*theirs].tail.ensemble.machines();
  }
}

// An operator who waits for an empty list before replacing the next disk must be waiting for these too.
void describe_other_runs(const std::vector<RunNeeds>& runs, Status& status) {
  std::vector<std::string> names;
  std::vector<std::string> deleted;
  for (const RunNeeds& run : runs) {
    const auto problem = std::ranges::find_if(run.needs, &Need::is_a_problem);
    if (problem == run.needs.end()) continue;
    if (problem->kind == Need::Kind::recovery) return void(status.problems.emplace_back(kNeedsRecovery));
    if (problem->kind == Need::Kind::lost_records) {
      return void(status.problems.emplace_back(
          "etcd has lost the records of a run that is on the disks; `tidelock recover` rebuilds them"));
    }
    if (problem->kind == Need::Kind::unheard) {
      status.problems.emplace_back("the plans on some disks are still being taken in");
    } else if (problem->kind == Need::Kind::index) {
      status.problems.emplace_back("the runs that have ended are still being counted");
    } else if (problem->kind == Need::Kind::tombstone) {
      deleted.push_back(run.name);
    } else if (run.run != status.run) {
      names.push_back(run.name);
    }
  }
  const auto first_of = [](const std::vector<std::string>& some) {
    return some.size() > 1 ? fmt::format("{} and {} more", some[0], some.size() - 1) : some[0];
  };
  if (!deleted.empty())
    status.problems.push_back(fmt::format("the deletion of run {} may not be on two disks", first_of(deleted)));
  status.others_in_doubt = names.size();
  if (names.empty()) return;
  status.problems.push_back(
      fmt::format("run {} may lack redundancy; see `tidelock status --run {}`", first_of(names), names[0]));
}

std::string describe(const Reliance& reliance, bool is_up) {
  const auto& [run, need] = reliance;
  if (run.run == 0) return subject_of(need);
  const bool is_whole = need.kind == Need::Kind::whole_run;
  const std::string what = is_whole ? "run " + run.name : fmt::format("{} of run {}", subject_of(need), run.name);
  if (need.finding != Finding::unknown) return what;
  return what + (is_whole ? ", which has yet to be checked" : is_up ? "" : ", which may be on its disk");
}

bool has_read_disks(const Plan& plan, const RunReports& reports) {
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    for (const Segment& segment : plan.logs[log].sealed) {
      const auto is_reading = [&](const Holder& holder) {
        return plan.machines[holder.machine].up && reports.copy_on(holder, log, segment.epoch) == nullptr;
      };
      if (std::ranges::any_of(segment.holders, is_reading)) return false;
    }
  }
  return reports.all_in() && reports.saves(1).awaited == 0;
}

bool awaits_a_count(const Plan& plan, const RunReports& reports) {
  const auto is_in_doubt = [&](const LogLayout& log) {
    return (plan.fenced_at != 0 && (log.catching_up() || log.tail.recovered)) ||
           (log.tail.state != TailState::idle && !plan.can_vouch(log.tail.ensemble));
  };
  if (std::ranges::none_of(plan.logs, is_in_doubt)) return false;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.current(id);
    if (plan.machines[id].up && !reports.settled(id) && (report == nullptr || report->loading)) return true;
  }
  return false;
}

}  // namespace tidelock
