#include "coordinator/feeds/slow_heads.hpp"

#include "coordinator/feeds/slow_paths.hpp"

namespace tidelock {
namespace {

constexpr Duration kLongLap = 300ms;  // A writer's window is 0.4 s, so a log that falls behind has longer ones.
constexpr int kFarLonger = 5;
constexpr Duration kStandstill = 2s;   // That is a failure or a partition, which others look for.
constexpr Duration kTimeToTell = 15s;  // Whether a move has helped. It is less than a straggler's rest.
constexpr int kNearlyFullPercent = 90;

bool waits_for_one_member(const Tail& tail, const RunReports& reports) {
  return std::ranges::any_of(reports.latest(tail.head())->members, [&](MemberLag lag) {
    return lag.percent >= kNearlyFullPercent && tail.ensemble.includes(lag.member);
  });
}

// No quorum can do without them, and they would be as slow under any head.
bool has_slow_members(const Tail& tail, const RunReports& reports) {
  const auto& [members, code] = tail.ensemble;
  const auto is_slow = [&](const Member& member) { return reports.is_slow_to_receive(member.machine, tail.head()); };
  return std::cmp_greater_equal(std::count_if(members.begin() + 1, members.end(), is_slow), code.veto());
}

}  // namespace

bool SlowHeads::Log::waits() const { return std::max(lap.took, last_lap.took) >= kLongLap; }

bool SlowHeads::Log::waits_for_the_network() const {
  return waits() && std::max(lap.took, last_lap.took) > kFarLonger * std::max(lap.excuse, last_lap.excuse);
}

void SlowHeads::Log::follow(const Holding& holding, const Tail& tail, const RunReports& reports, double rate,
                            Time now) {
  lap.took = lap_end > committed ? now - lap_began : 0s;
  if (waits()) {
    for (const Member& member : tail.ensemble.members)
      lap.excuse = std::max(lap.excuse, reports.longest_stall(member.machine));
  }
  if (holding.committed > committed) {
    const Round rounds = holding.committed - std::exchange(committed, holding.committed);
    lost.note(now - std::exchange(advanced_at, now), static_cast<double>(rounds) / rate, waits_for_the_network());
  }
  if (committed < lap_end) return;
  last_lap = std::exchange(lap, {});
  lap_end = holding.synced_end;
  lap_began = now;
}

MachineId SlowHeads::update(const Plan& plan, const RunReports& reports, double rate, Time now) {
  logs_.resize(rate > 0 && plan.options.is_original() ? plan.logs.size() : 0);
  if (now > troubled_at_ + kTimeToTell) blamed_ = kNoMachine;
  std::set<MachineId> slow;
  bool is_shown = false;
  for (LogId id = 0; id < logs_.size(); ++id) {
    const Tail& tail = plan.logs[id].tail;
    const RunReport* report = tail.state == TailState::open ? reports.latest(tail.head()) : nullptr;
    const Holding* holding = report != nullptr ? report->holding(id) : nullptr;
    if (holding == nullptr) continue;
    Log& log = logs_[id];
    if (log.head != tail.head()) log = {.head = tail.head(), .committed = holding->committed, .advanced_at = now};
    log.follow(*holding, tail, reports, rate, now);
    if (log.waits()) troubled_at_ = now;
    if (!log.waits() || !log.lost.is_telling()) continue;
    slow.insert(log.head);
    is_shown |= log.waits_for_the_network() && log.lost.is_too_much() && now - log.advanced_at < kStandstill &&
                !is_kept_waiting(tail, reports) && !waits_for_one_member(tail, reports) &&
                !has_slow_members(tail, reports);
  }
  // From the map, since a coordinator that is set aside gives way to another.
  for (const auto& [id, sentence] : reports.cluster().stragglers) {
    if (sentence.symptom == Symptom::network) blamed_ = id;
  }
  if (!is_shown || slow.size() != 1) return kNoMachine;
  // One that has never been set aside was no trial.
  if (blamed_ == kNoMachine || !reports.is_doubted(blamed_)) blamed_ = *slow.begin();
  return slow.contains(blamed_) ? blamed_ : kNoMachine;
}

}  // namespace tidelock
