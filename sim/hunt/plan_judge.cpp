#include "hunt/plan_judge.hpp"

#include "hunt/breakdown.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {

void PlanJudge::judge_plan(const Plan& before) {
  check(!plan().failed() || plan().failure == Breakdown::kReason, "finishes", "the run failed: {}", plan().failure);
  if (std::exchange(coordinator_, cluster_.map().coordinator) != coordinator_) ++tally_["coordinators"];
  for (LogId log = 0; log < before.logs.size(); ++log) {
    const LogLayout& layout = plan().logs[log];
    const Round confirmed = referee_.confirmed(log);
    check(layout.lost.empty() || scenario_.erasure, "false-alarm", "{} is said to have lost rounds {}", layout.title(),
          layout.lost.to_string());
    judge_catching_up(log, before.logs[log]);
    if (layout.tail.epoch == before.logs[log].tail.epoch) continue;
    ++tally_[layout.tail.predecessor ? "successors that became the tail" : "seals"];
    // A successor has been written to already, and the drives must show that it has the rest.
    const Round end = layout.tail.predecessor ? referee_.saved_end_of_tail(log) : layout.tail.first;
    if (layout.catching_up()) ++tally_["seals with catching up to do"];
    if (end < confirmed) ++tally_["seals after which saved output was made again"];
    check(std::max(end, layout.least_sure_end()) >= confirmed, "never-lost", "{} was sealed at {} with {} confirmed",
          layout.title(), end, confirmed);
  }
}

// A ceiling excuses missing rounds, so the plan must have had cause to set it, and must not lower it too far.
void PlanJudge::judge_catching_up(LogId log, const LogLayout& before) const {
  const LogLayout& layout = plan().logs[log];
  check(!layout.is_feed || !layout.catching_up(), "never-lost", "{} was abandoned", layout.title());
  const auto remembers = [&](const Member& then) {
    return plan().machines[then.machine].up && plan().member(then.machine) == then;
  };
  for (const Abandoned& old : layout.abandoned) {
    check(!layout.is_from_plugin || old.ceiling <= layout.tail.first, "never-lost",
          "{} is a plugin's, and was abandoned", layout.title());
    const bool is_new = std::ranges::count(before.abandoned, old.epoch, &Abandoned::epoch) == 0;
    const auto& [members, code] = old.ensemble;
    const bool can_vouch = remembers(members[0]) || std::ranges::count_if(members, remembers) > code.n - code.w;
    if (!is_new || !can_vouch) continue;
    Machines left = 0;
    for (const Member& member : members) left |= remembers(member) ? bit_of(plan().machines[member.machine].name) : 0;
    // The head may have saved the very next round, and they can neither deny that nor give it.
    const bool has_cause =
        !remembers(members[0]) && referee_.drives().has_decayed_on(left, {log, old.epoch}, layout.tail.first);
    check(has_cause, "never-lost", "{} was abandoned though its members could show its end", layout.title());
  }
  if (layout.least_sure_end() < before.least_sure_end() && !scenario_.erasure) referee_.check_nothing_lost();
}

void PlanJudge::judge_codes() const {
  const std::size_t machines = scenario_.options.machines;
  if (machines < 5 || !std::ranges::all_of(plan().machines, &Machine::up)) return;
  std::vector<std::size_t> sizes(scenario_.racks.size());
  std::ranges::transform(scenario_.racks, sizes.begin(), [](Machines rack) { return std::popcount(rack); });
  if (sizes.size() < 3) sizes.assign(machines, 1);
  std::size_t most = 0;
  for (const std::size_t size : sizes) most = std::min<std::size_t>(most + std::min<std::size_t>(size, 2), 10);
  // A rack that is much smaller than another need not be in every ensemble.
  const std::size_t least = 2 * std::ranges::max(sizes) <= 3 * std::ranges::min(sizes) ? most : 4;
  for (const LogLayout& layout : plan().logs) {
    if (!layout.is_feed || layout.tail.state != TailState::open || layout.tail.epoch != Tail{}.epoch) continue;
    const Code code = layout.tail.ensemble.code;
    check(code.n >= least && code.n <= most && code.k == code.n - 3, "coded", "{} is coded {} of {} on {} machines",
          layout.title(), code.k, code.n, machines);
    ++tally_[fmt::format("plans with a feed coded {} of {}", code.k, code.n)];
  }
}

// When two disks are lost, these marks are all that says how much was on them.
void PlanJudge::judge_progress(const Progress& progress) {
  marks_.resize(std::max(marks_.size(), progress.logs.size()));
  for (LogId log = 0; log < marks_.size(); ++log) {
    const Round mark = log < progress.logs.size() ? progress.committed(log) : 0;
    check(mark >= marks_[log], "marks", "etcd's mark for log {} went from {} back to {}", log, marks_[log], mark);
    marks_[log] = mark;
  }
}

}  // namespace tidelock::sim
