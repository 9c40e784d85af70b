#include "coordinator/catch_up.hpp"

namespace tidelock {
namespace {

// By node. Only a feed's head knows that no more has been acknowledged.
std::vector<Round> ceilings_from_input(const Plan& plan, const Graph& graph, const RunReports& reports) {
  std::vector<Round> stops(graph.nodes.size(), kForever);
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const Tail& tail = plan.logs[feed].tail;
    if (tail.is_final()) stops[graph.log(feed).node] = tail.first;
    const Holding* head = reports.holding(tail.pair[0].machine, feed);
    if (tail.state != TailState::open || head == nullptr || !plan.is_present(tail.pair[0])) continue;
    stops[graph.log(feed).node] = std::max(tail.first, head->committed);
  }
  return resting_rounds(graph, stops);
}

// As at a seal, it takes both of them, and one on the disk that it had.
Round ceiling_from_pair(const Plan& plan, const RunReports& reports, LogId log, const Abandoned& tail) {
  Round ceiling = 0;
  bool a_disk_survives = false;
  for (const Holder& holder : tail.pair) {
    const RoundSet* copy = reports.copy_on(holder.machine, log, tail.epoch);
    if (copy == nullptr) return kForever;
    a_disk_survives |= plan.machines[holder.machine].disk == holder.disk;
    ceiling = std::max(ceiling, copy->end());
  }
  return a_disk_survives ? ceiling : kForever;
}

}  // namespace

void follow_catch_up(Plan& plan, const Graph& graph, const RunReports& reports, const Progress& progress) {
  if (std::ranges::none_of(plan.logs, &LogLayout::catching_up)) return;
  const std::vector<Round> from_input = ceilings_from_input(plan, graph, reports);
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    std::vector<Abandoned>& abandoned = plan.logs[log].abandoned;
    for (Abandoned& tail : abandoned) {
      tail.ceiling =
          std::min({tail.ceiling, from_input[graph.log(log).node], ceiling_from_pair(plan, reports, log, tail)});
    }
    std::erase_if(abandoned, [&](const Abandoned& tail) { return tail.ceiling <= progress.committed(log); });
  }
}

}  // namespace tidelock
