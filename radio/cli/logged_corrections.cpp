#include "radio/cli/logged_corrections.hpp"

#include "archive/stage_state_at.hpp"
#include "linux/cluster/cluster_reader.hpp"
#include "linux/cluster/saved_observation.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/earlier_orders.hpp"

namespace tidelock::radio {
namespace {

std::unique_ptr<archive::SavedObservation> open_run(const ClusterLocation& cluster,
                                                    std::optional<ClientSession>& session) {
  return cluster.is_stopped() ? stored_observation(cluster.dir, cluster.run)
                              : served_observation(session.emplace(cluster.resolve().read_only()));
}

// From the checkpoint before `first`, or failing that from the next that there is, or from the run's beginning.
OrdersAtCut orders_near(Round first, archive::SavedObservation& run, const Graph& graph) {
  const Plan plan = run.plan();
  const Round began = plan.options.rerun ? plan.options.rerun->cut() : plan.options.late_start().cut;
  const auto at = [&](Round cut) -> OrdersAtCut {
    const auto state_of = [&](NodeId node) {
      return cut == plan.blank_cut() ? std::nullopt : std::optional(archive::stage_state_at(run, graph, node, cut));
    };
    return {cut, orders_before(graph, cut, state_of)};
  };
  const LogLayout& control = *std::ranges::find(plan.logs, Correlator::in(graph).control, &LogLayout::name);
  const Round before = std::max(began, first / plan.stride * plan.stride);
  const Round kept =
      control.keeps({before, first + 1}) ? before : divide_up(control.trimmed, plan.stride) * plan.stride;
  try {
    return at(kept);
  } catch (const BadInput&) {
    return at(control.trimmed <= began ? began : kept + plan.stride);
  }
}

}  // namespace

OrdersAtCut logged_corrections(const ClusterLocation& cluster, const Graph& graph, Rounds sampled) {
  std::optional<ClientSession> session;
  const auto run = open_run(cluster, session);
  auto [cut, logged] = orders_near(sampled.first, *run, graph);
  ClusterLocation lender = cluster;
  if (const std::optional<Rerun>& rerun = run->plan().options.rerun) lender.run = {.run = rerun->feeds};
  ClusterReader reader(lender, Correlator::in(graph).control, true, {cut, std::max(cut, sampled.end)}, false);
  while (const std::optional<Frames> frames = reader.next()) {
    for (Round round = frames->first; round < frames->end(); ++round) {
      LoggedOrder order{round};
      std::ranges::copy(frames->at(round).first(order.frame.size()), order.frame.begin());
      if (order.is_correction()) logged.push_back(order);
    }
  }
  std::erase_if(logged, std::not_fn(&LoggedOrder::is_correction));
  return {cut, std::move(logged)};
}

Rounds last_stretch(const ClusterLocation& cluster) {
  std::optional<ClientSession> session;
  const auto run = open_run(cluster, session);
  const Graph graph = run->graph();
  const auto correlator = Correlator::in(graph);
  if (const std::optional<Rerun>& rerun = run->plan().options.rerun) {
    const Round end = rerun->span.end - std::min(rerun->span.end, correlator.link_rounds());
    return {end, end};
  }
  const LogId control = run->plan().find_log(correlator.control, true);
  const Round end = run->end(control, kForever);
  const Round cut = last_of(run->cuts(cut_shape(graph).part[graph.log(control).node]));
  return {std::min(cut, end), end};
}

}  // namespace tidelock::radio
