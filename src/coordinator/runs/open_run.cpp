#include "coordinator/runs/open_run.hpp"

#include "cluster/records.hpp"
#include "cluster/room_rivals.hpp"
#include "coordinator/facts/survey.hpp"
#include "coordinator/runs/reruns.hpp"

namespace tidelock {
namespace {
constexpr Duration kProgressPeriod = 1s;
constexpr Duration kLease = 60s;

void keep_to_graph(RunReport& report, const Graph& graph) {
  for (const NodeReport& node : report.nodes) well_formed(node.node < graph.nodes.size(), "an unknown node");
  if (report.links) {
    const std::map<NodeId, ByPort>& occupancies = report.links->occupancies;
    well_formed(report.links->peaks.fit(graph), "an unknown link");
    well_formed(occupancies.empty() || occupancies.rbegin()->first < graph.nodes.size(), "an unknown link");
  }
  for (const Holding& holding : report.holdings) well_formed(holding.log < graph.log_count(), "an unknown log");
  for (const auto& [feed, end] : report.fetched) well_formed(graph.is_feed(feed) && end < kForever, "an unknown feed");
  for (const SourceReport& source : report.sources) well_formed(graph.is_feed(source.feed), "a source of no feed");
  for (const ReceiverReport& each : report.receivers) well_formed(graph.is_feed(each.feed), "a receiver of no feed");
  well_formed(!report.difference || report.difference->node < graph.nodes.size(), "a difference in no node");
  std::erase_if(report.former_processes, [&](const auto& count) { return count.first >= graph.nodes.size(); });
  std::erase_if(report.spoiled, [&](NodeId id) { return id >= graph.nodes.size(); });
  // A stray snapshot is not the agent's doing, and it will drop it when it gets the answer to this.
  std::erase_if(report.checkpoints, [](const StoredCut& stored) { return stored.cut >= kForever; });
  for (StoredCut& cut : report.checkpoints)
    std::erase_if(cut.nodes, [&](NodeId id) { return id >= graph.nodes.size(); });
  for (StoredStretches& stored : report.stretches) {
    std::erase_if(stored.nodes, [&](NodeId id) { return id >= graph.nodes.size(); });
    well_formed(std::ranges::is_sorted(stored.nodes), "nodes out of order");
  }
}

// By what their members have been told, and not by any count that an operator could give up.
std::map<LogId, Round> committed_without_heads(const Plan& plan, const Graph& graph, const RunReports& reports,
                                               MachineId reader) {
  std::map<LogId, Round> ends;
  for (LogId feed = 0; graph.is_feed(feed) && !plan.unproven; ++feed) {
    const LogLayout& log = plan.logs[feed];
    if (plan.placement[graph.log(feed).node] != reader || log.borrowed) continue;
    if (!log.tail.is_being_sealed() || log.tail.recovered) continue;
    for (const Member& member : log.tail.ensemble.members) {
      const Holding* holding = reports.holding(member.machine, feed);
      if (holding != nullptr) ends[feed] = std::max(ends[feed], holding->committed);
    }
  }
  return ends;
}

}  // namespace

OpenRun::OpenRun(Loop& loop, Store& store, const Plan& plan)
    : loop_(loop),
      run_(plan.run),
      fenced_at_(plan.fenced_at),
      opened_at_(loop.now()),
      note_(loop, store, progress_key(plan.run)),
      peaks_note_(loop, store, peaks_key(plan.run)),
      keepers_(loop),
      schedule_(loop, plan) {}

void OpenRun::hear(Report& report, const Graph* graph) {
  if (graph == nullptr) report.runs.erase(run_);
  if (report.runs.contains(run_)) {
    RunReport& share = report.runs.at(run_);
    keep_to_graph(share, *graph);
    if (share.links) links_heard_[report.machine.name] = *std::exchange(share.links, std::nullopt);
  }
  schedule_.hear(report, report.runs.contains(run_) ? report.runs.at(run_).schedule : ScheduleReport{});
}

void OpenRun::steer(const Plan& plan, Plan& next, std::shared_ptr<const Graph> graph, const RunReports& reports,
                    bool calling_roll, const Ties& ties, const ClaimsAround& claims) {
  if (!steering_ && graph && note_.inherited() && peaks_note_.inherited()) {
    steering_ = std::make_unique<RunSteering>(loop_, std::move(graph), *note_.inherited(), *peaks_note_.inherited());
  }
  const RunReports with_room = reports.with_room(tight_disks_, room_to_leave_);
  if (steering_) steering_->steer(next, with_room, std::exchange(links_heard_, {}), ties, schedule_.settled_age());
  if (has_counts() && plan.has_started()) {
    unfit_repairs_ = unfit_repairs(plan, with_room);
    // To leave out a claim would give its room away. Until it is known, the agents keep to what they were last told.
    if (claims.unknown.size() == claims.unknown.count(run_)) share_room(plan, reports, claims);
    silences_.update(plan, steering_->graph(), reports, steering_->progress(), feed_limits_.ends, loop_.now());
    standstills_.update(plan, next, *steering_, reports, trimmed_, loop_.now());
  }
  if (has_counts() && plan.has_started())
    schedule_.keep_up_with_live_input(next, steering_->graph(), steering_->progress());
  keepers_.update(plan, reports);
  read_backs_ = copies_to_read_back(plan, reports);
  schedule_.update(plan, calling_roll, steering_ ? steering_->rest().due_by(steering_->progress().furthest) : 0);
  if (ties.host_schedule != nullptr) schedule_.follow(*ties.host_schedule);
  if (const auto age = schedule_.age(); age && has_counts() && plan.has_started() && !plan.options.rerun) {
    feed_lags_.update(plan, steering_->graph(), steering_->cuts().shape(), steering_->progress(), *age, loop_.now());
  }
  if (steering_ && plan.state == RunState::running && !plan.options.rerun)
    lateness_.update(loop_.now(), plan, steering_->graph(), steering_->cuts().shape(), steering_->rest(),
                     steering_->progress(), schedule_age(), feed_lag());
  if (has_counts() && loop_.now() - note_.saved_at() >= kProgressPeriod) note_.save(steering_->progress());
  if (has_counts() &&
      loop_.now() - peaks_note_.saved_at() >= kProgressPeriod + link_report_period(steering_->graph())) {
    peaks_note_.save(steering_->links());
    keepers_.note_peaks(plan, steering_->links().peaks);
    keepers_.note_processes(plan, steering_->progress());
  }
  if (!reports.saves(plan.version.sequence).enough()) return;
  trimmed_.clear();
  for (const LogLayout& log : plan.logs) trimmed_.push_back(log.trimmed);
}

void OpenRun::share_room(const Plan& plan, const RunReports& reports, const ClaimsAround& claims) {
  const RoomAccount account(plan, steering_->graph(), reports, claims, claims_);
  tight_disks_ = account.disks_to_go_round(tight_disks_);
  room_to_leave_ = account.left_by_the_rest();
  feed_limits_ = feed_limits(plan, *steering_, reports, account);
  limits_by_head_.clear();
  for (const auto& [log, end] : feed_limits_.ends) {
    const LogLayout& layout = plan.logs[log];
    if (layout.tail.state == TailState::open) limits_by_head_[layout.tail.head()][log] = end;
  }
}

bool OpenRun::claim_room(const Plan& plan, const RunReports& reports) {
  if (!plan.has_started()) return true;
  if (!has_counts()) return !claims_room(plan) || age() >= kWarmUp;
  claims_ = claims_of(plan, *steering_, reports, claims_);
  return true;
}

void OpenRun::set_pace(const Plan& plan, std::optional<Duration> excess) {
  if (!steering_ || (plan.state != RunState::running && !plan.computes()) || plan.halted) return;
  Round front = std::ranges::min(plan.cuts);
  for (const NodeReport& node : steering_->progress().nodes) {
    const Round offset = steering_->cuts().shape().offset[node.node];
    if (node.generation == plan.generation) front = std::max(front, node.round - std::min(node.round, offset));
  }
  pace_.update(loop_.now(), front, plan.stride, excess);
}

std::vector<std::string> OpenRun::lapsed_pins(const Plan& plan) {
  std::erase_if(leased_at_, [&](const auto& lease) {
    return loop_.now() - lease.second > kLease && !plan.pins.contains(lease.first);
  });
  std::vector<std::string> lapsed;
  for (const auto& [name, pin] : plan.pins) {
    if (pin.leased && loop_.now() - leased_at_.try_emplace(name, loop_.now()).first->second > kLease)
      lapsed.push_back(name);
  }
  return lapsed;
}

// A later epoch in etcd's counts is a successor's, or that of a plan which etcd has lost or never had. The map tells.
bool OpenRun::may_be_deposed(const Progress& given, Time map_read_at) {
  if (!given.lacks_epochs_of(note_.stored())) return false;
  std::vector<Epoch> epochs;
  for (const Progress::Mark& mark : note_.stored().logs) epochs.push_back(mark.epoch);
  if (std::exchange(later_epochs_, epochs) != epochs) later_epochs_at_ = loop_.now();
  return map_read_at <= later_epochs_at_;
}

void OpenRun::save_progress(const Plan& plan, bool with_peaks, bool has_store, Time map_read_at,
                            const std::function<void(bool outdated)>& done) {
  if (!has_counts()) return done(false);
  const auto saved = [done,
                      left = std::make_shared<int>(!has_store   ? 1
                                                   : with_peaks ? 3
                                                                : 2),
                      any = std::make_shared<bool>()](bool outdated) {
    *any |= outdated;
    if (--*left == 0) done(*any);
  };
  keepers_.note_processes(plan, steering_->progress());
  keepers_.note_ends(plan, steering_->progress());
  if (with_peaks) keepers_.note_peaks(plan, steering_->links().peaks);
  keepers_.await([saved] { saved(false); });
  if (!has_store) return;
  note_.save(steering_->progress(), [this, map_read_at, given = steering_->progress(), saved]() mutable {
    steering_->learn(note_.stored());
    saved(given.learn(note_.stored()) || may_be_deposed(given, map_read_at));
  });
  if (!with_peaks) return;
  peaks_note_.save(steering_->links(), [this, given = steering_->links(), saved]() mutable {
    steering_->learn(peaks_note_.stored());
    saved(given.raise_to(peaks_note_.stored()));
  });
}

RunDirective OpenRun::directive_for(MachineId machine, const Plan& plan, const RunReports& reports,
                                    const Ties& ties) const {
  RunDirective directive;
  if (const auto age = schedule_.age()) directive.schedule_age_ns = age->count();
  if (plan.options.rerun) directive.ceiling = pace_.ceiling();
  if (!steering_ || !plan.has_started()) return directive;
  directive.feed_lags_ns = feed_lags_.lags_ns();
  silences_.tell(machine, plan, loop_.now(), directive);
  directive.cuts = steering_->cuts().directives();
  directive.stands = standstills_.involves(machine);
  directive.orders = steering_->cuts().orders(machine);
  if (limits_by_head_.contains(machine)) directive.feed_limits = limits_by_head_.at(machine);
  if (machine < room_to_leave_.size()) directive.room_to_leave = room_to_leave_[machine];
  if (unfit_repairs_.contains(machine)) directive.unfit_repairs = unfit_repairs_.at(machine);
  directive.committed = committed_without_heads(plan, steering_->graph(), reports, machine);
  if (read_backs_.contains(machine)) directive.read_backs = read_backs_.at(machine);
  if (const CopiesByMachine& repairs = steering_->pressing_repairs(); repairs.contains(machine))
    directive.pressing_repairs = repairs.at(machine);
  for (const SpareCopy& spare : spare_copies(machine, plan, reports)) {
    if (spare.may_go) directive.releases.push_back(spare.name);
  }
  directive.record_orders = steering_->stretches().orders(machine);
  if (!plan.is_audit() || plan.ended()) return directive;
  const Round most = audit_ceiling(plan, steering_->graph(), steering_->cuts().shape(), steering_->progress());
  directive.ceiling = std::min(directive.ceiling, most);
  if (ties.stretches == nullptr || !ties.stretches->ready()) return directive;
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < plan.placement.size(); ++node) {
    if (plan.placement[node] == machine) nodes.push_back(node);
  }
  directive.shelves = ties.stretches->shelves_of(nodes);
  return directive;
}

}  // namespace tidelock
