#include "coordinator/nodes/shortages.hpp"

#include <spdlog/spdlog.h>

namespace tidelock {
namespace {
constexpr int kFirstTries = 12;  // About one a second.
constexpr int kLaterTries = 2;
constexpr std::size_t kMostMisfits = 3;
constexpr Generation kLongestGap = 3;
constexpr Duration kSourcePatience = 10s;
constexpr Duration kRest = 30s;
constexpr int kMostDoublings = 6;

// A node that cannot even be made, or restored, may just be too large for that machine.
bool is_at_its_start(const Shortage& shortage, const Plan& plan) {
  return shortage.round == 0 || std::ranges::count(plan.cuts, shortage.round) > 0;
}

// A source that is short of processes may get as far as its shell, and then fails as any command does. If its machine
// lacks nothing, the cause may well go with it, and is no reason to end another that works.
bool is_better_left(const Plan& plan, MachineId id, const RunReport& report) {
  return report.lacks_processes && std::ranges::any_of(report.sources, [&](const SourceReport& source) {
           return !source.failure.empty() && source.feed < plan.logs.size() &&
                  plan.logs[source.feed].tail.state == TailState::open && plan.logs[source.feed].tail.head() == id;
         });
}

// One that has been started again has its predecessor's failure until it is seen to work.
bool lacks_a_source(const RunReport& report) {
  return std::ranges::any_of(report.sources,
                             [](const SourceReport& source) { return source.pid == 0 && !source.failure.empty(); });
}

}  // namespace

// Each of the run's first generations keeps off all the machines that were short in the earlier ones.
void Shortages::follow_start(const Plan& plan, const RunReports& reports, Time now) {
  if (plan.ended() || plan.generation > failed_starts_ + 1) {
    failed_starts_ = 0;
    misfits_.clear();
    return short_at_start_.clear();
  }
  std::string last;
  bool has_given_up = false;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.current(id);
    // Nothing waits for a machine that has no node, so it does not matter what that one lacks.
    if (report == nullptr || !report->shortage || std::ranges::count(plan.placement, id) == 0) continue;
    has_given_up |= report->broken == plan.generation;
    if (report->broken == plan.generation || plan.halted || report->shortage->round > 0) continue;
    failed_starts_ = plan.generation;
    short_at_start_.insert(id);
    if (report->shortage->of == Shortage::Of::cell) misfits_.insert(plan.generation);
    last = "machine " + plan.machines[id].name + ": " + report->shortage->message;
  }
  if (misfits_.size() >= kMostMisfits || short_at_start_.size() >= reports.workers()) hopeless_ = last;
  // An agent waits a moment before it gives a generation up. By then the others have said what they lack.
  if (!has_given_up || failed_starts_ != plan.generation) return;
  for (const MachineId id : short_at_start_) {
    shunned_until_[id] = now + kRest;
    records_[id].times_shunned = 1;
  }
}

void Shortages::shun(const Plan& plan, MachineId id, const std::string& shortage, Time now) {
  shunned_until_[id] = now + kRest * (1 << std::min(records_[id].times_shunned++, kMostDoublings));
  spdlog::warn("{}: its nodes leave machine {}: {}", plan.name, plan.machines[id].name, shortage);
}

// A source runs at its feed's head, which follows the feed's node. To move them ends processes that work, so it is done
// only while most machines can start new ones, and only to those.
void Shortages::follow_sources(const Plan& plan, const RunReports& reports, Time now) {
  std::size_t able = 0;
  unable_.clear();
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (!reports.takes_work(id) || reports.latest(id) == nullptr) continue;
    reports.latest(id)->lacks_processes ? void(unable_.insert(id)) : void(++able);
  }
  if (2 * able < reports.workers()) return sourceless_since_.clear();
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.latest(id);
    if (report == nullptr || !is_better_left(plan, id, *report)) {
      sourceless_since_.erase(id);
    } else if (now - sourceless_since_.try_emplace(id, now).first->second >= kSourcePatience && !is_shunned(id) &&
               lacks_a_source(*report)) {
      shun(plan, id, "it cannot start a source", now);
      sourceless_since_[id] = now;
    }
  }
}

void Shortages::update(Plan& plan, const RunReports& reports, Time now) {
  std::erase_if(shunned_until_, [&](const auto& entry) { return now >= entry.second; });
  hopeless_.clear();
  follow_start(plan, reports, now);
  follow_sources(plan, reports, now);
  const auto before = std::exchange(since_, {plan.orders, plan.cuts});
  if (before.first != plan.orders || plan.cuts.empty()) lacked_on_.clear();
  // Other parts may move on, ahead of that node or behind it.
  const auto is_passed = [&](const auto& entry) { return entry.first.second < std::ranges::min(plan.cuts); };
  if (before.second != plan.cuts) std::erase_if(lacked_on_, is_passed);
  bool any_left = false;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const RunReport* report = reports.latest(id);
    const bool is_short = report != nullptr && report->shortage && report->broken == plan.generation;
    bool is_common = false;
    if (is_short && report->shortage->of == Shortage::Of::stage && failed_starts_ != plan.generation) {
      std::set<MachineId>& machines = lacked_on_[{report->shortage->node, report->shortage->round}];
      machines.insert(id);
      is_common = machines.size() >= std::clamp<std::size_t>(reports.workers(), 2, 3);
      const auto tried = std::ranges::count_if(machines, [&](MachineId each) { return reports.takes_work(each); });
      if (is_common && (!is_at_its_start(*report->shortage, plan) || std::cmp_greater_equal(tried, reports.workers())))
        hopeless_ = "machine " + plan.machines[id].name + ", like others before it: " + report->shortage->message;
    }
    if (is_short && records_[id].last != plan.generation && std::ranges::count(plan.placement, id) > 0) {
      Record& record = records_[id];
      // Another machine's failure may end a generation before this one has said anything.
      record.in_a_row = plan.generation - record.last <= kLongestGap ? record.in_a_row + 1 : 1;
      record.last = plan.generation;
      if (is_common || record.in_a_row >= (record.times_shunned == 0 ? kFirstTries : kLaterTries))
        shun(plan, id, report->shortage->message, now);
    }
    any_left |= reports.takes_work(id) && !is_shunned(id);
  }
  if (!any_left) shunned_until_.clear();
  for (const auto& [id, since] : sourceless_since_) {
    if (is_shunned(id) && plan.computes() && std::ranges::count(plan.placement, id) > 0) plan.end_cells(id);
  }
}

}  // namespace tidelock
