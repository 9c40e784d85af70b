#include "coordinator/proof.hpp"

namespace tidelock {
namespace {

bool takes_input(const Plan& plan, const Graph& graph) { return !graph.feeds.empty() && !plan.options.rerun; }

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

bool is_end_proven(const Plan& plan, const Graph& graph, const RunReports& reports) {
  if (!reports.all_plans_taken_in() || awaits_disks(plan, graph, reports.cluster())) return false;
  const auto is_sealed = [](const LogLayout& log) { return !log.is_feed || log.tail.is_final(); };
  return !takes_input(plan, graph) || std::ranges::all_of(plan.logs, is_sealed);
}

}  // namespace tidelock
