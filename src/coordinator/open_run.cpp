#include "coordinator/open_run.hpp"

#include "coordinator/survey.hpp"

namespace tidelock {
namespace {
constexpr Duration kProgressPeriod = 1s;

void keep_to_graph(RunReport& report, const Graph& graph) {
  for (const NodeReport& node : report.nodes) well_formed(node.node < graph.nodes.size(), "an unknown node");
  for (const LinkReport& link : report.links) well_formed(link.link < graph.links.size(), "an unknown link");
  for (const Holding& holding : report.holdings) well_formed(holding.log < graph.log_count(), "an unknown log");
  for (const auto& [feed, end] : report.fetched) well_formed(graph.is_feed(feed) && end < kForever, "an unknown feed");
  std::erase_if(report.former_processes, [&](const auto& count) { return count.first >= graph.nodes.size(); });
  std::erase_if(report.spoiled, [&](NodeId id) { return id >= graph.nodes.size(); });
  // A stray snapshot is not the agent's doing, and it will drop it when it gets the answer to this.
  std::erase_if(report.checkpoints, [](const StoredCut& stored) { return stored.cut >= kForever; });
  for (StoredCut& cut : report.checkpoints)
    std::erase_if(cut.nodes, [&](NodeId id) { return id >= graph.nodes.size(); });
}

}  // namespace

OpenRun::OpenRun(Loop& loop, Store& store, const Plan& plan)
    : loop_(loop), run_(plan.run), opened_at_(loop.now()), note_(loop, store, plan.run), schedule_(loop, plan) {}

void OpenRun::hear(Report& report, const Graph* graph) {
  if (graph == nullptr) report.runs.erase(run_);
  if (report.runs.contains(run_)) keep_to_graph(report.runs.at(run_), *graph);
  schedule_.hear(report, report.runs.contains(run_) ? report.runs.at(run_).schedule : ScheduleReport{});
}

void OpenRun::steer(const Plan& plan, Plan& next, std::shared_ptr<const Graph> graph, const RunReports& reports,
                    bool calling_roll) {
  if (!steering_ && graph && note_.inherited()) {
    steering_ = std::make_unique<RunSteering>(loop_, std::move(graph), *note_.inherited());
  }
  if (steering_) steering_->steer(next, reports);
  schedule_.update(plan, calling_roll, steering_ ? steering_->progress().front() : 0);
  if (has_counts() && loop_.now() - note_.saved_at() >= kProgressPeriod) note_.save(steering_->progress());
  if (!reports.saves(plan.version.sequence).enough()) return;
  trimmed_.clear();
  for (const LogLayout& log : plan.logs) trimmed_.push_back(log.trimmed);
}

void OpenRun::save_progress(const Plan& plan, std::function<void(bool outdated)> done) {
  if (!has_counts()) return done(false);
  const bool is_recovering =
      std::ranges::any_of(plan.logs, [](const LogLayout& log) { return log.tail.recovered != Recovered::no; });
  note_.save(steering_->progress(),
             [this, is_recovering, given = steering_->progress(), done = std::move(done)]() mutable {
               steering_->learn(note_.stored());
               // A later epoch shows that this coordinator has been deposed, unless it is one that a recovery has not
               // heard of.
               done(given.learn(note_.stored()) || (!is_recovering && given.lacks_epochs_of(note_.stored())));
             });
}

RunDirective OpenRun::directive_for(MachineId machine, const Plan& plan, const RunReports& reports) const {
  RunDirective directive;
  if (const auto age = schedule_.age()) directive.schedule_age_ns = age->count();
  if (!steering_ || !plan.has_started()) return directive;
  directive.cuts = steering_->cuts().directives();
  directive.orders = steering_->cuts().orders(machine);
  directive.releases = releases_for(machine, plan, reports);
  return directive;
}

}  // namespace tidelock
