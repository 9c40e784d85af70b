#include "coordinator/feeds/slow_paths.hpp"

#include "cluster/grace.hpp"
#include "core/median.hpp"

namespace tidelock {
namespace {

// journal/recovery/slow-paths.md has the measurements behind these.
constexpr Duration kLongWay = 100ms;
constexpr Duration kMoveMemory = 60s;
constexpr double kClearlySlower = 3;
constexpr double kQuickTripUs = 2000;

// The middle one of its trunks, so that one slow peer does not count against it. 0 if it has none.
double round_trip_us(const RunReports& reports, MachineId id) {
  if (id == kNoMachine || reports.latest(id) == nullptr) return 0;
  std::vector<double> trips;
  for (const TrunkLag& trunk : reports.latest(id)->trunks) trips.push_back(trunk.round_trip_us);
  return median(std::move(trips));
}

double usual_round_trip_us(const Plan& plan, const RunReports& reports) {
  std::vector<double> trips;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (const double trip = round_trip_us(reports, id); trip > 0) trips.push_back(trip);
  }
  return std::max(kQuickTripUs, median(std::move(trips)));
}

// kNoMachine for one outside the cluster.
MachineId machine_of_sender(const Plan& plan, const Holding& head) {
  const auto found = std::ranges::find_first_of(plan.machines, head.senders, {}, &Machine::host);
  return found == plan.machines.end() ? kNoMachine : static_cast<MachineId>(found - plan.machines.begin());
}

// Null if the feed is closed.
const Holding* head_of(const Plan& plan, const RunReports& reports, LogId feed) {
  const Tail& tail = plan.logs[feed].tail;
  return tail.state == TailState::open ? reports.lenient().holding(tail.head(), feed) : nullptr;
}

Duration way_to_head(const Holding& head) { return head.sender_trip_ms * 1ms; }

Duration way_to_quorum(const Tail& tail, const RunReports& reports) {
  const RunReport* report = reports.latest(tail.head());
  const Duration wait = report != nullptr ? report->commit_wait_ms.value_or(0) * 1ms : 0ms;
  return wait < kLongWay || is_kept_waiting(tail, reports) ? 0ms : wait;
}

}  // namespace

bool is_kept_waiting(const Tail& tail, const RunReports& reports) {
  const auto is_full = [&](const Member& member) { return reports.short_of_disk(member.machine); };
  const auto is_away = [&](const Member& member) {
    return reports.latest(member.machine) == nullptr || reports.is_late(member.machine);
  };
  const auto& [members, code] = tail.ensemble;
  const auto away = std::count_if(members.begin() + 1, members.end(), is_away);
  return std::ranges::any_of(members, is_full) || std::cmp_greater_equal(away, code.veto());
}

std::vector<MachineId> senders_catching_up(const Plan& plan, const RunReports& reports) {
  std::vector<MachineId> senders;
  for (LogId log = 0; log < plan.logs.size() && !reports.cluster().stragglers.empty(); ++log) {
    const Holding* head = head_of(plan, reports, log);
    if (head == nullptr || way_to_head(*head) < kLongWay) continue;
    const MachineId sender = machine_of_sender(plan, *head);
    if (sender != kNoMachine && reports.percent_kept(sender) == 0) senders.push_back(sender);
  }
  return senders;
}

// Only when frames come, since a sender that has stopped may have had no more.
void SlowPaths::Feed::charge(const Holding& holding, bool is_slow, double rate, Time now) {
  if (holding.committed > committed) advanced_at = now;
  if (holding.committed <= committed && is_slow) return;
  const Duration took = now - std::exchange(committed_at, now);
  const Round before = std::exchange(committed, std::max(committed, holding.committed));
  lost.note(took, static_cast<double>(committed - before) / rate, is_slow);
}

// With no word against either end, another head is tried, but only one: a slow sender would go through all the spares.
MachineId SlowPaths::Feed::blame(MachineId sender, const RunReports& reports, double usual_trip_us, Time now) {
  if (sender != kNoMachine && reports.percent_kept(sender) == 0) return kNoMachine;  // It is known to be slow.
  const double head_us = round_trip_us(reports, head);
  const double sender_us = round_trip_us(reports, sender);
  const bool has_moved = now - moved_at < kMoveMemory;
  if (has_moved) moved_at = now;
  // One with no nodes still stores others' shards, and to set it aside costs no rewind.
  const bool is_sender_first = sender != kNoMachine && reports.cluster().machines[sender].cores > 0 &&
                               (sender_us == 0 || reports.is_doubted(sender));
  const bool one_stands_out = std::max(head_us, sender_us) >= kClearlySlower * usual_trip_us;
  if (one_stands_out ? sender_us > head_us : has_moved || is_sender_first)
    return sender != kNoMachine && reports.takes_work(sender) ? sender : kNoMachine;
  blamed_head_at = now;
  return head;
}

std::set<MachineId> SlowPaths::update(const Plan& plan, const RunReports& reports, double rate, Time now) {
  feeds_.resize(rate > 0 ? std::ranges::count(plan.logs, true, &LogLayout::is_feed) : 0);
  std::vector<const Holding*> behind;
  int majority = 0;  // Of the feeds that keep up, over those that lose time.
  for (LogId log = 0; log < feeds_.size(); ++log) {
    const Tail& tail = plan.logs[log].tail;
    const Holding* holding = head_of(plan, reports, log);
    if (holding == nullptr) continue;
    Feed& feed = feeds_[log];
    if (feed.head != tail.head()) {
      const Time moved_at = now - feed.blamed_head_at < kMoveMemory ? now : feed.moved_at;
      feed = {.head = tail.head(), .committed = holding->committed, .committed_at = now, .moved_at = moved_at};
    }
    const bool is_slow = way_to_head(*holding) + way_to_quorum(tail, reports) >= kLongWay;
    feed.charge(*holding, is_slow, rate, now);
    majority += feed.lost.is_telling() ? -1 : now - feed.advanced_at < kLongestStumble ? 1 : 0;
    // A slow way's pauses grow ever longer, so the one that makes it too much is not waited out.
    LostTime by_now = feed.lost;
    if (is_slow && holding->has_writers) by_now.note(now - feed.committed_at, 0, true);
    if (by_now.is_too_much()) behind.push_back(holding);
  }
  if (behind.empty() || majority <= 0) return {};
  const double usual_trip_us = usual_round_trip_us(plan, reports);
  std::set<MachineId> found;
  for (const Holding* head : behind) {
    Feed& feed = feeds_[head->log];
    const bool is_local = std::ranges::count(head->senders, plan.machines[feed.head].host) > 0;
    const bool is_heads_fault = is_local || way_to_quorum(plan.logs[head->log].tail, reports) > way_to_head(*head);
    found.insert(is_heads_fault ? feed.head : feed.blame(machine_of_sender(plan, *head), reports, usual_trip_us, now));
  }
  found.erase(kNoMachine);
  return found;
}

}  // namespace tidelock
