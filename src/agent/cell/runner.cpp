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
      began_(spent),
      started_(spent),
      broken_(spent),
      cut_taker_(shape_, supervisor_, checkpoints) {
  supervisor_.on_snapshot = [this](const Snapshot& snapshot) {
    is_record_key(snapshot.cut) ? record(snapshot) : cut_taker_.keep(snapshot);
  };
  supervisor_.on_failure = [this](std::string reason) { fail(std::move(reason)); };
  supervisor_.on_shortage = [this](std::string reason) { fall_short(std::move(reason)); };
  supervisor_.on_broken = [this](Generation generation) { note_broken(generation); };
}

void Runner::follow_plan() {
  // The failure has been heeded. Its nodes may yet be asked for output that has been lost.
  if (plan_.failed() && plan_.orders != failed_under_) failed_submission_ = 0, failure_.clear();
  const bool running = plan_.computes();
  if (data_path_ && (!running || !data_path_->is_in(plan_))) end_generation();
  if (plan_.ended() && std::exchange(has_end_to_record_, false)) record_the_end();
  if (!running) {
    supervisor_.dismiss();
    shortage_.clear();
    return;
  }
  if (plan_.halted || started_ == plan_.generation || failed_submission_ == plan_.submission) return;
  if (plan_.cell_of(access_.self) != plan_.generation) return carry_on();
  if (employed_for_ == plan_.generation && !shortage_.empty()) return;
  try {
    if (employed_for_ != plan_.generation) employ();
    begin_generation();
  } catch (const Failure& failure) {
    fall_short(failure.what());
  }
}

// The coordinator may have kept a cell that has broken since.
void Runner::carry_on() {
  started_ = employed_for_ = plan_.generation;
  if (!data_path_) began_ = started_;
  if (!data_path_ || broken_ >= began_) return note_broken(started_);
  data_path_->find_peers(*graph_, plan_);
}

void Runner::note_broken(Generation generation) {
  broken_ = std::max({broken_, generation, generation >= began_ ? started_ : 0});
  on_news_();
}

void Runner::end_generation() {
  note_fetched();
  data_path_->count_links(links_);
  data_path_.reset();
  cut_taker_.end();
  auditor_.reset();
}

// Processes start while the snapshots are still on their way.
void Runner::employ() {
  employed_for_ = plan_.generation;
  shortage_.clear();
  const auto before = std::exchange(nodes_, {});
  std::vector<NodeId> mine;
  for (NodeId node = 0; node < plan_.placement.size(); ++node) {
    if (plan_.placement[node] == access_.self) mine.push_back(node);
  }
  supervisor_.employ(mine, plan_);
  for (const NodeId node : mine) nodes_[shape_.part[node]].push_back(node);
  if (nodes_ != before) recorder_.flush();
}

void Runner::begin_generation() {
  for (const auto& [part, nodes] : nodes_) {
    const Round cut = plan_.cuts[part];
    if (cut != plan_.blank_cut() && checkpoints_.find(cut, nodes).size() < nodes.size()) return;
  }
  if (!has_lenders()) return;
  if (plan_.is_audit()) auditor_.emplace(access_.loop, access_.network, plan_, access_.self, findings_, on_news_);
  const DataPath::Listener listener{[this](LogId log, const Refused& refused) { output_refused(log, refused); },
                                    [this](LogId log, Round round) {
                                      findings_.add({round, Discrepancy::Kind::output, graph_->log(log).node});
                                    }};
  data_path_ =
      std::make_unique<DataPath>(access_, host_, *graph_, plan_, lenders_,
                                 Wiring(*graph_, shape_, plan_, access_.self, host_.history_budget_bytes()), listener);
  if (schedule_.origin_unix_ns == plan_.origin_unix_ns) data_path_->set_schedule_origin(schedule_.origin);
  cut_taker_.begin(plan_.generation, data_path_->assignments());
  for (const auto& [node, assignment] : data_path_->assignments()) {
    const Snapshot* snapshot = checkpoints_.find(assignment.cut, node);
    supervisor_.assign(node, assignment, data_path_->region(), snapshot != nullptr ? snapshot->bytes : Buffer{});
    const Round first = shape_.round_at(node, assignment.cut);
    if (auditor_) auditor_->watch(node, supervisor_.stretches_of(node), first);
  }
  began_ = started_ = plan_.generation;
  has_end_to_record_ = !plan_.ended() && !plan_.is_audit();
}

bool Runner::has_lenders() const {
  return std::ranges::all_of(
      plan_.logs, [&](const LogLayout& log) { return !log.borrowed || lender_of(log, plan_, lenders_) != nullptr; });
}

void Runner::record(const Snapshot& record) {
  if (auditor_) auditor_->add(record, true);
  if (!plan_.is_audit()) recorder_.add(record, nodes_[shape_.part[record.node]]);
}

void Runner::record_the_end() {
  for (const auto& [part, nodes] : nodes_) {
    for (const NodeId node : nodes) {
      if (supervisor_.round_of(node, 1)) record(supervisor_.unfinished_record(node, unfinished_stretch(started_)));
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
  if (!auditor_ || !data_path_ || is_news) return;
  report.audited = auditor_->reach();
  report.compared = auditor_->compared();
  for (const auto& [log, rounds] : data_path_->compared()) {
    report.compared.outputs[log].add(rounds);
    Round& round = report.audited.at(graph_->log(log).node);
    round = std::min(round, rounds.end);
  }
}

void Runner::pump() {
  if (data_path_) data_path_->pump();
}

void Runner::obey(const RunDirective& directive, Incarnation coordinator) {
  if (directive.schedule_age_ns) keep_schedule(Duration(*directive.schedule_age_ns), coordinator);
  if (data_path_) data_path_->set_ceiling(std::min(directive.ceiling, kForever));
  for (const auto& [feed, end] : directive.committed) {
    if (data_path_) data_path_->note_committed(feed, end);
  }
  if (auditor_) go_on_auditing(directive);
  if (directive.cuts.size() != shape_.parts) return;
  cut_taker_.obey(directive.cuts);
  for (const auto& [part, nodes] : nodes_) {
    for (const NodeId node : nodes)
      if (part < directive.feed_lags_ns.size()) supervisor_.set_feed_lag(node, directive.feed_lags_ns[part]);
  }
}

// Each directive is late by its own delay, so the one that puts the origin earliest is nearest to the truth.
void Runner::keep_schedule(Duration age, Incarnation coordinator) {
  if (schedule_.origin_unix_ns != plan_.origin_unix_ns || schedule_.coordinator != coordinator) {
    schedule_ = {plan_.origin_unix_ns, coordinator};
  }
  schedule_.origin = std::min(schedule_.origin + kClockDriftPerDirective, access_.loop.now() - age);
  if (data_path_) data_path_->set_schedule_origin(schedule_.origin);
}

Duration Runner::schedule_age() const {
  const bool is_known = schedule_.origin_unix_ns == plan_.origin_unix_ns && schedule_.origin != kNever;
  return is_known ? access_.loop.now() - schedule_.origin : 0s;
}

void Runner::output_refused(LogId log, const Refused& refused) {
  if (refused.reason == Refusal::conflict) {
    return fail(
        fmt::format("node {} is not deterministic: on a replay, round {} of output {} differs from what was saved",
                    suspects(*graph_, graph_->log(log).node), refused.round, graph_->log(log).name));
  }
  broken_ = started_;  // The log was sealed without its holders, so the rounds in between must be made again.
  on_news_();
}

void Runner::fail(std::string reason) {
  if (std::exchange(failed_submission_, plan_.submission) == plan_.submission) return;
  spdlog::error("{}", reason);
  failure_ = std::move(reason);
  failed_under_ = plan_.orders;
  broken_ = started_;  // If the graph has just been submitted again, the failure is not heeded, and this must be.
  on_news_();
}

// A generation that is half set up cannot be finished later, so after a pause it asks for the next.
void Runner::fall_short(std::string reason) {
  if (!shortage_.empty()) return;
  spdlog::error("{}", reason);
  shortage_ = std::move(reason);
  on_news_();
  access_.loop.after(kShortagePause, life_.guard([this, generation = employed_for_] { note_broken(generation); }));
}

double Runner::shortfall() {
  const double rate = plan_.options.clock.rate;
  const Time now = access_.loop.now();
  const Round round = supervisor_.slowest_round();
  const auto [then, round_then] = std::exchange(last_paced_, {now, round});
  if (!data_path_ || rate == 0 || schedule_.origin > now || round >= plan_.options.rounds || now == then) return 0;
  if (to_seconds(now - schedule_.origin - kOnTime) * rate <= static_cast<double>(round)) return 0;
  const auto done = static_cast<double>(round - std::min(round, round_then));
  return std::max(0.0, 1 - done / (rate * to_seconds(now - then)));
}

void Runner::note_fetched() {
  for (const auto& [feed, end] : data_path_->fetched()) fetched_[feed] = std::max(fetched_[feed], end);
}

// All machines report them at the same multiples of the period, so a status shows one moment, and the coordinator has
// new peaks to store only once in each. They also come before it puts peaks in the plan, and when it is new.
void Runner::report_links(RunReport& report) {
  const Duration period = link_report_period(*graph_);
  if (period > plan_.report_period()) {
    const Occasion now{access_.loop.unix_time() / period, data_path_ != nullptr, schedule_.coordinator};
    if (std::exchange(links_reported_on_, now) == now) return;
  }
  if (data_path_) data_path_->count_links(links_);
  report.links = links_;
}

void Runner::report(RunReport& report) {
  if (data_path_ && data_path_->lacks_history()) broken_ = started_;  // It goes back too, and makes the frames again.
  report.started = started_;
  report.broken = broken_;
  report.shortage = shortage_;
  report.failure = failure_;
  report.submission = failed_submission_;
  if (schedule_.origin_unix_ns != 0) {
    report.schedule = {schedule_.origin_unix_ns, (access_.loop.now() - schedule_.origin).count()};
  }
  report.nodes = supervisor_.report();
  for (NodeReport& node : report.nodes) {
    node.kept = node.generation == began_ && began_ != started_;
    if (node.kept) node.generation = started_;
  }
  if (data_path_) {
    data_path_->report_history(*graph_, shape_, report);
    note_fetched();
    float rate = 0;
    for (const NodeReport& node : report.nodes) rate = std::max(rate, node.rate);
    report.trunks = data_path_->trunk_lags(rate, access_.loop.now());
    report.ready_nodes = data_path_->ready_nodes();
  }
  report_links(report);
  report.fetched = fetched_;
  report_audit(report);
  report.missed_cuts = cut_taker_.missed();
}

}  // namespace tidelock
