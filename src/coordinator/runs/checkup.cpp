#include "coordinator/runs/checkup.hpp"

#include "coordinator/facts/survey.hpp"
#include "coordinator/runs/needs.hpp"
#include "log/record.hpp"

namespace tidelock {

std::size_t breadth(const ClusterRecord& cluster, std::size_t workers) {
  std::set<std::string_view> named;
  std::size_t alone = 0;
  for (MachineId id = 0; id < cluster.machines.size() && named.size() < Code::kWidest; ++id) {
    const Machine& machine = cluster.machines[id];
    if (!machine.up || !is_in_service(cluster, id)) continue;
    machine.rack.empty() ? void(++alone) : void(named.insert(machine.rack));
  }
  return std::min(workers, Code::kWidest) + (named.empty() ? 0 : std::min(named.size() + alone, Code::kWidest));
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

Checkup examine(const Plan& plan, const ClusterRecord& cluster, const RunReports& reports, const OpenRun* run) {
  const RunNeeds needs = needs_of(plan, cluster, reports, run);
  Checkup checkup{.sound = needs.are_met() && reports.saves(plan.version.sequence).enough(),
                  .scrubbed = true,
                  .bytes = bytes_of(plan, run),
                  .holders = needs.holders(),
                  .workers = breadth(cluster, reports.workers())};
  if (!plan.has_started()) return checkup;
  for (const LogLayout& log : plan.logs) checkup.sound &= log.tail.is_final();
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    checkup.sound &= !checkup.holders.contains(id) || !reports.is_retired(id);
    const RunReport* report = reports.latest(id);
    checkup.scrubbed &= !plan.machines[id].up || (report != nullptr && report->scrubbed);
    if (report == nullptr) continue;
    checkup.in_use |= report->in_use;
    checkup.sound &= spare_copies(id, plan, reports).empty();
    checkup.progress += report->checkpoints.size();
    for (const StoredStretches& stored : report->stretches)
      checkup.progress += stored.nodes.size() * stored.stretches.count();
    for (const Holding& holding : report->holdings) {
      for (const EpochCopy& copy : holding.copies)
        checkup.progress += copy.rounds.count() + std::min(copy.read_back_end, copy.rounds.end());
    }
  }
  if (run != nullptr && run->steering() != nullptr) checkup.sound &= !run->steering()->stretches().is_mending();
  // A lease runs out only while the run is open.
  checkup.in_use |= std::ranges::any_of(plan.pins, [](const auto& pin) { return pin.second.leased; });
  checkup.sound &= reports.all_current();
  return checkup;
}

}  // namespace tidelock
