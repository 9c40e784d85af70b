#include "agent/run_share.hpp"

namespace tidelock {

RunShare::RunShare(const Context& context, Plan plan, MachineId self)
    : context_(context),
      plan_(std::move(plan)),
      access_{context.loop, context.network, plan_, self, true},
      logs_({access_, context.disk, context.incarnation, context.log_tuning, context.on_news, context.latencies,
             context.roles, context.throttle}),
      checkpoints_(context.loop, context.disk, *context.throttle, plan_.run, [this] { run_nodes(); }),
      stretches_(context.loop, context.disk, plan_.run, [this] { run_nodes(); }),
      counters_(context.loop, context.disk, plan_.run, [this] { run_nodes(); }),
      snapshots_(context.loop, plan_.run, plan_.stride, checkpoints_, stretches_),
      replicator_(context.loop, context.network, plan_, self, checkpoints_, stretches_, [this] { run_nodes(); }) {}

void RunShare::follow(const Plan& plan, const ClusterMap& map, std::shared_ptr<const Graph> graph) {
  if (plan.options.rerun) follow_lenders(map);
  if (graph == graph_ && plan.version == plan_.version && plan.machines == plan_.machines) return;
  // What runs here refers to machines, logs and nodes by number.
  well_formed(plan.machines.size() >= plan_.machines.size() && plan.logs.size() == plan_.logs.size() &&
                  plan.graph == plan_.graph && plan.stride == plan_.stride,
              "a plan that does not follow from the last");
  // The files of what was trimmed may have gone.
  well_formed(std::ranges::equal(plan.logs, plan_.logs, std::greater_equal(), &LogLayout::trimmed, &LogLayout::trimmed),
              "a plan that does not follow from the last, since it takes back a trim");
  if (graph) check_plan(plan, *graph);
  plan_ = plan;
  graph_ = std::move(graph);
  logs_.follow_directory();
  run_nodes();
}

void RunShare::follow_lenders(const ClusterMap& map) {
  const Rerun rerun = plan_.options.rerun.value_or(Rerun{});
  const std::size_t known = lenders_.size();
  for (const RunId run : {rerun.source, rerun.feeds}) {
    const Plan* lender = map.find(run);
    if (lender == nullptr || !map.is_in_force(*lender) || !lender->has_started()) continue;
    Plan& copy = lenders_[run];
    well_formed(!copy.has_started() || copy.logs.size() == lender->logs.size(),
                "a plan that does not follow from the last");
    if (copy.version != lender->version || copy.machines != lender->machines) copy = *lender;
  }
  if (lenders_.size() > known && runner_) context_.loop.post(life_.guard([this] { run_nodes(); }));
}

void RunShare::note_saved(const Plan& version, bool durable) {
  logs_.note_saved(version, durable);
  if (version.has_started()) stretches_wanted_ = version.stretches_wanted();
}

void RunShare::run_nodes() {
  if (!graph_ || !checkpoints_.loaded() || !stretches_.loaded() || !counters_.loaded()) return;
  if (!runner_) {
    runner_ = std::make_unique<Runner>(access_, context_.host, plan_, lenders_, graph_, checkpoints_, stretches_,
                                       context_.on_news);
    context_.on_news();
  }
  runner_->follow_plan();
}

void RunShare::obey(const RunDirective& directive, Incarnation coordinator) {
  if (!runner_) return;
  runner_->obey(directive, coordinator);
  replicator_.obey(directive);
  if (stretches_wanted_) stretches_.keep_only(*stretches_wanted_);
  for (const auto [log, epoch, shard] : directive.releases) logs_.release(log, {epoch, shard});
}

void RunShare::pump() {
  if (runner_) runner_->pump();
}

bool RunShare::has_checkpoint_beyond(const std::vector<Round>& rounds) const {
  if (!runner_) return true;  // It is still reading them.
  const CutShape shape = cut_shape(*graph_);
  const auto is_beyond = [&](const std::vector<NodeId>& nodes, Round cut) {
    return std::ranges::any_of(
        nodes, [&](NodeId node) { return node < rounds.size() && shape.round_at(node, cut) > rounds[node]; });
  };
  for (const StoredCut& stored : checkpoints_.inventory()) {
    if (is_beyond(stored.nodes, stored.cut)) return true;
  }
  return std::ranges::any_of(stretches_.inventory(), [&](const StoredStretches& stored) {
    const StretchId end = stored.stretches.within(Rounds{0, kUnfinished}).end();
    return end > 0 && is_beyond(stored.nodes, (end - 1) * plan_.stride);
  });
}

Strain RunShare::strain() { return {logs_.write_latency(), runner_ ? runner_->shortfall() : 0}; }

std::optional<RunReport> RunShare::report() {
  if (!runner_) return std::nullopt;
  RunReport report{.holdings = logs_.holdings(), .checkpoints = checkpoints_.inventory()};
  report.members = logs_.member_lags();
  report.commit_wait_ms = logs_.commit_wait_ms();
  report.loading = logs_.loading();
  report.in_use = logs_.in_use();
  report.scrubbed = logs_.scrubbed();
  report.stretches = stretches_.inventory();
  report.spoiled = checkpoints_.spoiled_nodes();
  runner_->report(report);
  counters_.reconcile(report);
  return report;
}

}  // namespace tidelock
