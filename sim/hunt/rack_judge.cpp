#include "hunt/rack_judge.hpp"

#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

bool opens_a_log(const Plan& before, const Plan& after) {
  for (LogId log = 0; log < before.logs.size(); ++log) {
    if (before.logs[log].tail.state != TailState::open && after.logs[log].tail.state == TailState::open) return true;
  }
  return false;
}

}  // namespace

Machines RackJudge::bit_of(MachineId id) const { return sim::bit_of(plan().machines[id].name); }

std::size_t RackJudge::racks_in_service() const {
  Machines in_service = 0;
  for (MachineId id = 0; id < plan().machines.size(); ++id) {
    if (cluster_.map().standing(id) == Standing::in_service) in_service |= bit_of(id);
  }
  return std::ranges::count_if(scenario_.racks, [&](Machines rack) { return (rack & in_service) != 0; });
}

void RackJudge::judge_plan(const Plan& before) {
  const Incarnation coordinator = cluster_.map().coordinator.incarnation;
  const Incarnation author = std::exchange(coordinator_, coordinator);  // It may hand over in the same write.
  if (before.logs.empty()) return;
  // A step decides by the map before it, and the same write may then put a third rack back in service. What it chose is
  // left to judge_open_logs().
  const bool chose_among_too_few = std::exchange(has_too_few_, racks_in_service() < 3);
  if (has_too_few_) return void(has_had_too_few_ = true);
  if (chose_among_too_few) return void(has_third_rack_under_ = author);
  // A new coordinator first calls the roll, and opens no log until it has.
  if (has_third_rack_under_ == coordinator || (has_third_rack_under_ != 0 && opens_a_log(before, plan()))) {
    has_third_rack_under_ = 0;
    judge_open_logs(before);
  }
  Machines unfit = 0;
  for (MachineId id = 0; id < plan().machines.size(); ++id) {
    const Drive& drive = cluster_.machine(plan().machines[id].name).computer().drive();
    if (!plan().machines[id].up || cluster_.map().standings.contains(id) || drive.free_bytes() < Drive::kAmpleBytes / 2)
      unfit |= bit_of(id);
  }
  has_missed_two_ |= std::ranges::count_if(scenario_.racks, [&](Machines rack) { return (rack & unfit) != 0; }) > 1;
  for (LogId log = 0; log < before.logs.size(); ++log) {
    const LogLayout& was = before.logs[log];
    const LogLayout& layout = plan().logs[log];
    const Tail& tail = layout.tail;
    const bool is_new = was.tail.state != TailState::open || was.tail.epoch != tail.epoch;
    if (tail.state == TailState::open && is_new && !tail.predecessor) judge_ensemble(layout, tail.ensemble);
    if (tail.successor && !was.tail.successor) judge_ensemble(layout, tail.successor->ensemble);
    if (has_had_too_few_) continue;
    const Segment* sealed = layout.find_segment(was.tail.epoch);
    if (sealed != nullptr && was.find_segment(was.tail.epoch) == nullptr) judge_segment(log, *sealed);
    if (layout.is_feed && layout.trimmed > was.trimmed) judge_trim(log);
  }
}

void RackJudge::judge_ensemble(const LogLayout& layout, const Ensemble& ensemble) const {
  Machines members = 0;
  for (const MachineId id : ensemble.machines()) members |= bit_of(id);
  for (const Machines rack : scenario_.racks) {
    check(std::popcount(rack & members) <= std::min(ensemble.code.w - ensemble.code.k, 2), "racks",
          "one rack has {} members of {}", std::popcount(rack & members), layout.title());
  }
  ++tally_["epochs spread over racks"];
}

// Also those that were opened among too few racks, unless they are on their way out.
void RackJudge::judge_open_logs(const Plan& before) {
  for (LogId log = 0; log < before.logs.size(); ++log) {
    const Tail& tail = plan().logs[log].tail;
    if (tail.successor || before.logs[log].tail.successor) {  // It takes its turn first, and may be as old.
      has_third_rack_under_ = cluster_.map().coordinator.incarnation;
    } else if (tail.state == TailState::open) {
      judge_ensemble(plan().logs[log], tail.ensemble);
    }
  }
}

// The rounds that a seal takes in count as acknowledged. With two racks away, a wide code may not fit the others.
void RackJudge::judge_segment(LogId log, const Segment& segment) const {
  if (has_missed_two_ || scenario_.erasure || !plan().logs[log].is_feed) return;
  const Spread spread = referee_.drives().ever_synced({log, segment.epoch}, segment.rounds.end - 1);
  for (const Machines rack : scenario_.racks) {
    check(spread.survives(segment.code.k, 0, rack), "racks", "{} was sealed with a round that needs one rack",
          plan().logs[log].title());
  }
}

void RackJudge::judge_trim(LogId feed) const {
  const CutShape shape = cut_shape(scenario_.graph);
  const auto outlasts_a_rack = [&](Machines holders) {
    return std::ranges::all_of(scenario_.racks, [&](Machines rack) { return (holders & ~rack) != 0; });
  };
  for (const NodeId node : shape.nodes_of(shape.part[scenario_.graph.log(feed).node])) {
    check(std::ranges::any_of(referee_.drives().ever_synced_from(plan().logs[feed].trimmed, node), outlasts_a_rack),
          "racks", "{} was trimmed behind a checkpoint that needs one rack", plan().logs[feed].title());
  }
}

std::string RackJudge::still_awaited() const {
  if (racks_in_service() < 3) return {};
  const auto no_more = [](const Segment&) -> std::size_t { return 0; };
  const std::vector<RoundSet> readable = referee_.drives().held(no_more);
  for (const Machines rack : scenario_.racks) {
    const std::vector<RoundSet> left = referee_.drives().held(no_more, rack);
    for (LogId log = 0; log < left.size(); ++log) {
      const RoundSet exposed = left[log].missing(readable[log].within(Rounds{0, referee_.confirmed(log)}));
      if (!exposed.empty()) return plan().logs[log].title() + " needs one rack for " + exposed.to_string();
    }
  }
  return {};
}

}  // namespace tidelock::sim
