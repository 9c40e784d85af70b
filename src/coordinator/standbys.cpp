#include "coordinator/standbys.hpp"

namespace tidelock {
namespace {

bool is_sound(const RunReports& reports, MachineId id) {
  return id != kNoMachine && reports.takes_work(id) && !reports.short_of_disk(id);
}

bool has_failed(const RunReports& reports, MachineId id, LogId feed) {
  return reports.source(id, feed) != nullptr && !reports.source(id, feed)->failure.empty();
}

bool is_warm(const RunReports& reports, MachineId id, LogId feed) {
  return is_sound(reports, id) && reports.source(id, feed) != nullptr && reports.source(id, feed)->is_warm;
}

bool keeps_head(const Plan& plan, const RunReports& reports, LogId log) {
  const Member& head = plan.logs[log].tail.ensemble.head();
  return plan.is_present(head) && is_sound(reports, head.machine);
}

// Each source takes in a whole stream, so they are spread evenly. One that is running already is warm at once.
MachineId choose_standby(const Plan& plan, const RunReports& reports, LogId feed,
                         std::span<const std::size_t> streams) {
  const MachineId head = plan.logs[feed].tail.head();
  const auto cost = [&](MachineId id) {
    return std::tuple(!is_warm(reports, id, feed), plan.machines[id].host == plan.machines[head].host,
                      !reports.settled(id), streams[id]);
  };
  MachineId best = kNoMachine;
  for (MachineId step = 1; step < plan.machines.size(); ++step) {
    const auto id = static_cast<MachineId>((head + step) % plan.machines.size());
    if (is_sound(reports, id) && (best == kNoMachine || cost(id) < cost(best))) best = id;
  }
  return best;
}

}  // namespace

void steer_standbys(Plan& plan, const Graph& graph, const RunReports& reports) {
  const auto wants_one = [&](LogId feed) {
    const Source* source = plan.ended() || !graph.is_feed(feed) ? nullptr : plan.source_of(graph, feed);
    return source != nullptr && source->standby;
  };
  std::erase_if(plan.standbys, [&](const auto& standby) { return !wants_one(standby.first); });
  if (plan.options.sources.empty() || reports.calling_roll()) return;

  std::vector<std::size_t> streams(plan.machines.size());
  for (LogId feed = 0; graph.is_feed(feed); ++feed) ++streams[plan.logs[feed].tail.head()];
  for (const auto& [feed, machine] : plan.standbys) ++streams[machine];
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const Tail& tail = plan.logs[feed].tail;
    if (!wants_one(feed) || tail.state != TailState::open) continue;  // During a seal it is about to be needed.
    const MachineId node = plan.placement[graph.log(feed).node];
    MachineId standby = plan.standby_of(feed);
    if (node != tail.head() && is_sound(reports, node) && reports.settled(node)) {
      standby = node;
    } else if (standby == tail.head() || !is_sound(reports, standby)) {
      standby = choose_standby(plan, reports, feed, streams);
      if (standby != kNoMachine) ++streams[standby];
    }
    plan.standbys[feed] = standby;
    if (standby == kNoMachine) plan.standbys.erase(feed);
  }
}

MachineId place_for_head(const Plan& plan, const Graph& graph, const RunReports& reports, LogId log) {
  const MachineId node = plan.placement[graph.log(log).node];
  const MachineId standby = plan.standby_of(log);
  if (standby == kNoMachine) return node;
  if (!keeps_head(plan, reports, log))
    return is_sound(reports, standby) && !has_failed(reports, standby, log) ? standby : node;
  const bool moves = must_hand_over(plan, reports, log) || (standby == node && is_warm(reports, standby, log));
  return moves ? standby : plan.logs[log].tail.head();
}

bool must_hand_over(const Plan& plan, const RunReports& reports, LogId log) {
  const MachineId standby = plan.standby_of(log);
  return is_warm(reports, standby, log) && has_failed(reports, plan.logs[log].tail.head(), log);
}

}  // namespace tidelock
