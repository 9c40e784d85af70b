#include "hunt/breakdown.hpp"

#include "node/audit.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {

Breakdown::Breakdown(SimCluster& cluster, const Scenario& scenario, Tally& tally)
    : cluster_(cluster), scenario_(scenario), tally_(tally) {
  Random& random = cluster.world().random();
  const auto broken = static_cast<NodeId>(random.below(scenario.graph.nodes.size()));
  const Round from = random.below(scenario.options.rounds * 3 / 4);
  auto& on_turn = cluster.workload().on_turn;
  on_turn = [=, this, watch = on_turn](NodeId node, const Assignment& assignment, Round round) {
    if (watch) watch(node, assignment, round);
    if (node == broken && round > from && !is_mended_) throw Nondeterminism(kReason);
  };
}

void Breakdown::judge_plan(const Plan& before) {
  const Plan& plan = cluster_.plan();
  if (!plan.failed() || !before.under_way()) return;
  check(plan.under_way(), "records", "the feeds ended with the graph");
  if (!before.failed()) ++tally_["graphs that failed while their feeds went on"];
}

void Breakdown::mend_in_time(const Status& status) {
  if (is_for_good_) return;
  const auto is_short = [&](const LogStatus& log) { return log.is_feed && log.committed < scenario_.options.rounds; };
  const bool is_logged = !status.logs.empty() && std::ranges::none_of(status.logs, is_short);
  if (!cluster_.plan().failed() || (cluster_.plan().under_way() && !is_logged)) return;
  is_mended_ = true;
  try {
    cluster_.submit(scenario_.graph, scenario_.options, 20s);
  } catch (const BadInput&) {
    const auto is_cut_off = [&](const LogLayout& log) { return log.is_feed && log.trimmed > 0; };
    const auto was_filled = [](const SimMachine& machine) { return machine.computer().drive().was_limited(); };
    if (std::ranges::none_of(cluster_.machines(), was_filled) || std::ranges::none_of(cluster_.plan().logs, is_cut_off))
      throw;
    is_for_good_ = true;
    ++tally_["failed graphs whose input was trimmed for want of room"];
  }
}

}  // namespace tidelock::sim
