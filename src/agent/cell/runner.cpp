#include "agent/cell/runner.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

namespace tidelock {
namespace {
constexpr Duration kClockDriftPerDirective = 10us;
constexpr Duration kOnTime = 20ms;
constexpr Duration kShortagePause = 1s;

// Who may be to blame for what `node` wrote: the nearest plugins' nodes, if any lead to it.
std::string suspects(const Graph& graph, NodeId node) {
  constexpr std::size_t kMostNamed = 4;
  std::vector<NodeId> upstream{node};
  std::set<NodeId> seen{node};
  std::vector<std::string> names;
  for (std::size_t i = 0; i < upstream.size() && names.size() < kMostNamed; ++i) {
    const NodeSpec& spec = graph.nodes[upstream[i]];
    if (spec.from_plugin) names.push_back(spec.name);
    for (const LinkId link : spec.inputs) {
      if (seen.insert(graph.links[link].from).second) upstream.push_back(graph.links[link].from);
    }
  }
  if (names.empty()) return graph.nodes[node].name + ", or one before it,";
  return fmt::format("{}{}", fmt::join(names, " or "), names.size() < kMostNamed ? "" : ", or one before them,");
}

// The coordinator judges machines, so of the trunks to each it gets the one that says most. If another cannot be
// opened, the prober must still hear of that.
std::vector<TrunkLag> one_for_each_machine(std::vector<TrunkLag> lags) {
  std::ranges::sort(lags, {}, [](const TrunkLag& lag) {
    return std::tuple(lag.peer, lag.unanswered, !lag.watched, lag.silent, -lag.percent, lag.round_trip_us);
  });
  std::vector<TrunkLag> kept;
  for (const TrunkLag& lag : lags) {
    if (kept.empty() || kept.back().peer != lag.peer) kept.push_back(lag);
    kept.back().unanswered |= lag.unanswered;
  }
  return kept;
}

}  // namespace

Runner::Runner(LogAccess access, Host& host, const Plan& plan, const Lenders& lenders,
               std::shared_ptr<const Graph> graph, CheckpointStore& checkpoints, StretchStore& stretches,
               Generation spent, Task on_news)
    : access_(access),
      host_(host),
      plan_(plan),
      lenders_(lenders),
      graph_(std::move(graph)),
      shape_(cut_shape(*graph_)),
      checkpoints_(checkpoints),
      on_news_(std::move(on_news)),
      supervisor_(access.loop, host, graph_, shape_, plan),
      recorder_(stretches),
      entered_(spent),
      started_(spent),
      broken_(spent),
      cut_taker_(shape_, supervisor_, checkpoints) {
  supervisor_.on_snapshot = [this](const Snapshot& snapshot) {
    is_record_key(snapshot.cut) ? record(snapshot) : cut_taker_.keep(snapshot);
  };
  supervisor_.on_failure = [this](std::string reason, FailureCause cause) { fail(std::move(reason), cause); };
  supervisor_.on_shortage = [this](Shortage shortage) { fall_short(std::move(shortage)); };
  supervisor_.on_broken = [this](Generation generation) { note_broken(generation); };
}

void Runner::follow_plan() {
  // The failure has been heeded. Its nodes may yet be asked for output that has been lost.
  if (plan_.failed() && plan_.orders != failed_under_) failed_submission_ = 0, failure_.clear();
  const bool running = plan_.computes();
  for (auto& [began, cell] : cells_) {
    if (cell.path && (!running || !cell.path->is_in(plan_))) end_cell(began, cell);
    if (cell.path && plan_.halted) cell.path->stop_watching_ended_peers(plan_);
  }
  if (plan_.ended() && std::exchange(has_end_to_record_, false)) record_the_end();
  if (!running) {
    supervisor_.dismiss();
    shortage_.reset();
    return;
  }
  if (plan_.halted || started_ == plan_.generation || failed_submission_ == plan_.submission) return;
  if (entered_ == plan_.generation && shortage_) return;
  try {
    if (entered_ != plan_.generation) enter_generation();
    if (const auto fresh = cells_.find(entered_); fresh != cells_.end()) {
      if (!can_begin(fresh->second)) return;
      begin_cell(fresh->second);
    }
    started_ = entered_;
  } catch (const Failure& failure) {
    fall_short({.message = failure.what()});
  }
}

std::vector<DataPath*> Runner::paths() const {
  std::vector<DataPath*> all;
  for (const auto& [began, cell] : cells_) {
    if (cell.path) all.push_back(cell.path.get());
  }
  return all;
}

void Runner::note_broken(Generation began) {
  if (const auto cell = cells_.find(began); cell != cells_.end()) {
    cell->second.broken = true;
    broken_ = entered_;
  }
  on_news_();
}

void Runner::end_cell(Generation began, Cell& cell) {
  note_fetched(*cell.path);
  cell.path->count_links(links_);
  cell.path.reset();
  cut_taker_.end(began);
  auditor_.reset();
}

// The cells that live on do not wait for the new one, and its processes start while its snapshots are on their way.
void Runner::enter_generation() {
  entered_ = plan_.generation;
  shortage_.reset();
  std::vector<NodeId> mine;
  Cell fresh;
  for (NodeId node = 0; node < plan_.placement.size(); ++node) {
    const auto [machine, began] = plan_.cell_with(node);
    if (machine != access_.self) continue;
    mine.push_back(node);
    if (began == entered_) {
      fresh.nodes[shape_.part[node]].push_back(node);
    } else if (!cells_.contains(began) || !cells_.at(began).is_sound()) {
      broken_ = entered_;  // Since the coordinator chose to keep it.
    }
  }
  const auto is_parted = [&](const auto& cell) { return !cell.second.path && cell.second.nodes != fresh.nodes; };
  if (std::ranges::any_of(cells_, is_parted)) recorder_.flush();
  std::erase_if(cells_, [](const auto& cell) { return !cell.second.path; });
  for (auto& [began, cell] : cells_) {
    cell.last = entered_;
    cell.path->find_peers(*graph_, plan_);
  }
  if (broken_ == entered_) on_news_();
  supervisor_.employ(mine, plan_);
  if (!fresh.nodes.empty()) cells_[entered_] = std::move(fresh);
}

bool Runner::can_begin(const Cell& cell) const {
  for (const auto& [part, nodes] : cell.nodes) {
    const Round cut = plan_.cuts[part];
    if (cut != plan_.blank_cut() && checkpoints_.find(cut, nodes).size() < nodes.size()) return false;
  }
  return has_lenders();
}

void Runner::begin_cell(Cell& cell) {
  if (plan_.is_audit()) auditor_.emplace(access_.loop, access_.network, plan_, access_.self, findings_, on_news_);
  const DataPath::Listener listener{std::bind_front(&Runner::output_refused, this, entered_),
                                    [this](LogId log, Round round) {
                                      findings_.add({round, Discrepancy::Kind::output, graph_->log(log).node});
                                    }};
  Wiring wiring(*graph_, shape_, plan_, access_.self, host_.history_budget_bytes());
  cell.path = std::make_unique<DataPath>(access_, host_, *graph_, plan_, lenders_, std::move(wiring), listener);
  cell.last = entered_;
  if (schedule_.origin_unix_ns == plan_.origin_unix_ns) cell.path->set_schedule_origin(schedule_.origin);
  cut_taker_.begin(entered_, cell.path->assignments());
  for (const auto& [node, assignment] : cell.path->assignments()) {
    const Snapshot* snapshot = checkpoints_.find(assignment.cut, node);
    supervisor_.assign(node, assignment, cell.path->region(), snapshot != nullptr ? snapshot->bytes : Buffer{});
    const Round first = shape_.round_at(node, assignment.cut);
    if (auditor_) auditor_->watch(node, supervisor_.stretches_of(node), first);
  }
  has_end_to_record_ = !plan_.ended() && !plan_.is_audit();
}

bool Runner::has_lenders() const {
  return std::ranges::all_of(
      plan_.logs, [&](const LogLayout& log) { return !log.borrowed || lender_of(log, plan_, lenders_) != nullptr; });
}

void Runner::record(const Snapshot& record) {
  if (auditor_) auditor_->add(record, true);
  if (plan_.is_audit()) return;
  for (const auto& [began, cell] : cells_) {
    const auto company = cell.nodes.find(shape_.part[record.node]);
    if (company == cell.nodes.end() || !std::ranges::binary_search(company->second, record.node)) continue;
    recorder_.add(record, company->second);
  }
}

void Runner::record_the_end() {
  for (const auto& [began, cell] : cells_) {
    const StretchId id = unfinished_stretch(std::max(cell.last, started_));
    for (const auto& [part, nodes] : cell.nodes) {
      for (const NodeId node : nodes) {
        if (supervisor_.round_of(node, 1)) record(supervisor_.unfinished_record(node, id));
      }
    }
  }
  recorder_.flush();
}

void Runner::go_on_auditing(const RunDirective& directive) {
  for (const auto& [node, round] : auditor_->reach()) {
    if (round < plan_.end_of(node) && supervisor_.round_of(node, started_) == plan_.end_of(node))
      auditor_->add(supervisor_.unfinished_record(node, kUnfinished), false);
  }
  if (directive.shelves) auditor_->fetch_originals(*directive.shelves);
}

// The audit will not go back before the rounds that are reported, so first the plan must have what was found in them.
void Runner::report_audit(RunReport& report) const {
  report.difference = findings_.first;
  const bool is_news = findings_.first && (!plan_.findings.first || *findings_.first < *plan_.findings.first);
  if (!auditor_ || paths().empty() || is_news) return;
  report.audited = auditor_->reach();
  report.compared = auditor_->compared();
  for (const auto& [log, rounds] : paths().front()->compared()) {  // An audit has only one.
    report.compared.outputs[log].add(rounds);
    Round& round = report.audited.at(graph_->log(log).node);
    round = std::min(round, rounds.end);
  }
}

void Runner::pump() {
  for (const auto& [began, cell] : cells_) {
    if (cell.path) cell.path->pump();
  }
}

void Runner::obey(const RunDirective& directive, Incarnation coordinator) {
  if (directive.schedule_age_ns) keep_schedule(Duration(*directive.schedule_age_ns), coordinator);
  for (DataPath* path : paths()) {
    path->set_ceiling(std::min(directive.ceiling, kForever));
    for (const auto& [feed, end] : directive.committed) path->note_committed(feed, end);
  }
  if (auditor_) go_on_auditing(directive);
  if (directive.cuts.size() != shape_.parts) return;
  cut_taker_.obey(directive.cuts);
  for (const auto& [began, cell] : cells_) {
    for (const auto& [part, nodes] : cell.nodes) {
      for (const NodeId node : nodes)
        if (part < directive.feed_lags_ns.size()) supervisor_.set_feed_lag(node, directive.feed_lags_ns[part]);
    }
  }
}

// Each directive is late by its own delay, so the one that puts the origin earliest is nearest to the truth.
void Runner::keep_schedule(Duration age, Incarnation coordinator) {
  if (schedule_.origin_unix_ns != plan_.origin_unix_ns || schedule_.coordinator != coordinator) {
    schedule_ = {plan_.origin_unix_ns, coordinator};
  }
  schedule_.origin = std::min(schedule_.origin + kClockDriftPerDirective, access_.loop.now() - age);
  for (DataPath* path : paths()) path->set_schedule_origin(schedule_.origin);
}

Duration Runner::schedule_age() const {
  const bool is_known = schedule_.origin_unix_ns == plan_.origin_unix_ns && schedule_.origin != kNever;
  return is_known ? access_.loop.now() - schedule_.origin : 0s;
}

void Runner::output_refused(Generation began, LogId log, const Refused& refused) {
  if (refused.reason == Refusal::conflict) return output_differs(log, refused.round);
  note_broken(began);  // The log was sealed without its holders, so the rounds in between must be made again.
}

void Runner::output_differs(LogId log, Round round) {
  fail(fmt::format("node {} is not deterministic: on a replay, round {} of output {} differs from what was saved",
                   suspects(*graph_, graph_->log(log).node), round, graph_->log(log).name),
       {FailureCause::Kind::nondeterminism});
}

void Runner::fail(std::string reason, FailureCause cause) {
  if (std::exchange(failed_submission_, plan_.submission) == plan_.submission) return;
  spdlog::error("{}", reason);
  failure_ = std::move(reason);
  failure_cause_ = cause;
  failed_under_ = plan_.orders;
  broken_ = entered_;  // If the graph has just been submitted again, the failure is not heeded, and this must be.
  for (auto& [began, cell] : cells_) cell.broken = true;
  on_news_();
}

// A cell that is half set up cannot be finished later, so after a pause it asks for the next generation.
void Runner::fall_short(Shortage shortage) {
  const auto lacks_process = [&](const auto& node) { return !supervisor_.has_process(node.first); };
  for (auto& [began, cell] : cells_)
    cell.broken |= began > started_ || (cell.path && std::ranges::any_of(cell.path->assignments(), lacks_process));
  if (shortage_) return;
  spdlog::error("{}", shortage.message);
  shortage_ = std::move(shortage);
  on_news_();
  access_.loop.after(kShortagePause, life_.guard([this, generation = entered_] {
    broken_ = std::max(broken_, generation);
    on_news_();
  }));
}

double Runner::shortfall() {
  const double rate = plan_.options.clock.rate;
  const Time now = access_.loop.now();
  const Round round = supervisor_.slowest_round();
  const auto [then, round_then] = std::exchange(last_paced_, {now, round});
  if (paths().empty() || rate == 0 || schedule_.origin > now || round >= plan_.options.rounds || now == then) return 0;
  if (to_seconds(now - schedule_.origin - kOnTime) * rate <= static_cast<double>(round)) return 0;
  const auto done = static_cast<double>(round - std::min(round, round_then));
  return std::max(0.0, 1 - done / (rate * to_seconds(now - then)));
}

void Runner::note_fetched(const DataPath& path) {
  for (const auto& [feed, end] : path.fetched()) fetched_[feed] = std::max(fetched_[feed], end);
}

// All machines report them at the same multiples of the period, so a status shows one moment, and the coordinator has
// new peaks to store only once in each. They also come before it puts peaks in the plan, and when it is new.
void Runner::report_links(RunReport& report) {
  const Duration period = link_report_period(*graph_);
  if (period > plan_.report_period()) {
    const Occasion now{access_.loop.unix_time() / period, !paths().empty(), schedule_.coordinator};
    if (std::exchange(links_reported_on_, now) == now) return;
  }
  for (const DataPath* path : paths()) path->count_links(links_);
  report.links = links_;
}

void Runner::report_cells(RunReport& report) {
  report.nodes = supervisor_.report();
  float rate = 0;
  for (NodeReport& node : report.nodes) {
    const auto cell = cells_.find(node.generation);
    node.kept = cell != cells_.end() && cell->second.last > node.generation;
    if (node.kept) node.generation = cell->second.last;
    rate = std::max(rate, node.rate);
  }
  report.history_from.assign(report.nodes.size(), 0);
  report.received_to.assign(report.nodes.size(), kForever);
  std::vector<TrunkLag> lags;
  for (auto& [began, cell] : cells_) {
    if (!cell.path) continue;
    if (cell.path->lacks_history()) cell.broken = true, broken_ = entered_;  // It goes back, and makes them again.
    if (!cell.broken) report.sound_cells.push_back(began);
    cell.path->report_history(*graph_, shape_, report);
    note_fetched(*cell.path);
    std::ranges::copy(cell.path->trunk_lags(rate, access_.loop.now()), std::back_inserter(lags));
    report.ready_nodes += cell.path->ready_nodes();
  }
  report.trunks = one_for_each_machine(std::move(lags));
}

void Runner::report(RunReport& report) {
  report_cells(report);
  report.started = started_;
  report.broken = broken_;
  report.shortage = shortage_;
  report.failure = failure_;
  report.failure_cause = failure_cause_;
  report.submission = failed_submission_;
  if (schedule_.origin_unix_ns != 0) {
    report.schedule = {schedule_.origin_unix_ns, (access_.loop.now() - schedule_.origin).count()};
  }
  report_links(report);
  report.fetched = fetched_;
  report_audit(report);
  report.missed_cuts = cut_taker_.missed();
}

}  // namespace tidelock
