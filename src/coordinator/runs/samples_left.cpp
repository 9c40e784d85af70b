#include "coordinator/runs/samples_left.hpp"

#include "coordinator/feeds/listeners.hpp"

namespace tidelock {
namespace {

// Nothing if the machine has no sample that the run wants and its log lacks.
std::optional<Keeping> keeping_by(const ReceiverReport& report, const Plan& plan, Round committed) {
  // A run that is done may not have logged the last few rounds, on which no output depends.
  const bool wants_more = plan.state != RunState::done && report.unlogged.first < plan.options.rounds;
  const bool has_waiting = wants_more && has_unlogged_rounds(report, committed);
  if (report.kept_bytes > 0 || (has_waiting && !is_logging(plan.state))) return Keeping::surely;
  // With none to log, a machine goes on reporting only until it has compared its samples with the log.
  const bool is_comparing = report.unlogged_bytes == 0 && plan.has_receiver(report.feed);
  return has_waiting || is_comparing ? std::optional(Keeping::maybe) : std::nullopt;
}

}  // namespace

SampleHolders sample_holders_now(const Plan& plan, const RunReports& reports, const Progress& progress) {
  const auto has_told = [&](MachineId id) { return reports.latest(id) != nullptr && !reports.latest(id)->loading; };
  const auto is_forgotten = [&](MachineId id) { return reports.cluster().standing(id) == Standing::forgotten; };
  SampleHolders holders;
  for (const auto& [feed, before] : plan.sample_holders) {
    for (const auto& [id, keeping] : before) {
      if (!has_told(id) && !is_forgotten(id)) holders[feed][id] = keeping;
    }
  }
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (!has_told(id)) continue;
    for (const ReceiverReport& report : reports.latest(id)->receivers) {
      const std::optional<Keeping> keeping = keeping_by(report, plan, progress.committed(report.feed));
      if (keeping) holders[report.feed][id] = *keeping;
    }
  }
  for (const auto& [feed, list] : plan.listed) {
    for (const auto& [id, listing] : list) {
      const bool may_get_more = listing == Listing::listening || !has_told(id) || is_logging(plan.state);
      if (may_get_more && !is_forgotten(id)) holders[feed].try_emplace(id, Keeping::maybe);
    }
  }
  return holders;
}

}  // namespace tidelock
