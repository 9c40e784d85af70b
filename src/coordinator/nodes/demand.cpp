#include "coordinator/nodes/demand.hpp"

#include "coordinator/logs/ensembles.hpp"
#include "core/median.hpp"

namespace tidelock {
namespace {

constexpr Duration kLookPeriod = 250ms;
constexpr Duration kLookPeriodPerLink = 4us;
constexpr Duration kFullMemory = 2s;  // What was lost meanwhile is still held against others.
constexpr Duration kTimeToBeSteady = 1500ms;
constexpr Duration kLongestRecovery = 60s;
constexpr std::size_t kScalesKept = 80;
constexpr double kNoise = 0.1;
constexpr int kManyFull = 3;

}  // namespace

bool Demand::explains_waits(Time now) const { return now < std::max(full_at_ + kFullMemory, recovers_until_); }

void Demand::update(const Plan& plan, const RunReports& reports, const Pace& pace, Time now) {
  if (now < looked_at_ + kLookPeriod + kLookPeriodPerLink * std::ssize(graph_.links) || reports.workers() < 2) return;
  looked_at_ = now;
  const Account whole = account_of(plan, graph_, candidates(plan, graph_, reports, scale_));
  weigh_networks(whole, reports, pace);
  follow_recovery(plan, pace);
  if (!explains_waits(now)) calibrate(whole, reports, pace);
}

void Demand::weigh_networks(const Account& whole, const RunReports& reports, const Pace& pace) {
  missing_ = 0;
  int full = 0;
  for (const MachineId id : whole.usable()) {
    if (!reports.speed(id).network_is_full) continue;
    ++full;
    const double allowed = 1e9 / std::max(1.0, whole.capacity(id).wire_ns(whole.load(id)));
    if (allowed < pace.scheduled_rate()) missing_ = std::max(missing_, 1 - allowed / pace.scheduled_rate());
  }
  if (full >= kManyFull) full_at_ = looked_at_;
}

// A recovery is over once the last node has kept the run's usual pace for a while, and so neither loses nor gains.
void Demand::follow_recovery(const Plan& plan, const Pace& pace) {
  const bool has_moved = !placement_.empty() && placement_ != plan.placement && plan.generation > 1;
  placement_ = plan.placement;
  if (has_moved) recovers_until_ = looked_at_ + kLongestRecovery;
  const double rate = pace.is_scheduled() ? pace.scheduled_rate() : pace.usual_rate();
  if (has_moved || std::abs(pace.rate() - rate) > kNoise * rate) unsteady_at_ = looked_at_;
  if (looked_at_ - unsteady_at_ > kTimeToBeSteady) recovers_until_ = -kNever;
}

// The account knows nothing of headers, checkpoints, packing or other runs.
void Demand::calibrate(const Account& whole, const RunReports& reports, const Pace& pace) {
  if (pace.rate() == 0 || std::abs(pace.rate() - pace.usual_rate()) > kNoise * pace.usual_rate()) return;
  double sent = 0;
  double asked = 0;
  for (const MachineId id : whole.usable()) {
    sent += reports.measured(id).bytes_out.used;
    asked += whole.load(id).bytes_out * pace.usual_rate();
  }
  if (sent == 0 || asked == 0) return;
  scales_.push_back(sent / asked);
  if (scales_.size() > kScalesKept) scales_.pop_front();
  scale_ = median({scales_.begin(), scales_.end()});
}

}  // namespace tidelock
