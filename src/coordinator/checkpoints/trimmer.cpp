#include "coordinator/checkpoints/trimmer.hpp"

namespace tidelock {
namespace {
constexpr Duration kTrimPeriod = 2s;
}  // namespace

// The present generation may have started before the safe cut, if that became usable only after the rewind.
Round Trimmer::round_now(const Plan& plan, NodeId node) const {
  const NodeReport& report = progress_.nodes[node];
  if (report.generation == plan.generation) return report.round;
  const Generation cell = plan.cell_with(node).began;
  const bool is_kept = cell != 0 && cell != plan.generation;  // It need not have reached the others' cut.
  return plan.cuts.empty() || is_kept ? 0 : plan.cuts[cuts_.shape().part[node]];
}

// A new head is told nothing by a writer that has finished. But none ever has more than its window unacknowledged.
Round Trimmer::heard_by_writer(const Plan& plan, const RunReports& reports, LogId feed) {
  Round& heard = heard_[feed];
  if (const Holding* head = reports.holding(plan.logs[feed].tail.head(), feed)) heard = std::max(heard, head->heard);
  const Round committed = progress_.committed(feed);
  heard = std::min(heard, committed);
  return std::max(heard, committed - std::min<Round>(committed, kLogWindowBytes / plan.logs[feed].frame_bytes + 1));
}

// Input from the safe cut on is what a rewind replays, so it stays whatever the retention setting says.
// So does input that its node has yet to read, or that its writer may yet resend, to be compared.
bool Trimmer::trim(Plan& plan, const RunReports& reports, const RoundSet& held, Time now) {
  if (plan.options.retain == kForever) return false;
  bool any = false;
  if (now >= turn_ends_) {
    turn_ends_ = now + kTrimPeriod;
    trimmed_before_turn_.clear();
    for (const LogLayout& log : plan.logs) trimmed_before_turn_.push_back(log.trimmed);
  }
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    // Once in each turn, which spares etcd. A log that is recovering as the turn begins does not miss it.
    if (plan.logs[log].borrowed || plan.logs[log].trimmed > trimmed_before_turn_.at(log)) continue;
    const PartId part = cuts_.shape().part[graph_.log(log).node];
    const Round committed = progress_.committed(log);
    Round unwanted = committed - std::min(committed, plan.options.retain);
    if (graph_.is_feed(log)) {
      unwanted = std::min(unwanted, heard_by_writer(plan, reports, log));
      unwanted = std::min(unwanted, round_now(plan, graph_.log(log).node));
    }
    unwanted = std::min(unwanted, cuts_.needed_from(part));
    if (unwanted > plan.logs[log].trimmed) {
      any = true;
      plan.logs[log].trimmed_under = plan.options.retain;
    }
    plan.logs[log].trim(unwanted, held);
  }
  if (any) plan.trimmed_under = std::min(plan.trimmed_under, plan.options.retain);
  return any;
}

}  // namespace tidelock
