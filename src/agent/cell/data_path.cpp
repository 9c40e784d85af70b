#include "agent/cell/data_path.hpp"

#include "link/trunk.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kOutputMemoryBytes = 256 * kMiB;  // Not yet saved, for all of a machine's outputs together.
constexpr Duration kTendPeriod = 20ms;
}  // namespace

const Plan* lender_of(const LogLayout& log, const Plan& plan, const Lenders& lenders) {
  for (const RunId run : plan.options.lenders()) {
    if (!lenders.contains(run)) break;
    if (lenders.at(run).find_same_log(log)) return &lenders.at(run);
  }
  return nullptr;
}

DataPath::DataPath(LogAccess access, Host& host, const Graph& graph, const Plan& plan, const Lenders& lenders,
                   Wiring wiring, const Listener& listener)
    : host_(host),
      wiring_(std::move(wiring)),
      region_(host.make_region(wiring_.region_bytes, wiring_.scheduler.cores > 0)) {
  wiring_.prepare(*region_);
  if (wiring_.scheduler.cores > 0) tender_.emplace(access.loop, kTendPeriod, [this] { region_->tend(); });
  const auto outputs = std::ranges::count_if(wiring_.logs, [&](const auto& log) { return !graph.is_feed(log.first); });
  for (const auto& [log, placed] : wiring_.logs) {
    const Ring ring(*region_, placed.ring);
    if (plan.logs[log].borrowed) {
      borrow(access, graph, plan, lenders, log, listener);
    } else if (graph.is_feed(log)) {
      feeds_.try_emplace(log, access, log, region_, placed.ring, plan.last_round());
    } else {
      outputs_.emplace_back(access, log, ring, kOutputMemoryBytes / outputs, std::bind_front(listener.on_refused, log));
      outputs_.back().follow(plan.clock());
    }
  }
  wiring_.relay.region = region_;
  start_relay();
  pump();
}

void DataPath::start_relay() {
  RelayJob& job = wiring_.relay;
  for (const CellId peer : job.cells) {
    if (!job.gauges.contains(peer)) job.gauges[peer] = std::make_shared<TrunkGauge>();
  }
  for (const Crossing& crossing : job.crossings) {
    std::uint32_t& least = job.gauges.at(crossing.peer)->least_bound;
    least = std::min(least, crossing.ring.bound());
  }
  host_.start_relay(job);
}

void DataPath::find_peers(const Graph& graph, const Plan& plan) {
  wiring_.find_peers(graph, plan);
  stop_watching_ended_peers(plan);
  start_relay();
}

void DataPath::stop_watching_ended_peers(const Plan& plan) {
  std::set<CellId> living;
  for (NodeId node = 0; node < plan.placement.size(); ++node) living.insert(plan.cell_with(node));
  std::erase_if(wiring_.relay.gauges, [&](const auto& gauge) { return !living.contains(gauge.first); });
}

void DataPath::report_history(const Graph& graph, const CutShape& shape, RunReport& report) const {
  const auto place_of = [&](NodeId node) {
    return std::ranges::lower_bound(report.nodes, node, {}, &NodeReport::node) - report.nodes.begin();
  };
  for (const Crossing& crossing : wiring_.relay.crossings) {
    const NodeId reader = graph.links[crossing.link].to;
    if (!crossing.outbound()) {
      const Round end = Ring(*region_, crossing.ring).written();
      Round& cut = report.received_to.at(place_of(reader));
      cut = std::min(cut, end - std::min(end, shape.offset[reader]));
      continue;
    }
    const Round frame = history_start(Ring(*region_, crossing.ring), crossing.first);
    Round& cut = report.history_from.at(place_of(graph.links[crossing.link].from));
    if (frame > 0) cut = std::max({cut, Round{1}, frame - std::min(frame, shape.offset[reader])});
    report.history_bytes += std::uint64_t{crossing.ring.history} * crossing.ring.frame_bytes;
  }
}

bool DataPath::lacks_history() const {
  return std::ranges::any_of(wiring_.relay.gauges,
                             [](const auto& gauge) { return gauge.second->lacks_history.load(); });
}

void DataPath::borrow(LogAccess access, const Graph& graph, const Plan& plan, const Lenders& lenders, LogId log,
                      const Listener& listener) {
  const std::optional<Rerun>& rerun = plan.options.rerun;
  const Plan& lender = *lender_of(plan.logs[log], plan, lenders);
  const LogAccess lent{access.loop, access.network, lender, access.self};
  const LogId theirs = lender.find_same_log(plan.logs[log]).value();
  const Ring ring(*region_, wiring_.logs.at(log).ring);
  const Round end = plan.end_of(graph.log(log).node);
  if (graph.is_feed(log))
    return void(feeds_.try_emplace(log, lent, theirs, region_, ring.place(), end, rerun ? end : 0));
  // The rounds between the checkpoint and the span are compared too, if they are still there.
  const Round first = lender.logs[theirs].keeps({ring.read(), rerun->span.first}) ? 0 : rerun->span.first;
  comparisons_.try_emplace(log, lent, theirs, ring, Rounds{first, end}, std::bind_front(listener.on_difference, log));
}

DataPath::~DataPath() {
  host_.start_relay({.run = wiring_.relay.run, .generation = wiring_.relay.generation});
  region_->supersede(wiring_.scheduler.bells);
}

void DataPath::pump() {
  region_->bell(kAgentBell).waiting_for = kOnlyOutput;
  for (auto& [log, feed] : feeds_) feed.pump();
  for (OutputPump& output : outputs_) output.pump();
  for (auto& [log, comparison] : comparisons_) comparison.pump();
}

void DataPath::set_schedule_origin(Time origin) {
  const Time before(region_->header().schedule_origin_ns.exchange(origin.count()));
  if (before - origin < 10ms) return;
  for (const auto& [node, assignment] : wiring_.nodes) region_->notify(assignment.bell, kClock);
}

void DataPath::set_ceiling(Round cut) {
  if (region_->header().ceiling.exchange(cut) >= cut) return;
  for (const auto& [node, assignment] : wiring_.nodes) region_->notify(assignment.bell, kGate);
}

void DataPath::note_committed(LogId feed, Round end) {
  if (const auto pump = feeds_.find(feed); pump != feeds_.end()) pump->second.note_committed(end);
}

void DataPath::count_links(LinkReport& report) const {
  for (const auto& [node, assignment] : wiring_.nodes) {
    ByPort occupancies;
    ByPort peaks;
    for (const RingEnd& port : assignment.ports) {
      if (!port.is_link) break;
      const Ring ring(*region_, port.ring);
      occupancies.push_back(ring.occupancy());
      peaks.push_back(ring.peak());
    }
    if (peaks.empty()) continue;
    report.occupancies[node] = std::move(occupancies);
    report.peaks.raise(node, peaks);
  }
}

std::vector<TrunkLag> DataPath::trunk_lags(double rounds_per_s, Time now) const {
  std::vector<TrunkLag> lags;
  for (const auto& [peer, gauge] : wiring_.relay.gauges) {
    if (peer.machine != wiring_.relay.self) lags.push_back(gauge->read(peer.machine, rounds_per_s, now));
  }
  return lags;
}

std::uint32_t DataPath::ready_nodes() const {
  const auto is_ready = [&](const auto& node) { return region_->bell(node.second.bell).waiting_for == kAwake; };
  return static_cast<std::uint32_t>(std::ranges::count_if(wiring_.nodes, is_ready));
}

std::map<LogId, Round> DataPath::fetched() const {
  std::map<LogId, Round> ends;
  for (const auto& [log, feed] : feeds_) ends[log] = feed.fetched_end();
  return ends;
}

std::map<LogId, Rounds> DataPath::compared() const {
  std::map<LogId, Rounds> rounds;
  for (const auto& [log, comparison] : comparisons_) rounds[log] = comparison.compared();
  return rounds;
}

}  // namespace tidelock
