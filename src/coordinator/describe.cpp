#include "coordinator/describe.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include "coordinator/holdback.hpp"
#include "coordinator/survey.hpp"
#include "log/record.hpp"

namespace tidelock {
namespace {

constexpr Duration kOverloadAfter = 2s;  // A straggler would have been found by then.

// Says whether it has its full redundancy.
bool count_copies(const Plan& plan, const RunReports& reports, LogId log, const Segment& segment, LogStatus& status) {
  const Rounds committed = segment.rounds.within({0, status.committed});
  const RoundSet kept = plan.logs[log].kept(committed);
  Survey survey(plan, reports, log, segment, committed);
  if (survey.is_full() || kept.empty()) return true;
  // The members of an open tail are sent all that is committed, even if a report is a moment older.
  const bool is_open = segment.rounds.end == kForever && plan.logs[log].tail.state == TailState::open;
  if (is_open) survey.coverage = Coverage(segment.code);
  for (const Holder& holder : is_open ? segment.holders : std::vector<Holder>{}) {
    const RoundSet* copy = reports.copy_on(holder, log, segment.epoch);
    if (copy == nullptr) continue;
    RoundSet has = *copy;
    has.add({reports.holding(holder.machine, log)->synced_end, kForever});
    survey.coverage.add(holder.shard, has);
  }
  const RoundSet none = survey.coverage.readable().missing(kept);
  status.no_copy.add(none);
  RoundSet one = survey.coverage.with_copies(2).missing(kept);
  for (const Rounds run : none.runs()) one.remove(run);
  status.one_copy.add(one);
  if (!one.empty()) ++status.one_copy_segments;
  return is_open && survey.coverage.with_copies(segment.code.n - segment.code.k + 1).covers(kept);
}

std::string names_of(const Plan& plan, const std::vector<MachineId>& ids) {
  std::vector<std::string> names;
  for (const MachineId id : ids) names.push_back(plan.machines[id].name);
  if (names.size() < 2) return fmt::format("{}", fmt::join(names, ""));
  return fmt::format("{} and {}", fmt::join(std::span(names).first(names.size() - 1), ", "), names.back());
}

// Why the log's end is not known, if it is not.
std::string why_closed(const Plan& plan, const RunReports& reports, LogId log, const LogStatus& entry) {
  const Tail& tail = plan.logs[log].tail;
  if (const std::vector<MachineId> absent = reports.may_hide_end_of(tail); !absent.empty()) {
    return fmt::format(
        "is closed, since the disks of {} may have later rounds, and the recovery has not heard them; bring "
        "them back, or see `tidelock recover --help`",
        names_of(plan, absent));
  }
  if (tail.state != TailState::sealing) return {};
  const auto is_up = [&](const Holder& holder) { return reports.copy_on(holder, log, tail.epoch) != nullptr; };
  const bool old = std::ranges::all_of(tail.ensemble.holders(), is_up) && !plan.can_vouch(tail.ensemble) &&
                   entry.no_copy.end() == entry.committed && entry.committed > 0;
  return fmt::format("is closed until {} can show where it ends{}; if they never will, see `tidelock seal --help`",
                     names_of(plan, tail.ensemble.machines()),
                     old ? ", as they have come back with old or empty disks" : "");
}

LogStatus describe_log(const Plan& plan, const RunReports& reports, const RunSteering& run, LogId log,
                       std::vector<std::string>& problems) {
  const LogLayout& layout = plan.logs[log];
  const Tail& tail = layout.tail;
  // What an output has lost is made again, and what a feed has lost must be sent again.
  const Round shown = layout.is_feed ? run.progress().committed(log) : run.progress().logs[log].most();
  LogStatus entry{.name = layout.name,
                  .is_feed = layout.is_feed,
                  .node = run.graph().log(log).node,
                  .committed = shown,
                  .trimmed = layout.trimmed,
                  .open = tail.state == TailState::open || tail.is_final(),
                  .machines = tail.ensemble.machines()};
  if (tail.state == TailState::idle && !layout.sealed.empty()) {
    entry.machines.clear();
    for (const Holder& holder : layout.sealed.back().holders) entry.machines.push_back(holder.machine);
  }
  entry.epoch = run.progress().logs[log].epoch;
  entry.pinned = layout.pinned;
  if (layout.borrowed) {
    if (layout.is_feed) entry.committed = plan.end_of(entry.node);
    return entry;
  }
  bool full = count_copies(plan, reports.lenient(), log, tail.as_segment(), entry);
  const bool could_be_coded = !Code::choose(layout.is_feed, reports.workers()).is_mirror();
  full &= tail.state != TailState::open || !tail.ensemble.code.is_mirror() || !could_be_coded;
  // Until the tail is sealed, a new coordinator may count no rounds in it, and so miss no copies.
  const auto has_its_disk = [&](const Member& then) { return plan.member(then.machine).disk == then.disk; };
  full &= tail.state != TailState::open || std::ranges::all_of(tail.ensemble.members, has_its_disk);
  for (const Segment& segment : layout.sealed) full &= count_copies(plan, reports.lenient(), log, segment, entry);

  const auto problem = [&](const std::string& text) { problems.push_back(layout.title() + " " + text); };
  if (!layout.lost.empty()) {
    problem("has lost every copy of rounds " + layout.lost.to_string());
  } else if (!layout.recompute.empty()) {
    problem("has no copy of rounds " + layout.recompute.to_string() + ", and they are being computed again");
  } else if (!entry.no_copy.empty()) {
    problem("has no copy of rounds " + entry.no_copy.to_string() + " on any machine that is up");
  } else if (!entry.one_copy.empty()) {
    problem("has only one copy of rounds " + entry.one_copy.to_string());
  } else if (!full) {
    problem("is being brought up to its full redundancy");
  }
  for (const Abandoned& old : layout.abandoned) {
    problem(fmt::format("is catching up with what {} may have saved, {}", names_of(plan, old.ensemble.machines()),
                        old.ceiling == kForever ? "which only they can tell; see `tidelock seal --help`"
                                                : fmt::format("at most {} rounds", old.ceiling)));
  }
  const bool is_in_doubt = layout.catching_up() || (tail.recovered != Recovered::no && tail.is_being_sealed());
  if (is_in_doubt && !reports.unheard().empty() && reports.may_hide_end_of(tail).empty())
    problem("may have more rounds than are counted, as the recovery has not heard " +
            names_of(plan, reports.unheard()));
  // The seal that ends every run is no news.
  const bool routine = plan.ended() && plan.is_present(tail.ensemble.head());
  if (const std::string why = why_closed(plan, reports, log, entry); !why.empty() && !routine) problem(why);
  return entry;
}

// Of all that it takes to resume the run, beyond its logs.
void describe_the_rest(const Plan& plan, const RunReports& reports, const RunSteering& run,
                       std::vector<std::string>& problems) {
  const CutKeeper& cuts = run.cuts();
  bool usable = true;
  for (PartId part = 0; part < cuts.shape().parts; ++part) usable &= cuts.usable(part).has_value();
  if (!usable && plan.options.rerun) {
    if (plan.halted && !plan.ended())
      problems.emplace_back("no machine that is up has the checkpoint that it starts from");
  } else if (!usable && (plan.halted || plan.ended())) {
    problems.emplace_back("no machine that is up has a checkpoint, and the input before it has been trimmed");
  } else if (cuts.lacks_redundancy(plan)) {
    problems.emplace_back("a checkpoint that stands in for trimmed input is not on enough disks");
  }
  for (const auto& [name, pin] : plan.pins) {
    const StretchId id = pin.cut.value_or(0) / plan.stride;
    const bool is_a_record = pin.cut && pin.cut != plan.blank_cut() && pin.cut != last_of(plan.first_cuts());
    if (is_a_record && !run.stretches().safe().covers({id, id + 1}))
      problems.push_back(fmt::format("the checkpoint of pin {} is not on enough disks", name));
  }
  if (reports.saves(1).done < 2) problems.emplace_back("the run's graph and plan are not on two disks");
}

void describe_nodes(const Plan& plan, const RunReports& reports, const RunSteering& run, Status& status) {
  const Graph& graph = run.graph();
  const Progress& progress = run.progress();
  status.started = !plan.halted;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    const std::string& name = graph.nodes[node].name;
    NodeReport report = progress.nodes[node];
    status.started &= report.generation == plan.generation;
    report.round = progress.furthest[node];
    report.processes = progress.processes[node];
    if (reports.latest(plan.placement[node]) == nullptr) report.pid = 0;
    if (report.frozen && !plan.ended()) status.problems.push_back(fmt::format("node {} is frozen", name));
    if (report.deaths > 0 && !plan.ended()) {
      status.problems.push_back(
          fmt::format("node {} has died {} times without getting further, and its restarts are backing "
                      "off; its machine may be short of memory",
                      name, report.deaths));
    }
    status.nodes.push_back({name, plan.placement[node], report});
  }
  for (LinkId link = 0; link < graph.links.size(); ++link) {
    status.links.push_back({graph.links[link], progress.occupancies[link], progress.peaks[link]});
  }
}

}  // namespace

void describe_run(const Plan& plan, const RunReports& reports, const OpenRun& run, Status& status) {
  const double due = std::max(0.0, to_seconds(run.schedule_age()) * plan.options.clock.rate);
  status.scheduled = static_cast<Round>(std::min(due, static_cast<double>(plan.options.rounds)));
  status.feed_lag_s = to_seconds(run.feed_lag());
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.latest(id);
    if (report == nullptr || report->shortage.empty()) continue;
    status.problems.push_back(
        fmt::format("machine {} keeps trying to run its nodes: {}", plan.machines[id].name, report->shortage));
  }
  const std::size_t wanted = plan.state == RunState::starting ? std::max(plan.options.machines, 2U) : 2;
  if (reports.alive() < wanted)
    status.problems.push_back(fmt::format("waiting for {} machines; {} up", wanted, reports.alive()));
  if (run.steering() == nullptr || !plan.has_started()) return;

  const RunSteering& steering = *run.steering();
  const CutKeeper& cuts = steering.cuts();
  describe_nodes(plan, reports, steering, status);
  const std::size_t in_service = std::ranges::count_if(status.machines, [](const MachineStatus& each) {
    return each.machine.cores > 0 && each.standing == Standing::in_service;
  });
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const std::size_t said = status.problems.size();
    status.logs.push_back(describe_log(plan, reports, steering, log, status.problems));
    if (status.problems.size() == said && reports.workers() == 2 && in_service > 2)
      status.problems.push_back(plan.logs[log].title() +
                                " has two copies of its three, since only two machines are up");
    status.logs.back().trimmed = run.trimmed(plan, log);
  }
  describe_the_rest(plan, reports, steering, status.problems);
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
  status.held_back_by = find_holdback(steering.graph(), cuts.shape(), status, plan.report_period());
  status.overloaded = steering.pace().is_scheduled() && steering.pace().behind_for() > kOverloadAfter &&
                      steering.pace().rate() > 0 && status.held_back_by && status.held_back_by->kind != "feed";
  status.cuts = cuts.directives();
  status.checkpoint = kForever;
  for (PartId part = 0; part < cuts.shape().parts; ++part)
    status.checkpoint = std::min(status.checkpoint, cuts.safe(part));
}

std::uint64_t bytes_of(const Plan& plan, const OpenRun* run) {
  const Progress* progress = run != nullptr && run->steering() != nullptr ? &run->steering()->progress() : nullptr;
  std::uint64_t bytes = 0;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const LogLayout& layout = plan.logs[log];
    const Round end = progress != nullptr && log < progress->logs.size() ? progress->committed(log) : layout.tail.first;
    const auto add = [&](const Segment& segment) {
      for (const Holder& holder : segment.holders) {
        const RecordFormat format(plan.run, log, 0, segment.code.shard_bytes(holder.shard, layout.frame_bytes));
        bytes += layout.kept(segment.rounds.within({0, end})).count() * format.record_bytes();
      }
    };
    std::ranges::for_each(layout.sealed, add);
    add(layout.tail.as_segment());
  }
  return bytes;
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
  const auto is_in_doubt = [](const LogLayout& log) {
    return log.catching_up() || log.tail.recovered != Recovered::no;
  };
  if (plan.fenced_at == 0 || std::ranges::none_of(plan.logs, is_in_doubt)) return false;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.current(id);
    if (plan.machines[id].up && !reports.settled(id) && (report == nullptr || report->loading)) return true;
  }
  return false;
}

bool is_redundant(const Plan& plan, const RunReports& reports, const OpenRun* run) {
  if (plan.state == RunState::deleted) return reports.saves(plan.version.sequence).done >= 2;
  if (run == nullptr || run->steering() == nullptr) return false;
  std::vector<std::string> problems;
  for (LogId log = 0; log < plan.logs.size(); ++log) describe_log(plan, reports, *run->steering(), log, problems);
  describe_the_rest(plan, reports, *run->steering(), problems);
  return problems.empty();
}

Checkup examine(const Plan& plan, const RunReports& reports, const OpenRun* run) {
  Checkup checkup{
      .sound = reports.saves(plan.version.sequence).enough(), .scrubbed = true, .bytes = bytes_of(plan, run)};
  if (plan.state == RunState::deleted) {
    for (MachineId id = 0; id < plan.machines.size(); ++id) {
      if (reports.has_saved(id, plan.version.sequence)) checkup.holders.insert(id);
    }
    checkup.sound &= is_redundant(plan, reports, run);
  }
  if (!plan.has_started()) return checkup;
  for (const LogLayout& log : plan.logs) {
    for (const Holder& holder : log.tail.as_segment().holders) checkup.holders.insert(holder.machine);
    for (const Segment& segment : log.sealed) {
      for (const Holder& holder : segment.holders) checkup.holders.insert(holder.machine);
    }
    checkup.sound &= log.tail.is_final();
  }
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.latest(id);
    checkup.scrubbed &= !plan.machines[id].up || (report != nullptr && report->scrubbed);
    if (report == nullptr) continue;
    checkup.in_use |= report->in_use;
    checkup.sound &= releases_for(id, plan, reports).empty();
    checkup.progress += report->checkpoints.size();
    for (const StoredStretches& stored : report->stretches)
      checkup.progress += stored.nodes.size() * stored.stretches.count();
    for (const Holding& holding : report->holdings) {
      for (const EpochCopy& copy : holding.copies) checkup.progress += copy.rounds.count();
    }
  }
  if (run != nullptr && run->steering() != nullptr) {
    checkup.holders.merge(run->steering()->cuts().holders());
    checkup.holders.merge(run->steering()->stretches().holders());
    checkup.sound &= !run->steering()->stretches().is_mending();
  }
  // A lease runs out only while the run is open.
  checkup.in_use |= std::ranges::any_of(plan.pins, [](const auto& pin) { return pin.second.leased; });
  const auto stays = [&](MachineId id) { return !reports.is_retired(id); };
  checkup.sound &=
      is_redundant(plan, reports, run) && reports.all_current() && std::ranges::all_of(checkup.holders, stays);
  return checkup;
}

}  // namespace tidelock
