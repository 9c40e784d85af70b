#include "coordinator/describe.hpp"

#include <fmt/format.h>

#include "coordinator/holdback.hpp"
#include "coordinator/maintenance.hpp"

namespace tidelock {
namespace {

void count_copies(const FailureDetector& detector, LogId log, const Segment& segment, LogStatus& status) {
  const Rounds kept = segment.rounds.within({status.trimmed, status.committed});
  RoundSet once;
  RoundSet twice;
  for (const MachineId machine : segment.holders) {
    const Report* report = detector.latest(machine);
    const Holding* holding = report == nullptr ? nullptr : report->holding(log);
    const RoundSet* copy = holding == nullptr ? nullptr : holding->copy_of(segment.epoch);
    if (copy == nullptr) continue;
    RoundSet has = *copy;
    // Both of an open pair have all that is committed, even if one's report is a moment older.
    if (status.open && segment.rounds.end == kForever) has.add({holding->synced_end, kForever});
    for (const Rounds run : has.runs()) {
      for (const Rounds other : once.runs()) twice.add(run.within(other));
    }
    once.add(has);
  }
  const RoundSet none = once.missing(kept);
  status.no_copy.add(none);
  RoundSet one = twice.missing(kept);
  for (const Rounds run : none.runs()) one.remove(run);
  status.one_copy.add(one);
  if (!one.empty()) ++status.one_copy_segments;
}

void describe_log(const Plan& plan, const FailureDetector& detector, const RunSteering& run, LogId log,
                  Status& status) {
  const LogLayout& layout = plan.logs[log];
  const Tail& tail = layout.tail;
  // What an output has lost is made again, and what a feed has lost must be sent again.
  const Round shown = layout.is_feed ? run.progress().committed(log) : run.progress().logs[log].most();
  LogStatus& entry = status.logs.emplace_back(LogStatus{.name = layout.name,
                                                        .is_feed = layout.is_feed,
                                                        .node = run.graph().log(log).node,
                                                        .committed = shown,
                                                        .trimmed = layout.trimmed,
                                                        .open = tail.state == TailState::open,
                                                        .machines = {tail.pair[0].machine, tail.pair[1].machine}});
  entry.epoch = run.progress().logs[log].epoch;
  for (const Segment& segment : layout.sealed) count_copies(detector, log, segment, entry);
  count_copies(detector, log, {tail.epoch, {tail.first, kForever}, tail.holders()}, entry);

  const auto problem = [&](const std::string& text) { status.problems.push_back(layout.title() + " " + text); };
  if (!layout.lost.empty()) {
    problem("has lost both copies of rounds " + layout.lost.to_string());
  } else if (!entry.no_copy.empty()) {
    problem("has no copy of rounds " + entry.no_copy.to_string() + " on any machine that is up");
  } else if (!entry.one_copy.empty()) {
    problem("has only one copy of rounds " + entry.one_copy.to_string());
  }
  for (const Abandoned& old : layout.abandoned) {
    problem(fmt::format("is catching up with what {} and {} may have saved, {}",
                        plan.machines[old.pair[0].machine].name, plan.machines[old.pair[1].machine].name,
                        old.ceiling == kForever ? "which only they can tell; see `tidelock seal --help`"
                                                : fmt::format("at most {} rounds", old.ceiling)));
  }
  if (tail.state != TailState::sealing) return;
  const auto is_up = [&](const Holder& holder) { return detector.copy_on(holder.machine, log, tail.epoch) != nullptr; };
  const bool old = std::ranges::all_of(tail.pair, is_up) && !plan.can_vouch(tail.pair) && entry.no_copy.end() == shown;
  problem(
      fmt::format("is closed until {} and {} can show where it ends{}; if they never will, see `tidelock seal --help`",
                  plan.machines[tail.pair[0].machine].name, plan.machines[tail.pair[1].machine].name,
                  old && shown > 0 ? ", as both have come back with old or empty disks" : ""));
}

void describe_disk(const FailureDetector& detector, MachineId id, const std::string& name, Status& status) {
  if (detector.short_of_disk(id)) status.problems.push_back(fmt::format("the disk of machine {} is full", name));
  if (!detector.is_alive(id) && !detector.hung_disks().set_aside().contains(id)) return;
  if (const Duration wait = detector.last_words(name)->disk_wait(); wait >= HungDisks::kLeastPatience) {
    status.problems.push_back(fmt::format("the disk of machine {} has not answered for {} s", name, wait / 1s));
  }
}

void describe_run(const Plan& plan, const FailureDetector& detector, const RunSteering& run, Status& status) {
  const Graph& graph = run.graph();
  const Progress& progress = run.progress();
  status.started = !plan.halted;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    NodeReport report = progress.nodes[node];
    status.started &= report.generation == plan.generation;
    report.round = progress.furthest[node];
    report.processes = progress.processes[node];
    if (detector.latest(plan.placement[node]) == nullptr) report.pid = 0;
    if (report.frozen) status.problems.push_back(fmt::format("node {} is frozen", graph.nodes[node].name));
    status.nodes.push_back({graph.nodes[node].name, plan.placement[node], report});
  }
  for (LinkId link = 0; link < graph.links.size(); ++link) {
    status.links.push_back({graph.links[link], progress.occupancies[link], progress.peaks[link]});
  }
  for (LogId log = 0; log < plan.logs.size(); ++log) describe_log(plan, detector, run, log, status);
  status.held_back_by = find_holdback(graph, run.cuts().shape(), status, plan.report_period());
  status.cuts = run.cuts().directives();
  status.checkpoint = kForever;
  for (PartId part = 0; part < run.cuts().shape().parts; ++part) {
    status.checkpoint = std::min(status.checkpoint, run.cuts().safe(part));
    if (plan.halted && !plan.ended() && !run.cuts().usable(part)) {
      status.problems.emplace_back("no machine that is up has a checkpoint, and the input before it has been trimmed");
    }
  }
}

}  // namespace

Status describe(const Plan& plan, const FailureDetector& detector, const RunSteering* run, Duration schedule_age) {
  Status status{.run = plan.run,
                .state = plan.state,
                .failure = plan.failure,
                .options = plan.options,
                .coordinator = plan.coordinator.name,
                .generation = plan.generation};
  const double due = std::max(0.0, to_seconds(schedule_age) * plan.options.clock.rate);
  status.scheduled = static_cast<Round>(std::min(due, static_cast<double>(plan.options.rounds)));
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    MachineStatus& entry = status.machines.emplace_back(MachineStatus{plan.machines[id]});
    const std::string& name = entry.machine.name;
    entry.machine.up = detector.is_alive(id);
    if (const Report* report = detector.last_words(name))
      std::tie(entry.pid, entry.free_bytes, entry.page) = std::tie(report->pid, report->free_bytes, report->page);
    entry.standing = plan.standing(id);
    if (entry.standing == Standing::drained) entry.needed_for = needed_for(id, plan, detector, run);
    if (!entry.machine.up && entry.standing == Standing::in_service)
      status.problems.push_back(fmt::format("machine {} is down", name));
    if (const auto& aside = detector.partitions().set_aside();
        aside.contains(id) && aside.at(id) < plan.machines.size()) {
      status.problems.push_back(
          fmt::format("machine {} is set aside while it is cut off from {}", name, plan.machines[aside.at(id)].name));
    }
    describe_disk(detector, id, name, status);
    if (const Report* report = detector.latest(id); report != nullptr && !report->shortage.empty())
      status.problems.push_back(fmt::format("machine {} keeps trying to run its nodes: {}", name, report->shortage));
  }
  if (const std::size_t wanted = plan.state == RunState::starting ? std::max(plan.options.machines, 2U) : 2;
      detector.alive() < wanted && plan.run != 0) {
    status.problems.push_back(fmt::format("waiting for {} machines; {} up", wanted, detector.alive()));
  }
  if (run != nullptr) status.name = run->graph().name;
  if (run != nullptr && !plan.placement.empty()) describe_run(plan, detector, *run, status);
  return status;
}

}  // namespace tidelock
