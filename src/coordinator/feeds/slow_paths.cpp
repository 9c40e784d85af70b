#include "coordinator/feeds/slow_paths.hpp"

#include "cluster/grace.hpp"
#include "core/median.hpp"

namespace tidelock {
namespace {

// journal/recovery/slow-paths.md has the measurements behind these.
constexpr Duration kLongRoundTrip = 100ms;
constexpr Duration kMostForOnePause = kLongestStumble / 3;  // One that is made up is only a stumble, however long.
constexpr int kSlowerToForgive = 4;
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

// Null if the feed is closed, or has a sender on its head's computer.
const Holding* head_if_remote(const Plan& plan, const RunReports& reports, LogId feed) {
  const Tail& tail = plan.logs[feed].tail;
  const Holding* head = tail.state == TailState::open ? reports.lenient().holding(tail.head(), feed) : nullptr;
  return head == nullptr || std::ranges::count(head->senders, plan.machines[tail.head()].host) > 0 ? nullptr : head;
}

bool is_slow(const Holding& head) { return head.sender_trip_ms * 1ms >= kLongRoundTrip; }

}  // namespace

std::vector<MachineId> senders_catching_up(const Plan& plan, const RunReports& reports) {
  std::vector<MachineId> senders;
  for (LogId log = 0; log < plan.logs.size() && !reports.cluster().stragglers.empty(); ++log) {
    const Holding* head = head_if_remote(plan, reports, log);
    const MachineId sender = head != nullptr && is_slow(*head) ? machine_of_sender(plan, *head) : kNoMachine;
    if (sender != kNoMachine && reports.percent_kept(sender) == 0) senders.push_back(sender);
  }
  return senders;
}

// Only when frames come, since a sender that has stopped may have had no more.
void SlowPaths::Feed::charge(const Holding& holding, double rate, Time now) {
  if (holding.committed <= committed && is_slow(holding)) return;
  const Duration took = now - std::exchange(committed_at, now);
  const Round before = std::exchange(committed, std::max(committed, holding.committed));
  const double worth_s = std::min(static_cast<double>(committed - before) / rate, to_seconds(took + lost));
  const Duration most = is_slow(holding) ? kMostForOnePause : -took / kSlowerToForgive;
  lost = std::clamp(lost + std::min(took - from_seconds(worth_s), most), 0ns, kLongestStumble);
}

// With no word against either end, another head is tried, but only one: a slow sender would go through all the spares.
MachineId SlowPaths::Feed::blame(MachineId sender, const RunReports& reports, double usual_trip_us, Time now) {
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
  std::map<LogId, MachineId> behind;  // With their senders.
  std::size_t losing = 0;
  for (LogId log = 0; log < feeds_.size(); ++log) {
    const Tail& tail = plan.logs[log].tail;
    const Holding* holding = head_if_remote(plan, reports, log);
    if (holding == nullptr) continue;
    Feed& feed = feeds_[log];
    if (feed.head != tail.head()) {
      const Time moved_at = now - feed.blamed_head_at < kMoveMemory ? now : feed.moved_at;
      feed = {.head = tail.head(), .committed = holding->committed, .committed_at = now, .moved_at = moved_at};
    }
    feed.charge(*holding, rate, now);
    losing += 2 * feed.lost >= kLongestStumble ? 1 : 0;
    if (feed.lost == kLongestStumble) behind[log] = machine_of_sender(plan, *holding);
  }
  if (behind.empty() || 2 * losing > feeds_.size()) return {};
  const double usual_trip_us = usual_round_trip_us(plan, reports);
  std::set<MachineId> found;
  for (const auto& [log, sender] : behind) found.insert(feeds_[log].blame(sender, reports, usual_trip_us, now));
  found.erase(kNoMachine);
  return found;
}

}  // namespace tidelock
