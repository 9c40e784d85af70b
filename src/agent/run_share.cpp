#include "agent/run_share.hpp"

#include "cluster/room_rivals.hpp"

namespace tidelock {

RunShare::RunShare(const Context& context, Plan plan, MachineId self)
    : context_(context),
      plan_(std::move(plan)),
      access_{context.loop, context.network, plan_, self, true},
      logs_({access_, context.disk, context.incarnation, context.log_tuning, context.on_news, context.latencies,
             context.roles, context.throttle}),
      sources_(access_, context.host, plan_, logs_, [this] { return runner_ ? runner_->schedule_age() : 0s; }),
      receivers_(access_, context.host.streams(), plan_, logs_),
      room_(context.disk.list(LogFileName::folder(plan_.run)), context.log_tuning.file_bytes),
      computed_(std::make_unique<Computed>(*this)),
      counters_(
          context.loop, context.disk, plan_.run, [this] { run_nodes(); }, context.on_news) {}

RunShare::Computed::Computed(RunShare& share)
    : checkpoints(share.context_.loop, share.context_.disk, *share.context_.throttle, share.plan_.run,
                  [&share] { share.run_nodes(); }),
      stretches(share.context_.loop, share.context_.disk, share.plan_.run, [&share] { share.run_nodes(); }),
      server(share.context_.loop, share.plan_.run, share.plan_.stride, checkpoints, stretches),
      replicator(share.context_.loop, share.context_.network, share.plan_, share.access_.self, checkpoints, stretches,
                 share.room_, [&share] { share.run_nodes(); }) {}

void RunShare::adopt(ConnectionPtr connection, const Message& first) {
  if (computed_) computed_->server.adopt(std::move(connection), first);
}

void RunShare::follow(const Plan& plan, const ClusterMap& map, std::shared_ptr<const Graph> graph) {
  const bool has_forgotten = !computed_;
  if (has_forgotten) computed_ = std::make_unique<Computed>(*this);
  follow_lenders(map);
  receivers_.note_other_runs(map);
  note_rivals(map);
  if (!has_forgotten && graph == graph_ && plan.version == plan_.version && plan.machines == plan_.machines) return;
  // What runs here refers to machines, logs and nodes by number.
  well_formed(plan.machines.size() >= plan_.machines.size() && plan.logs.size() == plan_.logs.size() &&
                  plan.graph == plan_.graph && plan.stride == plan_.stride,
              "a plan that does not follow from the last");
  // The files of what was trimmed may have gone.
  const auto keeps_trim = [](const LogLayout& now, const LogLayout& was) {
    return was.borrowed || now.trimmed >= was.trimmed;
  };
  well_formed(std::ranges::equal(plan.logs, plan_.logs, keeps_trim),
              "a plan that does not follow from the last, since it takes back a trim");
  if (graph) check_plan(plan, *graph);
  plan_ = plan;
  graph_ = std::move(graph);
  logs_.follow_directory();
  if (graph_) sources_.follow(*graph_);
  receivers_.follow(graph_);
  if (graph_) room_.follow(plan_, *graph_, access_.self, context_.disk.free_bytes());
  run_nodes();
}

// Beside another run's claim, a new head and a new agent's repairs take no room until they are told how much they may.
void RunShare::note_rivals(const ClusterMap& map) {
  const bool has_rival =
      std::ranges::any_of(map.runs, [&](const auto& run) { return run.first != plan_.run && claims_room(run.second); });
  logs_.hold_new_heads(has_rival);
  if (!to_leave_) logs_.repairer().leave_room(has_rival ? kForever : 0, has_rival ? kForever : 0);
}

void RunShare::follow_lenders(const ClusterMap& map) {
  const std::size_t known = lenders_.size();
  for (const RunId run : plan_.options.lenders()) {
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
  if (!graph_ || !computed_ || !counters_.loaded()) return;
  if (!computed_->checkpoints.loaded() || !computed_->stretches.loaded()) return;
  if (!runner_) {
    runner_ = std::make_unique<Runner>(access_, context_.host, plan_, lenders_, graph_, computed_->checkpoints,
                                       computed_->stretches, spent_, context_.on_news);
    context_.on_news();
  }
  runner_->follow_plan();
}

void RunShare::obey(const RunDirective& directive, Incarnation coordinator) {
  if (!runner_) return;
  runner_->obey(directive, coordinator);
  room_.obey(directive.cuts, plan_);
  logs_.note_rewind_points(
      [&](LogId log) { return plan_.computes() ? runner_->rewind_point(graph_->log(log).node) : kForever; });
  if (directive.room_to_leave) {
    to_leave_ = directive.room_to_leave;
    logs_.repairer().leave_room(to_leave_->by_repairs, to_leave_->by_last_copies);
  }
  receivers_.obey(directive);
  computed_->checkpoints.leave_room(to_leave_.value_or(RoomToLeave{}).by_checkpoints);
  computed_->stretches.leave_room(to_leave_.value_or(RoomToLeave{}).by_records);
  computed_->replicator.obey(directive);
  if (directive.keep) counters_.keep(*directive.keep, *graph_);
  if (stretches_wanted_) computed_->stretches.keep_only(*stretches_wanted_);
  for (const auto& [feed, end] : directive.feed_limits) logs_.limit(feed, end);
  for (const auto [log, epoch, shard] : directive.pressing_repairs) logs_.press_repair(log, {epoch, shard});
  for (const auto [log, epoch, shard] : directive.unfit_repairs) logs_.repairer().undo(log, {epoch, shard});
  for (const auto [log, epoch, shard] : directive.read_backs) logs_.read_back(log, {epoch, shard});
  for (const auto [log, epoch, shard] : directive.releases) logs_.release(log, {epoch, shard});
}

void RunShare::pump() {
  if (runner_) runner_->pump();
}

void RunShare::forget_beyond(const std::vector<Round>& rounds) {
  // A file that is half written cannot be judged, so it is removed, and must not be counted on afterwards.
  if (!has_checkpoint_beyond(rounds) && !computed_->checkpoints.is_writing() && !computed_->stretches.is_writing())
    return;
  if (runner_) spent_ = runner_->started();
  runner_.reset();
  computed_.reset();
}

bool RunShare::has_checkpoint_beyond(const std::vector<Round>& rounds) const {
  if (!runner_) return true;  // It is still reading them.
  const CutShape shape = cut_shape(*graph_);
  const auto is_beyond = [&](const std::vector<NodeId>& nodes, Round cut) {
    return std::ranges::any_of(
        nodes, [&](NodeId node) { return node < rounds.size() && shape.round_at(node, cut) > rounds[node]; });
  };
  for (const StoredCut& stored : computed_->checkpoints.inventory()) {
    if (is_beyond(stored.nodes, stored.cut)) return true;
  }
  return std::ranges::any_of(computed_->stretches.inventory(), [&](const StoredStretches& stored) {
    const StretchId end = stored.stretches.within(Rounds{0, kUnfinished}).end();
    return end > 0 && is_beyond(stored.nodes, (end - 1) * plan_.stride);
  });
}

// A guest that is behind reads old rounds, which is background work, and so would hold itself back.
Strain RunShare::strain() {
  return {logs_.write_latency(), runner_ && !plan_.options.guest ? runner_->shortfall() : 0};
}

std::optional<RunReport> RunShare::report() {
  if (!runner_) return std::nullopt;
  RunReport report{.holdings = logs_.holdings(), .checkpoints = computed_->checkpoints.inventory()};
  report.members = logs_.member_lags();
  report.commit_wait_ms = logs_.commit_wait_ms();
  report.sources = sources_.report();
  receivers_.report(report);
  report.lacks_processes = !context_.host.can_start_a_process() || sources_.can_start_none();
  report.loading = logs_.loading();
  report.in_use = logs_.in_use();
  report.scrubbed = logs_.scrubbed();
  report.stretches = computed_->stretches.inventory();
  report.spoiled = computed_->checkpoints.spoiled_nodes();
  runner_->report(report);
  counters_.reconcile(report, plan_);
  return report;
}

}  // namespace tidelock
