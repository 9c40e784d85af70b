#include "coordinator/logs/proof.hpp"

#include "coordinator/facts/survey.hpp"

namespace tidelock {
namespace {

bool takes_input(const Plan& plan, const Graph& graph) {
  return graph.feeds.size() > (plan.options.guest ? plan.options.guest->feeds.size() : 0) && !plan.options.rerun;
}

bool has_more(const Holding* holding, const LogLayout& feed) {
  return holding != nullptr && std::ranges::any_of(holding->copies, [&](const EpochCopy& copy) {
           return feed.epoch_ends.contains(copy.epoch) && feed.epoch_ends.at(copy.epoch).round >= feed.tail.first &&
                  copy.rounds.end() > feed.tail.first;
         });
}

}  // namespace

bool awaits_disks(const Plan& plan, const Graph& graph, const ClusterRecord& cluster) {
  if (!plan.unproven || !takes_input(plan, graph)) return false;
  return cluster.may_hide_epochs_since(plan.served.sequence) ||
         std::ranges::any_of(plan.logs, &LogLayout::end_is_guessed);
}

bool may_be_mended(const Plan& plan, const Graph& graph, const RunReports& reports) {
  const auto is_sealed = [](const LogLayout& log) { return !log.is_feed || log.tail.is_final(); };
  return plan.ended() && awaits_disks(plan, graph, reports.cluster()) && reports.all_plans_taken_in() &&
         std::ranges::all_of(plan.logs, is_sealed);
}

void confirm_guesses(Plan& plan, const RunReports& reports) {
  if (std::ranges::none_of(plan.logs, &LogLayout::end_is_guessed) || !reports.all_plans_taken_in() ||
      reports.cluster().disks_missing_since(plan.served.sequence) > 0)
    return;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (reports.current(id) == nullptr || reports.current(id)->loading) return;
  }
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    LogLayout& feed = plan.logs[log];
    // Disks that lack what is known to have been acknowledged are too old to deny the rest.
    const auto is_whole = [&](const Segment& segment) {
      return Survey(plan, reports, log, segment, segment.rounds).coverage.readable().covers(feed.kept(segment.rounds));
    };
    bool is_shown = feed.end_is_guessed && feed.tail.is_final() && std::ranges::all_of(feed.sealed, is_whole);
    for (MachineId id = 0; id < plan.machines.size() && is_shown; ++id)
      is_shown = !has_more(reports.holding(id, log), feed);
    if (is_shown) feed.end_is_guessed = false;
  }
}

bool is_end_proven(const Plan& plan, const Graph& graph, const RunReports& reports) {
  if (!reports.all_plans_taken_in() || awaits_disks(plan, graph, reports.cluster())) return false;
  const auto is_sealed = [](const LogLayout& log) { return !log.is_feed || log.tail.is_final(); };
  return !takes_input(plan, graph) || std::ranges::all_of(plan.logs, is_sealed);
}

}  // namespace tidelock
