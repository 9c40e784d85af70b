#include "agent/run_share.hpp"

namespace tidelock {

RunShare::RunShare(const Context& context, Plan plan, MachineId self)
    : context_(context),
      plan_(std::move(plan)),
      access_{context.loop, context.network, plan_, self},
      logs_({access_, context.disk, context.incarnation, context.log_tuning, context.on_news, context.latencies}),
      checkpoints_(context.loop, context.disk, plan_.run, [this] { run_nodes(); }),
      counters_(context.loop, context.disk, plan_.run, [this] { run_nodes(); }),
      snapshots_(context.loop, plan_.run, checkpoints_),
      replicator_(context.loop, context.network, plan_, checkpoints_, [this] { run_nodes(); }) {}

void RunShare::follow(const Plan& plan, std::shared_ptr<const Graph> graph) {
  if (graph == graph_ && plan.version == plan_.version && plan.machines == plan_.machines) return;
  // What runs here refers to machines, logs and nodes by number.
  well_formed(plan.machines.size() >= plan_.machines.size() && plan.logs.size() == plan_.logs.size() &&
                  plan.graph == plan_.graph,
              "a plan that does not follow from the last");
  if (graph) check_plan(plan, *graph);
  plan_ = plan;
  graph_ = std::move(graph);
  logs_.follow_directory();
  run_nodes();
}

void RunShare::run_nodes() {
  if (!graph_ || !checkpoints_.loaded() || !counters_.loaded()) return;
  if (!runner_) {
    runner_ = std::make_unique<Runner>(access_, context_.host, plan_, graph_, checkpoints_, context_.on_news);
    context_.on_news();
  }
  runner_->follow_plan();
}

void RunShare::obey(const RunDirective& directive, Incarnation coordinator) {
  if (!runner_) return;
  runner_->obey(directive, coordinator);
  replicator_.obey(directive.orders);
  for (const auto [log, epoch, shard] : directive.releases) logs_.release(log, {epoch, shard});
}

void RunShare::pump() {
  if (runner_) runner_->pump();
}

std::optional<RunReport> RunShare::report() {
  if (!runner_) return std::nullopt;
  RunReport report{.holdings = logs_.holdings(), .checkpoints = checkpoints_.inventory()};
  report.members = logs_.member_lags();
  report.commit_wait_ms = logs_.commit_wait_ms();
  report.in_use = logs_.in_use();
  report.scrubbed = logs_.scrubbed();
  report.spoiled = checkpoints_.spoiled_nodes();
  runner_->report(report);
  counters_.reconcile(report);
  return report;
}

}  // namespace tidelock
