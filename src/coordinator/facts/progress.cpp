#include "coordinator/facts/progress.hpp"

namespace tidelock {

void Progress::Redone::add(Rounds again) {
  if (again.empty()) return;
  count = std::max(count + again.within({end, kForever}).count(), again.count());
  end = std::max(end, again.end);
}

void Progress::Redone::raise_to(const Redone& other) {
  if (other.generation > generation) std::tie(generation, before) = std::tie(other.generation, other.before);
  count = std::max(count, other.count);
  end = std::max(end, other.end);
}

// Before `furthest` takes the report in.
void Progress::count_redone(const Plan& plan, const CutShape& shape, const NodeReport& node) {
  if (node.kept) return;
  Redone& own = redone[node.node];
  if (node.generation > own.generation) own = {node.generation, furthest[node.node], own.count, own.end};
  if (node.generation < own.generation) own.before = std::max(own.before, node.round);
  if (node.generation != plan.generation || node.generation != own.generation || plan.cuts.empty()) return;
  own.add({shape.round_at(node.node, plan.cuts[shape.part[node.node]]), std::min(node.round, own.before)});
}

void Progress::update(const Plan& plan, const Graph& graph, const CutShape& shape, const RunReports& reports) {
  if (run != plan.run || switched_at != plan.switched_at) *this = {.run = plan.run, .switched_at = plan.switched_at};
  logs.resize(graph.log_count());
  processes.resize(graph.nodes.size());
  furthest.resize(graph.nodes.size());
  redone.resize(graph.nodes.size());
  nodes.resize(graph.nodes.size());
  audited.resize(plan.is_audit() ? graph.nodes.size() : 0);

  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const Tail& tail = plan.logs[log].tail;
    // After a recovery, another history may have gone further in that epoch.
    const std::optional<Epoch> predecessor = tail.recovered ? std::nullopt : tail.predecessor;
    if (Mark& mark = logs[log]; mark.epoch != tail.epoch)
      mark = {tail.epoch, mark.epoch == predecessor ? mark.committed : 0, mark.most(), {}, mark.flagged, mark.flagged};
    logs[log].predecessor = predecessor;
    logs[log].committed = std::max({logs[log].committed, tail.first, plan.logs[log].trimmed});
    if (!plan.flagged.contains(log)) continue;
    const FlagCount& noted = plan.flagged.at(log);
    logs[log].flagged = std::max(logs[log].flagged, noted.total);
    logs[log].flagged_before =
        std::max(logs[log].flagged_before, noted.epoch == tail.epoch ? noted.before : noted.total);
  }
  for (NodeId node = 0; node < plan.processes.size(); ++node) {
    processes[node] = std::max(processes[node], plan.processes[node]);
  }
  compared.add(plan.findings.compared);
  note(plan.findings.first);
  for (MachineId machine = 0; machine < plan.machines.size(); ++machine) {
    const RunReport* report = reports.latest(machine);
    if (report == nullptr) continue;
    for (const NodeReport& node : report->nodes) {
      processes.at(node.node) = std::max(processes.at(node.node), node.processes);
      count_redone(plan, shape, node);
      furthest[node.node] = std::max(furthest[node.node], node.round);
      if (plan.placement.at(node.node) == machine) nodes[node.node] = node;
    }
    for (const auto& [node, round] : report->audited) {
      if (node < audited.size()) audited[node] = std::max(audited[node], round);
    }
    compared.add(report->compared);
    note(report->difference);
    for (const auto& [node, count] : report->former_processes) processes.at(node) = std::max(processes.at(node), count);
    for (const auto& [log, end] : report->shown_ends) {
      if (log >= plan.logs.size() || !plan.logs[log].is_in_doubt(end.epoch)) continue;
      if (end.round > shown_end(plan.logs[log], log)) recalled[log] = end;
      logs[log].flagged = std::max(logs[log].flagged, end.flagged);
    }
    if (reports.current(machine) == nullptr) continue;  // Its marks may be of an earlier epoch.
    for (const Holding& holding : report->holdings) {
      Mark& mark = logs.at(holding.log);
      mark.committed = std::max(mark.committed, holding.committed);
      mark.flagged = std::max(mark.flagged, mark.flagged_before + holding.flagged);
    }
  }
  // To an audit, comparing an output is what saving it is to any other run.
  for (LogId log = graph.feeds.size(); plan.is_audit() && log < plan.logs.size(); ++log)
    logs[log].committed = std::max(logs[log].committed, audited[graph.log(log).node]);
}

// What an output has lost is made again, and what a feed has lost must be sent again.
Round Progress::shown_end(const LogLayout& layout, LogId log) const {
  const Round counted = layout.is_feed ? committed(log) : logs[log].most();
  const auto end = recalled.find(log);
  if (end == recalled.end() || !layout.is_in_doubt(end->second.epoch)) return counted;
  return std::max(counted, end->second.round);
}

Round Progress::audited_cut(const CutShape& shape, Round stride) const {
  Round cut = kForever;
  for (NodeId node = 0; node < audited.size(); ++node)
    cut = std::min(cut, audited[node] - std::min(audited[node], shape.offset[node]));
  const RoundSet reached = compared.checkpoints(audited.size()).within(Rounds{1, cut / stride + 1});
  return reached.empty() ? 0 : (reached.end() - 1) * stride;
}

bool Progress::learn(const Progress& shown) {
  if (!is_of_same_history(shown)) return false;
  bool is_news = false;
  const auto raise = [&](auto& mine, auto theirs) {
    is_news |= theirs > mine;
    mine = std::max(mine, theirs);
  };
  for (LogId log = 0; log < std::min(logs.size(), shown.logs.size()); ++log) {
    const Mark& theirs = shown.logs[log];
    if (theirs.epoch == logs[log].epoch || theirs.epoch == logs[log].predecessor)
      raise(logs[log].committed, theirs.committed);
    if (theirs.most() > logs[log].most()) raise(logs[log].most_before, theirs.most());
  }
  for (std::size_t i = 0; i < std::min(processes.size(), shown.processes.size()); ++i)
    raise(processes[i], shown.processes[i]);
  for (std::size_t i = 0; i < std::min(redone.size(), shown.redone.size()); ++i) {
    is_news |= shown.redone[i].count > redone[i].count;
    redone[i].raise_to(shown.redone[i]);
  }
  return is_news;
}

void Progress::note(const std::optional<Discrepancy>& found) {
  if (found && found->node < audited.size()) difference = std::min(difference.value_or(*found), *found);
}

bool Progress::lacks_epochs_of(const Progress& other) const {
  return is_of_same_history(other) && other.logs.size() == logs.size() &&
         !std::ranges::equal(logs, other.logs, std::greater_equal(), &Mark::epoch, &Mark::epoch);
}

void Progress::raise_to(const Progress& other) {
  if (!is_of_same_history(other)) return;
  const auto raise = [](auto& mine, const auto& theirs) {
    for (std::size_t i = 0; i < std::min(mine.size(), theirs.size()); ++i) mine[i] = std::max(mine[i], theirs[i]);
  };
  // A deposed coordinator may have seen an output get further than the epoch that took its place has got so far.
  const auto reach = [](const Mark& mark) { return std::pair(mark.committed, mark.epoch); };
  for (std::size_t i = 0; i < std::min(logs.size(), other.logs.size()); ++i) {
    const Round most_before = std::max(logs[i].most_before, other.logs[i].most_before);
    logs[i] = std::ranges::max(logs[i], other.logs[i], {}, reach);
    logs[i].most_before = most_before;
  }
  raise(processes, other.processes);
  raise(furthest, other.furthest);
  for (std::size_t i = 0; i < std::min(redone.size(), other.redone.size()); ++i) redone[i].raise_to(other.redone[i]);
  raise(audited, other.audited);
  compared.add(other.compared);
  note(other.difference);
}

}  // namespace tidelock
