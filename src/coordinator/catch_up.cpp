#include "coordinator/catch_up.hpp"

namespace tidelock {
namespace {

// By node. Only a feed's head knows that no more has been acknowledged.
std::vector<Round> ceilings_from_input(const Plan& plan, const Graph& graph, const RunReports& reports) {
  std::vector<Round> stops(graph.nodes.size(), kForever);
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const Tail& tail = plan.logs[feed].tail;
    if (tail.is_final())
      stops[graph.log(feed).node] = plan.logs[feed].borrowed ? plan.end_of(graph.log(feed).node) : tail.first;
    const Holding* head = reports.holding(tail.head(), feed);
    if (tail.state != TailState::open || head == nullptr || !plan.is_present(tail.ensemble.head())) continue;
    stops[graph.log(feed).node] = std::max(tail.first, head->committed);
  }
  return resting_rounds(graph, stops);
}

// It takes all of them, and no more new disks among them than the code allows for.
Round ceiling_from_members(const Plan& plan, const RunReports& reports, LogId log, const Abandoned& tail) {
  const Ensemble& ensemble = tail.ensemble;
  Round ceiling = 0;
  std::size_t wiped = 0;
  for (std::size_t i = 0; i < ensemble.members.size(); ++i) {
    const RoundSet* copy = reports.copy_on(ensemble.holder(i), log, tail.epoch);
    if (copy == nullptr) return kForever;
    wiped += plan.machines[ensemble.members[i].machine].disk == ensemble.members[i].disk ? 0 : 1;
    ceiling = std::max(ceiling, copy->end());
  }
  return wiped < ensemble.code.w ? ceiling : kForever;
}

}  // namespace

bool is_fed(const Graph& graph, LogId log) {
  std::vector<Round> stops(graph.nodes.size(), kForever);
  for (LogId feed = 0; graph.is_feed(feed); ++feed) stops[graph.log(feed).node] = 0;
  return resting_rounds(graph, stops)[graph.log(log).node] != kForever;
}

void recall_saved(const Plan& plan, const RunReports& reports, Progress& progress) {
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    if (plan.fenced_at == 0 || !plan.logs[log].catching_up()) continue;
    Progress::Mark& mark = progress.logs[log];
    std::map<Epoch, Round> furthest;
    for (MachineId id = 0; id < plan.machines.size(); ++id) {
      if (reports.holding(id, log) == nullptr) continue;
      for (const EpochCopy& copy : reports.holding(id, log)->copies) {
        if (number_of(copy.epoch) >= plan.least_epoch_number || copy.shard != kWhole) continue;
        const Round on_two = std::min(furthest[copy.epoch], copy.rounds.end());
        mark.most_before = std::max(mark.most_before, std::min(on_two, plan.logs[log].least_sure_end()));
        furthest[copy.epoch] = std::max(furthest[copy.epoch], copy.rounds.end());
      }
    }
  }
}

void follow_catch_up(Plan& plan, const Graph& graph, const RunReports& reports, const Progress& progress) {
  if (std::ranges::none_of(plan.logs, &LogLayout::catching_up)) return;
  const std::vector<Round> from_input = ceilings_from_input(plan, graph, reports);
  // Two disks that have not been heard may know of a submission that asked for more.
  const Round from_orders = reports.unheard().size() < 2 && reports.all_plans_taken_in() ? plan.most_rounds : kForever;
  // Their plans have then brought whatever tails they knew of.
  const bool all_heard = reports.cluster().disks_missing_since(0) == 0 && reports.all_plans_taken_in() &&
                         reports.all_current() && reports.none_missing();
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    std::vector<Abandoned>& abandoned = plan.logs[log].abandoned;
    for (Abandoned& tail : abandoned) {
      if (all_heard && tail.was_idle) tail.ceiling = 0;
      tail.ceiling = std::min(
          {tail.ceiling, from_orders, from_input[graph.log(log).node], ceiling_from_members(plan, reports, log, tail)});
      tail.ceiling = std::max(tail.ceiling, progress.logs[log].most());  // Status has shown that much.
    }
    std::erase_if(abandoned, [&](const Abandoned& tail) { return tail.ceiling <= progress.committed(log); });
  }
}

}  // namespace tidelock
