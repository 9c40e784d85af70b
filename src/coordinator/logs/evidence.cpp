#include "coordinator/logs/evidence.hpp"

#include <queue>

#include "coordinator/logs/catch_up.hpp"

namespace tidelock {
namespace {

// By node, each for itself.
std::vector<Round> rounds_seen(const Plan& plan, const Graph& graph, const CutShape& shape, const RunReports& reports,
                               const Progress& progress) {
  std::vector<Round> seen = progress.furthest;
  const auto note = [&](NodeId node, Round rounds) { seen[node] = std::max(seen[node], rounds); };
  const Round began = plan.options.guest ? plan.options.guest->from : 0;  // An empty output ends there.
  for (LogId log = graph.feeds.size(); log < plan.logs.size(); ++log) {
    if (progress.logs[log].most() > began) note(graph.log(log).node, progress.logs[log].most());
  }
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.latest(id);
    if (report == nullptr) continue;
    for (const auto& [feed, end] : report->fetched) note(graph.log(feed).node, end);
    for (const StoredCut& stored : report->checkpoints) {
      for (const NodeId node : stored.nodes) note(node, shape.round_at(node, stored.cut));
    }
    for (const Holding& holding : report->holdings) {
      if (graph.is_feed(holding.log)) continue;
      for (const EpochCopy& copy : holding.copies) note(graph.log(holding.log).node, own_end(plan, holding.log, copy));
    }
  }
  return seen;
}

// A cut goes to a disk only once every output of its part is saved that far.
Round saved_by_checkpoints(const Plan& plan, const CutShape& shape, const RunReports& reports, NodeId node) {
  Round saved = 0;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (reports.latest(id) == nullptr) continue;
    for (const StoredCut& stored : reports.latest(id)->checkpoints) {
      const auto is_in_its_part = [&](NodeId other) { return shape.part[other] == shape.part[node]; };
      if (stored.durable && std::ranges::any_of(stored.nodes, is_in_its_part))
        saved = std::max(saved, shape.round_at(node, stored.cut));
    }
  }
  return saved;
}

}  // namespace

void spread_upstream(const Graph& graph, std::vector<Round>& rounds) {
  std::priority_queue<std::pair<Round, NodeId>> furthest;
  for (NodeId node = 0; node < rounds.size(); ++node) furthest.emplace(rounds[node], node);
  while (!furthest.empty()) {
    const auto [round, node] = furthest.top();
    furthest.pop();
    if (round < rounds[node]) continue;
    for (const LinkId id : graph.nodes[node].inputs) {
      const LinkSpec& link = graph.links[id];
      if (round <= rounds[link.from] + link.delay) continue;
      rounds[link.from] = round - link.delay;
      furthest.emplace(rounds[link.from], link.from);
    }
  }
}

std::vector<Round> rounds_shown(const Plan& plan, const Graph& graph, const CutShape& shape, const RunReports& reports,
                                const Progress& progress) {
  std::vector<Round> rounds = rounds_seen(plan, graph, shape, reports, progress);
  spread_upstream(graph, rounds);
  return rounds;
}

bool needs_evidence(const Plan& plan, const LogLayout& log) {
  return log.is_feed && !log.tail.is_final() && !plan.can_vouch(log.tail.ensemble);
}

void weigh_evidence(const Plan& plan, const Graph& graph, const CutShape& shape, const RunReports& reports,
                    const std::map<LogId, Round>& read_by_guests, Progress& progress) {
  std::vector<Round> rounds;
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    if (!needs_evidence(plan, plan.logs[feed])) continue;
    if (rounds.empty()) rounds = rounds_shown(plan, graph, shape, reports, progress);
    const Round read = read_by_guests.contains(feed) ? read_by_guests.at(feed) : 0;
    progress.logs[feed].committed = std::max({progress.committed(feed), rounds[graph.log(feed).node], read});
  }
  if (plan.fenced_at != 0) return;  // The disks may then have traces of output that another history saved.
  for (LogId log = graph.feeds.size(); log < plan.logs.size(); ++log) {
    const LogLayout& output = plan.logs[log];
    if (!output.is_from_plugin || output.tail.state == TailState::idle || plan.can_vouch(output.tail.ensemble))
      continue;
    progress.logs[log].committed =
        std::max(progress.shown_end(output, log), saved_by_checkpoints(plan, shape, reports, graph.log(log).node));
  }
}

bool all_evidence_is_in(const Plan& plan, const RunReports& reports) {
  if (!reports.all_current()) return false;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const Tail& tail = plan.logs[log].tail;
    const auto still_reading = [&](const Holder& holder) {
      return plan.machines[holder.machine].up && reports.copy_on(holder, log, tail.epoch) == nullptr;
    };
    if (plan.logs[log].is_feed || tail.state == TailState::idle) continue;
    if (std::ranges::any_of(tail.ensemble.holders(), still_reading)) return false;
  }
  return true;
}

}  // namespace tidelock
